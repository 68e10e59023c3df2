//! What can go wrong, and what operators do about it.

use std::time::Duration;

use onecopy_map_rules::{Action, NewServer, VolumeEdit};
use onecopy_protocol::timing::TICK;
use onecopy_server_rules::Lies;
use onecopy_wire::map::Share;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, Member, ServerId, ShardId};

use crate::Sim;
use crate::check::Verdict;
use crate::damage::{Unreliability, Wear};
use crate::dice::ms;
use crate::model::card::Card;
use crate::model::coordinators::volume_action;
use crate::model::image::{Harm, Image};
use crate::model::witnesses::{Ailment, WITNESSES};
use crate::timeline::{Event, Host, Input};

/// A fault, or the end of one. One that does not apply just now does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Kills the process, as a failed sync also does. Its connections are closed or reset. The coordinators
    /// lose their majority, and one of them runs on.
    Crash(Host),
    /// Stops the machine without a word. Any tail of its unsynced writes is lost. The coordinators all
    /// stop, and so begin a new epoch when they start.
    PowerCut(Host),
    /// The coordinators have no leader until they are started. A majority still answers notes.
    LoseLeader,
    /// Something goes wrong with one of the three coordinators. The first that votes is the leader.
    Afflict(usize, Ailment),
    /// Ends that.
    Cure(usize),
    /// Shuts a node down cleanly.
    Close(usize),
    /// Asks a server to stop. It does once it has handed its shards over.
    Leave(usize),
    /// An operator empties a server.
    Drain(usize),
    /// An operator adds a server that was drained, or is being.
    Add(usize),
    /// An operator drains the first server and adds the second, in one step.
    Replace(usize, usize),
    /// Starts the process, once it can reach the coordinators.
    Start(Host),
    /// Pauses the process. Its clock runs on.
    Freeze(Host),
    /// Ends a pause.
    Thaw(Host),
    /// Ends a pause of the whole machine, in which its clock stood still. Its wall clock jumps.
    ThawBehind(Host),
    /// Pauses one lane of a server. Its number is counted round the lanes that there are.
    PauseLane(usize, usize),
    /// The lanes of a server get no report from each other.
    MuteLanes(usize),
    /// Ends both.
    ResumeLanes(usize),
    /// A server has this many lanes from its next start on.
    SetLanes(usize, usize),
    /// A server's failure detectors leave this many verdicts in a hundred to chance, for this many
    /// milliseconds each. So do its later processes.
    Lie(usize, u8, u64),
    /// A server takes its partners for failed, though they work.
    Distrust(usize),
    /// Holds back all that the first sends to the second.
    Cut(Host, Host),
    /// The same for large packets, and so for all that is behind one on its connection.
    CutLarge(Host, Host),
    /// Whatever the first sends to the second is answered by a reset, and never arrives.
    Refuse(Host, Host),
    /// A host accepts no new connection, until it rejoins.
    CloseGate(Host),
    /// Cuts every path to and from a host.
    Isolate(Host),
    /// Ends every cut to and from a host.
    Rejoin(Host),
    /// Holds back what a host sends on its present connections, and loses none of it if it dies.
    Detain(Host),
    /// Lets that through.
    Deliver(Host),
    /// The callers of a node's writes leave, and the node runs on.
    Abandon(usize),
    /// Resets one of a host's connections. The two ends learn of it at different times.
    Reset(Host),
    /// The second host sees its connections with the first end. The first hears no more on them.
    HangUp(Host, Host),
    /// One of a host's connections goes silent for good, in one direction or both.
    Silence(Host),
    /// A host hears nothing more on its present connections, and is still heard on them.
    Deafen(Host),
    /// Limits a host to this many bytes a second each way. `None` ends that, and the next three.
    Narrow(Host, Option<u32>),
    /// Limits a host to this many packets a second each way, or each coordinator to that many in all.
    LimitPackets(Host, u32),
    /// A host's link takes this many milliseconds longer each way.
    Delay(Host, u64),
    /// A host's link drops every packet that is as large as a block.
    DropLarge(Host),
    /// Ends all three, and lets through at once what they have queued.
    Widen(Host),
    /// A host changes a bit in this many of each hundred blocks that it sends.
    Garble(Host, u8),
    /// A node sends its last eviction's notice again.
    RepeatNotice(usize),
    /// A server's disk finishes no reads.
    StallReads(usize),
    /// A server's disk finishes no syncs.
    StallSyncs(usize),
    /// A server's store works, but no new epoch reaches its disk.
    StallBookmark(usize),
    /// A server's disk still works, but takes most of a second for each record.
    SlowDisk(usize),
    /// From now on each sync of a server's disk, and each seal, takes this many milliseconds longer.
    SlowSyncs(usize, u64),
    /// A disk does one read at a time, in this many milliseconds. If all fail, they do so at once.
    SerialReads(usize, u64),
    /// Ends stalls and slowness.
    ResumeDisk(usize),
    /// Fills a server's disk, or frees space on it.
    DiskFull(usize, bool),
    /// Leaves a disk room for only one record that is not durable.
    SmallReserve(usize),
    /// Ends that.
    AmpleReserve(usize),
    /// Spoils a stored block.
    Damage(usize, BlockAddr),
    /// Spoils a server's disk in one of many other ways.
    Wear(usize, Wear),
    /// Copies a server's disk, for [`Self::OldDisk`].
    BackUp(usize),
    /// Cuts a server's power, and puts its disk back to the last copy.
    OldDisk(usize),
    /// Copies the coordinators' disks, for [`Self::OldMap`].
    BackUpMap,
    /// Cuts the coordinators' power, and puts all their disks back to that copy.
    OldMap,
    /// Cuts a server's power, and gives it an empty disk.
    EmptyDisk(usize),
    /// Deletes a running server's files, and tells it. It has them until it stops.
    Unlink(usize),
    /// Starts a copy of a server's disk on [`Host::Clone`], with the same address or another.
    CloneDisk(usize, bool),
    /// The second node starts again, with the id of the first.
    CloneNode(usize, usize),
    /// An operator stops a server and declares it lost, accepting no loss of data.
    DeclareLost(usize),
    /// As [`Self::DeclareLost`], but shards that only it held go on with what the other disks have.
    WriteOff(usize),
    /// The same for a server that is out of reach, and runs on.
    WriteOffUnseen(usize),
    /// An operator lets the shards that only a server held go on with what it and the others have.
    AcceptDiskLoss(usize),
    /// An operator finalizes an upgrade.
    Finalize,
    /// An operator deletes the volume with this id.
    DeleteVolume(u32),
    /// An operator turns the victim cache of the volume with this id on or off.
    VictimCache(u32, bool),
    /// An operator shrinks the first volume to this many blocks.
    Shrink(u64),
    /// That shrink takes its next step.
    Sweep,
    /// An operator gives the first volume its size back, once the shrink has ended.
    Grow,
    /// An operator sets or lifts the first volume's limit on storage RAM.
    RamLimit(Option<Share>),
    /// An operator turns the first volume's compression on or off.
    Compression(bool),
    /// A stopped server starts on the map as it is now, and hears of later changes only then.
    HoldMap(usize),
    /// The next proposals and map updates are lost, late or repeated this many times in a hundred.
    MapMishaps(u8),
    /// A host's proposals and new positions take this many milliseconds longer from now on.
    Detour(Host, u64),
}

