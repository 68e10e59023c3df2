//! A credential that is wrong in any way is refused, with the cause.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::time::{Duration, Instant};

use onecopy_auth::Holder;
use onecopy_client::{Client, Options};
use onecopy_wire::ServerId;
use onecopy_wire::frame::{Caller, Hello};
use onecopy_wire::version::Build;

use crate::common::{Onecopy, TestCluster, assert_holds, eventually, pattern, scratch, server};
use crate::wire::Wire;
use crate::{cluster_with_volumes, command_for, file_for, impatient_client, issue};

fn write_private(path: &Path, text: &str) {
    fs::write(path, text).unwrap();
    fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
}

#[test]
fn what_root_issues_belongs_to_the_owner_of_the_authority() {
    const OWNER: u32 = 65_534;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped, as only root can give files away");
    }
    let cluster = TestCluster::start(2);
    let keys = &cluster.file().credentials;
    let owners_after_giving = |path: &Path| {
        chown(path, Some(OWNER), None).unwrap();
        cluster.onecopy("credential issue server 0").ok();
        ["server-0.pem", "issued.crt"].map(|name| keys.join(name).metadata().unwrap().uid())
    };
    assert_eq!(owners_after_giving(keys), [0; 2]);
    assert_eq!(owners_after_giving(&keys.join("authority.key")), [OWNER; 2]);
}

#[test]
fn a_bad_file_is_named_by_every_kind_of_command() {
    let cluster = cluster_with_volumes();
    let (keys, dir) = (&cluster.file().credentials, scratch());
    let good = fs::read_to_string(keys.join("admin.pem")).unwrap();
    let path = |name| dir.path().join(name);
    Onecopy::new("init a,b,c").cluster(&path("cluster.toml")).ok();
    write_private(&path("cut"), &good[..good.len() / 2]);
    write_private(&path("exposed"), &good);
    fs::set_permissions(path("exposed"), Permissions::from_mode(0o644)).unwrap();
    let cases = [
        (path("missing"), "there is no credential at"),
        (path("credentials"), "cannot read"),
        (path("cut"), "is no onecopy credential"),
        (path("exposed"), "chmod 600"),
        (path("credentials/admin.pem"), "belongs to cluster"),
        (keys.join("server-0.pem"), "is the credential of server 0"),
    ];
    for (credential, cause) in cases {
        for line in ["volume list", "read db 0", "status", "audit"] {
            command_for(&cluster, &credential, line).fails(cause);
        }
    }

    write_private(&path("from-windows"), &format!("\u{feff}{}", good.replace('\n', "\r\n")));
    command_for(&cluster, &path("from-windows"), "read db 0").bytes();
}

#[test]
fn a_server_starts_only_with_its_own_credential() {
    let mut cluster = TestCluster::start(2);
    cluster.kill(server(0));
    let keys = &cluster.file().credentials;
    let start = || cluster.onecopy("server --id 0 --data").arg(cluster.data_dir(server(0)));
    fs::copy(keys.join("server-1.pem"), keys.join("server-0.pem")).unwrap();
    start().fails("is the credential of server 1, not of server 0");
    fs::remove_file(keys.join("server-0.pem")).unwrap();
    start().fails("there is no credential at");

    issue(&cluster, "server 0");
    cluster.restart(server(0)).unwrap();
    cluster.settle();
}

#[test]
fn the_clusters_id_and_its_public_certificate_let_nobody_in() {
    let (cluster, dir) = (cluster_with_volumes(), scratch());
    let mut other = cluster.file().clone();
    other.credentials = dir.path().join("keys");
    other.create_credentials().unwrap();
    let unsigned = other.credentials.join("admin.pem");
    command_for(&cluster, &unsigned, "volume list").fails("credentials of different clusters");

    // Now the caller trusts the cluster, so it is the cluster that must refuse.
    let real = fs::read_to_string(cluster.file().credentials.join("admin.pem")).unwrap();
    let authority = real.split_inclusive("-----END CERTIFICATE-----\n").nth(1).unwrap();
    write_private(&unsigned, &(fs::read_to_string(&unsigned).unwrap() + authority));
    command_for(&cluster, &unsigned, "volume list").fails("credentials of different clusters");
    let credential = file_for(&cluster, &unsigned).client_credential().unwrap();
    let mut wire = Wire::dial(cluster.file(), ServerId(0), &credential);
    let refusal = wire.next_body().unwrap_err().to_string();
    assert!(refusal.contains("credentials of different clusters"), "{refusal}");
}

