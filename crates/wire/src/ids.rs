//! Identifiers and counters, one type each so that they cannot be mixed up.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

id!(
    /// A cluster, drawn at random when its file is made.
    ClusterId(u64), "{:016x}"
);
id!(
    /// A storage server's place in the cluster file.
    ServerId(u32), "{}"
);
id!(
    /// One run of a server's process, drawn at random when it starts.
    Incarnation(u64), "{:016x}"
);
id!(
    /// One run of a database node, drawn at random when it starts.
    NodeId(u64), "{:016x}"
);
id!(
    /// An index into the map's shards.
    ShardId(u32), "{}"
);
id!(
    /// A volume. Never reused, and at most [`VolumeId::MAX`].
    VolumeId(u32), "{}"
);
id!(
    /// Counts a shard's primaries. Zero until the shard has had one.
    Term(u32), "{}"
);
id!(
    /// One node's leased hold on one shard. Unique within a server's incarnation.
    SessionId(u32), "{}"
);
id!(
    /// Names one cached copy: a grant to a node, or a stay in storage RAM. Never reused.
    Token(u64), "{:016x}"
);

id!(
    /// One credential, drawn at random when it is issued.
    Serial(u64), "{:016x}"
);

impl VolumeId {
    /// The highest id that fits a block address.
    pub const MAX: Self = Self((1 << 24) - 1);
}

impl Term {
    /// The highest term that fits a version.
    pub const MAX: Self = Self((1 << (64 - Version::SEQUENCE_BITS)) - 1);
}

/// A server's process, as the in-sync set names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    /// Which server.
    pub server: ServerId,
    /// Which run of it.
    pub incarnation: Incarnation,
}

/// A place in a shard's history: the term, then the sequence within it. Never reused.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    const SEQUENCE_BITS: u32 = 44;

    /// The version of a block that was never written.
    pub const ZERO: Self = Self(0);

    /// Where a term starts. Its first write follows this.
    pub const fn start_of(term: Term) -> Self {
        Self((term.0 as u64) << Self::SEQUENCE_BITS)
    }

    /// The term of the primary that ordered this write.
    pub const fn term(self) -> Term {
        Term((self.0 >> Self::SEQUENCE_BITS) as u32)
    }

    /// The write's number within its term.
    pub const fn sequence(self) -> u64 {
        self.0 & ((1 << Self::SEQUENCE_BITS) - 1)
    }

    /// The following version.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.term(), self.sequence())
    }
}

impl fmt::Debug for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v{self}")
    }
}
