//! Divides credit: equally between volumes, and within one by the length of each node's line.

use super::LIGHT;

/// The most that any of these demands gets, if each has an equal claim to `credit` and leaves what
/// it does not need to the others.
pub(super) fn fair_level(credit: f64, demands: impl Iterator<Item = f64>) -> f64 {
    let mut demands = Vec::from_iter(demands);
    demands.sort_unstable_by(f64::total_cmp);
    let mut left = credit;
    for (served, &demand) in demands.iter().enumerate() {
        let claims = demands.len() - served;
        if demand * claims as f64 > left || claims == 1 {
            return left / claims as f64;
        }
        left -= demand;
    }
    left
}

/// What one volume's flows want together.
#[derive(Clone, Copy, Default)]
pub(super) struct Claim {
    pub demand: f64,
    /// How much of that is at the server.
    pub open: usize,
    pub flows: usize,
}

impl Claim {
    /// Whether its volume has a line in the nodes, or a good part of what the `busiest` has open. A
    /// light one has many open too, while it waits behind a long queue.
    pub fn is_heavy(self, busiest: usize) -> bool {
        self.demand > LIGHT && (self.demand > 2.0 * self.open as f64 || 4 * self.open > busiest)
    }

    /// A flow's part of the volume's `credit`. Lines that are served in proportion to their length
    /// take equally long, as if they were one. But a short one need not wait with the long.
    pub fn part(self, credit: f64, demand: f64) -> f64 {
        let equal = credit / self.flows.max(1) as f64;
        let proportional = credit * demand / self.demand.max(demand).max(1.0);
        if demand <= equal { proportional.max(equal.min(2.0 * demand)) } else { proportional }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_light_volume_leaves_goes_equally_to_the_heavy() {
        assert_eq!(fair_level(100.0, [4000.0, 10.0, 60.0].into_iter()), 45.0);
        assert_eq!(fair_level(100.0, [10.0, 20.0].into_iter()), 90.0);
    }

    #[test]
    fn long_lines_are_served_by_their_length_and_a_short_one_at_once() {
        let claim = Claim { demand: 4000.0, open: 0, flows: 3 };
        let parts = [2996.0, 1000.0, 4.0].map(|demand| claim.part(100.0, demand).round());
        assert_eq!(parts, [75.0, 25.0, 8.0]);
    }
}
