//! Tasks take turns, and so do the shards of each.

use std::collections::BTreeSet;

use onecopy_wire::block::REGIONS;
use onecopy_wire::inspect::Task;
use onecopy_wire::{ShardId, Time};

use super::Capped;
use crate::lane::host::Cx;
use crate::lane::shards::Shards;
use crate::shard::{Role, Shard};

/// A turn may look through a whole region of the index. After this many, callers go first.
const TURNS_AT_ONCE: usize = 4;
/// The most reads that one turn begins.
const LONGEST_TURN: usize = 32;

/// The shards that wait for a turn at one task.
#[derive(Default)]
pub(super) struct Line {
    shards: BTreeSet<ShardId>,
    next: ShardId,
}

impl Line {
    pub fn add(&mut self, shard: ShardId) {
        self.shards.insert(shard);
    }

    fn take(&mut self) -> Option<ShardId> {
        let shard = *self.shards.range(self.next..).next().or(self.shards.first())?;
        self.next = ShardId(shard.0 + 1);
        self.shards.take(&shard)
    }
}

impl Shards {
    /// Call it at each tick.
    pub(crate) fn plan_background(&mut self, cx: &mut Cx<'_>) {
        self.wake_for_background(cx);
        cx.revise_windows();
        cx.tend_rereading(self.by_id.values().map(|it| it.entry.shard));
        self.count_transfers(cx);
        self.count_cleared(cx);
        let mut totals = [0; Task::ALL.len()];
        self.by_id.for_each_active(|shard, steady_on| {
            let may_have =
                |task: &Task| steady_on.is_none() || !matches!(task, Task::Resync | Task::Check);
            for task in Task::ALL.into_iter().filter(may_have) {
                let left = shard.work_left(cx, task);
                totals[task as usize] += left;
                if left > 0 {
                    cx.host.pacer.enlist(task, shard.entry.shard);
                    cx.host.pacer.at_work.push(shard.entry.shard);
                }
            }
        });
        // What does not fit stays listed, and is no work under way.
        let to_warm = &mut totals[Task::Warm as usize];
        *to_warm = cx.host.ram.vacant_frames().min(*to_warm);
        for (countdown, left) in cx.host.pacer.countdowns.iter_mut().zip(totals) {
            countdown.note(cx.now, left as u64);
        }
        self.run_background(cx);
    }

    /// A shard with work left does not stay quiescent, nor any when a region of its scrub may be due.
    fn wake_for_background(&mut self, cx: &mut Cx<'_>) {
        let (pacer, period) = (&mut cx.host.pacer, cx.host.settings.scrub_period);
        pacer.at_work.drain(..).for_each(|id| _ = self.by_id.get_mut(&id));
        if cx.now >= pacer.next_survey && !period.is_zero() {
            pacer.next_survey = cx.now + period / REGIONS as u32;
            self.by_id.wake_all();
        }
    }

    /// Gives a few turns, if any is due.
    pub(crate) fn run_background(&mut self, cx: &mut Cx<'_>) {
        for _ in 0..TURNS_AT_ONCE {
            if cx.host.pacer.due > cx.now {
                return;
            }
            let Some((task, id)) = cx.next_turn() else { return };
            let accrued = Capped::of(task).map_or(usize::MAX, |it| cx.host.pacer.accrued(it));
            let room = cx.host.pacer.room().min(accrued).min(LONGEST_TURN);
            if self.by_id.get_mut(&id).is_some_and(|it| it.take_turn(cx, task, room)) {
                cx.host.pacer.enlist(task, id);
            }
        }
    }

    /// A resync may end at any time, with copies on their way. So what each link has is counted anew.
    fn count_transfers(&self, cx: &mut Cx<'_>) {
        let (me, pacer, lanes) = (cx.host.me, &mut cx.host.pacer, &cx.host.partners.lanes);
        let mut unused = std::mem::take(&mut pacer.links);
        unused.values_mut().for_each(|link| (link.open, link.resyncs) = (0, 0));
        pacer.senders.clear();
        for shard in self.by_id.unsteady() {
            let id = shard.entry.shard;
            for (to, open) in shard.primary().into_iter().flat_map(|it| it.log.transfers()) {
                let peer = lanes.locate(to, id);
                let known = || unused.remove(&peer).unwrap_or_default();
                let link = pacer.links.entry(peer).or_insert_with(known);
                (link.open, link.resyncs) = (link.open + open, link.resyncs + 1);
            }
            if matches!(shard.role, Role::Mirror(_)) && shard.entry.mirror != Some(me) {
                pacer.senders.extend(shard.entry.primary.map(|it| lanes.locate(it.server, id)));
            }
        }
    }
}

impl Cx<'_> {
    /// If there is none, it notes when there may be.
    fn next_turn(&mut self) -> Option<(Task, ShardId)> {
        let mut due = Time::NEVER;
        for _ in 0..Task::ALL.len() {
            let pacer = &mut self.host.pacer;
            let task = Task::ALL[pacer.turns % Task::ALL.len()];
            pacer.turns += 1;
            if pacer.room() == 0 || pacer.lines[task as usize].shards.is_empty() {
                continue;
            }
            match Capped::of(task).and_then(|capped| self.held_until(capped)) {
                Some(until) => due = due.min(until),
                None => return self.host.pacer.lines[task as usize].take().map(|it| (task, it)),
            }
        }
        self.host.pacer.due = due;
        None
    }
}

impl Shard {
    /// In the task's own unit.
    fn work_left(&mut self, cx: &mut Cx<'_>, task: Task) -> usize {
        match (task, &mut self.role) {
            (Task::Reread, _) => cx.regions_to_reread(self.entry.shard),
            (Task::Scrub, _) => self.scrub.regions_due(cx, &self.entry),
            (Task::Resync, Role::Primary(primary)) => primary.log.regions_to_resync(),
            (Task::Check, Role::Primary(primary)) => primary.regions_to_check(cx),
            (Task::Warm, Role::Primary(primary)) => primary.directory.blocks_to_warm(cx),
            _ => 0,
        }
    }

    /// Begins up to `room` reads, and says whether it wants another turn at once.
    fn take_turn(&mut self, cx: &mut Cx<'_>, task: Task, room: usize) -> bool {
        match (task, &mut self.role) {
            (Task::Reread, _) => cx.reread(&self.entry, room),
            (Task::Scrub, _) => self.scrub.read(cx, &self.entry, room),
            (Task::Resync, Role::Primary(primary)) => primary.log.copy(cx, room),
            (Task::Check, Role::Primary(primary)) => primary.check(cx, room),
            (Task::Warm, Role::Primary(primary)) => {
                primary.directory.warm_up(cx, &primary.log, room)
            }
            _ => false,
        }
    }
}
