//! All that the store knows of a block.

use onecopy_server_rules::disk::{Cause, Condition, Flaw};
use onecopy_wire::{Block, Version, checksum, crc32c};
use serde::{Deserialize, Serialize};

use crate::device::Slot;

/// What a block's bytes must add up to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sum {
    Checksum(#[serde(with = "postcard::fixint::le")] u64),
    /// From format 1. It finds rot, but may pass another block for this one.
    Crc(#[serde(with = "postcard::fixint::le")] u32),
}

impl Sum {
    pub fn matches(self, block: &Block) -> bool {
        match self {
            Self::Checksum(sum) => checksum(block).0 == sum,
            Self::Crc(sum) => crc32c(block) == sum,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub slot: Slot,
    pub sum: Sum,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Body {
    /// It has no bytes.
    #[default]
    Empty,
    /// On flash: it is unwritten, whatever the disk behind holds.
    Erased,
    /// Under a missing version, these are the bytes of an earlier version.
    At(Location),
}

/// The default is an unwritten block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredPlace", into = "StoredPlace")]
pub struct Place {
    pub version: Version,
    pub body: Body,
    pub flaw: Option<Flaw>,
}

impl Place {
    pub const ERASED: Self = Self::sound(Version::ZERO, Body::Erased);

    pub const fn sound(version: Version, body: Body) -> Self {
        Self { version, body, flaw: None }
    }

    /// A version whose bytes are missing, over whatever `kept` has.
    pub fn missing(version: Version, kept: Option<Location>) -> Self {
        let flaw = Some(Flaw { cause: Cause::Missing, is_lost: false });
        Self { version, body: kept.map_or(Body::Empty, Body::At), flaw }
    }

    pub fn is_unwritten(self) -> bool {
        self == Self::default()
    }

    pub fn is_missing(self) -> bool {
        self.flaw.is_some_and(|flaw| flaw.cause == Cause::Missing)
    }

    /// Whether a read gives damage without asking the device.
    pub fn is_barred(self) -> bool {
        self.flaw.is_some_and(|flaw| flaw.cause != Cause::Unreadable)
    }

    pub fn location(self) -> Option<Location> {
        match self.body {
            Body::At(location) => Some(location),
            Body::Empty | Body::Erased => None,
        }
    }

    pub fn slot(self) -> Option<Slot> {
        self.location().map(|location| location.slot)
    }

    pub fn condition(self) -> Condition {
        let has_crc = matches!(self.body, Body::At(Location { sum: Sum::Crc(_), .. }));
        Condition { flaw: self.flaw, is_unconfirmed: has_crc && !self.is_missing() }
    }
}

#[derive(Serialize, Deserialize)]
enum StoredPlace {
    Unwritten,
    Erased,
    Discarded { version: u64 },
    Written { version: u64, location: Location },
    Damaged { version: u64, location: Option<Location>, cause: StoredCause, is_lost: bool },
}

#[derive(Serialize, Deserialize)]
enum StoredCause {
    Unreadable,
    Disputed,
    Missing,
}

impl From<Place> for StoredPlace {
    fn from(place: Place) -> Self {
        let version = place.version.0;
        match (place.body, place.flaw) {
            (_, Some(Flaw { cause, is_lost })) => {
                let cause = match cause {
                    Cause::Unreadable => StoredCause::Unreadable,
                    Cause::Disputed => StoredCause::Disputed,
                    Cause::Missing => StoredCause::Missing,
                };
                Self::Damaged { version, location: place.location(), cause, is_lost }
            }
            (Body::At(location), None) => Self::Written { version, location },
            (Body::Erased, None) => Self::Erased,
            (Body::Empty, None) if version == 0 => Self::Unwritten,
            (Body::Empty, None) => Self::Discarded { version },
        }
    }
}

impl From<StoredPlace> for Place {
    fn from(stored: StoredPlace) -> Self {
        match stored {
            StoredPlace::Unwritten => Self::default(),
            StoredPlace::Erased => Self::ERASED,
            StoredPlace::Discarded { version } => Self::sound(Version(version), Body::Empty),
            StoredPlace::Written { version, location } => {
                Self::sound(Version(version), Body::At(location))
            }
            StoredPlace::Damaged { version, location, cause, is_lost } => {
                let cause = match cause {
                    StoredCause::Unreadable => Cause::Unreadable,
                    StoredCause::Disputed => Cause::Disputed,
                    StoredCause::Missing => Cause::Missing,
                };
                Self {
                    flaw: Some(Flaw { cause, is_lost }),
                    ..Self::missing(Version(version), location)
                }
            }
        }
    }
}
