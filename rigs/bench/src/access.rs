//! One page access of a database, before its buffer cache.

use serde::{Deserialize, Serialize};

/// What the database does with a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Reads it through its cache.
    Read,
    /// Writes it, and keeps it cached.
    Write,
    /// Reads it without caching it.
    Scan,
}

/// What a page is to the database, as far as the report tells pages apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Rows, or anything in a trace.
    Data,
    /// Part of the index that all nodes share.
    Index,
    /// The one block that all nodes keep reading.
    Hot,
}

/// A page access.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// What is done.
    pub op: Op,
    /// To which page. Pages are numbered densely from zero, so they can index a table. In a
    /// workload they are the volume's blocks; a trace has [`crate::trace::Trace::blocks`].
    pub page: u32,
    /// What the page is.
    pub role: Role,
}

impl Access {
    /// An access to a page of rows.
    pub fn data(op: Op, page: u32) -> Self {
        Self { op, page, role: Role::Data }
    }
}
