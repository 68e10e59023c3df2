//! Each release wrote its samples, from 400 random entries. The first 100 of format 3 are taken over
//! from format 2. `checksums` has [`checksum`] as the release worked it out after each entry.
//! `given-up` has what they cover and the map no longer keeps: the ranges, by entry and shard.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use onecopy_map_rules::{MapEdit, stored};
use onecopy_wire::{ShardId, crc32c, frame};

use crate::Error;
use crate::consensus::Entry;
use crate::image::{Image, stamped};
use crate::ledger::{Applied, Ledger};
use crate::log_file::{Found, HEADER, NAME, Unreadable, encode, header, parse};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/migrate/samples");

fn sample(format: u32, name: &str) -> Vec<u8> {
    fs::read(format!("{SAMPLES}/{format}/{name}")).unwrap()
}

fn image(file: &[u8]) -> Image {
    let Ok(Found::Image(image)) = parse(file, Path::new(NAME)) else { panic!("no image") };
    *image
}

fn checksum(ledger: &Ledger, given_up: impl Fn(ShardId) -> stored::GivenUp) -> [u8; 4] {
    let lost = ledger.state.edits_beyond_map().find_map(|edit| match edit {
        MapEdit::Lost(lost) => Some(Vec::from_iter(lost.iter().map(stored::Member::from))),
        _ => None,
    });
    let (mut map, lost) = (stored::ClusterMap::from(ledger.state.map()), lost.unwrap_or_default());
    map.shards.iter_mut().for_each(|entry| entry.given_up = given_up(entry.shard));
    let all = (map, lost, ledger.mark(), ledger.epoch_began, ledger.unserved_after);
    crc32c(&frame::framed(&all)).to_le_bytes()
}

fn checksums(format: u32, file: &[u8]) -> Vec<u8> {
    let ranges: BTreeMap<(u64, ShardId), stored::GivenUp> =
        postcard::from_bytes(&sample(format, "given-up")).unwrap();
    let Image { snapshot: mut ledger, entries, .. } = image(file);
    let after = |entry: Entry| {
        assert_eq!(ledger.apply(entry.log_id, stamped(&entry).cloned()), Applied::InEffect);
        checksum(&ledger, |shard| {
            ranges.get(&(entry.log_id.index, shard)).copied().unwrap_or_default()
        })
    };
    entries.into_values().flat_map(after).collect()
}

#[test]
fn every_entry_gives_the_map_that_it_gave_then_wherever_the_snapshot_ends() {
    for format in [2, 3] {
        let all = sample(format, "checksums");
        for (name, wanted) in [("log-from-0", &all[..]), ("log-from-200", &all[4 * 200..])] {
            let file = sample(format, name);
            assert!(checksums(format, &file) == wanted, "{format}/{name}");
            assert!(
                checksums(format, &encode(&image(&file))) == wanted,
                "{format}/{name}, rewritten"
            );
        }
    }
}

/// The checksums leave them out. The release's own snapshot has them, and no sample changes them.
#[test]
fn no_entry_changes_the_voters_that_did_not_then() {
    let voters = |it: &Ledger| (it.voters.clone(), it.voter_set.clone(), it.highest_id);
    for format in [2, 3] {
        let wanted = image(&sample(format, "log-from-200")).snapshot;
        let Image { snapshot: mut ledger, entries, .. } = image(&sample(format, "log-from-0"));
        for entry in entries.values() {
            ledger.apply(entry.log_id, stamped(entry).cloned());
            assert_eq!(voters(&ledger), voters(&wanted), "{format}, {}", entry.log_id.index);
        }
    }
}

#[test]
fn a_log_that_is_cut_anywhere_converts_to_the_start_of_the_whole_one() {
    for format in [2, 3] {
        let (file, all) = (sample(format, "log-from-0"), sample(format, "checksums"));
        let lengths = (1000..file.len()).step_by(97).map(|end| {
            let got = checksums(format, &file[..end]);
            assert!(all.starts_with(&got), "{format}, cut at {end}");
            got.len()
        });
        assert!(lengths.max().unwrap() > 4 * 390);
    }
}

#[test]
fn a_flipped_header_changes_the_rules_of_neither_format() {
    for format in [2, 3] {
        let file = sample(format, "log-from-200");
        for bit in 0..HEADER * 8 {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(encode(&image(&flipped)) == encode(&image(&file)), "{format}, {bit}");
        }
    }
}

fn parse_under(header: [u8; HEADER], file: &[u8]) -> Result<Found, Error> {
    parse(&[&header, &file[HEADER..]].concat(), Path::new(NAME))
}

#[test]
fn a_log_whose_header_is_gone_counts_as_damaged_if_its_format_matters() {
    let [two, three] = [2, 3].map(|format| sample(format, "log-from-0"));
    assert!(matches!(parse_under([0; HEADER], &two), Ok(Found::Damaged)));
    assert!(matches!(parse_under([0; HEADER], &three), Ok(Found::Image(_))));
    assert!(matches!(parse_under([0; HEADER], &encode(&image(&two))), Ok(Found::Image(_))));
}

#[test]
fn entries_that_the_release_of_a_format_never_wrote_are_refused() {
    for (format, entries_of) in [(3, 2), (2, 3)] {
        let found = parse_under(header(format), &sample(entries_of, "log-from-200"));
        assert!(matches!(found, Err(Error::Log { why: Unreadable::Unreleased, .. })), "{format}");
    }
}
