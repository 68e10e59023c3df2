//! The directory of the cache: where each block's one copy is, and how a read or a write moves it.
//!
//! - A block has one copy at most: in a node, in storage RAM, or staged beside that.
//! - A copy is of the committed version. No write commits while a node has one. None is made while
//!   its block has an uncommitted write, except for a writer that keeps its frame.
//! - A grant belongs to a session, whose lease ends no later than the primary's own.
//!
//! It reads the [log](super::log), which it cannot change. Where it frees a grant it says so, and the
//! primary then commits the writes that waited for that.

mod claims;
mod fetches;
mod hedges;
mod holdings;
mod notices;
mod reads;
mod sessions;
mod sharing;
mod staging;
mod transits;
mod warming;
mod writes;

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{NodeId, ShardId, Term, Time};
use rustc_hash::FxHashMap;

use self::claims::Claims;
pub(crate) use self::hedges::Hedges;
pub(crate) use self::holdings::Holdings;
pub(super) use self::reads::{Found, check};
use self::sessions::Session;
pub use self::sharing::{Contention, Readership};
use self::transits::Transits;
pub(super) use self::transits::Use;
use self::warming::Warming;
use crate::cache::WarmList;
use crate::lane::host::Cx;
use crate::sessions::Caller;

#[derive(Default)]
pub(crate) struct Directory {
    shard: ShardId,
    term: Term,
    sessions: FxHashMap<NodeId, Session>,
    /// As of the last tick, one is to end as soon as its lease does.
    has_doubtful_session: bool,
    /// Until then no session is abandoned, and none has lost its connection.
    sessions_due: Time,
    /// It grants nothing, so that every session can end.
    is_releasing: bool,
    holdings: Holdings,
    transits: Transits,
    claims: Claims,
    warming: Warming,
}

impl Directory {
    pub fn new(entry: &ShardEntry, warm: WarmList) -> Self {
        Self { shard: entry.shard, term: entry.term, warming: Warming::of(warm), ..Self::default() }
    }

    pub fn holdings(&self) -> &Holdings {
        &self.holdings
    }

    /// Those that wait for the disk or a holder.
    pub fn readers(&self) -> impl Iterator<Item = Caller> {
        self.transits.readers()
    }

    pub fn has_sessions(&self) -> bool {
        !self.sessions.is_empty()
    }

    pub fn is_releasing(&self) -> bool {
        self.is_releasing
    }

    /// Whether a tick has nothing to do.
    pub fn is_settled(&self) -> bool {
        self.transits.is_empty() && self.holdings.is_swept() && !self.has_doubtful_session
    }

    /// Call it at each tick.
    pub fn sweep(&mut self, now: Time) {
        self.holdings.sweep();
        self.claims.forget_given_up(now);
    }

    /// Drops this server's copies, at the end of the term.
    pub fn close(&self, cx: &mut Cx<'_>) {
        if Guard::DeposedEmptiesRam.holds() {
            let token = cx.host.next_token();
            cx.host.ram.void_shard(self.shard, token);
        }
        if Guard::TermEndsStaged.holds() {
            let sharding = cx.host.sharding.clone();
            cx.unstage_all(|addr| sharding.shard_of(addr) == self.shard);
        }
    }
}
