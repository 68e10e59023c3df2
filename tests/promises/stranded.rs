//! Servers are cut from the leading coordinator alone, so a majority is still in their reach.

use onecopy_cluster::{ClusterFile, Control};

use crate::judge::Outcome;
use crate::refusals::{BLOCKS, read_all, write_all};
use crate::rig::Process::{self, Server};
use crate::rig::{Rig, within_a_minute};
use crate::switch::Harm;

fn written_pair() -> Rig {
    let rig = Rig::start(2);
    rig.cli.ok("volume create v --size 1MiB");
    write_all(&rig, 1);
    rig
}

/// `None` during an election.
fn leader(rig: &Rig) -> Option<Process> {
    let status = rig.cli.json("status");
    let leader = status["coordinators"].as_array()?.iter().find(|it| it["leader"] == true)?;
    Some(Process::Coordinator(leader["id"].as_u64()? as usize))
}

fn cut_servers_from_leader(rig: &Rig) -> Process {
    let mut found = None;
    assert!(within_a_minute(|| {
        found = leader(rig);
        found.is_some()
    }));
    let old = found.unwrap();
    let is_cut = move |one, other| one == old && matches!(other, Server(_));
    rig.switch.harm(Harm::Cut, move |from, to| is_cut(from, to) || is_cut(to, from));
    old
}

#[test]
fn a_lone_primary_writes_on() {
    let mut rig = written_pair();
    rig.kill(&[Server(1)]);
    write_all(&rig, 2);
    cut_servers_from_leader(&rig);
    write_all(&rig, 3);
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(3))));
}

#[test]
fn a_mirror_takes_over() {
    let mut rig = written_pair();
    cut_servers_from_leader(&rig);
    rig.kill(&[Server(0)]);
    write_all(&rig, 2);
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(2))));
}

#[test]
fn a_pair_that_writes_gets_its_floors_into_the_map_under_the_same_leader() {
    let rig = written_pair();
    let old = cut_servers_from_leader(&rig);
    let control = Control::new(&ClusterFile::load(&rig.cli.file).unwrap());
    let floors = || control.map().unwrap().shards.iter().map(|it| it.floor.0).sum::<u64>();
    for value in 2..5 {
        let before = floors();
        write_all(&rig, value);
        assert!(within_a_minute(|| floors() >= before + BLOCKS.len() as u64), "the floors stand");
    }
    assert_eq!(leader(&rig), Some(old), "a note has asked for another leader");
}
