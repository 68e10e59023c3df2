//! Workloads that blend a few simple habits, each in its own part of the pages.

use std::ops::Range;

use onecopy_wire::block::mix;
use rand::Rng;

use super::Shape;
use super::larkspur::Ranks;
use super::scatter::Scatter;
use crate::access::{Access, Op};

/// How the next page of a part is picked. Lengths of time are in **rounds**, in each of which all
/// nodes together make as many accesses as there are pages.
#[derive(Clone, Copy)]
pub(super) enum Habit {
    /// By a Zipf law with this exponent.
    Skewed(f64),
    /// The same, while the ranking slides through the part once in so many rounds.
    Sliding { exponent: f64, rounds: f64 },
    /// The same, while the ranking is replaced every so many rounds.
    Jumping { exponent: f64, rounds: f64 },
    /// In order, over and over.
    Cyclic,
    /// Each page is used in a spell of about `uses` accesses, and `open` of the part is in one.
    Spells { uses: u32, open: f64 },
}

/// One habit in a blend.
#[derive(Clone)]
pub(super) struct Strand {
    /// Its share of the accesses, relative to the other strands.
    pub weight: f64,
    pub habit: Habit,
    /// Its pages, as shares of all.
    pub part: Range<f64>,
    /// Whether all nodes use the whole part, or each its own slice.
    pub is_shared: bool,
    pub op: Op,
    /// If set, it is active only in the last fifth of every so many rounds.
    pub burst_every: Option<f64>,
}

struct Running {
    strand: Strand,
    first: u32,
    length: u32,
    ranks: Ranks,
    cursor: u32,
}

pub(super) struct Blend {
    strands: Vec<Running>,
    scatter: Scatter,
    /// In rounds.
    now: f64,
    step: f64,
}

impl Blend {
    pub(super) fn new(strands: Vec<Strand>, shape: Shape) -> Self {
        let start = |strand: Strand| {
            let slot = |share| (f64::from(shape.pages) * share) as u32;
            let (slices, slice) = if strand.is_shared { (1, 0) } else { (shape.nodes, shape.node) };
            let length = ((slot(strand.part.end) - slot(strand.part.start)) / slices).max(1);
            let exponent = match strand.habit {
                Habit::Skewed(exponent)
                | Habit::Sliding { exponent, .. }
                | Habit::Jumping { exponent, .. } => exponent,
                Habit::Cyclic | Habit::Spells { .. } => 0.0,
            };
            Running {
                first: slot(strand.part.start) + slice * length,
                length,
                ranks: Ranks::new(length, exponent),
                cursor: length / shape.nodes * shape.node,
                strand,
            }
        };
        Self {
            strands: strands.into_iter().map(start).collect(),
            scatter: Scatter::new(shape.pages),
            now: 0.0,
            step: f64::from(shape.nodes) / f64::from(shape.pages),
        }
    }

    pub(super) fn draw(&mut self, rng: &mut impl Rng) -> Access {
        self.now += self.step;
        let now = self.now;
        let weight = |it: &Running| match it.strand.burst_every {
            Some(rounds) if (now / rounds).fract() < 0.8 => 0.0,
            _ => it.strand.weight,
        };
        let mut point = rng.random::<f64>() * self.strands.iter().map(weight).sum::<f64>();
        let chosen = self.strands.iter().position(|it| {
            point -= weight(it);
            point < 0.0
        });
        let running = &mut self.strands[chosen.unwrap_or(0)];
        let slot = running.first + running.pick(rng, now);
        Access::data(running.strand.op, self.scatter.page(slot))
    }
}

impl Running {
    fn pick(&mut self, rng: &mut impl Rng, now: f64) -> u32 {
        let length = u64::from(self.length);
        let position = match self.strand.habit {
            Habit::Skewed(_) => u64::from(self.ranks.draw(rng)),
            Habit::Sliding { rounds, .. } => {
                (now / rounds * length as f64) as u64 + length - u64::from(self.ranks.draw(rng))
            }
            Habit::Jumping { rounds, .. } => {
                mix((now / rounds) as u64 + 1) % length + u64::from(self.ranks.draw(rng))
            }
            Habit::Cyclic => {
                self.cursor = (self.cursor + 1) % self.length;
                u64::from(self.cursor)
            }
            Habit::Spells { uses, open } => {
                self.cursor = (self.cursor + u32::from(rng.random_ratio(1, uses))) % self.length;
                u64::from(self.cursor) + rng.random_range(0..=(open * length as f64) as u64)
            }
        };
        (position % length) as u32
    }
}
