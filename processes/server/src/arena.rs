//! The memory of storage RAM.

use std::path::Path;
use std::{fs, io, thread};

use memmap2::{Advice, MmapMut};
use onecopy_server_rules::{Arena, RamPool};
use onecopy_wire::BLOCK_SIZE;

const SMALLEST_PAGE: usize = 4096;
/// The kernel clears a few GB a second for each thread, and one is started for each so many bytes.
const BYTES_PER_THREAD: usize = 1 << 30;

/// Takes as many whole blocks as fit in `bytes`, all at once, so that no request meets a page fault
/// and a shortage shows at the start. Gives the pool, and each lane's first arena.
pub fn allocate(bytes: u64, lanes: usize) -> io::Result<(RamPool, Vec<Arena>)> {
    // Linux would grant the mapping, and kill some process once it is touched.
    if let Some(available) = available_bytes().filter(|&available| available < bytes) {
        return Err(io::Error::other(format!("only {} MiB are available", available >> 20)));
    }
    if let Some(limit) = cgroup_limit(Path::new("/")).filter(|&limit| limit <= bytes) {
        return Err(io::Error::other(format!("its cgroup allows only {} MiB", limit >> 20)));
    }
    // Neighbouring mappings merge, so huge pages also span small ones that are touched afterwards.
    let (mut pool, mut arenas) = RamPool::new(bytes as usize / BLOCK_SIZE, lanes, map)?;
    let all = arenas.iter_mut().chain(pool.spare_pieces());
    let mut stretches = Vec::from_iter(all.flat_map(|arena| arena.chunks_mut(BYTES_PER_THREAD)));
    let threads = (bytes as usize).div_ceil(BYTES_PER_THREAD).max(1);
    let each = stretches.len().div_ceil(threads).max(1);
    thread::scope(|scope| {
        for stretches in stretches.chunks_mut(each) {
            let pages = stretches.iter_mut().flat_map(|it| it.chunks_mut(SMALLEST_PAGE));
            scope.spawn(|| pages.for_each(|page| page[0] = 0));
        }
    });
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

fn available_bytes() -> Option<u64> {
    let report = fs::read_to_string("/proc/meminfo").ok()?;
    let line = report.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(line.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
}

/// The lowest limit on the memory of this process's cgroup and of those above it.
fn cgroup_limit(root: &Path) -> Option<u64> {
    let groups = fs::read_to_string(root.join("proc/self/cgroup")).ok()?;
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, name) = match controllers {
            "" => ("sys/fs/cgroup", "memory.max"),
            "memory" => ("sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        let files = Path::new(group).ancestors().map(|it| root.join(mount).join(it).join(name));
        files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_a_cgroup_and_its_ancestors_counts() {
        let limit = |groups: &str, files: &[(&str, &str)]| {
            let root = tempfile::tempdir().unwrap();
            let files = files.iter().map(|(path, text)| (format!("sys/fs/cgroup/{path}"), *text));
            for (path, text) in files.chain([("proc/self/cgroup".into(), groups)]) {
                let path = root.path().join(path);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, format!("{text}\n")).unwrap();
            }
            cgroup_limit(root.path())
        };
        let nested = [("a/b/c/memory.max", "max"), ("a/b/memory.max", "9"), ("a/memory.max", "7")];
        assert_eq!(limit("0::/a/b/c", &nested), Some(7));
        assert_eq!(limit("0::/other", &nested), None);
        // A container may see its own group at the top, under the host's name for it.
        let top = [("memory/memory.limit_in_bytes", "5")];
        assert_eq!(limit("5:cpu:/x\n4:memory:/docker/id\n0::/", &top), Some(5));
    }

    #[test]
    fn holds_whole_blocks_only() {
        for (blocks, lanes) in [(3, 1), (3, 8), (1001, 3), (5000, 7)] {
            let (mut pool, mut arenas) =
                allocate((blocks * BLOCK_SIZE + 100) as u64, lanes).unwrap();
            let sizes = arenas.iter_mut().chain(pool.spare_pieces()).map(|arena| arena.len());
            assert_eq!(sizes.sum::<usize>(), blocks * BLOCK_SIZE);
        }
    }

    #[test]
    fn stays_out_of_core_dumps() {
        let arena = allocate(1 << 20, 1).unwrap().1.remove(0);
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
