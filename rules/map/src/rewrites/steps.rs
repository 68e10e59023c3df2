//! What each order of a tool does to a volume, once its token has been checked.

use onecopy_protocol::guard::Guard;
use onecopy_wire::VolumeId;
use onecopy_wire::attachment::Attachment;
use onecopy_wire::map::Volume;
use onecopy_wire::rewrite::{Closure, Pairing, Rewrite};
use onecopy_wire::snapshot::{Snapshot, SnapshotState};

use super::{CloseFor, Cuts, RewriteStep, is_whole};
use crate::{MapState, Refusal, volumes};

/// A copy of all that an order may change, so that a refusal leaves nothing half done.
pub(super) struct Draft {
    pub volume: Volume,
    pub rewrite: Rewrite,
    pub snapshots: Vec<Snapshot>,
    pub cuts: Cuts,
}

impl Draft {
    pub fn of(state: &MapState, volume: Volume) -> Self {
        let (volumes, cuts) =
            (&state.map.volumes, state.cuts.0.get(&volume.id).cloned().unwrap_or_default());
        let rewrite = volumes.rewrites.0.get(&volume.id).cloned().unwrap_or_default();
        Self { snapshots: volumes.snapshots_of(volume.id).to_vec(), volume, rewrite, cuts }
    }

    pub fn close(&mut self, purpose: &CloseFor, token: Attachment) -> Result<(), Refusal> {
        let (name, Rewrite { closure, pairing, rollbacks }) =
            (self.volume.name.clone(), &mut self.rewrite);
        let is_replica = closure.is_some_and(|it| it.is_replica);
        let snapshot = closure.and_then(|it| it.snapshot);
        match purpose {
            CloseFor::Holding if is_replica => return Err(Refusal::Replica(name)),
            CloseFor::Holding if self.volume.importing => return Err(Refusal::Importing(name)),
            CloseFor::Holding => {}
            CloseFor::Promotion => match (snapshot, is_replica) {
                (None, true) => return Err(Refusal::NoWholeMoment(name)),
                (None, false) => return Err(Refusal::NoReplica(name)),
                (Some(_), true) => {
                    pairing.iter_mut().for_each(|it| it.promotions += 1);
                    *rollbacks += 1;
                    self.cuts.note(None);
                }
                (Some(_), false) => {}
            },
            CloseFor::Rounds(new) if is_replica => {
                let own = pairing.as_mut().filter(|own| has_same_source(own, new));
                own.ok_or(Refusal::Replica(name))?.interval = new.interval;
            }
            CloseFor::Rounds(new) if self.volume.importing => {
                (self.volume.importing, *pairing) = (false, Some(*new.clone()));
                *rollbacks += 1;
            }
            CloseFor::Rounds(_) => return Err(Refusal::NoReplica(name)),
        }
        let is_replica = matches!(purpose, CloseFor::Rounds(_));
        *closure = Some(Closure { node: token.node, is_replica, snapshot });
        self.volume.attachment = Some(token);
        Ok(())
    }

    pub fn step(&mut self, step: &RewriteStep) -> Result<(), Refusal> {
        let closure = self.rewrite.closure.expect("only a closed volume has a token");
        let (name, is_whole) = (self.volume.name.clone(), is_whole(closure));
        let aim = |is_replica, id| Some(Closure { is_replica, snapshot: Some(id), ..closure });
        self.rewrite.closure = match *step {
            RewriteStep::Begin(goal) if !closure.is_replica => {
                let found = self.snapshot(goal).filter(|it| it.is_readable());
                let blocks = found.ok_or(Refusal::SnapshotDeleted(name))?.blocks;
                self.resize(blocks.max(self.volume.blocks))?;
                self.rewrite.rollbacks += u64::from(is_whole);
                aim(false, goal)
            }
            RewriteStep::Turn { ref pairing, present, has_diverged } if is_whole => {
                // The count runs along the volume's whole line, whoever its partners were.
                let own = self.rewrite.pairing.as_ref().map_or(0, |it| it.promotions);
                if pairing.promotions <= own && Guard::OnlyLatestPromotedOverwrites.holds() {
                    return Err(Refusal::NoReplica(name));
                }
                self.named(present)?;
                if has_diverged {
                    self.rename(present, "diverged");
                }
                self.pair(pairing);
                self.rewrite.rollbacks += 1;
                aim(true, present)
            }
            RewriteStep::Grow(blocks) if !is_whole => {
                self.resize(blocks.max(self.volume.blocks))?;
                Some(closure)
            }
            RewriteStep::Receive { ref pairing, moment, blocks } if closure.is_replica => {
                let moment_blocks = &mut self.named(moment)?.blocks;
                if blocks > *moment_blocks {
                    return Err(Refusal::BadSize(blocks));
                }
                *moment_blocks = blocks;
                self.resize(blocks)?;
                self.pair(pairing);
                aim(true, moment)
            }
            RewriteStep::Open { blocks, salvage, keeps_goal }
                if !closure.is_replica && !is_whole =>
            {
                let goal = closure.snapshot.and_then(|id| self.snapshot(id));
                match goal {
                    _ if salvage => {}
                    Some(it) if it.state == SnapshotState::Named && it.blocks == blocks => {}
                    _ => return Err(Refusal::GoalDoubtful(name)),
                }
                if let Some(moment) = goal.filter(|it| keeps_goal && it.is_temporary()) {
                    self.rename(moment.id, "promoted");
                }
                self.resize(blocks)?;
                self.volume.attachment = None;
                None
            }
            RewriteStep::Advance(ref partial) if closure.is_replica => {
                self.cuts.note(Some(*partial.clone()));
                Some(closure)
            }
            RewriteStep::GiveUp if is_whole => {
                self.volume.attachment = None;
                None
            }
            _ if closure.is_replica => return Err(Refusal::Replica(name)),
            _ => return Err(Refusal::RollingBack(name)),
        };
        Ok(())
    }

    fn pair(&mut self, pairing: &Pairing) {
        self.cuts = Cuts::take_from(self.rewrite.pairing.insert(pairing.clone()));
    }

    fn resize(&mut self, blocks: u64) -> Result<(), Refusal> {
        let resized = volumes::resized(Volume { attachment: None, ..self.volume.clone() }, blocks)?;
        self.volume = Volume { attachment: self.volume.attachment, ..resized };
        Ok(())
    }

    fn snapshot(&self, id: VolumeId) -> Option<&Snapshot> {
        self.snapshots.iter().find(|it| it.id == id)
    }

    fn named(&mut self, id: VolumeId) -> Result<&mut Snapshot, Refusal> {
        let mut named = self.snapshots.iter_mut().filter(|it| it.state == SnapshotState::Named);
        named
            .find(|it| it.id == id)
            .ok_or_else(|| Refusal::SnapshotGivenUp(self.volume.name.clone()))
    }

    /// Under a temporary name, the coordinators would soon delete it.
    fn rename(&mut self, id: VolumeId, prefix: &str) {
        let mut name = format!("{prefix}-{id}");
        while self.snapshots.iter().any(|it| it.name == name) {
            name.push('_');
        }
        self.snapshots.iter_mut().filter(|it| it.id == id).for_each(|it| it.name.clone_from(&name));
    }
}

fn has_same_source(one: &Pairing, other: &Pairing) -> bool {
    (one.cluster, one.volume) == (other.cluster, other.volume)
}
