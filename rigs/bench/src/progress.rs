//! Shows a step's progress on standard error: a bar on a terminal, and otherwise plain lines.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

const BAR: &str = "{prefix:>10} [{bar:30}] {percent:>3}%  {msg}";
const BAR_STEPS: f64 = 1000.0;
const LINE_PERIOD: Duration = Duration::from_secs(5);

pub(crate) struct Progress {
    bar: ProgressBar,
    /// The step ends at either.
    limits: (u64, Duration),
    next_line: Instant,
}

impl Progress {
    pub fn new(step: &'static str, accesses: u64, duration: Duration) -> Self {
        let style = ProgressStyle::with_template(BAR).expect("the template is valid");
        let bar = ProgressBar::new(BAR_STEPS as u64).with_style(style.progress_chars("=> "));
        let bar = bar.with_prefix(step).with_finish(ProgressFinish::AndClear);
        Self { bar, limits: (accesses, duration), next_line: Instant::now() + LINE_PERIOD }
    }

    pub fn show(&mut self, accesses: u64) {
        let by_count = accesses as f64 / self.limits.0 as f64;
        let done = by_count.max(self.bar.elapsed().div_duration_f64(self.limits.1)).min(1.0);
        let message = format!("{} accesses", HumanCount(accesses));
        if self.bar.is_hidden() && Instant::now() >= self.next_line {
            self.next_line = Instant::now() + LINE_PERIOD;
            note(&format!("{}: {:.0}%, {message}", self.bar.prefix(), done * 100.0));
        }
        self.bar.set_position((done * BAR_STEPS) as u64);
        self.bar.set_message(message);
    }
}

/// A closed standard error must not end a run before it has cleaned up.
pub(crate) fn note(line: &str) {
    let _ = writeln!(io::stderr(), "{line}");
}
