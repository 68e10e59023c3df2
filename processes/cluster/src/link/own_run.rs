//! What a server's process tells the coordinators of itself, and what it hears of other processes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use onecopy_map_rules::runs::{Reach, Run};
use onecopy_os::sync::Mutex;
use onecopy_wire::Member;

/// Shared by a server and its [`super::MapLink`].
#[derive(Clone)]
pub struct OwnRun(Arc<Mutex<Known>>);

struct Known {
    run: Run,
    displaced_by: Option<String>,
    last_copy: Option<(String, Instant)>,
}

impl OwnRun {
    /// For a process that has yet to be admitted.
    pub fn new(run: Run) -> Self {
        Self(Arc::new(Mutex::new(Known { run, displaced_by: None, last_copy: None })))
    }

    /// Which process this is.
    pub fn member(&self) -> Member {
        self.0.lock().run.member
    }

    /// Somebody has dialled this process.
    pub fn note_reach(&self, reach: Reach) {
        let run = &mut self.0.lock().run;
        run.reach = run.reach.max(reach);
    }

    /// A copy of this server was refused, which runs at `place`.
    pub fn note_copy(&self, place: String) {
        tracing::warn!("a second process of this server, {place}, was refused; remove that copy");
        self.0.lock().last_copy = Some((place, Instant::now()));
    }

    /// Where the last copy that was refused ran, and how long ago.
    pub fn last_copy(&self) -> Option<(String, Duration)> {
        self.0.lock().last_copy.clone().map(|(place, at)| (place, at.elapsed()))
    }

    /// The address of the process that the coordinators take for this server, if that is another.
    /// This one must then exit.
    pub fn displaced_by(&self) -> Option<String> {
        self.0.lock().displaced_by.clone()
    }

    pub(super) fn run(&self) -> Run {
        self.0.lock().run.clone()
    }

    pub(super) fn note_first_map(&self, position: u64) {
        self.0.lock().run.since = Some(position);
    }

    pub(super) fn note_displaced(&self, address: String) {
        self.0.lock().displaced_by = Some(address);
    }
}
