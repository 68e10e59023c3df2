//! The mixed load: threads of callers that never pause, on gateways and on nodes inside this process.

mod busy;
mod callers;
mod clones;
mod copies;
mod crowd;
pub(crate) mod elsewhere;
pub(crate) mod gateways;
mod ledger;
mod nbd;
mod operator;
mod order;
mod snapshots;
pub(crate) mod succession;
pub(crate) mod tally;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use onecopy_check::values;
use onecopy_client::{Options, Volume};

pub use self::callers::*;
pub(crate) use self::crowd::Crowd;
pub use self::snapshots::Chain;
use crate::cli::Cli;
use crate::network::Network;
use crate::party::{GATEWAYS, Party};
use crate::stage::Stage;

/// One operation of the mixed load.
pub type Call = values::Call<Party>;
/// What its callers did and saw.
pub type Record = values::Record<Party>;

/// How much of it runs. The comments are the command's help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Mix {
    /// Reads and writes through NBD and the library, with `where` and `audit` beside them
    Light,
    /// The light load, and increments, rollbacks and a second cluster's replicas, which are promoted
    Copies,
    /// The light load, and a crowd on one block, writers that die or hang up, writes in a known order, snapshots and clones
    Full,
    /// Also short deadlines, queues, updates, read-ahead and blocks that compress
    Busy,
}

/// The callers' threads.
pub struct MixedLoad {
    libraries: Vec<(Party, Volume)>,
    pub(crate) crowd: Option<Crowd>,
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Record>>,
}

impl MixedLoad {
    /// Starts the gateways and all callers. `shards` is what [`make_volume`] gave.
    pub(crate) fn on(stage: &mut Stage, mix: Mix, shards: &[u64]) -> Result<Self> {
        let sockets =
            (0..GATEWAYS).map(|id| stage.start_gateway(id)).collect::<Result<Vec<_>>>()?;
        let mut load = Self::start(&stage.cli, &stage.network, &sockets)?;
        load.sweep(shards);
        if mix == Mix::Copies {
            let second = stage.start_second_site()?;
            copies::start(&mut load, [stage.cli.clone(), second])?;
        }
        if mix >= Mix::Full {
            load.hoard(&stage.cli)?;
            load.crowd = Some(Crowd::gather(&mut load, &sockets));
            succession::start(&mut load, stage, &sockets[0])?;
            order::start(&mut load, &stage.network)?;
            operator::start(&mut load, &stage.cli)?;
        }
        if mix >= Mix::Busy {
            busy::start(&mut load, &stage.network)?;
            tally::watch_servers(&mut load, &stage.cli);
        }
        Ok(load)
    }

    /// Starts the plain callers, in this process and on the gateways with these sockets.
    pub fn start(cli: &Cli, network: &Network, sockets: &[PathBuf]) -> Result<Self> {
        let node = |party| Ok((party, open(&network.view_of(party))?));
        let libraries =
            [Party::Library, Party::Far].into_iter().map(node).collect::<Result<_>>()?;
        let mut load = Self { libraries, crowd: None, stop: Arc::default(), threads: Vec::new() };
        for (id, socket) in (0..).zip(sockets) {
            for writes in [0.0, 0.3, 0.3, 0.8] {
                let (socket, mut nbd) = (socket.clone(), None);
                load.repeat(Party::Gateway(id), move |it| it.use_nbd(&socket, &mut nbd, writes));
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
            let cli = cli.clone();
            load.repeat(Party::Library, move |it| step(it, &cli));
        }
        Ok(load)
    }

    /// Adds batches that write to every shard, so that the end of a failover is not seen late by chance.
    fn sweep(&mut self, shards: &[u64]) {
        let last_blocks = HashMap::<_, _>::from_iter(shards.iter().zip(0..));
        let numbers = Vec::from_iter(last_blocks.into_values());
        let (node, volume) = self.libraries[1].clone();
        self.repeat(node, move |it| {
            it.write_batch(&volume, &numbers);
            thread::sleep(Duration::from_millis(250));
        });
    }

    /// Adds a node that caches more blocks than an audit takes at a time.
    fn hoard(&mut self, cli: &Cli) -> Result<()> {
        cli.ok("volume create hoard --size 1GiB --compression")?;
        let volume = open_with(&cli.file, "hoard", Options::default())?;
        let refill = move || volume.read_many(0..4096).map(drop);
        refill()?;
        ensure!(cli.json("audit")["copies"].as_u64() >= Some(4096), "the audit missed some copies");
        self.repeat(Party::Library, move |_| {
            refill().ok();
            thread::sleep(Duration::from_secs(1));
        });
        Ok(())
    }

    /// A caller that has found something wrong stops.
    fn repeat(&mut self, node: Party, step: impl FnMut(&mut Caller) + Send + 'static) {
        self.repeat_and_end(node, step, |step, caller| step(caller), |_, _| {});
    }

    /// The same of a caller with some `state`, and a last step once the load has been stopped.
    fn repeat_and_end<S: Send + 'static>(
        &mut self,
        node: Party,
        mut state: S,
        step: fn(&mut S, &mut Caller),
        end: fn(&mut S, &mut Caller),
    ) {
        let stop = self.stop.clone();
        self.threads.push(thread::spawn(move || {
            let mut caller = Caller::new(node);
            while !stop.load(Relaxed) && caller.record.broken.is_empty() {
                step(&mut state, &mut caller);
            }
            end(&mut state, &mut caller);
            caller.record
        }));
    }

    /// Waits for every caller's last call.
    pub fn stop(self) -> Record {
        self.stop.store(true, Relaxed);
        let mut whole = Record::default();
        self.threads.into_iter().for_each(|it| whole.merge(it.join().expect("a caller panicked")));
        whole
    }
}
