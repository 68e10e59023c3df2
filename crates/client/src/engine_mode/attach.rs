//! Opening a volume for an engine, and giving it up.

mod granted;

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::ControlError;
use onecopy_map_rules::{Refusal, VolumeRef};
use onecopy_node_rules::AttachmentState;
use onecopy_os::random;
use onecopy_os::sync::Mutex;
use onecopy_pool::Register;
use onecopy_wire::attachment::Attachment;
use onecopy_wire::session::Failure;
use onecopy_wire::{BlockAddr, NodeId, VolumeId, map};

use super::callback::Callback;
use super::reopening::await_reopening;
use super::{Access, EngineOptions, EngineVolume};
use crate::client::boxed;
use crate::{Client, ClusterFile, Error, Options, Result, Volume};

/// How often a caller who attaches looks at how far the node has got.
const LOOK_GAP: Duration = Duration::from_millis(5);

impl EngineVolume {
    /// Connects, and attaches unless access is shared. Attaching needs every shard to have a
    /// primary, and takes one lease (1.25 s). It fails with [`Error::Attached`] if it is refused.
    pub fn open(file: &ClusterFile, name: &str, options: EngineOptions) -> Result<Self> {
        Self::open_with(file, options, |client| client.volume(name))
    }

    /// The same, for a tool that has resolved a name already.
    pub fn open_by_id(file: &ClusterFile, id: VolumeId, options: EngineOptions) -> Result<Self> {
        Self::open_with(file, options, |client| client.volume_by_id(id))
    }

    fn open_with(
        file: &ClusterFile,
        options: EngineOptions,
        find: impl FnOnce(&Client) -> Result<Volume>,
    ) -> Result<Self> {
        let EngineOptions { access, on_recall, node } = options;
        let (patience, capacity) = (node.connect_timeout, node.frames());
        if capacity == 0 {
            return Err(Error::InvalidOption { name: "cache", allowed: "at least one block" });
        }
        let (recall, callback) = on_recall.map(Callback::spawn).transpose()?.unzip();
        let mut checker = None;
        // The pool stays empty: the engine's buffers are the cache.
        let node = Options { lanes: Some(node.most_lanes()), cache: 0, ..node };
        let client = Client::start(file, &node, |pools, shards| {
            let on_revoke = move |addr: BlockAddr, grant| {
                let _ = recall.as_ref().map(|it| it.try_send((addr.block(), grant)));
            };
            let registers =
                Register::in_lanes(pools.len(), capacity, shards, random::number(), on_revoke)?;
            checker = Some(registers[0].checker());
            Ok((registers[0].budget(), boxed(registers)))
        })?;
        let volume = find(&client)?;
        let attached = match access {
            Access::Shared => None,
            _ => Some(Arc::new(Attached::new(file, &volume, access, patience)?)),
        };
        Ok(Self {
            volume,
            checker: checker.expect("the client has started"),
            attached,
            _callback: callback.map(Arc::new),
        })
    }

    /// Closes, and opens the volume to other nodes. Call it once every dirty buffer is written.
    /// Without it the volume stays attached, as after a crash, until another engine attaches.
    ///
    /// It first waits for the writes in flight, and does nothing more if one of them fails. At the
    /// end it waits until every primary has heard, and only logs a warning if one has not in 5 s.
    /// Once it has succeeded, a further call does nothing.
    pub fn detach(&self) -> Result<()> {
        self.volume.hub().check_origin()?;
        if !self.volume.hub().finish_writes(Duration::MAX) {
            let is_superseded = attachment_state(&self.volume) == Some(AttachmentState::Superseded);
            return Err(if is_superseded { Error::Superseded } else { Error::UnfinishedWrite });
        }
        self.close();
        self.attached.as_deref().map_or(Ok(()), Attached::release)
    }

    /// Gives the error of a superseded engine its real cause.
    pub(super) fn explain(&self, error: Error) -> Error {
        match error {
            Error::Closed
            | Error::RolledBack(_)
            | Error::Failed { cause: Failure::Attached, .. }
                if attachment_state(&self.volume) == Some(AttachmentState::Superseded) =>
            {
                Error::Superseded
            }
            error => error,
        }
    }
}

/// A node's exclusive hold on a volume. If it is dropped, the volume stays attached, as after a crash.
pub struct Attached {
    volume: Volume,
    file: ClusterFile,
    attachment: Mutex<Option<Attachment>>,
    /// The id of the order to detach, however often that is called.
    order: u64,
}

impl Attached {
    /// Attaches as [`EngineVolume::open`] does. The node may then use no other volume.
    pub fn new(
        file: &ClusterFile,
        volume: &Volume,
        access: Access,
        patience: Duration,
    ) -> Result<Self> {
        let (client, refused) = (volume.client(), || Error::Attached(volume.name().to_owned()));
        let replacing = look(volume, access, patience)?;
        let attachment = granted(client.0.control.attach(volume, client.id(), replacing))?;
        let attached = Self::clear(file, volume, attachment.ok_or_else(refused)?, patience)?;
        if access == Access::Inspect { Ok(attached) } else { attached.start() }
    }

