//! Gives a shard to the mirror, if that should lead it or this server leaves, leaving nothing to fence.
//!
//! The primary ends every session, finishes every write and gives up its lease, which hides its RAM.
//! The mirror then proposes itself. If that comes to nothing, the primary just asks for a lease again.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::BackOff;
use onecopy_wire::Time;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::ToMirror;

use crate::cache::RamWalk;
use crate::lane::host::Cx;
use crate::primary::Primary;

/// How long the primary stays silent for the mirror's proposal.
const YIELD_PATIENCE: Duration = Duration::from_millis(500);
/// Each failed attempt doubles the wait before the next, since each one hides the nodes' frames.
const FIRST_BACK_OFF: Duration = Duration::from_secs(1);
const LONGEST_BACK_OFF: Duration = Duration::from_secs(16);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Step {
    #[default]
    Idle,
    /// Telling the mirror what RAM holds, of which so many slots are done.
    Listing(usize),
    /// Granting nothing, until every session has ended.
    Releasing,
    /// Ordering nothing, until every write has committed.
    Draining,
    Yielded,
}

#[derive(Default)]
pub(super) struct HandOver {
    step: Step,
    back_off: BackOff,
    not_before: Time,
}

impl HandOver {
    pub fn is_idle(&self) -> bool {
        self.step == Step::Idle
    }

    pub fn allows_writes(&self) -> bool {
        !matches!(self.step, Step::Draining | Step::Yielded)
    }
}

impl Primary {
    pub(super) fn review_hand_over(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        let has_yielded = self.hand_over.step == Step::Yielded;
        assert_eq!(self.log.yielded().is_some(), has_yielded, "only a hand-over yields the lease");
        let partner = cx.host.partners.of(self.shard, self.log.partner());
        let is_found = partner.is_found(|| cx.host.nodes_heard());
        // A busy link is in dispute again and again, so only a verdict calls off what has begun.
        let is_early = self.hand_over.is_idle()
            && (partner.health.is_in_dispute()
                || partner.is_filling(cx.now, cx.host.nodes.count()));
        let is_fit =
            partner.fit_to_lead && partner.health.may_lead(cx.now) && is_found && !is_early;
        let is_wanted = (is_fit
            && self.should_partner_lead(cx, entry)
            && !cx.net.is_closed(self.log.partner())
            || cx.leaves_to(self.shard, self.log.partner()))
            && self.log.has_mirror(cx)
            && self.log.may_cache(cx.now);
        self.hand_over.step = match self.hand_over.step {
            Step::Idle if is_wanted && cx.now >= self.hand_over.not_before => Step::Listing(0),
            Step::Idle => return,
            Step::Yielded if self.log.yielded().is_some_and(|at| cx.now - at < YIELD_PATIENCE) => {
                return;
            }
            Step::Yielded => return self.call_off_hand_over(cx, entry),
            _ if !is_wanted => return self.call_off_hand_over(cx, entry),
            Step::Releasing
                if !self.directory.has_sessions() || !Guard::HandOverEndsSessions.holds() =>
            {
                Step::Draining
            }
            Step::Draining if self.log.is_empty() => {
                assert!(!self.directory.has_sessions() || !Guard::all_hold(), "no session is left");
                self.log.yield_lease(cx);
                cx.host.beat_now(self.shard, self.log.partner());
                Step::Yielded
            }
            Step::Listing(_) | Step::Releasing | Step::Draining => return,
        };
        cx.host.review_due = true;
    }

    /// The server that can read should lead, or else the first, which makes any move.
    fn should_partner_lead(&self, cx: &Cx<'_>, entry: &ShardEntry) -> bool {
        let partner = cx.host.partners.of(self.shard, self.log.partner());
        let fails_reads = !cx.conduct().keeps_lead;
        let is_first = entry.home[0] == self.log.partner();
        if fails_reads != partner.fails_reads && entry.newcomer.is_none() {
            fails_reads
        } else {
            is_first
        }
    }

    pub(super) fn send_warm_list(&mut self, cx: &mut Cx<'_>) {
        let Step::Listing(from) = self.hand_over.step else { return };
        let ram = &cx.host.ram;
        let to = from + RamWalk::STEP;
        let addrs = cx.host.ram_walk.take(ram, self.shard, &cx.host.sharding).into_iter();
        let mut blocks = Vec::from_iter(addrs.map(|addr| (addr, ram.bequest(addr))));
        blocks.extend(self.directory.bequeath(RamWalk::STEP - blocks.len()));
        let is_last = to >= ram.high_water();
        self.log.tell(cx, self.log.partner(), ToMirror::Warm(blocks));
        self.hand_over.step = if is_last { Step::Releasing } else { Step::Listing(to) };
        if is_last {
            self.directory.release_all(cx);
        }
    }

    pub(super) fn call_off_hand_over(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        let hand_over = &mut self.hand_over;
        if std::mem::take(&mut hand_over.step) == Step::Idle {
            return;
        }
        self.log.resume_lease(cx.now);
        self.directory.resume_grants();
        hand_over.not_before =
            cx.now + hand_over.back_off.after_failure(FIRST_BACK_OFF, LONGEST_BACK_OFF);
        cx.host.beat_now(self.shard, entry.partner_of(cx.host.me.server));
        cx.resume(self.shard);
    }
}
