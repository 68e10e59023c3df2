//! Holds the evidence against each promise.

use std::fmt;

use onecopy_copy_log::Owner;
use onecopy_wire::Version;
use serde::Serialize;

use crate::record::{Outcome, Via};
use crate::{Event, Evidence, RESUME_LIMIT, Resumption, Verdict};
use crate::{history, late, linearizable, one_copy, resume, updates};

/// What the checks found.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// One for each check.
    pub verdicts: Vec<Verdict>,
    /// One for each kind of fault.
    pub resumptions: Vec<Resumption>,
}

/// Runs every check.
pub fn check(evidence: &Evidence) -> Report {
    let (failover, resumptions) = resume::check(evidence);
    let checks = [saved, fresh_answers, fresh_copies, late::check, one_copy, no_errors];
    let verdicts = checks.iter().map(|check| check(evidence)).chain([failover]).collect();
    Report { verdicts, resumptions }
}

impl Report {
    /// Whether every check was complete and found nothing.
    pub fn passed(&self) -> bool {
        self.verdicts.iter().all(Verdict::passed)
    }

    /// One line with the promises that did not pass, each with its first example.
    pub fn failures(&self) -> String {
        let failed = self.verdicts.iter().filter(|it| !it.passed());
        Vec::from_iter(failed.map(Verdict::in_brief)).join("; ")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.verdicts.iter().try_for_each(|verdict| verdict.fmt(f))?;
        if !self.resumptions.is_empty() {
            let (kind, count) = ("seconds, median / worst", "faults");
            writeln!(f, "\n{kind:<24} {count}   reads resume  writes resume   longest wait")?;
        }
        for Resumption { kind, faults, reads, writes, longest_wait } in &self.resumptions {
            write!(f, "{kind:<24} {faults:>6}")?;
            for spread in [*reads, Some(*writes), Some(*longest_wait)] {
                match spread {
                    Some(spread) => write!(f, "{:>8.2} /{:>5.2}", spread.median, spread.worst)?,
                    None => write!(f, "{:>15}", "-")?,
                }
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

fn acknowledged(events: &[Event]) -> impl Iterator<Item = (Version, &Event)> {
    events.iter().filter_map(|event| match event.outcome {
        Outcome::Written { version, .. } => Some((version, event)),
        _ => None,
    })
}

/// The final pass finds each block's last acknowledged write, or a later one.
fn saved(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::on("P1, P2 saved");
    let (mut read_back, mut unread) = (0, 0);
    for events in evidence.blocks() {
        let Some((last, write)) = acknowledged(events).max_by_key(|it| it.0) else { continue };
        let mut was_read = false;
        for event in events {
            let Outcome::Read { version, via: Via::FinalPass, .. } = event.outcome else {
                continue;
            };
            let is_lost = version < last && event.call > write.done;
            if is_lost {
                let (write, read) = (evidence.describe(write), evidence.describe(event));
                verdict.violated(|| format!("a write was lost:\n  {write}\n  {read}"));
            }
            was_read |= is_lost || version >= last;
        }
        *(if was_read { &mut read_back } else { &mut unread }) += 1;
    }
    verdict.examined = format!("the last write of {read_back} blocks, read back");
    if unread > 0 || read_back == 0 {
        verdict.not_checked = Some(format!("the final pass missed {unread} written blocks"));
    }
    verdict
}

fn fresh_answers(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::on("P3 linearizable");
    for events in evidence.blocks() {
        let chain = history::chain(events, &evidence.cut_off);
        let check =
            |chain| linearizable::check(&chain).and(updates::check(evidence, events, &chain));
        if let Err(found) = chain.and_then(check) {
            let lines =
                found.events.iter().map(|event| format!("\n  {}", evidence.describe(event)));
            verdict.violated(|| format!("{}:{}", found.what, lines.collect::<String>()));
        }
    }
    let (operations, blocks) = (evidence.events.len(), evidence.blocks().count());
    verdict.examined = format!("{operations} operations on {blocks} blocks");
    verdict
}

/// No copy is readable once a newer write is acknowledged, even if nobody happens to read it.
fn fresh_copies(evidence: &Evidence) -> Verdict {
    let mut verdict = verdict_on_copies("P3 no old copy", evidence);
    for events in evidence.blocks() {
        let mut writes: Vec<_> = acknowledged(events).collect();
        writes.sort_unstable_by_key(|&(_, write)| write.done);
        // From here on, each entry is the newest write acknowledged by its time.
        writes.dedup_by(|later, newest| later.0 < newest.0);
        let addr = evidence.addr(events[0].block);
        let spans = &evidence.spans[evidence.spans.partition_point(|span| span.addr < addr)..];
        for span in spans.iter().take_while(|span| span.addr == addr) {
            let newer = writes.get(writes.partition_point(|it| it.0 <= span.version));
            let until = evidence.answers_until(span);
            if let Some((_, write)) = newer.filter(|(_, write)| write.done < until) {
                let (span, write) = (evidence.describe_span(span), evidence.describe(write));
                verdict.violated(|| format!("an old copy was readable:\n  {span}\n  {write}"));
            }
        }
    }
    verdict
}

fn one_copy(evidence: &Evidence) -> Verdict {
    let mut verdict = verdict_on_copies("P4 one copy", evidence);
    for pair in one_copy::overlaps(&evidence.spans) {
        let [first, second] = pair.map(|span| evidence.describe_span(&span));
        verdict.violated(|| format!("two copies were readable:\n  {first}\n  {second}"));
    }
    verdict
}

fn verdict_on_copies(promise: &'static str, evidence: &Evidence) -> Verdict {
    let servers = evidence.holders.iter().filter(|it| matches!(it, Owner::Server(_))).count();
    let (nodes, spans) = (evidence.holders.len() - servers, evidence.spans.len());
    let mut unlogged = evidence.unlogged();
    if unlogged.is_empty() && servers == 0 {
        unlogged.push("any server".to_owned());
    }
    let missing = format!(
        "there is no copy log of {}; name every host's directory, and start each server with \
         ONECOPY_COPY_LOG set to the one that its host records in",
        unlogged.join(", ")
    );
    Verdict {
        examined: format!("{spans} copies in {servers} server and {nodes} node processes"),
        not_checked: (!unlogged.is_empty()).then_some(missing),
        ..Verdict::on(promise)
    }
}

/// Callers see a fault only as a wait, unless it hit their own node or left them no server.
fn no_errors(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::on("P5, P6 no error");
    let mut excused = 0;
    for event in evidence.events.iter().filter(|event| event.outcome.is_error()) {
        let is_excused = evidence.faults_and_next().any(|(fault, next)| {
            let recovered = next.clamp(fault.end, fault.end + RESUME_LIMIT);
            fault.start <= event.done && event.call <= recovered && evidence.excuses(fault, event)
        });
        if is_excused {
            excused += 1;
        } else {
            verdict.violated(|| evidence.describe(event));
        }
    }
    verdict.examined = format!("every answer; {excused} errors that a fault excuses");
    verdict
}
