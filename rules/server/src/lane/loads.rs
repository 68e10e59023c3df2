//! Where a finished read of the disk goes. One that failed is first noted, and tried elsewhere.

use onecopy_protocol::guard::Guard;
use onecopy_wire::ServerId;
use onecopy_wire::peer::{PeerMessage, Supply};

use crate::disk::{Cause, Flaw, Loaded, ReadBack};
use crate::health::ReadKind;
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::lane::shards::Shards;
use crate::repair::search::{Bytes, Ended, LoadFailure, Wanted};
use crate::shard::{Role, Shard};

impl Shards {
    pub(crate) fn on_loaded(&mut self, cx: &mut Cx<'_>, tag: u64, loaded: Loaded<'_>) {
        let (load, is_overtaken) = cx.finish_load(tag);
        let Load { shard: id, addr, version, purpose, .. } = load;
        if let Purpose::ReadBack { is_confirmed } = load.purpose {
            if let Some(shard) = self.by_id.get_mut(&id) {
                shard.on_read_back(cx, (load.addr, load.version), loaded, is_confirmed);
            }
            return;
        }
        if load.purpose == Purpose::TrialOfWrite {
            return cx.count_read(ReadKind::ReadBack, loaded.content().is_none());
        }
        // The bytes that failed are no longer the block's.
        if is_overtaken && loaded.content().is_none() && cx.disk.version(id, addr) == version {
            return cx.load(load);
        }
        if load.purpose == Purpose::Probe {
            return cx.count_read(ReadKind::Bookkeeping, matches!(loaded, Loaded::Unreadable));
        }
        if let Purpose::Supply { to, is_confirmed } | Purpose::SupplyReplaced { to, is_confirmed } =
            purpose
        {
            let supply = cx.supply_of(id, loaded, is_confirmed);
            if to != cx.host.me.server {
                cx.tell_partner(id, to, &PeerMessage::supply(id, (addr, version), supply));
            } else if let Some(shard) = self.by_id.get_mut(&id) {
                shard.on_supply(cx, to, (addr, version), supply);
            }
        }
        let is_routine =
            matches!(purpose, Purpose::Read | Purpose::Reload) && loaded.content().is_some();
        let Some(shard) = self.by_id.get_for(&id, is_routine) else { return };
        if let (Purpose::Unmirrored { .. }, Role::Primary(primary)) = (purpose, &mut shard.role) {
            primary.log.note_unmirrored_read((addr, version), loaded.content().is_some());
            cx.host.review_due = true;
        }
        if purpose.is_of_replaced() {
            return;
        }
        // A dispute also bars the reads that were under way.
        let is_barred = cx.disk.damage(id).damaged > 0
            && cx.disk.condition(id, addr).is_disputed()
            && cx.disk.version(id, addr) == version;
        let loaded = if is_barred { Loaded::Damaged } else { loaded };
        shard.note_read(cx, load, loaded);
        shard.on_loaded(cx, load, loaded);
    }

    /// Takes in what the commits have read back. Call it before their records count as flushed.
    pub(crate) fn note_read_backs(&mut self, cx: &mut Cx<'_>) {
        for (shard, version, found) in cx.disk.take_read_backs() {
            cx.host.counters.failed_reads += u64::from(found != ReadBack::Intact);
            // A disk that keeps its blocks in the end is suspect, and need not refuse writes.
            if found == ReadBack::Rewritten {
                cx.note_failed_read();
            }
            cx.count_read(ReadKind::ReadBack, found == ReadBack::Spoiled);
            if found == ReadBack::Spoiled
                && let Some(primary) = self.by_id.get_mut(&shard).and_then(Shard::primary_mut)
            {
                primary.log.note_spoiled(cx, version);
            }
        }
    }

    pub(crate) fn tend_repairs(&mut self, cx: &mut Cx<'_>) {
        cx.count_own_failures();
        cx.host.work.searches = self.by_id.unsteady().map(|it| it.repairs.open_searches()).sum();
        self.by_id.for_each_unsteady(|shard| {
            shard.repairs.expire(cx, &shard.entry);
            shard.walk_damaged(cx);
        });
        cx.read_on_trial(self.by_id.values().map(|shard| &shard.entry));
        cx.gauge_disk(self.by_id.values().map(|shard| &shard.entry));
    }
}

