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
    /// One of a server's lanes, counted from zero.
    LaneId(u8), "{}"
);
id!(
    /// One of a database node's lanes, counted from zero.
    NodeLane(u8), "{}"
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
    Term(u64), "{}"
);
id!(
    /// One node's leased hold on one shard. Unique within a lane of a server's incarnation.
    SessionId(u64), "{}"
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

/// A server's process, as the in-sync set names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    /// Which server.
    pub server: ServerId,
    /// Which run of it.
    pub incarnation: Incarnation,
}

/// A place in a shard's history. It rises by one with each write and by more with each term, and is
/// never reused.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    /// The version of a block that was never written.
    pub const ZERO: Self = Self(0);

    /// The following version.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.checked_add(1).expect("a primary orders no write near the end"))
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v{self}")
    }
}
