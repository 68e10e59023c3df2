//! A deposed primary may show its old RAM for one lease, and no node may read it even then.
//!
//! An audit gives such a copy 4 s to go, so this looks with `where`, which reports what it sees.

use std::thread::sleep;
use std::time::Duration;

use onecopy_chaos::Party::{Far, Library, Server};
use onecopy_chaos::mixed::{VOLUME, block, bytes_of, decode, open};
use onecopy_chaos::{Harm, within_a_minute};
use onecopy_check::values::Outcome;
use onecopy_client::Placement;
use onecopy_os::clock::now;

use crate::rig::Rig;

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
    let rig = Rig::start(4);
    rig.cli.ok(&format!("volume create {VOLUME} --size 1MiB")).unwrap();
    let [writer, reader] = [Library, Far].map(|node| open(&rig.network.view_of(node)).unwrap());
    let write = |value, placement| {
        writer.write_many([(0, &bytes_of(block(0), value)[..])], placement).unwrap();
    };
    let read = || decode(block(0), &reader.scan(0).unwrap()[..]);
    let locate = || rig.cli.json(&format!("where {VOLUME} 0"));
    write(1, Placement::Evict);
    assert_eq!(read(), Outcome::Read(1));
    assert!(within_a_minute(|| locate()["copies"][0]["tier"] == "ram"), "{}", locate());
    let primary = locate()["primary"].clone();
    let old = Server(primary.as_u64().unwrap() as u32);

    // Nodes and tools still reach it, but no other member can tell it the news.
    rig.network.harm(Harm::Cut, move |from, to| {
        [from, to].contains(&old) && ![from, to].iter().any(|it| matches!(it, Library | Far))
    });
    if freezes {
        rig.freeze(&[old]).unwrap();
    }
    assert!(within_a_minute(|| locate()["primary"] != primary), "{}", locate());
    write(2, Placement::Uncached);
    let written = now();
    assert_eq!(read(), Outcome::Read(2));
    sleep(written + LEASE - now());
    if freezes {
        rig.thaw(&[old]).unwrap();
    }
    let has_heard_all = within_a_minute(|| {
        let location = locate();
        let mut copies = location["copies"].as_array().into_iter().flatten();
        assert!(copies.all(|copy| copy["node"] != primary), "{location}");
        location["unreachable"].as_array().is_some_and(Vec::is_empty)
    });
    assert!(has_heard_all, "{}", locate());

    rig.network.heal();
    rig.cli.settle().unwrap();
    rig.cli.audit().unwrap();
    assert_eq!(read(), Outcome::Read(2));
}
