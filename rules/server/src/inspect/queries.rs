//! Answers tools' questions, a [slice](onecopy_protocol::slices) or a short page at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_protocol::slices::{SLICE, scan_slots};
use onecopy_protocol::timing::DISK_PATIENCE;
use onecopy_wire::activity::Activity;
use onecopy_wire::inspect::{
    Answer, DamagedBlock, DirectoryRow, Duty, FramePage, FrameRow, LaneStatus, PAGE, Query, Scope,
    ServerStatus, ShardStatus,
};
use onecopy_wire::version::Since;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Time, Version};

use crate::cache::Staged;
use crate::inheritance::Whereabouts;
use crate::primary::{Holdings, Primary};
use crate::shard::{Role, Shard};
use crate::{Server, ServerIo};

/// After this long without a leader or a majority, a server says that it is cut off. It outlasts an election.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);

/// A cursor into the directory below this is a slot of RAM. From here on it counts parts of the
/// shards' holdings.
const HOLDINGS: u64 = 1 << 32;

pub(super) fn not_ready(shard: ShardId) -> Answer {
    Answer::Unavailable(format!("shard {shard} is not ready; try again"))
}

impl Server {
    /// Answers a tool. The caller fills in what the status says of the process, and passes
    /// a question for a node on to its [`Self::connection_of`] and [`Query::Kept`] to its store.
    pub fn inspect(&self, io: &ServerIo<'_>, query: &Query) -> Answer {
        match *query {
            Query::Status => Answer::Status(Box::new(self.status(io))),
            Query::Waits(from) => {
                Answer::Waits(self.host.by_volume.waits_from(from, &self.host.volumes))
            }
            Query::Ram(ref scope) => Answer::Frames(self.ram_page(io, scope)),
            Query::Frames(node, _) | Query::LastHeard { by: Some(node), .. } => {
                Answer::Unavailable(format!("node {node} is not connected to this server"))
            }
            Query::ClearSuspect => Answer::Unavailable("only the store counts failed reads".into()),
            Query::Cut(..) | Query::Fold(_) => {
                Answer::Unavailable("that is no mere question".into())
            }
            Query::Revoke(..) | Query::Tunnel(_) => {
                Answer::Unavailable("only a process has connections".into())
            }
            Query::LastHeard { server, by: None } => {
                let heard = self.host.partners.with(server).map(|(_, it)| it.heard).max();
                Answer::LastHeard(heard.filter(|&at| at > Time::ZERO).map(|at| io.now - at))
            }
            Query::Kept(..) | Query::Checksums(..) | Query::Aside(_) | Query::Replaced(..) => {
                Answer::Unavailable("only the store has a block's bytes".into())
            }
            Query::Directory(ref scope) => {
                let (mut rows, next) = self.directory_page(scope);
                let row =
                    |it: &Staged| DirectoryRow { addr: it.addr, token: it.token, holder: None };
                rows.extend(self.staged_in(scope).map(row));
                Answer::Directory { rows, next }
            }
            Query::Versions(ref addrs) => {
                Answer::Versions(addrs.iter().take(PAGE).map(|&it| self.version(io, it)).collect())
            }
            Query::Digests(shard) if self.shards.by_id.contains_key(&shard) => {
                Answer::Digests(io.disk.digests(shard))
            }
            Query::Damaged { shard, after } if self.shards.by_id.contains_key(&shard) => {
                let row = |addr| DamagedBlock {
                    addr,
                    version: io.disk.version(shard, addr),
                    is_lost: io.disk.condition(shard, addr).flaw.is_some_and(|it| it.is_lost),
                };
                Answer::Damaged(io.disk.damaged(shard, after, PAGE).into_iter().map(row).collect())
            }
            Query::Digests(shard) | Query::Damaged { shard, .. } => Answer::not_stored(shard),
            Query::PastEnd { shard, volume, volumes_revision, after } => {
                let is_informed = self.host.volumes.revision >= volumes_revision;
                is_informed
                    .then(|| self.past_end(io, (shard, volume), after))
                    .flatten()
                    .unwrap_or_else(|| not_ready(shard))
            }
            Query::Changed { shard, volume, ref blocks, since, after } => self
                .changed(io, (shard, volume), (blocks.clone(), since), after)
                .unwrap_or_else(|| not_ready(shard)),
            Query::Stored { shard, volume, ref blocks, after } => self
                .stored(io, (shard, volume), blocks.clone(), after)
                .unwrap_or_else(|| not_ready(shard)),
        }
    }

    /// The RAM hits since the last call have been sent. They share one wait, since only the caller
    /// knows when it woke up for them and when it had sent them.
    pub fn note_hits_sent(&mut self, wait: impl FnOnce() -> Duration) {
        let host = &mut self.host;
        if host.counters.ram_hits > host.timed_hits {
            host.activity.ram.add(wait(), host.counters.ram_hits - host.timed_hits);
            host.timed_hits = host.counters.ram_hits;
        }
    }

    pub(crate) fn primary(&self, shard: ShardId) -> Option<&Primary> {
        self.shards.by_id.get(&shard)?.primary()
    }

