//! One database node under load. All it knows of the run comes through its orders.

mod driver;
mod feed;
mod judge;
mod ledger;
mod schedule;

use std::io::{self, Write};
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use onecopy_client::{Client, ClusterFile, Placement};
use onecopy_wire::BLOCK_SIZE;

use self::driver::Driver;
use self::feed::{Feed, Replay};
use self::judge::Judge;
use crate::orders::{Order, Pace, Phase, Reply, Script, Setup, receive, send};
use crate::shared::Shared;
use crate::tally::Tally;
use crate::workload::Generator;

const FILL_DEPTH: u32 = 256;
/// How often a busy node reports its progress, and notices that its input has ended.
const SLICE: Duration = Duration::from_millis(200);

/// Runs as one of [`crate::measure`]'s node processes, until standard input ends.
pub fn serve_node() -> Result<()> {
    let setup = receive(&mut io::stdin()).context("only `onecopy bench` can run this command")?;
    let (sender, orders) = sync_channel(1);
    thread::spawn(
        move || while receive(&mut io::stdin()).is_ok_and(|it| sender.send(it).is_ok()) {},
    );
    let mut out = io::stdout().lock();
    obey(&setup, &orders, &mut out)
        .or_else(|error| Ok(send(&mut out, &Reply::Failed(format!("{error:#}")))?))
}

fn obey(setup: &Setup, orders: &Receiver<Order>, out: &mut impl Write) -> Result<()> {
    let shape = setup.shape;
    let shared = Shared::open(&setup.shared, shape.nodes).context("cannot map the ledger")?;
    let options = onecopy_client::Options {
        cache: setup.cache_blocks * BLOCK_SIZE as u64,
        label: format!("bench node {}", shape.node),
        ..Default::default()
    };
    let client = Client::connect(&ClusterFile::parse(&setup.cluster)?, options)?;
    let volume = client.volume(&setup.volume)?;
    let (mut load, blocks) = match &setup.script {
        Script::Generated(workload) => (Feed::Generated(Generator::new(*workload, shape)), None),
        Script::Replay { blocks, accesses } => {
            (Feed::Replay(Replay::new(accesses, shape.node, &shared)), Some(&blocks[..]))
        }
    };
    let judge = Judge::new(volume.id(), blocks, &shared, shape.node);
    let arrival = shared.arrival(if matches!(load, Feed::Replay(_)) { 0 } else { shape.node });
    let mut driver = Driver::new(volume, judge, shape, arrival)?;
    send(out, &Reply::Done(Box::default()))?;

    for order in orders {
        let (feed, phase, placement) = match order {
            Order::Fill => {
                let phase = Phase::timed(Pace::Depth(FILL_DEPTH), Duration::MAX);
                (&mut Feed::fill(shape), phase, Placement::Uncached)
            }
            Order::Run(phase) => (&mut load, phase, Placement::Keep),
        };
        let cpu_before = cpu_time();
        let mut run = driver.start(feed, phase, placement);
        while !run.advance(SLICE)? {
            if matches!(orders.try_recv(), Err(TryRecvError::Disconnected)) {
                return Ok(());
            }
            send(out, &Reply::Progress(run.accesses()))?;
        }
        let tally = Tally { cpu: cpu_time() - cpu_before, ..run.finish() };
        send(out, &Reply::Done(Box::new(tally)))?;
    }
    Ok(())
}

/// Of the whole process, so that the library's own threads count.
fn cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
