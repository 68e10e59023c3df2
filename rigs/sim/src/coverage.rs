//! Counts how often runs take the paths that a model could leave out unnoticed.

use std::cell::Cell;
use std::fmt;
use std::ops::Add;

/// Something that the processes do now and then, and so some seeds must.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// All the coordinators restarted.
    NewEpoch,
    /// A proposal was bound to an epoch that had ended.
    ProposalOfOldEpoch,
    /// A server refused a caller of another epoch, or hung up on such a partner.
    PeerOfOtherEpoch,
    /// A server found its link to a partner backed up.
    BackedUpPartner,
    /// A server told a node that it had no time to spare.
    SaturatedLane,
    /// A server checked a node's proof.
    CheckedProof,
    /// A node passed over an update whose caller had left.
    UnwantedTurn,
    /// A mirror was told which blocks its flash cache should have.
    FavouredBlock,
    /// A node said hello through a relay.
    RelayedLink,
    /// A start kept a last commit that looked torn, as the floor covered it.
    TornLookingCommitKept,
    /// A node kept a block's frame under its own write.
    KeptFrame,
    /// An answer to a note came through a gatherer.
    GatheredNote,
    /// A snapshot was named.
    NamedSnapshot,
    /// One was folded into an older one.
    FoldedSnapshot,
    /// A node read a block that a clone inherits.
    InheritedBlock,
    /// A clone lost its parent.
    FlattenedClone,
    /// One was deleted.
    DeletedClone,
}

impl Path {
    /// Every one.
    pub const ALL: [Self; 17] = [
        Self::NewEpoch,
        Self::ProposalOfOldEpoch,
        Self::PeerOfOtherEpoch,
        Self::BackedUpPartner,
        Self::SaturatedLane,
        Self::CheckedProof,
        Self::UnwantedTurn,
        Self::FavouredBlock,
        Self::RelayedLink,
        Self::TornLookingCommitKept,
        Self::KeptFrame,
        Self::GatheredNote,
        Self::NamedSnapshot,
        Self::FoldedSnapshot,
        Self::InheritedBlock,
        Self::FlattenedClone,
        Self::DeletedClone,
    ];
}

/// How often each [`Path`] was taken.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage([Cell<u64>; Path::ALL.len()]);

impl Coverage {
    /// That of one.
    pub fn count(&self, path: Path) -> u64 {
        self.0[path as usize].get()
    }

    /// Counts `path` if it `is_taken`, and passes that on.
    pub(crate) fn note(&self, path: Path, is_taken: bool) -> bool {
        self.0[path as usize].update(|count| count + u64::from(is_taken));
        is_taken
    }
}

impl Add for Coverage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(Path::ALL.map(|path| (self.count(path) + other.count(path)).into()))
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Path::ALL.map(|path| format!("{path:?} {}", self.count(path))).join(", "))
    }
}
