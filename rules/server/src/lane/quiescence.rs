//! Lets a shard cost what its work does, and one with none nothing but its lease.
//!
//! A shard is steady if it is in sync, at home and undamaged. It then needs no review and no
//! repair, however many reads and writes it serves. Any other event puts that in doubt until the
//! next tick is over.
//!
//! It is settled if it also has no work under way. Once its partner has been told so it is
//! quiescent, until an event concerns it. While anything is amiss with the lane, its disk or one of
//! its links, no shard is steady or quiescent. See journal/a-tick-costs-its-work.md.

use onecopy_wire::inspect::Damage;

use crate::lane::host::Cx;
use crate::lane::shards::Shards;
use crate::shard::{Role, Shard};

/// Each shard has one tick in so many, for what only ages: sessions that nobody renews, and receipts.
const TICKS_PER_VISIT: usize = 40;

impl Shards {
    /// Call it first in each tick.
    pub(crate) fn wake_due(&mut self, cx: &Cx<'_>) {
        self.wake_unless_calm(cx);
        self.by_id.wake_next(TICKS_PER_VISIT);
        self.by_id.doubt(|shard| shard.primary().is_some_and(|it| it.has_come_to_harm(cx)));
    }

    pub(crate) fn wake_unless_calm(&mut self, cx: &Cx<'_>) {
        if !cx.host.is_calm() {
            return self.by_id.wake_all();
        }
        let conduct = cx.conduct();
        if !(conduct.keeps_lead && conduct.goes_on_alone) {
            self.by_id.doubt_all();
        }
    }

    /// Call it once a tick and its review are over.
    pub(crate) fn quiesce(&mut self, cx: &Cx<'_>) {
        let steady_on = |shard: &Shard| {
            let id = shard.entry.shard;
            let is_steady = shard.is_steady(cx) && cx.disk.damage(id) == Damage::default();
            is_steady.then(|| cx.host.partners.lanes.locate(shard.partner(), id))
        };
        if cx.host.is_calm() {
            self.by_id.quiesce(steady_on, |it| it.is_told(cx) && it.is_idle(cx));
        }
    }
}

impl Shard {
    /// Apart from its damage.
    pub(crate) fn is_steady(&self, cx: &Cx<'_>) -> bool {
        let entry = &self.entry;
        let has_steady_role = match &self.role {
            Role::Primary(primary) => primary.is_steady(cx),
            Role::Mirror(mirror) => mirror.is_settled(),
            Role::Outside(_) => false,
        };
        has_steady_role
            && self.is_in_pair(cx)
            && entry.primary.is_some_and(|it| it.server == entry.home[0])
            && !entry.is_moving()
            && entry.former.is_empty()
            && self.nomination.is_none()
            && self.repairs.is_idle()
            && self.awaited_nominee(cx).is_none()
    }

    /// Whether a steady one is settled.
    pub(crate) fn is_idle(&self, cx: &Cx<'_>) -> bool {
        self.primary().is_none_or(|it| it.is_idle(cx))
    }
}
