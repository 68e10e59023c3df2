//! The ledger of cached copies, kept from the copy events and judged against true time.
//!
//! Two copies can begin to overlap only when one is installed or its lease comes back to life, so
//! those are the moments checked.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_protocol::settings::Fence;
use onecopy_wire::inspect::FrameRow;
use onecopy_wire::{BlockAddr, ShardId, Term, Time, Token, Version};
use rustc_hash::{FxHashMap, FxHashSet};

use super::history::History;
use super::{Promise, Verdict, ensure};
use crate::model::clock::Clock;
use crate::model::network::End;
use crate::timeline::Host;

#[derive(Clone, Copy, Debug)]
struct Copy {
    host: Host,
    token: Token,
    version: Version,
    lease: LeaseKey,
}

#[derive(Default)]
struct Holder {
    clock: Clock,
    /// When it started or last woke from a pause, on its own clock.
    awake_since: Time,
    /// When each lease was last seen to be at rest.
    rested: FxHashMap<LeaseKey, Time>,
    /// When each ends or ended, on its own clock.
    leases: FxHashMap<LeaseKey, Time>,
    copies: BTreeMap<(BlockAddr, Token), LeaseKey>,
    /// In a node, the term whose answers it takes.
    accepts: FxHashMap<ShardId, Term>,
    /// In a server, who has been sent blocks on each open connection.
    served: FxHashMap<End, FxHashSet<(Host, ShardId)>>,
}

#[derive(Default)]
pub struct Ledger {
    fence: Fence,
    terms: FxHashMap<ShardId, Term>,
    holders: FxHashMap<Host, Holder>,
    copies: FxHashMap<BlockAddr, Vec<Copy>>,
    /// The copies in which a bit was flipped.
    pub damaged: FxHashSet<Token>,
}

impl Ledger {
    pub fn new(fence: Fence) -> Self {
        Self { fence, ..Self::default() }
    }

    pub fn note_term(&mut self, shard: ShardId, term: Term) {
        self.terms.insert(shard, term);
    }

    /// A server has sent a node one of a shard's blocks on this connection.
    pub fn note_served(&mut self, server: Host, end: End, node: Host, shard: ShardId) {
        let holder = self.holders.entry(server).or_default();
        holder.served.entry(end).or_default().insert((node, shard));
    }

    pub fn note_closed(&mut self, server: Host, end: End) {
        self.holders.entry(server).or_default().served.remove(&end);
    }

    pub fn started(&mut self, host: Host, clock: Clock) {
        self.holders.insert(host, Holder { clock, ..Holder::default() });
    }

    pub fn woke(&mut self, host: Host, clock: Clock, now: Time) {
        let holder = self.holders.entry(host).or_default();
        (holder.clock, holder.awake_since) = (clock, clock.read(now));
    }

    pub fn died(&mut self, host: Host) {
        for (addr, _) in self.holders.remove(&host).unwrap_or_default().copies.into_keys() {
            self.copies.entry(addr).or_default().retain(|copy| copy.host != host);
        }
    }

    pub fn observe(&mut self, host: Host, event: CopyEvent, now: Time, seen: &History) -> Verdict {
        let holder = self.holders.entry(host).or_default();
        match event {
            CopyEvent::Installed { addr, token, version, lease } => {
                holder.copies.insert((addr, token), lease);
                holder.leases.entry(lease).or_insert(holder.clock.read(now));
                self.copies.entry(addr).or_default().push(Copy { host, token, version, lease });
                self.check_block(addr, now, seen)
            }
            CopyEvent::Removed { addr, token } => {
                let known = holder.copies.remove(&(addr, token)).is_some();
                let copies = self.copies.entry(addr).or_default();
                copies.retain(|copy| (copy.host, copy.token) != (host, token));
                ensure(known, Promise::Counted, || format!("{host:?} never had {event:?}"))
            }
            CopyEvent::Accepts(shard, term, _) => {
                holder.accepts.insert(shard, term);
                Ok(())
            }
            CopyEvent::Lease(lease, until) => {
                let local = holder.clock.read(now);
                let end = holder.leases.entry(lease).or_insert(local);
                let before = std::mem::replace(end, until.max(local.min(*end)));
                if local < before {
                    return Ok(());
                }
                let mut revived = self.holders[&host].copies.iter().filter(|(_, of)| **of == lease);
                revived.try_for_each(|(&(addr, _), _)| self.check_block(addr, now, seen))
            }
        }
    }

