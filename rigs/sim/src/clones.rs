//! A second machine that runs in another's name, and the coordinators' choice between the two.
//!
//! Every dial goes to the original's machine, so the clone reaches others and nobody reaches it.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{ServerId, Time};

use crate::check::{Promise, Verdict, ensure};
use crate::dice::ms;
use crate::model::image::Image;
use crate::model::network::{End, Packet};
use crate::model::server::ServerHost;
use crate::timeline::{Host, Input};
use crate::{Fault, Sim};

/// How long a resumed process may take to find its connection to the coordinators dead.
const LONGEST_SILENCE: Duration = ms(3000);

/// What runs on [`Host::Clone`].
pub struct Cloned {
    server: ServerHost,
    /// It dials the coordinators no sooner.
    silent_until: Time,
}

impl Sim {
    /// Starts a copy of a server's disk, which has the server's own address or another.
    pub(crate) fn clone_disk(&mut self, at: usize, has_same_address: bool) -> Verdict {
        if self.cloned.is_none() {
            let server = self.servers[at].clone_disk(has_same_address);
            self.cloned = Some(Cloned { server, silent_until: Time::ZERO });
        }
        self.apply(Fault::Start(Host::Clone))
    }

    /// Resumes a server of `twin` beside this run's own. The twin must be an earlier moment of the
    /// same run, which is how a machine's memory is copied.
    pub fn clone_memory(&mut self, mut twin: Self, at: usize) -> Verdict {
        assert!(self.cloned.is_none(), "there is one machine for clones");
        self.faults += 1;
        self.world.boot(Host::Clone);
        self.world.share_clock(Host::Server(at), Host::Clone);
        self.world.coordinators.bar(Host::Clone);
        let mut server = twin.servers.swap_remove(at);
        server.resume_on(&mut self.world, Host::Clone);
        let silent_until = self.now() + self.world.dice.up_to(LONGEST_SILENCE);
        self.cloned = Some(Cloned { server, silent_until });
        self.world.wake(Host::Clone, Duration::ZERO, Input::Tick);
        Ok(())
    }

    /// Puts a server's machine back, with its memory, to an earlier moment of the same run. Its
    /// RAM must have been empty then.
    pub fn restore_memory(&mut self, mut twin: Self, at: usize) -> Verdict {
        let host = Host::Server(at);
        self.world.share_clock(host, Host::Clone);
        self.inject(&[Fault::Crash(host)])?;
        self.world.boot(host);
        self.world.share_clock(Host::Clone, host);
        self.ruined.extend(self.world.coordinators.map().shards.iter().map(|entry| entry.shard));
        self.servers[at] = twin.servers.swap_remove(at);
        self.servers[at].resume_on(&mut self.world, host);
        self.world.wake(host, Duration::ZERO, Input::Tick);
        Ok(())
    }

    /// Starts a node again with the id of another.
    pub(crate) fn clone_node(&mut self, original: usize, copy: usize) -> Verdict {
        let Some(id) = self.nodes[original].id().filter(|_| original != copy) else {
            return Ok(());
        };
        self.apply(Fault::Close(copy))?;
        self.nodes[copy].next_id = Some(id);
        self.apply(Fault::Start(Host::Node(copy)))
    }

    /// Kills a node and, once the servers have forgotten it, starts it with the same id. It then
    /// uses its write numbers again, as it would on a machine that was restored with its memory.
    pub fn restore_node(&mut self, node: usize) -> Verdict {
        let id = self.nodes[node].id();
        self.apply(Fault::Crash(Host::Node(node)))?;
        self.run_for(LEASE * 2)?;
        self.nodes[node].next_id = id;
        self.apply(Fault::Start(Host::Node(node)))?;
        self.run_for(LEASE)
    }

    /// An operator removes the clone, once no shard rests on its disk alone.
    pub(crate) fn remove_clone(&mut self) -> Verdict {
        let Some(id) = self.cloned.as_ref().map(|it| it.server.id()) else { return Ok(()) };
        self.apply(Fault::Crash(Host::Clone))?;
        self.run_until(ms(5000), |sim| !sim.world.coordinators.awaits(Host::Clone))?;
        if self.rests_on_clone() {
            self.inject(&[Fault::Crash(id.into()), Fault::Start(Host::Clone)])?;
            let is_relieved = self.run_until(ms(30_000), |sim| {
                !sim.rests_on_clone() && !sim.world.coordinators.awaits(Host::Clone)
            })?;
            ensure(is_relieved, Promise::Progress, || "the clone's shards get no mirror".into())?;
            self.apply(Fault::Crash(Host::Clone))?;
        }
        self.cloned = None;
        self.apply(Fault::Start(id.into()))
    }

