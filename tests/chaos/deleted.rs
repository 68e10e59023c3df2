//! Volumes are deleted under their readers, and their name is given to others.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, sleep};
use std::time::Duration;

use onecopy_chaos::Harm;
use onecopy_chaos::Party::{self, Coordinator, Far, Library};
use onecopy_chaos::mixed::{block, bytes_of, decode};
use onecopy_check::values::Outcome;
use onecopy_client::{Client, ClusterFile, Options, Volume};

use crate::rig::Rig;

/// Whether its cache answered a call that began once the volume was deleted.
fn answers_afterwards(volume: &Volume, is_deleted: &AtomicBool) -> bool {
    let mut turns_left = 200;
    while turns_left > 0 {
        let was_deleted = is_deleted.load(SeqCst);
        if (0..64).any(|number| volume.cached(number).is_some()) && was_deleted {
            return true;
        }
        turns_left -= u32::from(was_deleted);
        sleep(Duration::from_millis(1));
    }
    false
}

#[test]
fn nothing_answers_for_a_deleted_volume() {
    let rig = Rig::start(2);
    let cuts: [fn(Party) -> bool; 3] = [|_| false, |it| matches!(it, Coordinator(_)), |_| true];
    for (value, is_cut) in (1..).zip(cuts) {
        let file =
            ClusterFile::load(rig.network.view_of([Library, Far][value as usize % 2])).unwrap();
        let client = Client::connect(&file, Options::default()).unwrap();
        rig.cli.ok("volume create v --size 1MiB").unwrap();
        let volume = client.volume("v").unwrap();
        for number in 0..64 {
            volume.write(number, &bytes_of(block(number), value)).unwrap();
        }

        let is_node = |it| matches!(it, Library | Far);
        let routes = move |from, to| (is_node(from) && is_cut(to)) || (is_node(to) && is_cut(from));
        rig.network.harm(Harm::Cut, routes);
        let is_deleted = AtomicBool::new(false);
        thread::scope(|scope| {
            let reader = scope.spawn(|| answers_afterwards(&volume, &is_deleted));
            let deleted = rig.cli.run("volume delete v --yes");
            is_deleted.store(true, SeqCst);
            deleted.unwrap();
            assert!(!reader.join().unwrap(), "a cache answered, in round {value}");
        });

        rig.cli.ok("volume create v --size 1MiB").unwrap();
        thread::scope(|scope| {
            let opener = scope.spawn(|| client.volume("v")?.read(0));
            // Long enough for it to give up on the coordinators.
            sleep(Duration::from_millis(1500));
            rig.network.heal();
            if let Ok(page) = opener.join().unwrap() {
                assert_eq!(decode(block(0), &page[..]), Outcome::Read(0), "in round {value}");
            }
        });
        assert!(volume.read(0).is_err() && volume.write(0, &bytes_of(block(0), 9)).is_err());
        assert_eq!(
            decode(block(0), &client.volume("v").unwrap().read(0).unwrap()[..]),
            Outcome::Read(0)
        );
        rig.cli.ok("volume delete v --yes").unwrap();
    }
}
