//! Turns the `map.log` of releases 0.1.0 and 0.2.0 into one of format 2, as the next two releases did.

mod convert;
mod rules;
mod types;

use std::collections::BTreeMap;

use onecopy_map_rules::stored::ClusterMap;
use onecopy_wire::history::HistoryId;

use self::types as old;
use super::apply_edits;
use super::types::{Command, Entry, Image, MapUpdate, Stamped};
use crate::log_file::{Records, Unreadable};

pub fn read(records: &Records<'_>) -> Result<Image, Unreadable> {
    let old::Image { mut vote, snapshot: ledger, mut entries } = records.first()?;
    apply_edits(records, &mut vote, &mut entries)?;
    let snapshot = convert::ledger(&ledger);
    let mut image = Image { vote, snapshot, entries: BTreeMap::new(), committed: 0 };
    let (mut state, mut founded) = (ledger.state, 0);
    for (index, Entry { id, payload }) in entries.split_off(&(ledger.applied.index + 1)) {
        let payload = payload.map(|Stamped { command, author, unix_seconds }| {
            let command = replay(&mut state, command, unix_seconds);
            match command {
                Command::Form(..) => founded = index,
                // A leader took no change before it had committed its first map.
                Command::Overwrite(..) => image.committed = founded,
                _ => {}
            }
            Stamped { command, author, unix_seconds }
        });
        image.entries.insert(index, Entry { id, payload });
    }
    Ok(image)
}

/// Carries out `command`, and returns one of format 2 that has the same effect.
fn replay(state: &mut old::MapState, command: old::Command, unix_seconds: u64) -> Command {
    let before = convert::map(&state.map);
    match command {
        old::Command::Form(map) if state.map.shards.is_empty() => {
            state.map = map;
            return Command::Form(HistoryId::UNNAMED, convert::map(&state.map));
        }
        old::Command::Form(_) | old::Command::Barrier => return Command::Barrier,
        old::Command::Reseat(voter_set) => return Command::ChangeVoters(voter_set),
        old::Command::Propose(proposals) => state.propose(&proposals, unix_seconds),
        old::Command::Execute(order) => state.execute(&order, unix_seconds),
    }
    Command::Overwrite(difference(&before, convert::map(&state.map)), convert::lost(state))
}

fn difference(before: &ClusterMap, after: ClusterMap) -> MapUpdate {
    let ClusterMap { shards, volumes, servers, revoked } = after;
    let shards = shards.iter().filter(|&it| before.shards[it.shard.0 as usize] != *it);
    MapUpdate {
        shards: shards.copied().collect(),
        volumes: Some(volumes).filter(|it| *it != before.volumes),
        servers: Some(servers).filter(|it| *it != before.servers),
        revoked: &revoked - &before.revoked,
    }
}

/// Release 0.2.0 wrote the samples, from 700 random entries of every kind.
#[cfg(test)]
mod tests {
    use std::path::Path;

    use openraft::EntryPayload;

    use crate::consensus::Entry;
    use crate::image::Image;
    use crate::ledger::Ledger;
    use crate::log_file::{Change, Found, parse};

    const FROM_START: &[u8] = include_bytes!("samples/log-from-0");
    const FROM_MIDDLE: &[u8] = include_bytes!("samples/log-from-350");
    const AT_END: &[u8] = include_bytes!("samples/snapshot-at-700");

    fn image(bytes: &[u8]) -> Image {
        let Ok(Found::Image(image)) = parse(bytes, Path::new("sample")) else { panic!("no image") };
        *image
    }

    fn applied(image: Image) -> Ledger {
        let mut ledger = image.snapshot;
        for Entry { log_id, payload } in image.entries.into_values() {
            let stamped = if let EntryPayload::Normal(it) = payload { Some(it) } else { None };
            ledger.apply(log_id, stamped);
        }
        ledger
    }

    #[test]
    fn logs_that_start_at_any_point_end_in_the_map_that_the_old_release_had() {
        let wanted = image(AT_END).snapshot;
        assert_eq!(wanted.state.map().volumes.named("c").unwrap().blocks, 7);
        assert_eq!(wanted.state.map().servers.revision, 83);
        for sample in [FROM_START, FROM_MIDDLE] {
            let Change::Replace(rewritten) = Change::replace(&image(sample)) else { panic!() };
            for got in [applied(image(sample)), applied(image(&rewritten))] {
                assert_eq!(got.state, wanted.state);
                assert!(got.has_passed(image(sample).mark().unwrap()));
                assert_eq!((got.applied, got.mark()), (wanted.applied, wanted.mark()));
                assert_eq!((&got.voter_set, &got.voters), (&wanted.voter_set, &wanted.voters));
            }
        }
    }

    #[test]
    fn revocations_count_though_no_snapshot_has_them() {
        let wanted = image(AT_END).revoked();
        assert!(!wanted.is_subset(&image(FROM_START).snapshot.state.map().revoked));
        assert_eq!(image(FROM_START).revoked(), wanted);
    }

    #[test]
    fn a_torn_log_keeps_its_whole_records() {
        assert_eq!(image(&FROM_MIDDLE[..FROM_MIDDLE.len() - 1]).last().index, 699);
    }

    #[test]
    fn a_flipped_header_costs_nothing_in_either_format() {
        let Change::Replace(today) = Change::replace(&image(AT_END)) else { panic!() };
        for (file, header) in [(AT_END, 12), (&today[..], 16)] {
            for bit in 0..header * 8 {
                let mut flipped = file.to_vec();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(image(&flipped).snapshot, image(file).snapshot);
            }
        }
    }
}