impl Shard {
    pub fn on_supply(&mut self, cx: &mut Cx<'_>, from: ServerId, wanted: Wanted, it: Supply<'_>) {
        let is_current = self.is_current(cx, wanted);
        let ended = self.repairs.on_supply(cx, &self.entry, (from, it), wanted, is_current);
        self.end_search(cx, ended);
    }

    fn on_read_back(
        &mut self,
        cx: &mut Cx<'_>,
        wanted: Wanted,
        it: Loaded<'_>,
        is_confirmed: bool,
    ) {
        self.repairs.note_read_back(wanted);
        cx.count_read(ReadKind::ReadBack, it.content().is_none());
        if let Role::Mirror(mirror) = &self.role {
            mirror.undo_to_copy(cx, wanted, it);
        }
        let is_current = self.is_current(cx, wanted);
        cx.finish_repair(self.entry.shard, wanted, it, (is_current, is_confirmed));
        if let Role::Mirror(mirror) = &mut self.role {
            mirror.on_read_back(cx, wanted);
        }
        self.walk_damaged(cx);
    }

    /// A block is damaged from a read that fails until one that succeeds.
    fn note_read(&mut self, cx: &mut Cx<'_>, load: Load, loaded: Loaded<'_>) {
        let has_failed = loaded.content().is_none();
        if matches!(loaded, Loaded::Zeros) {
            return;
        }
        // Nothing is looked up for a good read while the shard is whole.
        let (shard, addr) = (self.entry.shard, load.addr);
        let may_be_damaged = has_failed || cx.disk.damage(shard).damaged > 0;
        let flaw = may_be_damaged.then(|| cx.disk.condition(shard, addr).flaw).flatten();
        let cause = flaw.map(|flaw| flaw.cause);
        // A write clears the flaw by which a failure would be known as an old one.
        let is_replaced = has_failed && cx.disk.version(shard, addr) != load.version;
        let is_wrong = matches!(loaded, Loaded::Damaged);
        let is_of_disk = cause.is_none_or(|it| it == Cause::Unreadable);
        let may_have_been_missing = is_wrong && is_replaced;
        cx.host.counters.failed_reads +=
            u64::from(has_failed && is_of_disk && !may_have_been_missing);
        let is_torn = || {
            cx.disk.torn(shard).iter().any(|it| (it.addr, it.version) == (addr, load.version))
                && Guard::TornWriteIsNoWear.holds()
        };
        let is_news = has_failed && cause.is_none() && !is_torn() && !is_replaced;
        if !has_failed || is_news && !(is_wrong && cx.disk.blame_salvage()) {
            cx.count_read(ReadKind::Stored, has_failed);
        }
        let noted = match (has_failed, cause) {
            (true, None) => Some(Flaw::UNREADABLE),
            // Bytes of format 1 are good only once a search has found what vouches for them.
            (false, Some(Cause::Unreadable)) if !cx.disk.condition(shard, addr).is_unconfirmed => {
                None
            }
            _ => return,
        };
        if self.is_current(cx, (addr, load.version)) {
            cx.disk.set_flaw(shard, addr, noted);
            if has_failed {
                self.repairs.hurry();
            }
        }
    }

