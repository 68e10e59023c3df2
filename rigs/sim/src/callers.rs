//! The programs that use the nodes. They call, and the answers are judged as they come.

mod orphans;
mod runs;
mod updates;

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_node_rules::{OpId, Operation, Outcome};
use onecopy_pool::Page;
use onecopy_wire::session::{Failure, Placement, Reason, SnapshotRead, Source};
use onecopy_wire::{BlockAddr, Time, Version, VolumeId};
pub use updates::{Ending, Function};

use self::runs::Runs;
use self::updates::Run;
use crate::Sim;
use crate::check::late::{LateWrites, Reliance};
use crate::check::order::Order;
use crate::check::{Promise, Verdict, ensure};
use crate::config::Load;
use crate::stamp::Stamp;
use crate::timeline::{Event, Host, Input};

/// P6: no call waits longer while one server at most has failed.
const FAILOVER: Duration = Duration::from_secs(5);

/// What a caller can ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    /// Reads, and may cache.
    Read,
    /// Reads, and leaves the copy where it is.
    Scan,
    /// Reads what the snapshot with this id has of it. Not for an engine.
    ReadAt(VolumeId),
    /// Takes a grant without the bytes. Only for an engine.
    Claim,
    /// Settles the block's shard.
    Settle,
    /// Writes bytes that no other write has.
    Write(Placement),
    /// Writes if the block is at this version.
    WriteIf(Version),
    /// Makes the block zeros.
    Discard,
    /// Runs a function on the block's bytes. Not for an engine.
    Update(Function),
}

/// How a call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants are those of the node's `Outcome`")]
pub enum Done {
    Read(Version, Source),
    Claimed(Version),
    Settled(Version),
    Written(Version),
    Conflict(Version),
    Unchanged(Version),
    Failed(Failure),
    /// An update's function has panicked.
    GivenUp,
}

#[derive(Debug)]
struct Call {
    addr: BlockAddr,
    op: Op,
    /// What it writes.
    stamp: Option<Stamp>,
    /// The latest version that any caller had seen when it began.
    floor: Version,
    began: Time,
    /// The newest attachment that had started by then.
    started: Option<u64>,
    reliance: Reliance,
    /// On its node's clock.
    deadline: Time,
    /// That is its own, and may well be missed.
    is_hurried: bool,
    run: Option<Run>,
    has_left: bool,
}

#[derive(Default)]
pub struct Callers {
    open: BTreeMap<(usize, OpId), Call>,
    /// How each call ended, by its number.
    ends: Vec<Option<Done>>,
    load: Option<Load>,
    load_number: u32,
    /// The failures that the faults so far can explain.
    excused: Vec<Failure>,
    pub longest_wait: Duration,
    pub late: LateWrites,
    pub order: Order,
    runs: Runs,
    function_runs: u64,
    update_stamps: u64,
    /// The deadline that each node was last to be woken for.
    alarms: BTreeMap<usize, Time>,
}

impl Callers {
    pub fn calls(&self) -> u64 {
        self.ends.len() as u64
    }

    /// A call that is open while a loss is accepted need not find what was given up.
    pub fn lower_floors(&mut self, latest: impl Fn(BlockAddr) -> Version) {
        self.open.values_mut().for_each(|call| call.floor = call.floor.min(latest(call.addr)));
    }

    pub fn blocks_called(&self) -> impl Iterator<Item = BlockAddr> {
        self.open.values().map(|call| call.addr)
    }

    pub fn open_snapshot_reads(&self) -> usize {
        self.open.values().filter(|call| matches!(call.op, Op::ReadAt(_))).count()
    }

    pub fn is_loaded(&self) -> bool {
        self.load.is_some()
    }
}

impl Sim {
    /// Starts a call at a running node.
    pub fn call(&mut self, node: usize, addr: BlockAddr, op: Op) -> Verdict<OpId> {
        let short = self.short_timeout();
        self.call_within(node, addr, op, short)
    }

