//! No write lands late. Linearizability lets a write without an answer take effect at any time.
//!
//! A write is **orphaned** once its node is dead or its caller was told that the outcome is unknown.
//! It may not follow a write that began after that, nor a read that could rely on its having ended.

use onecopy_wire::Time;
use rustc_hash::FxHashMap;

use crate::history::{self, Chain};
use crate::record::Outcome;
use crate::{Event, Evidence, Verdict};

/// What is known of one node's process, on the reference clock.
#[derive(Debug, Default)]
pub(crate) struct Life {
    pub writer: u32,
    /// It was not running before this.
    pub started: Time,
    /// It was not running after this.
    pub died: Option<Time>,
    /// Each settle's call and return, in order. Connecting counts as one.
    pub settles: Vec<(Time, Time)>,
}

impl Life {
    /// Every write that was orphaned before this had ended for a read called at `call`.
    fn settled(&self, call: Time) -> Time {
        let ended = &self.settles[..self.settles.partition_point(|&(_, done)| done <= call)];
        ended.last().map_or(Time::ZERO, |&(call, _)| call)
    }
}

/// The latest time from which orphans were relied on to have ended, and the operation that did.
/// That is `None` for a write which only its bytes tell of.
type Reliance<'a> = Option<(Time, Option<&'a Event>)>;

/// What the operations on a block's earlier versions relied on.
#[derive(Default)]
struct Reliances<'a> {
    on_any_node: Reliance<'a>,
    on_own_node: FxHashMap<u32, Reliance<'a>>,
}

fn raise<'a>(reliance: &mut Reliance<'a>, time: Time, event: Option<&'a Event>) {
    if reliance.is_none_or(|(latest, _)| time > latest) {
        *reliance = Some((time, event));
    }
}

pub(crate) fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::on("P3 no late write");
    let mut landed = 0;
    for events in evidence.blocks() {
        // Answers that contradict each other are reported as not linearizable.
        if let Ok(chain) = history::chain(events, &evidence.cut_off) {
            landed += check_block(evidence, events, &chain, &mut verdict);
        }
    }
    let deaths = evidence.lives.iter().filter(|life| life.died.is_some()).count();
    let is_unknown = |event: &&Event| matches!(event.outcome, Outcome::Unknown { .. });
    let unknown = evidence.events.iter().filter(is_unknown).count();
    verdict.examined =
        format!("{deaths} deaths, {unknown} unknown outcomes, {landed} such writes that landed");
    verdict
}

/// Gives the number of orphans that landed.
fn check_block(
    evidence: &Evidence,
    events: &[Event],
    chain: &Chain<'_>,
    verdict: &mut Verdict,
) -> usize {
    let found = |event: &Event| match event.outcome {
        Outcome::Read { version, .. } | Outcome::Conflict { found: version, .. } => Some(version),
        _ => None,
    };
    let mut reads: Vec<_> = events.iter().filter_map(|it| Some((found(it)?, it))).collect();
    reads.sort_unstable_by_key(|&(version, _)| version);
    let (mut reads, mut relied, mut landed) =
        (reads.into_iter().peekable(), Reliances::default(), 0);
    for (&version, link) in chain {
        let witness = link.value.filter(|_| link.write.is_none());
        let life = witness.and_then(|(value, _)| {
            evidence.lives.iter().find(|life| life.writer != 0 && life.writer == value.writer)
        });
        let orphaned = match link.write {
            Some(write @ Event { outcome: Outcome::Unknown { .. }, .. }) => {
                Some((write.done, write))
            }
            _ => life.and_then(|life| life.died).zip(witness.map(|(_, read)| read)),
        };
        if let Some((since, event)) = orphaned {
            landed += 1;
            let own = link.write.and_then(|write| *relied.on_own_node.get(&write.node)?);
            if let Some((_, by)) = relied.on_any_node.into_iter().chain(own).find(|it| it.0 > since)
            {
                verdict.violated(|| describe(evidence, (since, event), by));
            }
        }
        if let Some(began) = link.write.map(|write| write.call).or(life.map(|life| life.started)) {
            raise(&mut relied.on_any_node, began, link.write);
        }
        while let Some((_, read)) = reads.next_if(|&(found, _)| found == version) {
            let settled = evidence.lives[read.node as usize].settled(read.call);
            raise(&mut relied.on_any_node, settled, Some(read));
            raise(relied.on_own_node.entry(read.node).or_default(), read.call, Some(read));
        }
    }
    landed
}

fn describe(evidence: &Evidence, (since, late): (Time, &Event), earlier: Option<&Event>) -> String {
    let earlier = earlier.map_or("a later node's write".into(), |event| evidence.describe(event));
    let (since, late) = (evidence.seconds(since), evidence.describe(late));
    format!("a write that was orphaned by {since:.6} s came after:\n  {earlier}\n  {late}")
}
