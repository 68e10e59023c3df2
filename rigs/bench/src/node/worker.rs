//! One thread's part in a node's load.

use std::sync::mpsc::SyncSender;
use std::time::Duration;

use anyhow::Result;
use onecopy_client::{Placement, Volume};
use onecopy_launch::cores::keep_to;
use onecopy_os::{clock, work};

use super::driver::Driver;
use super::feed::Feed;
use super::judge::Judge;
use crate::orders::{Order, Pace, Phase, Script, Setup, Written};
use crate::shared::Shared;
use crate::tally::Tally;
use crate::workload::Shape;

const FILL_DEPTH: u32 = 256;
/// How often it tells of its progress, and notices that nobody listens.
const SLICE: Duration = Duration::from_millis(200);

/// What a worker has done since it last told.
pub(super) struct Step {
    pub accesses: u64,
    pub news: Vec<Written>,
}

pub(super) struct Worker<'a> {
    driver: Driver<'a>,
    load: Feed<'a>,
    /// Its place among the threads of all nodes.
    place: Shape,
    /// Of its node.
    threads: u32,
    core: Option<usize>,
    /// Its accesses a second under the last order.
    last_rate: f64,
}

impl<'a> Worker<'a> {
    pub fn new(
        (setup, shared): (&'a Setup, &'a Shared),
        volume: Volume,
        load: Feed<'a>,
        (thread, core): (u32, Option<usize>),
    ) -> Result<Self> {
        let (shape, threads) = (setup.shape, setup.threads());
        let place = Shape { node: shape.node * threads + thread, nodes: setup.drivers(), ..shape };
        let (blocks, schedule) = match &setup.script {
            Script::Generated(_) => (None, place.node),
            Script::Replay { blocks, .. } => (Some(&blocks[..]), 0),
        };
        let judge = Judge::new(volume.id(), blocks, &setup.pages, shared, place.node);
        let driver =
            Driver::new(volume, judge, place, shared.arrival(schedule), &setup.other_shards)?;
        Ok(Self { driver, load, place, threads, core, last_rate: 0.0 })
    }

    /// Carries out its part of an order, or stops early once nobody takes its steps.
    pub fn run(&mut self, order: Order, steps: &SyncSender<Step>) -> Result<Tally> {
        self.core.map(|core| keep_to(&[core])).transpose()?;
        let own_part = |phase: Phase| phase.part(self.place.node % self.threads, self.threads);
        let (feed, phase, placement) = match order {
            Order::Fill => {
                let phase = Phase::timed(Pace::Depth(FILL_DEPTH), Duration::MAX);
                (&mut Feed::fill(self.place), own_part(phase), Placement::Uncached)
            }
            Order::Run(phase) => (&mut self.load, own_part(phase), Placement::Keep),
            Order::RunAtShare(share, duration) => {
                let pace = Pace::Accesses((share * self.last_rate).max(1.0));
                (&mut self.load, Phase::timed(pace, duration), Placement::Keep)
            }
        };
        let (mut run, mut told) = (self.driver.start(feed, phase, placement), 0);
        loop {
            let is_over = run.advance(SLICE)?;
            let step = Step { accesses: run.accesses() - told, news: run.take_news() };
            told = run.accesses();
            if steps.send(step).is_err() || is_over {
                let tally = run.finish();
                self.last_rate = tally.accesses as f64 / tally.elapsed.as_secs_f64();
                work::pause(clock::now());
                return Ok(tally);
            }
        }
    }
}
