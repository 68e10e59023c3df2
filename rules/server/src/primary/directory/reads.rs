//! Reads and reclaims: finding a block's bytes, and deciding who gets its one copy.

use onecopy_protocol::guard::Guard;
use onecopy_wire::activity::Activity;
use onecopy_wire::session::{Failure, Reply, Source};
use onecopy_wire::{BlockAddr, Checksum, Content, Version};

use super::Directory;
use super::sharing::Readership;
use super::transits::{Reader, Use};
use crate::cache::Resident;
use crate::lane::disk_work::ZEROS;
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::primary::log::Log;
use crate::repair::search::{Bytes, LoadFailure};
use crate::sessions::Caller;

/// The bytes of a committed version.
#[derive(Clone, Copy)]
pub(crate) struct Found<'a> {
    pub addr: BlockAddr,
    pub version: Version,
    pub content: Content<'a>,
}

/// Where found bytes go, if the block has no copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Landing {
    /// To a waiting reader, or nowhere.
    Reader,
    /// To a waiting reader, or into RAM.
    ReaderOrRam,
    /// Into RAM, from where its several readers borrow it.
    Shared,
}

/// Answers a check. It counts as the loan that it saves.
pub(crate) fn check(cx: &mut Cx<'_>, caller: Caller) {
    let version = cx.host.ram.find(caller.addr).map(|(_, it)| it.version);
    cx.host.counters.ram_hits += u64::from(version.is_some());
    cx.host.by_volume.count(caller.addr, |it| it.hits += u64::from(version.is_some()));
    cx.host.counters.version_checks += u64::from(version.is_some());
    cx.host.counters.loans += u64::from(version.is_some());
    cx.reply(caller, None, Reply::Checked(version));
}

impl Directory {
    pub fn read(&mut self, cx: &mut Cx<'_>, log: &Log, caller: Caller, wanted_for: Use) {
        let (addr, wants_grant) = (caller.addr, wanted_for == Use::Cache);
        let found = cx.open_in_ram(addr);
        if wants_grant {
            cx.host.ram.note_read(addr, found.is_some());
        }
        if let Some((slot, resident)) = found {
            return self.read_ram(cx, log, caller, wanted_for, slot, resident);
        }
        if self.read_staged(cx, log, caller, wanted_for) {
            return;
        }
        let version = cx.version(self.shard, addr);
        if !log.may_show(cx.now, version) {
            return cx.turn_away(caller, Reply::Busy);
        }
        if cx.host.work.is_swamped() {
            cx.host.counters.busy += 1;
            return cx.reply(caller, None, Reply::Busy);
        }
        let since = if Guard::JoinOnlyCurrentLoad.holds() { version } else { Version::ZERO };
        let readers = &mut self.transits.begin(addr).readers;
        // A node waits for a block once, so asking again and again takes no memory.
        let is_same = |it: &Reader| {
            it.caller.sender.conn == caller.sender.conn
                && (it.wanted_for == Use::Update) == (wanted_for == Use::Update)
        };
        if let Some(at) = readers.iter().position(is_same) {
            cx.reply(readers.remove(at).caller, None, Reply::Busy);
        }
        let place = (!readers.is_empty()).then(|| cx.host.admission.place_for_joined_read());
        if let Some(None) = place {
            cx.host.counters.busy += 1;
            return cx.reply(caller, None, Reply::Busy);
        }
        readers.push(Reader { caller, since, wanted_for, _place: place.flatten() });
        let sharing = cx.host.settings.sharing;
        let demand = self.holdings.get_mut(addr).and_then(|holding| match wants_grant {
            true => holding.contention.contest(sharing, caller.sender.node),
            false => sharing.demand_for_scan(),
        });
        if let Some(demand) = demand {
            self.recall(cx, addr, demand);
        }
        self.load_or_hedge(cx, addr, version);
    }

    /// Loads the block's committed version, unless that is under way.
    pub(super) fn load_for_readers(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, version: Version) {
        let is_old = |loading| loading < version && Guard::JoinOnlyCurrentLoad.holds();
        if self.transits.begin(addr).loading.is_none_or(is_old) {
            self.load(cx, addr, version, Purpose::Read);
        }
    }

