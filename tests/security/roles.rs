//! Watchers, operators, and credentials that end.

use std::path::Path;

use onecopy_client::{Client, Options};
use onecopy_cluster::Control;
use onecopy_wire::frame::{Caller, Hello};
use onecopy_wire::inspect::{Answer, AsideQuery, Query, Scope};
use onecopy_wire::snapshot::CutStep;
use onecopy_wire::version::Build;
use onecopy_wire::{BlockAddr, NodeId, Serial, ServerId, ShardId, Version};
use serde_json::json;

use crate::access_log::expect_line;
use crate::common::{TestCluster, eventually, pattern};
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, command_for, file_for, issue};

/// Whatever would show a block, change one, or give somebody the right to.
fn assert_reaches_no_block(cluster: &TestCluster, credential: &Path) {
    for line in [
        "read db 0",
        "read db@noon 0",
        "volume export db - --raw",
        "volume export db@noon -",
        "volume export db -",
        "volume clone db@noon mine",
        "snapshot rollback db@noon --yes",
        "volume resize db --size 1MiB --yes",
        "volume compression db on",
        "recover db",
        "audit",
        "credential issue admin me",
        "credential authority add",
        "credential revoke 1 --unlisted",
    ] {
        command_for(cluster, credential, line).fails("does not allow");
    }
    command_for(cluster, credential, "write db 0").stdin(&pattern(0, 1)).fails("does not allow");

    let file = file_for(cluster, credential);
    let control = Control::new(&file);
    let volume = control.volume("db").unwrap();
    let refusal = control.attach(&volume, NodeId(1), None).unwrap_err();
    assert!(refusal.to_string().contains("does not allow writing"), "{refusal}");
    let mut wire = Wire::dial(&file, ServerId(0), &file.client_credential().unwrap());
    wire.send(&Hello { build: Build::THIS, cluster: file.id, epoch: None, caller: node(7, 1) });
    wire.expect_refusal("being a database node");
    let (shard, addr) = (ShardId(0), BlockAddr::new(volume.id, 0));
    let bytes = [
        Query::Kept(shard, addr, Version::ZERO),
        Query::Checksums(shard, Default::default()),
        Query::Aside(AsideQuery::Read(shard, addr, 0)),
        Query::Aside(AsideQuery::List(volume.id, 0)),
        Query::Aside(AsideQuery::Free(shard, addr)),
        Query::Revoke(Serial(1), Vec::new()),
    ];
    assert_refuses(cluster, credential, bytes);
    assert_eq!(cluster.onecopy("read db 0").bytes(), pattern(0, 0));
}

fn assert_refuses<const N: usize>(cluster: &TestCluster, credential: &Path, queries: [Query; N]) {
    let mut wire = Wire::open(&file_for(cluster, credential), ServerId(0), Caller::Admin);
    for query in queries {
        wire.send(&query);
        let answer = wire.receive();
        let is_refused = matches!(&answer, Answer::Unavailable(why) if why.contains("not allow"));
        assert!(is_refused, "{query:?} got {answer:?}");
    }
}

fn cluster_with_data() -> TestCluster {
    let cluster = cluster_with_volumes();
    cluster.onecopy("write db 0").stdin(&pattern(0, 0)).ok();
    cluster.onecopy("snapshot create db@noon").ok();
    cluster
}

#[test]
fn a_watcher_only_watches() {
    let cluster = cluster_with_data();
    let (watcher, _) = issue(&cluster, "watcher nagios");
    let run = |line| command_for(&cluster, &watcher, line);
    for line in ["status --wait 90s", "volume list", "snapshot list", "lost-blocks"] {
        run(line).ok();
    }
    for line in [
        "volume create new --size 1MiB",
        "volume delete other --yes",
        "volume flatten db",
        "snapshot create db@one",
        "snapshot delete db@noon --yes",
        "drain 0",
        "clear-suspect 0",
        "where db 0",
    ] {
        run(line).fails("does not allow");
    }
    let steps = [Query::Cut(Vec::new(), CutStep::Hold(1)), Query::Ram(Scope::Page(0))];
    assert_refuses(&cluster, &watcher, steps);
    assert_reaches_no_block(&cluster, &watcher);
}

#[test]
fn an_operator_runs_the_cluster_and_reaches_no_block() {
    let cluster = cluster_with_data();
    let (operator, _) = issue(&cluster, "operator otto");
    for line in [
        "status --wait 90s",
        "volume create new --size 1MiB",
        "volume resize new --size 2MiB",
        "volume ram-limit new 50%",
        "snapshot create db@one",
        "snapshot delete db@one --yes",
        "volume delete new --yes",
        "where db 0",
        "clear-suspect 0",
        "update-servers",
    ] {
        command_for(&cluster, &operator, line).ok();
    }
    expect_line(&cluster, json!({ "role": "operator", "name": "otto", "action": "clear-suspect" }));
    assert_reaches_no_block(&cluster, &operator);
}

#[test]
fn status_warns_of_a_credential_in_use_that_ends_within_a_week() {
    let cluster = cluster_with_volumes();
    let connect = |what| {
        let (path, serial) = issue(&cluster, what);
        (Client::connect(&file_for(&cluster, &path), Options::default()).unwrap(), serial)
    };
    let _lasting = connect("node lasting --volumes db --valid-for 8d");
    issue(&cluster, "node unused --volumes db --valid-for 1d");
    let (_brief, serial) = connect("node brief --volumes db --valid-for 6d");
    let cause = || {
        let status = cluster.onecopy("status").json();
        let mut all = status["warnings"].as_array().unwrap().iter();
        all.find(|it| it["code"] == "credential-expiring").map(|it| it["cause"].to_string())
    };
    let mut said = None;
    eventually("it warns", || {
        said = cause();
        said.is_some()
    });
    let said = said.unwrap();
    assert_eq!(
        [&serial, "brief", "lasting", "unused"].map(|it| said.contains(it)),
        [true, true, false, false],
        "{said}"
    );
    cluster.onecopy(&format!("credential revoke {serial}")).ok();
    assert_eq!(cause(), None);
}
