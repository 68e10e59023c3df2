//! Who is out, why, and for how long.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::health::{FIRST_BACK_OFF, LASTING, LONGEST_BACK_OFF};
use onecopy_wire::health::{Evidence, Finding, State, Verdict};
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::{Member, ServerId, Time};

#[derive(Default)]
pub(super) struct Records {
    by_server: BTreeMap<ServerId, Record>,
}

/// The last verdict on a process. A restart wipes the slate, so that a mended server need not wait.
#[derive(Clone, Copy)]
struct Record {
    member: Member,
    partner: ServerId,
    evidence: Evidence,
    /// When a partner was last told.
    ruled: Time,
    out_until: Time,
    next_back_off: Duration,
}

impl Records {
    /// What `asker` may do about the `accused`, on this evidence.
    pub fn rule(
        &mut self,
        now: Time,
        asker: Member,
        accused: Member,
        evidence: Evidence,
        map: &ClusterMap,
    ) -> Option<Verdict> {
        let domain = map.servers.domain(accused.server);
        let mut elsewhere = self.by_server.iter().filter(|it| map.servers.domain(*it.0) != domain);
        let is_out = self.keeps_out(now, asker).is_some();
        if is_slowness(evidence) && (is_out || elsewhere.any(|it| it.1.is_out_as_slow(now, map))) {
            return None;
        }
        let last = self.of(accused).filter(|it| now - it.out_until < LONGEST_BACK_OFF);
        let record = match last {
            // Its other partners and lanes report the same trouble.
            Some(last) if last.covers(now, evidence) => Record { ruled: now, ..last },
            _ => Record::after(last, now, (accused, asker.server), evidence),
        };
        self.by_server.insert(accused.server, record);
        match evidence {
            Evidence::Cut if now >= record.out_until => Some(Verdict::Tie),
            Evidence::Narrow(..) => Some(Verdict::Narrow(record.out_until - now)),
            _ => Some(Verdict::Out(record.out_until - now)),
        }
    }

    /// An earlier leader put a process out, and this partner still goes on without it.
    pub fn recall(&mut self, now: Time, (member, partner): (Member, ServerId), evidence: Evidence) {
        let (ruled, out_until, next_back_off) = (now, now, Duration::ZERO);
        let record = Record { member, partner, evidence, ruled, out_until, next_back_off };
        self.by_server.entry(member.server).or_insert(record);
    }

    /// Why a process is out, if it is.
    pub fn keeps_out(&self, now: Time, member: Member) -> Option<Evidence> {
        self.of(member).filter(|it| now < it.out_until).map(|it| it.evidence)
    }

    pub fn findings(&self, now: Time, map: &ClusterMap) -> Vec<Finding> {
        let all = self.by_server.values().map(|it| Finding {
            server: it.member.server,
            state: it.state(now, map),
            partner: it.partner,
            evidence: it.evidence,
            back_off: it.out_until - now,
        });
        all.filter(|it| it.state != State::Up).collect()
    }

    fn of(&self, member: Member) -> Option<Record> {
        self.by_server.get(&member.server).copied().filter(|it| it.member == member)
    }
}

impl Record {
    fn after(
        last: Option<Self>,
        now: Time,
        (member, partner): (Member, ServerId),
        evidence: Evidence,
    ) -> Self {
        let due = last.map_or(Duration::ZERO, |it| it.next_back_off);
        // Probes show when a silence or a cut has ended. Only load shows that slowness has.
        let back_off = match evidence {
            Evidence::Silent | Evidence::Cut => Duration::ZERO,
            Evidence::Lags(..)
            | Evidence::Unreached(_)
            | Evidence::Slow(_)
            | Evidence::Narrow(..) => due.max(FIRST_BACK_OFF),
        };
        let next_back_off = due.max(2 * back_off).min(LONGEST_BACK_OFF);
        Self { member, partner, evidence, ruled: now, out_until: now + back_off, next_back_off }
    }

    fn covers(&self, now: Time, evidence: Evidence) -> bool {
        now < self.out_until || evidence == self.evidence && now - self.ruled < LASTING
    }

    /// Whether some shard still goes without it for its slowness, or has it on probation.
    fn is_out_as_slow(&self, now: Time, map: &ClusterMap) -> bool {
        let is_successor = |it: Member| it.server == self.member.server && it != self.member;
        let counts_on_it = |entry: &ShardEntry| {
            entry.home.contains(&self.member.server) && !entry.in_sync().any(is_successor)
        };
        is_slowness(self.evidence)
            && now < self.out_until + FIRST_BACK_OFF
            && map.shards.iter().any(counts_on_it)
    }

    fn state(&self, now: Time, map: &ClusterMap) -> State {
        let server = self.member.server;
        let homes = || map.shards.iter().filter(|it| it.home.contains(&server));
        let mut members = homes().flat_map(|it| it.in_sync());
        if members.any(|it| it.server == server && it != self.member) {
            State::Up
        } else if now < self.out_until {
            State::Out
        } else if !homes().all(|it| it.has_in_sync(server)) {
            State::Rejoining
        } else if now < self.out_until + FIRST_BACK_OFF && self.out_until > self.ruled {
            State::NotToLead
        } else {
            State::Up
        }
    }
}

fn is_slowness(evidence: Evidence) -> bool {
    matches!(evidence, Evidence::Slow(_) | Evidence::Narrow(..))
}
