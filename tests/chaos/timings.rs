//! Measurements, which no run of the tests includes.

use crate::common::Onecopy;
use crate::mixed::{NEXT, UPGRADE, passes};

/// Prints the longest wait. No node is killed here, as a failover would wait for that one's lease.
#[test]
#[ignore = "a measurement; needs `cargo xtask next`"]
fn an_upgrade() {
    let line = format!("chaos --mixed light --calm 0 --kinds {UPGRADE} --next-release");
    for step in passes(Onecopy::new(&line).arg(NEXT))["resumptions"].as_array().unwrap() {
        println!("the longest call in {} took {} s", step["kind"], step["longest_wait"]["worst"]);
    }
}
