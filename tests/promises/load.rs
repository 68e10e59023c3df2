//! The load: threads of callers, on gateways and on nodes inside this test.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use onecopy_client::{Options, Volume};

use crate::callers::{Caller, open, open_with};
use crate::judge::Record;
use crate::rig::{Cli, Process, Rig};

#[derive(Default)]
pub struct Load {
    pub libraries: Vec<(Process, Volume)>,
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Record>>,
}

impl Load {
    /// Starts callers that never pause.
    pub fn start(rig: &Rig, sockets: &[PathBuf]) -> Self {
        let mut load = Self::idle(rig);
        for (id, socket) in sockets.iter().enumerate() {
            for writes in [0.0, 0.3, 0.3, 0.8] {
                let (socket, mut nbd) = (socket.clone(), None);
                load.repeat(Process::Gateway(id), move |it| it.use_nbd(&socket, &mut nbd, writes));
            }
        }
        for (node, volume) in load.libraries.clone() {
            for step in
                [Caller::use_library, Caller::use_library, Caller::use_library, Caller::peek]
            {
                let volume = volume.clone();
                load.repeat(node, move |it| step(it, &volume));
            }
        }
        for step in [Caller::count_copies, Caller::audit] {
            let cli = rig.cli.clone();
            load.repeat(Process::Library, move |it| step(it, &cli));
        }
        load
    }

    /// Adds batches that write to every shard, so that the end of a failover is not seen late by chance.
    pub fn sweep(&mut self, shards: &[u64]) {
        let last_blocks = HashMap::<_, _>::from_iter(shards.iter().zip(0..));
        let numbers = Vec::from_iter(last_blocks.into_values());
        let (node, volume) = self.libraries.last().unwrap().clone();
        self.repeat(node, move |it| {
            it.write_batch(&volume, &numbers);
            thread::sleep(Duration::from_millis(250));
        });
    }

    /// Adds a node that caches more blocks than an audit takes at a time.
    pub fn hoard(&mut self, cli: &Cli) {
        cli.ok("volume create hoard --size 1GiB --compression");
        let volume = open_with(&cli.file, "hoard", Options::default());
        let refill = move || volume.read_many(0..4096).map(drop);
        refill().unwrap();
        assert!(cli.json("audit")["copies"].as_u64() >= Some(4096), "the audit missed some");
        self.repeat(Process::Library, move |_| {
            refill().ok();
            thread::sleep(Duration::from_secs(1));
        });
    }

    /// The nodes of this process, without callers.
    pub fn idle(rig: &Rig) -> Self {
        let libraries = [Process::Library, Process::Far].map(|it| (it, open(&rig.file_of(it))));
        Self { libraries: libraries.into(), ..Self::default() }
    }

    pub fn repeat(&mut self, node: Process, mut step: impl FnMut(&mut Caller) + Send + 'static) {
        let stop = self.stop.clone();
        self.threads.push(thread::spawn(move || {
            let mut caller = Caller::new(node);
            while !stop.load(Relaxed) {
                step(&mut caller);
            }
            caller.record
        }));
    }

    pub fn stop(self) -> Record {
        self.stop.store(true, Relaxed);
        let mut whole = Record::default();
        self.threads.into_iter().for_each(|thread| whole.merge(thread.join().unwrap()));
        whole
    }
}
