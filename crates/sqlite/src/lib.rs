//! A loadable SQLite VFS that keeps a database and its rollback journal on a volume.
//!
//! It keeps these true:
//! - SQLite's locks hold across nodes. One that goes silent is broken, and its holder can then
//!   neither return a page nor change one that matters.
//! - A page that SQLite copied answers no read in a later transaction.
//!
//! All `unsafe` code is in the `ffi` module.

mod connect;
mod control;
mod database;
mod error;
mod ffi;
mod lock;
mod lock_entry;
mod lookout;
mod originals;
mod ousted;
mod registry;
mod shared;
mod vacancy;
