//! Who did what: a server's or a coordinator's line of JSON for each command, each opening of a
//! volume and each refusal.
//!
//! No text from a caller can end a line or add a field. Each credential has a budget of its own for
//! each kind of event, and what exceeds that is counted and written later.

mod budgets;
mod line;

use std::sync::OnceLock;
use std::time::{Duration, SystemTime};
use std::{io, thread};

use parking_lot::Mutex;

use self::budgets::Budgets;
use self::line::Line;
pub use self::line::{Caller, Deed, Event};

/// How often each budget gains a line.
const REFILL: Duration = Duration::from_millis(100);

/// Takes a whole line, or says that it has no room. It must not wait.
pub type Sink = fn(String) -> bool;

struct Log {
    process: String,
    sink: Sink,
    budgets: Mutex<Budgets>,
}

static LOG: OnceLock<Log> = OnceLock::new();

/// From now on lines go to `sink`, in the name of `process`.
pub fn start(process: String, sink: Sink) -> io::Result<()> {
    let log = LOG.get_or_init(|| Log { process, sink, budgets: Mutex::default() });
    let refill = move || {
        loop {
            thread::sleep(REFILL);
            log.budgets.lock().refill(1, |line| log.write(line));
        }
    };
    onecopy_os::thread::spawn("access-log", refill).map(drop)
}

/// Writes what is still held, as the process ends.
pub fn finish() {
    if let Some(log) = LOG.get() {
        log.budgets.lock().refill(u32::MAX, |line| log.write(line));
    }
}

/// Logs an event, and what came of it.
pub fn record(event: Event, caller: Caller, deed: Deed, outcome: &str) {
    if let Some(log) = LOG.get() {
        let line = Line::new(SystemTime::now(), event, caller, deed, outcome);
        log.budgets.lock().offer(line, |line| log.write(line));
    }
}

impl Log {
    fn write(&self, line: &Line) -> bool {
        (self.sink)(line.text(&self.process))
    }
}
