//! The format of a backup, as docs/backup.md gives it: a header, extents of blocks, and an end mark.
//!
//! Each record has a checksum, its backup's random id and its own offset. So none passes if it is
//! damaged, belongs to another backup or has moved, and only a whole backup leads to its end mark.

mod chain;
mod reader;
mod record;
#[cfg(test)]
mod tests;
mod writer;

pub use self::chain::Chain;
pub use self::reader::Reader;
pub use self::record::{Ending, Header, MAGIC, find_record};
pub use self::writer::Writer;