    pub(crate) fn primary_of(&self, addr: BlockAddr) -> Option<&Primary> {
        self.primary(self.shards.id_of(addr))
    }

    /// The partners that are to make a move, and get no lead as no node has found them.
    fn unfound_movers(&self) -> impl Iterator<Item = ServerId> {
        let host = &self.host;
        let led = self.shards.by_id.values().filter(|it| it.primary().is_some());
        let waiting =
            led.filter(|it| it.entry.newcomer.is_some() && it.entry.home[0] == it.partner());
        waiting.filter_map(|it| {
            let partner = host.partners.of(it.entry.shard, it.partner());
            let is_up = partner.is_established() && partner.live(&host.stalls).is_some();
            (is_up && !partner.is_found(|| host.nodes_heard())).then(|| it.partner())
        })
    }

    fn missed_partners(&self) -> impl Iterator<Item = ServerId> {
        let live =
            self.host.partners.links.iter().filter(|it| it.1.live(&self.host.stalls).is_some());
        live.filter_map(|(&peer, _)| {
            self.host.health.nodes_missing(peer).next().map(|_| peer.server)
        })
    }

    /// This lane's status, without what only the process knows.
    pub fn status(&self, io: &ServerIo<'_>) -> ServerStatus {
        let host = &self.host;
        let mut shards: Vec<_> =
            self.shards.by_id.values().map(|it| self.shard_status(io, it)).collect();
        shards.sort_by_key(|status| status.entry.shard);
        let activity =
            Activity { queued: host.work.reloads_queued() as u64, ..host.activity.clone() };
        let lane = LaneStatus {
            is_hung: false,
            shards: shards.len(),
            leads: shards.iter().filter(|it| it.duty == Duty::Serving).count(),
            ram_capacity: host.ram.capacity() as u64,
            ram_blocks: host.ram.occupied() as u64,
            reads: host.counters.reads(),
            activity: activity.clone(),
        };
        let led = self.shards.by_id.values().filter(|it| it.entry.primary == Some(host.me));
        ServerStatus {
            builds: Default::default(),
            parents_without_cut: Since(self.parents_without_cut(io, &shards)),
            member: host.me,
            shard_count: host.shard_count as u32,
            volumes_revision: host.volumes.revision,
            pid: 0,
            refused_copy: None,
            files_gone: None,
            revoked: Default::default(),
            set_aside: Default::default(),
            refused_map: None,
            cpu_micros: 0,
            work_micros: 0,
            device: String::new(),
            misses_coordinators: host.stalls.waited(io.net.coordinators_due()) >= CUT_OFF_AFTER,
            has_long_queue: host.nodes.has_long_queue(io.now)
                || host.health.disk().has_queue_over(DISK_PATIENCE),
            has_timeouts: Since(host.nodes.has_timeouts(io.now)),
            unreached_partners: Vec::from_iter(BTreeSet::from_iter(
                self.unfound_movers().chain(self.missed_partners()),
            )),
            space: io.disk.space(),
            volumes: host.by_volume.with(
                led.flat_map(|it| io.disk.blocks_by_volume(it.entry.shard))
                    .map(|(id, blocks)| (host.volumes.clone_with_base(id).unwrap_or(id), blocks)),
            ),
            disk_full: io.disk.is_full(),
            disk_hung: host.health.disk().is_hung(),
            fails_reads: !host.disk_state(io.disk).conduct().keeps_lead,
            is_suspect: io.disk.is_suspect(),
            is_rereading: host.rereading.is_due(io.disk),
            background: host.pacer.progress(io.now),
            ram_capacity: host.ram.capacity() as u64,
            ram_used: host.ram.used_frames() as u64,
            ram_blocks: host.ram.occupied() as u64,
            counters: host.counters,
            activity: Activity { samples: Default::default(), ..activity },
            lanes: vec![lane],
            shards,
            nodes: host.nodes.statuses(),
        }
    }

    fn shard_status(&self, io: &ServerIo<'_>, shard: &Shard) -> ShardStatus {
        // A lease needs neither the coordinators' disks nor a stored epoch, but every write does.
        let commits_nothing = shard.lacks_witness_for(CUT_OFF_AFTER, &self.host.stalls)
            || !io.net.has_stored(self.host.epoch);
        let duty = match &shard.role {
            Role::Primary(it) if commits_nothing && it.duty(io.now) == Duty::Serving => {
                Duty::Starting
            }
            Role::Primary(primary) => primary.duty(io.now),
            Role::Mirror(_) if shard.entry.mirror == Some(self.host.me) => Duty::Mirroring,
            Role::Mirror(_)
                if self.host.live_partner(shard.entry.shard, shard.partner()).is_some() =>
            {
                Duty::CatchingUp
            }
            Role::Outside(candidate) if candidate.is_behind => Duty::Behind,
            Role::Mirror(_) | Role::Outside(_) => Duty::Waiting,
        };
        ShardStatus {
            entry: shard.entry,
            duty,
            position: io.disk.state(shard.entry.shard).complete_position(),
            is_blank: io.disk.state(shard.entry.shard).position == Version::ZERO,
            resync: shard.primary().and_then(|it| it.log.resync_progress()),
            damage: io.disk.damage(shard.entry.shard),
        }
    }

