//! PostgreSQL with a tablespace on a real cluster. Building it needs Debian, bison and flex:
//!
//! ```sh
//! cargo xtask postgres && cargo xtask test --test postgres -- --ignored
//! ```

#[path = "../common/mod.rs"]
mod common;

mod backups;
mod copies;
mod directories;
mod durable;
mod faults;
mod homes;
mod instance;
mod outages;
mod refusals;
mod regression;
mod second_instance;
mod site;
mod space;
#[path = "../common/trace.rs"]
#[allow(dead_code, reason = "these tests use a part of it")]
mod trace;
mod waits;
mod watching;