    fn on_loaded(&mut self, cx: &mut Cx<'_>, load: Load, loaded: Loaded<'_>) {
        let wanted = (load.addr, load.version);
        match (load.purpose, loaded.content()) {
            (Purpose::Supply { .. } | Purpose::SupplyReplaced { .. }, _) => {}
            (Purpose::Trial | Purpose::TrialOfWrite, _) => {}
            (Purpose::Probe | Purpose::ReadBack { .. }, _) => {}
            (Purpose::Unmirrored { .. } | Purpose::Reread, _) => {}
            (Purpose::MirrorScrub, _) => {
                cx.host.counters.scrubbed += 1;
                self.walk_damaged(cx);
            }
            (Purpose::Retry, _) => {
                let is_current = self.is_current(cx, wanted);
                let ended = self.repairs.on_read_again(cx, &self.entry, wanted, loaded, is_current);
                self.end_search(cx, ended);
            }
            (Purpose::Compare(sample), content) => {
                if let Role::Mirror(mirror) = &self.role
                    && load.term == self.entry.term
                    && mirror.on_compared(cx, load, sample, content.flatten())
                {
                    self.repairs.hurry();
                }
                self.walk_damaged(cx);
            }
            (_, Some(content)) if !self.needs_comparing(cx, load) => {
                self.finish_load(cx, load, Ok(content));
            }
            (_, content) => {
                let unconfirmed = content.flatten().map(|content| content.checksum);
                if !self.repairs.take_over(cx, &self.entry, load, unconfirmed) {
                    self.finish_load(cx, load, Err(LoadFailure::NoAnswer));
                }
            }
        }
    }

    /// Whether the bytes may be another page that passes the block's CRC.
    /// The scrub makes its own comparison.
    fn needs_comparing(&self, cx: &Cx<'_>, load: Load) -> bool {
        let shard = self.entry.shard;
        // One that has a flaw counts only as damaged.
        let damage = cx.disk.damage(shard);
        damage.unconfirmed + damage.damaged > 0
            && cx.disk.condition(shard, load.addr).is_unconfirmed
            && !matches!(load.purpose, Purpose::Scrub(_))
            && Guard::UnconfirmedIsCompared.holds()
    }

    fn end_search(&mut self, cx: &mut Cx<'_>, ended: Option<Ended<'_>>) {
        if let Some((loads, bytes)) = ended {
            cx.host.work.searches = cx.host.work.searches.saturating_sub(1);
            loads.into_iter().for_each(|load| self.finish_load(cx, load, bytes));
            self.walk_damaged(cx);
        }
    }

    fn finish_load(&mut self, cx: &mut Cx<'_>, load: Load, bytes: Bytes<'_>) {
        let is_of_term = load.term == self.entry.term;
        let Some(primary) = self.primary_mut().filter(|_| is_of_term) else { return };
        match load.purpose {
            Purpose::Read | Purpose::Reload | Purpose::Warm => {
                primary.directory.on_loaded(cx, &primary.log, load, bytes)
            }
            Purpose::Inherited(heir, caching) => {
                // The bytes may have moved on, or their keep may yet be undone.
                let is_final =
                    primary.log.is_open() && primary.log.is_current(cx, load.addr, load.version);
                let bytes = match bytes {
                    _ if load.addr == heir => Err(LoadFailure::Lost),
                    Err(_) if !is_final => Err(LoadFailure::NoAnswer),
                    bytes => bytes,
                };
                primary.directory.on_loaded(cx, &primary.log, load.of_heir(heir, caching), bytes)
            }
            Purpose::Snapshot => primary.on_snapshot_load(cx, load, bytes),
            Purpose::Resync(attempt) => primary.log.on_copy_loaded(cx, attempt, load, bytes),
            Purpose::Scrub(batch) => primary.on_scrubbed(cx, batch, load, bytes),
            Purpose::Compare(_)
            | Purpose::MirrorScrub
            | Purpose::Supply { .. }
            | Purpose::SupplyReplaced { .. }
            | Purpose::ReadBack { .. }
            | Purpose::Retry
            | Purpose::Trial
            | Purpose::TrialOfWrite
            | Purpose::Probe
            | Purpose::Unmirrored { .. }
            | Purpose::Reread => {
                unreachable!("no primary waits for these")
            }
        }
    }

    /// A disk that is outside the shard will be made equal to another first.
    fn walk_damaged(&mut self, cx: &mut Cx<'_>) {
        if !matches!(self.role, Role::Outside(_)) {
            self.repairs.walk(cx, &self.entry);
        }
    }

    /// Whether the block is at that version, with no write under way.
    fn is_current(&self, cx: &Cx<'_>, (addr, version): Wanted) -> bool {
        match self.primary() {
            Some(primary) => primary.log.is_current(cx, addr, version),
            None => cx.disk.version(self.entry.shard, addr) == version,
        }
    }
}
