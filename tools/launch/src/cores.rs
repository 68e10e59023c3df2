//! Divides a machine that is too small to give each server and each database node a core.
//!
//! The kernel takes a server that polls for as busy as a node that works, and so makes nodes share
//! cores, though a node has three servers' traffic. So a crowded cluster keeps off some cores, and
//! nodes that find cores left that way take one each.

use std::{fs, io};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Larkspur has 36 servers for 12 database nodes.
pub const SERVERS_PER_NODE: u32 = 3;

/// Keeps this thread, and all that it starts from now on, off the cores that nodes will need.
/// Says whether there are any.
pub fn leave_some_for_nodes(servers: usize) -> io::Result<bool> {
    let cores = allowed(None)?;
    let left = cores_for_nodes(cores.len(), servers);
    keep_to(&cores[left..]).map(|()| left > 0)
}

/// Keeps all threads of a process on one core. It may have ended.
pub(crate) fn move_to(process: u32, core: usize) {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let ids = threads.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
    ids.for_each(|id| _ = sched_setaffinity(Some(id), &set_of(&[core])));
}

/// Keeps this thread, and all that it starts from now on, on the cores that these processes use.
pub fn keep_beside(processes: impl IntoIterator<Item = u32>) -> io::Result<()> {
    let (mut cores, left) = (allowed(None)?, left_by(processes)?);
    cores.retain(|core| !left.contains(core));
    keep_to(&cores)
}

/// The cores that this thread may run on, and none of these processes.
pub fn left_by(processes: impl IntoIterator<Item = u32>) -> io::Result<Vec<usize>> {
    let mut cores = allowed(None)?;
    for process in processes {
        let taken = allowed(Pid::from_raw(process as i32))?;
        cores.retain(|core| !taken.contains(core));
    }
    Ok(cores)
}

/// Keeps this thread, and all that it starts from now on, on `cores`.
pub fn keep_to(cores: &[usize]) -> io::Result<()> {
    Ok(sched_setaffinity(None, &set_of(cores))?)
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

pub(crate) fn allowed(process: Option<Pid>) -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(process)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
}

/// None if there are cores for all, or if the servers would be left with under half of them.
fn cores_for_nodes(cores: usize, servers: usize) -> usize {
    let nodes = servers / SERVERS_PER_NODE as usize;
    if servers + nodes > cores && 2 * nodes < cores { nodes } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowded_machine_is_divided_and_servers_keep_most_of_it() {
        assert_eq!(cores_for_nodes(32, 36), 12);
        for (cores, servers) in [(1, 2), (2, 3), (32, 3), (64, 36), (16, 36), (32, 1000)] {
            assert_eq!(cores_for_nodes(cores, servers), 0, "{servers} servers on {cores} cores");
        }
    }

    #[test]
    fn a_process_leaves_the_cores_that_it_may_not_use() {
        let check = || {
            let (all, thread) = (allowed(None).unwrap(), rustix::thread::gettid());
            let left = || left_by([thread.as_raw_pid() as u32]).unwrap();
            assert_eq!(left(), []);
            keep_to(&all[..1]).unwrap();
            let seen_from_all = || keep_to(&all).map(|()| left()).unwrap();
            std::thread::scope(|scope| {
                assert_eq!(scope.spawn(seen_from_all).join().unwrap(), all[1..])
            });
        };
        std::thread::spawn(check).join().unwrap();
    }
}
