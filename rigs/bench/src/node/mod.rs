//! One database node under load. All it knows of the run comes through its orders.

mod driver;
mod feed;
mod judge;
mod ledger;
mod schedule;
mod worker;

use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::{Context, Error, Result, ensure};
use onecopy_client::{Client, ClusterFile, ReadAhead, Volume};
use onecopy_launch::cores::keep_to;
use onecopy_os::sync::Mutex;
use onecopy_os::{clock, work};
use onecopy_wire::BLOCK_SIZE;

use self::feed::{Feed, Generated, Replay};
use self::ledger::Entry;
use self::worker::{Step, Worker};
use crate::orders::{
    Home, Order, Reply, Script, Setup, ToNode, VOLUME_PREFIX, Written, receive, send,
};
use crate::remote::Line;
use crate::shared::{Shared, SharedFile};
use crate::tally::Tally;
use crate::workload::{Generator, Workload};

/// Runs as one of [`crate::measure`]'s node processes, until standard input ends.
pub fn serve_node() -> Result<()> {
    let home: Home =
        receive(&mut io::stdin()).context("only `onecopy bench` can run this command")?;
    let (cluster, setup) = (ClusterFile::parse(&home.cluster)?, receive(&mut io::stdin())?);
    let node = Node { cluster: &cluster, setup, ledger: &home.shared, is_apart: false };
    let mut out = io::stdout().lock();
    node.serve(io::stdin(), &mut out).or_else(|error| give_up(&error, &mut out))
}

/// Runs as one node of the run that listens at `address`, until that ends.
pub fn join(cluster: &ClusterFile, address: &str) -> Result<()> {
    let mut line = Line::dial(address, cluster)
        .with_context(|| format!("cannot join a `bench --listen` at {address}"))?;
    let setup: Setup = receive(&mut line)
        .context("the run ended, has all its nodes, or wants an administrator")?;
    let shared = SharedFile::new(setup.drivers(), setup.shape.pages)?;
    let mut out = line.writer();
    let node = Node { cluster, setup, ledger: &shared.path(), is_apart: true };
    node.serve(line, &mut out).inspect_err(|error| drop(give_up(error, &mut out)))
}

fn give_up(error: &Error, out: &mut impl Write) -> Result<()> {
    Ok(send(out, &Reply::Failed(format!("{error:#}")))?)
}

struct Node<'a> {
    cluster: &'a ClusterFile,
    setup: Setup,
    ledger: &'a Path,
    /// No other node sees its ledger, so they must be told of its writes.
    is_apart: bool,
}

