//! A server's machine: its disk, the timing of that, and the process that runs on it.

use std::time::Duration;

use onecopy_map_rules::runs::Run;
use onecopy_protocol::guard::Guard;
use onecopy_server_rules::disk::{RecordId, Synced};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, Incarnation, Member, ServerId, Time};

use super::disk::SimDisk;
use super::image::Image;
use super::network::{End, Packet};
use super::process::ServerProcess;
use crate::check::Verdict;
use crate::coverage::Path;
use crate::timeline::{Host, Input, LaneInput};
use crate::world::World;

const SLOW: Duration = Duration::from_millis(900);
/// How long the store puts off a seal that nobody waits for.
const LAZY_SEAL: Duration = Duration::from_millis(10);

pub struct ServerHost {
    id: ServerId,
    host: Host,
    /// What its own cluster file calls it.
    address: String,
    pub process: Option<ServerProcess>,
    /// How many lanes its next process has, if that is not left to chance.
    pub next_lanes: Option<usize>,
    pub disk: SimDisk,
    /// The runs that have used this very disk.
    pub disk_users: Vec<Incarnation>,
    /// Its directory has never had a map, so it could not tell coordinators from a backup.
    pub is_blank: bool,
    /// An older state of the disk, to put back later.
    pub backup: Image,
    pub is_leaving: bool,
    /// Its disk ends with its process.
    pub is_fileless: bool,
    pub reads_stall: bool,
    pub syncs_stall: bool,
    /// It syncs one record at a time, slowly.
    pub is_slow: bool,
    /// What each sync and seal takes beyond its usual time.
    pub sync_lag: Duration,
    /// It does one read at a time, each in this time.
    pub serial_reads: Option<Duration>,
    /// What the disk would have finished, but for a stall.
    stalled: Vec<Input>,
    /// The last record whose seal the lanes have been told of, or are about to be.
    sealing: RecordId,
    seals_unasked_at: Time,
}

impl ServerHost {
    pub fn new(index: usize) -> Self {
        Self {
            id: ServerId(index as u32),
            host: Host::Server(index),
            address: index.to_string(),
            process: None,
            next_lanes: None,
            disk: SimDisk::default(),
            disk_users: Vec::new(),
            is_blank: true,
            backup: Image::default(),
            is_leaving: false,
            is_fileless: false,
            reads_stall: false,
            syncs_stall: false,
            is_slow: false,
            sync_lag: Duration::ZERO,
            serial_reads: None,
            stalled: Vec::new(),
            sealing: RecordId::default(),
            seals_unasked_at: Time::ZERO,
        }
    }

    pub fn member(&self) -> Option<Member> {
        self.process.as_ref().map(|it| it.shared.me)
    }

    pub fn id(&self) -> ServerId {
        self.id
    }

    pub fn run(&self) -> Run {
        self.process.as_ref().expect("it runs").run()
    }

    /// The same server on the spare machine, with what is durable on this one's disk.
    pub fn clone_disk(&self, has_same_address: bool) -> Self {
        let address = if has_same_address { self.address.clone() } else { "elsewhere".into() };
        let disk = SimDisk::holding(self.disk.durable.clone());
        Self {
            host: Host::Clone,
            address,
            disk,
            next_lanes: self.next_lanes,
            ..Self::new(self.id.0 as usize)
        }
    }

    /// Goes on running on `host`, where every connection that it had is reset.
    pub fn resume_on(&mut self, world: &mut World, host: Host) {
        (self.host, self.sealing) = (host, RecordId::default());
        self.disk.in_flight.clear();
        if let Some(process) = &mut self.process {
            process.resume_on(world, &mut self.disk, host);
        }
    }

