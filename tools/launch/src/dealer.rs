//! Deals a crowded cluster's processes to its cores, so that each core has about as much to do.
//!
//! The kernel cannot, as it takes every server that polls for fully busy. But those with the
//! hottest blocks answer three times as many reads as others. See journal/a-crowded-host.md.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use std::{io, thread};

use onecopy_cluster::ClusterFile;
use onecopy_inspect::Watch;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

use crate::{UsageMeter, cores};

const PERIOD: Duration = Duration::from_secs(1);
/// Moving disturbs every process, so a new deal must take this share off the busiest core.
const LEAST_GAIN: f64 = 0.1;

/// By the ids of processes.
type Reads = BTreeMap<u32, u64>;
type Deal = BTreeMap<u32, usize>;

/// Keeps each of a cluster's processes to one core.
pub struct Dealer {
    cores: Vec<usize>,
    deal: Deal,
}

impl Dealer {
    /// Deals these children to this thread's cores in turn. Some may have ended.
    pub fn new(children: impl IntoIterator<Item = u32>) -> io::Result<Self> {
        let mut dealer = Self { cores: cores::allowed(None)?, deal: Deal::new() };
        dealer.apply(children.into_iter().zip(dealer.cores.iter().copied().cycle()).collect());
        Ok(dealer)
    }

    /// Deals again whenever that pays. It asks the servers nothing while half the cores are idle.
    pub fn follow_load(mut self, file: &ClusterFile) -> ! {
        let mut meter = UsageMeter::new(&Vec::from_iter(self.deal.keys().copied()), &[]);
        let (mut usage, mut totals, watch) = (meter.read(), Reads::new(), Watch::default());
        loop {
            thread::sleep(PERIOD);
            let earlier = std::mem::replace(&mut usage, meter.read());
            let busy_cores = (usage - earlier).servers / PERIOD.as_secs_f64();
            if 2.0 * busy_cores > self.cores.len() as f64 {
                // An ended child's id may be another process's by now.
                self.deal.retain(|&process, _| is_child(process));
                let mut rises = Reads::from_iter(self.deal.keys().map(|&process| (process, 0)));
                rises.extend(watch.servers(file).iter().filter_map(|server| {
                    let (process, total) =
                        (server.pid?, server.lanes.iter().map(|it| it.reads).sum());
                    Some((
                        process,
                        u64::saturating_sub(total, totals.insert(process, total).unwrap_or(0)),
                    ))
                }));
                self.review(rises);
            }
        }
    }

    fn review(&mut self, mut reads: Reads) {
        reads.retain(|process, _| self.deal.contains_key(process));
        // Writes are spread evenly, and cost each process about half of what the mean one's reads do.
        let writes = 1 + reads.values().sum::<u64>() / (2 * reads.len().max(1) as u64);
        let mut loads = Vec::from_iter(reads.iter().map(|(&id, reads)| (id, reads + writes)));
        loads.sort_by_key(|&(_, load)| Reverse(load));

        let idle = || BTreeMap::from_iter(self.cores.iter().map(|&core| (core, 0)));
        let (mut now, mut then, mut deal) = (idle(), idle(), Deal::new());
        for (process, load) in loads {
            let (&core, lightest) = then.iter_mut().min_by_key(|it| *it.1).expect("it has a core");
            *lightest += load;
            deal.insert(process, core);
            *now.entry(self.deal[&process]).or_default() += load;
        }
        let [now, then] = [now, then].map(|it| it.into_values().max().unwrap_or(0) as f64);
        if then < now * (1.0 - LEAST_GAIN) {
            self.apply(deal);
        }
    }

    fn apply(&mut self, deal: Deal) {
        deal.iter().for_each(|(&process, &core)| cores::move_to(process, core));
        self.deal.extend(deal);
    }
}

/// Whether it is this process's child, and has not ended.
fn is_child(process: u32) -> bool {
    let only_look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    Pid::from_raw(process as i32)
        .is_some_and(|id| matches!(waitid(WaitId::Pid(id), only_look), Ok(None)))
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;
    use crate::{Process, spawn_tied};

    fn idler() -> Process {
        let mut cat = Command::new("cat");
        cat.stdin(Stdio::piped());
        Process(spawn_tied(cat).unwrap())
    }

    #[test]
    fn only_a_running_child_is_dealt() {
        let child = idler();
        let id = child.0.id();
        assert!(is_child(id) && !is_child(std::process::id()));
        drop(child);
        assert!(!is_child(id));
    }

    #[test]
    fn children_are_dealt_in_turn_and_busy_ones_are_parted_unless_that_gains_little() {
        let children = [(); 4].map(|()| idler());
        let ids = children.each_ref().map(|it| it.0.id());
        let places = || ids.map(|id| cores::allowed(Pid::from_raw(id as i32)).unwrap()).concat();
        let all = cores::allowed(None).unwrap();
        let (a, b) = (all[0], all[1 % all.len()]);
        let on_two_cores = || cores::keep_to(&[a, b]).and_then(|()| Dealer::new(ids)).unwrap();
        let mut dealer = thread::scope(|scope| scope.spawn(on_two_cores).join().unwrap());
        assert_eq!(places(), [a, b, a, b]);

        let stranger = (std::process::id(), 9000);
        let mut after = |reads: [u64; 4]| {
            dealer.review(ids.into_iter().zip(reads).chain([stranger]).collect());
            places()
        };
        assert_eq!(after([105, 100, 104, 99]), [a, b, a, b]);
        assert_eq!(after([300, 100, 250, 90]), [a, b, b, a]);
        assert_eq!(after([0; 4]), [a, b, b, a]);
    }
}
