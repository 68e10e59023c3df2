//! Reads the `map.log` of releases 0.1.0 and 0.2.0.
//!
//! Its entries are commands, and today's rules might carry them out differently. So each is carried
//! out here by the old rules, and replaced with its result under the same log id. Equal logs give
//! equal results wherever their snapshots end, and Raft still decides which entries are committed.

mod convert;
mod moves;
mod rules;
mod types;

use onecopy_wire::history::HistoryId;
use onecopy_wire::map::{ClusterMap, MapUpdate};
use openraft::EntryPayload;

use self::types as old;
use crate::consensus::Entry;
use crate::image::Image;
use crate::ledger::{Command, Stamped};
use crate::log_file::take_record;

/// Takes the whole records from the start of `bytes`, unless not even the first is whole.
pub fn take_image(bytes: &mut &[u8]) -> Option<Image> {
    let old::Image { mut vote, snapshot, mut entries } = take_record(bytes)?;
    while let Some(edit) = take_record(bytes) {
        match edit {
            old::Edit::Vote(newer) => vote = newer,
            old::Edit::Append(more) => {
                entries.extend(more.into_iter().map(|entry| (entry.log_id.index, entry)));
            }
            old::Edit::Truncate(from) => drop(entries.split_off(&from)),
        }
    }
    let mut image = Image::of(vote, convert::ledger(&snapshot));
    let mut state = snapshot.state;
    for (index, entry) in entries.split_off(&(snapshot.applied.index + 1)) {
        let payload = entry.payload.map_or(EntryPayload::Blank, |stamped| {
            let old::Stamped { command, author, unix_seconds } = stamped;
            let command = replay(&mut state, command, unix_seconds);
            if let (Command::Overwrite(..), Some((_, founded))) = (&command, image.founding()) {
                // A leader took no change before it had committed its first map.
                image.committed = founded;
            }
            EntryPayload::Normal(Stamped { command, author, unix_seconds })
        });
        image.entries.insert(index, Entry { log_id: entry.log_id, payload });
    }
    Some(image)
}

/// Carries out `command`, and returns one that has the same effect today.
fn replay(state: &mut old::MapState, command: old::Command, unix_seconds: u64) -> Command {
    let before = convert::map(&state.map);
    match command {
        old::Command::Form(map) if state.map.shards.is_empty() => {
            state.map = map;
            return Command::Form(HistoryId::UNNAMED, convert::map(&state.map));
        }
        old::Command::Form(_) | old::Command::Barrier => return Command::Barrier,
        old::Command::Reseat(voter_set) => {
            return Command::ChangeVoters(convert::voter_set(&voter_set));
        }
        old::Command::Propose(proposals) => state.propose(&proposals, unix_seconds),
        old::Command::Execute(order) => state.execute(&order, unix_seconds),
    }
    Command::Overwrite(difference(&before, convert::map(&state.map)), convert::lost(state))
}

fn difference(before: &ClusterMap, after: ClusterMap) -> MapUpdate {
    let mut update = MapUpdate::from(after);
    update.shards.retain(|entry| before.shards[entry.shard.0 as usize] != *entry);
    update.volumes.take_if(|volumes| *volumes == before.volumes);
    update.servers.take_if(|servers| *servers == before.servers);
    update.revoked.retain(|serial| !before.revoked.contains(serial));
    update
}

/// Release 0.2.0 wrote the samples, from 700 random entries of every kind.
#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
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