    pub fn start(&mut self, world: &mut World) {
        let me = Member { server: self.id, incarnation: Incarnation(world.dice.any()) };
        let count = match (self.next_lanes, world.config.most_lanes) {
            (Some(count), _) | (None, count @ 1) => count,
            (None, most) => 1 + world.dice.below(most),
        };
        self.is_blank = false;
        // No stop here leaves the note that the store was closed.
        let image = &mut self.disk.durable;
        image.needs_rereading |= !image.cells().is_empty() && Guard::OldDiskIsReread.holds();
        self.disk.favoured = world.config.has_flash_cache.then(Vec::new);
        self.disk.may_hold_snapshots = world.config.volume_blocks <= Snapshot::MAX_BLOCKS;
        let since = Some(world.timeline.now().0);
        let run = Run { since, ..Run::starting(me, self.address.clone()) };
        self.process = Some(ServerProcess::start(world, &mut self.disk, (self.host, run), count));
        world.release_map(self.host);
        self.disk_users.push(me.incarnation);
    }

    pub fn leave(&mut self, world: &mut World) {
        self.is_leaving = self.process.is_some();
        self.tell_lanes(world, &LaneInput::Leave);
    }

    pub fn lose_files(&mut self, world: &mut World) {
        self.is_fileless = self.process.is_some();
        self.tell_lanes(world, &LaneInput::Evacuate);
    }

    pub fn jump_clock(&mut self, world: &mut World) {
        self.process.iter_mut().for_each(|it| it.jump_clock(world, &mut self.disk));
    }

    pub fn has_left(&self, world: &World) -> bool {
        self.process.as_ref().is_some_and(|it| it.has_left(world))
    }

    /// Loses the process, and any tail of what it had not synced.
    pub fn stop(&mut self, world: &mut World) {
        (self.process, self.is_leaving) = (None, false);
        self.stalled.clear();
        self.sealing = RecordId::default();
        self.disk.crash(world.dice.below(self.disk.unsynced() + 1));
    }

    pub fn replace_disk(&mut self, image: Image) {
        self.disk = SimDisk::holding(image);
        self.disk_users.clear();
    }

    /// Ends the stalls. What they held back finishes in the order in which it began.
    pub fn resume_disk(&mut self, world: &mut World) {
        (self.reads_stall, self.syncs_stall, self.is_slow) = (false, false, false);
        for input in self.stalled.drain(..) {
            world.wake(self.host, Duration::ZERO, input);
        }
    }

    pub fn light_callers(&self, now: Time) -> usize {
        self.process.as_ref().map_or(0, |it| it.light_callers(now))
    }

    pub fn ask(&mut self, world: &mut World, query: &Query) -> Option<Answer> {
        Some(self.process.as_mut()?.ask(world, &mut self.disk, query))
    }

    /// Returns the blocks that changed on the medium.
    pub fn on_input(&mut self, world: &mut World, input: Input) -> Vec<BlockAddr> {
        match input {
            Input::Synced(_) if self.syncs_stall => self.stalled.push(input),
            Input::Sealed(it) if self.syncs_stall && it > self.disk.synced().durable => {
                self.stalled.push(input)
            }
            Input::Lane(_, LaneInput::Loaded(_)) if self.reads_stall => self.stalled.push(input),
            Input::Synced(record_id) => return self.on_synced(world, record_id),
            Input::Sealed(record_id) => self.on_sealed(world, record_id),
            Input::Lane(lane, input) => {
                self.process.as_mut().expect("it runs").tell(world, &mut self.disk, lane, input);
                self.disk.spare = None;
            }
            Input::Map(_, update) => {
                self.process.as_mut().expect("it runs").shared.learn_ways(world, &update);
                self.tell_lanes(world, &LaneInput::Map(update));
            }
            Input::Gathered(it) => self.process.as_mut().expect("it runs").gather(world, it),
            Input::Probe => world.answer_probe(self.process.as_ref().expect("it runs").shared.host),
            Input::Promise(how, promise) => {
                let shared = &mut self.process.as_mut().expect("it runs").shared;
                shared.outbox.note_answer(world.clock(shared.host), how, &promise);
                self.tell_lanes(world, &LaneInput::Promise(promise));
            }
            Input::Tick => {
                if world.timeline.now() >= self.seals_unasked_at
                    && !self.syncs_stall
                    && self.disk.in_flight.is_empty()
                {
                    self.disk.finish_seal();
                }
                self.tell_lanes(world, &LaneInput::Tick);
            }
            Input::Call | Input::Retry(_) | Input::Updater(_) | Input::Alarm => {
                unreachable!("only nodes have callers")
            }
        }
        Vec::new()
    }

