//! Gives a shard to the mirror, if that should lead it or this server leaves, leaving nothing to fence.
//!
//! The primary ends every session, finishes every write and gives up its lease, which hides its RAM.
//! The mirror then proposes itself. If that comes to nothing, the primary just asks for a lease again.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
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
const MAX_DOUBLINGS: u32 = 4;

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
    Yielded(Time),
}

#[derive(Default)]
pub(in crate::primary) struct HandOver {
    step: Step,
    failures: u32,
    not_before: Time,
    /// Leases that were asked for earlier than this were given up.
    resumed: Time,
}

impl HandOver {
    pub fn is_idle(&self) -> bool {
        self.step == Step::Idle
    }

    pub fn allows_grants(&self) -> bool {
        matches!(self.step, Step::Idle | Step::Listing(_))
    }

    pub fn allows_writes(&self) -> bool {
        !matches!(self.step, Step::Draining | Step::Yielded(_))
    }

    pub fn has_yielded(&self) -> bool {
        matches!(self.step, Step::Yielded(_))
    }

    pub fn accepts_lease(&self, asked: Time) -> bool {
        !self.has_yielded() && asked >= self.resumed
    }
}

impl Primary {
    pub(in crate::primary) fn review_hand_over(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        let partner = cx.host.partners.of(self.shard, self.partner);
        let is_found = partner.is_found(|| cx.host.nodes_heard());
        // A busy link is in dispute again and again, so only a verdict calls off what has begun.
        let is_early = self.hand_over.is_idle()
            && (partner.health.is_in_dispute()
                || partner.is_filling(cx.now, cx.host.nodes.count()));
        let is_fit =
            partner.fit_to_lead && partner.health.may_lead(cx.now) && is_found && !is_early;
        let is_wanted = (is_fit && self.should_partner_lead(cx, entry)
            || cx.leaves_to(self.shard, self.partner))
            && self.has_mirror(cx)
            && self.may_cache(cx.now);
        self.hand_over.step = match self.hand_over.step {
            Step::Idle if is_wanted && cx.now >= self.hand_over.not_before => Step::Listing(0),
            Step::Idle => return,
            Step::Yielded(at) if cx.now - at < YIELD_PATIENCE => return,
            Step::Yielded(_) => return self.call_off_hand_over(cx),
            _ if !is_wanted => return self.call_off_hand_over(cx),
            Step::Releasing if self.sessions.is_empty() || !Guard::HandOverEndsSessions.holds() => {
                Step::Draining
            }
            Step::Draining if self.log.is_empty() => {
                assert!(self.sessions.is_empty() || !Guard::all_hold(), "no session is left");
                self.end_lease(cx);
                cx.host.beat_now(self.shard, self.partner);
                Step::Yielded(cx.now)
            }
            Step::Listing(_) | Step::Releasing | Step::Draining => return,
        };
        cx.host.review_due = true;
    }

    /// The server that can read should lead, or else the first, which makes any move.
    fn should_partner_lead(&self, cx: &Cx<'_>, entry: &ShardEntry) -> bool {
        let partner = cx.host.partners.of(self.shard, self.partner);
        let fails_reads = cx.host.health.disk().reads().is_failing();
        let is_first = entry.home[0] == self.partner;
        if fails_reads != partner.fails_reads && entry.newcomer.is_none() {
            fails_reads
        } else {
            is_first
        }
    }

    pub(in crate::primary) fn send_warm_list(&mut self, cx: &mut Cx<'_>) {
        let Step::Listing(from) = self.hand_over.step else { return };
        let ram = &cx.host.ram;
        let to = from + RamWalk::STEP;
        let addrs = cx.host.ram_walk.take(ram, self.shard, cx.host.shard_count).into_iter();
        let mut blocks = Vec::from_iter(addrs.map(|addr| (addr, ram.bequest(addr))));
        blocks.extend(self.warming.list.take(RamWalk::STEP - blocks.len(), |_| true));
        let is_last = to >= ram.high_water();
        self.tell(cx, self.partner, ToMirror::Warm(blocks));
        self.hand_over.step = if is_last { Step::Releasing } else { Step::Listing(to) };
        if is_last && Guard::HandOverEndsSessions.holds() {
            self.dismiss_sessions(cx, |_| true);
        }
    }

    pub(in crate::primary) fn call_off_hand_over(&mut self, cx: &mut Cx<'_>) {
        let hand_over = &mut self.hand_over;
        match std::mem::take(&mut hand_over.step) {
            Step::Idle => return,
            Step::Yielded(at) => hand_over.resumed = cx.now.max(at + Duration::from_nanos(1)),
            Step::Listing(_) | Step::Releasing | Step::Draining => {}
        }
        hand_over.not_before =
            cx.now + FIRST_BACK_OFF * (1 << hand_over.failures.min(MAX_DOUBLINGS));
        hand_over.failures += 1;
        cx.host.beat_now(self.shard, self.partner);
        cx.resume(self.shard);
    }
}
