//! PostgreSQL on a real cluster. Building it needs Debian, bison and flex:
//!
//! ```sh
//! cargo xtask postgres && cargo xtask test --test postgres -- --ignored
//! ```

#[path = "../common/mod.rs"]
mod common;

mod backups;
mod branches;
mod checkpoints;
mod conversions;
mod copies;
mod faults;
mod hosts;
mod instance;
mod lanes;
mod lost_files;
mod lost_hosts;
mod outages;
mod overwritten_wal;
mod patroni;
mod power_cuts;
mod rebuilds;
mod refusals;
mod regression;
mod releases;
mod second_instance;
mod site;
mod slots;
mod snapshots;
mod space;
mod standbys;
mod suites;
mod timelines;
mod waits;
mod watching;
