//! The memory of storage RAM.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, thread};

use memmap2::{Advice, MmapMut};
use onecopy_server_rules::{Arena, RamPool};
use onecopy_wire::BLOCK_SIZE;

use crate::memory::{Need, Shortage};

const SMALLEST_PAGE: usize = 4096;
/// The kernel clears a few GB a second for each thread, and one is started for each so many bytes.
const BYTES_PER_THREAD: usize = 1 << 30;
/// The most that a thread takes between two looks at what the host has left.
const STRETCH_BYTES: usize = 16 << 20;

/// Takes as many whole blocks as fit in its `ram`, all at once, so that no request meets a page
/// fault and a shortage shows at the start. Gives the pool, and each lane's first arena.
///
/// Other servers may be doing the same, so it stops as soon as the rest is no longer `available`.
pub fn allocate(
    need: Need,
    available: impl Fn() -> Option<u64> + Sync,
) -> io::Result<(RamPool, Vec<Arena>)> {
    // Neighbouring mappings merge, so huge pages also span small ones that are touched afterwards.
    let (mut pool, mut arenas) = RamPool::new(need.ram as usize / BLOCK_SIZE, need.lanes, map)?;
    let all = arenas.iter_mut().chain(pool.spare_pieces());
    let mut stretches = Vec::from_iter(all.flat_map(|arena| arena.chunks_mut(STRETCH_BYTES)));
    let threads = (need.ram as usize).div_ceil(BYTES_PER_THREAD).max(1);
    let (each, taken) = (stretches.len().div_ceil(threads).max(1), AtomicU64::new(0));
    let take = |stretch: &mut &mut [u8]| -> Result<(), Shortage> {
        taken.fetch_add(stretch.len() as u64, Relaxed);
        stretch.chunks_mut(SMALLEST_PAGE).for_each(|page| page[0] = 0);
        // In this order, none of its own pages is taken for another process's.
        let available = available();
        need.spare_on_host(taken.load(Relaxed), available).map(drop)
    };
    let outcome = thread::scope(|scope| {
        let parts = stretches.chunks_mut(each);
        let takers =
            Vec::from_iter(parts.map(|it| scope.spawn(|| it.iter_mut().try_for_each(take))));
        takers.into_iter().try_for_each(|it| it.join().expect("taking pages does not panic"))
    });
    outcome.map_err(io::Error::other)?;
    Ok((pool, arenas))
}

fn map(bytes: usize) -> io::Result<Arena> {
    if bytes == 0 {
        return Ok(Box::new(Vec::new()));
    }
    let arena = MmapMut::map_anon(bytes)?;
    // It holds users' data, and would make a core dump as large as the cache.
    arena.advise(Advice::DontDump)?;
    // Refused only by a kernel that has no huge pages.
    let _ = arena.advise(Advice::HugePage);
    Ok(Box::new(arena))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_whole_blocks_only() {
        for (blocks, lanes) in [(3, 1), (3, 8), (1001, 3), (5000, 7)] {
            let (mut pool, mut arenas) =
                allocate(Need { ram: (blocks * BLOCK_SIZE + 100) as u64, lanes }, || None).unwrap();
            let sizes = arenas.iter_mut().chain(pool.spare_pieces()).map(|arena| arena.len());
            assert_eq!(sizes.sum::<usize>(), blocks * BLOCK_SIZE);
        }
    }

    #[test]
    fn it_stops_early_if_another_server_takes_what_was_available_at_its_start() {
        let looks_beside = |servers: u64| {
            let looks = AtomicU64::new(0);
            let available = || {
                let stretches = servers * (looks.fetch_add(1, Relaxed) + 1);
                Some((400 << 20) - stretches * STRETCH_BYTES as u64)
            };
            let outcome = allocate(Need { ram: 256 << 20, lanes: 1 }, available);
            (outcome.is_ok(), looks.into_inner())
        };
        assert_eq!([1, 2].map(looks_beside), [(true, 16), (false, 5)]);
    }

    #[test]
    fn stays_out_of_core_dumps() {
        let arena = allocate(Need { ram: 1 << 20, lanes: 1 }, || None).unwrap().1.remove(0);
        let at = arena.as_ptr() as usize;
        let holds_arena = |line: &str| {
            let (start, end) = line.split(' ').next()?.split_once('-')?;
            let hex = |text| usize::from_str_radix(text, 16).ok();
            Some((hex(start)?..hex(end)?).contains(&at))
        };
        let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let mut lines = mappings.lines().skip_while(|line| holds_arena(line) != Some(true));
        let flags = lines.find(|line| line.starts_with("VmFlags:")).unwrap();
        assert!(flags.contains(" dd"), "{flags}");
    }
}
