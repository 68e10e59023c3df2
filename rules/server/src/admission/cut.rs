//! Tells a queue from a device that has become slower, by halving the credit once.
//!
//! Waits in a queue halve with it. Those of a device whose every request is slow do not.

use std::time::Duration;

use onecopy_protocol::timing::TICK;
use onecopy_wire::Time;
use onecopy_wire::activity::Waits;

/// Between a half and the whole.
const SHORTENED: f64 = 0.7;

pub(super) struct Cut {
    /// How many requests were open.
    open: f64,
    made: Time,
    /// Of the requests that came before it, and of those that came after.
    waits: [Waits; 2],
    /// How long it took until the last of the former had ended.
    cleared: Duration,
}

/// What a cut has shown.
#[derive(Debug, PartialEq)]
pub(super) enum Finding {
    Queue,
    /// Requests take so long, however few there are.
    Slower(Duration),
}

impl Cut {
    /// `wait` is that of the requests that have just ended.
    pub fn new(now: Time, open: f64, wait: Duration) -> Self {
        let mut waits = [Waits::default(); 2];
        waits[0].add(wait, 1);
        Self { open, made: now, waits, cleared: Duration::ZERO }
    }

    /// What the lane gives out until it has shown something.
    pub fn credit(&self) -> f64 {
        self.open / 2.0
    }

    /// So many requests have ended, after this `wait` in the mean.
    pub fn observe(&mut self, now: Time, ended: u64, wait: Duration) -> Option<Finding> {
        let is_later = now - self.made > wait + TICK;
        self.waits[usize::from(is_later)].add(wait, ended);
        if !is_later {
            self.cleared = now - self.made;
        }
        if (self.waits[1].count() as f64) < self.credit() / 4.0 {
            return None;
        }
        let [before, after] = self.waits.map(|it| it.total().div_f64(it.count() as f64));
        // A queue that was still growing is longer than its first waits show.
        Some(match after <= before.max(self.cleared).mul_f64(SHORTENED) {
            true => Finding::Queue,
            false => Finding::Slower(before.min(after)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each batch has the time at which it ends, its size and its wait. 100 were open.
    fn finding(first_wait: u64, batches: &[(u64, u64, u64)]) -> Option<Finding> {
        let ms = Duration::from_millis;
        let mut cut = Cut::new(Time::ZERO, 100.0, ms(first_wait));
        batches.iter().find_map(|&(at, n, wait)| cut.observe(Time::ZERO + ms(at), n, ms(wait)))
    }

    #[test]
    fn only_waits_that_do_not_follow_the_credit_show_a_slower_device() {
        let slower = Finding::Slower(Duration::from_millis(1200));
        assert_eq!(finding(1200, &[(600, 100, 1200), (1800, 12, 1200)]), None);
        assert_eq!(finding(1200, &[(600, 100, 1200), (1800, 50, 1200)]), Some(slower));
        assert_eq!(finding(1000, &[(900, 100, 1000), (1500, 50, 500)]), Some(Finding::Queue));
        let growing = [(300, 50, 450), (800, 50, 900), (1300, 50, 500)];
        assert_eq!(finding(250, &growing), Some(Finding::Queue));
    }
}
