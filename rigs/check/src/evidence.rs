//! Everything that a run left behind, from all its hosts, on one clock.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use onecopy_copy_log::{self as copy_log, Owner};
use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_wire::{BlockAddr, Member, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::clocks::Clock;
use crate::host::{Host, Record, only_subject};
use crate::late::Life;
use crate::one_copy::{self, Span};
use crate::record::{Outcome, Subject, Value};
use crate::{Error, Fault, faults};

/// One operation. It certainly ran between `call` and `done` on the reference clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    /// Not after it was called.
    pub call: Time,
    /// Not before it returned.
    pub done: Time,
    /// Its block.
    pub block: u32,
    /// Indexes [`Evidence::nodes`].
    pub node: u32,
    /// Its result.
    pub outcome: Outcome,
}

/// The records and copy logs of one run.
#[derive(Debug)]
pub struct Evidence {
    /// Sorted by block.
    pub events: Vec<Event>,
    /// Sorted by start.
    pub faults: Vec<Fault>,
    /// The name in each record.
    pub nodes: Vec<String>,
    /// When the first operation was called. Reports count from here.
    pub origin: Time,
    pub(crate) subject: Subject,
    /// The writers whose records end early.
    pub(crate) cut_off: FxHashSet<u32>,
    /// For each value that an update's function made, the one that it was given.
    pub(crate) made_from: FxHashMap<Value, Value>,
    /// One for each of `nodes`.
    pub(crate) lives: Vec<Life>,
    /// Sorted by block, then by start.
    pub(crate) spans: Vec<Span>,
    /// The owner of each copy log.
    pub(crate) holders: Vec<Owner>,
    /// Every server process that some node knew as a primary. No other has copies.
    primaries: BTreeSet<Member>,
    /// The directories with fewer nodes' copy logs than records.
    short_of_nodes: Vec<PathBuf>,
    /// Until when some node certainly took answers from each primary, named by its RAM's lease.
    heeded: FxHashMap<LeaseKey, Time>,
}

impl Evidence {
    /// Reads one directory for each host, and a list of the faults that no record holds.
    pub fn load(dirs: &[PathBuf], fault_list: Option<&Path>) -> Result<Self, Error> {
        let hosts: Vec<_> = dirs.iter().map(|dir| Host::read(dir)).collect::<Result<_, _>>()?;
        let subject = only_subject(&hosts)?;
        let reference = hosts.iter().find(|host| host.is_reference);
        let anchor = reference.unwrap_or(&hosts[0]).records[0].header.clone();
        let mut evidence = Self {
            events: Vec::new(),
            faults: fault_list.map_or(Ok(Vec::new()), |path| faults::read_file(path, &anchor))?,
            nodes: Vec::new(),
            origin: Time::ZERO,
            subject,
            cut_off: FxHashSet::default(),
            made_from: FxHashMap::default(),
            lives: Vec::new(),
            spans: Vec::new(),
            holders: Vec::new(),
            primaries: BTreeSet::new(),
            short_of_nodes: Vec::new(),
            heeded: FxHashMap::default(),
        };
        for host in hosts {
            let clock = host.clock(&anchor)?;
            evidence.add_copies(&host, &clock)?;
            evidence.add_records(host, &clock);
        }
        evidence.events.sort_unstable_by_key(|event| event.block);
        evidence.spans.sort_unstable_by_key(|span| (span.addr, span.from));
        evidence.faults.sort_by_key(|fault| fault.start);
        let calls = evidence.events.iter().map(|event| event.call);
        evidence.origin = calls.min().ok_or(Error::NoOperations)?;
        Ok(evidence)
    }

    /// The operations, block by block.
    pub(crate) fn blocks(&self) -> impl Iterator<Item = &[Event]> {
        self.events.chunk_by(|a, b| a.block == b.block)
    }

    /// Each fault, and when the next began.
    pub(crate) fn faults_and_next(&self) -> impl Iterator<Item = (&Fault, Time)> {
        let starts = self.faults.iter().skip(1).map(|fault| fault.start);
        self.faults.iter().zip(starts.chain([Time::NEVER]))
    }

    pub(crate) fn excuses(&self, fault: &Fault, event: &Event) -> bool {
        let shard = self.addr(event.block).shard(self.subject.shards as usize);
        fault.excused.covers(&self.nodes[event.node as usize], shard, &event.outcome)
    }

    /// Until when a copy could answer a read. A deposed primary's cannot once every node refuses it.
    pub(crate) fn answers_until(&self, span: &Span) -> Time {
        let is_ram = matches!(self.holders[span.holder as usize], Owner::Server(_));
        let heeded = self.heeded.get(&span.lease).filter(|_| is_ram);
        heeded.map_or(span.until, |&heeded| heeded.min(span.until))
    }

