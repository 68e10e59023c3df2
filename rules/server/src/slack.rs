//! Frees the room that a burst has left in a shard's queue.
//!
//! A lane's limits bound what all its shards hold at once. Each shard has its burst at some time,
//! so the sum of their largest sizes is far beyond those limits.

use std::collections::VecDeque;

/// So many places cost little, and spare a calm shard all allocations.
const KEPT: usize = 4;

/// Call it at each tick.
pub(crate) fn free_slack<T>(queue: &mut VecDeque<T>) {
    let needed = KEPT.max(2 * queue.len());
    if queue.capacity() > 2 * needed {
        queue.shrink_to(needed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_keeps_its_room_only_while_it_uses_it() {
        let mut queue = VecDeque::from_iter(0..512);
        queue.truncate(200);
        free_slack(&mut queue);
        assert_eq!(queue.capacity(), 512);
        queue.truncate(1);
        free_slack(&mut queue);
        assert_eq!((queue.capacity(), queue[0]), (KEPT, 0));
    }
}
