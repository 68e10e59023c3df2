//! Finds the last whole commit, and replays the journal up to it.

use std::collections::VecDeque;
use std::{io, thread};

use onecopy_wire::crc32c;

use crate::catalog::Catalog;
use crate::device::{Buffer, Device, Slot};
use crate::error::Unusable;
use crate::format::{Body, Entry, Head};
use crate::journal::{Reader, decode};
use crate::replay::Replay;

pub struct Recovered {
    pub head: Head,
    /// The slots of the journal's pages.
    pub pages: VecDeque<Slot>,
    pub catalog: Catalog,
}

impl Recovered {
    /// Only reads.
    pub fn read(device: &dyn Device) -> Result<Self, Unusable> {
        let head = last_whole_commit(device)?;
        thread::scope(|scope| {
            let mut replay = Replay::new(scope);
            let pages =
                Reader { device, head: &head }.read(head.start, |group| replay.add(group))?;
            Ok(Self { head, pages, catalog: replay.finish()? })
        })
    }

    /// Makes what was read durable, as a killed process may have left it in the device's cache. Then
    /// overwrites the other head, so that a later start cannot come to another verdict.
    pub fn settle(&mut self, device: &dyn Device) -> io::Result<()> {
        device.sync()?;
        self.head.commit += 1;
        let mut buffer = [Buffer::ZERO];
        self.head.encode(&mut buffer[0]);
        device.write(&[self.head.slot()], &buffer)?;
        device.sync()
    }
}

/// A commit starts only when the one before is durable. So if one head is torn the other is good,
/// and if neither is, only the newer one's commit is in doubt.
fn last_whole_commit(device: &dyn Device) -> Result<Head, Unusable> {
    let mut buffers = [Buffer::ZERO; 2];
    (0..).zip(&mut buffers).try_for_each(|(slot, buffer)| device.read(slot, buffer))?;
    match buffers.each_ref().map(Head::decode) {
        [Ok(a), Ok(b)] => {
            let (older, newer) = if a.commit < b.commit { (a, b) } else { (b, a) };
            if older.commit + 1 == newer.commit && is_torn(device, &older, &newer)? {
                tracing::info!(commit = newer.commit, "leaving out a commit that a crash tore");
                return Ok(older);
            }
            Ok(newer)
        }
        [Err(other @ Unusable::OtherFormat(_)), _] | [_, Err(other @ Unusable::OtherFormat(_))] => {
            Err(other)
        }
        [Ok(only), Err(_)] | [Err(_), Ok(only)] => Ok(only),
        [Err(why), Err(_)] => Err(why),
    }
}

/// Whether a page or block that `newer` added is missing.
fn is_torn(device: &dyn Device, older: &Head, newer: &Head) -> Result<bool, Unusable> {
    let mut blocks = Vec::new();
    let mut note = |entry| {
        if let Entry::Block { place, .. } = entry
            && let Body::At(location) = place.body
        {
            blocks.push(location);
        }
    };
    let reader = Reader { device, head: newer };
    match reader.read(older.end, |group| decode(group, &mut note)) {
        Err(Unusable::Damaged(_)) => return Ok(true),
        other => other?,
    };
    let mut buffer = Box::new(Buffer::ZERO);
    Ok(blocks.iter().any(|block| match device.read(block.slot, &mut buffer) {
        Ok(()) => crc32c(&buffer.0) != block.checksum,
        // An unreadable block is no sign of a tear. It stays, and reads as damaged.
        Err(cause) => cause.kind() == io::ErrorKind::UnexpectedEof,
    }))
}
