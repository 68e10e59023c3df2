//! Evens out how many shards each server leads, whatever its disk, as that is what fills its RAM.

use std::collections::VecDeque;

use super::is_at_rest;
use super::layout::Layout;

/// Turns shards round until none has a chain of them to a server that leads two fewer.
pub fn even_out(layout: &mut Layout<'_>) {
    let mut leads = Leads::of(layout);
    let mut is_stuck = vec![false; leads.counts.len()];
    while let Some(busiest) =
        (0..is_stuck.len()).filter(|&at| !is_stuck[at]).max_by_key(|&at| leads.counts[at])
    {
        let mut reached_by = vec![None; is_stuck.len()];
        let Some(mut end) = leads.search(busiest, &is_stuck, &mut reached_by) else {
            // They lead no more than it does, and reach no other server.
            is_stuck.iter_mut().zip(reached_by).for_each(|(it, by)| *it |= by.is_some());
            is_stuck[busiest] = true;
            continue;
        };
        leads.counts[busiest] -= 1;
        leads.counts[end] += 1;
        while let Some((leader, shard)) = reached_by[end] {
            layout.shards[shard].home.reverse();
            leads.passable[leader].retain(|&(_, it)| it != shard);
            leads.passable[end].push((leader, shard));
            end = leader;
        }
    }
}

/// A server's position in the layout, and a shard that it shares with another.
type Step = (usize, usize);

/// By each server's position.
struct Leads {
    counts: Vec<usize>,
    /// The shards that it could pass on, with their mirrors.
    passable: Vec<Vec<Step>>,
}

impl Leads {
    fn of(layout: &Layout<'_>) -> Self {
        let servers = layout.holders.len();
        let mut leads = Self { counts: vec![0; servers], passable: vec![Vec::new(); servers] };
        for (shard, entry) in layout.shards.iter().enumerate() {
            let [leader, mirror] = entry.home.map(|id| layout.position(id));
            leads.counts[leader] += 1;
            let are_fit =
                entry.home.iter().all(|&id| layout[id].is_open() && !layout[id].is_suspect());
            if are_fit && is_at_rest(entry) {
                leads.passable[leader].push((mirror, shard));
            }
        }
        leads
    }

    /// The nearest server that leads two fewer than `start`.
    fn search(
        &self,
        start: usize,
        skipped: &[bool],
        reached_by: &mut [Option<Step>],
    ) -> Option<usize> {
        let mut queue = VecDeque::from([start]);
        while let Some(leader) = queue.pop_front() {
            let known = queue.len();
            for &(mirror, shard) in self.passable[leader].iter().rev() {
                if mirror != start && !skipped[mirror] && reached_by[mirror].is_none() {
                    reached_by[mirror] = Some((leader, shard));
                    queue.push_back(mirror);
                }
            }
            let idlest = queue.range(known..).min_by_key(|&&at| self.counts[at]);
            if let Some(&at) = idlest.filter(|&&at| self.counts[at] + 2 <= self.counts[start]) {
                return Some(at);
            }
        }
        None
    }
}
