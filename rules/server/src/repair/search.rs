//! Gets back this disk's damaged blocks, from whichever other server has them.
//!
//! The list is the store's own index, so it has no bound to overflow and outlasts a restart. Here
//! are only the searches under way. A version names its bytes, so any copy of it will do.

mod offers;
mod read_back;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::BackOff;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{PeerMessage, Supply};
use onecopy_wire::{BlockAddr, Checksum, Content, ServerId, Time, Version};
use smallvec::SmallVec;

use self::offers::Offers;
use crate::disk::{Condition, Flaw, Loaded};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::pacer::Capped;

/// How often one search asks the others and reads its own disk again.
const ROUNDS: u8 = 3;
/// How long a round waits for an answer. A later one is still stored.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// Past this many searches, a failed load stays failed.
const MAX_SEARCHES: usize = 1024;
/// Past this many, the walk through the damaged blocks waits.
const WALK_BELOW: usize = 8;
/// The same for all of a lane's shards, whose suppliers have callers too.
const LANE_WALKS_BELOW: usize = 32;
/// It also waits while this many repairs are being read back.
const READ_BACK_BELOW: usize = 64;
/// The pause between two walks doubles between these.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A long list may pause for this much longer a block, so that lost ones are no lasting load.
const PAUSE_PER_BLOCK: Duration = Duration::from_millis(10);

/// A block at one version.
pub(crate) type Wanted = (BlockAddr, Version);

/// Why a load ended without bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LoadFailure {
    /// Every holder has refused it, or was declared lost.
    Lost,
    /// The same, but this disk and another gave errors for it. One fault that passes is likelier
    /// than two bad sectors.
    Unreadable,
    /// Nobody who is in reach or in sync can read it, but a holder that is away may.
    HolderAway,
    /// Somebody has yet to say.
    NoAnswer,
}

/// A load's bytes, or none for zeros.
pub(crate) type Bytes<'a> = Result<Option<Content<'a>>, LoadFailure>;

/// Loads that had failed, and how the search for their block ended.
pub(crate) type Ended<'a> = (SmallVec<[Load; 1]>, Bytes<'a>);

#[derive(Default)]
struct Search {
    loads: SmallVec<[Load; 1]>,
    /// Of this disk's bytes, if they were read and only a CRC vouches for them.
    unconfirmed: Option<Checksum>,
    offers: Offers,
    /// This disk gave bytes that fail their CRC, so it has none worth keeping.
    is_rotten: bool,
    /// This disk's last read of it gave an error, and so has one of another's.
    fails_here: bool,
    fails_elsewhere: bool,
    rounds: u8,
    /// Those who have yet to answer in this round.
    asked: SmallVec<[ServerId; 4]>,
    /// Those who have said that they cannot supply it.
    refused: SmallVec<[ServerId; 4]>,
    /// `None` while its own disk is being read.
    deadline: Option<Time>,
}

/// One shard's repairs.
#[derive(Default)]
pub(crate) struct Repairs {
    searches: BTreeMap<Wanted, Search>,
    reading_back: BTreeSet<Wanted>,
    /// The last block that the walk through the damaged ones has reached.
    walked: Option<BlockAddr>,
    next_walk: Time,
    pause: BackOff,
}

impl Repairs {
    /// More is damaged, or somebody new can be asked.
    pub fn hurry(&mut self) {
        (self.next_walk, self.pause) = (Time::ZERO, BackOff::default());
    }

    /// Keeps a load that failed, or found `unconfirmed` bytes, until a search has ended. Says whether
    /// there was room.
    pub fn take_over(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        load: Load,
        unconfirmed: Option<Checksum>,
    ) -> bool {
        let has_room = self.searches.len() < MAX_SEARCHES;
        if has_room {
            let search = self.search(cx, entry, (load.addr, load.version));
            search.loads.push(load);
            search.unconfirmed = unconfirmed.or(search.unconfirmed);
        }
        has_room
    }

