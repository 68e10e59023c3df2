//! The order among an exclusive gateway's connections.
//!
//! Every request for the volume comes through this gateway. So it can finish the writes of a client
//! that has gone, as long as the requests that came after the hang-up wait for them.

use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

/// The connections, oldest first.
#[derive(Default)]
pub struct Line(Mutex<Vec<Arc<Member>>>);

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
    pub fn join(self: &Arc<Self>, client: &UnixStream) -> io::Result<Place> {
        let (life, other_end) = UnixStream::pair()?;
        let member = Arc::new(Member { client: client.try_clone()?, life: other_end });
        self.members().push(member.clone());
        Ok(Place { line: self.clone(), member, life })
    }

    /// Waits for the connections whose clients have gone, but not past `patience`.
    pub fn drain(&self, patience: Duration) {
        let (members, start) = (self.members().clone(), Instant::now());
        for member in members.iter().filter(|it| it.has_gone()) {
            hangs_up(&member.life, patience.saturating_sub(start.elapsed()));
        }
    }

    fn members(&self) -> MutexGuard<'_, Vec<Arc<Member>>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Member {
    fn has_gone(&self) -> bool {
        hangs_up(&self.client, Duration::ZERO)
    }
}

impl Place {
    /// A connection that must end before this one starts the requests that it has received.
    /// Of two whose clients have gone, the older goes first.
    pub fn ahead(&self) -> Option<Arc<Member>> {
        let members = self.line.members();
        let first = (members.len() > 1).then(|| first_gone(&members)).flatten()?;
        (!Arc::ptr_eq(first, &self.member)).then(|| first.clone())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        // Its writes must count as a dead node's before anybody passes it.
        let _ = self.life.shutdown(Shutdown::Both);
        self.line.members().retain(|it| !Arc::ptr_eq(it, &self.member));
    }
}

fn first_gone(members: &[Arc<Member>]) -> Option<&Arc<Member>> {
    Some(&members[first_hung_up(members.iter().map(|it| &it.client), Duration::ZERO)?])
}

fn hangs_up(socket: &UnixStream, within: Duration) -> bool {
    first_hung_up([socket], within).is_some()
}

fn first_hung_up<'a>(
    sockets: impl IntoIterator<Item = &'a UnixStream>,
    within: Duration,
) -> Option<usize> {
    // A hang-up is reported whatever the interest.
    let watch = |socket| PollFd::new(socket, PollFlags::empty());
    let mut sockets = Vec::from_iter(sockets.into_iter().map(watch));
    let within = Timespec::try_from(within).ok();
    retry_on_intr(|| poll(&mut sockets, within.as_ref())).expect("the sockets are open");
    sockets.iter().position(|it| !it.revents().is_empty())
}
