//! When each cached copy was readable, and which of those times overlap.

use std::collections::BTreeMap;

use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_wire::{BlockAddr, Time, Token, Version};
use rustc_hash::FxHashMap;

use crate::clocks::Clock;

/// A stretch of time in which one copy was readable. It excludes its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub addr: BlockAddr,
    pub from: Time,
    pub until: Time,
    pub token: Token,
    pub version: Version,
    pub lease: LeaseKey,
    /// Indexes [`crate::Evidence::holders`].
    pub holder: u32,
}

impl Span {
    /// The part that is certain on the reference clock, if any is.
    pub fn certain(self, clock: &Clock) -> Option<Self> {
        let (from, until) = (clock.latest(self.from), clock.earliest(self.until));
        (from < until).then_some(Self { from, until, ..self })
    }
}

/// When each lease of one process was live: disjoint stretches, in order.
#[derive(Default)]
struct Leases(BTreeMap<LeaseKey, Vec<(Time, Time)>>);

impl Leases {
    fn set(&mut self, key: LeaseKey, now: Time, until: Time) {
        for (_, live) in self.0.range_mut(LeaseKey { epoch: 0, ..key }..=key) {
            if let Some((_, end)) = live.last_mut() {
                *end = now.min(*end);
            }
        }
        let live = self.0.entry(key).or_default();
        match live.last_mut() {
            _ if until <= now => {}
            Some((_, end)) if *end == now => *end = until,
            _ => live.push((now, until)),
        }
    }

    /// The parts of `held` in which its lease was live.
    fn readable(&self, key: LeaseKey, held: Span) -> impl Iterator<Item = Span> {
        let live = self.0.get(&key).map_or(&[][..], Vec::as_slice);
        live[live.partition_point(|&(_, end)| end <= held.from)..]
            .iter()
            .take_while(move |&&(start, _)| start < held.until)
            .map(move |&(start, end)| Span {
                from: start.max(held.from),
                until: end.min(held.until),
                ..held
            })
            .filter(|span| span.from < span.until)
    }
}

/// The readable spans in one process's log. `killed` is [`Time::NEVER`] if no kill is known.
pub(crate) fn spans(
    log: impl IntoIterator<Item = (Time, CopyEvent)>,
    holder: u32,
    killed: Time,
) -> Vec<Span> {
    let mut leases = Leases::default();
    let mut held = FxHashMap::default();
    let mut spans = Vec::new();
    for (now, event) in log {
        let ended = match event {
            CopyEvent::Installed { addr, token, version, lease } => {
                let span = Span { addr, from: now, until: killed, token, version, lease, holder };
                held.insert((addr, token), (lease, span))
            }
            CopyEvent::Removed { addr, token } => held.remove(&(addr, token)),
            CopyEvent::Lease(key, until) => {
                leases.set(key, now, until);
                None
            }
            CopyEvent::Accepts(..) => None,
        };
        if let Some((lease, span)) = ended {
            spans.extend(leases.readable(lease, Span { until: now.min(killed), ..span }));
        }
    }
    spans.extend(held.into_values().flat_map(|(lease, span)| leases.readable(lease, span)));
    spans
}

/// Each term whose primary a node took answers from, and until when.
pub(crate) fn accepted_terms(log: &[(Time, CopyEvent)], killed: Time) -> Vec<(LeaseKey, Time)> {
    let mut current = FxHashMap::default();
    let mut ended = Vec::new();
    for &(now, event) in log {
        if let CopyEvent::Accepts(shard, term, _) = event {
            let earlier = current.insert(shard, LeaseKey { shard, epoch: term.0 as u32 });
            ended.extend(earlier.map(|key| (key, now)));
        }
    }
    ended.extend(current.into_values().map(|key| (key, killed)));
    ended
}

/// Each span that began while an earlier one of its block was readable, after that earlier one.
/// `spans` are sorted by block, then by start.
pub(crate) fn overlaps(spans: &[Span]) -> Vec<[Span; 2]> {
    let mut found = Vec::new();
    for block in spans.chunk_by(|a, b| a.addr == b.addr) {
        let mut longest = block[0];
        for &span in &block[1..] {
            if span.from < longest.until {
                found.push([longest, span]);
            }
            if span.until > longest.until {
                longest = span;
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use onecopy_wire::ShardId;

    use super::*;
    use crate::Sample;

    const ADDR: BlockAddr = BlockAddr(7);

    fn key(epoch: u32) -> LeaseKey {
        LeaseKey { shard: ShardId(0), epoch }
    }

    fn lease(now: u64, epoch: u32, until: u64) -> (Time, CopyEvent) {
        (Time(now), CopyEvent::Lease(key(epoch), Time(until)))
    }

    fn install(now: u64) -> (Time, CopyEvent) {
        let (token, version) = (Token(1), Version(1));
        (Time(now), CopyEvent::Installed { addr: ADDR, token, version, lease: key(1) })
    }

    fn remove(now: u64) -> (Time, CopyEvent) {
        (Time(now), CopyEvent::Removed { addr: ADDR, token: Token(1) })
    }

    fn readable(log: &[(Time, CopyEvent)], killed: Time) -> Vec<(u64, u64)> {
        spans(log.to_vec(), 0, killed).iter().map(|span| (span.from.0, span.until.0)).collect()
    }

    fn span(from: u64, until: u64) -> Span {
        spans([lease(from, 1, until), install(from)], 0, Time::NEVER)[0]
    }

    #[test]
    fn a_copy_is_readable_only_while_held_and_leased() {
        let cases = [
            ("removed", vec![lease(0, 1, 50), install(5), remove(9)], vec![(5, 9)]),
            ("lease ran out", vec![lease(0, 1, 50), install(5)], vec![(5, 50)]),
            ("renewed", vec![lease(0, 1, 50), install(5), lease(40, 1, 90)], vec![(5, 90)]),
            ("lapsed", vec![lease(0, 1, 9), install(5), lease(20, 1, 30)], vec![(5, 9), (20, 30)]),
            ("lease ended", vec![lease(0, 1, 50), install(5), lease(8, 1, 0)], vec![(5, 8)]),
            ("new epoch", vec![lease(0, 1, 50), install(5), lease(8, 2, 90)], vec![(5, 8)]),
            ("never leased", vec![install(5), remove(9)], vec![]),
        ];
        for (name, log, expected) in cases {
            assert_eq!(readable(&log, Time::NEVER), expected, "{name}");
        }
        assert_eq!(readable(&[lease(0, 1, 50), install(5)], Time(20)), [(5, 20)]);
    }

    #[test]
    fn overlaps_are_found_behind_a_short_span_and_not_where_spans_touch() {
        assert!(overlaps(&[span(0, 5), span(5, 9)]).is_empty());
        assert!(overlaps(&[span(0, 5), Span { addr: BlockAddr(8), ..span(0, 5) }]).is_empty());
        assert_eq!(overlaps(&[span(0, 50), span(2, 3), span(49, 60)]).len(), 2);
    }

    #[test]
    fn only_the_certain_part_of_a_span_counts_across_hosts() {
        let sample = Sample { sent: Time(0), reference: Time(1000), received: Time(10) };
        let clock = Clock::measured(vec![sample]).unwrap();
        assert_eq!(span(100, 200).certain(&clock), Some(span(1101, 1189)));
        assert_eq!(span(100, 105).certain(&clock), None);
    }
}