impl Sim {
    /// Applies faults now, in order.
    pub fn inject(&mut self, faults: &[Fault]) -> Verdict {
        self.faults += faults.len() as u64;
        faults.iter().try_for_each(|&fault| self.apply(fault))
    }

    /// Applies a fault later, unless [`Self::repair`] comes first.
    pub fn inject_after(&mut self, delay: Duration, fault: Fault) {
        self.world.timeline.after(delay, Event::Inject(fault));
    }

    /// Ends every fault, and starts whatever has stopped.
    pub fn repair(&mut self) -> Verdict {
        self.world.timeline.cancel_faults();
        self.world.network.mend(|_, _| true);
        self.apply(Fault::MapMishaps(0))?;
        (0..WITNESSES).for_each(|at| self.world.cure(at));
        self.world.witnesses.limit_packets(None);
        self.undo_shrink()?;
        for host in [Host::Coordinators].into_iter().chain(self.hosts()) {
            if let Host::Server(server) = host {
                self.apply(Fault::ResumeDisk(server))?;
                self.apply(Fault::ResumeLanes(server))?;
                self.apply(Fault::DiskFull(server, false))?;
                self.apply(Fault::AmpleReserve(server))?;
                self.world.machine_mut(host).lies = Lies::default();
                self.servers[server].disk.unreliability = Unreliability::default();
                if self.awaits_lost_disk(server) {
                    self.apply(Fault::DeclareLost(server))?;
                }
            }
            let ends = [
                Fault::Thaw(host),
                Fault::Deliver(host),
                Fault::Narrow(host, None),
                Fault::Garble(host, 0),
                Fault::Start(host),
            ];
            ends.into_iter().try_for_each(|end| self.apply(end))?;
        }
        self.apply(Fault::Rejoin(Host::Coordinators))?;
        self.remove_clone()
    }