    fn rests_on_clone(&self) -> bool {
        let rests = |entry: &ShardEntry| {
            entry.mirror.is_none()
                && entry
                    .primary
                    .is_some_and(|it| self.is_clone(it.server) && !self.has_its_disk(it))
        };
        self.map().shards.iter().any(rests)
    }

    pub(crate) fn admitted_clone(&self) -> Option<&ServerHost> {
        let clone = &self.cloned.as_ref()?.server;
        (self.is_running(Host::Clone) && !self.world.coordinators.is_barred(Host::Clone))
            .then_some(clone)
    }

    fn is_clone(&self, server: ServerId) -> bool {
        self.cloned.as_ref().is_some_and(|it| it.server.id() == server)
    }

    pub(crate) fn start_clone(&mut self) {
        if let Some(it) = &mut self.cloned {
            it.server.start(&mut self.world);
        }
    }

    pub(crate) fn stop_clone(&mut self) {
        if let Some(it) = &mut self.cloned {
            it.server.stop(&mut self.world);
        }
    }

    pub(crate) fn on_clone_packet(&mut self, end: End, packet: Packet) {
        if let Some(it) = &mut self.cloned {
            it.server.on_packet(&mut self.world, end, packet);
        }
    }

    pub(crate) fn clone_image(&self) -> Option<&Image> {
        self.cloned.as_ref().map(|it| &it.server.disk.durable)
    }

    pub(crate) fn on_clone_input(&mut self, input: Input) {
        if let Some(it) = &mut self.cloned {
            it.server.on_input(&mut self.world, input);
        }
    }

    pub(crate) fn after_clone_step(&mut self) -> Verdict {
        self.cloned.as_mut().map_or(Ok(()), |it| it.server.start_disk_work(&mut self.world))
    }

    /// Has the coordinators admit a process that has just started or was passed over, as their
    /// leader does. Says whether it still runs.
    pub(crate) fn seek_admission(&mut self, host: Host, is_starting: bool) -> Verdict<bool> {
        let is_due = host != Host::Clone
            || self.cloned.as_ref().is_some_and(|it| it.silent_until <= self.now());
        let is_back = self.world.coordinators.is_barred(host) && is_due && self.is_heard(host);
        if !is_starting && !is_back {
            return Ok(true);
        }
        if let Some(holder) = self.rival_of(host).filter(|_| Guard::OneRunProposes.holds()) {
            let [mut contender, held] = [host, holder].map(|it| self.server_on(it).run());
            contender.since = contender.since.filter(|_| !is_starting);
            if !self.is_heard(holder) {
                self.world.coordinators.bar(holder);
            } else if contender.displaces(&held, self.map()) {
                self.apply(Fault::Crash(holder))?;
            } else {
                return self.apply(Fault::Crash(host)).map(|()| false);
            }
        }
        self.world.coordinators.unbar(host);
        self.note_copies_that_a_clone_lacks();
        self.world.catch_watchers_up();
        self.world.review_heartbeats();
        Ok(true)
    }

    /// The other process of the host's server, if that is the one that the coordinators listen to.
    fn rival_of(&self, host: Host) -> Option<Host> {
        let original = Host::from(self.cloned.as_ref()?.server.id());
        let rival = [(original, Host::Clone), (Host::Clone, original)];
        let (_, rival) = rival.into_iter().find(|&(one, _)| one == host)?;
        (self.is_running(rival) && !self.world.coordinators.is_barred(rival)).then_some(rival)
    }

    fn is_heard(&self, host: Host) -> bool {
        let is_cut = |from, to| self.world.network.is_cut(from, to);
        self.world.is_awake(host)
            && self.world.is_awake(Host::Coordinators)
            && !is_cut(host, Host::Coordinators)
            && !is_cut(Host::Coordinators, host)
    }

    fn server_on(&self, host: Host) -> &ServerHost {
        match (host, &self.cloned) {
            (Host::Server(at), _) => &self.servers[at],
            (Host::Clone, Some(it)) => &it.server,
            _ => unreachable!("no server runs on {host:?}"),
        }
    }
}
