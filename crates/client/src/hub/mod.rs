//! Shares a node's lanes among threads, and decides which of them does the I/O.
//!
//! Waking a core takes longer than a RAM hit. So a caller that waits drives the lanes itself, and
//! the background thread listens to the sockets only while no caller does. No thread holds two
//! lanes, or a lane and the admission queue.

mod ahead;
pub(crate) mod background;
mod calls;
mod handover;
mod lane_set;
mod lanes;
mod relief;
mod roll;
mod signal;
mod socket_owner;
#[cfg(test)]
mod tests;
mod wait;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

pub(crate) use ahead::Runs;
pub(crate) use lane_set::LaneSet;
use lane_set::{Earliest, Offered};
use lanes::Lane;
use onecopy_net::{Poller, Waker};
use onecopy_node_rules::{AttachmentState, Shares};
use onecopy_os::fork::Origin;
use onecopy_os::sync::Mutex;
use onecopy_pool::{Budget, Padded};
use onecopy_wire::Time;
use onecopy_wire::map::MapUpdate;
use relief::DivisibleWork;
use socket_owner::{Sentry, SocketOwner};
pub(crate) use socket_owner::{is_attending, watch_sockets};
pub(crate) use wait::{Waiter, cooperate};

use crate::admission::{Admission, Room};
use crate::runtime::{Common, Runtime};
use crate::{Driver, Error, Options, Result};

/// What a hub is made of.
pub(crate) struct Parts {
    pub common: Arc<Common>,
    pub shares: Shares,
    pub lanes: Vec<Runtime>,
    pub budget: Budget,
    pub runs: Runs,
    /// Of all lanes' sockets.
    pub poller: Poller,
    /// See [`Admission::new`].
    pub size_bell: SyncSender<()>,
}

pub(crate) struct Hub {
    /// In a forked child, nothing else here may be locked, sent through or dropped.
    origin: Origin,
    pub common: Arc<Common>,
    pub shares: Shares,
    lanes: Box<[Lane]>,
    budget: Budget,
    runs: Runs,
    pub room: Room,
    admission: Mutex<Admission>,
    poller: Padded<Mutex<Poller>>,
    /// Readable while a socket needs a turn.
    pub sockets: Waker,
    /// Each queue's descriptor that watches them holds a count.
    pub watchers: Arc<()>,
    offered: Offered,
    divisible_work: DivisibleWork,
    pub declines_relief: AtomicBool,
    /// The lanes that have work for a thread that would otherwise only wait.
    idle_work: Offered,
    /// When some lane needs a turn even if no socket does.
    next_due: Earliest,
    /// The background thread wakes by then, for an operation's deadline.
    alarm: Earliest,
    socket_owner: SocketOwner,
    sentry: Sentry,
    driver: Driver,
    poll: Duration,
}

impl Hub {
    pub fn new(parts: Parts, options: &Options, poll: Duration) -> io::Result<Self> {
        let Parts { common, shares, lanes, budget, runs, poller, size_bell } = parts;
        let sockets = poller.waker();
        Ok(Self {
            origin: Origin::here(),
            shares,
            lanes: lanes.into_iter().map(Lane::new).collect(),
            budget,
            runs,
            room: Room::new(options.max_in_flight),
            admission: Mutex::new(Admission::new(common.timeout, size_bell)),
            poller: Padded(Mutex::new(poller)),
            offered: Offered::default(),
            divisible_work: DivisibleWork::default(),
            declines_relief: (options.driver != Driver::Caller || poll.is_zero()).into(),
            idle_work: Offered::default(),
            next_due: Earliest::new(Time::ZERO),
            alarm: Earliest::new(Time::NEVER),
            socket_owner: SocketOwner::new(common.background.clone(), sockets.clone())?,
            sentry: Sentry::new(&sockets)?,
            sockets,
            watchers: Arc::default(),
            common,
            driver: options.driver,
            poll,
        })
    }

    /// Whether this process only inherited it through `fork`.
    #[inline]
    pub fn is_inherited(&self) -> bool {
        self.origin.is_inherited()
    }

    pub fn check_origin(&self) -> Result<()> {
        if self.is_inherited() { Err(Error::Inherited) } else { Ok(()) }
    }

    pub fn on_map(&self, update: &MapUpdate) {
        update.volumes.iter().for_each(|volumes| self.common.merge_volumes(volumes));
        update.version.into_iter().for_each(|version| self.common.note_version(version));
        self.each_lane(|runtime| runtime.on_map(update.clone())).for_each(drop);
        self.admit(|_| {});
        self.send_all();
    }

    /// `None` in a forked child too.
    pub fn attachment_state(&self) -> Option<AttachmentState> {
        let lanes = || self.each_lane(|runtime| runtime.attachment_state());
        (!self.is_inherited()).then(|| AttachmentState::of_lanes(lanes()))?
    }

    /// Until when an attached engine may trust its buffers, or `None` if it never may again.
    pub fn trusted_until(&self) -> Option<Time> {
        self.common.trusted_until().filter(|_| !self.is_inherited())
    }

    /// Closes every lane, after which the background thread ends.
    pub fn close(&self) {
        self.common.note_closed();
        self.admit(Admission::close);
        self.each_lane(Runtime::close).for_each(drop);
        self.socket_owner.summon();
    }
}