    /// Whether a proposal of this server is on its way to the coordinators.
    pub fn is_proposing(&self, server: usize) -> bool {
        self.world.coordinators.awaits(Host::Server(server))
    }

    /// Whether every shard of a server would keep a current disk without this one.
    pub(crate) fn can_spare_disk(&self, server: usize) -> bool {
        self.cloned.is_none()
            && self.servers.iter().all(|it| !it.is_fileless)
            && !self.is_proposing(server)
            && self.resting_on(server).is_empty()
    }

    /// The shards of a server that have no current disk elsewhere.
    pub(crate) fn resting_on(&self, server: usize) -> Vec<ShardId> {
        let id = ServerId(server as u32);
        let is_spare = |member: Member| member.server != id && self.has_its_disk(member);
        let homed = self.map().shards.iter().filter(|entry| entry.home.contains(&id));
        homed.filter(|entry| !entry.in_sync().any(is_spare)).map(|entry| entry.shard).collect()
    }

    pub(crate) fn apply(&mut self, fault: Fault) -> Verdict {
        self.world.trace(Host::Coordinators, format_args!("FAULT {fault:?}"));
        let world = &mut self.world;
        match fault {
            Fault::Crash(host @ Host::Coordinators)
            | Fault::PowerCut(host @ Host::Coordinators) => {
                let one_runs_on = fault == Fault::Crash(host);
                world.witnesses.restart(one_runs_on.into());
                self.stop(host, one_runs_on);
            }
            Fault::Crash(host) => self.stop(host, true),
            Fault::PowerCut(host) => self.stop(host, false),
            Fault::LoseLeader => {
                self.stop(Host::Coordinators, true);
                self.world.coordinators.is_electing = true;
            }
            Fault::Afflict(at, ailment) => {
                world.witnesses.afflict(at, ailment, world.coordinators.state())
            }
            Fault::Cure(at) => world.cure(at),
            Fault::Close(node) => self.close(node),
            Fault::Leave(at) if world.is_awake(Host::Server(at)) => self.servers[at].leave(world),
            Fault::Unlink(at) if world.is_awake(Host::Server(at)) => {
                self.servers[at].lose_files(world)
            }
            Fault::Leave(_) | Fault::Unlink(_) => {}
            Fault::Drain(at) => self.change_servers(None, Some(at))?,
            Fault::Add(at) => self.change_servers(Some(at), None)?,
            Fault::Replace(old, new) => self.change_servers(Some(new), Some(old))?,
            Fault::Start(host) => self.start(host)?,
            Fault::Freeze(host) => world.freeze(host),
            Fault::Thaw(host) => world.thaw(host),
            Fault::ThawBehind(host) => self.thaw_behind(host)?,
            Fault::PauseLane(at, lane) => {
                self.servers[at].process.iter_mut().for_each(|it| it.pause(world, lane));
            }
            Fault::MuteLanes(at) => {
                self.servers[at].process.iter_mut().for_each(|it| it.shared.is_muted = true);
            }
            Fault::ResumeLanes(at) => {
                self.servers[at].process.iter_mut().for_each(|it| it.resume_lanes(world));
            }
            Fault::SetLanes(at, count) => self.servers[at].next_lanes = Some(count),
            Fault::Distrust(server) => {
                world.machine_mut(Host::Server(server)).lies = Lies::of_failed_partners();
            }
            Fault::Lie(at, percent, millis) => {
                let seed = world.dice.any();
                // With every kind at once, a pair would seldom stay together long enough to part.
                let kinds = (world.dice.any() & world.dice.any()) as u8 | 1;
                world.machine_mut(Host::Server(at)).lies =
                    Lies { seed, kinds, percent, span: ms(millis) };
            }
            Fault::Cut(from, to) => world.network.cut(from, to),
            Fault::CutLarge(from, to) => world.network.cut_large(from, to),
            Fault::Refuse(from, to) => world.network.refuse(from, to),
            Fault::CloseGate(host) => world.network.close_gate(host),
            Fault::Isolate(host) => world.isolate(host),
            Fault::Rejoin(host) => world.rejoin(host),
            Fault::Detain(host) => world.network.detain(host),
            Fault::Deliver(host) => world.deliver(host),
            Fault::Abandon(node) => self.abandon_writes(node),
            Fault::Reset(host) => world.reset_one(host),
            Fault::HangUp(from, at) => world.hang_up(from, at),
            Fault::Silence(host) => world.silence_one(host),
            Fault::Deafen(host) => world.deafen_all(host),
            Fault::Narrow(host, rate) => {
                world.machine_mut(host).card = rate.map(Card::limited_to).unwrap_or_default();
            }
            Fault::LimitPackets(Host::Coordinators, rate) => {
                world.witnesses.limit_packets(Some(rate))
            }
            Fault::LimitPackets(host, rate) => {
                let Card { inbound, outbound, .. } = &mut world.machine_mut(host).card;
                [inbound, outbound].into_iter().for_each(|it| it.limit_packets(Some(rate)));
            }
            Fault::Delay(host, millis) => world.machine_mut(host).card.delay = ms(millis),
            Fault::DropLarge(host) => world.machine_mut(host).card.drops_large = true,
            Fault::Widen(host) => world.widen(host),
            Fault::Garble(host, percent) => {
                world.machine_mut(host).garbling = f64::from(percent) / 100.0
            }
            Fault::RepeatNotice(node) => self.nodes[node].repeat_notice(world),
            Fault::StallReads(at) => self.servers[at].reads_stall = true,
            Fault::StallSyncs(at) => self.servers[at].syncs_stall = true,
            Fault::SlowDisk(at) => self.servers[at].is_slow = true,
            Fault::SlowSyncs(at, millis) => self.servers[at].sync_lag = ms(millis),
            Fault::SerialReads(at, each) => self.servers[at].serial_reads = Some(crate::ms(each)),
            Fault::StallBookmark(at) => {
                let machine = world.machine_mut(Host::Server(at));
                machine.stalled_bookmark.get_or_insert(machine.epoch);
            }
            Fault::ResumeDisk(at) => {
                world.machine_mut(Host::Server(at)).stalled_bookmark = None;
                self.servers[at].resume_disk(world);
            }
            Fault::DiskFull(at, full) => self.servers[at].disk.full = full,
            Fault::SmallReserve(at) => self.servers[at].disk.reserve = Some(1),
            Fault::AmpleReserve(at) => self.servers[at].disk.reserve = None,
            Fault::Damage(at, addr) => self.harm(at, addr, Harm::Rotted),
            Fault::Wear(at, wear) => self.wear(at, wear),
            Fault::BackUp(at) => self.servers[at].backup = self.servers[at].disk.durable.clone(),
            Fault::OldDisk(at) => self.swap_disk(at, self.servers[at].backup.clone()),
            Fault::BackUpMap => {
                world.coordinators.back_up();
                world.witnesses.back_up();
            }
            Fault::OldMap => {
                world.witnesses.set_back();
                self.ruined.extend(world.coordinators.set_back());
                self.stop(Host::Coordinators, false);
            }
            Fault::EmptyDisk(at) => {
                self.swap_disk(at, Image::default());
                self.servers[at].is_blank = true;
            }
            Fault::CloneDisk(at, has_same_address) => self.clone_disk(at, has_same_address)?,
            Fault::CloneNode(original, copy) => self.clone_node(original, copy)?,
            Fault::DeclareLost(at) => self.declare_lost(at, false)?,
            Fault::WriteOff(at) => self.declare_lost(at, true)?,
            Fault::WriteOffUnseen(at) => self.declare_unseen_lost(at, true)?,
            Fault::AcceptDiskLoss(at) => self.accept_disk_loss(at)?,
            Fault::Finalize => self.order(Action::Finalize(ClusterVersion::NEWEST))?,
            Fault::DeleteVolume(id) => self.order(volume_action(id, VolumeEdit::Delete))?,
            Fault::VictimCache(id, on) => {
                self.order(volume_action(id, VolumeEdit::VictimCache(on)))?
            }
            Fault::Shrink(blocks) => self.shrink(blocks)?,
            Fault::Sweep => self.sweep_past_end()?,
            Fault::Grow => self.grow()?,
            Fault::RamLimit(share) => self.edit_first_volume(VolumeEdit::RamLimit(share))?,
            Fault::Compression(on) => self.edit_first_volume(VolumeEdit::Compression(on))?,
            Fault::HoldMap(at) => world.hold_map(Host::Server(at)),
            Fault::Detour(host, millis) => _ = world.coordinators.detours.insert(host, ms(millis)),
            Fault::MapMishaps(percent) => world.config.map_mishaps = f64::from(percent) / 100.0,
        }
        self.world.catch_watchers_up();
        self.world.review_heartbeats();
        Ok(())
    }

