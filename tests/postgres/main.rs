//! PostgreSQL with a tablespace on a real cluster. These tests fetch and build PostgreSQL, which
//! needs Debian, bison and flex, so run them with `cargo test --test postgres -- --ignored`.

#[path = "../common/mod.rs"]
mod common;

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
