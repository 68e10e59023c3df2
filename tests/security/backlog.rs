//! A burst of changes to the volumes holds up neither a revocation nor a failover.

use std::process::Command;

use onecopy_client::{Client, Options, Placement};
use onecopy_cluster::Control;
use onecopy_launch::{Process, spawn_tied};
use onecopy_wire::ServerId;

use crate::common::{BINARY, PATIENCE, eventually, fill, server};
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, file_for, issue};

#[test]
#[ignore = "needs strace"]
fn changes_that_come_faster_than_a_server_makes_them_durable_form_no_queue() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node former --volumes db").0);
    cluster.kill(server(0));
    let data = cluster.data_dir(server(0)).canonicalize().unwrap();
    // A change takes a sync of one of these files at least, so in turn those below would take 200 s.
    let mut slowed = Command::new("strace");
    slowed.args("-D -f --seccomp-bpf -o /dev/null -e trace=fdatasync".split(' '));
    slowed.args(["-e", "inject=fdatasync:delay_exit=500000", "-P"]).arg(data.join("map.seen"));
    slowed.arg("-P").arg(data.join("map.known"));
    slowed.args([BINARY, "server", "--id", "0", "--data"]).arg(&data);
    slowed.arg("--cluster").arg(cluster.file_path());
    slowed.stderr(std::fs::File::create(cluster.dir().join("slowed.log")).unwrap());
    let _slowed = Process(spawn_tied(slowed).unwrap());
    cluster.settle();
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let volume = Client::connect(cluster.file(), options).unwrap().volume("db").unwrap();
    let former = Wire::open(&file, ServerId(0), node(1, 1));

    let control = Control::new(cluster.file()).with_timeout(PATIENCE);
    let other = control.volume("other").unwrap();
    (0..400).for_each(|round| _ = control.set_victim_cache(&other, round % 2 == 0).unwrap());
    eventually("both servers are in sync", || onecopy_inspect::status(cluster.file()).healthy);
    cluster.kill(server(1));
    control.revoke(file.client_credential().unwrap().serial()).unwrap();
    former.expect_dismissal("is revoked");
    fill(&volume, 0..1024, 0, Placement::Uncached);
}
