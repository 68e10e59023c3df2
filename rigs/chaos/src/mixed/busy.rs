//! One node with many threads and queues: short deadlines, pipelined writes, updates, and readers
//! of runs that writers race. Its pages compress.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use onecopy_check::values::{Final, Outcome};
use onecopy_client::{Change, Options, Placement, ReadAhead, Request, Source, Volume};
use onecopy_os::clock::now;
use onecopy_wire::Time;
use rand::{random_bool, random_range};

use super::callers::{
    BLOCKS, COMPRESSIBLE, Caller, FIRST_WHOLE, VOLUME, block, bytes_of, decode, hot_block, kind_of,
    new_value, open_with, some_block,
};
use super::tally::{count, note_most};
use super::{Call, MixedLoad};
use crate::network::Network;
use crate::party::Party::{self, Doomed, Far, Heir, Library};

const DEPTH: u64 = 24;
const PLACEMENTS: [Placement; 4] =
    [Placement::Keep, Placement::Evict, Placement::Evict, Placement::Uncached];

pub fn start(load: &mut MixedLoad, network: &Network) -> Result<()> {
    let open = |node, read_ahead| {
        let options = Options { cache: 2 << 20, lanes: Some(8), read_ahead, ..Options::default() };
        open_with(&network.view_of(node), VOLUME, options)
    };
    // No fault aims at the rival.
    let (busy, rival) = (open(Library, None)?, open(Heir, Some(ReadAhead::Stage))?);
    note_most("lanes in the busy node", busy.client().lanes() as u64);
    let far = load.libraries[1].1.clone();
    let mut add = |node, volume: &Volume, threads, step: fn(&mut Caller, &Volume)| {
        for volume in vec![volume.clone(); threads] {
            load.repeat(node, move |it| step(it, &volume));
        }
    };
    add(Library, &busy, 4, Caller::use_library);
    add(Library, &busy, 3, |caller, volume| caller.attempt(|it| run_queue(it, volume)));
    add(Library, &busy, 3, update);
    add(Heir, &rival, 2, update);
    add(Far, &far, 1, update);
    for (node, volume, other) in [(Library, &busy, &rival), (Heir, &rival, &busy)] {
        let other_node = if node == Heir { Library } else { Heir };
        let cursor = Arc::new(AtomicU64::new(FIRST_WHOLE));
        let (reader, position) = (volume.clone(), cursor.clone());
        load.repeat(node, move |it| read_run(it, &reader, &position));
        for (node, writer) in [(node, volume.clone()), (other_node, other.clone())] {
            let cursor = cursor.clone();
            load.repeat(node, move |it| {
                write(it, &writer, (cursor.load(Relaxed) + random_range(1..24)).min(BLOCKS - 1));
                sleep(Duration::from_millis(5));
            });
        }
        let nodes = [(node, volume.clone()), (other_node, other.clone())];
        load.repeat(node, move |it| hurry(it, &nodes));
    }
    Ok(())
}

fn note(caller: &mut Caller, number: u64, start: Time, outcome: Outcome) -> Outcome {
    let (node, register) = (caller.node, block(number));
    caller.record.calls.push(Call { node, register, start, end: now(), outcome });
    outcome
}

fn write(caller: &mut Caller, volume: &Volume, number: u64) -> Outcome {
    let value = new_value() | COMPRESSIBLE;
    let (bytes, start) = (bytes_of(block(number), value), now());
    let result = volume.write_with(number, &bytes, PLACEMENTS[random_range(0..4)]);
    note(caller, number, start, kind_of(result)(value))
}

fn read_run(caller: &mut Caller, volume: &Volume, cursor: &AtomicU64) {
    let (first, scans) = (random_range(FIRST_WHOLE..BLOCKS - 200), random_bool(0.5));
    for number in first..first + random_range(20..200) {
        cursor.store(number, Relaxed);
        // So that what was read ahead has time to go stale.
        sleep(Duration::from_micros(if random_bool(0.03) { 20_000 } else { 50 }));
        let start = now();
        let page = if scans { volume.scan(number) } else { volume.read(number) };
        let is_ahead = page.as_ref().is_ok_and(|it| it.source() == Source::Ahead);
        let outcome = page.map_or(Outcome::ReadFailed, |it| decode(block(number), &it[..]));
        note(caller, number, start, outcome);
        count("reads in runs that had been read ahead", is_ahead.into());
    }
}

/// Gives a write too little time. Then its node reads the block, or either node overwrites it.
fn hurry(caller: &mut Caller, nodes: &[(Party, Volume); 2]) {
    let (number, limit) = (some_block(), Duration::from_micros(1 << random_range(5..16)));
    let ((node, volume), start) = (&nodes[0], now());
    caller.node = Doomed;
    let outcome = write(caller, &volume.with_timeout(limit), number);
    note_most(
        "ms that a call ran past its deadline",
        (now() - start).saturating_sub(limit).as_millis() as u64,
    );
    note_writer(caller, *node, outcome);
    count("short writes of unknown outcome", matches!(outcome, Outcome::MayHaveWritten(_)).into());
    let writer = &nodes[random_range(0..2)];
    if random_bool(0.6) {
        caller.node = writer.0;
        write(caller, &writer.1, number);
    } else {
        read_finally(caller, &nodes[0], number);
    }
    for node in nodes {
        sleep(Duration::from_millis(random_range(0..10)));
        read_finally(caller, node, number);
    }
}

