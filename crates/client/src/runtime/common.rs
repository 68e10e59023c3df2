//! What a node's lanes have in common. A lane may take any lock here, and no other while it does.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};
use std::time::Duration;

use onecopy_auth::Credential;
use onecopy_cluster::Vouching;
use onecopy_net::{LinkId, Waker};
use onecopy_node_rules::Shares;
use onecopy_node_rules::{AttachmentState, Rank};
use onecopy_os::sync::Mutex;
use onecopy_os::{LeaseClock, clock};
use onecopy_wire::inspect::Scope;
use onecopy_wire::lanes::{LaneTable, ServerLane};
use onecopy_wire::map::Volumes;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{NodeId, ServerId, Time};
use rustc_hash::FxHashSet;

use super::refusals::Refusals;
use crate::catalog::Catalog;
use crate::limit::LONGEST_TIMEOUT;
use crate::{Error, Options};

/// Past this many, questions go unanswered, and their tools ask again.
const MAX_CHORES: usize = 1024;

/// Work that takes every lane, and so is left to the background thread.
#[derive(PartialEq)]
pub(crate) enum Chore {
    /// The wall clock has jumped.
    EndLeases,
    /// No server lets the node in.
    FailWaiting,
    /// Another process with this node's id has the connection of this rank.
    CheckOriginal(Rank),
    /// A server has told one lane of its own.
    TellLanes(ServerId, LaneTable),
    Answer(Asker, Question),
}

/// What a tool asks of the whole node, through a server.
#[derive(PartialEq)]
pub(crate) enum Question {
    Inspect(u64, Scope),
    LastHeard(u64, ServerId),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Asker {
    pub lane: usize,
    pub link: LinkId,
}

pub(crate) struct Common {
    pub credential: Credential,
    pub(super) vouching: Arc<Vouching>,
    /// See [`onecopy_auth::Holder::node_id`].
    pub seed: NodeId,
    pub label: String,
    pub timeout: Duration,
    /// All lanes tick together, in step with this, so that one wake-up serves them.
    pub started: Time,
    /// The clock by which other threads must judge this node's leases.
    pub lease_clock: LeaseClock,
    pub background: Waker,
    has_heard_of_loss: AtomicBool,
    pub catalog: Mutex<Catalog>,
    /// The catalog's. It rises before the handles see a new size, so no request has an older one.
    volumes_revision: AtomicU64,
    cluster_version: AtomicU16,
    pub(super) refusals: Mutex<Refusals>,
    /// The dials of all lanes' links.
    pub(super) dials: Mutex<FxHashSet<(ServerLane, u64)>>,
    /// By lane.
    attachment: Mutex<Vec<Option<AttachmentState>>>,
    /// [`Time::NEVER`] stands for `None`.
    trusted_until: AtomicU64,
    chores: Mutex<Vec<Chore>>,
    is_closed: AtomicBool,
    is_copy: AtomicBool,
    has_ended_at_loss: AtomicBool,
}

impl Common {
    /// `background` wakes the poller that the background thread will wait on.
    pub fn new(
        (credential, seed): (Credential, NodeId),
        vouching: Arc<Vouching>,
        options: &Options,
        (shares, volumes): (&Shares, Volumes),
        background: Waker,
    ) -> Self {
        let lanes = shares.count();
        Self {
            credential,
            vouching,
            seed,
            label: options.label.clone(),
            timeout: options.timeout.min(LONGEST_TIMEOUT),
            started: clock::now(),
            lease_clock: LeaseClock::default(),
            background,
            has_heard_of_loss: false.into(),
            volumes_revision: volumes.revision.into(),
            catalog: Mutex::new(Catalog::new(volumes, shares.sharding.clone())),
            cluster_version: 0.into(),
            refusals: Mutex::default(),
            dials: Mutex::default(),
            attachment: Mutex::new(vec![None; lanes]),
            trusted_until: 0.into(),
            chores: Mutex::default(),
            is_closed: false.into(),
            is_copy: false.into(),
            has_ended_at_loss: false.into(),
        }
    }

    pub fn merge_volumes(&self, heard: &Volumes) {
        let mut catalog = self.catalog.lock();
        self.volumes_revision.fetch_max(heard.revision, SeqCst);
        catalog.merge(heard);
    }

    pub fn note_version(&self, heard: ClusterVersion) {
        self.cluster_version.fetch_max(heard.0, SeqCst);
    }

    pub fn cluster_version(&self) -> ClusterVersion {
        ClusterVersion(self.cluster_version.load(SeqCst))
    }

    pub(super) fn note_loss(&self) {
        if !self.has_heard_of_loss() {
            self.has_heard_of_loss.store(true, SeqCst);
        }
    }

    pub fn has_heard_of_loss(&self) -> bool {
        self.has_heard_of_loss.load(SeqCst)
    }

    /// The catalog's volumes, if they are past `revision`.
    pub(super) fn volumes_after(&self, revision: u64) -> Option<Volumes> {
        let is_newer = self.volumes_revision.load(SeqCst) > revision;
        is_newer.then(|| self.catalog.lock().volumes().clone())
    }

    pub(super) fn add_chore(&self, chore: Chore) {
        let mut chores = self.chores.lock();
        let is_question = matches!(chore, Chore::Answer(..));
        if if is_question { chores.len() < MAX_CHORES } else { !chores.contains(&chore) } {
            chores.push(chore);
        }
        self.background.wake();
    }

    pub fn take_chores(&self) -> Vec<Chore> {
        std::mem::take(&mut self.chores.lock())
    }

    pub(super) fn note_attachment(&self, lane: usize, state: Option<AttachmentState>) {
        let mut lanes = self.attachment.lock();
        lanes[lane] = state;
        let until =
            AttachmentState::trusted_until(AttachmentState::of_lanes(lanes.iter().copied()));
        self.trusted_until.store(until.unwrap_or(Time::NEVER).0, Release);
        if until.is_none() {
            self.note_closed();
        }
    }

    pub fn trusted_until(&self) -> Option<Time> {
        let until = Time(self.trusted_until.load(Acquire));
        (until != Time::NEVER && !self.is_closed()).then_some(until)
    }

    /// The background thread then closes every lane.
    pub fn note_closed(&self) {
        self.is_closed.store(true, SeqCst);
        self.background.wake();
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    /// The node has been found to be a copy of another.
    pub fn note_copy(&self) {
        tracing::error!("{}", Error::Cloned);
        self.is_copy.store(true, SeqCst);
        self.note_closed();
    }

    pub(super) fn end_at_loss(&self) {
        self.has_ended_at_loss.store(true, SeqCst);
        self.note_loss();
        self.note_closed();
    }

    pub fn has_ended_at_loss(&self) -> bool {
        self.has_ended_at_loss.load(SeqCst)
    }

    pub fn why_closed(&self) -> Error {
        if self.is_copy.load(SeqCst) {
            Error::Cloned
        } else if self.has_ended_at_loss() {
            Error::LossAccepted
        } else {
            Error::Closed
        }
    }

    /// Without a poller no recall would be heard, so the frames must go.
    pub fn fail(&self, error: &io::Error) {
        tracing::error!("the client closes, as it cannot wait for its sockets: {error}");
        self.note_closed();
    }
}
