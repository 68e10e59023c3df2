//! A scrub of a whole shard at once, for when something waits on its result.
//!
//! Former holders keep a shard until its holders have read all their blocks, since damage that
//! nobody has noticed is as bad as any. Blocks from the store's format 1 wait to be compared.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::BackOff;
use onecopy_wire::block::REGIONS;
use onecopy_wire::former::Former;
use onecopy_wire::inspect::{Damage, Task};
use onecopy_wire::map::{Change, ShardEntry, Standing};
use onecopy_wire::{Time, Version};

use crate::lane::host::Cx;
use crate::pacer::Capped;
use crate::primary::Primary;
use crate::repair::cursor::Cursor;

/// A batch waits for a round trip, so it has at least so many blocks.
const LEAST_BATCH: usize = 16;
/// A batch that takes longer may have lost a message, and is read again.
const BATCH_TIMEOUT: Duration = Duration::from_secs(4);
/// How long lost blocks are asked for before a move ends without them.
const LAST_CHANCE: Duration = Duration::from_secs(3);
/// The pause between passes for blocks that stay unconfirmed doubles between these.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
const REPORT_GAP: Duration = Duration::from_millis(200);

struct Pass {
    /// Every block before this has been read.
    done: Cursor,
    /// It reads the confirmed blocks too.
    is_full: bool,
    /// It is full, and the mirror has been in sync since it began.
    covers_mirror: bool,
    batch: Option<Batch>,
}

struct Batch {
    /// `None` if it is the last.
    end: Option<Cursor>,
    unanswered: usize,
    began: Time,
}

#[derive(Default)]
pub(in crate::primary) struct Check {
    /// Whom it is for.
    former: Former,
    /// The last write from before this revision. A former holder may have its only good copy, and a
    /// check reads only what has committed.
    after: Version,
    pass: Option<Pass>,
    batches: u32,
    /// When the pass for the former holders ended.
    finished: Option<Time>,
    /// A pass has covered the mirror since it joined. The map's `is_checked` does not say that.
    is_mirror_read: bool,
    /// A pass has ended while there was a mirror.
    has_compared: bool,
    next_pass: Time,
    pause: BackOff,
    next_report: Time,
    /// As the mirror has said since the last pass ended.
    mirrored: Option<Damage>,
}

impl Check {
    pub fn new(entry: &ShardEntry, last_write: Version) -> Self {
        Self { former: entry.former, after: last_write, ..Self::default() }
    }

    pub fn on_entry(&mut self, entry: &ShardEntry, last_write: Version) {
        if std::mem::replace(&mut self.former, entry.former).servers != entry.former.servers {
            (self.pass, self.finished, self.is_mirror_read) = (None, None, false);
        }
        (self.after, self.mirrored, self.next_pass) = (last_write, None, Time::ZERO);
        self.repeat_batch();
    }

    /// Its answers may never come.
    pub fn repeat_batch(&mut self) {
        self.pass.iter_mut().for_each(|pass| pass.batch = None);
    }

    fn is_awaited(&self) -> bool {
        self.former.awaits_check() && self.finished.is_none()
    }

    /// Whether the former holders wait for the mirror to read the shard, if there is one.
    fn awaits_mirror(&self) -> bool {
        !self.former.is_empty()
            && !self.is_mirror_read
            && Guard::HoldersReadFirst.holds()
            && Guard::ReturnedMirrorReadsFirst.holds()
    }

    fn forget_mirror(&mut self) {
        self.is_mirror_read = false;
        self.pass.iter_mut().for_each(|pass| pass.covers_mirror = false);
    }

    fn finish_batch(&mut self, now: Time, end: Option<Cursor>, has_mirror: bool) {
        let Some(pass) = &mut self.pass else { return };
        if let Some(end) = end {
            (pass.done, pass.batch) = (end, None);
            return;
        }
        self.is_mirror_read |= pass.covers_mirror;
        if self.is_awaited() {
            self.finished = Some(now);
        }
        self.has_compared |= has_mirror;
        let pause = self.pause.after_failure(SHORTEST_PAUSE, LONGEST_PAUSE);
        (self.pass, self.mirrored, self.next_pass) = (None, None, now + pause);
    }
}

impl Primary {
    pub fn on_mirror_damage(&mut self, damage: Damage) {
        self.check.mirrored = Some(damage);
    }

    /// Call it at each tick. It begins a pass if one is due.
    pub fn regions_to_check(&mut self, cx: &Cx<'_>) -> usize {
        if self.log.is_alone() || self.log.has_newcomer() {
            self.check.forget_mirror();
        }
        let has_mirror = self.log.has_mirror(cx);
        if self.may_check(cx, has_mirror) {
            self.begin_pass(cx, has_mirror);
        }
        self.check.pass.as_ref().map_or(0, |pass| REGIONS - pass.done.region)
    }

    /// A resync comes first, and a mirror that seems unwell is about to answer or be dropped.
    fn may_check(&self, cx: &Cx<'_>, has_mirror: bool) -> bool {
        (self.log.is_alone() || has_mirror && !self.log.has_newcomer())
            && self.log.may_cache(cx.now)
            && self.log.committed() >= self.check.after
    }

