//! The clock, sockets and event loop that storage servers, database nodes and tools share.
//!
//! Nothing that an event loop calls here blocks, except [`Poller::wait`]. Every buffer is bounded,
//! an idle link holds none, and a steady flow of messages allocates nothing. A loop looks like this:
//!
//! ```no_run
//! # use onecopy_net::{Inbox, LinkEvent, Links, Poller};
//! # use onecopy_os::clock;
//! # fn run(credential: onecopy_auth::Credential) -> std::io::Result<()> {
//! let mut poller = Poller::new(std::time::Duration::from_micros(200))?;
//! let mut links = Links::<()>::new(&poller, credential);
//! let mut inbox = Inbox::default();
//! loop {
//!     links.begin_round(poller.wait(links.deadline())?);
//!     while let Some((link, _tag, event)) = links.next_event(&mut inbox) {
//!         if let LinkEvent::Frame(body) = event {
//!             links.send(link, &Some(body));
//!             poller.stay_awake(clock::now());
//!         }
//!     }
//!     links.flush(clock::now());
//! }
//! # }
//! ```

pub mod admin;
mod chores;
mod connection;
mod error;
mod framer;
pub mod handshake;
mod links;
mod loop_set;
mod names;
mod poller;
pub mod socket;
mod strangers;
mod wakefulness;

pub use chores::Chore;
pub use connection::Connection;
pub use error::NetError;
pub use framer::Framer;
pub use links::{
    FRAME_PATIENCE, HANDSHAKE_TIMEOUT, Inbox, LinkEvent, LinkId, Links, Released, Turns,
};
pub use loop_set::LoopSet;
pub use poller::{Poller, Ready, Waker};
pub use strangers::Strangers;
