//! Serves a volume to this host's kernel, as a block device.
//!
//! The device outlives its gateway, and its requests wait for the next. That one goes on only in
//! succession to the last, as the kernel's caches would destroy what another host has written. A new
//! device has no caches, so it needs no such proof.

mod device;
mod mapping;
mod netlink;
pub(crate) mod pair;

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;

use onecopy_cluster::{ClusterFile, check_volume_name, parse_size};
use onecopy_wire::BLOCK_SIZE;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use self::device::Device;
use self::mapping::{Event, Mapping};
use self::netlink::Driver;
use crate::note::Note;
use crate::{DEFAULT_CACHE, Gateway, Node};

/// Has a link to each mapped volume's device, which keeps its name whichever device that is.
const LINKS: &str = "/run/onecopy-nbd";
/// In that. No volume can have this name.
const OWN_FILES: &str = ".state";

/// The options of `onecopy nbd map`.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The volume, or a snapshot as VOLUME@NAME
    pub volume: String,
    /// The size of this node's buffer cache
    #[arg(long, value_name = "SIZE", default_value = DEFAULT_CACHE, value_parser = parse_size)]
    pub cache: u64,
}

/// Why a volume cannot be mapped or unmapped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Error {
    #[error("the kernel has no NBD driver ({0}); run `modprobe nbd`, or serve a --socket")]
    NoDriver(io::Error),
    #[error("cannot set up the kernel's device: {0}; it takes root, and Linux 5.19 or later")]
    Device(#[from] io::Error),
    #[error("{0:?} is no name of a volume or a snapshot; see `onecopy volume list`")]
    BadName(String),
    #[error("volume {0:?} is mapped already, at {LINKS}/{0}")]
    Mapped(String),
    #[error("volume {0:?} is not mapped on this host")]
    NotMapped(String),
    #[error(
        "{0} is in use; unmount it and end what has it open, or add --force to fail its requests"
    )]
    InUse(PathBuf),
    #[error(
        "another host may have had volume {volume:?} since {device} was last served, or it has gone \
         back, and this kernel's caches would destroy it; run `onecopy nbd unmap {volume} --force`, \
         unmount and close the device, and then map it again"
    )]
    Outdated { volume: String, device: PathBuf },
}

/// The files of one volume's mapping.
pub struct Site {
    link: PathBuf,
}

impl Site {
    /// Makes their directory.
    pub fn of(volume: &str) -> Result<Self, Error> {
        if volume.splitn(2, '@').any(|it| check_volume_name(it).is_err()) {
            return Err(Error::BadName(volume.into()));
        }
        DirBuilder::new().recursive(true).mode(0o755).create(Path::new(LINKS).join(OWN_FILES))?;
        Ok(Self { link: Path::new(LINKS).join(volume) })
    }

    /// A file of the gateway's own.
    pub fn file(&self, kind: &str) -> PathBuf {
        let name = self.link.file_name().expect("it ends in the volume's name");
        Path::new(LINKS).join(OWN_FILES).join(name).with_added_extension(kind)
    }

    /// A gateway holds it for life.
    fn lock(&self) -> io::Result<File> {
        File::create(self.file("lock"))
    }

    fn leads_to(&self, device: &Device) -> bool {
        fs::read_link(&self.link).is_ok_and(|it| it == device.path())
    }

    fn link_to(&self, device: &Device) -> io::Result<()> {
        match self.leads_to(device) {
            true => Ok(()),
            false => self.unlink().and_then(|()| symlink(device.path(), &self.link)),
        }
    }

    fn unlink(&self) -> io::Result<()> {
        let is_gone = |error: &io::Error| error.kind() == ErrorKind::NotFound;
        fs::remove_file(&self.link).or_else(|it| if is_gone(&it) { Ok(()) } else { Err(it) })
    }
}