impl Node<'_> {
    fn serve(&self, input: impl Read + Send + 'static, out: &mut impl Write) -> Result<()> {
        let shared = Shared::open(self.ledger, self.setup.drivers());
        let shared = Arc::new(shared.context("cannot map the ledger")?);
        let ((sender, orders), for_news) = (sync_channel(1), shared.clone());
        thread::spawn(move || listen(input, &for_news, &sender));
        self.obey(&shared, &orders, out)
    }

    fn open_volume(&self) -> Result<Volume> {
        // It is there to time RAM hits, so chance neighbours must not spare it any.
        let is_ram_hits = matches!(self.setup.script, Script::Generated(Workload::RamHits));
        let options = onecopy_client::Options {
            read_ahead: is_ram_hits.then_some(ReadAhead::Off),
            cache: self.setup.cache_blocks * BLOCK_SIZE as u64,
            lanes: self.setup.lanes.map(|lanes| lanes as usize),
            label: format!("bench node {}", self.setup.shape.node),
            ..Default::default()
        };
        let volume = Client::connect(self.cluster, options)?.volume_by_id(self.setup.volume)?;
        ensure!(volume.name().starts_with(VOLUME_PREFIX), "{:?} is no run's volume", volume.name());
        Ok(volume)
    }

    fn obey(
        &self,
        shared: &Shared,
        orders: &Receiver<Result<Order>>,
        out: &mut impl Write,
    ) -> Result<()> {
        let (setup, shape) = (&self.setup, self.setup.shape);
        let cores = setup.cores.as_deref().filter(|_| !self.is_apart);
        cores.map(keep_to).transpose().context("cannot move to cores of its own")?;
        let (volume, stream) = (self.open_volume()?, OnceLock::new());
        let worker = |thread| {
            let feed = match &setup.script {
                Script::Generated(workload) => {
                    let start = || Mutex::new(Generated::new(Generator::new(*workload, shape)));
                    Feed::Generated(stream.get_or_init(start), true)
                }
                Script::Replay { accesses, .. } => {
                    Feed::Replay(Replay::new(accesses, shape.node, shared))
                }
            };
            let core = cores.map(|cores| cores[thread as usize]);
            Worker::new((setup, shared), volume.clone(), feed, (thread, core))
        };
        let mut workers = (0..setup.threads()).map(worker).collect::<Result<Vec<_>>>()?;
        send(out, &Reply::Done(Box::default()))?;

        for order in orders {
            let (cpu_before, work_before) = (clock::cpu_used(), work::total());
            let Some(tally) = self.carry_out(order?, &mut workers, orders, out)? else { break };
            let (cpu, work) = (clock::cpu_used() - cpu_before, work::total() - work_before);
            send(out, &Reply::Done(Box::new(Tally { cpu, work, ..tally })))?;
        }
        Ok(())
    }

    /// Runs each worker on a thread, and passes on what they tell. `None` if the input has ended.
    fn carry_out(
        &self,
        order: Order,
        workers: &mut [Worker<'_>],
        orders: &Receiver<Result<Order>>,
        out: &mut impl Write,
    ) -> Result<Option<Tally>> {
        thread::scope(|scope| {
            let (sender, steps) = sync_channel(workers.len());
            let senders = std::iter::repeat_n(sender, workers.len());
            let start = |(worker, steps)| scope.spawn(move || Worker::run(worker, order, &steps));
            let threads = Vec::from_iter(workers.iter_mut().zip(senders).map(start));
            let mut total = 0;
            for Step { accesses, news } in steps {
                match orders.try_recv() {
                    Err(TryRecvError::Disconnected) => return Ok(None),
                    Ok(Err(error)) => return Err(error),
                    _ => {}
                }
                // The fill needs no telling: without it a block is blank.
                if self.is_apart && !matches!(order, Order::Fill) && !news.is_empty() {
                    send(out, &Reply::News(news))?;
                }
                total += accesses;
                send(out, &Reply::Progress(total))?;
            }
            let mut sum = Tally::default();
            for thread in threads {
                sum.add(&thread.join().expect("a worker panicked")?);
            }
            Ok(Some(sum))
        })
    }
}

/// Enters news in the ledger at once, and passes orders on, until the input ends.
fn listen(mut input: impl Read, shared: &Shared, orders: &SyncSender<Result<Order>>) {
    let learn = |Written { page, version, write }| {
        let entry = Entry(shared.ledger().get(page as usize).context("no such page")?);
        entry.observe(version, write).with_context(|| format!("wrong answer for block {page}"))
    };
    while let Ok(message) = receive(&mut input) {
        let next = match message {
            ToNode::Order(order) => Some(Ok(order)),
            ToNode::News(news) => news.into_iter().try_for_each(learn).err().map(Err),
        };
        if next.is_some_and(|next| orders.send(next).is_err()) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::Version;

    use super::*;

    #[test]
    fn news_raises_the_floor_and_a_contradiction_stops_the_node() {
        let file = SharedFile::new(1, 2).unwrap();
        let shared = Shared::open(&file.path(), 1).unwrap();
        let (sender, orders) = sync_channel(1);
        let hear = |write| {
            let (mut input, news) = (Vec::new(), Written { page: 1, version: Version(7), write });
            send(&mut input, &ToNode::News(vec![news])).unwrap();
            listen(&input[..], &shared, &sender);
            orders.try_recv()
        };
        assert!(hear(101).is_err(), "news is no order");
        assert_eq!(Entry(&shared.ledger()[1]).floor(), Version(7));
        assert!(matches!(hear(102), Ok(Err(_))), "one version cannot have two writes");
    }
}
