//! One database node under load. All it knows of the run comes through its orders.

mod driver;
mod feed;
mod judge;
mod ledger;
mod schedule;

use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use onecopy_client::{Client, ClusterFile, Placement, ReadAhead, Volume};
use onecopy_os::{clock, work};
use onecopy_wire::BLOCK_SIZE;

use self::driver::Driver;
use self::feed::{Feed, Generated, Replay};
use self::judge::Judge;
use self::ledger::Entry;
use crate::orders::{
    Home, Order, Pace, Phase, Reply, Script, Setup, ToNode, VOLUME_PREFIX, Written, receive, send,
};
use crate::remote::Line;
use crate::shared::{Shared, SharedFile};
use crate::tally::Tally;
use crate::workload::{Generator, Workload};

const FILL_DEPTH: u32 = 256;
/// How often a busy node reports its progress, and notices that its input has ended.
const SLICE: Duration = Duration::from_millis(200);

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
    let shared = SharedFile::new(setup.shape.nodes, setup.shape.pages)?;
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
        let shared = Shared::open(self.ledger, self.setup.shape.nodes);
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
        if let Some(core) = setup.core.filter(|_| !self.is_apart) {
            onecopy_launch::cores::keep_to(&[core]).context("cannot move to a core of its own")?;
        }
        let volume = self.open_volume()?;
        let (mut load, blocks) = match &setup.script {
            Script::Generated(workload) => {
                (Feed::Generated(Generated::new(Generator::new(*workload, shape))), None)
            }
            Script::Replay { blocks, accesses } => {
                (Feed::Replay(Replay::new(accesses, shape.node, shared)), Some(&blocks[..]))
            }
        };
        let judge = Judge::new(volume.id(), blocks, &setup.pages, shared, shape.node);
        let arrival = shared.arrival(if matches!(load, Feed::Replay(_)) { 0 } else { shape.node });
        let mut driver = Driver::new(volume, judge, shape, arrival, &setup.other_shards)?;
        send(out, &Reply::Done(Box::default()))?;

        for order in orders {
            let (feed, phase, placement) = match order? {
                Order::Fill => {
                    let phase = Phase::timed(Pace::Depth(FILL_DEPTH), Duration::MAX);
                    (&mut Feed::fill(shape), phase, Placement::Uncached)
                }
                Order::Run(phase) => (&mut load, phase, Placement::Keep),
            };
            let (cpu_before, work_before) = (clock::cpu_used(), work::total());
            let mut run = driver.start(feed, phase, placement);
            let mut is_over = false;
            while !is_over {
                is_over = run.advance(SLICE)?;
                match orders.try_recv() {
                    Err(TryRecvError::Disconnected) => return Ok(()),
                    Ok(Err(error)) => return Err(error),
                    _ => {}
                }
                // The fill needs no telling: without it a block is blank.
                let news = run.take_news();
                if self.is_apart && placement == Placement::Keep && !news.is_empty() {
                    send(out, &Reply::News(news))?;
                }
                send(out, &Reply::Progress(run.accesses()))?;
            }
            let tally = run.finish();
            work::pause(clock::now());
            let (cpu, work) = (clock::cpu_used() - cpu_before, work::total() - work_before);
            let tally = Tally { cpu, work, ..tally };
            send(out, &Reply::Done(Box::new(tally)))?;
        }
        Ok(())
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
