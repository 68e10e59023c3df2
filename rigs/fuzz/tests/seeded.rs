//! Seeded changes to every target's samples.

use std::panic::catch_unwind;

use onecopy_fuzz::{TARGETS, mutate};
use rand::SeedableRng;
use rand::rngs::StdRng;

const INPUTS: usize = 30_000;

#[test]
fn every_parser_accepts_or_refuses_whatever_it_is_given() {
    for target in TARGETS {
        let (samples, mut random) = ((target.samples)(), StdRng::seed_from_u64(1));
        let inputs = samples.iter().cycle().take(INPUTS).map(|it| mutate(it, &mut random));
        let accepted = inputs.filter(|input| {
            let parsed = catch_unwind(|| (target.parse)(input));
            parsed.unwrap_or_else(|_| panic!("{} fails on {input:02x?}", target.name))
        });
        let accepted = accepted.count();
        assert!((100..INPUTS - 100).contains(&accepted), "{} took {accepted}", target.name);
    }
}