#[test]
fn a_revoked_credential_loses_its_connections_and_stays_out_after_a_restart() {
    let mut cluster = cluster_with_volumes();
    let (credential, serial) = issue(&cluster, "admin carol");
    let file = file_for(&cluster, &credential);
    let volume = impatient_client(&file).volume("db").unwrap();
    eventually("a write", || volume.write(0, &pattern(0, 0)).is_ok());
    let tool = Wire::open(&file, ServerId(0), Caller::Admin);

    command_for(&cluster, &credential, &format!("credential revoke {serial}")).fails("is using");
    cluster.onecopy("credential revoke 00000000000000ff").fails("no credential has serial");
    cluster.onecopy(&format!("credential revoke {serial}")).ok();
    let revoked = format!("credential {serial} of administrator \"carol\" is revoked");
    tool.expect_dismissal(&revoked);
    eventually("even its cache is of no use", || {
        volume.read(0).is_err_and(|error| error.to_string().contains(&revoked))
    });
    let list = cluster.onecopy("credential list").ok();
    assert!(list.lines().any(|line| line.starts_with(&serial) && line.ends_with("revoked")));

    cluster.stop();
    // The processes' own directories must have it.
    fs::remove_file(cluster.file().credentials.join("revoked.txt")).unwrap();
    cluster.start_all().unwrap();
    cluster.settle();
    for line in ["volume list", "status", "status --wait 1h"] {
        assert_eq!(command_for(&cluster, &credential, line).fails(&revoked), "", "no verdict");
    }
    Wire::greet(&file, ServerId(1), Caller::Admin).expect_refusal(&revoked);
    assert_eq!(cluster.onecopy("read db 0").bytes(), pattern(0, 0));
}

#[test]
fn a_revoked_node_fails_without_waiting_for_its_timeout_and_resumes_with_a_new_credential() {
    let cluster = cluster_with_volumes();
    let (credential, serial) = issue(&cluster, "node app --volumes db");
    let options = Options { timeout: Duration::from_secs(3600), ..Options::default() };
    let client = Client::connect(&file_for(&cluster, &credential), options).unwrap();
    let volume = client.volume("db").unwrap();
    volume.write(0, &pattern(0, 0)).unwrap();

    cluster.onecopy(&format!("credential revoke {serial}")).ok();
    eventually("a read names the cause", || {
        volume.read(0).is_err_and(|error| error.to_string().contains("is revoked"))
    });
    let error = volume.write(0, &pattern(0, 1)).unwrap_err();
    assert!(error.to_string().contains("is revoked") && !error.is_outcome_unknown(), "{error}");

    issue(&cluster, "node app --volumes db");
    eventually("it reads again", || volume.read(0).is_ok());
    assert_holds(&volume, 0..1, 0);
}

#[test]
fn a_revoked_server_is_dropped_until_it_has_a_new_credential() {
    let mut cluster = cluster_with_volumes();
    let issued = cluster.file().authority().unwrap().issued().unwrap();
    let pass = issued.iter().find(|pass| pass.holder == Holder::Server(ServerId(1))).unwrap();
    cluster.onecopy(&format!("credential revoke {}", pass.serial)).ok();
    eventually("server 0 has every shard to itself", || {
        let map = onecopy_cluster::Control::new(cluster.file()).map().unwrap();
        map.shards.iter().flat_map(|entry| entry.in_sync()).all(|it| it.server == ServerId(0))
    });
    cluster.onecopy("write db 0").stdin(&pattern(0, 0)).ok();

    cluster.kill(server(1));
    let restarted = Instant::now();
    cluster.restart(server(1)).unwrap();
    let log = || fs::read_to_string(cluster.log_path(server(1))).unwrap();
    eventually("it says why it waits", || log().contains("still waiting for the map"));
    let warnings = log().matches("still waiting for the map").count() as u64;
    assert!(warnings <= 1 + restarted.elapsed().as_secs(), "{warnings} warnings");

    issue(&cluster, "server 1");
    cluster.settle();
    cluster.onecopy("audit").ok();
}

#[test]
fn an_expired_credential_is_refused_at_both_ends() {
    let cluster = cluster_with_volumes();
    let (path, _) = issue(&cluster, "admin brief --valid-for 10s");
    let file = file_for(&cluster, &path);
    let credential = file.client_credential().unwrap();
    Wire::open(&file, ServerId(0), Caller::Admin).expect_dismissal("has expired");

    let mut late = Wire::dial(&file, ServerId(0), &credential);
    late.send(&Hello { build: Build::THIS, cluster: file.id, epoch: None, caller: Caller::Admin });
    assert!(late.next_body().unwrap_err().to_string().contains("has expired"));
    command_for(&cluster, &path, "volume list").fails("has expired; replace it");
}