    /// Starts searches for the next damaged blocks.
    pub fn walk(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        while cx.now >= self.next_walk
            && self.searches.len() < WALK_BELOW
            // Where a repair can last, no shard waits for the others.
            && (cx.host.work.searches < LANE_WALKS_BELOW
                || self.searches.is_empty() && cx.conduct().goes_on_alone)
            && self.reading_back.len() < READ_BACK_BELOW
            && cx.disk.damage(entry.shard).damaged > 0
            && cx.held_until(Capped::Repairing).is_none()
            && Guard::DamagedIsAskedAgain.holds()
        {
            self.walked = cx.disk.damaged(entry.shard, self.walked, 1).pop();
            if let Some(addr) = self.walked {
                let wanted = (addr, cx.disk.version(entry.shard, addr));
                if !self.reading_back.contains(&wanted) {
                    cx.host.pacer.spend(Capped::Repairing, 1.0);
                    cx.host.work.searches += usize::from(!self.searches.contains_key(&wanted));
                    self.search(cx, entry, wanted);
                }
            } else {
                let damaged = cx.disk.damage(entry.shard).damaged.try_into().unwrap_or(u32::MAX);
                let longest = LONGEST_PAUSE + PAUSE_PER_BLOCK * damaged;
                self.next_walk = cx.now + self.pause.after_failure(SHORTEST_PAUSE, longest);
            }
        }
    }

    pub fn open_searches(&self) -> usize {
        self.searches.len()
    }

    pub fn is_idle(&self) -> bool {
        self.searches.is_empty() && self.reading_back.is_empty()
    }

    pub fn note_read_back(&mut self, wanted: Wanted) {
        self.reading_back.remove(&wanted);
    }

    /// Goes on without the answers that are overdue.
    pub fn expire(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        for (&wanted, search) in &mut self.searches {
            if search.deadline.is_some_and(|deadline| deadline <= cx.now) {
                search.read_again(cx, entry, wanted);
            }
        }
    }

