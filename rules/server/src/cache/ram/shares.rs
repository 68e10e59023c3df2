//! Divides an amount between lanes: by weight, except that what one leaves unused goes to another.

/// What one lane has of an amount.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Claim {
    pub held: usize,
    pub used: usize,
}

impl Claim {
    /// What it could use. A lane with between half a `slack` and two of them free wants no change,
    /// so that chance moves nothing to and fro.
    pub fn want(self, slack: usize) -> usize {
        match self.held.saturating_sub(self.used) {
            free if 2 * free < slack => self.held + slack.max(self.held / 4),
            free if free <= 2 * slack => self.held,
            _ => self.used + slack,
        }
    }
}

/// Shares that add up to `total`. If that covers all `wants`, none gets less than its own, and
/// otherwise none gets more. Within that they follow the `weights`, of which some must be above zero.
pub(super) fn divide(total: usize, weights: &[usize], wants: &[usize]) -> Vec<usize> {
    let want = |lane: usize| if weights[lane] == 0 { 0 } else { wants[lane] };
    let is_plenty = (0..weights.len()).map(want).sum::<usize>() <= total;
    let (mut open, mut left) = (weights.to_vec(), total);
    let mut shares = vec![0; weights.len()];
    loop {
        let whole = open.iter().sum::<usize>();
        let is_bound = |&lane: &usize| {
            let (wanted, due) = (want(lane) * whole, left * open[lane]);
            open[lane] > 0 && if is_plenty { wanted > due } else { wanted < due }
        };
        let Some(lane) = (0..open.len()).find(is_bound) else { break };
        (shares[lane], open[lane], left) = (want(lane), 0, left - want(lane));
    }
    for (lane, share) in shares.iter_mut().enumerate() {
        *share += by_weight(left, &open, lane);
    }
    shares
}

/// One lane's part of `total`, rounded so that the parts add up to it.
pub(super) fn by_weight(total: usize, weights: &[usize], lane: usize) -> usize {
    let sum = |lanes: usize| weights[..lanes].iter().sum::<usize>();
    let up_to = |lanes| total * sum(lanes) / sum(weights.len()).max(1);
    up_to(lane + 1) - up_to(lane)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_lanes_share_by_weight_and_take_what_others_leave() {
        assert_eq!(divide(100, &[1, 2, 0, 1], &[90; 4]), [25, 50, 0, 25]);
        assert_eq!(divide(100, &[1, 2, 1], &[10, 90, 90]), [10, 60, 30]);
    }

    #[test]
    fn with_room_for_all_a_lane_keeps_what_it_uses_beyond_its_weight() {
        assert_eq!(divide(90, &[1, 1, 1], &[5, 5, 5]), [30, 30, 30]);
        assert_eq!(divide(90, &[1, 1, 1], &[5, 70, 5]), [10, 70, 10]);
    }

    #[test]
    fn the_shares_always_add_up() {
        let digits = |number: usize, base: usize| [0, 1, 2].map(|at| number / base.pow(at) % base);
        for (weights, wants) in (1..64).flat_map(|it| (0..1000).map(move |other| (it, other))) {
            for total in [0, 1, 7, 13] {
                let shares = divide(total, &digits(weights, 4), &digits(wants, 10));
                assert_eq!(shares.iter().sum::<usize>(), total);
            }
        }
    }
}
