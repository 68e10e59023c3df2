//! Writes a backup in one pass, with no seek.

use std::io::{self, Write};

use onecopy_wire::rewrite::Base;
use onecopy_wire::{Block, checksum};

use super::record::{BackupId, Ending, Extent, FILLER, Header, RECORD_BLOCKS, Record};
use crate::volume::chunks;

pub struct Writer<W> {
    out: W,
    id: BackupId,
    offset: u64,
    /// The blocks that wait for their record, and their bytes.
    blocks: Vec<u64>,
    bytes: Vec<u8>,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W, header: Header) -> io::Result<Self> {
        let mut writer =
            Self { out, id: rand::random(), offset: 0, blocks: Vec::new(), bytes: Vec::new() };
        writer.append(&Record::Header(header))?;
        Ok(writer)
    }

    /// Blocks come in order, and those left out are zeros, or in an increment unchanged.
    pub fn put(&mut self, block: u64, bytes: &Block) -> io::Result<()> {
        assert!(self.blocks.last() < Some(&block), "blocks come in order");
        if self.blocks.len() == RECORD_BLOCKS {
            self.append_data()?;
        }
        self.blocks.push(block);
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    /// Writes the end mark, which makes the backup whole.
    pub fn finish(mut self, ending: &Ending) -> io::Result<W> {
        if !self.blocks.is_empty() {
            self.append_data()?;
        }
        for zeros in chunks(ending.zeros.iter(), RECORD_BLOCKS) {
            self.append(&Record::Zeros { extents: extents(&zeros) })?;
        }
        for lost in chunks(ending.lost_blocks.iter(), RECORD_BLOCKS) {
            self.append(&Record::Lost { extents: extents(&lost) })?;
        }
        if let Some(moment) = &ending.moment {
            for cuts in moment.cuts.chunks(RECORD_BLOCKS) {
                self.append(&Record::Moment(Base { cuts: cuts.into(), ..*moment }))?;
            }
        }
        self.out.write_all(&Record::End.encode(self.id, self.offset))?;
        Ok(self.out)
    }

    fn append_data(&mut self) -> io::Result<()> {
        let (extents, checksum) = (extents(&self.blocks), checksum(&self.bytes).0);
        self.append(&Record::Data { extents, checksum })
    }

    /// The blocks that wait go after the record.
    fn append(&mut self, record: &Record) -> io::Result<()> {
        for part in [&record.encode(self.id, self.offset), &FILLER[..], &self.bytes] {
            self.out.write_all(part)?;
            self.offset += part.len() as u64;
        }
        self.blocks.clear();
        self.bytes.clear();
        Ok(())
    }
}

fn extents(blocks: &[u64]) -> Vec<Extent> {
    let runs = blocks.chunk_by(|block, next| block + 1 == *next);
    runs.map(|run| Extent(run[0], run[0] + run.len() as u64)).collect()
}
