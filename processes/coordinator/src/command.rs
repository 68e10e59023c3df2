//! What an entry of the log says.
//!
//! An entry holds results and never a request, so applying it runs no rule. Every build that can read
//! a log therefore makes the same map of it.

use std::collections::BTreeSet;
use std::fmt;

use onecopy_cluster::VoterSet;
use onecopy_map_rules::MapEdit;
use onecopy_protocol::guard::Guard;
use onecopy_wire::history::HistoryId;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, ShardId, Term};
use serde::{Deserialize, Serialize};

/// An entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stamped {
    pub command: Command,
    /// The leader's process.
    pub author: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Gives a new cluster its map. Only the first counts.
    Form(HistoryId, ClusterMap),
    Decide(Decision),
    /// Changes nothing, but takes a majority.
    Barrier,
    /// Begins an epoch, named after its author.
    BeginEpoch,
    /// Ends this generation of coordinators. It names the next, and the runs that are to found it.
    HandOver(VoterSet, BTreeSet<u64>),
    /// Stops all notes in this generation, and says what its [`Self::HandOver`] will. Only the first counts.
    Close(VoterSet, BTreeSet<u64>),
}

/// What the leader's rules made of some proposals and orders. It takes effect whole, or not at all if
/// what they read has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision {
    /// The last entry that the leader had applied.
    pub read_at: u64,
    /// Whether a server had proposed anything, with or without effect.
    pub has_proposals: bool,
    pub edits: Vec<MapEdit>,
}

impl Command {
    pub fn ends_set(&self) -> bool {
        matches!(self, Self::HandOver(..))
    }

    pub fn edits(&self) -> &[MapEdit] {
        if let Self::Decide(decision) = self { &decision.edits } else { &[] }
    }

    /// The version that it gives the cluster.
    pub fn version(&self) -> Option<ClusterVersion> {
        let raised = |edit: &_| if let MapEdit::Version(it) = *edit { Some(it) } else { None };
        match self {
            Self::Form(_, map) => Some(map.version),
            _ => self.edits().iter().find_map(raised),
        }
    }

    /// The terms that shards may be in once this has committed.
    pub fn terms(&self) -> impl Iterator<Item = (ShardId, Term)> {
        self.edits().iter().filter_map(|edit| match edit {
            MapEdit::Shard { entry, .. } => Some((entry.shard, entry.term)),
            _ => None,
        })
    }

    /// The servers that may be awaited once this has committed.
    pub fn awaited(&self) -> impl Iterator<Item = ServerId> {
        self.edits().iter().filter_map(|edit| match *edit {
            MapEdit::Awaited(server, Some(_)) => Some(server),
            _ => None,
        })
    }

    /// This set will not hear of what the next one commits.
    pub fn may_end_every_term(&self) -> bool {
        self.ends_set() || matches!(self, Self::Close(..)) && Guard::ClosedSetTakesNoNote.holds()
    }
}

impl fmt::Display for Stamped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.command {
            Command::Form(_, map) => write!(f, "Form({} shards)", map.shards.len()),
            Command::Decide(decision) => write!(f, "Decide({} edits)", decision.edits.len()),
            short => write!(f, "{short:?}"),
        }
    }
}
