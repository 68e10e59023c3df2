//! A copy of a server's directory, or of its whole machine, runs beside the original.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use onecopy_cluster::{Interest, MapLink, OwnRun};
use onecopy_launch::{Port, Process};
use onecopy_map_rules::runs::{Reach, Run};
use onecopy_wire::ServerId;
use tempfile::TempDir;

use crate::common::{Onecopy, TestCluster, eventually, scratch, server};
use crate::{map, revisions, under_load, with_volume};

/// A server's directory as it was, and a cluster file that gives that server another port.
struct Copy {
    id: u32,
    dir: TempDir,
    _port: Vec<Port>,
}

impl Copy {
    fn of(cluster: &mut TestCluster, id: u32) -> Self {
        let (dir, port) = (scratch(), Port::claim_any(1).unwrap());
        // A partner that ran on would take over if the copying took long.
        let servers = Vec::from_iter(cluster.file().servers.iter().map(|it| server(it.id.0)));
        cluster.freeze_together(servers.clone()).unwrap();
        let mut copy = Command::new("cp");
        copy.arg("-a").arg(cluster.data_dir(server(id))).arg(dir.path().join("data"));
        assert!(copy.status().unwrap().success());
        servers.into_iter().for_each(|role| cluster.thaw(role).unwrap());
        let mut file = cluster.file().clone();
        let entry = &mut file.servers[id as usize];
        (entry.address, entry.metrics) = (port[0].address().to_string().parse().unwrap(), None);
        let copy = Self { id, dir, _port: port };
        file.save(copy.file(cluster)).unwrap();
        copy
    }

    fn file(&self, cluster: &TestCluster) -> PathBuf {
        cluster.dir().join(format!("copy-{}.toml", self.id))
    }

    fn start(&self, cluster: &TestCluster) -> Process {
        let call = Onecopy::new(&format!("server --id {} --data", self.id));
        let mut call = call.arg(self.dir.path().join("data")).cluster(&self.file(cluster));
        call.command.stderr(fs::File::create(self.dir.path().join("log")).unwrap());
        Process(call.spawn())
    }

    fn log(&self) -> String {
        fs::read_to_string(self.dir.path().join("log")).unwrap()
    }

    #[track_caller]
    fn expect_refusal(&self, cluster: &TestCluster, mut process: Process) {
        eventually("the copy exits", || process.0.try_wait().unwrap().is_some());
        let original = &cluster.file().server(ServerId(self.id)).unwrap().address;
        let cause = format!("already runs as another process, with the address {original}");
        assert!(
            !process.0.wait().unwrap().success() && self.log().contains(&cause),
            "{}",
            self.log()
        );
    }
}

#[track_caller]
fn expect_warning(cluster: &TestCluster, id: u32) {
    eventually("the status warns of the copy", || {
        let printed = cluster.onecopy("status --json").output().stdout;
        let status: serde_json::Value = serde_json::from_slice(&printed).unwrap();
        let mut warnings = status["warnings"].as_array().unwrap().iter();
        warnings.any(|it| it["code"] == "server-copied")
            && status["servers"][id as usize]["refused_copy"].is_string()
    });
}

#[test]
fn a_copy_of_any_server_is_refused_and_the_map_stays_as_it_is() {
    let mut cluster = with_volume(3);
    let copies = [0, 1, 2].map(|id| Copy::of(&mut cluster, id));
    cluster.settle();
    let before = revisions(&cluster);
    under_load(&mut cluster, |cluster| {
        for copy in &copies {
            copy.expect_refusal(cluster, copy.start(cluster));
            expect_warning(cluster, copy.id);
        }
    });
    assert_eq!(revisions(&cluster), before);
}

