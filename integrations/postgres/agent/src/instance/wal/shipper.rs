//! Copies the WAL to the volume as PostgreSQL writes it, while PostgreSQL flushes its own file.
//!
//! A few threads take turns. One waits for WAL, sends all that there is as a group, and makes way
//! for the next while it waits for the volume. Groups count in the order that they were cut.

use std::convert::Infallible;
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use anyhow::{Context, Result};
use onecopy_postgres_channel::{Channel, Wal};
use parking_lot::{Condvar, Mutex};

use super::piece::{CAPACITY, Piece};
use super::{Anchor, Chunks, Segments, TAILS};
use crate::instance::blocks::{Blocks, DEPTH};

/// One thread each. With more, a commit waits less for a free one, and groups are smaller.
pub const GROUPS_IN_FLIGHT: u64 = 4;
const GROUP_BYTES: u64 = (CAPACITY * DEPTH / 2) as u64;

// A spare block is written again only once a later group counts.
const _: () = assert!(GROUPS_IN_FLIGHT < TAILS.end - TAILS.start);

pub struct Shipper {
    channel: &'static Channel,
    cutter: Mutex<Cutter>,
    /// How many groups count.
    stored: Mutex<u64>,
    turn: Condvar,
}

impl Shipper {
    pub fn new(channel: &'static Channel, chunks: Arc<Chunks>, anchor: &Anchor) -> Self {
        let piece = Piece { run: anchor.run, number: anchor.run_start, ..Piece::default() };
        let segments = anchor.segments;
        let cutter = Mutex::new(Cutter { chunks, segments, piece, file: None, groups: 0, cut: 0 });
        Self { channel, cutter, stored: Mutex::new(0), turn: Condvar::new() }
    }

    pub fn run(&self, mut blocks: Blocks) -> Result<Infallible> {
        let wal = self.channel.wal();
        loop {
            let mut cutter = self.cutter.lock();
            while !wal.written.reaches(cutter.cut + 1) {}
            let (group, end) = match cutter.send_group(&mut blocks, wal) {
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
    /// Its segment.
    file: Option<File>,
    groups: u64,
    /// How far the groups so far reach.
    cut: u64,
}

impl Cutter {
    /// Returns the group's number, and how far the WAL is stored once it counts.
    fn send_group(&mut self, blocks: &mut Blocks, wal: &Wal) -> Result<(u64, u64)> {
        let ((timeline, origin), written) = (wal.followed(), wal.written.get());
        if timeline != self.piece.timeline {
            self.seal(blocks)?;
            // A timeline's first file starts with a copy of its parent's WAL.
            let goes_on = self.groups == 0 && wal.continues_found(timeline, origin);
            self.piece.start = origin - if goes_on { 0 } else { self.segments.offset(origin) };
            (self.piece.timeline, self.file) = (timeline, None);
        }
        let end = written.min(self.piece.end() + GROUP_BYTES);
        while self.piece.end() < end {
            let position = self.piece.end();
            let in_segment = self.segments.0 - self.segments.offset(position);
            let room = in_segment.min((CAPACITY - self.piece.bytes.len()) as u64);
            let length = room.min(end - position);
            self.read(length as usize)?;
            if length == room {
                self.seal(blocks)?;
            }
            if length == in_segment {
                self.file = None;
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

    /// Adds the next bytes of its segment to the piece.
    fn read(&mut self, length: usize) -> Result<()> {
        let (position, filled) = (self.piece.end(), self.piece.bytes.len());
        let (segments, timeline) = (self.segments, self.piece.timeline);
        let path = || segments.path(timeline, position);
        self.piece.bytes.resize(filled + length, 0);
        loop {
            let file = match self.file.take() {
                Some(file) => file,
                None => (segments.open_used(&path()).with_context(path)?)
                    .with_context(|| format!("{} has lost its contents", path()))?,
            };
            file.read_exact_at(&mut self.piece.bytes[filled..], segments.offset(position))
                .with_context(path)?;
            // PostgreSQL may mean a newer file of this name, such as an archive's.
            if file.metadata()?.nlink() > 0 {
                self.file = Some(file);
                return Ok(());
            }
        }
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
