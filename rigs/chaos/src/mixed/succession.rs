//! Writers end with many writes in flight, and others take their blocks over at once.

use std::env;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onecopy_check::values::{Final, Outcome, Register};
use onecopy_client::{Options, Placement, Request, Volume};
use onecopy_os::clock::now;
use onecopy_wire::{BLOCK_SIZE, Time};
use rand::{random_bool, random_range};
use rustix::process::{Pid, Signal, kill_process};

use super::callers::{
    Caller, INHERITED, VOLUME, block, bytes_of, kind_of, new_values, open, open_with,
};
use super::nbd::Nbd;
use super::{Call, MixedLoad};
use crate::cli::within_a_minute;
use crate::network::Network;
use crate::party::GATEWAYS;
use crate::party::Party::{self, Doomed, Gateway, Heir};
use crate::stage::Stage;

/// In place of a doomed writer's first value.
const DISCARDS: u64 = 0;
/// The gateway whose clients hang up. No fault aims at it.
const ABANDONED: Party = Gateway(GATEWAYS);

fn numbers() -> Vec<u64> {
    INHERITED.step_by(4).collect()
}

/// The process of a doomed writer. Its input gives it the first value to write.
pub fn write_until_killed(file: &Path) -> Result<()> {
    let (volume, numbers) = (open(file)?, numbers());
    let mut queue = volume.client().queue(numbers.len())?;
    volume.batch(numbers.iter().map(|&number| Request::Scan(number)));
    println!("ready");
    let first: u64 = io::stdin().lines().next().context("its parent has ended")??.parse()?;
    let placement = if random_bool(0.3) { Placement::Keep } else { Placement::Evict };
    for (&number, value) in numbers.iter().zip(first..) {
        let bytes = bytes_of(block(number), value);
        let write = Request::Write(number, &bytes, placement.into());
        let request = if first == DISCARDS { Request::Discard(number) } else { write };
        queue.submit(&volume, value, request)?;
    }
    queue.flush();
    println!("sent");
    while let Some(completion) = queue.wait(Duration::from_secs(10)) {
        if completion.result.is_ok() {
            println!("{}", completion.tag);
        }
    }
    io::stdin().lines().for_each(drop);
    Ok(())
}

struct Succession {
    network: Network,
    doomed_file: PathBuf,
    heir_file: PathBuf,
    gateways: [(Party, PathBuf); 2],
    abandoned: Pid,
    standby: Volume,
    impatient: Volume,
    held_until: Time,
}

/// Adds one succession after another to the load. `socket` is that of gateway 0.
pub fn start(load: &mut MixedLoad, stage: &mut Stage, socket: &Path) -> Result<()> {
    let [doomed_file, heir_file] = [Doomed, Heir].map(|node| stage.network.view_of(node));
    let impatient = Options { timeout: Duration::from_millis(100), cache: 0, ..Options::default() };
    let mut succession = Succession {
        network: stage.network.clone(),
        gateways: [(ABANDONED, stage.start_gateway(GATEWAYS)?), (Gateway(0), socket.into())],
        abandoned: stage.pid(ABANDONED).expect("it has just started"),
        standby: open_with(&heir_file, VOLUME, Options::default())?,
        impatient: open_with(&doomed_file, VOLUME, impatient)?,
        held_until: Time::ZERO,
        doomed_file,
        heir_file,
    };
    // So that only a discard makes them zeros.
    succession.overwrite(&mut stage.caller)?;
    load.repeat(Heir, move |caller| caller.attempt(|it| succession.run(it)));
    Ok(())
}

impl Succession {
    fn run(&mut self, caller: &mut Caller) -> Result<()> {
        caller.node = Doomed;
        let (ending, writes) = (random_range(0..9), random_bool(0.5));
        match ending {
            0 | 1 => self.give_up(caller),
            2 | 3 => self.hang_up(caller)?,
            4 => drop(self.kill_writer(DISCARDS)?),
            5 => self.hang_up_trimming()?,
            _ => self.die(caller)?,
        }
        let is_own_heir = ending == 0;
        match random_range(0..6) {
            // The discards and trims are not in the record, so nobody may see them.
            _ if matches!(ending, 4 | 5) => self.overwrite(caller)?,
            _ if is_own_heir => take_over(caller, &self.impatient, writes, now()),
            0 => self.start_anew(caller, writes),
            1 | 2 => self.connect_anew(caller, writes),
            3 => return self.discard(caller),
            _ => self.stand_by(caller, writes),
        }
        self.read_at_last(caller);
        Ok(())
    }