    /// Whether the server gets no map until an operator declares it lost.
    fn awaits_lost_disk(&self, server: usize) -> bool {
        self.servers[server].is_blank && self.world.coordinators.holds_others_up(server)
    }

    fn start(&mut self, host: Host) -> Verdict {
        if matches!(host, Host::Server(at) if self.servers[at].is_leaving || self.servers[at].is_fileless)
        {
            self.inject_after(ms(100), Fault::Start(host));
        }
        if self.world.machine(host).running {
            return Ok(());
        }
        let is_turned_away = matches!(host, Host::Server(at) if self.awaits_lost_disk(at));
        if host != Host::Coordinators && !self.world.reaches_map(host) || is_turned_away {
            self.inject_after(ms(100), Fault::Start(host));
            return Ok(());
        }
        if host == Host::Coordinators && !self.world.machine(host).powered {
            self.world.begin_epoch();
        }
        if let Host::Server(at) = host {
            self.judge_last_commit(at);
        }
        self.world.boot(host);
        match host {
            Host::Server(server) => self.servers[server].start(&mut self.world),
            Host::Node(node) => {
                self.callers.late.note_start(node);
                self.nodes[node].start(&mut self.world);
            }
            Host::Clone => self.start_clone(),
            Host::Coordinators => {
                self.world.coordinators.is_electing = false;
                return Ok(());
            }
        }
        if self.cloned.is_some() && !self.seek_admission(host, true)? {
            return Ok(());
        }
        let first_tick = self.world.dice.up_to(TICK);
        self.world.wake(host, first_tick, Input::Tick);
        self.after_step(host)
    }

