//! Real coordinator processes on loopback, used through `Control` and `MapLink`.

mod bad_input;
mod calls;
mod changes;
mod faults;
mod flushes;
mod gatherers;
mod harness;
mod links;
mod recovery;
mod rights;
mod timings;
mod witness;
