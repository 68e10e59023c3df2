//! Which gatherers answer, but are not to be relied on: those that another way outruns, as a distant
//! one is, and those that fall silent time after time, as a lossy one does.
//!
//! Only a better way casts doubt. If it is the coordinators that are late, every way is.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::health::{FIRST_BACK_OFF, HELD_UP, SICK};
use onecopy_protocol::timing::LEASE;
use onecopy_wire::Time;

use super::Way;

/// A way, and the coordinator at its end.
pub(super) type Route = (Way, u32);

#[derive(Default)]
pub(super) struct Doubts {
    routes: BTreeMap<Route, Record>,
    /// By request for a lease and coordinator, how long the first answer took.
    first_trips: BTreeMap<(Time, u32), Duration>,
    /// When the direct way was last probed, and the round trip that called for it.
    probed: Option<(Time, Duration)>,
    reviewed: Time,
}

#[derive(Clone, Copy)]
struct Record {
    /// When it first answered. Earlier requests have waited for its handshakes.
    opened: Time,
    answered: Time,
    /// When it last answered again after a silence in which another way did.
    returned: Option<Time>,
    doubted_until: Time,
}

impl Doubts {
    /// Call it at each request for a lease.
    pub fn review(&mut self, now: Time) {
        self.reviewed = now;
        self.first_trips.retain(|&(asked, _), _| now < asked + 2 * LEASE);
        self.routes.retain(|_, it| now < it.doubted_until.max(it.answered + 2 * LEASE));
    }

    /// Takes an answer to a request for a lease. A route that `has_returned` was silent until now,
    /// while another way to that coordinator answered.
    pub fn note_answer(&mut self, now: Time, route: Route, asked: Time, has_returned: bool) {
        let trip = now - asked;
        let first_trip = *self.first_trips.entry((asked, route.1)).or_insert(trip);
        if route.0 == Way::Direct {
            return;
        }
        let new = Record { opened: now, answered: now, returned: None, doubted_until: Time::ZERO };
        let record = self.routes.entry(route).or_insert(new);
        record.answered = now;
        let is_outrun = trip > HELD_UP.max(first_trip * SICK);
        let has_relapsed = has_returned
            && asked >= record.opened
            && record.returned.replace(now).is_some_and(|last| now < last + FIRST_BACK_OFF);
        if is_outrun && asked >= record.opened || has_relapsed {
            record.doubted_until = now + FIRST_BACK_OFF;
        }
    }

    pub fn has(&self, route: Route) -> bool {
        self.routes.get(&route).is_some_and(|it| self.reviewed < it.doubted_until)
    }

    /// Whether this request also goes directly, to show if a round `trip` through a gatherer need be
    /// so long. That is seldom, as the coordinators' links may be full.
    pub fn take_probe(&mut self, asked: Time, trip: Duration) -> bool {
        let is_news = |(at, last)| asked >= at + FIRST_BACK_OFF || trip > 2 * last;
        let is_due = trip > HELD_UP && self.probed.is_none_or(is_news);
        if is_due {
            self.probed = Some((asked, trip));
        }
        is_due
    }

    pub fn is_probe(&self, asked: Time) -> bool {
        self.probed.is_some_and(|(at, _)| at == asked)
    }
}
