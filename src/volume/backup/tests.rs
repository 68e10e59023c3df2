use anyhow::Result;
use onecopy_wire::{BLOCK_SIZE, Block, BlockAddr, checksum};

use super::record::{Extent, FILLER, RECORD_BLOCKS, RECORD_BYTES, Record};
use super::{Header, Reader, Writer, find_record};

const PAGE: usize = RECORD_BYTES + 1;
/// The bytes of a full record with its blocks.
const STRIDE: usize = PAGE + RECORD_BLOCKS * BLOCK_SIZE;

fn header() -> Header {
    Header { blocks: BlockAddr::MAX_BLOCKS, ..Header::default() }
}

fn page(block: u64) -> Block {
    block.to_le_bytes().repeat(BLOCK_SIZE / 8).try_into().unwrap()
}

fn backup(blocks: impl IntoIterator<Item = u64>, lost: &[u64]) -> Vec<u8> {
    let mut writer = Writer::new(Vec::new(), header()).unwrap();
    blocks.into_iter().for_each(|block| writer.put(block, &page(block)).unwrap());
    writer.finish(lost).unwrap()
}

/// The blocks with data, and the lost ones.
fn read(bytes: &[u8], is_on_device: bool) -> Result<(Vec<u64>, Vec<u64>)> {
    let (mut reader, mut blocks) = (Reader::new(bytes, is_on_device)?, Vec::new());
    while let Some(batch) = reader.next_batch()? {
        assert!(batch.iter().all(|(block, bytes)| bytes == page(block)));
        blocks.extend(batch.blocks);
    }
    Ok((blocks, reader.into_lost_blocks()))
}

#[track_caller]
fn assert_refused(bytes: &[u8], cause: &str) {
    let error = read(bytes, true).unwrap_err().to_string();
    assert!(error.contains(cause), "{error}");
}

#[test]
fn any_spread_of_blocks_comes_back() {
    let scattered = Vec::from_iter((BlockAddr::MAX_BLOCKS - 1999..).step_by(2).take(1000));
    for blocks in [vec![], vec![0], Vec::from_iter(0..128), Vec::from_iter(5..1030), scattered] {
        let saved = backup(blocks.clone(), &[]);
        assert_eq!(saved.len() % PAGE, PAGE - 1);
        assert_eq!(read(&saved, false).unwrap(), (blocks.clone(), vec![]));
        assert_eq!(read(&backup([], &blocks), false).unwrap(), (vec![], blocks));
    }
}

#[test]
fn a_cut_or_a_flipped_bit_at_any_byte_is_refused() {
    let mut bytes = backup([1, 7], &[3]);
    for at in 0..bytes.len() {
        assert_refused(&bytes[..at], "cut short");
        bytes[at] ^= 1 << (at % 8);
        assert_refused(&bytes, "damaged");
        bytes[at] ^= 1 << (at % 8);
    }
}

#[test]
fn records_that_are_swapped_dropped_or_repeated_are_refused() {
    let bytes = backup(0..256, &[]);
    let (header, rest) = bytes.split_at(PAGE);
    let [first, second, end] = Vec::from_iter(rest.chunks(STRIDE))[..] else { panic!() };
    for middle in [&[second, first][..], &[first], &[second], &[], &[first, first, second]] {
        assert_refused(&[header, &middle.concat(), end].concat(), "out of order");
    }
}

#[test]
fn a_backup_that_is_partly_overwritten_by_one_of_the_same_shape_is_refused() {
    let [old, new] = [(); 2].map(|()| backup(0..200, &[]));
    for at in (PAGE..new.len()).step_by(PAGE) {
        assert_refused(&[&new[..at], &old[at..]].concat(), "a part of another");
    }
}

#[test]
fn only_a_device_may_go_on_past_the_end_mark() {
    let (old, new) = (backup(0..200, &[]), backup([9], &[]));
    for rest in [&old[new.len()..], &old, &[0]] {
        let bytes = [&new, rest].concat();
        assert_eq!(read(&bytes, true).unwrap().0, [9]);
        let error = read(&bytes, false).unwrap_err().to_string();
        assert!(error.contains(&format!("head -c {}", new.len())), "{error}");
    }
}

#[test]
fn intact_records_that_make_no_sense_are_refused() {
    let first = |header| [&Record::Header(header).encode([0; 16], 0), &FILLER[..]].concat();
    let limit = BlockAddr::MAX_BLOCKS;
    let extents = [
        vec![Extent(5, 6), Extent(5, 6)],
        vec![Extent(6, 5)],
        vec![Extent(0, limit)],
        vec![Extent(limit, limit + 1)],
    ];
    let data = extents.map(|extents| Record::Data { extents, checksum: 0 });
    for record in data.into_iter().chain([Record::Header(header())]) {
        let second = record.encode([0; 16], PAGE as u64);
        assert_refused(&[first(header()), second, FILLER.into()].concat(), "no export writes");
    }
    assert_refused(&first(Header { blocks: u64::MAX, ..header() }), "no export writes");
    assert_refused(&first(Header { base: Some("monday".into()), ..header() }), "only the changes");
}

#[test]
fn a_later_format_is_named() {
    let mut bytes = backup([], &[]);
    bytes[16] = 2;
    let sum = checksum(&bytes[16..RECORD_BYTES]).0.to_le_bytes();
    bytes[8..16].copy_from_slice(&sum);
    assert_refused(&bytes, "later format");
}

#[test]
fn a_record_is_found_only_at_its_own_offset() {
    let mut bytes = backup(0..200, &[]);
    assert_eq!(find_record(&bytes, BLOCK_SIZE as u64), None);
    bytes[..STRIDE].fill(0);
    assert_eq!(find_record(&bytes, 0), Some((PAGE + STRIDE) as u64));
}
