use std::collections::BTreeMap;
use std::io::Write;

use anyhow::Result;
use onecopy_wire::rewrite::Base;
use onecopy_wire::{BLOCK_SIZE, Block, BlockAddr, Version, VolumeId, checksum};

use super::record::{Extent, FILLER, RECORD_BLOCKS, RECORD_BYTES, Record};
use super::{Chain, Ending, Header, Reader, Writer, find_record};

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
    writer.finish(&Ending { lost_blocks: lost.iter().collect(), ..Ending::default() }).unwrap()
}

/// The blocks with data, and the lost ones.
fn read(bytes: &[u8], is_on_device: bool) -> Result<(Vec<u64>, Vec<u64>)> {
    let (mut reader, mut blocks) = (Reader::new(bytes, is_on_device)?, Vec::new());
    while let Some(batch) = reader.next_batch()? {
        assert!(batch.iter().all(|(block, bytes)| bytes == page(block)));
        blocks.extend(batch.blocks);
    }
    Ok((blocks, reader.into_ending().lost_blocks.iter().collect()))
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

#[test]
fn the_cuts_of_many_shards_and_the_lost_blocks_are_found_from_the_end_of_a_file() {
    let cuts = (0..1000).map(|shard| Version(u64::MAX - shard)).collect();
    let moment = Base { volume: VolumeId::MAX, mark: Default::default(), losses: u64::MAX, cuts };
    for blocks in [0, 1, 200] {
        let mut writer = Writer::new(tempfile::tempfile().unwrap(), header()).unwrap();
        (0..blocks).for_each(|block| writer.put(block, &page(block)).unwrap());
        let (zeros, lost_blocks) = ((300..600).collect(), (700..1000).collect());
        let ending = Ending { zeros, lost_blocks, moment: Some(moment.clone()) };
        let mut file = writer.finish(&ending).unwrap();
        file.flush().unwrap();
        std::io::Seek::rewind(&mut file).unwrap();
        let mut reader = Reader::new(&file, false).unwrap();
        reader.skip_data(&file).unwrap();
        assert!(reader.next_batch().unwrap().is_none());
        let found = reader.into_ending();
        assert_eq!((found.moment, found.lost_blocks), (ending.moment, ending.lost_blocks));
    }
}

/// Each string is a moment, with a letter for each block: `.` is unchanged, `0` has been discarded,
/// `?` is lost, and any other is its data. The image comes back in the same form.
fn image_of(moments: &[&str], order: &[usize]) -> Result<String> {
    let mut saved = Vec::<Vec<u8>>::new();
    for moment in moments {
        let base = saved.last().map(|it| Reader::new(&it[..], false).unwrap().id());
        let header = Header { blocks: moment.len() as u64, base, ..header() };
        let (mut writer, mut ending) = (Writer::new(Vec::new(), header)?, Ending::default());
        for (block, letter) in (0..).zip(moment.bytes()) {
            match letter {
                b'.' => {}
                b'0' => _ = ending.zeros.insert(block),
                b'?' => _ = ending.lost_blocks.insert(block),
                _ => writer.put(block, &[letter; BLOCK_SIZE])?,
            }
        }
        saved.push(writer.finish(&ending)?);
    }
    let open = |&at: &usize| (format!("file {at}"), Reader::new(&saved[at][..], false).unwrap());
    let (mut chain, mut image) = (Chain::new(order.iter().map(open).collect())?, BTreeMap::new());
    chain.ensure_full()?;
    let mut put = |block, letter| assert_eq!(image.insert(block, letter), None, "{block} twice");
    while let Some(batch) = chain.next_batch()? {
        batch.iter().for_each(|(block, bytes)| put(block, char::from(bytes[0])));
    }
    let blocks = chain.header().blocks;
    chain.into_lost_blocks().into_iter().for_each(|block| put(block, '?'));
    assert!(image.keys().all(|&block| block < blocks));
    Ok((0..blocks).map(|block| *image.get(&block).unwrap_or(&'0')).collect())
}

#[test]
fn a_chain_gives_each_block_once_as_its_last_moment_has_it() {
    let image = |moments: &[&str]| image_of(moments, &Vec::from_iter(0..moments.len())).unwrap();
    assert_eq!(image(&["aaaa.", ".b0..", "..c0c"]), "abc0c");
    assert_eq!(image(&["aaa?", "..", ".....c"]), "aa000c");
    assert_eq!(image(&["???a", "b0.?", "...."]), "b0??");
}

#[test]
fn a_chain_with_a_gap_a_repeat_or_no_full_backup_is_refused() {
    let refusal = |order: &[usize]| image_of(&["a", "b", "c"], order).unwrap_err().to_string();
    for order in [&[0, 2][..], &[0, 2, 1], &[1, 0], &[0, 1, 2, 1]] {
        assert!(refusal(order).contains("missing, repeated or out of order"), "{order:?}");
    }
    assert!(refusal(&[0, 1, 1]).contains("named twice"));
    assert!(refusal(&[1, 2]).contains("only the changes"));
}
