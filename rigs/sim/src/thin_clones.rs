//! What `volume clone`, `flatten` and `delete` do. The load goes to clones as to their roots.

use onecopy_map_rules::{Action, VolumeEdit, VolumeRef};
use onecopy_wire::clones::{Cloned, Parent};
use onecopy_wire::{BlockAddr, VolumeId};

use crate::check::snapshots::Lineage;
use crate::check::{Promise, Verdict, ensure};
use crate::coverage::Path;
use crate::timeline::Host;
use crate::{Op, Sim};

const MOST_CLONES: usize = 4;
/// So many reads at once get through the narrowest link in time.
const BATCH: usize = 128;

impl Sim {
    /// From now on the operators who work on snapshots also make, flatten and delete clones.
    pub fn work_on_clones(&mut self) {
        self.operators.makes_clones = true;
    }

    /// `None` if that is refused.
    pub fn clone_snapshot(&mut self, snapshot: VolumeId) -> Verdict<Option<VolumeId>> {
        let (of, it) = self.map().volumes.snapshot(snapshot).expect("it is listed");
        let (volume, blocks) = (VolumeRef::from(of), it.blocks);
        let id = VolumeId(self.map().volumes.last_id.0 + 1);
        let parent = Parent { volume: volume.id, snapshot };
        self.world.trace(Host::Coordinators, format_args!("ORDER v{id} as a clone of {parent:?}"));
        self.order(Action::Clone { volume, snapshot, name: format!("v{id}") })?;
        self.world.catch_watchers_up();
        self.world.sharding.follow(&self.map().volumes);
        let made = self.map().volumes.cloned(id).map(|_| id);
        let pictures = &mut self.operators.pictures;
        let lineage = Lineage { parent, blocks, losses: pictures.losses };
        pictures.lineages.extend(made.map(|id| (id, lineage)));
        Ok(made)
    }

    /// Says whether the clone has lost its parent within a tool's patience.
    pub fn flatten(&mut self, clone: VolumeId) -> Verdict<bool> {
        self.begin_flatten(clone);
        self.await_fold(Cloned::base(clone))?;
        Ok(self.map().volumes.ancestors(clone).next().is_none())
    }

    /// [`Self::fold_step`] of the clone's base goes on from there.
    pub fn begin_flatten(&mut self, clone: VolumeId) {
        self.begin_fold(Cloned::base(clone));
    }

    /// It is refused while the clone has snapshots.
    pub fn delete_clone(&mut self, clone: VolumeId) -> Verdict {
        self.edit_clone(clone, VolumeEdit::Delete)
    }

    pub(crate) fn finish_flatten(&mut self, clone: VolumeId, losses: u64) -> Verdict {
        self.edit_clone(clone, VolumeEdit::FinishFlatten(losses))?;
        let is_flat = self.map().volumes.ancestors(clone).next().is_none();
        self.world.coverage.note(Path::FlattenedClone, is_flat);
        Ok(())
    }

    pub(crate) fn operate_on_clones(&mut self) -> Verdict {
        let (clones, snapshots) = (self.clones(), self.snapshots());
        let dice = &mut self.world.dice;
        match dice.weighted(&[20, 6, 2, 500]) {
            0 if clones.len() < MOST_CLONES && !snapshots.is_empty() => {
                let snapshot = snapshots[dice.below(snapshots.len())].id;
                self.clone_snapshot(snapshot).map(drop)
            }
            1 if !clones.is_empty() => {
                let clone = dice.pick(&clones);
                self.begin_flatten(clone);
                Ok(())
            }
            2 if !clones.is_empty() => {
                let clone = dice.pick(&clones);
                self.delete_clone_and_snapshots(clone, Self::begin_deletion)
            }
            _ => Ok(()),
        }
    }

    /// Now and then, the same block of one of its volume's clones.
    pub(crate) fn or_in_clone(&mut self, node: usize, addr: BlockAddr) -> BlockAddr {
        let mut clones = self.clones();
        clones.retain(|&id| {
            self.map().volumes.root_of(id) == addr.volume()
                && !self.is_doubtful_clone(id)
                && addr.block() < self.map().volumes.by_id[&id].blocks
        });
        let is_plain = self.nodes[node].engine().is_none();
        match is_plain && !clones.is_empty() && self.world.dice.chance(0.5) {
            true => addr.within(self.world.dice.pick(&clones)),
            false => addr,
        }
    }

    /// A node asks the coordinators before its first call for a volume.
    pub(crate) fn open_if_clone(&mut self, node: usize, volume: VolumeId) {
        if self.operators.pictures.lineages.contains_key(&volume)
            && !self.nodes[node].has_heard_of(volume)
        {
            self.tell_volumes(node);
        }
    }

    /// Call it once the cluster has healed. Every block of every clone must read, and each clone can
    /// be flattened unless some block is lost.
    pub(crate) fn finish_clones(&mut self) -> Verdict {
        self.read_clones()?;
        for clone in self.clones().into_iter().rev() {
            let is_sound = !self.is_doubtful_clone(clone)
                && self.lost_blocks().is_empty()
                && !self.map().shards.iter().any(|it| it.may_have_old_copy());
            if is_sound {
                let mut is_flat = self.flatten(clone)?;
                // An earlier verdict may put a mirror out again, and the parent stays until it is back.
                if !is_flat && self.map().shards.iter().any(|it| it.in_sync().count() < 2) {
                    self.await_health()?;
                    is_flat = self.flatten(clone)?;
                }
                ensure(is_flat, Promise::Progress, || format!("v{clone} cannot be flattened"))?;
            } else {
                self.delete_clone_and_snapshots(clone, |sim, id| {
                    sim.delete_snapshot(id).map(drop)
                })?;
            }
        }
        Ok(())
    }

    /// Reads every block that was ever called for in a clone, or written in its root.
    pub fn read_clones(&mut self) -> Verdict {
        let Some(node) = self.plain_node() else { return Ok(()) };
        for clone in self.clones() {
            let blocks = self.called_blocks(clone, self.map().volumes.by_id[&clone].blocks);
            if !self.is_doubtful_clone(clone) {
                for batch in blocks.chunks(BATCH) {
                    for &block in batch {
                        self.call(node, BlockAddr::new(clone, block), Op::Read)?;
                    }
                    self.await_idle()?;
                }
            }
        }
        Ok(())
    }

    fn delete_clone_and_snapshots(
        &mut self,
        clone: VolumeId,
        delete: impl Fn(&mut Self, VolumeId) -> Verdict,
    ) -> Verdict {
        for it in self.map().volumes.snapshots_of(clone).to_vec() {
            delete(self, it.id)?;
        }
        self.delete_clone(clone)?;
        self.world.coverage.note(Path::DeletedClone, self.map().volumes.is_deleted(clone));
        Ok(())
    }

    fn clones(&self) -> Vec<VolumeId> {
        self.map().volumes.clones.0.keys().copied().collect()
    }

    fn edit_clone(&mut self, id: VolumeId, edit: VolumeEdit) -> Verdict {
        self.world.trace(Host::Coordinators, format_args!("ORDER {edit:?} of v{id}"));
        self.order(Action::Volume { volume: VolumeRef { id, name: format!("v{id}") }, edit })?;
        self.world.catch_watchers_up();
        Ok(())
    }
}