    fn read_at_last(&self, caller: &mut Caller) {
        sleep(self.held_until - now() + Duration::from_millis(100));
        caller.node = Heir;
        caller.read_batch(&self.standby, &numbers());
    }

    /// Mostly the network is slow. Otherwise only the servers are, if a fault has stalled them.
    fn hold(&mut self, party: Party) {
        let millis = if random_bool(0.7) { random_range(50..500) } else { 0 };
        self.held_until = now() + Duration::from_millis(millis);
        self.network.hold(party, self.held_until);
    }

    fn give_up(&mut self, caller: &mut Caller) {
        caller.read_batch(&self.impatient, &numbers());
        self.hold(Doomed);
        caller.write_batch(&self.impatient, &numbers());
    }

    fn hang_up(&mut self, caller: &mut Caller) -> Result<()> {
        let mut nbd = Nbd::connect(&self.gateways[0].1)?;
        self.hold(ABANDONED);
        let (start, values) = (now(), new_values(numbers().len() as u64));
        for (register, value) in numbers().into_iter().map(block).zip(values.clone()) {
            nbd.post(register, &bytes_of(register, value))?;
        }
        self.close(nbd)?;
        record_writes(caller, start, values.map(Outcome::MayHaveWritten));
        Ok(())
    }

    /// The gateway does these in several steps: it reads each block, and then patches or discards it.
    fn hang_up_trimming(&mut self) -> Result<()> {
        let mut nbd = Nbd::connect(&self.gateways[0].1)?;
        self.hold(ABANDONED);
        for register in numbers().into_iter().map(block) {
            nbd.post_trim(Register { length: [512, BLOCK_SIZE][random_range(0..2)], ..register })?;
        }
        self.close(nbd)
    }

    fn close(&self, nbd: Nbd) -> Result<()> {
        if random_bool(0.5) {
            // The gateway wakes to find requests in the socket of a client that is gone.
            let (gateway, until) = (self.abandoned, self.held_until);
            kill_process(gateway, Signal::STOP)?;
            thread::spawn(move || {
                sleep(until - now());
                kill_process(gateway, Signal::CONT).ok();
            });
        }
        sleep(Duration::from_millis(random_range(0..10)));
        Ok(nbd.hang_up()?)
    }

    fn die(&mut self, caller: &mut Caller) -> Result<()> {
        let (start, values) = (now(), new_values(numbers().len() as u64));
        let Some(acknowledged) = self.kill_writer(values.start)? else { return Ok(()) };
        let outcome = |value| match acknowledged.contains(&value) {
            true => Outcome::Wrote(value),
            false => Outcome::MayHaveWritten(value),
        };
        record_writes(caller, start, values.map(outcome));
        Ok(())
    }

    /// Gives the values that were acknowledged to it, or nothing if it could not connect.
    fn kill_writer(&mut self, first_value: u64) -> Result<Option<Vec<u64>>> {
        let mut command = Command::new(env::current_exe()?);
        command.args(["chaos", "doomed-writer"]).arg(&self.doomed_file);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut writer = command.spawn()?;
        let mut lines = BufReader::new(writer.stdout.take().expect("it is piped"))
            .lines()
            .map_while(Result::ok);
        if !lines.any(|line| line == "ready") {
            writer.wait()?;
            return Ok(None);
        }
        sleep(Duration::from_millis(random_range(0..100)));
        self.hold(Doomed);
        writeln!(writer.stdin.as_mut().expect("it is piped"), "{first_value}")?;
        ensure!(lines.any(|line| line == "sent"), "a doomed writer sent nothing");
        sleep(Duration::from_millis(random_range(0..10)));
        writer.kill().and_then(|()| writer.wait())?;
        Ok(Some(lines.filter_map(|line| line.parse().ok()).collect()))
    }

