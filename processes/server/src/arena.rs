//! The memory of storage RAM.

use std::{fs, io, thread};

use memmap2::{Advice, MmapMut};
use onecopy_server_rules::Arena;
use onecopy_wire::BLOCK_SIZE;

const SMALLEST_PAGE: usize = 4096;
/// The kernel clears a few GB a second for each thread, and one is started for each such piece.
const PIECE_BYTES: usize = 4 << 30;

/// Takes as many whole blocks as fit in `bytes`, all at once, so that no request meets a page fault
/// and a shortage shows at the start.
pub fn allocate(bytes: u64) -> io::Result<Arena> {
    // Linux would grant the mapping, and kill some process once it is touched.
    if let Some(available) = available_bytes().filter(|&available| available < bytes) {
        return Err(io::Error::other(format!("only {} MiB are available", available >> 20)));
    }
    let mut arena = MmapMut::map_anon(bytes as usize / BLOCK_SIZE * BLOCK_SIZE)?;
    // It holds users' data, and would make a core dump as large as the cache.
    arena.advise(Advice::DontDump)?;
    // Refused only by a kernel that has no huge pages.
    let _ = arena.advise(Advice::HugePage);
    thread::scope(|scope| {
        for piece in arena.chunks_mut(PIECE_BYTES) {
            scope.spawn(|| piece.iter_mut().step_by(SMALLEST_PAGE).for_each(|byte| *byte = 0));
        }
    });
    Ok(Box::new(arena))
}

fn available_bytes() -> Option<u64> {
    let report = fs::read_to_string("/proc/meminfo").ok()?;
    let line = report.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(line.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_whole_blocks_only() {
        assert_eq!(allocate(3 * BLOCK_SIZE as u64 + 100).unwrap().len(), 3 * BLOCK_SIZE);
    }

    #[test]
    fn stays_out_of_core_dumps() {
        let arena = allocate(1 << 20).unwrap();
        let at = arena.as_ptr() as usize;
        let holds_arena = |line: &str| {
            let (start, end) = line.split(' ').next()?.split_once('-')?;
            let hex = |text| usize::from_str_radix(text, 16).ok();
            Some((hex(start)?..hex(end)?).contains(&at))
        };
        let mappings = fs::read_to_string("/proc/self/smaps").unwrap();
        let mut lines = mappings.lines().skip_while(|line| holds_arena(line) != Some(true));
        let flags = lines.find(|line| line.starts_with("VmFlags:")).unwrap();
        assert!(flags.contains(" dd"), "{flags}");
    }
}