    /// A turn, with one batch. Says whether it wants another at once.
    pub fn check(&mut self, cx: &mut Cx<'_>, room: usize) -> bool {
        let has_mirror = self.log.has_mirror(cx);
        let may_check = self.may_check(cx, has_mirror);
        let Some(pass) = self.check.pass.as_mut().filter(|_| may_check) else { return false };
        if pass.batch.as_ref().is_some_and(|batch| cx.now - batch.began <= BATCH_TIMEOUT) {
            return false;
        }
        let (mut blocks, end) = pass.done.take(cx, self.shard, room.max(LEAST_BATCH));
        blocks.retain(|it| pass.is_full || cx.disk.condition(self.shard, it.addr).is_unconfirmed);
        cx.host.pacer.spend(Capped::Copying, blocks.len() as f64);
        pass.batch = Some(Batch { end, unanswered: blocks.len(), began: cx.now });
        self.check.batches = self.check.batches.wrapping_add(1);
        if blocks.is_empty() {
            self.check.finish_batch(cx.now, end, has_mirror);
        }
        self.scrub_blocks(cx, &blocks, self.check.batches);
        blocks.is_empty()
    }

    /// A block of a batch has been read on both disks, or cannot be.
    pub(in crate::primary) fn note_checked(&mut self, cx: &mut Cx<'_>, number: Option<u32>) {
        let is_current = number == Some(self.check.batches);
        if is_current && !self.may_check(cx, self.log.has_mirror(cx)) {
            // The mirror may not have been asked.
            return self.check.repeat_batch();
        }
        let pass = self.check.pass.as_mut().filter(|_| is_current);
        let Some(batch) = pass.and_then(|pass| pass.batch.as_mut()) else { return };
        batch.unanswered -= 1;
        if batch.unanswered == 0 {
            let end = batch.end;
            self.check.finish_batch(cx.now, end, self.log.has_mirror(cx));
            cx.host.pacer.enlist(Task::Check, self.shard);
        }
    }

    /// Tells the coordinators how far the former holders are still needed.
    pub(in crate::primary) fn report_check(&mut self, cx: &Cx<'_>) -> Option<Change> {
        let Check { former, finished, mirrored, next_report, .. } = self.check;
        // A new revision would end a resync or a hand-over.
        let is_calm = !self.log.has_newcomer() && self.hand_over.is_idle();
        let is_unread =
            self.check.is_awaited() || !self.log.is_alone() && self.check.awaits_mirror();
        if former.is_empty() || is_unread || !is_calm || cx.now < next_report {
            return None;
        }
        let own = cx.disk.damage(self.shard);
        let mirrored = if self.log.is_alone() { own } else { mirrored? };
        let may_hide_damage = cx.may_need_other_copies()
            || !self.log.is_alone()
                && cx.host.partners.of(self.shard, self.log.partner()).may_hide_damage;
        // A former holder's copy may be the only one that can second an unconfirmed block.
        let is_confirmed = own.unconfirmed + mirrored.unconfirmed == 0;
        let is_whole = own.damaged + mirrored.damaged == 0
            && (is_confirmed || !Guard::UnconfirmedFreesNoCopy.holds())
            && !(may_hide_damage && Guard::SuspectDiskFreesNoCopy.holds())
            && !self.awaits_second_copy(cx);
        let has_asked = finished.is_some_and(|at| cx.now - at >= LAST_CHANCE)
            && (own.damaged == own.lost || mirrored.damaged == 0);
        (is_whole || has_asked && !former.is_checked).then(|| {
            self.check.next_report = cx.now + REPORT_GAP;
            if is_whole { Change::Released } else { Change::Checked }
        })
    }

    /// Whether the former holders stand in for a partner that is out. Only a server that stays in
    /// the cluster frees its copy even so, as the second one may need that room.
    fn awaits_second_copy(&self, cx: &Cx<'_>) -> bool {
        let (servers, partner) = (&cx.host.presence.servers, self.log.partner());
        let was_in_doubt = match servers.standing(partner) {
            Standing::Suspect => true,
            Standing::Expected => cx.host.partners.of(self.shard, partner).may_hide_damage,
            Standing::Absent | Standing::Lost => false,
        };
        self.log.is_alone()
            && (was_in_doubt || self.check.former.iter().any(|id| servers.is_draining(id)))
            && Guard::AbsentHolderFreesNoCopy.holds()
    }

    fn begin_pass(&mut self, cx: &Cx<'_>, has_mirror: bool) {
        let check = &mut self.check;
        if check.pass.is_some() {
            return;
        }
        if check.is_awaited() && !Guard::HoldersReadFirst.holds() {
            check.finished = Some(cx.now);
        }
        let may_compare = has_mirror && cx.now >= check.next_pass;
        let has_own = may_compare && cx.disk.damage(self.shard).unconfirmed > 0;
        let has_mirrored = may_compare && check.mirrored.is_some_and(|it| it.unconfirmed > 0);
        // The mirror's unconfirmed blocks are mostly the primary's, so a pass over those comes first.
        let is_full = check.is_awaited()
            || has_mirror && check.awaits_mirror()
            || has_mirrored && (!has_own || check.has_compared);
        if is_full || has_own {
            let covers_mirror = is_full && has_mirror;
            check.pass =
                Some(Pass { done: Cursor::default(), is_full, covers_mirror, batch: None });
        }
    }
}
