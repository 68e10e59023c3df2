//! Real coordinator processes on loopback, used through `Control` and `MapLink`.

mod calls;
mod harness;
