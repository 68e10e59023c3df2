//! What `snapshot` does, a message at a time: takes snapshots, deletes them, and is killed half way.
//! Nodes read them meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_map_rules::{Action, Cutting, Progress, SnapshotEdit, VolumeRef};
use onecopy_node_rules::OpId;
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::MapUpdate;
use onecopy_wire::snapshot::{CutRow, CutState, CutStep, Fold, Folded, Snapshot, SnapshotState};
use onecopy_wire::{BlockAddr, ShardId, Time, Version, VolumeId};

use crate::check::snapshots::Pictures;
use crate::check::{Promise, Verdict, ensure};
use crate::coverage::Path;
use crate::dice::{ms, us};
use crate::timeline::{Event, Host};
use crate::{Done, Op, Sim};

/// Of all volumes together.
const MOST_SNAPSHOTS: usize = 6;
/// How long a tool goes on.
const PATIENCE: Duration = Duration::from_secs(10);

/// The operators, and the tools that they are running.
#[derive(Default)]
pub struct Operators {
    /// The typical time between two of their steps, while they work at random.
    pace: Option<Duration>,
    taking: Option<Taking>,
    /// By the id of a deleted snapshot, or of a clone's base.
    folding: BTreeMap<VolumeId, Folding>,
    pub makes_clones: bool,
    /// The faults have ended, and every holder has been heard.
    pub has_healed: bool,
    pub pictures: Pictures,
}

struct Folding {
    /// The shards that are left, and how far each has got.
    left: BTreeMap<ShardId, Option<BlockAddr>>,
    /// The digest of the losses that had been accepted at its start.
    losses: u64,
}

struct Taking {
    ids: Vec<VolumeId>,
    began: Time,
    cutting: Cutting,
    /// The servers that have yet to be asked this step.
    unasked: Vec<usize>,
    rows: Vec<CutRow>,
}

impl Operators {
    pub fn stop(&mut self) {
        (self.pace, self.taking) = (None, None);
    }
}

impl Sim {
    /// From now on operators take, read and delete snapshots, about this often.
    pub fn work_on_snapshots(&mut self, pace: Duration) {
        self.operators.pace = Some(pace);
        self.world.timeline.after(pace, Event::Operator);
    }

    /// The pace of that work, if there is any.
    pub(crate) fn snapshot_pace(&self) -> Option<Duration> {
        self.operators.pace
    }

    /// Takes snapshots of these volumes at one moment. It gives none if that fails.
    pub fn take_snapshots(&mut self, volumes: &[VolumeId]) -> Verdict<Vec<VolumeId>> {
        let mut ids = self.begin_snapshots(volumes)?;
        while self.operators.taking.is_some() {
            self.take_step()?;
            self.run_for(us(100))?;
        }
        ids.retain(|&id| self.map().volumes.blocks_of(id).is_some());
        Ok(ids)
    }

    /// Lists snapshots as being taken. [`Self::take_step`] goes on from there.
    pub fn begin_snapshots(&mut self, volumes: &[VolumeId]) -> Verdict<Vec<VolumeId>> {
        for &volume in volumes {
            if let Some(left) = self.map().volumes.snapshots_of(volume).last().map(|it| it.id) {
                self.edit_snapshots(volume, SnapshotEdit::GiveUp(left))?;
            }
        }
        let before = self.map().volumes.last_id;
        let group = volumes.iter().map(|&it| (reference(it), format!("after-{before}")));
        self.order_for_snapshots(Action::BeginSnapshots(group.collect()))?;
        let ids = Vec::from_iter((before.0 + 1..=self.map().volumes.last_id.0).map(VolumeId));
        let (began, (cutting, unasked, rows)) = (self.now(), Default::default());
        let taking = Taking { ids: ids.clone(), began, cutting, unasked, rows };
        self.operators.taking = (!ids.is_empty()).then_some(taking);
        Ok(ids)
    }

    /// What the tool that takes snapshots is asking, if one runs.
    pub fn cut_step(&self) -> Option<CutStep> {
        Some(self.operators.taking.as_ref()?.cutting.step())
    }

