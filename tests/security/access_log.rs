//! Who did what, in the logs of the servers and the coordinators.

use std::fs;
use std::time::Instant;

use onecopy_client::{Client, Options};
use onecopy_cluster::Control;
use onecopy_wire::ServerId;
use onecopy_wire::frame::Caller;
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::session::{Action, Failure};
use serde_json::{Value, json};

use crate::common::{TestCluster, eventually, pattern};
use crate::raw_node::RawNode;
use crate::wire::Wire;
use crate::{cluster_with_volumes, command_for, file_for, issue};

/// The whole lines that have all of these fields.
fn lines(cluster: &TestCluster, fields: &Value) -> Vec<Value> {
    let read = |role| fs::read_to_string(cluster.log_path(role)).unwrap();
    let logs = Vec::from_iter(cluster.processes().into_iter().map(read));
    let all = logs.iter().flat_map(|log| log.split_inclusive('\n'));
    let all = all.filter(|it| it.starts_with('{') && it.ends_with('\n'));
    let fits = |line: &Value| fields.as_object().unwrap().iter().all(|(key, it)| line[key] == *it);
    all.map(|it| serde_json::from_str(it).unwrap()).filter(fits).collect()
}

#[track_caller]
pub fn expect_line(cluster: &TestCluster, fields: Value) {
    eventually(&format!("a line has {fields}"), || !lines(cluster, &fields).is_empty());
}

#[test]
fn each_command_opening_and_refusal_names_its_credential() {
    let cluster = cluster_with_volumes();
    let (carol, serial) = issue(&cluster, "admin carol");
    let run = |line| command_for(&cluster, &carol, line);
    run("volume create cards --size 1MiB").ok();
    run("write cards 0").stdin(&pattern(0, 0)).ok();
    run("volume ram-limit cards 10%").ok();
    expect_line(&cluster, json!({ "action": "ram-limit", "detail": "10%" }));
    run("snapshot create cards@noon").ok();
    run("volume export cards@noon - --raw").bytes();
    run("snapshot delete cards@noon --yes").ok();
    run("volume delete cards --yes").ok();
    for (event, action, volume) in [
        ("command", "create-volume", "cards"),
        ("open", "open", "cards"),
        ("command", "begin-snapshot", "cards"),
        ("open", "open", "cards@noon"),
        ("command", "delete-volume", "cards"),
    ] {
        let line = json!({
            "event": event, "role": "admin", "name": "carol", "serial": serial, "from": "127.0.0.1",
            "action": action, "volume": volume, "outcome": "done", "count": 1,
        });
        expect_line(&cluster, line);
    }

    let (app, serial) = issue(&cluster, "node app --volumes db");
    let refused = |action, volume: Option<&str>| {
        let line =
            json!({ "event": "refusal", "serial": serial, "action": action, "volume": volume });
        expect_line(&cluster, line);
    };
    command_for(&cluster, &app, "volume delete db --yes").fails("does not allow");
    refused("delete-volume", Some("db"));
    command_for(&cluster, &app, "read cards 0").fails("does not allow");
    refused("open", Some("cards"));
    let mut past_the_library = RawNode::connect(&file_for(&cluster, &app), "other");
    assert_eq!(past_the_library.ask(Action::Read), Err(Failure::Forbidden));
    refused("open", Some("other"));
    cluster.onecopy(&format!("credential revoke {serial}")).ok();
    expect_line(&cluster, json!({ "name": "admin", "action": "revoke", "detail": serial }));
    command_for(&cluster, &app, "volume list").fails("is revoked");
    refused("connect", None);
    assert!(lines(&cluster, &json!({ "event": "open", "name": "app" })).is_empty());
}

#[test]
fn a_name_forges_no_line_and_a_flood_is_counted() {
    const FLOOD: u64 = 2000;
    let cluster = cluster_with_volumes();
    let forged = "x\"}\n{\"event\":\"command\",\"name\":\"carol\"}\n";
    let file = file_for(&cluster, &issue(&cluster, "watcher mallory").0);
    Control::new(&file).report_refusal(forged);
    expect_line(&cluster, json!({ "name": "mallory", "volume": forged.replace('\n', "?") }));
    let options = Options { label: forged.into(), ..Options::default() };
    Client::connect(cluster.file(), options).unwrap().volume("db").unwrap().scan(0).unwrap();
    expect_line(&cluster, json!({ "event": "open", "name": "admin", "volume": "db" }));
    assert!(lines(&cluster, &json!({ "name": "carol" })).is_empty());

    let (mut wire, began) = (Wire::open(&file, ServerId(0), Caller::Admin), Instant::now());
    for _ in 0..FLOOD {
        wire.send(&Query::ClearSuspect);
        assert!(matches!(wire.receive(), Answer::Unavailable(_)));
    }
    let written = || lines(&cluster, &json!({ "name": "mallory", "action": "clear-suspect" }));
    let counted = || written().iter().map(|it| it["count"].as_u64().unwrap()).sum::<u64>();
    eventually("each refusal is counted", || counted() == FLOOD);
    assert!(written().len() as u128 <= 102 + began.elapsed().as_millis() / 100);
}
