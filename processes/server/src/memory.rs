//! The manual's bound on a server's memory, held against what its host and its cgroup allow.

use std::fs;
use std::path::Path;

use onecopy_cluster::format_size;

/// What a lane may take for open requests, and for the connections of its first nodes.
const LANE_BYTES: u64 = 64 << 20;
const FIRST_NODES: u64 = 320;
/// What each further node may make a lane and the kernel hold, with its part of the tunnels.
const NODE_BYTES: u64 = 192 << 10;
/// What it takes to track a thousand bytes of `ram`.
const TRACKING_PER_MILLE: u64 = 12;

/// Why a server must not take its memory. Linux would grant it, and later kill some process.
#[derive(Debug, thiserror::Error)]
pub enum Shortage {
    #[error("it needs {}, and only {} MiB are available", format_size(*.needed), .available >> 20)]
    OnHost { needed: u64, available: u64 },
    #[error("it needs {}, and its cgroup allows only {} MiB", format_size(*.needed), .limit >> 20)]
    InCgroup { needed: u64, limit: u64 },
}

/// The memory that a server needs before it has stored a block.
#[derive(Clone, Copy)]
pub struct Need {
    pub ram: u64,
    pub lanes: usize,
}

impl Need {
    fn bytes(self) -> u64 {
        let tracking = self.ram / 1000 * TRACKING_PER_MILLE;
        self.ram.saturating_add(tracking + LANE_BYTES * self.lanes as u64)
    }

    /// How many nodes each lane has memory for. Call it before any is taken.
    pub fn check(self) -> Result<usize, Shortage> {
        self.nodes_within(available_bytes(), cgroup_limit(Path::new("/")))
    }

    fn nodes_within(self, available: Option<u64>, limit: Option<u64>) -> Result<usize, Shortage> {
        let (needed, limit) = (self.bytes(), limit.unwrap_or(u64::MAX));
        let in_cgroup = limit.checked_sub(needed).ok_or(Shortage::InCgroup { needed, limit })?;
        let spare = self.spare_on_host(0, available)?.min(in_cgroup);
        Ok((FIRST_NODES + spare / self.lanes as u64 / NODE_BYTES) as usize)
    }

    /// What the host has beyond the rest of its need, once it has `taken` so much of it.
    pub fn spare_on_host(self, taken: u64, available: Option<u64>) -> Result<u64, Shortage> {
        let (needed, available) = (self.bytes(), available.map_or(u64::MAX, |it| it + taken));
        available.checked_sub(needed).ok_or(Shortage::OnHost { needed, available })
    }
}

/// What the host can give without swapping.
pub fn available_bytes() -> Option<u64> {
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

    const MIB: u64 = 1 << 20;

    #[test]
    fn the_lanes_count_besides_the_cache_and_what_is_left_is_for_nodes() {
        let need = Need { ram: 1000 * MIB, lanes: 2 };
        let nodes =
            |host: u64, cgroup: u64| need.nodes_within(Some(host * MIB), Some(cgroup * MIB));
        assert!(matches!(nodes(1139, 9000), Err(Shortage::OnHost { .. })));
        assert!(matches!(nodes(9000, 1139), Err(Shortage::InCgroup { .. })));
        assert_eq!(nodes(1140, 9000).unwrap(), 320);
        assert_eq!([nodes(9000, 1395), nodes(1395, 9000)].map(Result::unwrap), [1000; 2]);
    }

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
}