    /// Takes in an answer. `is_current`: the block is at that version, with no write under way.
    pub fn on_supply<'a>(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        (sender, supply): (ServerId, Supply<'a>),
        wanted: Wanted,
        is_current: bool,
    ) -> Option<Ended<'a>> {
        let (addr, version) = wanted;
        if self.is_contradicted(cx, entry, wanted, supply) {
            if !is_current {
                return Some((self.searches.remove(&wanted)?.loads, Err(LoadFailure::NoAnswer)));
            }
            cx.dispute(entry.shard, addr);
        }
        let condition = cx.disk.condition(entry.shard, addr);
        if let Supply::Unconfirmed(partner, content) = supply
            && self.is_uncompared(condition, wanted)
        {
            let search = self.searches.get_mut(&wanted)?;
            let has_missed = cx.has_missed(entry, wanted);
            if has_missed {
                search.offers.note_missed_by(cx.host.me.server);
            }
            // The word of those that missed the write counts, unless this disk has other bytes.
            let has_no_other =
                has_missed || sender == cx.host.me.server || cx.is_missing(entry, wanted);
            // Its own kept version can second an offer, but is not stored as a repair.
            let is_seconded = content.is_intact() && search.offers.note(sender, content.checksum);
            let is_taken_alone = search.rounds == ROUNDS
                && !search.offers.contradict(content.checksum)
                && (has_no_other || !Guard::LoneCrcIsBarred.holds())
                && search.offers.accept_alone(partner.0, content);
            if !(is_seconded && sender != cx.host.me.server || is_taken_alone) {
                search.note_answer(cx, entry, wanted, sender);
                return None;
            }
        }
        let bytes = match supply {
            Supply::Confirmed(content) => Some(content),
            Supply::Unconfirmed(..) if condition.is_disputed() => {
                if sender != cx.host.me.server {
                    cx.tell_partner(
                        entry.shard,
                        sender,
                        &PeerMessage::supply(entry.shard, (addr, version), Supply::Disputed),
                    );
                }
                None
            }
            Supply::Unconfirmed(_, content) => Some(Some(content)),
            Supply::Disputed | Supply::Nothing | Supply::Missed | Supply::Unreadable => None,
        };
        if let Some(content) = bytes.filter(|it| it.is_none_or(|content| content.is_intact())) {
            // Readers get these bytes before the repair is stored, so `recover` must stop now.
            if let Some(flaw) = condition.flaw.filter(|it| it.is_lost && is_current) {
                cx.disk.set_flaw(entry.shard, addr, Some(Flaw { is_lost: false, ..flaw }));
            }
            // A repair frees the kept version, which may be the only copy.
            let is_elsewhere =
                sender != cx.host.me.server || !Guard::MissingFilledFromElsewhere.holds();
            let is_confirmed = matches!(supply, Supply::Confirmed(_));
            if cx.needs_repair(entry.shard, addr, is_current)
                && is_elsewhere
                && cx.disk.has_room()
                && !self.reading_back.contains(&wanted)
                && cx.begin_repair(entry.shard, wanted, content, is_confirmed)
            {
                self.reading_back.insert(wanted);
            }
            return Some((self.searches.remove(&wanted)?.loads, Ok(content)));
        }
        let search = self.searches.get_mut(&wanted)?;
        if supply == Supply::Missed {
            search.offers.note_missed_by(sender);
        }
        search.fails_elsewhere |= supply == Supply::Unreadable && sender != cx.host.me.server;
        // Bytes that were damaged on their way are no refusal.
        if bytes.is_none() && !search.refused.contains(&sender) {
            search.refused.push(sender);
        }
        search.note_answer(cx, entry, wanted, sender);
        None
    }

    /// Takes in the read of its own disk that ends a round.
    pub fn on_read_again<'a>(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        wanted: Wanted,
        loaded: Loaded<'a>,
        is_current: bool,
    ) -> Option<Ended<'a>> {
        let search = self.searches.get_mut(&wanted).filter(|it| it.deadline.is_none())?;
        search.is_rotten = matches!(loaded, Loaded::Damaged);
        search.fails_here = matches!(loaded, Loaded::Unreadable);
        let condition = cx.disk.condition(entry.shard, wanted.0);
        let is_contradicted =
            |own: Content<'_>| condition.is_unconfirmed && search.offers.contradict(own.checksum);
        let bytes = match loaded.content() {
            // The read was of a later version.
            _ if cx.disk.version(entry.shard, wanted.0) != wanted.1 => Err(LoadFailure::NoAnswer),
            Some(Some(own)) if is_contradicted(own) => {
                if is_current && !condition.is_disputed() {
                    cx.dispute(entry.shard, wanted.0);
                }
                Err(LoadFailure::NoAnswer)
            }
            Some(Some(own))
                if condition.is_unconfirmed && search.offers.clear_own(cx, entry, own) =>
            {
                if is_current && condition.flaw.is_some() {
                    cx.disk.confirm(entry.shard, wanted.0, own.checksum);
                    cx.disk.set_flaw(entry.shard, wanted.0, None);
                }
                Ok(Some(own))
            }
            Some(content) if !condition.is_unconfirmed => Ok(content),
            // Whoever refused may have had one failed read.
            own if search.rounds < ROUNDS && (own.is_none() || !search.refused.is_empty()) => {
                search.ask(cx, entry, wanted);
                return None;
            }
            own => Err(search.give_up(cx, entry, wanted, (is_current, own.is_some()))),
        };
        Some((self.searches.remove(&wanted)?.loads, bytes))
    }

    /// Whether this disk has read no bytes of its own to compare an unconfirmed copy with.
    fn is_uncompared(&self, condition: Condition, wanted: Wanted) -> bool {
        !condition.is_disputed()
            && self.searches.get(&wanted).is_none_or(|search| search.unconfirmed.is_none())
            && Guard::UnconfirmedIsCompared.holds()
    }

    /// Whether this disk's copy is unconfirmed, and the answer shows that another differs from it.
    fn is_contradicted(
        &self,
        cx: &Cx<'_>,
        entry: &ShardEntry,
        wanted: Wanted,
        supply: Supply<'_>,
    ) -> bool {
        let own = self.searches.get(&wanted).and_then(|search| search.unconfirmed);
        let differs = match supply {
            Supply::Confirmed(Some(theirs)) | Supply::Unconfirmed(_, theirs) => {
                own.is_some_and(|own| own != theirs.checksum && theirs.is_intact())
            }
            Supply::Disputed => true,
            Supply::Confirmed(None) | Supply::Nothing | Supply::Missed | Supply::Unreadable => {
                false
            }
        };
        let condition = cx.disk.condition(entry.shard, wanted.0);
        differs && condition.is_unconfirmed && !condition.is_disputed()
    }

    fn search(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry, wanted: Wanted) -> &mut Search {
        self.searches.entry(wanted).or_insert_with(|| {
            let mut search = Search::default();
            search.ask(cx, entry, wanted);
            search
        })
    }
}

