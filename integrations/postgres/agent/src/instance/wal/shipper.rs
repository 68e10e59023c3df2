//! Copies the WAL to the volume as PostgreSQL writes it, while PostgreSQL flushes its own file.
//!
//! A few threads take turns. One waits for WAL, sends all that there is as a group, and makes way
//! for the next while it waits for the volume. Groups count in the order that they were cut.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result};
use onecopy_postgres_channel::{Channel, Wal};
use parking_lot::{Condvar, Mutex};

use super::piece::{CAPACITY, Piece};
use super::reader::Reader;
use super::{Anchor, Chunks, Segments, TAILS};
use crate::instance::blocks::{Blocks, DEPTH};

/// One thread each. With more, a commit waits less for a free one, and groups are smaller.
pub const GROUPS_IN_FLIGHT: u64 = 4;
const GROUP_BYTES: u64 = (CAPACITY * DEPTH / 2) as u64;

// A spare block is written again only once a later group counts.
const _: () = assert!(GROUPS_IN_FLIGHT < TAILS.end - TAILS.start);

pub struct Shipper {
    channel: &'static Channel,
    cutter: Mutex<(Cutter, Reader)>,
    /// How many groups count.
    stored: Mutex<u64>,
    turn: Condvar,
}

impl Shipper {
    pub fn new(channel: &'static Channel, chunks: Arc<Chunks>, anchor: &Anchor) -> Self {
        let piece = Piece { run: anchor.run, number: anchor.run_start, ..Piece::default() };
        let segments = anchor.segments;
        let cutter = Mutex::new((
            Cutter { chunks, segments, piece, groups: 0, cut: 0 },
            Reader::new(segments),
        ));
        Self { channel, cutter, stored: Mutex::new(0), turn: Condvar::new() }
    }

    pub fn run(&self, mut blocks: Blocks) -> Result<Infallible> {
        let wal = self.channel.wal();
        loop {
            let mut cutter = self.cutter.lock();
            while !wal.written.reaches(cutter.0.cut + 1) {}
            let (groups, reader) = &mut *cutter;
            let (group, end) = match groups.send_group(reader, &mut blocks, wal) {
                Ok(sent) => sent,
                Err(error) => {
                    // Half a group is out, so no other may follow.
                    std::mem::forget(cutter);
                    return Err(error.context("cannot store the WAL"));
                }
            };
            drop(cutter);

            blocks.sync().context("cannot store the WAL")?;
            let mut stored = self.stored.lock();
            self.turn.wait_while(&mut stored, |stored| *stored < group);
            wal.stored.raise(end);
            *stored += 1;
            drop(stored);
            self.turn.notify_all();
            self.channel.wake_agent();
        }
    }
}

/// Cuts the WAL into blocks and groups.
struct Cutter {
    chunks: Arc<Chunks>,
    segments: Segments,
    /// The block that is being filled.
    piece: Piece,
    groups: u64,
    /// How far the groups so far reach.
    cut: u64,
}

impl Cutter {
    /// Returns the group's number, and how far the WAL is stored once it counts.
    fn send_group(
        &mut self,
        reader: &mut Reader,
        blocks: &mut Blocks,
        wal: &Wal,
    ) -> Result<(u64, u64)> {
        let ((timeline, origin), written) = (wal.followed(), wal.written.get());
        if timeline != self.piece.timeline {
            self.seal(blocks)?;
            // A timeline's first file starts with a copy of its parent's WAL.
            let goes_on = self.groups == 0 && wal.continues_found(timeline, origin);
            self.piece.start = origin - if goes_on { 0 } else { self.segments.offset(origin) };
            self.piece.timeline = timeline;
        }
        let end = written.min(self.piece.end() + GROUP_BYTES);
        while self.piece.end() < end {
            let mut bytes = reader.read(wal, timeline, self.piece.end()..end)?;
            while !bytes.is_empty() {
                let room = CAPACITY - self.piece.bytes.len();
                self.piece.bytes.extend_from_slice(&bytes[..room.min(bytes.len())]);
                bytes = bytes.get(room..).unwrap_or_default();
                if self.piece.bytes.len() == CAPACITY || self.segments.offset(self.piece.end()) == 0
                {
                    self.seal(blocks)?;
                }
            }
        }
        if !self.piece.bytes.is_empty() {
            let spare = TAILS.start + self.groups % (TAILS.end - TAILS.start);
            blocks.write(spare, &self.piece.encode())?;
        }
        blocks.flush();
        self.groups += 1;
        self.cut = self.cut.max(end);
        Ok((self.groups - 1, end))
    }

    /// Writes the piece to its place for good, and starts the next.
    fn seal(&mut self, blocks: &mut Blocks) -> Result<()> {
        if !self.piece.bytes.is_empty() {
            blocks.write(self.chunks.append(blocks, &self.piece)?, &self.piece.encode())?;
            self.piece.start = self.piece.end();
            self.piece.number += 1;
            self.piece.bytes.clear();
        }
        Ok(())
    }
}
