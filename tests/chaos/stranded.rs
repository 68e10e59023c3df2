//! Servers are cut from the leading coordinator alone, so a majority is still in their reach.

use onecopy_chaos::Party::{self, Server};
use onecopy_chaos::{Harm, within_a_minute};
use onecopy_check::values::Outcome;
use onecopy_cluster::{ClusterFile, Control};

use crate::refusals::{BLOCKS, read_all, write_all};
use crate::rig::Rig;

fn written_pair() -> Rig {
    let rig = Rig::start(2);
    rig.cli.ok("volume create v --size 1MiB").unwrap();
    write_all(&rig, 1);
    rig
}

fn cut_servers_from_leader(rig: &Rig) -> Party {
    let old = rig.find_leader().unwrap();
    let is_cut = move |one, other| one == old && matches!(other, Server(_));
    rig.network.harm(Harm::Cut, move |from, to| is_cut(from, to) || is_cut(to, from));
    old
}

#[test]
fn a_lone_primary_writes_on() {
    let mut rig = written_pair();
    rig.kill(&[Server(1)]).unwrap();
    write_all(&rig, 2);
    cut_servers_from_leader(&rig);
    write_all(&rig, 3);
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(3))));
}

#[test]
fn a_mirror_takes_over() {
    let mut rig = written_pair();
    cut_servers_from_leader(&rig);
    rig.kill(&[Server(0)]).unwrap();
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
    let leader = rig.cli.leader().map(Party::Coordinator);
    assert_eq!(leader, Some(old), "a note has asked for another leader");
}
