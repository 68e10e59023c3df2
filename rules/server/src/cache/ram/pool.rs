//! Moves a server's RAM between its lanes, and each volume's limit with it.
//!
//! Blocks are hashed to shards, so a lane's due is its part of the shards that the server leads. It
//! lends what it leaves vacant. Each lane calls in at its own tick, and none waits for another.

use std::collections::BTreeMap;

use onecopy_policy::RamPolicy;
use onecopy_wire::map::Volumes;
use onecopy_wire::{BLOCK_SIZE, VolumeId};

use super::shares::{Claim, by_weight, divide};
use super::{CopyObserver, Ram};
use crate::lane::host::Host;
use crate::{Arena, Server, ServerIo};

/// Each lane's even share comes to between this many pieces and twice as many.
const PIECES_PER_LANE: usize = 32;
/// A lane that lends keeps so small a part of an even share free, for the blocks to come.
const SLACK: usize = 32;

/// What a lane last said.
#[derive(Clone, Default)]
struct Account {
    /// How many shards it leads.
    leads: usize,
    /// In pieces.
    want: usize,
    /// For each volume that has a limit, in frames.
    quotas: BTreeMap<VolumeId, Claim>,
}

/// The pieces of a server's RAM that no lane has just now, and what each lane wants.
pub struct RamPool {
    spare: Vec<Arena>,
    frames: usize,
    pieces: usize,
    piece_frames: usize,
    accounts: Vec<Account>,
}

impl RamPool {
    /// Divides `frames` into pieces, and gives the arena that each of the `lanes` starts with and
    /// keeps. `allocate` is given a number of bytes. One lane gets all as one arena.
    pub fn new<E>(
        frames: usize,
        lanes: usize,
        mut allocate: impl FnMut(usize) -> Result<Arena, E>,
    ) -> Result<(Self, Vec<Arena>), E> {
        let piece_frames = 1 << (frames / lanes / PIECES_PER_LANE).max(1).ilog2();
        let pieces = if lanes == 1 { 0 } else { (frames / piece_frames).saturating_sub(lanes) };
        let base = |lane| by_weight(frames - pieces * piece_frames, &vec![1; lanes], lane);
        let mut allocate = |frames: usize| allocate(frames * BLOCK_SIZE);
        let bases = (0..lanes).map(|lane| allocate(base(lane))).collect::<Result<_, E>>()?;
        let spare = (0..pieces).map(|_| allocate(piece_frames)).collect::<Result<_, E>>()?;
        let accounts = vec![Account::default(); lanes];
        Ok((Self { spare, frames, pieces, piece_frames, accounts }, bases))
    }

    /// The pieces that no lane has.
    pub fn spare_pieces(&mut self) -> &mut [Arena] {
        &mut self.spare
    }

    pub(super) fn note_leads(&mut self, lane: usize, shards: usize) {
        self.accounts[lane].leads = shards;
    }

    fn weights(&self) -> Vec<usize> {
        let leads_none = self.accounts.iter().all(|it| it.leads == 0);
        self.accounts.iter().map(|it| it.leads + usize::from(leads_none)).collect()
    }

    fn slack(&self, total: usize) -> usize {
        let leading = self.weights().iter().filter(|&&weight| weight > 0).count();
        (total / leading).div_ceil(SLACK)
    }

    /// A lane's new part of a volume's `limit`. It gets only what the others have given up.
    fn quota(&self, lane: usize, volume: VolumeId, limit: usize) -> usize {
        let weights = self.weights();
        let claim = |lane: usize| {
            let unheard = Claim { held: by_weight(limit, &weights, lane), used: 0 };
            self.accounts[lane].quotas.get(&volume).copied().unwrap_or(unheard)
        };
        let slack = self.slack(limit);
        let wants = Vec::from_iter((0..weights.len()).map(|lane| claim(lane).want(slack)));
        let others = (0..weights.len()).filter(|&other| other != lane).map(claim);
        let free = limit.saturating_sub(others.map(|it| it.held.max(it.used)).sum());
        divide(limit, &weights, &wants)[lane].min(free.max(claim(lane).held))
    }
}

impl Server {
    /// Says how much RAM this lane is due. At a start, all lanes do so before any takes its first.
    pub fn claim_ram(&self, pool: &mut RamPool) {
        // A shard that is about to be handed back brings its blocks along.
        let me = self.host.me;
        let entries = self.shards.by_id.values().map(|shard| &shard.entry);
        let led = entries.filter(|it| it.primary == Some(me) || it.home[0] == me.server);
        pool.note_leads(self.host.lane.0.into(), led.count());
    }

    /// Gives a lane that has yet to serve the use of all that it is due.
    pub fn take_first_ram(&mut self, io: &mut ServerIo<'_>, pool: &mut RamPool) {
        let Host { ram, volumes, lane, .. } = &mut self.host;
        ram.take_first(io.net, pool, lane.0.into(), volumes);
    }

    /// Takes pieces from the pool and gives some back. Call it after each tick. It only keeps
    /// accounts, so the pool is soon free again, and the blocks move at later ticks.
    pub fn share_ram(&mut self, pool: &mut RamPool) {
        if pool.accounts.len() > 1 {
            self.claim_ram(pool);
            self.host.ram.share(pool, self.host.lane.0.into());
        }
    }
}

impl Ram {
    pub(super) fn share(&mut self, pool: &mut RamPool, lane: usize) {
        let claim = Claim { held: self.frames.memory.frames(), used: self.frames.used() };
        let beyond_base =
            claim.want(pool.slack(pool.frames)).saturating_sub(self.frames.memory.frames_with(0));
        pool.accounts[lane].want = beyond_base.div_ceil(pool.piece_frames);
        let wants = Vec::from_iter(pool.accounts.iter().map(|it| it.want));
        let due = divide(pool.pieces, &pool.weights(), &wants)[lane];
        while self.frames.memory.pieces() < due
            && let Some(piece) = pool.spare.pop()
        {
            self.frames.memory.push(piece);
        }
        self.target = self.frames.memory.frames_with(due.min(self.frames.memory.pieces()));
        let needed = self.target.max(self.capacity());
        pool.spare.extend(std::iter::from_fn(|| self.frames.memory.pop_beyond(needed)));

        self.quotas.set_share(pool.frames, pool.weights(), lane);
        pool.accounts[lane].quotas = self.quotas.claims().collect();
        self.quotas.share_limits(|volume, limit| pool.quota(lane, volume, limit));
        pool.accounts[lane].quotas = self.quotas.claims().collect();
        self.sweep_excess();
    }

    pub(super) fn take_first(
        &mut self,
        net: &mut dyn CopyObserver,
        pool: &mut RamPool,
        lane: usize,
        volumes: &Volumes,
    ) {
        if pool.accounts.len() == 1 {
            return;
        }
        assert_eq!(self.high_water(), 0, "it has yet to serve");
        self.quotas.set_share(pool.frames, pool.weights(), lane);
        self.set_limits(volumes);
        self.share(pool, lane);
        let even_share = pool.frames / pool.accounts.len();
        // The history keeps its size, so it gets at least that of an even share.
        self.policy = RamPolicy::new(self.target.max(even_share));
        self.policy.resize(self.capacity());
        while self.capacity() != self.target {
            self.approach_target(net);
        }
    }
}
