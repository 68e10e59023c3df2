//! One server's file is damaged under load, so every block keeps one good copy.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use rand::{random_bool, random_range};
use rustix::process::Signal;

use crate::callers::{BLOCK, COLD, WHOLE, open};
use crate::faults::freeze;
use crate::judge::{Excused, Outage, now};
use crate::rig::Process::{self, Heir, Server};
use crate::rig::{Rig, SERVERS};
use Damage::*;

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
    /// No damage: all servers stall again and again, and dead writers' bytes wait in their sockets.
    Stalls,
}

impl Damage {
    pub const ALL: [Self; 7] =
        [RotInDrain, LostWrites, Stalls, Scribble, Misplaced, RotAndKillInDrain, Truncate];

    /// Damages server `id`, reads what nobody else does, and leaves no damage behind.
    pub fn inflict(self, rig: &mut Rig, id: usize) -> Outage {
        let (server, other) = (Server(id), (id + random_range(1..SERVERS)) % SERVERS);
        let path = rig.path(server, "data").join("blocks");
        let before = fs::read(&path).unwrap();
        rewrite(rig, COLD);

        let start = now();
        match self {
            RotInDrain | RotAndKillInDrain => {
                spoil_blocks(rig, server, |_, slot| slot[random_range(0..BLOCK)] ^= 1);
                if let RotAndKillInDrain = self {
                    rig.cli.ok(&format!("drain {other}"));
                    sleep(Duration::from_millis(random_range(0..300)));
                    rig.kill(&[server]);
                    rig.spawn(server);
                }
                drain_and_erase(rig, other);
            }
            LostWrites => spoil_blocks(rig, server, |at, slot| {
                slot.copy_from_slice(before.get(at..at + BLOCK).unwrap_or(&[0; BLOCK]));
            }),
            Misplaced => {
                let mut neighbour = [0; BLOCK];
                spoil_blocks(rig, server, |_, slot| slot.swap_with_slice(&mut neighbour));
                drain_and_erase(rig, id);
            }
            Scribble | Truncate => {
                rig.kill(&[server]);
                let file = File::options().write(true).open(&path).unwrap();
                let length = file.metadata().unwrap().len();
                if let Truncate = self {
                    file.set_len(length / 2).unwrap();
                } else {
                    let slots = (0..length).step_by(BLOCK).filter(|_| random_bool(0.2));
                    slots.for_each(|at| file.write_all_at(&[0x5a; BLOCK], at).unwrap());
                }
                rig.spawn(server);
            }
            Stalls => (0..12).for_each(|_| {
                freeze(rig, &Vec::from_iter((0..SERVERS).map(Server)), Duration::from_millis(200));
                sleep(Duration::from_millis(100));
            }),
        }
        rig.cli.settle().ok();
        let volume = open(&rig.file_of(Heir));
        Vec::from_iter(COLD).chunks(64).for_each(|it| rig.caller.read_batch(&volume, it));
        rewrite(rig, WHOLE);
        Outage { name: format!("{self:?} {server:?}"), start, end: now(), excused: Excused::Nobody }
    }
}

fn rewrite(rig: &mut Rig, blocks: Range<u64>) {
    let volume = open(&rig.file_of(Heir));
    Vec::from_iter(blocks).chunks(64).for_each(|it| rig.caller.write_batch(&volume, it));
    // Now none is in any RAM, so that the next read of each goes to a disk.
    Vec::from_iter(COLD).chunks(64).for_each(|it| rig.caller.read_batch(&volume, it));
}

/// Changes every slot that looks like a block of ours, given its offset, while the server is paused.
fn spoil_blocks(rig: &Rig, server: Process, mut spoil: impl FnMut(usize, &mut [u8])) {
    let path = rig.path(server, "data").join("blocks");
    rig.signal(server, Signal::STOP);
    let (file, mut disk) =
        (File::options().write(true).open(&path).unwrap(), fs::read(path).unwrap());
    let mut spoiled = 0;
    for (at, slot) in (0..).step_by(BLOCK).zip(disk.chunks_exact_mut(BLOCK)) {
        let word = |index: usize| u64::from_le_bytes(slot.as_chunks().0[index]);
        if word(0) != 0 && word(2).wrapping_sub(word(1)) == word(0).wrapping_mul(8) {
            spoil(at, slot);
            file.write_all_at(slot, at as u64).unwrap();
            spoiled += 1;
        }
    }
    rig.signal(server, Signal::CONT);
    assert!(spoiled > 100, "blocks are stored as they are");
}

fn drain_and_erase(rig: &mut Rig, id: usize) {
    rig.cli.ok(&format!("drain {id} --wait"));
    rig.stop(Server(id));
    rig.empty_disk(Server(id));
    rig.cli.ok(&format!("add-server {}", rig.address(Server(id))));
    rig.spawn(Server(id));
}
