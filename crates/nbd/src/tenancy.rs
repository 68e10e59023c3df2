//! Keeps a client whose caches may be old from going on after another host has had its volume.
//!
//! A client outlives its gateway, and reconnects to the next as if nothing had happened. A gateway
//! that finds its predecessor's [`Note`] attaches only in succession to it. One that finds none may
//! still inherit clients, so while the cluster remembers outdated ones, it serves only those that it
//! can show to be new.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use onecopy_client::{Access, Attached, Volume};
use onecopy_cluster::ClusterFile;
use onecopy_os::{clock, process_start};
use onecopy_wire::{NodeId, Time};

use crate::Error;
use crate::note::Note;

/// A client's process id, or 0 if it is in a namespace that the gateway cannot see.
pub type Pid = i32;

/// A process that may still have some of the volume in its caches.
#[derive(Default)]
struct Guest {
    connections: usize,
    /// It has lost one through no wish of its own.
    is_away: bool,
}

type Guests = BTreeMap<Pid, Guest>;

/// How a client's connection ended.
pub enum Parting {
    /// The gateway ended it, so the client may come back.
    Cut,
    /// The client left. If it wrote nothing, it may only have been a probe.
    Left { has_written: bool },
}

/// An exclusive gateway's hold on its volume.
pub struct Tenancy {
    attached: Attached,
    volume: String,
    note: Note,
    own: NodeId,
    guests: Mutex<Guests>,
    /// Since when it has had the socket, if the cluster then remembered outdated clients.
    wary_since: Option<Time>,
}

impl Tenancy {
    /// Listen on `socket` first.
    pub fn begin(
        (file, volume): (&ClusterFile, &Volume),
        socket: &Path,
        patience: Duration,
    ) -> Result<Self, Error> {
        let (note, own, began) = (Note::beside(file, socket)?, volume.client().id(), clock::now());
        let name = volume.name().to_owned();
        let (attached, pids) = match note.read()? {
            None => (Attached::new(file, volume, Access::Exclusive, patience)?, Vec::new()),
            Some((earlier, pids)) => {
                // If it dies while it attaches, the next must not take it for another host.
                note.write(earlier.iter().copied().chain([own]), pids.iter())?;
                let Some(attached) = Attached::resume(file, volume, &earlier, patience)? else {
                    note.write(earlier, pids.iter())?;
                    let notes = Vec::from_iter(note.files().map(|it| it.display().to_string()));
                    return Err(Error::Outdated { volume: name, notes: notes.join(" and ") });
                };
                (attached, pids)
            }
        };
        note.write([own], pids.iter())?;
        let away = |pid| (pid, Guest { connections: 0, is_away: true });
        let guests = Mutex::new(pids.into_iter().map(away).collect());
        let wary_since = attached.has_outdated_clients()?.then_some(began);
        Ok(Self { attached, volume: name, note, own, guests, wary_since })
    }

    /// Close the node first.
    pub fn end(&self) -> Result<(), Error> {
        let has_clients = !self.guests().is_empty();
        match has_clients {
            true => self.attached.release_under_clients()?,
            false => self.attached.release()?,
        }
        // A client may have been leaving.
        if self.guests().is_empty() { self.note.remove() } else { Ok(()) }
    }

    /// Fails if the process may have caches from before another host had the volume.
    pub fn vet(&self, pid: Pid) -> Result<(), Error> {
        let Some(since) = self.wary_since else { return Ok(()) };
        let client = match process_start(pid) {
            Some(start) if start >= since || self.guests().contains_key(&pid) => return Ok(()),
            Some(_) => format!("process {pid}, which is older than this gateway,"),
            None => "a process that this gateway cannot see".into(),
        };
        match self.attached.has_outdated_clients()? {
            true => Err(Error::OutdatedClient { client, volume: self.volume.clone() }),
            false => Ok(()),
        }
    }

    /// Serve the connection only if this succeeds, and call [`Self::part`] either way.
    pub fn arrive(&self, pid: Pid) -> Result<(), Error> {
        let mut guests = self.guests();
        let is_new = !guests.contains_key(&pid);
        guests.entry(pid).or_default().connections += 1;
        if is_new { self.note.write([self.own], guests.keys()) } else { Ok(()) }
    }

    pub fn part(&self, pid: Pid, parting: Parting) {
        let mut guests = self.guests();
        let guest = guests.get_mut(&pid).expect("it has arrived");
        guest.connections -= 1;
        match parting {
            Parting::Cut => guest.is_away = true,
            Parting::Left { has_written } => guest.is_away &= !has_written || pid == 0,
        }
        if guest.connections == 0 && !guest.is_away {
            guests.remove(&pid);
            // A note that names too many only lasts longer.
            drop(self.note.write([self.own], guests.keys()));
        }
    }

    fn guests(&self) -> MutexGuard<'_, Guests> {
        self.guests.lock().expect("no holder panics")
    }
}