    /// The same, perhaps with a timeout of its own.
    pub fn call_within(
        &mut self,
        node: usize,
        addr: BlockAddr,
        op: Op,
        short: Option<Duration>,
    ) -> Verdict<OpId> {
        self.open_if_clone(node, addr.volume());
        let id = OpId(self.callers.calls());
        let (stamp, if_version, placement) = match op {
            Op::Read | Op::Scan | Op::ReadAt(_) | Op::Claim | Op::Settle | Op::Update(_) => {
                (None, None, Placement::Keep)
            }
            Op::Write(placement) => (Some(Stamp(id.0 + 1)), None, placement),
            Op::WriteIf(version) => (Some(Stamp(id.0 + 1)), Some(version), Placement::Keep),
            Op::Discard => (Some(Stamp::ZEROS), None, Placement::Uncached),
        };
        let floor = self.world.history.latest(addr);
        let place = (addr, self.map().locate(addr).shard);
        let reliance = self.callers.late.begin((node, id), place, stamp);
        let timeout = short.unwrap_or(self.world.config.node.timeout);
        let deadline = self.world.clock(Host::Node(node)) + timeout;
        self.callers.ends.push(None);
        self.callers.open.insert(
            (node, id),
            Call {
                addr,
                op,
                stamp,
                floor,
                began: self.now(),
                started: self.last_started,
                reliance,
                deadline,
                is_hurried: short.is_some(),
                run: None,
                has_left: false,
            },
        );
        if let Some(engine) = self.nodes[node].engine_mut() {
            engine.note_call(addr, op);
        }
        self.world.trace(Host::Node(node), format_args!("calls {} {op:?} {addr:?}", id.0));
        if let Some(stamp) = stamp {
            self.world.history.write_called(addr, stamp, if_version);
            self.callers.order.write_called((node, id), stamp);
        }
        self.nodes[node].drive(&mut self.world, addr, |node, io| {
            let operation = match (op, stamp) {
                (Op::Scan, _) => Operation::Scan,
                (Op::ReadAt(snapshot), _) => {
                    Operation::ReadAt(SnapshotRead { snapshot, is_salvage: false })
                }
                (Op::Claim, _) => Operation::Claim,
                (Op::Settle, _) => Operation::Settle,
                (Op::Update(_), _) => Operation::Turn { last_try: None },
                (_, None) => Operation::Read,
                (_, Some(stamp)) => {
                    let page = (op != Op::Discard).then(|| node.page(&stamp.block()));
                    Operation::Write { page, if_version, placement }
                }
            };
            // The library's callers try the pool themselves before they ask the machine.
            match node
                .frames()
                .hit(addr, io.now)
                .filter(|_| matches!(op, Op::Read | Op::Scan | Op::Claim))
            {
                Some((version, page)) => {
                    io.net.complete(id, Outcome::Read { page, version, source: Source::Local });
                }
                None => node.submit_by(io, id, addr, operation, deadline),
            }
        });
        self.after_step(Host::Node(node)).map(|()| id)
    }

    /// Now and then, about as long as a call takes.
    fn short_timeout(&mut self) -> Option<Duration> {
        let (config, dice) = (&self.world.config, &mut self.world.dice);
        let is_short = config.short_deadlines > 0.0 && dice.chance(config.short_deadlines);
        (is_short && self.callers.is_loaded())
            .then(|| dice.any_scale(config.network_delay / 2..=config.network_delay * 200))
    }

    /// How a call ended, if it has.
    pub fn result(&self, call: OpId) -> Option<Done> {
        self.callers.ends[call.0 as usize]
    }

    /// Runs until a call ends.
    pub fn wait(&mut self, call: OpId) -> Verdict<Done> {
        let limit = self.world.config.node.timeout + FAILOVER;
        self.run_until(limit, |sim| sim.result(call).is_some())?;
        self.result(call).ok_or_else(|| Promise::Progress.broken(format!("{call:?} never ends")))
    }

    /// Makes a call and waits for it.
    pub fn perform(&mut self, node: usize, addr: BlockAddr, op: Op) -> Verdict<Done> {
        let call = self.call(node, addr, op)?;
        self.wait(call)
    }

    /// Makes a node evict a block.
    pub fn evict(&mut self, node: usize, addr: BlockAddr) -> Verdict {
        self.world.trace(Host::Node(node), format_args!("evicts {addr:?}"));
        if let Some(buffer) = self.nodes[node].engine_mut().and_then(|it| it.buffers.remove(&addr))
        {
            return self.give_up(node, buffer, Reason::Evicted);
        }
        self.nodes[node].drive(&mut self.world, addr, |node, io| node.evict(io, addr));
        self.after_step(Host::Node(node))
    }

    /// A caller who has lost a conditional write will not try again.
    pub fn concede(&mut self, node: usize, addr: BlockAddr) -> Verdict {
        self.nodes[node].drive(&mut self.world, addr, |node, io| node.concede(io, addr));
        self.after_step(Host::Node(node))
    }