/// Serves until the device is unmapped, or SIGINT or SIGTERM. Those leave a device that is in use
/// waiting, and its volume attached. `on_ready` is given the device's path.
pub fn map(
    file: &ClusterFile,
    Options { volume: name, cache }: &Options,
    on_ready: impl FnOnce(&Path),
) -> Result<(), crate::Error> {
    let (driver, site) = (Driver::find().map_err(Error::NoDriver)?, Site::of(name)?);
    let lock = site.lock().map_err(Error::Device)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => Error::Mapped(name.clone()),
        TryLockError::Error(error) => error.into(),
    })?;
    // So that its own allocations never wait for the writes that it is to carry out.
    if let Err(error) = rustix::process::configure_io_flusher_behavior(true) {
        tracing::warn!("a host that is short of memory may hang: {error}; grant CAP_SYS_RESOURCE");
    }
    let node = Node::connect(file, name, *cache, None)?;
    let backend = format!("{}{} {}", Device::backend_prefix(name), file.id, node.volume.id());
    let size = node.volume.confirmed_blocks()? * BLOCK_SIZE as u64;
    let left = Device::find(name).map_err(Error::Device)?;
    let (sender, events) = mpsc::channel();
    let mut signals = Signals::new([SIGINT, SIGTERM]).map_err(crate::Error::Signals)?;
    let gateway = attach(node, &site, left.as_ref().map(|it| (it, &*backend)))?;
    let mapping = Mapping { driver, gateway: Arc::clone(&gateway), size, sender: sender.clone() };
    let teller = sender.clone();
    gateway.watch_history(move || _ = teller.send(Event::GoneBack));
    thread::spawn(move || signals.forever().try_for_each(|_| sender.send(Event::Signal)));
    let has_ended = mapping.begin(left, &backend).and_then(|device| {
        site.link_to(&device)?;
        mapping.serve(&device, &events, || on_ready(&device.path()))
    });
    gateway.stop();
    if has_ended.as_ref().is_ok_and(|&it| it) || Device::find(name).is_ok_and(|it| it.is_none()) {
        site.unlink().map_err(Error::Device)?;
        match gateway.tenancy.end() {
            Err(crate::Error::Client(onecopy_client::Error::Superseded)) => {}
            released => released?,
        }
    }
    gateway.volume.check_history().map_err(crate::Error::HistoryEnded)?;
    Ok(has_ended.map(drop).map_err(Error::Device)?)
}

/// `left` is the device that an earlier gateway has left, and the backend that it must have.
fn attach(
    node: Node,
    site: &Site,
    left: Option<(&Device, &str)>,
) -> Result<Arc<Gateway>, crate::Error> {
    let (volume, place) = (node.volume.name().to_owned(), site.file("device"));
    // A snapshot never changes.
    let is_exclusive = !node.volume.is_snapshot();
    let note = is_exclusive.then(|| Note::beside(&node, &place)).transpose()?;
    let Some((device, backend)) = left else {
        note.map_or(Ok(()), |it| it.remove())?;
        return node.into_gateway(&place, is_exclusive);
    };
    let outdated = Error::Outdated { volume, device: device.path() }.into();
    let is_current = |it: Note| it.read().map(|it| it.is_some_and(|it| !it.has_gone_back));
    let is_noted = note.map_or(Ok(true), is_current)?;
    // A forced unmap takes the link away.
    if !(is_noted && site.leads_to(device) && device.backend == backend) {
        return Err(outdated);
    }
    node.into_gateway(&place, is_exclusive).map_err(|error| match error {
        crate::Error::Outdated { .. } => outdated,
        other => other,
    })
}

/// Ends the volume's device, and waits until its gateway has let the volume go. Unless it is
/// `forced`, that fails while the device is in use. Returns the device's path.
pub fn unmap(volume: &str, forced: bool) -> Result<PathBuf, Error> {
    let (driver, site) = (Driver::find().map_err(Error::NoDriver)?, Site::of(volume)?);
    let device = Device::find(volume)?.ok_or_else(|| Error::NotMapped(volume.into()))?;
    if !forced && !device.end_if_idle(&driver)? {
        return Err(Error::InUse(device.path()));
    }
    site.unlink()?;
    if device.exists() {
        device.cut_off(&driver)?;
    }
    site.lock()?.lock()?;
    Ok(device.path())
}