    pub(crate) fn stop(&mut self, host: Host, powered: bool) {
        if let Host::Server(at) = host
            && std::mem::take(&mut self.servers[at].is_fileless)
        {
            // A proposal on its way may yet make a newcomer the mirror.
            let is_newcomer =
                self.map().shards.iter().any(|it| it.newcomer == Some(ServerId(at as u32)));
            if !self.resting_on(at).is_empty() || self.is_proposing(at) || is_newcomer {
                self.stopped_without_files.push(at);
            }
            self.stop(host, false);
            // No shard counts as ruined, since a proposal on its way may yet name the partner.
            return self.put_disk(at, Image::default());
        }
        self.world.halt(host, powered);
        match host {
            Host::Server(server) => self.servers[server].stop(&mut self.world),
            Host::Node(node) => {
                self.nodes[node].stop();
                self.callers.orphan(node);
            }
            Host::Clone => self.stop_clone(),
            Host::Coordinators => {}
        }
    }

    fn thaw_behind(&mut self, host: Host) -> Verdict {
        let world = &mut self.world;
        match (world.thaw_behind(host), host) {
            (true, Host::Server(at)) => self.servers[at].jump_clock(world),
            (true, Host::Node(at)) => {
                self.nodes[at].drive_all(world, |it, io| it.on_clock_jump(io))
            }
            _ => return Ok(()),
        }
        self.after_step(host)
    }