    /// From now on these failures, and no others, may reach callers. With none, P6 is checked too.
    pub fn excuse(&mut self, failures: &[Failure]) {
        self.callers.excused = failures.to_vec();
    }

    /// Replaces the random load.
    pub fn set_load(&mut self, load: Option<Load>) {
        self.callers.load = load;
        self.callers.load_number += 1;
        self.world.timeline.after(Duration::ZERO, Event::Burst(self.callers.load_number));
    }

    pub(crate) fn on_burst(&mut self, load_number: u32) {
        let load = self.callers.load.as_ref().filter(|_| load_number == self.callers.load_number);
        if let Some(load) = load {
            let gap = self.world.dice.up_to(load.burst_gap * 2);
            self.world.timeline.after(gap, Event::Burst(load_number));
            self.burst();
        }
    }

    /// Starts one burst of the load.
    pub(crate) fn burst(&mut self) {
        let Some(load) = &self.callers.load else { return };
        for _ in 0..load.burst {
            let node = Host::Node(self.world.dice.below(self.nodes.len()));
            let delay = self.world.dice.up_to(load.burst_time);
            self.world.wake(node, delay, Input::Call);
        }
    }

    pub(crate) fn call_at_random(&mut self, node: usize) -> Verdict {
        let open = self.callers.open.range((node, OpId(0))..(node + 1, OpId(0))).count();
        let Some(load) = self.callers.load.as_ref().filter(|load| open < load.callers) else {
            return Ok(());
        };
        let dice = &mut self.world.dice;
        let index = (dice.fraction().powi(load.skew) * load.blocks as f64) as usize;
        let addr = load.addr(index, self.world.config.volumes.len());
        let is_engine = self.nodes[node].engine().is_some();
        if load.settles > 0.0 && dice.chance(load.settles) && !is_engine {
            return self.call(node, addr, Op::Settle).map(drop);
        }
        let (mix, repeated_notices) = (load.mix, load.repeated_notices);
        let addr = self.or_in_clone(node, addr);
        if self.read_ahead_at_random(node, addr)? || self.contend_at_random(node, addr)? {
            return Ok(());
        }
        let dice = &mut self.world.dice;
        let op = match dice.weighted(&mix) {
            0 => Op::Read,
            1 => Op::Scan,
            2 => Op::Write(dice.pick(&[Placement::Keep, Placement::Evict, Placement::Uncached])),
            3 => Op::WriteIf(self.world.history.latest(addr)),
            4 => Op::Discard,
            _ if dice.chance(repeated_notices) => {
                self.nodes[node].repeat_notice(&mut self.world);
                return Ok(());
            }
            _ if is_engine => return self.call_as_engine(node, addr, None),
            _ => return self.evict(node, addr),
        };
        if is_engine {
            return self.call_as_engine(node, addr, Some(op));
        }
        self.call(node, addr, op).map(drop)
    }

    pub(crate) fn check_idle(&self) -> Verdict {
        let open = &self.callers.open;
        ensure(open.is_empty(), Promise::Progress, || format!("these never end: {open:?}"))
    }

