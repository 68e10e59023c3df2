//! The result of checking one promise.

use std::fmt;

use serde::Serialize;

/// How many violations are kept in full.
const EXAMPLES: usize = 5;

/// What a check found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// The promise.
    pub promise: &'static str,
    /// What was examined.
    pub examined: String,
    /// How often the promise was certainly broken.
    pub violations: u64,
    /// The first few violations.
    pub examples: Vec<String>,
    /// Why the check is incomplete, if it is.
    pub not_checked: Option<String>,
}

impl Verdict {
    /// A verdict with nothing against it yet.
    pub fn on(promise: &'static str) -> Self {
        Self { promise, ..Self::default() }
    }

    /// Counts a violation. `describe` is called only for the first few.
    pub fn violated(&mut self, describe: impl FnOnce() -> String) {
        self.violations += 1;
        if self.examples.len() < EXAMPLES {
            self.examples.push(describe());
        }
    }

    /// Whether the check was complete and found nothing.
    pub fn passed(&self) -> bool {
        self.violations == 0 && self.not_checked.is_none()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let result = match (self.violations, &self.not_checked) {
            (0, None) => "ok".to_owned(),
            (0, Some(_)) => "NOT CHECKED".to_owned(),
            (count, _) => format!("VIOLATED x{count}"),
        };
        writeln!(f, "{:<22} {result:<13} {}", self.promise, self.examined)?;
        let details = self.not_checked.iter().chain(&self.examples);
        details.flat_map(|text| text.lines()).try_for_each(|line| writeln!(f, "    {line}"))
    }
}