    fn close(&mut self, node: usize) {
        if self.world.is_awake(Host::Node(node)) {
            self.nodes[node].drive_all(&mut self.world, |node, io| node.close(io));
        }
        self.stop(Host::Node(node), true);
    }

    pub(crate) fn swap_disk(&mut self, server: usize, image: Image) {
        self.stop(Host::Server(server), false);
        let is_whole_elsewhere = |shard: ShardId| {
            let others =
                self.map().shards[shard.0 as usize].in_sync().map(|it| it.server.0 as usize);
            let mut disks =
                others.filter(|&it| it != server).map(|it| &self.servers[it].disk.durable);
            disks.any(|it| it.shard(shard).state.complete && self.has_all_seen(it, shard))
        };
        let mut ruined = self.resting_on(server);
        ruined.retain(|&shard| !self.has_all_seen(&image, shard) && !is_whole_elsewhere(shard));
        self.ruined.extend(ruined);
        self.put_disk(server, image);
    }

    /// Whether a disk has every write to a shard that a caller has seen.
    fn has_all_seen(&self, image: &Image, shard: ShardId) -> bool {
        let history = &self.world.history;
        let blocks = history.blocks().filter(|&addr| self.map().locate(addr).shard == shard);
        // The map no longer says in which shards a deleted clone's blocks were.
        let is_unplaced = |id| {
            self.operators.pictures.lineages.contains_key(&id) && self.map().volumes.is_deleted(id)
        };
        blocks.filter(|addr| !is_unplaced(addr.volume())).all(|addr| {
            image.shard(shard).cell(addr).version.max(onecopy_wire::Version::INHERITED)
                >= history.latest(addr)
        })
    }

    fn put_disk(&mut self, server: usize, image: Image) {
        self.servers[server].replace_disk(image);
        self.note_disk_lost();
    }

    fn change_servers(&mut self, add: Option<usize>, drain: Option<usize>) -> Verdict {
        let id = |at: usize| ServerId(at as u32);
        let add = add.map(|at| NewServer { id: id(at), address: at.to_string(), domain: None });
        self.order(Action::Servers { add, drain: Vec::from_iter(drain.map(id)) })
    }

    pub(crate) fn order(&mut self, action: Action) -> Verdict {
        let update = self.world.coordinators.execute(action);
        self.publish(update)
    }
}
