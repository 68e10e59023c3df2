//! Writers end with many writes in flight, and others take their blocks over at once.

use std::env;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{self, Command, Stdio};
use std::thread::{self, sleep};
use std::time::Duration;

use onecopy_client::{Client, ClusterFile, Options, Placement, Request, Volume};
use rand::{random_bool, random_range};

use crate::callers::{Caller, INHERITED, VOLUME, block, bytes_of, new_values, open, open_with};
use crate::judge::{Call, Outcome, now};
use crate::late::Final;
use crate::load::Load;
use crate::nbd::Nbd;
use crate::rig::Process::{self, Doomed, Gateway, Heir};
use crate::rig::{GATEWAYS, Rig};
use crate::switch::Switch;

const WRITER: &str = "PROMISES_DOOMED_WRITER";
/// The gateway whose clients hang up. No fault aims at it.
const ABANDONED: Process = Gateway(GATEWAYS);

fn numbers() -> Vec<u64> {
    INHERITED.step_by(4).collect()
}

/// Call it first. In a doomed writer's process it never returns.
pub fn play_if_asked() {
    let Ok(file) = env::var(WRITER) else { return };
    let (volume, numbers) = (open(Path::new(&file)), numbers());
    let mut queue = volume.client().queue(numbers.len()).unwrap();
    volume.batch(numbers.iter().map(|&number| Request::Scan(number)));
    println!("\nready");
    let first: u64 = io::stdin().lines().next().unwrap().unwrap().parse().unwrap();
    let placement = if random_bool(0.3) { Placement::Keep } else { Placement::Evict };
    for (&number, value) in numbers.iter().zip(first..) {
        let bytes = bytes_of(block(number), value);
        queue.submit(&volume, value, Request::Write(number, &bytes, placement.into())).unwrap();
    }
    queue.flush();
    println!("sent");
    while let Some(completion) = queue.wait(Duration::from_secs(10)) {
        if completion.result.is_ok() {
            println!("{}", completion.tag);
        }
    }
    io::stdin().lines().for_each(drop);
    process::exit(0);
}

struct Succession {
    /// The test that calls [`play_if_asked`].
    test: String,
    switch: Switch,
    doomed_file: PathBuf,
    heir_file: PathBuf,
    gateways: [(Process, PathBuf); 2],
    standby: Volume,
    impatient: Volume,
    held_until: Duration,
}

/// Adds one succession after another to the load. `socket` is that of gateway 0.
pub fn start(load: &mut Load, rig: &mut Rig, socket: &Path) {
    let [doomed_file, heir_file] = [Doomed, Heir].map(|node| rig.file_of(node));
    let impatient = Options { timeout: Duration::from_millis(100), cache: 0, ..Options::default() };
    let mut succession = Succession {
        test: thread::current().name().unwrap().into(),
        switch: rig.switch.clone(),
        gateways: [(ABANDONED, rig.start_gateway(GATEWAYS)), (Gateway(0), socket.into())],
        standby: open_with(&heir_file, VOLUME, Options::default()),
        impatient: open_with(&doomed_file, VOLUME, impatient),
        held_until: Duration::ZERO,
        doomed_file,
        heir_file,
    };
    load.repeat(Heir, move |caller| succession.run(caller));
}

impl Succession {
    fn run(&mut self, caller: &mut Caller) {
        caller.node = Doomed;
        let ending = random_range(0..4);
        match ending {
            0 => self.give_up(caller),
            1 => self.hang_up(caller),
            _ => self.die(caller).unwrap_or_default(),
        }

        let (writes, start) = (random_bool(0.5), now());
        match random_range(0..4) {
            _ if ending == 0 && random_bool(0.3) => {
                take_over(caller, &self.impatient, writes, start)
            }
            0 => self.start_anew(caller, writes),
            1 => self.connect_anew(caller, writes),
            _ => self.stand_by(caller, writes),
        }

        sleep(self.held_until.saturating_sub(now()) + Duration::from_millis(100));
        caller.node = Heir;
        caller.read_batch(&self.standby, &numbers());
    }