    /// A block has one readable copy at most, and that is no older than what any caller has seen.
    pub fn check_block(&self, addr: BlockAddr, now: Time, seen: &History) -> Verdict {
        let copies = self.copies.get(&addr).into_iter().flatten();
        let mut readable = copies.filter(|copy| self.is_live(copy.host, copy.lease, now));
        let Some(first) = readable.next() else { return Ok(()) };
        let second = readable.next();
        ensure(second.is_none(), Promise::OneCopy, || {
            format!("{addr:?} is readable as {first:?} and as {second:?}")
        })?;
        let latest = seen.latest(addr);
        ensure(first.version >= latest || self.is_shunned(first), Promise::Fresh, || {
            format!("{addr:?} is readable as {first:?}, but a caller has seen {latest:?}")
        })
    }

    /// The processes that have a readable copy of a block.
    pub fn holders_of(&self, addr: BlockAddr, now: Time) -> impl Iterator<Item = Host> {
        let copies = self.copies.get(&addr).into_iter().flatten();
        copies.filter(move |copy| self.is_live(copy.host, copy.lease, now)).map(|copy| copy.host)
    }

    /// Every readable frame or slot of a process was reported, and every reported one exists.
    pub fn compare(&self, host: Host, rows: &[FrameRow], now: Time) -> Verdict {
        let reported = &self.holders[&host].copies;
        for row in rows.iter().filter(|row| row.readable) {
            let lease = reported.get(&(row.addr, row.token));
            let known = lease.is_some_and(|&lease| self.is_live(host, lease, now));
            ensure(known, Promise::Counted, || format!("{host:?} did not report {row:?}"))?;
            let is_sound = row.intact || self.damaged.contains(&row.token);
            ensure(is_sound, Promise::Fresh, || format!("{host:?} holds damaged {row:?}"))?;
        }
        ensure(reported.len() == rows.len(), Promise::Counted, || {
            format!("{host:?} reported {reported:?} but holds {rows:?}")
        })
    }

    pub fn note_resting(&mut self, host: Host, leases: impl Iterator<Item = LeaseKey>, now: Time) {
        let holder = self.holders.get_mut(&host).expect("it runs");
        holder.rested.extend(leases.map(|lease| (lease, holder.clock.read(now))));
    }

    pub fn lease_of(&self, host: Host, row: &FrameRow) -> LeaseKey {
        self.holders[&host].copies[&(row.addr, row.token)]
    }

    /// No frame has been hidden for longer than `limit`, unless its process was paused or its link rested.
    pub fn check_hidden(&self, host: Host, now: Time, limit: Duration) -> Verdict {
        let holder = &self.holders[&host];
        holder.copies.iter().try_for_each(|(copy, lease)| {
            let excused = holder
                .rested
                .get(lease)
                .map_or(holder.awake_since, |&it| it.max(holder.awake_since));
            let hidden = holder.clock.read(now) - holder.leases[lease].max(excused);
            ensure(hidden <= limit, Promise::Progress, || {
                format!("{host:?} has hidden {copy:?} for {hidden:?}")
            })
        })
    }

    /// The fast fence leaves a deposed primary its lease, so its RAM may grow old, but only once
    /// every node that it serves refuses its term. The callers' history shows if it serves a new one.
    fn is_shunned(&self, copy: &Copy) -> bool {
        let (shard, term) = (copy.lease.shard, Term(copy.lease.epoch.into()));
        let accepted = |holder: &Holder| holder.accepts.get(&shard).copied();
        let served = self.holders[&copy.host].served.values().flatten();
        let mut nodes = served.filter(|it| it.1 == shard).filter_map(|it| self.holders.get(&it.0));
        self.fence == Fence::Fast
            && matches!(copy.host, Host::Server(_))
            && self.terms[&shard] > term
            && nodes.all(|node| accepted(node) != Some(term))
    }

    fn is_live(&self, host: Host, lease: LeaseKey, now: Time) -> bool {
        let holder = &self.holders[&host];
        holder.leases.get(&lease).is_some_and(|&until| holder.clock.read(now) < until)
    }
}
