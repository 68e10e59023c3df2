//! Keeps a device's connections alive.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use super::device::Device;
use super::netlink::{Driver, RESEND_SECONDS};
use super::pair::Pair;
use crate::{Gateway, REST, connection};

/// A device keeps its number of them for life.
const CONNECTIONS: usize = 4;
/// How long the kernel may take to begin reading a connection.
const READER_PATIENCE: Duration = Duration::from_secs(3);
/// How long storage may take to show that it answers. Lost connections wait meanwhile.
const STORAGE_PATIENCE: Duration = Duration::from_secs(5);
/// How many new devices are tried. The threads that came too late for one are there for the next.
const TRIES: usize = 5;

pub enum Event {
    Signal,
    /// The volume has gone back, so the kernel's caches are of no use to any gateway.
    GoneBack,
    /// A connection has ended, and whether the kernel said that the device ends too.
    Ended(bool),
}

pub struct Mapping {
    pub driver: Driver,
    pub gateway: Arc<Gateway>,
    /// In bytes.
    pub size: u64,
    pub sender: Sender<Event>,
}

impl Mapping {
    /// Goes on with the device that was `left`, or else makes one.
    pub fn begin(&self, left: Option<Device>, backend: &str) -> io::Result<Device> {
        if let Some(device) = left {
            return (0..CONNECTIONS).try_for_each(|_| self.reconnect(&device)).map(|()| device);
        }
        let made = (0..TRIES).find_map(|_| self.try_new_device(backend).transpose());
        made.unwrap_or_else(|| Err(io::Error::other("the driver does not read its connections")))
    }

    /// Says whether the device has ended. `on_ready` is called once it has the volume's size.
    pub fn serve(
        &self,
        device: &Device,
        events: &Receiver<Event>,
        on_ready: impl FnOnce(),
    ) -> io::Result<bool> {
        let began = Instant::now();
        while device.size()? != self.size {
            if let Ok(event) = events.recv_timeout(REST) {
                if let Some(has_ended) = self.handle(device, event)? {
                    return Ok(has_ended);
                }
            } else if self.requests_end_promptly(device, began)? {
                self.driver.resize(device.key(), self.size)?;
                break;
            }
        }
        on_ready();
        let mut endings = events.iter().filter_map(|it| self.handle(device, it).transpose());
        endings.next().expect("it has a sender itself")
    }

    /// A request that stalls during a resize ends connections, which cannot be replaced until it has
    /// ended. So those that a dead gateway took must have been sent again, and every shard must answer.
    fn requests_end_promptly(&self, device: &Device, began: Instant) -> io::Result<bool> {
        let are_resent = began.elapsed().as_secs() > RESEND_SECONDS || !device.has_requests()?;
        Ok(are_resent && self.gateway.volume.with_timeout(STORAGE_PATIENCE).settle().is_ok())
    }

    /// If the gateway is to stop, says whether the device has ended.
    fn handle(&self, device: &Device, event: Event) -> io::Result<Option<bool>> {
        match event {
            Event::Signal => device.end_if_idle(&self.driver).map(Some),
            // After the kernel's own word too, as a reconnection may have crossed that.
            Event::GoneBack | Event::Ended(true) if device.exists() => {
                device.cut_off(&self.driver).map(|()| Some(true))
            }
            Event::GoneBack | Event::Ended(_) => {
                thread::sleep(REST);
                match self.reconnect(device) {
                    _ if !device.exists() => Ok(Some(true)),
                    outcome => outcome.map(|()| None),
                }
            }
        }
    }

    /// `None` if the kernel has left a connection unread. See [`Pair`].
    fn try_new_device(&self, backend: &str) -> io::Result<Option<Device>> {
        let pairs = (0..CONNECTIONS).map(|_| Pair::new()).collect::<io::Result<Vec<_>>>()?;
        let is_read_only = self.gateway.volume.is_read_only();
        let index = self.driver.connect(backend, (self.size, is_read_only), &pairs)?;
        let (device, deadline) =
            (Device { index, backend: backend.into() }, Instant::now() + READER_PATIENCE);
        // Without its backend no later gateway would find it.
        if !device.exists() {
            self.driver.disconnect(index)?;
            return Err(ErrorKind::Unsupported.into());
        }
        if !pairs.iter().all(|it| it.is_read_by(deadline).unwrap_or(false)) {
            tracing::warn!("the kernel has left a connection unread, so the device is made again");
            device.cut_off(&self.driver)?;
            return if device.ends_soon() { Ok(None) } else { Err(ErrorKind::ResourceBusy.into()) };
        }
        pairs.into_iter().try_for_each(|it| self.start_connection(it))?;
        if !is_read_only && let Err(error) = device.limit_trims() {
            tracing::warn!("long trims may have to be sent again: {error}");
        }
        Ok(Some(device))
    }

    /// One at a time, so that no two wait for a reader together. One that finds no place ends at once.
    fn reconnect(&self, device: &Device) -> io::Result<()> {
        let pair = Pair::new()?;
        self.driver.reconnect(device.key(), &pair)?;
        pair.is_read_by(Instant::now() + READER_PATIENCE)?;
        self.start_connection(pair)
    }

    fn start_connection(&self, Pair { own, .. }: Pair) -> io::Result<()> {
        let (gateway, sender, size) = (Arc::clone(&self.gateway), self.sender.clone(), self.size);
        let serve = move || {
            let ending = connection::serve_kernel(own, size, &gateway);
            let ending = ending.inspect_err(|it| tracing::warn!("closed a connection: {it}"));
            _ = sender.send(Event::Ended(ending.unwrap_or(false)));
        };
        thread::Builder::new().name("nbd".into()).spawn(serve).map(drop)
    }
}