    /// The block that a [`Query::Kept`] reads, and its version. `None` if a clone inherits no bytes there.
    pub fn kept_block(
        &self,
        io: &ServerIo<'_>,
        shard: ShardId,
        addr: BlockAddr,
        wanted: Version,
    ) -> Option<(BlockAddr, Version)> {
        if wanted != Version::INHERITED || self.host.volumes.cloned(addr.volume()).is_none() {
            return Some((addr, wanted));
        }
        // A disk that lacks writes would take an earlier block of the original for the parent's.
        let is_whole = io.disk.state(shard).complete;
        match is_whole.then(|| self.view(io, shard).inherited(addr))? {
            Whereabouts::At(place) => Some((place, io.disk.version(shard, place))),
            Whereabouts::Zeros | Whereabouts::Unknown => None,
        }
    }

    fn version(&self, io: &ServerIo<'_>, addr: BlockAddr) -> Option<Version> {
        let primary = self.primary(self.host.volumes.shard_of(addr, self.host.shard_count))?;
        let version = self.view(io, primary.shard).version(addr);
        // The disk forgets a deleted volume before every node has heard of it.
        let exists = !self.host.volumes.is_deleted(addr.volume());
        (exists && primary.log.may_show(io.now, version)).then_some(version)
    }

    fn ram_page(&self, io: &ServerIo<'_>, scope: &Scope) -> FramePage {
        let ram = &self.host.ram;
        let row = |slot| {
            let it = ram.resident(slot)?;
            Some(FrameRow {
                addr: it.addr,
                token: it.token,
                version: it.version,
                readable: !ram.is_void(&it)
                    && self.primary_of(it.addr).is_some_and(|p| p.log.may_show(io.now, it.version)),
                intact: ram.is_intact(slot, it),
            })
        };
        let (mut rows, next) = match *scope {
            Scope::Blocks(ref addrs) => {
                (addrs.iter().filter_map(|&addr| row(ram.find(addr)?.0)).collect(), None)
            }
            Scope::Page(from) => scan_slots(from, ram.high_water(), |slot| row(slot as u32)),
        };
        rows.extend(self.staged_in(scope).map(|it| FrameRow {
            addr: it.addr,
            token: it.token,
            version: it.version,
            readable: self.primary_of(it.addr).is_some_and(|p| p.log.may_show(io.now, it.version)),
            intact: it.content().is_intact(),
        }));
        FramePage {
            rows,
            next,
            counted: (ram.occupied() + self.host.ram.all_staged().count()) as u64,
        }
    }

    /// The staged blocks are listed with the first page of RAM.
    fn staged_in<'a>(&'a self, scope: &'a Scope) -> impl Iterator<Item = &'a Staged> {
        let ram = &self.host.ram;
        let (named, is_first_page) = match scope {
            Scope::Blocks(addrs) => (&addrs[..], false),
            Scope::Page(from) => (&[][..], *from == 0),
        };
        let named = named.iter().filter_map(|&addr| ram.staged(addr));
        named.chain(ram.all_staged().filter(move |_| is_first_page))
    }

    fn directory_page(&self, scope: &Scope) -> (Vec<DirectoryRow>, Option<u64>) {
        let ram = &self.host.ram;
        let in_ram =
            |addr| Some(DirectoryRow { addr, token: ram.find(addr)?.1.token, holder: None });
        match *scope {
            Scope::Blocks(ref addrs) => {
                let held =
                    |addr| Some(self.primary_of(addr)?.directory.holdings().get(addr)?.row());
                let rows = addrs.iter().flat_map(|&addr| [in_ram(addr), held(addr)]);
                (rows.flatten().collect(), None)
            }
            Scope::Page(from @ ..HOLDINGS) => {
                let row =
                    |slot| in_ram(ram.resident(slot as u32).filter(|it| !ram.is_void(it))?.addr);
                let (rows, next) = scan_slots(from, ram.high_water(), row);
                (rows, next.or(Some(HOLDINGS)))
            }
            Scope::Page(from) => self.holdings_page(from),
        }
    }

    fn holdings_page(&self, from: u64) -> (Vec<DirectoryRow>, Option<u64>) {
        let (passed, mut rows) = ((from - HOLDINGS) as usize, Vec::new());
        let Some(shard) = self.shards.by_id.values().nth(passed / Holdings::PARTS) else {
            return (rows, None);
        };
        let mut parts = passed % Holdings::PARTS..Holdings::PARTS;
        let count = parts.len();
        while rows.len() < SLICE
            && let Some(part) = parts.next()
        {
            let holdings = shard.primary().map(|it| it.directory.holdings().part(part));
            rows.extend(holdings.into_iter().flatten().map(|holding| holding.row()));
        }
        (rows, Some(from + (count - parts.len()) as u64))
    }
}
