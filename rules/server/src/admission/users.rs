//! Which volumes use a lane, and which of them use up its core. RAM hits count too.

use onecopy_wire::{Time, VolumeId};

use super::{IN_USE, VOLUME_SLOTS, slot_of};

/// So many requests in a tick, or 20,000 a second, take a good part of a core.
const MANY: u32 = 512;

pub(super) struct Users {
    /// Each volume's since the last tick.
    requests: Box<[u32; VOLUME_SLOTS]>,
    used_until: Box<[Time; VOLUME_SLOTS]>,
    /// Until then a volume counts as crowding the core, and some volume does.
    crowds_until: Box<[Time; VOLUME_SLOTS]>,
    crowded_until: Time,
}

impl Users {
    pub fn new() -> Self {
        let never = || Box::new([Time::ZERO; VOLUME_SLOTS]);
        let requests = Box::new([0; VOLUME_SLOTS]);
        Self { requests, used_until: never(), crowds_until: never(), crowded_until: Time::ZERO }
    }

    #[inline]
    pub fn note_request(&mut self, volume: VolumeId) {
        let requests = &mut self.requests[slot_of(volume)];
        *requests = requests.saturating_add(1);
    }

    pub fn tick(&mut self, now: Time, is_saturated: bool) {
        for (slot, requests) in self.requests.iter_mut().enumerate().filter(|it| *it.1 > 0) {
            self.used_until[slot] = now + IN_USE;
            if std::mem::take(requests) >= MANY && is_saturated {
                (self.crowds_until[slot], self.crowded_until) = (now + IN_USE, now + IN_USE);
            }
        }
    }

    /// Whether any volume besides these is in use.
    pub fn has_other(&self, now: Time, volumes: &[VolumeId]) -> bool {
        let is_other = |slot| volumes.iter().all(|&it| slot_of(it) != slot);
        self.used_until.iter().enumerate().any(|(slot, &until)| now < until && is_other(slot))
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until
    }

    pub fn crowds(&self, now: Time, volume: VolumeId) -> bool {
        now < self.crowds_until[slot_of(volume)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_volume_with_many_requests_crowds_a_lane_and_only_a_saturated_one() {
        let (mut users, now, volumes) = (Users::new(), Time(1), [1, 2].map(VolumeId));
        for is_saturated in [false, true] {
            (0..MANY).for_each(|_| users.note_request(volumes[0]));
            (1..MANY).for_each(|_| users.note_request(volumes[1]));
            users.tick(now, is_saturated);
            assert_eq!(volumes.map(|it| users.crowds(now, it)), [is_saturated, false]);
            assert_eq!(users.is_crowded(now), is_saturated);
        }
        assert!(users.has_other(now, &volumes[..1]) && !users.has_other(now, &volumes));
        assert!(!users.is_crowded(now + IN_USE) && !users.has_other(now + IN_USE, &[]));
    }
}
