//! The rules of database nodes and of the map, and what they share with the servers' rules. Each is
//! a state machine that takes events and the time.
//!
//! They touch no socket, file or clock: the server, the client library and the simulator supply
//! those through traits, so all three run the same logic. Together the machines keep a block's
//! cached copies to one at most, and every read linearizable, whatever is delayed or lost.

pub mod ahead;
pub mod copies;
pub mod fate;
pub mod guard;
pub mod known_map;
pub mod last_known;
pub mod lone_lease;
pub mod map_rules;
pub mod node;
pub mod places;
pub mod restore;
pub mod runs;
pub mod settings;
pub mod timing;
pub mod versions;
