//! A queue in which volumes take turns.

use std::collections::VecDeque;

use onecopy_wire::VolumeId;

/// Each volume's items leave in order, one in each round.
pub struct FairQueue<T> {
    /// By round.
    items: VecDeque<(u64, VolumeId, T)>,
    /// The round of the last item of each volume that has any.
    last_rounds: Vec<(VolumeId, u64)>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), last_rounds: Vec::new() }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn push(&mut self, volume: VolumeId, item: T) {
        let known = self.last_rounds.iter().position(|it| it.0 == volume);
        // A volume that keeps coming back joins the next round, or this one would never end.
        let present = || self.items.front().map_or(0, |it| it.0);
        let round = 1 + known.map_or_else(present, |at| self.last_rounds.swap_remove(at).1);
        self.last_rounds.push((volume, round));
        self.items.insert(self.items.partition_point(|it| it.0 <= round), (round, volume, item));
    }

    pub fn pop(&mut self) -> Option<T> {
        let (round, volume, item) = self.items.pop_front()?;
        self.last_rounds.retain(|&last| last != (volume, round));
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_volume_neither_waits_for_a_scan_nor_starves_it() {
        let mut queue = FairQueue::default();
        (1..=1000).for_each(|read| queue.push(VolumeId(1), read));
        queue.push(VolumeId(2), 0);
        let served = [(); 8].map(|()| {
            let read = queue.pop().unwrap();
            if read == 0 {
                queue.push(VolumeId(2), 0);
            }
            read
        });
        assert_eq!(served, [1, 2, 0, 3, 4, 0, 5, 6]);
    }
}