    pub(super) fn read_ram(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        caller: Caller,
        wanted_for: Use,
        slot: u32,
        it: Resident,
    ) {
        let mut grant = None;
        if wanted_for == Use::Fetch {
            grant = self.grant_ahead(cx, log, caller, (it.version, it.checksum), Some(Source::Ram));
            if grant.is_none() {
                return cx.reply(caller, None, Reply::Skipped);
            }
            cx.host.ram.remove(cx.net, slot);
            cx.host.counters.reads_ahead += 1;
        } else if wanted_for != Use::Scan {
            let sharing = cx.host.settings.sharing;
            let readership =
                it.readership.and_then(|votes| votes.vote(sharing, caller.sender.node));
            let may_have = readership.is_none() && wanted_for == Use::Cache;
            if may_have && !log.is_writing(it.addr) {
                grant = self.grant(cx, log, caller, (it.version, it.checksum));
            }
            match grant {
                Some(_) if Guard::BreakBeforeMake.holds() => cx.host.ram.remove(cx.net, slot),
                _ => cx.host.ram.touch(slot, readership),
            }
        }
        cx.host.counters.ram_hits += 1;
        cx.host.by_volume.count(caller.addr, |it| it.hits += 1);
        cx.host.counters.loans += u64::from(grant.is_none());
        if grant.is_none() {
            cx.note_loan(caller, slot);
        }
        cx.prove(caller, it.version);
        let content = cx.host.ram.content(slot, it);
        let reply = Reply::Block { version: it.version, source: Source::Ram, content };
        cx.net.to_node(caller.sender.conn, &caller.reply(cx.host.nodes.time(), grant, reply));
        // An engine keeps the block though its allowance is used up.
        if grant.is_none()
            && wanted_for == Use::Cache
            && !self.is_within_allowance(cx, caller.sender, it.addr, it.version)
            && cx.host.volumes.attachment(it.addr.volume()).is_some()
        {
            cx.host.ram.remove(cx.net, slot);
        }
    }

    pub fn reclaim(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        caller: Caller,
        version: Version,
        checksum: Checksum,
    ) {
        if !log.may_cache(cx.now) || self.is_releasing {
            return cx.turn_away(caller, Reply::Busy);
        }
        let is_current = log.shows(cx, caller.addr, version) || !Guard::ReclaimNeedsVersion.holds();
        let may_have = is_current && self.is_absent(cx, caller.addr);
        let grant = may_have.then(|| self.grant(cx, log, caller, (version, checksum))).flatten();
        cx.host.counters.reclaims += u64::from(grant.is_some());
        cx.reply(caller, grant, Reply::Reclaimed);
    }

    pub(super) fn load(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        version: Version,
        purpose: Purpose,
    ) {
        self.transits.begin(addr).loading = Some(version);
        let load = Load { shard: self.shard, addr, version, term: self.term, purpose };
        cx.load(if version == Version::INHERITED { load.at_its_bytes(cx) } else { load });
    }

    pub fn on_loaded(&mut self, cx: &mut Cx<'_>, log: &Log, load: Load, bytes: Bytes<'_>) {
        let Load { addr, version, purpose, .. } = load;
        self.transits.update(addr, |transit| transit.loading.take_if(|it| *it == version));
        let content = match bytes {
            Ok(content) => content,
            Err(failure) => {
                cx.unstage(addr);
                self.warming.end_clearance(addr);
                return self.fail_readers(cx, log, addr, version, failure);
            }
        };
        // Any later copy in RAM or in a node stems from here, a reclaim, a claim or a write.
        let found = Found { addr, version, content: content.unwrap_or(*ZEROS) };
        let is_current = log.shows(cx, addr, version) || !Guard::LoadStillCurrent.holds();
        let is_absent = self.is_absent(cx, addr) || !Guard::LoadStillAbsent.holds();
        let is_reload = matches!(purpose, Purpose::Reload | Purpose::Warm);
        let landing = if is_reload { Landing::ReaderOrRam } else { Landing::Reader };
        let landing = (is_current && is_absent).then_some(landing);
        let landed = self.deliver(cx, log, found, Source::Flash, landing);
        self.warming.end_clearance(addr);
        cx.host.counters.dropped_overtaken += u64::from(is_reload && !landed);
        self.finish_staging(cx, log, found, landing.is_some() && !landed);
    }

