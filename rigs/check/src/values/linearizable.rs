//! Linearizability of one register, where answers name no version.

use std::collections::{HashMap, HashSet};

use onecopy_wire::Time;

use super::{Call, Node, Outcome};

/// The calls that wrote or read one value.
struct Zone {
    value: u64,
    written_from: Time,
    first_end: Time,
    last_start: Time,
}

/// Nothing may come between a `write_if` and the value that it replaced, so the two make one zone.
fn join_swaps<N>(
    calls: &[&Call<N>],
    swaps: &HashMap<u64, u64>,
    zones: &mut HashMap<u64, Zone>,
) -> Result<(), String> {
    let swap = |call: &&Call<N>| match call.outcome {
        Outcome::Wrote(new) => Some((call.start, new, *swaps.get(&new)?)),
        _ => None,
    };
    let mut latest_first = Vec::from_iter(calls.iter().filter_map(swap));
    latest_first.sort_by(|one, other| other.cmp(one));
    let mut replaced = HashSet::new();
    for (_, new, old) in latest_first {
        let newer = zones.remove(&new).expect("it was written");
        let older = zones.get_mut(&old).filter(|_| replaced.insert(old));
        let older = older.ok_or_else(|| format!("swapped: {old} twice, once for {new}"))?;
        if newer.first_end < older.last_start {
            return Err(format!("stale: {old} at {:?}, after its swap", older.last_start));
        }
        older.first_end = older.first_end.min(newer.first_end);
        older.last_start = older.last_start.max(newer.last_start);
    }
    Ok(())
}

/// Gibbons and Korach's exact test for a register with unique values. A value must be current from
/// its calls' first end to their last start, or else at some moment between the two. So such spans
/// may not overlap, nor cover all the moments that another value could have.
pub fn check<N: Node>(
    calls: &[&Call<N>],
    swaps: &HashMap<u64, u64>,
    deadlines: &HashMap<u64, Time>,
) -> Result<(), String> {
    let zone = |value, start, first_end| {
        (value, Zone { value, written_from: start, first_end, last_start: start })
    };
    let mut zones = HashMap::from([zone(0, Time::ZERO, Time::ZERO)]);
    zones.extend(calls.iter().filter_map(|call| match call.outcome {
        Outcome::Wrote(value) => Some(zone(value, call.start, call.end)),
        Outcome::MayHaveWritten(value) => {
            Some(zone(value, call.start, *deadlines.get(&value).unwrap_or(&Time::NEVER)))
        }
        _ => None,
    }));
    for call in calls {
        match call.outcome {
            Outcome::Torn => return Err(format!("torn: {call:?}")),
            Outcome::Read(value) => {
                let zone = zones.get_mut(&value).filter(|zone| zone.written_from <= call.end);
                let zone = zone.ok_or_else(|| format!("refused or never written: {call:?}"))?;
                zone.first_end = zone.first_end.min(call.end);
                zone.last_start = zone.last_start.max(call.start);
            }
            _ => {}
        }
    }

    join_swaps(calls, swaps, &mut zones)?;

    let (mut spans, moments): (Vec<_>, Vec<_>) =
        zones.into_values().partition(|zone| zone.first_end < zone.last_start);
    spans.sort_by_key(|zone| zone.first_end);
    let overlapping = spans.windows(2).map(|pair| (&pair[0], &pair[1]));
    let overlapping = overlapping.filter(|(old, new)| new.first_end < old.last_start);
    let covered = moments.iter().filter_map(|new| {
        let old = spans[..spans.partition_point(|old| old.first_end < new.last_start)].last()?;
        (new.first_end < old.last_start).then_some((old, new))
    });
    overlapping.chain(covered).next().map_or(Ok(()), |(old, new)| {
        Err(format!(
            "stale: {:?} held {} at {:?} and at {:?}, but {} in between, by {:?}",
            calls[0].register, old.value, old.first_end, old.last_start, new.value, new.first_end
        ))
    })
}