    /// Attaches only if the volume's last attachment was to one of `earlier`, of which only the first
    /// may have detached. Otherwise it changes nothing, and gives `None`.
    pub fn resume(
        file: &ClusterFile,
        volume: &Volume,
        earlier: &[NodeId],
        patience: Duration,
    ) -> Result<Option<Self>> {
        let (control, node) = (&volume.client().0.control, volume.client().id());
        let current = volume.hub().common.catalog.lock().volumes().attachment(volume.id());
        if current.is_some_and(|it| !earlier.contains(&it.node)) {
            return Ok(None);
        }
        look(volume, Access::Exclusive, patience)?;
        let Some(after) = current.map(|it| it.node).or(earlier.first().copied()) else {
            return Ok(None);
        };
        let answer = control.reattach(volume, node, after, current);
        granted(answer)?.map(|it| Self::clear(file, volume, it, patience)?.start()).transpose()
    }

    /// Returns once no other node can read or write.
    fn clear(
        file: &ClusterFile,
        volume: &Volume,
        attachment: Attachment,
        patience: Duration,
    ) -> Result<Self> {
        let map = volume.client().0.control.map()?;
        let (id, generation) = (volume.id(), attachment.generation);
        volume
            .hub()
            .each_lane(|it| it.drive(|node, io| node.attach(io, id, generation, map.clone())))
            .for_each(drop);
        wait_for(volume, patience, |it| it != AttachmentState::Clearing)?;
        let attachment = Mutex::new(Some(attachment));
        Ok(Self { volume: volume.clone(), file: file.clone(), attachment, order: random::number() })
    }

    /// Returns once no other node trusts a buffer.
    fn start(self) -> Result<Self> {
        let has_waited = |it| !matches!(it, AttachmentState::Waiting(_));
        match wait_for(&self.volume, Duration::MAX, has_waited)? {
            AttachmentState::Superseded => Err(Error::Superseded),
            _ => Ok(self),
        }
    }

    /// Opens the volume to other nodes. Close the node first.
    pub fn release(&self) -> Result<()> {
        self.end(false)
    }

    /// The same, but the cluster remembers that the node's own clients may still cache the volume.
    pub fn release_under_clients(&self) -> Result<()> {
        self.end(true)
    }

    /// Whether a client of an earlier attachment may have caches from before another host's writes.
    /// While this attachment lasts, that can only cease to be so.
    pub fn has_outdated_clients(&self) -> Result<bool> {
        Ok(self.volume.client().0.control.has_outdated_clients(self.volume.id())?)
    }

    fn end(&self, has_clients: bool) -> Result<()> {
        // Held to the end, so that a clone's call also returns only once the volume is open.
        let mut held = self.attachment.lock();
        let Some(attachment) = *held else { return Ok(()) };
        let control = &self.volume.client().0.control;
        match control.detach_as(self.order, &self.volume, attachment, has_clients) {
            Err(ControlError::Refused(Refusal::Attached(_))) => return Err(Error::Superseded),
            result => result?,
        };
        *held = None;
        if let Err(error) = await_reopening(&control.follow(&self.file), self.volume.id()) {
            let name = self.volume.name();
            tracing::warn!("{name} is detached, but not every server has confirmed it: {error}");
        }
        Ok(())
    }
}

impl From<&Volume> for VolumeRef {
    fn from(volume: &Volume) -> Self {
        Self { id: volume.id(), name: volume.name().to_owned() }
    }
}

/// The attachment to replace. It fails if that one's node runs, unless `access` takes over.
pub(super) fn look(
    volume: &Volume,
    access: Access,
    patience: Duration,
) -> Result<Option<Attachment>> {
    volume.refuse_snapshot()?;
    // No server would answer it.
    if volume.client().is_read_only() {
        return Err(Error::Refused(Failure::ReadOnly.to_string()));
    }
    let (hub, id) = (volume.hub(), volume.id());
    let replacing = hub.common.catalog.lock().volumes().attachment(id);
    let has_ended = replacing.is_some_and(|it| access == Access::After(it.node));
    let access = if has_ended { Access::TakeOver } else { access };
    let takes_over = access == Access::TakeOver;
    hub.each_lane(|it| it.drive(|node, io| node.look_at(io, id, takes_over))).for_each(drop);
    let found = wait_for(volume, patience, |it| it != AttachmentState::Looking)?;
    if found == AttachmentState::Occupied && !takes_over {
        return Err(Error::Attached(volume.name().to_owned()));
    }
    Ok(replacing)
}

/// `None` if another node has come between.
fn granted(answer: std::result::Result<map::Volume, ControlError>) -> Result<Option<Attachment>> {
    match answer {
        Err(ControlError::Refused(Refusal::Attached(_))) => Ok(None),
        answer => Ok(answer?.attachment),
    }
}

pub(super) fn wait_for(
    volume: &Volume,
    patience: Duration,
    reached: impl Fn(AttachmentState) -> bool,
) -> Result<AttachmentState> {
    let began = Instant::now();
    volume.hub().send_all();
    loop {
        match attachment_state(volume).filter(|&it| reached(it)) {
            Some(attachment_state) => return Ok(attachment_state),
            None if volume.hub().common.is_closed() => {
                return Err(Error::Closed);
            }
            None if began.elapsed() > patience => return Err(Error::ShardUnavailable),
            None => thread::sleep(LOOK_GAP),
        }
    }
}

fn attachment_state(volume: &Volume) -> Option<AttachmentState> {
    volume.hub().attachment_state()
}