    fn on_synced(&mut self, world: &mut World, record_id: RecordId) -> Vec<BlockAddr> {
        world.trace(self.host, format_args!("synced {record_id:?}"));
        let Some(changed) = self.disk.end_commit(record_id) else {
            if world.config.reports_commits_early {
                let early = Synced { flushed: record_id, durable: record_id };
                self.tell_lanes(world, &LaneInput::Durable(early));
            }
            return Vec::new();
        };
        self.disk.read_back_flushed(&mut world.dice);
        self.seals_unasked_at =
            world.timeline.now() + LAZY_SEAL + world.config.seal_delay + self.sync_lag;
        if self.disk.awaited_seal > self.disk.synced().durable && world.config.seal_delay.is_zero()
        {
            self.disk.finish_seal();
        }
        self.sealing = self.disk.synced().durable;
        self.tell_lanes(world, &LaneInput::Durable(self.disk.synced()));
        changed
    }

    /// One that has been made unasked is reported at once.
    fn start_seal(&mut self, world: &mut World) {
        let Synced { flushed, durable } = self.disk.synced();
        if self.disk.awaited_seal > self.sealing && durable > self.sealing {
            self.sealing = durable;
            world.wake(self.host, Duration::ZERO, Input::Sealed(durable));
        } else if self.disk.awaited_seal > self.sealing && self.disk.in_flight.is_empty() {
            self.sealing = flushed;
            world.wake(self.host, world.config.seal_delay + self.sync_lag, Input::Sealed(flushed));
        }
    }

    /// Only a seal that was asked for is reported.
    fn on_sealed(&mut self, world: &mut World, record_id: RecordId) {
        self.disk.seal(record_id);
        if record_id == self.sealing {
            self.tell_lanes(world, &LaneInput::Durable(self.disk.synced()));
        }
    }

    pub fn on_packet(&mut self, world: &mut World, end: End, packet: Packet) {
        self.process.as_mut().expect("it runs").on_packet(world, &mut self.disk, end, packet);
    }

    pub fn answer_held_hellos(&mut self, world: &mut World) {
        self.process.iter_mut().for_each(|it| it.answer_held_hellos(world, &mut self.disk));
    }

    /// Starts the disk work that the last step asked for, and tells whether it misused the disk.
    pub fn start_disk_work(&mut self, world: &mut World) -> Verdict {
        for (lane, tag) in std::mem::take(&mut self.disk.new_reads) {
            let delay = world.dice.around(world.config.read_delay);
            let delay =
                self.disk.time_read(world.timeline.now(), (lane, tag), delay, self.serial_reads);
            world.wake(self.host, delay, Input::Lane(lane, LaneInput::Loaded(tag)));
        }
        while self.disk.in_flight.len() < world.config.commits_in_flight && self.disk.unsent() > 0 {
            let records = 1 + world.dice.most_of(self.disk.unsent() - 1);
            let delay = world.dice.around(world.config.sync_delay)
                + self.sync_lag
                + world.config.record_delay * records as u32;
            let (records, delay) = if self.is_slow { (1, SLOW) } else { (records, delay) };
            world.wake(self.host, delay, Input::Synced(self.disk.begin_commit(records, delay)));
        }
        self.start_seal(world);
        world.coverage.note(Path::FavouredBlock, std::mem::take(&mut self.disk.was_hinted));
        self.disk.verdict.take().unwrap_or(Ok(()))
    }

    fn tell_lanes(&mut self, world: &mut World, input: &LaneInput) {
        self.process.iter_mut().for_each(|it| it.tell_all(world, &mut self.disk, input));
    }
}