    /// That tool asks one more server.
    pub fn take_step(&mut self) -> Verdict {
        let Some(mut taking) = self.operators.taking.take() else { return Ok(()) };
        if taking.unasked.is_empty() {
            taking.unasked.extend(0..self.servers.len());
        }
        let at = taking.unasked.swap_remove(self.world.dice.below(taking.unasked.len()));
        let query = Query::Cut(taking.ids.clone(), taking.cutting.step());
        if let Some(Answer::Cuts(rows)) = self.command(at, &query)? {
            for &(shard, ..) in rows.iter().filter(|it| it.2 == CutState::Ordered) {
                taking.ids.iter().for_each(|&id| self.note_cut(id, at, shard));
            }
            let is_lost = self.operators.pace.is_some() && self.world.dice.chance(0.01);
            taking.rows.extend(rows.into_iter().filter(|_| !is_lost));
        }
        if !taking.unasked.is_empty() {
            self.operators.taking = Some(taking);
            return Ok(());
        }
        let (rows, random) = (std::mem::take(&mut taking.rows), self.world.dice.any());
        match taking.cutting.on_answers(&self.map().shards, &rows, random) {
            Progress::Next | Progress::Awaits(_) if self.now() - taking.began < PATIENCE => {
                self.operators.taking = Some(taking);
                return Ok(());
            }
            Progress::Done => {
                let volumes = &self.map().volumes;
                let member = |&id| Some((reference(volumes.origin(id)?.id), id));
                if let Some(group) = taking.ids.iter().map(member).collect() {
                    self.order_for_snapshots(Action::NameSnapshots(group))?;
                }
            }
            _ => {}
        }
        for &id in &taking.ids {
            self.edit_snapshot(id, SnapshotEdit::GiveUp(id))?;
        }
        taking.ids.retain(|&id| self.map().volumes.blocks_of(id).is_some());
        self.check_changes()?;
        self.world.coverage.note(Path::NamedSnapshot, !taking.ids.is_empty());
        self.note_named(&taking.ids, taking.began)
    }

    /// Deletes a snapshot. Says whether it has gone from the map within a tool's patience.
    pub fn delete_snapshot(&mut self, id: VolumeId) -> Verdict<bool> {
        self.begin_deletion(id)?;
        self.await_fold(id)?;
        Ok(self.map().volumes.is_deleted(id))
    }

    pub(crate) fn await_fold(&mut self, id: VolumeId) -> Verdict {
        let give_up = self.now() + PATIENCE;
        while self.operators.folding.contains_key(&id) && self.now() < give_up {
            self.fold_step(id)?;
            self.run_for(ms(1))?;
        }
        Ok(())
    }

    pub(crate) fn begin_fold(&mut self, id: VolumeId) {
        let left = self.map().shards.iter().map(|it| (it.shard, None)).collect();
        self.operators.folding.insert(id, Folding { left, losses: self.map().digest_of_losses() });
    }

    /// Marks a snapshot as deleted. [`Self::fold_step`] goes on from there.
    pub fn begin_deletion(&mut self, id: VolumeId) -> Verdict {
        self.edit_snapshot(id, SnapshotEdit::Delete(id))?;
        // It is refused while a clone needs the snapshot.
        if self.map().volumes.snapshot(id).is_none_or(|(_, it)| !it.is_live()) {
            self.begin_fold(id);
        }
        Ok(())
    }