/// A node's read is final for every write of the block that this node has given up.
fn read_finally(caller: &mut Caller, (node, volume): &(Party, Volume), number: u64) {
    let (register, only_for, start) = (block(number), Some(*node), now());
    caller.node = *node;
    if caller.read_block(volume, number).is_some() {
        caller.record.finals.push(Final { register, start, end: now(), only_for });
    }
}

/// A hurried call is recorded as the doomed node's, since it may fail.
fn note_writer(caller: &mut Caller, node: Party, outcome: Outcome) {
    if let Outcome::MayHaveWritten(value) = outcome {
        caller.record.given_up_by.insert(value, node);
    }
}

/// Submits calls on a few blocks without waiting. Each block's versions must follow their order.
fn run_queue(caller: &mut Caller, volume: &Volume) -> Result<()> {
    let mut queue = volume.client().queue(DEPTH as usize)?;
    let (numbers, mut calls) = ([(); 4].map(|()| some_block()), Vec::new());
    let mut earlier = HashMap::<u64, Vec<u64>>::new();
    for tag in 0..DEPTH {
        let (number, value) = (numbers[random_range(0..4)], new_value() | COMPRESSIBLE);
        let (bytes, writes) = (bytes_of(block(number), value), random_bool(0.6));
        let request = Request::Write(number, &bytes, PLACEMENTS[random_range(0..4)].into());
        calls.push((number, writes.then_some(value), now(), None));
        queue.submit(volume, tag, if writes { request } else { Request::Read(number) })?;
        if writes {
            let earlier = earlier.entry(number).or_default();
            count("writes queued behind another of their block", (!earlier.is_empty()).into());
            caller.record.forerunners.insert(value, earlier.clone());
            earlier.push(value);
        }
        if random_bool(0.2) {
            queue.flush();
        }
    }
    for _ in 0..DEPTH {
        let done = queue.wait(Duration::from_secs(40)).context("a request has no completion")?;
        let (number, value, start, version) = &mut calls[done.tag as usize];
        let page = done.result.as_ref().ok().and_then(|it| it.clone().into_page());
        // A hit need not wait for the writes before it.
        let is_hit =
            page.as_ref().is_some_and(|it| matches!(it.source(), Source::Local | Source::Ahead));
        *version = done.result.as_ref().ok().filter(|_| !is_hit).map(|it| it.version());
        let read = || page.map_or(Outcome::ReadFailed, |it| decode(block(*number), &it[..]));
        let outcome = value.map_or_else(read, kind_of(done.result));
        note(caller, *number, *start, outcome);
    }
    let mut latest = HashMap::new();
    for &(number, value, _, version) in calls.iter().filter(|it| it.3.is_some()) {
        let before = latest.insert(number, version).flatten();
        let is_in_order = before < version || (before == version && value.is_none());
        caller.record.broken.extend((!is_in_order).then(|| format!("out of order: {calls:?}")));
    }
    sleep(Duration::from_millis(20));
    Ok(())
}

/// Each run of the function writes its own value. Only the last may commit, and only straight
/// after the value that it saw, so an update that is lost or doubled shows in the block's history.
fn update(caller: &mut Caller, volume: &Volume) {
    let number = if random_bool(0.6) { FIRST_WHOLE + 1 } else { hot_block() };
    let (declines, is_short, node) = (random_bool(0.1), random_bool(0.1), caller.node);
    let limit = if is_short { random_range(100..20_000) } else { 30_000_000 };
    let (start, mut runs) = (now(), Vec::new());
    let result = volume.with_timeout(Duration::from_micros(limit)).update(number, |bytes| {
        let (seen, value) = (decode(block(number), bytes), new_value() | COMPRESSIBLE);
        runs.push((now(), seen, value));
        sleep(Duration::from_millis(if random_bool(0.002) { 120 } else { 0 }));
        bytes.copy_from_slice(&bytes_of(block(number), value));
        if declines { Change::Decline(()) } else { Change::Write(()) }
    });
    caller.node = if is_short { Doomed } else { node };
    count("update functions that ran again", runs.len().saturating_sub(1) as u64);
    match (runs.pop(), result) {
        (Some((_, seen, _)), Ok(_)) if declines => _ = note(caller, number, start, seen),
        (Some((ran, seen, value)), Ok(_)) => {
            note(caller, number, start, seen);
            note(caller, number, ran, Outcome::Wrote(value));
            if let Outcome::Read(old) = seen {
                caller.record.swaps.insert(value, old);
            }
            count("updates", 1);
        }
        (run, result) => {
            let value = run.map_or_else(new_value, |it| it.2);
            let outcome = note(caller, number, start, kind_of(result)(value));
            note_writer(caller, node, outcome);
        }
    }
    caller.node = node;
    sleep(Duration::from_micros(random_range(0..4000)));
}
