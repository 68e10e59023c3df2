//! Adds up what the servers count while a phase runs.
//!
//! A server's counters die with its process. So they are read every second, and a server that
//! fails takes at most its last second with it.

use std::collections::{BTreeSet, HashMap};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use onecopy_cluster::ClusterFile;
use onecopy_inspect::{ServerReport, Watch};
use onecopy_launch::{Usage, UsageMeter};
use onecopy_wire::ServerId;
use onecopy_wire::inspect::Counters;

const PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Meter {
    watch: Watch,
    /// The first and the last reading of each process.
    readings: HashMap<(ServerId, u32), [ServerReport; 2]>,
    /// With its first and last reading, if the cluster is on this machine.
    local: Option<(UsageMeter, [Usage; 2])>,
}

impl Meter {
    /// Reads on a thread of its own, as a silent server makes a reading slow.
    pub fn during<R>(
        cluster: &ClusterFile,
        local: Option<UsageMeter>,
        work: impl FnOnce() -> R,
    ) -> (Self, R) {
        let local = local.map(|mut meter| {
            let first = meter.read();
            (meter, [first; 2])
        });
        let mut meter = Self { watch: Watch::default(), readings: HashMap::new(), local };
        meter.read(meter.watch.status(cluster).servers);
        let result = thread::scope(|scope| {
            let ((_working, done), meter) = (channel::<()>(), &mut meter);
            scope.spawn(move || {
                meter.local.iter().for_each(|(local, _)| local.keep_off_nodes());
                while done.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                    meter.read(meter.watch.servers(cluster));
                }
            });
            work()
        });
        meter.read(meter.watch.status(cluster).servers);
        (meter, result)
    }

    fn read(&mut self, servers: Vec<ServerReport>) {
        if let Some((meter, [_, last])) = &mut self.local {
            *last = meter.read();
        }
        for server in servers {
            let Some(pid) = server.pid else { continue };
            let first = || [server.clone(), server.clone()];
            self.readings.entry((server.id, pid)).or_insert_with(first)[1] = server.clone();
        }
    }

    /// By how much a counter has risen, over all servers.
    pub fn count(&self, counter: impl Fn(&Counters) -> u64) -> u64 {
        let rise = |[first, last]: &[ServerReport; 2]| {
            counter(&last.counters).saturating_sub(counter(&first.counters))
        };
        self.readings.values().map(rise).sum()
    }

    /// By how much a time has risen, over all servers.
    pub fn seconds(&self, time: impl Fn(&ServerReport) -> f64) -> f64 {
        self.readings.values().map(|[first, last]| time(last) - time(first)).sum()
    }

    /// What the kernel counted, if the cluster is on this machine.
    pub fn usage(&self) -> Option<Usage> {
        self.local.as_ref().map(|&(_, [first, last])| last - first)
    }

    /// The kinds of device that the servers' data is on.
    pub fn devices(&self) -> String {
        let kinds = self.readings.values().filter_map(|[_, last]| last.device.as_deref());
        Vec::from_iter(kinds.collect::<BTreeSet<_>>()).join(", ")
    }
}