    /// The tool that deletes this snapshot, or fills this base, asks one more primary, or ends.
    pub fn fold_step(&mut self, snapshot: VolumeId) -> Verdict {
        let Some(&Folding { ref left, losses }) = self.operators.folding.get(&snapshot) else {
            return Ok(());
        };
        if left.is_empty() || self.map().volumes.is_deleted(snapshot) {
            self.operators.folding.remove(&snapshot);
            if let Some(clone) = self.map().volumes.clone_with_base(snapshot) {
                return self.finish_flatten(clone, losses);
            }
            self.world
                .coverage
                .note(Path::FoldedSnapshot, !self.map().volumes.is_deleted(snapshot));
            return self.edit_snapshot(snapshot, SnapshotEdit::Drop(snapshot));
        }
        let (&shard, &after) =
            left.iter().nth(self.world.dice.below(left.len())).expect("it is there");
        let (entry, volumes_revision) =
            (self.map().shards[shard.0 as usize], self.map().volumes.revision);
        let fold = Fold { shard, term: entry.term, volumes_revision, snapshot, after };
        let Some(primary) = entry.primary else { return Ok(()) };
        let answer = self.command(primary.server.0 as usize, &Query::Fold(fold))?;
        if let Some(Answer::Folded(Folded::Passed { last, has_left_some }, _)) = answer {
            let left =
                &mut self.operators.folding.get_mut(&snapshot).expect("it is under way").left;
            match last.is_some() || has_left_some {
                true => left.insert(shard, last.filter(|_| !has_left_some)),
                false => left.remove(&shard),
            };
        }
        Ok(())
    }

    /// Reads a block of a snapshot, once the node has opened that.
    pub fn read_snapshot(&mut self, node: usize, id: VolumeId, block: u64) -> Verdict<Done> {
        let call = self.call_at(node, id, block)?;
        self.wait(call)
    }

    pub(crate) fn on_operator(&mut self) -> Verdict {
        let Some(pace) = self.operators.pace else { return Ok(()) };
        let dice = &mut self.world.dice;
        let is_holding =
            matches!(self.operators.taking, Some(ref it) if it.cutting.step() != CutStep::Look);
        // Now and then a hold runs out.
        let longest = if is_holding { dice.pick(&[ms(2), ms(10), ms(400)]) } else { 4 * pace };
        self.world.timeline.after(dice.any_scale(us(20)..=longest), Event::Operator);
        if !self.world.is_awake(Host::Coordinators) {
            return Ok(());
        }
        self.take_step()?;
        for id in Vec::from_iter(self.operators.folding.keys().copied()) {
            self.fold_step(id)?;
        }
        if self.operators.makes_clones {
            self.operate_on_clones()?;
        }
        let all = self.snapshots();
        let any = (!all.is_empty()).then(|| all[self.world.dice.below(all.len())].clone());
        match (self.world.dice.weighted(&[30, 12, 1, 300, 300]), any) {
            (0, _) if self.operators.taking.is_none() && all.len() < MOST_SNAPSHOTS => {
                let mut volumes = Vec::from_iter(self.map().volumes.by_id.keys().copied());
                volumes.retain(|&it| !self.is_doubtful_clone(it) && self.world.dice.chance(0.8));
                self.begin_snapshots(&volumes).map(drop)
            }
            (1, Some(it)) if all.len() > 2 || !it.is_live() => self.begin_deletion(it.id),
            (2, _) => {
                (self.operators.taking, self.operators.folding) = Default::default();
                Ok(())
            }
            (3, Some(it)) if it.is_readable() && self.callers.is_loaded() => {
                self.read_at_random(&it)
            }
            _ => Ok(()),
        }
    }

    /// Call it once the cluster has healed. Every block of every snapshot must read, and
    /// deletions must end. Some snapshots stay, for the audit to compare their blocks.
    pub(crate) fn finish_snapshots(&mut self) -> Verdict {
        self.operators.has_healed = true;
        self.read_snapshots()?;
        self.finish_clones()?;
        for (at, it) in self.snapshots().into_iter().enumerate() {
            let is_sound = it.state == SnapshotState::Named && self.lost_blocks().is_empty();
            if !is_sound || at % 2 == 1 {
                let is_gone = self.delete_snapshot(it.id)?;
                ensure(is_gone, Promise::Progress, || format!("{it:?} cannot be deleted"))?;
                self.read_snapshots()?;
            }
        }
        self.check_changes()?;
        self.read_clones()?;
        self.check_moments()
    }