    fn overwrite(&self, caller: &mut Caller) -> Result<()> {
        caller.node = Heir;
        let is_written = within_a_minute(|| {
            let first = caller.record.calls.len();
            caller.write_batch(&self.standby, &numbers());
            !caller.record.calls[first..].iter().any(|call| call.outcome.is_error())
        });
        ensure!(is_written, "the standby cannot write");
        Ok(())
    }

    /// Each discard is recorded as the write of a value, for which zeros stand until the overwrite.
    fn discard(&self, caller: &mut Caller) -> Result<()> {
        caller.node = Heir;
        let (start, values) = (now(), new_values(numbers().len() as u64));
        let results = self.standby.batch(numbers().into_iter().map(Request::Discard));
        record_writes(
            caller,
            start,
            values.clone().zip(results).map(|(it, result)| kind_of(result)(it)),
        );
        let first = caller.record.calls.len();
        self.read_at_last(caller);
        for (read, value) in caller.record.calls[first..].iter_mut().zip(values) {
            if read.outcome == Outcome::Read(0) {
                read.outcome = Outcome::Read(value);
            }
        }
        self.overwrite(caller)
    }

    /// A restarted program.
    fn start_anew(&self, caller: &mut Caller, writes: bool) {
        caller.node = Heir;
        let start = now();
        // It needs the coordinators, which a fault may have taken.
        if let Ok(volume) = open_with(&self.heir_file, VOLUME, Options::default()) {
            take_over(caller, &volume, writes, start);
        }
    }

    /// A new NBD connection, to the same gateway or another.
    fn connect_anew(&self, caller: &mut Caller, writes: bool) {
        let (gateway, socket) = &self.gateways[random_range(0..2)];
        let (start, first) = (now(), caller.record.calls.len());
        let mut nbd = Nbd::connect(socket).ok();
        caller.node = *gateway;
        for number in numbers().into_iter().rev().step_by(4) {
            for _ in 0..if writes { 1 } else { 2 } {
                if nbd.is_some() {
                    caller.ask_nbd(socket, &mut nbd, block(number), writes);
                }
            }
        }
        record_finals(caller, first, start);
    }

    fn stand_by(&self, caller: &mut Caller, writes: bool) {
        caller.node = Heir;
        if writes {
            return caller.write_batch(&self.standby, &numbers());
        }
        let (start, settled, end) = (now(), self.standby.settle(), now());
        let registers = numbers().into_iter().map(block);
        match settled {
            Ok(()) => caller.record.finals.extend(registers.map(|register| Final {
                register,
                start,
                end,
                only_for: None,
            })),
            Err(_) => caller.record.calls.extend(registers.take(1).map(|register| Call {
                node: Heir,
                register,
                start,
                end,
                outcome: Outcome::ReadFailed,
            })),
        }
        caller.read_batch(&self.standby, &numbers());
    }
}

/// For a node whose reads need no `settle` to be final for the writes that ended before `start`.
fn take_over(caller: &mut Caller, volume: &Volume, writes: bool, start: Time) {
    if writes {
        return caller.write_batch(volume, &numbers());
    }
    let first = caller.record.calls.len();
    (0..2).for_each(|_| caller.read_batch(volume, &numbers()));
    record_finals(caller, first, start);
}

fn record_finals(caller: &mut Caller, first_call: usize, start: Time) {
    let calls = caller.record.calls[first_call..].iter();
    let reads = calls.filter(|call| matches!(call.outcome, Outcome::Read(_)));
    caller.record.finals.extend(reads.map(|it| Final {
        register: it.register,
        start,
        end: it.end,
        only_for: None,
    }));
}

fn record_writes(caller: &mut Caller, start: Time, outcomes: impl Iterator<Item = Outcome>) {
    let end = now();
    for (register, outcome) in numbers().into_iter().map(block).zip(outcomes) {
        caller.record.calls.push(Call { node: caller.node, register, start, end, outcome });
    }
}
