//! What `volume resize` does to the first volume. Whatever a shrink cuts off must be gone from
//! every disk in sync before the volume can grow again.

use onecopy_map_rules::VolumeEdit;
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, ShardId, Term, Version, VolumeId};

use crate::check::{Promise, Verdict, ensure};
use crate::dice::ms;
use crate::model::coordinators::volume_action;
use crate::{Fault, Host, Op, Sim};

const VOLUME: VolumeId = VolumeId(1);
/// A block with this many calls open gets no further discard.
const MOST_CALLS: usize = 4;

/// How far the discards of a shrink have got.
#[derive(Default)]
pub struct Sweep {
    /// The fewest blocks that the volume has had. `None` until there has been a shrink.
    least: Option<u64>,
    /// The revision of the volumes that it is for.
    revision: u64,
    /// The terms whose primaries have listed nothing past the end.
    clear: Vec<(ShardId, Term)>,
    /// How far the next shard has listed nothing.
    clear_to: Option<((ShardId, Term), BlockAddr)>,
}

impl Sweep {
    /// Whether the block has ever been past the volume's end.
    pub fn has_cut(&self, addr: BlockAddr) -> bool {
        addr.volume() == VOLUME && self.least.is_some_and(|least| addr.block() >= least)
    }
}

impl Sim {
    pub(crate) fn shrink(&mut self, blocks: u64) -> Verdict {
        self.sweep.least = Some(self.sweep.least.map_or(blocks, |least| least.min(blocks)));
        self.edit_first_volume(VolumeEdit::Shrink(blocks))?;
        self.sweep_past_end()
    }

    /// Takes one step, and plans the next.
    pub(crate) fn sweep_past_end(&mut self) -> Verdict {
        if !self.map().volumes.by_id[&VOLUME].shrinking {
            return Ok(());
        }
        let revision = self.map().volumes.revision;
        if self.sweep.revision != revision {
            self.sweep = Sweep { least: self.sweep.least, revision, ..Sweep::default() };
        }
        let is_left = |it: &&ShardEntry| !self.sweep.clear.contains(&(it.shard, it.term));
        let Some(&entry) = self.map().shards.iter().find(is_left) else {
            self.check_cut_off()?;
            if self.map().shards.iter().any(ShardEntry::may_have_old_copy) {
                self.inject_after(ms(200), Fault::Sweep);
            }
            return self.edit_first_volume(VolumeEdit::FinishShrink);
        };
        let pause = self.world.dice.any_scale(ms(1)..=ms(100));
        self.inject_after(pause, Fault::Sweep);
        let node = self.world.dice.below(self.nodes.len());
        for (addr, _) in self.list_past_end(&entry) {
            let calls = self.callers.blocks_called().filter(|&it| it == addr).count();
            if self.world.is_awake(Host::Node(node)) && calls < MOST_CALLS {
                self.call(node, addr, Op::Discard)?;
            }
        }
        Ok(())
    }

    pub(crate) fn grow(&mut self) -> Verdict {
        if self.map().volumes.by_id[&VOLUME].shrinking {
            self.inject_after(ms(200), Fault::Grow);
            return Ok(());
        }
        self.check_cut_off()?;
        self.edit_first_volume(VolumeEdit::Resize(self.world.config.volume_blocks))
    }

    /// Gives the volume its size back at once, so that a run can end with a read of every block.
    pub(crate) fn undo_shrink(&mut self) -> Verdict {
        if self.sweep.least.is_none() {
            return Ok(());
        }
        self.world.coordinators.forget_shrink(VOLUME);
        self.edit_first_volume(VolumeEdit::FinishShrink)?;
        self.edit_first_volume(VolumeEdit::Resize(self.world.config.volume_blocks))
    }

    pub(crate) fn edit_first_volume(&mut self, edit: VolumeEdit) -> Verdict {
        self.order(volume_action(VOLUME.0, edit))
    }

    fn list_past_end(&mut self, entry: &ShardEntry) -> Vec<(BlockAddr, Version)> {
        let (shard, key) = (entry.shard, (entry.shard, entry.term));
        let after = self.sweep.clear_to.filter(|it| it.0 == key).map(|it| it.1);
        let volumes_revision = self.map().volumes.revision;
        let query = Query::PastEnd { shard, volume: VOLUME, volumes_revision, after };
        let primary = entry.primary.map(|it| it.server.0 as usize);
        let primary = primary.filter(|&at| self.world.is_awake(Host::Server(at)));
        let Some(Answer::Blocks { rows, last, .. }) = primary.and_then(|at| self.ask(at, &query))
        else {
            return Vec::new();
        };
        match last {
            _ if !rows.is_empty() => {}
            Some(last) => self.sweep.clear_to = Some((key, last)),
            None => self.sweep.clear.push(key),
        }
        rows
    }

    fn check_cut_off(&self) -> Verdict {
        let end = self.map().volumes.by_id[&VOLUME].blocks;
        let is_cut = |addr: &BlockAddr| addr.volume() == VOLUME && addr.block() >= end;
        for addr in self.world.history.blocks().filter(is_cut) {
            let entry = self.map().locate(addr);
            for member in entry.in_sync().filter(|&it| self.has_its_disk(it)) {
                let cell = self.cell_on(member.server, addr);
                ensure(cell.is_discarded(), Promise::Fresh, || {
                    format!("{addr:?} outlives a shrink to {end} on s{}: {cell:?}", member.server)
                })?;
            }
        }
        Ok(())
    }
}
