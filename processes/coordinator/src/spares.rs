//! Connections to the other voters that are dialled before Raft needs them.
//!
//! Raft asks for a new one for each vote, and a new leader for two to each follower. A dial takes
//! three round trips, so on slow links each election would be called off before its end.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::host::Line;

/// For a new leader's heartbeats and entries, and the requests of its campaign that are still under way.
const SPARES: usize = 5;

/// Those to one voter.
#[derive(Default)]
pub struct Spares {
    lines: Mutex<VecDeque<Line>>,
    trusted_until: Mutex<Option<Instant>>,
    proven: Mutex<Option<(Line, Instant)>>,
}

impl Spares {
    /// Gives none while a probe is overdue. They may all be dead, though a dial would get through.
    pub fn take(&self) -> Option<Line> {
        if let Some((line, _)) = self.proven.lock().take().filter(|it| Instant::now() < it.1) {
            return Some(line);
        }
        self.trusted_until.lock().filter(|&end| Instant::now() < end)?;
        self.lines.lock().pop_front()
    }

    /// Call it when one has answered, with the time in which the next should.
    pub fn trust_for(&self, span: Duration) {
        *self.trusted_until.lock() = Some(Instant::now() + span);
    }

    pub fn offer(&self, line: Line) {
        let mut lines = self.lines.lock();
        if lines.len() < SPARES {
            lines.push_back(line);
        }
    }

    /// For one that has outrun a spare. It is the next to be given, if that is within `span`.
    pub fn put_first(&self, line: Line, span: Duration) {
        *self.proven.lock() = Some((line, Instant::now() + span));
    }

    /// Gives the one that has been idle for longest in exchange.
    pub fn swap(&self, line: Line) -> Line {
        let mut lines = self.lines.lock();
        lines.push_back(line);
        lines.pop_front().expect("it has just been given one")
    }

    /// Call it when the process that they lead to may have gone.
    pub fn discard(&self) {
        self.lines.lock().clear();
    }

    pub fn has_room(&self) -> bool {
        self.lines.lock().len() < SPARES
    }
}
