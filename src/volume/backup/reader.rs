//! Reads a backup in one pass, and hands out no block before it has checked it.

use std::fs::File;
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail, ensure};
use onecopy_wire::rewrite::Base;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, checksum};
use roaring::RoaringTreemap;

use super::record::{
    BackupId, Ending, Extent, FILLER, Header, PAGE, RECORD_BLOCKS, RECORD_BYTES, Record, malformed,
};
use crate::volume::{BATCH, Batch};

pub struct Reader<R> {
    input: R,
    id: BackupId,
    header: Header,
    offset: u64,
    /// No later record may have data for a block before this one.
    next_block: u64,
    ending: Ending,
    /// A device goes on past the end mark, with whatever it held before.
    is_on_device: bool,
    has_ended: bool,
}

impl<R: Read> Reader<R> {
    pub fn new(mut input: R, is_on_device: bool) -> Result<Self> {
        let mut offset = 0;
        let (id, Record::Header(header)) = read_record(&mut input, &mut offset)? else {
            bail!(malformed(0));
        };
        ensure!((1..=BlockAddr::MAX_BLOCKS).contains(&header.blocks), malformed(0));
        let (next_block, ending) = (0, Ending::default());
        Ok(Self { input, id, header, offset, next_block, ending, is_on_device, has_ended: false })
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// As an increment names it.
    pub fn id(&self) -> String {
        self.id.iter().map(|byte| format!("{byte:02x}")).collect()
    }

    pub fn into_ending(self) -> Ending {
        assert!(self.has_ended, "it is whole only at the end mark");
        self.ending
    }

    /// Passes over the data of a backup that is all of `file`, which has the input's position.
    pub fn skip_data(&mut self, mut file: &File) -> Result<()> {
        let (page, mut bytes) = (PAGE as u64, [0; RECORD_BYTES]);
        let mut first = (file.metadata()?.len() / page * page).max(page);
        while first > page && file.read_exact_at(&mut bytes, first - page).is_ok() {
            match Record::decode(&bytes, first - page) {
                Ok((id, Record::Lost { .. } | Record::Moment(_))) if id == self.id => first -= page,
                _ => break,
            }
        }
        self.offset = file.seek(SeekFrom::Start(first))?;
        Ok(())
    }

    /// `None` only once the whole backup has passed.
    pub fn next_batch(&mut self) -> Result<Option<Batch>> {
        let mut batch = Batch { blocks: Vec::new(), bytes: Vec::with_capacity(BATCH * BLOCK_SIZE) };
        while !self.has_ended && batch.blocks.len() < BATCH {
            self.add_record(&mut batch)?;
        }
        Ok((!batch.blocks.is_empty()).then_some(batch))
    }

    fn add_record(&mut self, batch: &mut Batch) -> Result<()> {
        let (start, end_block) = (self.offset, self.header.blocks);
        let (id, record) = read_record(&mut self.input, &mut self.offset)?;
        ensure!(
            id == self.id,
            "the backup has a part of another at byte {start}; use another copy"
        );
        let list =
            |extents, first| blocks(extents, first, end_block).with_context(|| malformed(start));
        let add = |all: &mut RoaringTreemap, extents| {
            list(extents, all.max().map_or(0, |last| last + 1)).map(|more| all.extend(more))
        };
        match record {
            Record::Header(_) => bail!(malformed(start)),
            Record::Data { extents, checksum } => {
                self.add_data(batch, &list(extents, self.next_block)?, checksum)
            }
            Record::Zeros { extents } => add(&mut self.ending.zeros, extents),
            Record::Lost { extents } => add(&mut self.ending.lost_blocks, extents),
            Record::Moment(part) => {
                let whole = self.ending.moment.get_or_insert(Base { cuts: Vec::new(), ..part });
                whole.cuts.extend(part.cuts);
                Ok(())
            }
            Record::End => self.end(),
        }
    }

    fn add_data(&mut self, batch: &mut Batch, blocks: &[u64], expected: u64) -> Result<()> {
        let (start, held) = (self.offset, batch.bytes.len());
        batch.bytes.resize(held + blocks.len() * BLOCK_SIZE, 0);
        fill(&mut self.input, &mut self.offset, &mut batch.bytes[held..])?;
        ensure!(
            checksum(&batch.bytes[held..]).0 == expected,
            "the backup is damaged between bytes {start} and {}, or its export got no further; \
             use another copy",
            self.offset
        );
        batch.blocks.extend(blocks);
        self.next_block = blocks.last().map_or(self.next_block, |last| last + 1);
        Ok(())
    }

    /// What follows may be a later backup, or the rest of a raw image that begins with this one.
    fn end(&mut self) -> Result<()> {
        let length = self.offset;
        ensure!(
            self.is_on_device || self.input.by_ref().take(1).read_to_end(&mut Vec::new())? == 0,
            "a whole backup ends after {length} bytes, and more follows; if this is a copy of a \
             device, pass it through `head -c {length}`"
        );
        self.has_ended = true;
        Ok(())
    }
}

/// The extents' blocks, if they rise within `next..limit` and are few enough for a record.
fn blocks(extents: Vec<Extent>, mut next: u64, limit: u64) -> Option<Vec<u64>> {
    let mut blocks = Vec::new();
    for Extent(first, end) in extents {
        let room = (RECORD_BLOCKS - blocks.len()) as u64;
        if !(next..end).contains(&first) || end > limit || end - first > room {
            return None;
        }
        blocks.extend(first..end);
        next = end;
    }
    Some(blocks)
}

fn read_record(input: &mut impl Read, offset: &mut u64) -> Result<(BackupId, Record)> {
    let (start, mut bytes, mut filler) = (*offset, [0; RECORD_BYTES], FILLER);
    fill(input, offset, &mut bytes)?;
    let (id, record) = Record::decode(&bytes, start)?;
    if !matches!(record, Record::End) {
        fill(input, offset, &mut filler)?;
    }
    ensure!(filler == FILLER, "the backup is damaged at byte {}; use another copy", *offset - 1);
    Ok((id, record))
}

fn fill(input: &mut impl Read, offset: &mut u64, bytes: &mut [u8]) -> Result<()> {
    *offset += bytes.len() as u64;
    match input.read_exact(bytes) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => bail!(
            "the backup was cut short, or its export failed or was interrupted; use another copy, \
             or export it again"
        ),
        read => read.context("cannot read the backup"),
    }
}
