//! Load for a running cluster, with every answer checked and every wait timed.
//!
//! [`measure`] plans a run and conducts it. The load comes from node processes, which know the run
//! only through a byte stream of orders and answer with tallies that add up. No answer goes
//! unchecked, the accesses never depend on what the cluster answers, and an open loop counts each
//! wait from the moment its request was due.

pub mod access;
mod crew;
mod meter;
mod node;
mod options;
mod orders;
pub mod pages;
mod plan;
mod progress;
mod remote;
pub mod report;
mod run;
mod shared;
pub mod stamp;
mod tally;
pub mod trace;
pub mod workload;

pub use node::{join, serve_node};
pub use options::Options;
pub use report::Report;
pub use run::measure;
pub use workload::Workload;

/// The subcommand with which [`measure`] starts its node processes.
pub const NODE_COMMAND: &str = "bench-node";
