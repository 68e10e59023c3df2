//! What every process needs to find its cluster and to follow the map.
//!
//! [`ClusterFile`] says who is where, [`DataDir`] keeps a directory to one process of one cluster,
//! [`Control`] makes an operator's calls, and [`MapLink`] follows the map in the background. Only
//! committed parts of the map ever come out of this crate, and no call waits without a limit.

mod address;
pub mod bundles;
mod connection;
mod control;
mod coordinator_entry;
mod credentials;
mod crowding;
mod data_dir;
mod detours;
mod file;
mod held;
mod host_notes;
mod identity;
mod link;
pub mod messages;
mod patience;
mod race;
mod relocation;
mod roll_call;
mod roster;
mod server_entry;
mod shards;
mod spares;
mod threads;
mod trial;
pub mod units;
mod validation;

pub use onecopy_map_rules::{Holding, LossReport, Refusal, Source, Succession, check_volume_name};

pub use self::address::Address;
pub use self::control::{Control, ControlError};
pub use self::coordinator_entry::CoordinatorEntry;
pub use self::credentials::CREDENTIALS_DIR;
pub use self::crowding::CrowdedDomain;
pub use self::data_dir::{DataDir, DataDirError, Role, check_version, replace_file};
pub use self::file::ClusterFile;
pub use self::held::Gone;
pub use self::host_notes::HostNotes;
pub use self::identity::Identity;
pub use self::link::{Interest, MapLink, NoteReader, OwnRun, Vouching};
pub use self::roll_call::{CoordinatorState, CoordinatorStatus};
pub use self::roster::VoterSet;
pub use self::server_entry::ServerEntry;
pub use self::shards::servers_needed;
pub use self::threads::MAX_THREADS;
pub use self::units::{format_size, parse_size, parse_time};
pub use self::validation::FileError;
