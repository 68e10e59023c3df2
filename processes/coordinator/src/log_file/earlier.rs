//! Marks what a file of format 1 or 2 holds, so that it keeps its meaning in one of today's.
//!
//! Every coordinator converts alone and at its own point of the log, so each entry is converted by
//! what it says, and by nothing else.

use onecopy_map_rules::{Action, NOBODY, Order};
use openraft::EntryPayload;

use crate::image::Image;
use crate::ledger::Command;

pub fn convert(image: &mut Image) {
    image.snapshot.state.unbar_placeholders();
    for entry in image.entries.values_mut() {
        let EntryPayload::Normal(stamped) = &mut entry.payload else { continue };
        stamped.command = match std::mem::replace(&mut stamped.command, Command::Barrier) {
            Command::InterimPropose(proposals) => Command::EarlierPropose(proposals),
            Command::Execute(order @ Order { action: Action::DeclareLostAndBar { .. }, .. }) => {
                Command::EarlierExecute(order)
            }
            Command::Overwrite(update, mut lost) => {
                lost.retain(|member| member.incarnation != NOBODY);
                Command::Overwrite(update, lost)
            }
            same => same,
        };
    }
}

/// Whether each entry gives the same ledger with and without [`convert`].
pub fn replays_alike(image: &Image) -> bool {
    let mut converted = image.clone();
    convert(&mut converted);
    let (mut one, mut other) = (image.snapshot.clone(), converted.snapshot);
    let after_snapshot = one.position() + 1..;
    let mut pairs =
        image.entries.range(after_snapshot.clone()).zip(converted.entries.range(after_snapshot));
    one.state == other.state
        && pairs.all(|((_, as_is), (_, marked))| {
            for (ledger, entry) in [(&mut one, as_is), (&mut other, marked)] {
                if let EntryPayload::Normal(stamped) = &entry.payload {
                    ledger.apply(entry.log_id, Some(stamped.clone()));
                }
            }
            one.state == other.state
        })
}

/// Commit 317d1f6 wrote the samples, from 400 random entries. `checksums` has the CRC-32C of its
/// ledger after each, without the barred placeholders.
#[cfg(test)]
mod tests {
    use std::path::Path;

    use onecopy_wire::{crc32c, frame};

    use super::*;
    use crate::consensus::Entry;
    use crate::log_file::{FORMAT, Found, HEADER, NAME, encode, header, parse};

    const FROM_START: &[u8] = include_bytes!("samples/log-from-0");
    const FROM_MIDDLE: &[u8] = include_bytes!("samples/log-from-200");
    const CHECKSUMS: &[u8] = include_bytes!("samples/checksums");

    fn image(file: &[u8]) -> Image {
        let Ok(Found::Image(image)) = parse(file, Path::new(NAME)) else { panic!("no image") };
        *image
    }

    /// Those of the ledger after each entry.
    fn checksums(file: &[u8]) -> Vec<u8> {
        let Image { snapshot: mut ledger, entries, .. } = image(file);
        let after = |entry: Entry| {
            let EntryPayload::Normal(stamped) = entry.payload else { panic!("a blank entry") };
            ledger.apply(entry.log_id, Some(stamped));
            crc32c(&frame::framed(&ledger)).to_le_bytes()
        };
        entries.into_values().flat_map(after).collect()
    }

    #[test]
    fn every_entry_of_format_2_gives_the_ledger_that_it_gave_then() {
        for (file, wanted) in [(FROM_START, CHECKSUMS), (FROM_MIDDLE, &CHECKSUMS[4 * 200..])] {
            assert!(checksums(file) == wanted);
            assert!(checksums(&encode(&image(file))) == wanted, "once it is rewritten");
        }
    }

    #[test]
    fn a_flipped_header_changes_the_rules_of_neither_format() {
        for format in [2, FORMAT] {
            let file = [&header(format), &FROM_MIDDLE[HEADER..]].concat();
            for bit in 0..HEADER * 8 {
                let mut flipped = file.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                assert!(encode(&image(&flipped)) == encode(&image(&file)), "{format}, {bit}");
            }
        }
    }

    #[test]
    fn a_log_whose_header_is_gone_counts_as_damaged_if_its_format_matters() {
        let headless =
            |file: &[u8]| parse(&[&[0; HEADER], &file[HEADER..]].concat(), Path::new(NAME));
        assert!(matches!(headless(FROM_START), Ok(Found::Damaged)));
        assert!(matches!(headless(&encode(&image(FROM_START))), Ok(Found::Image(_))));
    }

    /// Commit 9df879c copied such entries into format 3 unmarked, and its servers saw the result.
    #[test]
    fn the_same_entries_in_format_3_keep_its_rules() {
        let file = [&header(3), &FROM_START[HEADER..]].concat();
        assert_eq!(crc32c(&checksums(&file)), 1_782_729_208);
    }
}
