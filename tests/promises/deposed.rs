//! A deposed primary may show its old RAM for one lease, and no node may read it even then.
//!
//! An audit gives such a copy 4 s to go, so this looks with `where`, which reports what it sees.

use std::thread::sleep;
use std::time::Duration;

use onecopy_client::Placement;
use rustix::process::Signal;

use crate::callers::{VOLUME, block, bytes_of, decode, open};
use crate::judge::{Outcome, now};
use crate::rig::Process::{Far, Library, Server};
use crate::rig::{Rig, SERVERS, within_a_minute};
use crate::switch::Harm;

const LEASE: Duration = Duration::from_millis(1250);

#[test]
fn a_primary_that_is_cut_off_hides_its_ram_within_a_lease() {
    depose(false);
}

#[test]
fn a_primary_that_wakes_shows_no_ram_before_it_hears_of_its_heir() {
    depose(true);
}

fn depose(freezes: bool) {
    let rig = Rig::start(SERVERS);
    rig.cli.ok(&format!("volume create {VOLUME} --size 1MiB"));
    let [writer, reader] = [Library, Far].map(|node| open(&rig.file_of(node)));
    let write = |value, placement| {
        writer.write_many([(0, &bytes_of(block(0), value)[..])], placement).unwrap();
    };
    let read = || decode(block(0), &reader.scan(0).unwrap()[..]);
    let locate = || rig.cli.json(&format!("where {VOLUME} 0"));
    write(1, Placement::Evict);
    assert_eq!(read(), Outcome::Read(1));
    assert!(within_a_minute(|| locate()["copies"][0]["tier"] == "ram"), "{}", locate());
    let primary = locate()["primary"].clone();
    let old = Server(primary.as_u64().unwrap() as usize);

    // Nodes and tools still reach it, but no other member can tell it the news.
    rig.switch.harm(Harm::Cut, move |from, to| {
        [from, to].contains(&old) && ![from, to].iter().any(|it| matches!(it, Library | Far))
    });
    if freezes {
        rig.signal(old, Signal::STOP);
    }
    assert!(within_a_minute(|| locate()["primary"] != primary), "{}", locate());
    write(2, Placement::Uncached);
    let written = now();
    assert_eq!(read(), Outcome::Read(2));
    sleep((written + LEASE).saturating_sub(now()));
    if freezes {
        rig.signal(old, Signal::CONT);
    }
    let has_heard_all = within_a_minute(|| {
        let location = locate();
        let mut copies = location["copies"].as_array().into_iter().flatten();
        assert!(copies.all(|copy| copy["node"] != primary), "{location}");
        location["unreachable"].as_array().is_some_and(Vec::is_empty)
    });
    assert!(has_heard_all, "{}", locate());

    rig.switch.heal();
    rig.cli.settle().unwrap();
    rig.cli.audit().unwrap();
    assert_eq!(read(), Outcome::Read(2));
}
