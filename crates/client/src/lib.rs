//! The database's side of onecopy: a buffer cache whose misses and evictions go to a cluster.
//!
//! ```no_run
//! use onecopy_client::{BLOCK_SIZE, Client, ClusterFile, Options};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(&ClusterFile::load("cluster.toml")?, Options::default())?;
//! let volume = client.volume("accounts")?;
//! let version = volume.write(7, &[1; BLOCK_SIZE])?;
//! let page = volume.read(7)?;
//! assert_eq!((page[0], page.version()), (1, version));
//! # Ok(()) }
//! ```
//!
//! The rules are in [`onecopy_node_rules`]. This crate gives them sockets, a clock and threads,
//! and keeps these true:
//! - A hit takes no lock and makes no system call.
//! - An operation runs to its end whether or not its caller still waits, so no grant is orphaned.
//! - Some thread always answers recalls and renews leases, whatever the application is doing.
//! - No code of the application (a waker, an iterator) runs under a lane's lock.

mod admission;
mod catalog;
mod client;
mod counters;
mod engine_mode;
mod error;
mod hub;
mod lanes;
mod limit;
mod mailbox;
mod open;
mod options;
mod queue;
mod recipient;
mod recording;
mod request;
mod runtime;
mod sync;
mod volume;

pub use client::Client;
pub use counters::Counters;
pub use engine_mode::{
    Access, Answer, Attached, EngineCompletion, EngineOptions, EngineQueue, EngineRequest,
    EngineVolume, Eviction, Grant, Lease, OnRecall, SharedQueue,
};
pub use error::{Error, Result};
pub use onecopy_cluster::ClusterFile;
pub use onecopy_protocol::settings::{Population, ReadAhead};
pub use onecopy_wire::session::{Failure, Placement, Source};
pub use onecopy_wire::{BLOCK_SIZE, Block, NodeId, ShardId, Version, VolumeId};
pub use options::{Driver, Options};
pub use queue::Queue;
pub use recording::Recording;
pub use request::{Completion, Page, Request, Response, WriteOptions};
pub use volume::{Change, Updated, Volume};
