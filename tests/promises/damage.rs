//! Servers' files are damaged under load, so that every block keeps one good copy.

use std::collections::HashMap;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{random_bool, random_range};
use rustix::process::Signal;

use crate::callers::{BLOCK, COLD, STRIPE, VOLUME, WHOLE, open};
use crate::faults::{Fault, freeze};
use crate::judge::{Excused, Outage, now};
use crate::rig::Process::{self, Heir, Server};
use crate::rig::{Rig, SERVERS, within_a_minute};
use Damage::*;

/// With most blocks on a disk behind flash, and with one tier.
pub const SETTINGS: [&str; 2] =
    ["remirror_after = '8s'\nflash_cache = '2MiB'", "remirror_after = '8s'"];
const ABSENCE: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    /// Bits flip, and another server is drained and erased.
    RotInDrain,
    /// The same, and the server with the bad disk is killed in the middle.
    RotAndKillInDrain,
    /// The disk acknowledged writes and lost them, so slots hold their last tenants.
    LostWrites,
    /// Slots hold their neighbours' blocks, and the server is drained.
    Misplaced,
    /// While it is dead, a fifth of its slots are overwritten, whatever they hold.
    Scribble,
    /// While it is dead, its file loses its second half.
    Truncate,
    /// In a debug build, a tenth of its reads fail while it restarts and another server is drained.
    FailingReads,
    /// Each cold block rots on one of its servers. One is drained, and any is killed in the middle.
    SplitInDrain,
    /// The same rot, and a server stays away until others have its shards.
    SplitInAbsence,
    /// The same rot, and any fault that keeps every disk.
    SplitInFault,
    /// No damage: all servers stall again and again, and dead writers' bytes wait in their sockets.
    Stalls,
}

impl Damage {
    #[rustfmt::skip]
    pub const ALL: [Self; 11] = [
        RotInDrain, LostWrites, Stalls, Scribble, SplitInDrain, Misplaced, RotAndKillInDrain,
        SplitInAbsence, Truncate, SplitInFault, FailingReads,
    ];

    /// Does the damage, reads what nobody else does, and leaves no damage behind.
    pub fn inflict(self, rig: &mut Rig, id: usize) -> Outage {
        rig.has_bad_disks = true;
        let before = fs::read(files_of(rig, id).next().unwrap()).unwrap();
        rewrite(rig, COLD);
        if let SplitInDrain | SplitInAbsence | SplitInFault = self {
            split_rot(rig);
        }
        let (name, start) = (format!("{self:?} {:?}", Server(id)), now());
        let outage = if let SplitInFault = self {
            let keeps_disks = |it: &Fault| !matches!(it, Fault::EmptyDisk | Fault::FullDisk);
            let fault = Fault::ALL.into_iter().filter(keeps_disks).choose(&mut rand::rng());
            fault.unwrap().inject(rig, id)
        } else {
            self.perform(rig, id, &before);
            Outage { name, start, end: now(), excused: Excused::Nobody }
        };
        // If it stays unhealthy, the reads say what is lost.
        within_a_minute(|| rig.clear_suspects() && rig.cli.run("status --wait 0").is_ok());
        read_cold(rig);
        rewrite(rig, WHOLE);
        outage
    }

    /// `before` is the server's first file from before the last writes of the cold blocks.
    fn perform(self, rig: &mut Rig, id: usize, before: &[u8]) {
        let (server, other) = (Server(id), (id + random_range(1..SERVERS)) % SERVERS);
        match self {
            RotInDrain => {
                spoil_blocks(rig, id, |_, slot| flip_bit(slot));
                drain_and_erase(rig, other);
            }
            RotAndKillInDrain => {
                spoil_blocks(rig, id, |_, slot| flip_bit(slot));
                kill_in_drain(rig, server, other);
            }
            FailingReads => {
                let fault = rig.path(server, "data").join("fault");
                fs::write(&fault, "fail-reads 10").unwrap();
                kill_in_drain(rig, server, other);
                fs::remove_file(fault).unwrap();
            }
            SplitInDrain => kill_in_drain(rig, Server(random_range(0..SERVERS)), other),
            SplitInAbsence if random_bool(0.5) => freeze(rig, &[server], ABSENCE),
            SplitInAbsence => {
                rig.kill(&[server]);
                sleep(ABSENCE);
                rig.spawn(server);
            }
            LostWrites => spoil_blocks(rig, id, |at, slot| {
                slot.copy_from_slice(before.get(at..at + BLOCK).unwrap_or(&[0; BLOCK]));
            }),
            Misplaced => {
                let mut neighbour = [0; BLOCK];
                spoil_blocks(rig, id, |_, slot| slot.swap_with_slice(&mut neighbour));
                drain_and_erase(rig, id);
            }
            Scribble => spoil_file(rig, id, |file, length| {
                let slots = (0..length).step_by(BLOCK).filter(|_| random_bool(0.2));
                slots.for_each(|at| file.write_all_at(&[0x5a; BLOCK], at).unwrap());
            }),
            Truncate => spoil_file(rig, id, |file, length| file.set_len(length / 2).unwrap()),
            Stalls => (0..12).for_each(|_| {
                freeze(rig, &Vec::from_iter((0..SERVERS).map(Server)), Duration::from_millis(200));
                sleep(Duration::from_millis(100));
            }),
            SplitInFault => unreachable!(),
        }
    }
}

