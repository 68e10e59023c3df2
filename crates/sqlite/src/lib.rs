//! A loadable SQLite VFS that keeps a database and what makes its commits atomic on a volume.
//!
//! It keeps these true:
//! - SQLite's locks hold across nodes. One that goes silent is broken, and its holder can then
//!   change no page that matters.
//! - A transaction reads the database as one commit left it, with or without its lock.
//! - A page that SQLite copied answers no read in a later transaction.
//! - An error that SQLite could pass over ends its connection.
//! - It sets no trace, handler or hook on a connection that has not ended, and changes no other VFS.
//!
//! All `unsafe` code is in the `ffi` module.

mod blocks;
mod connect;
mod control;
mod database;
mod error;
mod ffi;
mod lock;
mod originals;
mod redo;
mod ring;
mod snapshot;
mod spool;
mod vacancy;
