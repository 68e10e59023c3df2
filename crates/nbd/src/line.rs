//! The order among an exclusive gateway's connections.
//!
//! Every request for the volume comes through this gateway. So it can finish the writes of a client
//! that has gone, as long as the requests that came after the hang-up wait for them.

use std::io;
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

use crate::MAX_CONNECTIONS;

pub struct Line {
    /// An epoll set, which keeps their order however late it is asked.
    hang_ups: OwnedFd,
    members: Mutex<Members>,
}

#[derive(Default)]
struct Members {
    present: Vec<Arc<Member>>,
    /// In the order in which their clients hung up.
    gone: Vec<Arc<Member>>,
}

pub struct Member {
    client: UnixStream,
    /// Is hung up once the connection has ended.
    pub life: UnixStream,
}

/// A connection's place, until it is dropped.
pub struct Place {
    line: Arc<Line>,
    pub member: Arc<Member>,
    life: UnixStream,
}

impl Line {
    pub fn new() -> io::Result<Arc<Self>> {
        let hang_ups = epoll::create(CreateFlags::CLOEXEC)?;
        Ok(Arc::new(Self { hang_ups, members: Mutex::default() }))
    }

    pub fn join(self: &Arc<Self>, client: &UnixStream) -> io::Result<Place> {
        let (life, other_end) = UnixStream::pair()?;
        let member = Arc::new(Member { client: client.try_clone()?, life: other_end });
        let mut members = self.members();
        // A hang-up is reported whatever the interest.
        epoll::add(&self.hang_ups, &member.client, member.key(), EventFlags::ONESHOT)?;
        members.present.push(member.clone());
        Ok(Place { line: self.clone(), member, life })
    }

    /// Waits for the connections whose clients have gone, but not past `patience`.
    pub fn drain(&self, patience: Duration) {
        let (gone, start) = (self.members().gone.clone(), Instant::now());
        for member in gone {
            let within = Timespec::try_from(patience.saturating_sub(start.elapsed())).ok();
            let mut life = [PollFd::new(&member.life, PollFlags::empty())];
            retry_on_intr(|| poll(&mut life, within.as_ref())).expect("the socket is open");
        }
    }

    /// With every hang-up so far.
    fn members(&self) -> MutexGuard<'_, Members> {
        let mut members = self.members.lock().expect("no holder panics");
        let mut room = [MaybeUninit::uninit(); MAX_CONNECTIONS];
        let (events, _) = epoll::wait(&self.hang_ups, &mut room, Some(&Timespec::default()))
            .expect("it does not wait, so nothing interrupts it");
        let Members { present, gone } = &mut *members;
        for key in events.iter().map(|it| it.data) {
            gone.extend(present.extract_if(.., |it| it.key() == key));
        }
        members
    }
}

impl Member {
    fn key(&self) -> EventData {
        EventData::new_u64(self.client.as_raw_fd() as u64)
    }
}

impl Place {
    /// A connection that must end before this one starts the requests that it has received.
    pub fn ahead(&self) -> Option<Arc<Member>> {
        self.line.members().gone.first().filter(|it| !Arc::ptr_eq(it, &self.member)).cloned()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        // Its writes must count as a dead node's before anybody passes it.
        let _ = self.life.shutdown(Shutdown::Both);
        let Members { present, gone } = &mut *self.line.members();
        epoll::delete(&self.line.hang_ups, &self.member.client).expect("it was added");
        for list in [present, gone] {
            list.retain(|it| !Arc::ptr_eq(it, &self.member));
        }
    }
}
