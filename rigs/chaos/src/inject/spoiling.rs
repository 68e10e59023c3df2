//! The mixed load's blocks are spoilt in servers' files, so that each keeps one good copy.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onecopy_cluster::Control;
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};
use rand::seq::IteratorRandom;
use rand::{random_bool, random_range};

use super::{DISK_SWITCH, Injection};
use crate::cli::within_a_minute;
use crate::kind::Kind::{self, *};
use crate::mixed::{COLD, VOLUME, WHOLE, open};
use crate::party::Party::{self, Heir, Server};

/// Long enough for others to take a server's shards.
const ABSENCE: Duration = Duration::from_secs(12);

impl Injection<'_> {
    /// Does the damage, reads what nobody else does, and leaves no damage behind.
    pub(super) fn spoil_and_mend(&mut self) -> Result<()> {
        self.stage.has_bad_disks = true;
        let before =
            fs::read(self.files_of(self.server).next().context("the server has no file")?)?;
        self.rewrite(COLD)?;
        if let SplitInDrain | SplitInAbsence | SplitInFault = self.kind {
            self.split_rot()?;
            self.await_mirrors()?;
        }
        if self.kind == SplitInFault {
            let keeps_disks =
                Kind::USUAL_WHEN_MIXED.into_iter().filter(|it| !matches!(it, EmptyDisk | Flood));
            self.kind = keeps_disks.choose(&mut rand::rng()).expect("there are some");
            sleep(Duration::from_millis(500));
            self.timed(Self::act)?;
        } else {
            self.timed(|it| it.spoil(&before))?;
        }
        // If it stays unhealthy, the reads say what is lost.
        let cli = &self.stage.cli;
        within_a_minute(|| cli.clear_suspects() && cli.run("status --wait 0").is_ok());
        self.read_cold()?;
        self.rewrite(WHOLE)
    }

    /// `before` is the server's first file from before the last writes of the cold blocks.
    fn spoil(&mut self, before: &[u8]) -> Result<()> {
        let (server, servers) = (self.server, self.stage.servers());
        let other = self.other_server(random_range(1..servers.len() as u32));
        match self.kind {
            RotInDrain => {
                self.spoil_blocks(server, |_, slot| flip_bit(slot))?;
                self.drain_and_erase(other)
            }
            RotAndKillInDrain => {
                self.spoil_blocks(server, |_, slot| flip_bit(slot))?;
                self.kill_in_drain(server, other)
            }
            FailingReads => {
                let switch = self.stage.disk(server).join(DISK_SWITCH);
                fs::write(&switch, "fail-reads 10")?;
                self.kill_in_drain(server, other)?;
                Ok(fs::remove_file(switch)?)
            }
            SplitInDrain => self.kill_in_drain(servers[random_range(0..servers.len())], other),
            SplitInAbsence if random_bool(0.5) => self.pause(&[server], ABSENCE),
            SplitInAbsence => {
                self.stage.kill(&[server])?;
                sleep(ABSENCE);
                self.stage.revive(&[server])
            }
            LostWrites => self.spoil_blocks(server, |at, slot| {
                slot.copy_from_slice(before.get(at..at + BLOCK_SIZE).unwrap_or(&ZERO_BLOCK));
            }),
            Misplaced => {
                let mut neighbour = ZERO_BLOCK;
                self.spoil_blocks(server, |_, slot| slot.swap_with_slice(&mut neighbour))?;
                self.drain_and_erase(server)
            }
            Scribble => self.spoil_files(|file, length| {
                let mut slots = (0..length).step_by(BLOCK_SIZE).filter(|_| random_bool(0.2));
                slots.try_for_each(|at| file.write_all_at(&[0x5a; BLOCK_SIZE], at))
            }),
            Truncate => self.spoil_files(|file, length| file.set_len(length / 2)),
            Stalls => (0..12).try_for_each(|_| {
                self.pause(&servers, Duration::from_millis(200))?;
                sleep(Duration::from_millis(100));
                Ok(())
            }),
            kind => unreachable!("{kind} spoils nothing"),
        }
    }

    fn pause(&self, parties: &[Party], span: Duration) -> Result<()> {
        self.stage.freeze(parties)?;
        sleep(span);
        self.stage.thaw(parties)
    }

    fn rewrite(&mut self, blocks: Range<u64>) -> Result<()> {
        let volume = open(&self.stage.network.view_of(Heir))?;
        Vec::from_iter(blocks).chunks(64).for_each(|it| self.stage.caller.write_batch(&volume, it));
        // This takes them out of storage RAM, so that the next read of nearly all goes to a disk.
        self.read_cold()
    }

    fn read_cold(&mut self) -> Result<()> {
        let volume = open(&self.stage.network.view_of(Heir))?;
        Vec::from_iter(COLD).chunks(64).for_each(|it| self.stage.caller.read_batch(&volume, it));
        Ok(())
    }

    fn files_of(&self, server: Party) -> impl Iterator<Item = PathBuf> + use<> {
        let disk = self.stage.disk(server);
        ["disk/blocks", "blocks"].map(|name| disk.join(name)).into_iter().filter(|it| it.exists())
    }

    /// Each cold block rots on one of its servers.
    fn split_rot(&self) -> Result<()> {
        let mut victims = HashMap::new();
        for first in COLD.step_by(STRIPE_BLOCKS as usize) {
            let place = self.stage.cli.json(&format!("where {VOLUME} {first}"));
            for number in first..first + STRIPE_BLOCKS {
                let holder = if random_bool(0.5) { "primary" } else { "mirror" };
                let id =
                    place[holder].as_u64().with_context(|| format!("no {holder} in {place}"))?;
                victims.insert(number, Server(id as u32));
            }
        }
        self.stage.servers().into_iter().try_for_each(|server| {
            self.spoil_blocks(server, |_, slot| {
                if tenant(slot).and_then(|number| victims.get(&number)) == Some(&server) {
                    flip_bit(slot);
                }
            })
        })
    }

    /// A long pause for spoiling puts a server out. Losing its partner then would be a second fault.
    fn await_mirrors(&self) -> Result<()> {
        let control = Control::new(self.stage.cluster.file());
        let is_mirrored = |map: ClusterMap| map.shards.iter().all(|it| it.in_sync().count() == 2);
        ensure!(
            within_a_minute(|| control.map().is_ok_and(is_mirrored)),
            "a server that was paused for spoiling is not in sync again"
        );
        Ok(())
    }

    /// Lets `spoil` change each slot that holds a block, given its offset, while the server is paused.
    fn spoil_blocks(&self, server: Party, mut spoil: impl FnMut(usize, &mut [u8])) -> Result<()> {
        self.stage.freeze(&[server])?;
        let mut spoiled = 0;
        for path in self.files_of(server) {
            let (file, disk) = (File::options().write(true).open(&path)?, fs::read(path)?);
            let slots = (0..).step_by(BLOCK_SIZE).zip(disk.chunks_exact(BLOCK_SIZE));
            for (at, slot) in slots.filter(|(_, slot)| tenant(slot).is_some()) {
                let mut bytes = slot.to_vec();
                spoil(at, &mut bytes);
                if bytes != slot {
                    file.write_all_at(&bytes, at as u64)?;
                    spoiled += 1;
                }
            }
        }
        self.stage.thaw(&[server])?;
        ensure!(spoiled > 50, "only {spoiled} blocks were found in the files of {server}");
        Ok(())
    }

    /// Lets `spoil` change each of the server's files, given its length, while that is dead.
    fn spoil_files(&mut self, spoil: impl Fn(&File, u64) -> io::Result<()>) -> Result<()> {
        self.stage.kill(&[self.server])?;
        for path in self.files_of(self.server) {
            let file = File::options().write(true).open(path)?;
            spoil(&file, file.metadata()?.len())?;
        }
        self.stage.revive(&[self.server])
    }

    fn kill_in_drain(&mut self, victim: Party, drained: Party) -> Result<()> {
        let Server(id) = drained else { unreachable!("only a server is drained") };
        self.stage.cli.ok(&format!("drain {id}"))?;
        sleep(Duration::from_millis(300).mul_f64(self.chance));
        self.stage.kill(&[victim])?;
        self.stage.revive(&[victim])?;
        self.drain_and_erase(drained)
    }

    fn drain_and_erase(&mut self, server: Party) -> Result<()> {
        let Server(id) = server else { unreachable!("only a server is drained") };
        let (cli, mut refusal) = (&self.stage.cli, None);
        within_a_minute(|| {
            refusal = cli.run(&format!("drain {id} --wait")).err();
            let is_suspect = refusal.as_ref().is_some_and(|said| said.contains("is suspect"));
            if is_suspect {
                cli.clear_suspects();
            }
            !is_suspect
        });
        ensure!(refusal.is_none(), refusal.unwrap_or_default());
        self.stage.stop(&[server])?;
        self.stage.empty_disk(server)?;
        self.take_back(server)?;
        self.stage.revive(&[server])
    }
}

fn flip_bit(slot: &mut [u8]) {
    slot[random_range(0..BLOCK_SIZE)] ^= 1;
}

/// The block whose bytes a slot seems to hold.
fn tenant(slot: &[u8]) -> Option<u64> {
    let word = |index: usize| u64::from_le_bytes(slot.as_chunks().0[index]);
    let is_ours = word(0) != 0 && word(2).wrapping_sub(word(1)) == word(0).wrapping_mul(8);
    is_ours.then(|| word(1) / word(0) / BLOCK_SIZE as u64)
}