    /// Mostly the network is slow. Otherwise only the servers are, if a fault has stalled them.
    fn hold(&mut self, process: Process) {
        let millis = if random_bool(0.7) { random_range(50..500) } else { 0 };
        self.held_until = now() + Duration::from_millis(millis);
        self.switch.hold(process, self.held_until);
    }

    fn give_up(&mut self, caller: &mut Caller) {
        caller.read_batch(&self.impatient, &numbers());
        self.hold(Doomed);
        caller.write_batch(&self.impatient, &numbers());
    }

    fn hang_up(&mut self, caller: &mut Caller) {
        let mut nbd = Nbd::connect(&self.gateways[0].1).unwrap();
        self.hold(ABANDONED);
        let (start, values) = (now(), new_values(numbers().len() as u64));
        for (register, value) in numbers().into_iter().map(block).zip(values.clone()) {
            nbd.post(register, &bytes_of(register, value)).unwrap();
        }
        sleep(Duration::from_millis(random_range(0..10)));
        drop(nbd);
        record_writes(caller, start, values.map(Outcome::MayHaveWritten));
    }

    /// Gives nothing if the writer could not connect.
    fn die(&mut self, caller: &mut Caller) -> Option<()> {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", &self.test, "--nocapture"]).env(WRITER, &self.doomed_file);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut writer = command.spawn().unwrap();
        let mut lines = BufReader::new(writer.stdout.take().unwrap()).lines().map_while(Result::ok);
        if !lines.any(|line| line == "ready") {
            return writer.wait().map(drop).ok();
        }
        sleep(Duration::from_millis(random_range(0..100)));
        self.hold(Doomed);
        let (start, values) = (now(), new_values(numbers().len() as u64));
        writeln!(writer.stdin.as_mut().unwrap(), "{}", values.start).unwrap();
        assert!(lines.any(|line| line == "sent"));
        sleep(Duration::from_millis(random_range(0..10)));
        writer.kill().and_then(|()| writer.wait()).unwrap();

        let acknowledged = Vec::from_iter(lines.filter_map(|line| line.parse::<u64>().ok()));
        let outcome = |value| match acknowledged.contains(&value) {
            true => Outcome::Wrote(value),
            false => Outcome::MayHaveWritten(value),
        };
        record_writes(caller, start, values.map(outcome));
        Some(())
    }

    /// A restarted program.
    fn start_anew(&self, caller: &mut Caller, writes: bool) {
        caller.node = Heir;
        let (start, file) = (now(), ClusterFile::load(&self.heir_file).unwrap());
        // It needs the coordinators, which a fault may have taken.
        if let Ok(volume) =
            Client::connect(&file, Options::default()).and_then(|it| it.volume(VOLUME))
        {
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
fn take_over(caller: &mut Caller, volume: &Volume, writes: bool, start: Duration) {
    if writes {
        return caller.write_batch(volume, &numbers());
    }
    let first = caller.record.calls.len();
    (0..2).for_each(|_| caller.read_batch(volume, &numbers()));
    record_finals(caller, first, start);
}

fn record_finals(caller: &mut Caller, first_call: usize, start: Duration) {
    let calls = caller.record.calls[first_call..].iter();
    let reads = calls.filter(|call| matches!(call.outcome, Outcome::Read(_)));
    caller.record.finals.extend(reads.map(|it| Final {
        register: it.register,
        start,
        end: it.end,
    }));
}

fn record_writes(caller: &mut Caller, start: Duration, outcomes: impl Iterator<Item = Outcome>) {
    let end = now();
    for (register, outcome) in numbers().into_iter().map(block).zip(outcomes) {
        caller.record.calls.push(Call { node: Doomed, register, start, end, outcome });
    }
}
