//! The result of checking one promise.

use std::fmt;

use serde::Serialize;

/// How many violations are kept in full.
const EXAMPLES: usize = 5;
/// How many characters of the first are given in brief. One may hold a cluster's whole status.
const BRIEF: usize = 600;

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

    /// One line, with the beginning of its first example.
    pub(crate) fn in_brief(&self) -> String {
        let detail = self.examples.first().or(self.not_checked.as_ref());
        let words = Vec::from_iter(detail.into_iter().flat_map(|it| it.split_whitespace()));
        let beginning = String::from_iter(words.join(" ").chars().take(BRIEF));
        format!("{} {}: {beginning}", self.promise, self.result())
    }

    fn result(&self) -> String {
        match (self.violations, &self.not_checked) {
            (0, None) => "ok".to_owned(),
            (0, Some(_)) => "NOT CHECKED".to_owned(),
            (count, _) => format!("VIOLATED x{count}"),
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<22} {:<13} {}", self.promise, self.result(), self.examined)?;
        let details = self.not_checked.iter().chain(&self.examples);
        details.flat_map(|text| text.lines()).try_for_each(|line| writeln!(f, "    {line}"))
    }
}