impl Search {
    fn ask(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry, wanted: Wanted) {
        let sources = cx.host.sources(entry);
        self.asked =
            sources.filter(|&id| cx.host.live_partner(entry.shard, id).is_some()).collect();
        (self.rounds, self.deadline) = (self.rounds + 1, Some(cx.now + ROUND_TIMEOUT));
        for &source in &self.asked {
            cx.tell_partner(entry.shard, source, &PeerMessage::want(entry.shard, wanted));
        }
        // Its own disk may have the version from before an undone write.
        if cx.replaced(entry, wanted).is_some() {
            self.asked.push(cx.host.me.server);
            cx.on_want(entry, cx.host.me.server, wanted);
        }
        if self.asked.is_empty() {
            self.read_again(cx, entry, wanted);
        }
    }

    fn note_answer(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry, wanted: Wanted, by: ServerId) {
        self.asked.retain(|it| *it != by);
        if self.asked.is_empty() && self.deadline.is_some() {
            self.read_again(cx, entry, wanted);
        }
    }

    fn read_again(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry, (addr, version): Wanted) {
        self.deadline = None;
        cx.load(Load::of(entry, addr, version, Purpose::Retry));
    }

    /// `is_alone`: this disk can read it, but nothing vouches for those bytes.
    fn give_up(
        &self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        (addr, _): Wanted,
        (is_current, is_alone): (bool, bool),
    ) -> LoadFailure {
        let host = &*cx.host;
        // A disk that reads nothing may come back with the copy that settles an offer.
        let has_read = is_alone || self.is_rotten || host.health.disk().reads().reads_others();
        // Nor is a lone copy lost before any other server has answered.
        if !self.offers.is_empty() && !has_read || is_alone && self.refused.is_empty() {
            return LoadFailure::NoAnswer;
        }
        let has_answered = |id| self.refused.contains(&id) || self.offers.has(id);
        let silent = || host.sources(entry).filter(|&id| !has_answered(id));
        let may_answer = silent()
            .any(|id| entry.has_in_sync(id) || host.is_within_reach(entry.shard, id, cx.now));
        let has_copy = is_alone || !self.offers.is_empty();
        // For an intact copy it takes the map's word that the silent ones are gone.
        let is_lost = silent().all(|id| {
            has_copy && !may_answer && host.presence.is_given_up(id)
                || !is_alone && host.has_stayed_away(entry.shard, id, cx.now)
        });
        // Silence lists a block as lost, but however long it lasts, it proves nothing.
        let is_proved = silent().all(|id| host.presence.servers.is_declared_lost(id));
        let flaw = cx.disk.condition(entry.shard, addr).flaw;
        // Only its bytes take a block off the list. A holder that falls silent has brought none.
        if let Some(flaw) = flaw.or(is_alone.then_some(Flaw::UNREADABLE))
            && is_current
            && is_lost
            && !flaw.is_lost
        {
            tracing::warn!(block = ?addr, "no server can read a block");
            cx.disk.set_flaw(entry.shard, addr, Some(Flaw { is_lost, ..flaw }));
        }
        // A holder that is down may yet second it.
        let may_be_seconded = has_copy && !is_lost;
        if may_answer || may_be_seconded {
            LoadFailure::NoAnswer
        } else if is_proved && self.fails_here && self.fails_elsewhere {
            LoadFailure::Unreadable
        } else if is_proved {
            LoadFailure::Lost
        } else {
            LoadFailure::HolderAway
        }
    }
}
