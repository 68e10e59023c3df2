//! Turns the servers' totals into what happened between two looks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use onecopy_inspect::{ServerReport, Status};
use onecopy_wire::BlockAddr;
use onecopy_wire::activity::{Activity, SAMPLE_GAP, Waits};
use onecopy_wire::inspect::Counters;

/// How many looks the chart remembers.
const HISTORY: usize = 512;
/// The share of a block's heat that is left after each look.
const COOLING: f64 = 0.8;
/// How many blocks' heat is remembered.
const WARM_BLOCKS: usize = 1024;
/// Any block may be sampled once or twice by chance, which gives it less than this heat.
const HOT: f64 = 3.0 * (1.0 - COOLING) * SAMPLE_GAP as f64;

/// The last two looks at the cluster, and what is remembered of earlier ones.
pub struct View {
    pub status: Status,
    taken: Instant,
    before: Vec<ServerReport>,
    seconds: f64,
    /// Reads a second at each look, the newest first.
    pub history: VecDeque<u64>,
    /// Estimated requests a second, the highest first.
    heat: Vec<(BlockAddr, f64)>,
}

impl View {
    pub fn new((taken, status): (Instant, Status)) -> Self {
        let (before, history, heat) = Default::default();
        Self { status, taken, before, seconds: 1.0, history, heat }
    }

    pub fn advance(&mut self, (taken, status): (Instant, Status)) {
        self.before = std::mem::replace(&mut self.status, status).servers;
        (self.seconds, self.taken) = ((taken - self.taken).as_secs_f64(), taken);
        self.history.push_front(self.rate(Counters::reads) as u64);
        self.history.truncate(HISTORY);
        self.update_heat();
    }

    /// A server's earlier report, if one and the same process gave both.
    fn earlier(&self, now: &ServerReport) -> Option<&ServerReport> {
        self.before.iter().find(|it| it.id == now.id && it.pid.is_some() && it.pid == now.pid)
    }

    fn activities(&self) -> impl Iterator<Item = (&Activity, &Activity)> {
        let servers = self.status.servers.iter();
        servers.filter_map(|now| Some((&self.earlier(now)?.activity, &now.activity)))
    }

    fn lane_activities(&self) -> impl Iterator<Item = (&Activity, &Activity)> {
        let servers = self.status.servers.iter();
        let lanes = servers.filter_map(|now| Some(self.earlier(now)?.lanes.iter().zip(&now.lanes)));
        lanes.flatten().map(|(before, now)| (&before.activity, &now.activity))
    }

    /// How fast one of a server's totals grew, a second.
    pub fn rate_at(&self, server: &ServerReport, total: impl Fn(&Counters) -> u64) -> f64 {
        let gain =
            |before: &ServerReport| total(&server.counters).saturating_sub(total(&before.counters));
        self.earlier(server).map_or(0, gain) as f64 / self.seconds
    }

    /// The same over all servers.
    pub fn rate(&self, total: impl Fn(&Counters) -> u64) -> f64 {
        self.status.servers.iter().map(|server| self.rate_at(server, &total)).sum()
    }

    /// One kind of waits between the last two looks, over all servers.
    pub fn waits(&self, kind: fn(&Activity) -> &Waits) -> Waits {
        let mut waits = Waits::default();
        self.activities().for_each(|(before, now)| waits.add_gain(kind(before), kind(now)));
        waits
    }

    /// The blocks that stand out, with their estimated requests a second.
    pub fn hot_blocks(&self) -> impl Iterator<Item = (BlockAddr, f64)> {
        self.heat.iter().copied().take_while(|&(_, heat)| heat >= HOT)
    }

    fn update_heat(&mut self) {
        let mut heat = BTreeMap::from_iter(self.heat.iter().map(|&(at, it)| (at, it * COOLING)));
        for (before, now) in self.lane_activities() {
            let taken = (now.requests / SAMPLE_GAP).saturating_sub(before.requests / SAMPLE_GAP);
            // A busy lane has dropped some, so the rest stand for more requests.
            let kept = now.samples.len().min(taken as usize);
            for &addr in now.samples.iter().rev().take(kept) {
                let rate = (taken * SAMPLE_GAP) as f64 / kept as f64 / self.seconds;
                *heat.entry(addr).or_default() += rate * (1.0 - COOLING);
            }
        }
        self.heat = Vec::from_iter(heat);
        self.heat.sort_by(|a, b| b.1.total_cmp(&a.1));
        self.heat.truncate(WARM_BLOCKS);
    }
}
