//! A seeded simulator that runs onecopy's production state machines under faults.
//!
//! The server, the node, the buffer pool and the map rules are the real ones. Time, the network,
//! the disks and the coordinators' consensus are models. Every promise is checked after every step,
//! and all chance comes from one seed, so a failure replays exactly.

mod callers;
mod check;
mod clones;
mod config;
mod coverage;
mod damage;
mod dice;
mod faults;
mod losses;
mod model;
mod plans;
mod shrinks;
mod sim;
mod snapshots;
mod stamp;
mod thin_clones;
mod timeline;
mod trace;
mod world;

pub use callers::{Done, Ending, Function, Op};
pub use check::{Promise, Verdict, Violation, ensure};
pub use config::{Config, Load, NodeLanes};
pub use coverage::{Coverage, Path};
pub use damage::Wear;
pub use dice::{ms, us};
pub use faults::Fault;
pub use model::node_wires::GATEWAY;
pub use model::witnesses::Ailment;
pub use plans::{Plan, Totals, run_seed, run_seed_in_one_lane, run_seed_unbatched, scale};
pub use sim::Sim;
pub use timeline::Host;