fn rewrite(rig: &mut Rig, blocks: Range<u64>) {
    let volume = open(&rig.file_of(Heir));
    Vec::from_iter(blocks).chunks(64).for_each(|it| rig.caller.write_batch(&volume, it));
    // This takes them out of storage RAM, so that the next read of nearly all goes to a disk.
    read_cold(rig);
}

fn read_cold(rig: &mut Rig) {
    let volume = open(&rig.file_of(Heir));
    Vec::from_iter(COLD).chunks(64).for_each(|it| rig.caller.read_batch(&volume, it));
}

fn files_of(rig: &Rig, id: usize) -> impl Iterator<Item = PathBuf> + use<> {
    let data = rig.path(Server(id), "data");
    ["disk/blocks", "blocks"].map(|name| data.join(name)).into_iter().filter(|it| it.exists())
}

fn flip_bit(slot: &mut [u8]) {
    slot[random_range(0..BLOCK)] ^= 1;
}

/// The block whose bytes a slot seems to hold.
fn tenant(slot: &[u8]) -> Option<u64> {
    let word = |index: usize| u64::from_le_bytes(slot.as_chunks().0[index]);
    let is_ours = word(0) != 0 && word(2).wrapping_sub(word(1)) == word(0).wrapping_mul(8);
    is_ours.then(|| word(1) / word(0) / BLOCK as u64)
}

fn split_rot(rig: &Rig) {
    let mut victims = HashMap::new();
    for first in COLD.step_by(STRIPE as usize) {
        let place = rig.cli.json(&format!("where {VOLUME} {first}"));
        let holders = ["primary", "mirror"].map(|it| place[it].as_u64().expect(it) as usize);
        victims.extend((first..first + STRIPE).map(|it| (it, holders[random_range(0..2)])));
    }
    for id in 0..SERVERS {
        spoil_blocks(rig, id, |_, slot| {
            if tenant(slot).and_then(|number| victims.get(&number)) == Some(&id) {
                flip_bit(slot);
            }
        });
    }
}

/// Lets `spoil` change each slot that holds a block, given its offset, while the server is paused.
fn spoil_blocks(rig: &Rig, id: usize, mut spoil: impl FnMut(usize, &mut [u8])) {
    rig.pause(Server(id));
    let mut spoiled = 0;
    for path in files_of(rig, id) {
        let (file, disk) =
            (File::options().write(true).open(&path).unwrap(), fs::read(path).unwrap());
        let slots = (0..).step_by(BLOCK).zip(disk.chunks_exact(BLOCK));
        for (at, slot) in slots.filter(|(_, slot)| tenant(slot).is_some()) {
            let mut bytes = slot.to_vec();
            spoil(at, &mut bytes);
            if bytes != slot {
                file.write_all_at(&bytes, at as u64).unwrap();
                spoiled += 1;
            }
        }
    }
    rig.signal(Server(id), Signal::CONT);
    assert!(spoiled > 50, "blocks are stored as they are");
}

/// Lets `spoil` change each file, given its length, while the server is dead.
fn spoil_file(rig: &mut Rig, id: usize, spoil: impl Fn(&File, u64)) {
    rig.kill(&[Server(id)]);
    for path in files_of(rig, id) {
        let file = File::options().write(true).open(path).unwrap();
        spoil(&file, file.metadata().unwrap().len());
    }
    rig.spawn(Server(id));
}

fn kill_in_drain(rig: &mut Rig, victim: Process, drained: usize) {
    rig.cli.ok(&format!("drain {drained}"));
    sleep(Duration::from_millis(random_range(0..300)));
    rig.kill(&[victim]);
    rig.spawn(victim);
    drain_and_erase(rig, drained);
}

fn drain_and_erase(rig: &mut Rig, id: usize) {
    let is_drained = || match rig.cli.run(&format!("drain {id} --wait")) {
        Ok(_) => true,
        Err(refusal) => {
            assert!(refusal.contains("is suspect"), "{refusal}");
            rig.clear_suspects();
            false
        }
    };
    assert!(within_a_minute(is_drained), "a disk stays suspect");
    rig.stop(Server(id));
    rig.empty_disk(Server(id));
    rig.cli.ok(&format!("add-server {}", rig.address(Server(id))));
    rig.spawn(Server(id));
}
