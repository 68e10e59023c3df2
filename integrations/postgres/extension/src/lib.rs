//! The part of the PostgreSQL extension that runs inside PostgreSQL's own processes.
//!
//! Those are forked, have one thread, and leave errors by `longjmp`. So this crate starts no thread,
//! opens no connection and never calls PostgreSQL: `onecopy.c` calls it, and raises its errors. The
//! volume is in the hands of an agent, which the postmaster starts anew with each shared memory.

mod agent;
mod exports;
mod files;
mod pages;
mod wal;
