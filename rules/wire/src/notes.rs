//! A server's notes to the coordinators, and their answers, which are both lease and witness.

use serde::{Deserialize, Serialize};

use crate::history::Epoch;
use crate::{Member, ShardId, Term, Time, Version};

/// The most shards in one note.
pub const MAX_NOTED: usize = 512;

/// What a server tells every coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Who wrote it. Its partner may be the one that sends it.
    pub author: Member,
    /// That of the coordinators for whom it is meant.
    pub epoch: Epoch,
    /// No later than its sending, by the author's clock.
    pub asked: Time,
    /// Some of the author's shards.
    pub shards: Vec<ShardNote>,
}

/// One shard's part of a [`Note`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardNote {
    /// The shard.
    pub shard: ShardId,
    /// The newest that the author knows.
    pub term: Term,
    /// Only the term's primary gives one: how far every disk that its writes wait for has flushed.
    /// That is zero until a majority has answered it.
    pub position: Option<Version>,
}

/// One coordinator of a set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Giver {
    /// Its id.
    pub id: u32,
    /// Its process.
    pub run: u64,
    /// The set's generation.
    pub generation: u64,
    /// How many the set has.
    pub voters: usize,
    /// The processes that it takes for the others.
    pub fellows: Vec<u64>,
}

/// One coordinator's answer to a [`Note`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// Who answers.
    pub giver: Giver,
    /// The note's.
    pub author: Member,
    /// The note's.
    pub asked: Time,
    /// The note's shards, less those whose terms may have ended.
    pub shards: Vec<ShardPromise>,
}

/// One shard's part of a [`Promise`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPromise {
    /// The note's part. It has a position only if the giver has taken the note's, and only as far as
    /// the giver has flushed.
    pub taken: ShardNote,
    /// The highest position that the giver has, of any term.
    pub highest: Version,
}