    pub(crate) fn judge(&mut self, node: usize, id: OpId, outcome: Outcome<Page>) -> Verdict {
        let Some(outcome) = self.continue_update((node, id), outcome)? else { return Ok(()) };
        let call = self.callers.open.remove(&(node, id));
        let call = call.ok_or_else(|| Promise::Contract.broken(format!("{id:?} ends twice")))?;
        let done = match outcome {
            Outcome::Read { version, source, .. } => Done::Read(version, source),
            Outcome::Claimed(version) => Done::Claimed(version),
            Outcome::Settled(version) => Done::Settled(version),
            Outcome::Written(version) => Done::Written(version),
            Outcome::Conflict(version) => Done::Conflict(version),
            Outcome::Unchanged(version) => Done::Unchanged(version),
            Outcome::Failed(failure) => Done::Failed(failure),
            Outcome::Turn { .. } => {
                return Err(Promise::Contract.broken(format!("{id:?} has a turn")));
            }
        };
        self.world.trace(Host::Node(node), format_args!("ends {} {:?} {done:?}", id.0, call.addr));
        self.callers.ends[id.0 as usize] = Some(done);
        if self.is_doubtful_clone(call.addr.volume()) {
            return Ok(());
        } else if let Op::ReadAt(snapshot) = call.op {
            let is_explained = self.check_snapshot_read((snapshot, call.addr), &outcome)?;
            let is_excused = matches!(done, Done::Failed(it) if self.callers.excused.contains(&it) || call.is_hurried && it == Failure::Unavailable);
            return ensure(is_explained || is_excused, Promise::Progress, || {
                format!("n{node}'s {call:?} ends with {done:?}")
            });
        }
        if let Done::Read(version, _) | Done::Written(version) = done {
            let is_own = call.stamp.is_some() && version > Version::ZERO;
            let now = self.now();
            self.operators.pictures.note_seen(
                (call.addr, version),
                is_own.then_some(call.began),
                now,
            );
        }
        let is_explained = self.check_clone_call((call.addr, call.op), &outcome)?;
        self.check_access(node, call.addr, call.started, done)?;
        if let Some(engine) = self.nodes[node].engine_mut() {
            let stamp = match &outcome {
                Outcome::Read { page, .. } => Stamp::of(page),
                _ => call.stamp,
            };
            engine.note_end(id, (call.addr, call.op), done, stamp.unwrap_or(Stamp::DIRTY));
        }
        if let Outcome::Read { page, .. } = &outcome {
            self.callers.order.read((node, id), Stamp::of(page))?;
        }
        let lateness = self.check_lateness((node, id), &call, &outcome);
        self.record(&call, outcome).and(lateness)?;
        if let Done::Read(version, ..) | Done::Written(version) = done {
            self.check_not_dropped(call.addr, version)?;
        }
        match done {
            Done::Written(version) => {
                self.callers.order.written((node, id), call.addr, version, call.run.is_some())?;
            }
            Done::Conflict(_) => self.note_loss(node, call.addr),
            _ => {}
        }

        let (waited, excused) = (self.now() - call.began, &self.callers.excused);
        let acceptable = match done {
            _ if is_explained => true,
            Done::Failed(Failure::Attached) if self.world.config.engines > 0 => true,
            Done::Failed(Failure::Unavailable | Failure::OutcomeUnknown) if call.is_hurried => true,
            Done::Failed(Failure::OutOfRange { .. }) => self.sweep.has_cut(call.addr),
            Done::Failed(Failure::Corrupt) if self.is_undecided_since(call.addr, call.floor) => {
                self.check_offered(call.addr)?;
                true
            }
            Done::Failed(Failure::Corrupt) if !self.was_ever_harmed(call.addr) => false,
            Done::Failed(failure) => excused.contains(&failure),
            _ => waited <= FAILOVER || !excused.is_empty(),
        };
        ensure(acceptable, Promise::Progress, || {
            format!("n{node}'s {call:?} ends with {done:?} after {waited:?}")
        })?;
        if excused.is_empty() {
            self.callers.longest_wait = self.callers.longest_wait.max(waited);
        }
        self.check_saved(call.addr)?;
        self.world.ledger.check_block(call.addr, self.now(), &self.world.history)
    }

    fn record(&mut self, call: &Call, outcome: Outcome<Page>) -> Verdict {
        let (history, &Call { addr, floor, .. }) = (&mut self.world.history, call);
        match (outcome, call.stamp) {
            (Outcome::Read { page, version, .. }, None) => {
                let torn = || Promise::Fresh.broken(format!("{addr:?} is torn"));
                history.seen(addr, floor, version, Some(Stamp::of(&page).ok_or_else(torn)?))
            }
            (Outcome::Claimed(version) | Outcome::Settled(version), None) => {
                history.seen(addr, floor, version, None)
            }
            (Outcome::Unchanged(version), None) => {
                history.seen(addr, floor, version, call.run.map(|run| run.read))
            }
            (Outcome::Written(version), stamp @ Some(_)) => {
                history.seen(addr, floor, version, stamp)
            }
            (Outcome::Conflict(version), Some(stamp)) if call.op != Op::WriteIf(version) => {
                history.write_refused(addr, stamp)?;
                history.seen(addr, floor, version, None)
            }
            (Outcome::Failed(Failure::OutcomeUnknown), Some(_)) | (Outcome::Failed(_), None) => {
                Ok(())
            }
            (Outcome::Failed(_), Some(stamp)) => history.write_refused(addr, stamp),
            _ => Err(Promise::Contract.broken(format!("{call:?} got the wrong kind of answer"))),
        }
    }
}
