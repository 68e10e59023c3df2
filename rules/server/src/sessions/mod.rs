//! The database nodes that are connected to a lane, and the way in for what they say.
//!
//! Their state is [`Nodes`]: the roster, the connections, the hellos that wait, and the logical time.
//! Only this folder admits or drops a node. The rest of the lane may ask who is there, give an
//! arrival its time and a session its id, and answer a [`Caller`] through `Cx::reply`.

mod attachments;
mod contests;
mod from_nodes;
mod histories;
mod nodes;
mod proofs;
mod reach;
mod relayed;

pub use self::contests::Ruling;
pub(crate) use self::nodes::{Account, Caller, Nodes, Sender};
pub use self::proofs::Signer;
