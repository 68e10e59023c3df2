//! What the rules of the nodes, the servers and the map share. Each of those is
//! a state machine that takes events and the time.
//!
//! They touch no socket, file or clock: the server, the client library and the simulator supply
//! those through traits, so all three run the same logic. Together the machines keep a block's
//! cached copies to one at most, and every read linearizable, whatever is delayed or lost.

pub mod ahead;
pub mod copies;
pub mod guard;
pub mod health;
pub mod known_map;
pub mod meter;
pub mod places;
pub mod settings;
pub mod sharding;
pub mod slices;
pub mod timing;
pub mod versions;
