//! Lets a shard that has nothing to do cost nothing but its lease.
//!
//! A shard is settled if it is in sync, at home, and has no work under way. Once its partner has been
//! told so it is quiescent, until an event concerns it. While anything is amiss with the lane, its
//! disk or one of its links, no shard is.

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
    }

    pub(crate) fn wake_unless_calm(&mut self, cx: &Cx<'_>) {
        if !cx.host.is_calm() {
            self.by_id.wake_all();
        }
    }

    /// Call it once a tick and its review are over.
    pub(crate) fn quiesce(&mut self, cx: &Cx<'_>) {
        if cx.host.is_calm() {
            self.by_id.quiesce(|it| it.told.is_some() && it.told == it.settled_part(cx));
        }
    }
}

impl Shard {
    pub(crate) fn is_settled(&self, cx: &Cx<'_>, damage: Damage) -> bool {
        let entry = &self.entry;
        let is_idle = match &self.role {
            Role::Primary(primary) => primary.is_settled(cx),
            Role::Mirror(mirror) => mirror.is_settled(),
            Role::Outside(_) => false,
        };
        is_idle
            && self.is_in_pair(cx)
            && entry.primary.is_some_and(|it| it.server == entry.home[0])
            && !entry.is_moving()
            && entry.former.is_empty()
            && self.nomination.is_none()
            && self.repairs.is_idle()
            && damage == Damage::default()
            && self.awaited_nominee(cx).is_none()
    }
}
