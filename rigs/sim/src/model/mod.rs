//! Stand-ins for all that is outside the state machines, each as hostile as its contract allows.

pub mod card;
pub mod clock;
pub mod coordinators;
mod credentials;
pub mod disk;
pub mod engine;
pub mod gatherer;
pub mod image;
mod judge;
pub mod lane;
pub mod links;
pub mod network;
pub mod node;
pub mod node_wires;
mod notes;
pub mod process;
pub mod server;
mod tunnels;
pub mod witnesses;
pub mod workload;