    /// Reads every block that was ever called for, in every snapshot that has been named.
    pub fn read_snapshots(&mut self) -> Verdict {
        let Some(node) = self.plain_node() else { return Ok(()) };
        for it in self.snapshots().into_iter().filter(Snapshot::is_readable) {
            for block in self.blocks_in(&it) {
                self.call_at(node, it.id, block)?;
            }
            self.await_idle()?;
        }
        Ok(())
    }

    fn read_at_random(&mut self, snapshot: &Snapshot) -> Verdict {
        let (node, blocks) = (self.world.dice.below(self.nodes.len()), self.blocks_in(snapshot));
        let can_open = self.world.is_awake(Host::Node(node))
            && self.world.reaches_map(Host::Node(node))
            && self.nodes[node].engine().is_none();
        if can_open && !blocks.is_empty() && self.callers.open_snapshot_reads() < 4 {
            let block = self.world.dice.pick(&blocks);
            self.call_at(node, snapshot.id, block)?;
        }
        Ok(())
    }

    fn call_at(&mut self, node: usize, id: VolumeId, block: u64) -> Verdict<OpId> {
        let volume = self.map().volumes.origin(id).expect("it is listed").id;
        self.tell_volumes(node);
        self.call(node, BlockAddr::new(volume, block), Op::ReadAt(id))
    }

    /// The node hears the list of volumes, as when it opens one.
    pub fn tell_volumes(&mut self, node: usize) {
        let update =
            MapUpdate { volumes: Some(self.map().volumes.clone()), ..MapUpdate::default() };
        self.nodes[node].drive_all(&mut self.world, |it, io| it.on_map(io, update.clone()));
    }

    pub(crate) fn plain_node(&self) -> Option<usize> {
        (0..self.nodes.len()).find(|&it| self.nodes[it].engine().is_none())
    }

    fn blocks_in(&self, snapshot: &Snapshot) -> Vec<u64> {
        let volume = self.map().volumes.origin(snapshot.id);
        volume.map_or(Vec::new(), |it| self.called_blocks(it.id, snapshot.blocks))
    }

    /// Those below `end` that were ever called for in the volume, or written in its root.
    pub(crate) fn called_blocks(&self, volume: VolumeId, end: u64) -> Vec<u64> {
        let (history, root) = (&self.world.history, self.map().volumes.root_of(volume));
        let is_inherited =
            |it: BlockAddr| it.volume() == root && history.latest(it) > Version::ZERO;
        let blocks = history.blocks().filter(|&it| it.volume() == volume || is_inherited(it));
        blocks.map(BlockAddr::block).filter(|&it| it < end).collect()
    }

    pub(crate) fn snapshots(&self) -> Vec<Snapshot> {
        self.map().volumes.snapshots.0.values().flatten().cloned().collect()
    }

    /// A server that is cut off from all others still answers a tool.
    fn command(&mut self, at: usize, query: &Query) -> Verdict<Option<Answer>> {
        let host = Host::Server(at);
        if !self.world.is_awake(host)
            || self.servers[at].process.as_ref().is_none_or(|it| it.has_paused_lane())
        {
            return Ok(None);
        }
        let answer = self.ask(at, query);
        self.world.trace(host, format_args!("answers {query:?} with {answer:?}"));
        self.after_step(host).map(|()| answer)
    }

    fn edit_snapshot(&mut self, id: VolumeId, edit: SnapshotEdit) -> Verdict {
        let volume = self.map().volumes.origin(id).map(|it| it.id);
        volume.map_or(Ok(()), |it| self.edit_snapshots(it, edit))
    }

    fn edit_snapshots(&mut self, volume: VolumeId, edit: SnapshotEdit) -> Verdict {
        self.order_for_snapshots(Action::Snapshot { volume: reference(volume), edit })
    }

    fn order_for_snapshots(&mut self, action: Action) -> Verdict {
        self.world.trace(Host::Coordinators, format_args!("ORDER {action:?}"));
        self.order(action)?;
        self.world.catch_watchers_up();
        Ok(())
    }
}

fn reference(id: VolumeId) -> VolumeRef {
    VolumeRef { id, name: format!("v{id}") }
}