#[test]
fn a_copy_of_a_server_that_is_alone_on_its_shards_is_refused() {
    for (survivor, partner) in [(0, 1), (1, 0)] {
        let mut cluster = with_volume(2);
        cluster.terminate(server(partner)).unwrap();
        eventually("it is alone", || map(&cluster).shards.iter().all(|it| it.mirror.is_none()));
        // Nothing is written from here on, so the copy's disk is as good as the original's.
        let (copy, before) = (Copy::of(&mut cluster, survivor), revisions(&cluster));
        copy.expect_refusal(&cluster, copy.start(&cluster));
        under_load(&mut cluster, |cluster| expect_warning(cluster, survivor));
        assert_eq!(revisions(&cluster), before);
    }
}

#[test]
fn a_copy_that_no_node_has_reached_gives_way_when_the_original_returns() {
    for is_killed in [false, true] {
        let mut cluster = with_volume(2);
        let copy = Copy::of(&mut cluster, 0);
        under_load(&mut cluster, |cluster| {
            let original = map(cluster).shards[0].in_sync().find(|it| it.server.0 == 0);
            match is_killed {
                true => cluster.kill(server(0)),
                false => cluster.freeze(server(0)).unwrap(),
            }
            let process = copy.start(cluster);
            eventually("the copy is in sync", || {
                let entry = map(cluster).shards[0];
                entry.in_sync().any(|it| it.server.0 == 0 && Some(it) != original)
            });
            match is_killed {
                true => cluster.restart(server(0)).unwrap(),
                false => cluster.thaw(server(0)).unwrap(),
            }
            copy.expect_refusal(cluster, process);
            expect_warning(cluster, 0);
            cluster.settle();
        });
    }
}

#[test]
fn a_copy_that_starts_while_a_lone_original_is_frozen_costs_it_no_shard() {
    let mut cluster = with_volume(2);
    under_load(&mut cluster, |_| {});
    cluster.terminate(server(1)).unwrap();
    eventually("it is alone", || map(&cluster).shards.iter().all(|it| it.mirror.is_none()));
    let (copy, before) = (Copy::of(&mut cluster, 0), revisions(&cluster));
    cluster.freeze(server(0)).unwrap();
    let process = copy.start(&cluster);
    eventually("the copy runs", || copy.log().contains("listens on"));
    cluster.thaw(server(0)).unwrap();
    copy.expect_refusal(&cluster, process);
    under_load(&mut cluster, |_| {});
    assert_eq!(revisions(&cluster), before);
}

#[test]
fn a_server_whose_file_and_whose_callers_files_give_it_a_new_address_moves() {
    let mut cluster = with_volume(2);
    under_load(&mut cluster, |_| {});
    let copy = Copy::of(&mut cluster, 0);
    cluster.terminate(server(0)).unwrap();
    let _moved = copy.start(&cluster);
    Onecopy::new("status --wait 90s").cluster(&copy.file(&cluster)).ok();
    let block = Onecopy::new("read v 7").cluster(&copy.file(&cluster)).bytes();
    assert!(block == crate::common::pattern(7, 0));
}

/// A machine that is cloned with its memory says of itself exactly what the original does.
#[test]
fn a_second_process_with_the_same_incarnation_gets_no_map() {
    let mut cluster = with_volume(2);
    let (before, member) = (revisions(&cluster), map(&cluster).shards[0].primary.unwrap());
    under_load(&mut cluster, |cluster| {
        let file = cluster.file();
        let address = file.server(member.server).unwrap().address.to_string();
        let run = Run { member, address: address.clone(), since: Some(0), reach: Reach::Nodes };
        let own_run = OwnRun::new(run);
        let credential = file.credential_of(server(member.server.0)).unwrap();
        let interest = Interest::Server(member.server);
        let link =
            MapLink::resume(file, credential, interest, None, Some(own_run.clone()), |_, _| {});
        eventually("it is told to exit", || own_run.displaced_by() == Some(address.clone()));
        assert!(link.first_map(std::time::Duration::ZERO).is_err());
        expect_warning(cluster, member.server.0);
    });
    assert_eq!(revisions(&cluster), before);
}
