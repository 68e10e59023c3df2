//! Keeps a client whose caches may be old from going on after another host has had its volume,
//! or that has gone back.
//!
//! A client outlives its gateway, and reconnects to the next as if nothing had happened. A gateway
//! that finds its predecessor's [`Note`] attaches only in succession to it. One that finds none may
//! still inherit clients, so while the cluster remembers outdated ones, it serves only those that it
//! can show to be new.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use onecopy_client::{Access, Attached};
use onecopy_os::{clock, process_start};
use onecopy_wire::{NodeId, Time};

use crate::note::{Note, Noted};
use crate::{Error, Node};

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

/// A gateway's hold on its volume, and its clients.
pub struct Tenancy {
    /// Only if it is exclusive.
    attached: Option<Attached>,
    volume: String,
    note: Note,
    /// Those that the next exclusive gateway on the socket may follow.
    nodes: Vec<NodeId>,
    guests: Mutex<Guests>,
    /// Since when it has had the socket, if the cluster then remembered outdated clients.
    wary_since: Option<Time>,
}

impl Tenancy {
    /// Listen on `socket` first.
    pub fn begin(node: &Node, socket: &Path, is_exclusive: bool) -> Result<Self, Error> {
        let (note, began) = (Note::beside(node, socket)?, clock::now());
        let (noted, volume) = (note.read()?.unwrap_or_default(), node.volume.name().to_owned());
        if noted.has_gone_back && !noted.guests.is_empty() {
            return Err(Error::GoneBack { volume, notes: note.names() });
        }
        let attached = is_exclusive.then(|| attach(node, &note, &noted)).transpose()?;
        if !is_exclusive && !node.volume.is_read_only() {
            node.volume.share(noted.nodes.first().copied())?;
        }
        let nodes = if is_exclusive { vec![node.volume.client().id()] } else { noted.nodes };
        note.write(nodes.iter().copied(), noted.guests.iter())?;
        let away = |pid| (pid, Guest { connections: 0, is_away: true });
        let guests = Mutex::new(noted.guests.into_iter().map(away).collect());
        let is_wary = attached.as_ref().map_or(Ok(false), Attached::has_outdated_clients)?;
        Ok(Self { attached, volume, note, nodes, guests, wary_since: is_wary.then_some(began) })
    }

    /// Close the node first.
    pub fn end(&self) -> Result<(), Error> {
        let has_clients = !self.guests().is_empty();
        match &self.attached {
            Some(attached) if has_clients => attached.release_under_clients()?,
            Some(attached) => attached.release()?,
            None => {}
        }
        // A client may have been leaving.
        if self.guests().is_empty() { self.note.remove() } else { Ok(()) }
    }

    /// Fails if the process may have caches from before another host had the volume.
    pub fn vet(&self, pid: Pid) -> Result<(), Error> {
        let Some((since, attached)) = self.wary_since.zip(self.attached.as_ref()) else {
            return Ok(());
        };
        let client = match process_start(pid) {
            Some(start) if start >= since || self.guests().contains_key(&pid) => return Ok(()),
            Some(_) => format!("process {pid}, which is older than this gateway,"),
            None => "a process that this gateway cannot see".into(),
        };
        match attached.has_outdated_clients()? {
            true => Err(Error::OutdatedClient { client, volume: self.volume.clone() }),
            false => Ok(()),
        }
    }

    /// Serve the connection only if this succeeds, and call [`Self::part`] either way.
    pub fn arrive(&self, pid: Pid) -> Result<(), Error> {
        let mut guests = self.guests();
        let is_new = !guests.contains_key(&pid);
        guests.entry(pid).or_default().connections += 1;
        if is_new { self.write_note(&guests) } else { Ok(()) }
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
            drop(self.write_note(&guests));
        }
    }

    fn write_note(&self, guests: &Guests) -> Result<(), Error> {
        self.note.write(self.nodes.iter().copied(), guests.keys())
    }

    fn guests(&self) -> MutexGuard<'_, Guests> {
        self.guests.lock().expect("no holder panics")
    }
}

/// In succession to the nodes of the note, if it has any.
fn attach(node: &Node, note: &Note, noted: &Noted) -> Result<Attached, Error> {
    let (Node { file, volume, .. }, patience) = (node, node.settings.connect_timeout);
    match volume.is_shared(patience) {
        Ok(true) => return Err(Error::Shared(volume.name().into())),
        // The attach finds that too, and with a note it can say more.
        Err(onecopy_client::Error::Attached(_)) if !noted.nodes.is_empty() => {}
        looked => _ = looked?,
    }
    if noted.nodes.is_empty() {
        return Ok(Attached::new(file, volume, Access::Exclusive, patience)?);
    }
    let (earlier, guests) = (noted.nodes.iter().copied(), noted.guests.iter());
    // If it dies while it attaches, the next must not take it for another host.
    note.write(earlier.clone().chain([volume.client().id()]), guests.clone())?;
    let Some(attached) = Attached::resume(file, volume, &noted.nodes, patience)? else {
        note.write(earlier, guests)?;
        return Err(Error::Outdated { volume: volume.name().into(), notes: note.names() });
    };
    Ok(attached)
}