    /// The processes that may have held copies, and whose logs are not here.
    pub(crate) fn unlogged(&self) -> Vec<String> {
        let servers = self.primaries.iter().map(|&member| Owner::Server(member));
        let servers = servers.filter(|it| !self.holders.contains(it)).map(describe_holder);
        let nodes = self.short_of_nodes.iter().map(|dir| format!("a node in {}", dir.display()));
        servers.chain(nodes).collect()
    }

    pub(crate) fn addr(&self, block: u32) -> BlockAddr {
        BlockAddr::new(self.subject.volume, block.into())
    }

    /// Seconds into the run.
    pub fn seconds(&self, time: Time) -> f64 {
        (time - self.origin).as_secs_f64()
    }

    pub(crate) fn describe(&self, event: &Event) -> String {
        let (call, done) = (self.seconds(event.call), self.seconds(event.done));
        let (node, outcome) = (&self.nodes[event.node as usize], event.outcome);
        format!("{call:.6}..{done:.6} s, block {}: {node} {outcome}", event.block)
    }

    pub(crate) fn describe_span(&self, span: &Span) -> String {
        let (from, until) = (self.seconds(span.from), self.seconds(span.until));
        let holder = describe_holder(self.holders[span.holder as usize]);
        let Span { addr, version, token, .. } = span;
        format!("{from:.6}..{until:.6} s, {addr:?}: {holder} held {version} as copy {token}")
    }

    fn add_records(&mut self, host: Host, clock: &Clock) {
        let bounds = |&(call, done): &(_, _)| (clock.earliest(call), clock.latest(done));
        self.lives.extend(host.records.iter().map(|record| Life {
            writer: record.header.writer,
            started: clock.earliest(record.header.started),
            died: host.death_of(record).map(|at| clock.latest(at)),
            settles: record.settles.iter().map(bounds).collect(),
        }));
        self.made_from.extend(host.made_from);
        for Record { header, events, finished, .. } in host.records {
            let node = self.nodes.len() as u32;
            self.events.extend(events.into_iter().map(|event| Event {
                call: clock.earliest(event.call),
                done: clock.latest(event.done),
                node,
                ..event
            }));
            if !finished && header.subject.is_some() {
                self.cut_off.insert(header.writer);
            }
            self.nodes.push(header.name);
        }
        self.faults.extend(host.faults.into_iter().map(|fault| Fault {
            start: clock.latest(fault.start),
            end: clock.latest(fault.end),
            ..fault
        }));
    }

    fn add_copies(&mut self, host: &Host, clock: &Clock) -> Result<(), Error> {
        let logs = copy_log::read_dir(&host.dir).map_err(Error::io(&host.dir))?;
        let nodes = host.records.iter().filter(|record| record.header.subject.is_some());
        if logs.iter().filter(|log| matches!(log.owner, Owner::Node(_))).count() < nodes.count() {
            self.short_of_nodes.push(host.dir.clone());
        }
        for log in logs {
            self.primaries.extend(log.events.iter().filter_map(|(_, event)| match event {
                CopyEvent::Accepts(_, _, primary) => *primary,
                _ => None,
            }));
            // Process ids are reused, so only a kill that follows the log's start is its own.
            let began = log.events.first().map_or(Time::ZERO, |&(time, _)| time);
            let kills = host.kills.iter().filter(|&&(pid, at)| pid == log.pid && at >= began);
            let killed = kills.map(|&(_, at)| at).min();
            // Nobody records a power cut. Its victim refuses no term, but hears no more answers.
            let last_sign = log.events.last().map(|&(time, _)| time);
            let died = last_sign.filter(|&time| host.died(log.pid, time));
            let gone = killed.or(died).unwrap_or(Time::NEVER);
            let killed = killed.unwrap_or(Time::NEVER);
            for (primary, until) in one_copy::accepted_terms(&log.events, gone) {
                let until = if until == Time::NEVER { until } else { clock.earliest(until) };
                let heeded = self.heeded.entry(primary).or_default();
                *heeded = until.max(*heeded);
            }
            let spans = one_copy::spans(log.events, self.holders.len() as u32, killed);
            self.spans.extend(spans.into_iter().filter_map(|span| span.certain(clock)));
            self.holders.push(log.owner);
        }
        Ok(())
    }
}

fn describe_holder(holder: Owner) -> String {
    match holder {
        Owner::Server(member) => format!("server {} ({})", member.server, member.incarnation),
        Owner::Node(node) => format!("node {node}"),
    }
}
