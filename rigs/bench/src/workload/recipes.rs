//! The blends by name.

use std::ops::Range;

use super::blend::Habit::{self, Cyclic, Jumping, Skewed, Sliding, Spells};
use super::blend::Strand;
use crate::access::Op;

fn own(weight: f64, habit: Habit, part: Range<f64>) -> Strand {
    Strand { weight, habit, part, is_shared: false, op: Op::Read, burst_every: None }
}

fn shared(weight: f64, habit: Habit, part: Range<f64>) -> Strand {
    Strand { is_shared: true, ..own(weight, habit, part) }
}

fn writing(strand: Strand) -> Strand {
    Strand { op: Op::Write, ..strand }
}

fn in_bursts(rounds: f64, strand: Strand) -> Strand {
    Strand { burst_every: Some(rounds), ..strand }
}

pub(super) fn shared_index() -> Vec<Strand> {
    vec![shared(2.0, Skewed(0.9), 0.0..0.1), own(1.0, Skewed(0.8), 0.1..1.0)]
}

pub(super) fn tenants() -> Vec<Strand> {
    vec![
        own(4.0, Skewed(1.1), 0.0..0.3),
        own(2.0, Skewed(0.7), 0.3..0.6),
        own(0.5, Skewed(0.0), 0.6..1.0),
    ]
}

pub(super) fn table_scans() -> Vec<Strand> {
    vec![own(1.0, Skewed(0.9), 0.0..0.5), in_bursts(4.0, own(2.0, Cyclic, 0.0..1.0))]
}

pub(super) fn one_loop() -> Vec<Strand> {
    vec![own(1.0, Cyclic, 0.0..0.35), own(1.0, Skewed(1.0), 0.35..1.0)]
}

pub(super) fn drift() -> Vec<Strand> {
    vec![own(1.0, Sliding { exponent: 0.9, rounds: 24.0 }, 0.0..1.0)]
}

pub(super) fn write_bursts() -> Vec<Strand> {
    vec![own(1.0, Skewed(0.9), 0.0..0.5), in_bursts(2.0, writing(own(3.0, Cyclic, 0.5..1.0)))]
}

pub(super) fn shifts() -> Vec<Strand> {
    vec![
        own(3.0, Jumping { exponent: 1.0, rounds: 3.0 }, 0.0..0.8),
        shared(1.0, Jumping { exponent: 0.8, rounds: 7.0 }, 0.8..1.0),
    ]
}

pub(super) fn orders() -> Vec<Strand> {
    vec![
        own(3.0, Spells { uses: 6, open: 0.1 }, 0.0..0.7),
        shared(2.0, Skewed(1.0), 0.7..0.95),
        writing(own(0.5, Cyclic, 0.95..1.0)),
    ]
}

pub(super) fn joins() -> Vec<Strand> {
    vec![
        own(2.0, Cyclic, 0.0..0.06),
        own(2.0, Cyclic, 0.06..0.2),
        own(1.0, Cyclic, 0.2..0.6),
        shared(3.0, Skewed(0.95), 0.6..1.0),
    ]
}

pub(super) fn night_batch() -> Vec<Strand> {
    vec![
        own(4.0, Sliding { exponent: 1.05, rounds: 60.0 }, 0.0..0.6),
        writing(own(0.5, Sliding { exponent: 1.05, rounds: 60.0 }, 0.0..0.6)),
        in_bursts(5.0, own(8.0, Spells { uses: 3, open: 0.01 }, 0.3..1.0)),
        Strand { op: Op::Scan, ..shared(0.2, Cyclic, 0.0..1.0) },
    ]
}
