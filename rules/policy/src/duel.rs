//! Keeps the score between the forecast and plain LRU, and leans towards LRU unless the forecast leads.
//!
//! A forecast is wrong for a while after each change of the load, and LRU is not. So departing from
//! LRU has to be earned: a hit that LRU would have missed adds to the **lead**, and a miss that LRU
//! would have hit takes from it.

use crate::curves::HORIZON;

/// The lead that earns full trust, as a share of the slots. Leads are measured in this unit.
const FULL_LEAD: f32 = 0.04;
/// In a small RAM, a full lead is still more hits than chance soon gives.
const MIN_FULL_LEAD: f32 = 32.0;
/// A debt is remembered for longer than a lead, or a load that swings would cost some at each swing.
const LEADS: (f32, f32) = (-6.0, 1.5);
/// The hits that each eviction takes off a lead or a debt.
const FORGETTING: f32 = 0.003;
/// With no lead, a block beyond LRU's reach counts half. Each unit of debt halves that, down to this.
const LEAST_WEIGHT: f32 = 0.125;
/// The share of LRU's reach at which a block's weight begins to fall.
const FALL_FROM: f32 = 0.75;

/// What a read found in a server's RAM.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The block.
    Hit,
    /// Nothing.
    Miss,
    /// Nothing, but its volume is at its limit, so that LRU might have done no better.
    Limited,
}

pub(super) struct Duel {
    lead: f32,
    one_hit: f32,
    /// Since the last revision.
    net_hits: i64,
    /// By age.
    weights: Box<[f32; HORIZON as usize + 1]>,
}

impl Duel {
    pub fn new(slots: usize) -> Self {
        let mut duel = Self { lead: 0.0, one_hit: 0.0, net_hits: 0, weights: Box::new([1.0; _]) };
        duel.resize(slots);
        duel
    }

    pub fn resize(&mut self, slots: usize) {
        self.one_hit = (slots as f32 * FULL_LEAD).max(MIN_FULL_LEAD).recip();
    }

    /// Scores the return of a block.
    pub fn score(&mut self, lookup: Lookup, age: u32, reach: u32) {
        let won = (lookup == Lookup::Hit) & (age > reach);
        let lost = (lookup == Lookup::Miss) & (age < reach);
        self.net_hits += i64::from(won) - i64::from(lost);
    }

    pub fn has_clear_lead(&self) -> bool {
        self.lead >= 0.5
    }

    pub fn is_in_debt(&self) -> bool {
        self.lead <= -0.5
    }

    /// How much of its forecast worth a block of this age keeps.
    pub fn weight(&self, age: u32) -> f32 {
        self.weights[age.min(HORIZON) as usize]
    }

    /// Lets some evictions pass, and works out the weights anew.
    pub fn revise(&mut self, evictions: usize, reach: u32) {
        let gain = std::mem::take(&mut self.net_hits) as f32 * self.one_hit;
        self.lead = (self.lead + gain).clamp(LEADS.0, LEADS.1);
        let forgotten = evictions as f32 * FORGETTING * self.one_hit;
        self.lead -= self.lead.clamp(-forgotten, forgotten);
        let doubt = (self.lead - 1.0).exp2().clamp(LEAST_WEIGHT, 1.0).recip() - 1.0;
        let (within, beyond) = self.weights.split_at_mut(reach as usize);
        for (age, weight) in (0..).zip(within) {
            let fallen = (age as f32 / reach as f32 - FALL_FROM).max(0.0) / (1.0 - FALL_FROM);
            *weight = (1.0 + doubt * fallen).recip();
        }
        beyond.fill((1.0 + doubt).recip());
    }
}
