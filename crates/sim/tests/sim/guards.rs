//! For each guard, a check that fails when it is switched off.

use onecopy_protocol::guard::Guard;
use onecopy_sim::{Promise, Verdict};

/// `scenario` passes, and without `guard` it breaks `promise`.
pub fn needs(guard: Guard, promise: Promise, scenario: impl Fn() -> Verdict) {
    scenario().unwrap();
    let violation = guard.without(scenario).expect_err("no check missed the guard");
    assert_eq!(violation.promise, promise, "{violation}");
}