    pub(super) fn fail_readers(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        addr: BlockAddr,
        version: Version,
        why: LoadFailure,
    ) {
        let is_final = why != LoadFailure::NoAnswer && log.shows(cx, addr, version);
        for reader in self.transits.take_readers(addr, version) {
            match is_final {
                true => cx.reply(reader.caller, None, Reply::Failed(Failure::Corrupt)),
                false => cx.turn_away(reader.caller, Reply::Busy),
            }
        }
    }

    /// Answers the waiting readers. With a landing, the block is current and has no copy, and may
    /// get one. Says whether it did.
    pub(super) fn deliver(
        &mut self,
        cx: &mut Cx<'_>,
        log: &Log,
        found: Found<'_>,
        source: Source,
        landing: Option<Landing>,
    ) -> bool {
        let Found { addr, version, content } = found;
        let readers = self.transits.take_readers(addr, version);
        let keepers = readers.iter().filter(|it| it.wanted_for == Use::Cache).count();
        let is_contended = keepers > 1;
        let mut landing = landing.filter(|_| log.may_cache(cx.now)).map(|landing| match landing {
            _ if !cx.host.caches(addr) => Landing::Reader,
            _ if source == Source::Flash
                && !cx.host.reloads(addr)
                && !self.warming.is_cleared(addr) =>
            {
                Landing::Reader
            }
            _ if is_contended && cx.host.settings.sharing.keeps_in_ram() => Landing::Shared,
            landing => landing,
        });
        let mut landed = false;
        for Reader { caller, wanted_for, .. } in readers {
            if cx.net.is_behind(caller.sender.conn) {
                cx.host.counters.busy += 1;
                cx.reply(caller, None, Reply::Busy);
                continue;
            }
            if wanted_for == Use::Fetch {
                let may_have = keepers == 0 && source == Source::Flash && landing.is_some();
                if self.answer_fetch(cx, log, caller, (found, source), may_have) {
                    (landing, landed) = (None, true);
                }
                continue;
            }
            let may_have =
                wanted_for == Use::Cache && landing.is_some_and(|it| it != Landing::Shared);
            if may_have && Guard::all_hold() {
                assert!(self.holdings.get(addr).is_none(), "{addr:?} is granted twice");
            }
            let grant = may_have
                .then(|| self.grant(cx, log, caller, (version, content.checksum)))
                .flatten();
            if grant.is_some() {
                (landing, landed) = (None, true);
            }
            let counters = &mut cx.host.counters;
            counters.loans += u64::from(grant.is_none());
            counters.peer_hits += u64::from(source == Source::Peer);
            counters.flash_reads += u64::from(source == Source::Flash);
            cx.host.by_volume.count(addr, |it| {
                it.hits += u64::from(source == Source::Peer);
                it.misses += u64::from(source == Source::Flash);
            });
            let Activity { peer, flash, .. } = &mut cx.host.activity;
            let waits = if source == Source::Peer { peer } else { flash };
            waits.add(cx.now - caller.arrived, 1);
            cx.host.by_volume.note_wait(addr, cx.now - caller.arrived, |it| match source {
                Source::Peer => &mut it.peer,
                _ => &mut it.flash,
            });
            cx.reply(caller, grant, Reply::Block { version, source, content });
        }
        if let Some(landing @ (Landing::ReaderOrRam | Landing::Shared)) = landing {
            self.populate(cx, log, found, (landing == Landing::Shared).then(Readership::default));
            landed = true;
        }
        landed
    }

    /// Puts the block's one copy in RAM, unless the policy declines it.
    pub(super) fn populate(
        &self,
        cx: &mut Cx<'_>,
        log: &Log,
        found: Found<'_>,
        readership: Option<Readership>,
    ) {
        let Found { addr, version, content: Content { checksum, bytes } } = found;
        if Guard::all_hold() {
            assert!(self.is_absent(cx, addr), "{addr:?} gets a second copy");
            assert!(!log.is_writing(addr), "{addr:?} is cached under a write");
            assert!(log.may_cache(cx.now), "{addr:?} is cached without a lease");
        }
        cx.make_way(addr);
        let resident =
            Resident { addr, version, token: cx.host.next_token(), checksum, readership };
        match cx.host.ram.insert(cx.net, log.lease_key(), resident, bytes.0) {
            true => cx.host.counters.populations += 1,
            false => cx.host.counters.declined += 1,
        }
    }

    pub(super) fn is_absent(&self, cx: &Cx<'_>, addr: BlockAddr) -> bool {
        self.holdings.get(addr).is_none() && cx.host.ram.find(addr).is_none()
    }
}
