//! The faults that damage a running server's file.

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};

use super::Injection;

/// How often the file is damaged again while shards move, and how far apart.
const ROUNDS: usize = 3;
const GAP: Duration = Duration::from_millis(100);

impl Injection<'_> {
    /// Damages the server's file just before `work`, and again while that runs.
    pub(super) fn damage_during(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let mut damage = self.stage.damage.take().context("the run has no volume at rest")?;
        let (victim, dir) = (self.server, self.stage.disk(self.server));
        let result = damage.inflict(&dir).and_then(|()| {
            thread::scope(|scope| {
                let rounds = scope.spawn(|| {
                    (0..ROUNDS).try_for_each(|_| {
                        sleep(GAP);
                        damage.inflict(&dir)
                    })
                });
                work(self).and(rounds.join().expect("damaging a file panicked"))
            })
        });
        self.stage.damage = Some(damage);
        self.victims.retain(|&party| party != victim);
        self.victims.insert(0, victim);
        result
    }
}
