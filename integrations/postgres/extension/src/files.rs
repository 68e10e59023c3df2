//! Tells the agent of each change that PostgreSQL makes to the paths of a skeleton.

use std::os::fd::BorrowedFd;
use std::{fs, str};

use onecopy_postgres_channel::layout::{Checked, Kind, checked, kind};
use onecopy_postgres_channel::{Change, Request, Slot};
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK, checksum};
use rustix::io::{Errno, pread, pwrite};

use crate::agent::Agent;

/// As in the patches.
#[repr(C)]
#[allow(dead_code, reason = "only C makes them")]
pub enum PathChange {
    Unchanged,
    Made,
    Removed,
}

fn if_checked(path: &[u8]) -> Option<&str> {
    str::from_utf8(path).ok().filter(|path| checked(path) != Checked::Nothing)
}

impl Agent {
    pub fn begin_change(&self, path: &[u8]) {
        if_checked(path).into_iter().for_each(|path| self.channel.changes().begin(path));
    }

    pub fn end_change(&self, path: &[u8], change: PathChange) {
        match (if_checked(path), change) {
            (None, _) => {}
            (Some(path), PathChange::Unchanged) => self.announce(path, Change::None),
            (Some(path), PathChange::Removed) => self.announce(path, Change::Removed),
            (Some(path), PathChange::Made) => self.announce_made(path),
        }
    }

    /// Writes within one page of an SLRU or a mapping.
    pub fn write_page(
        &self,
        path: &[u8],
        file: BorrowedFd<'_>,
        bytes: &[u8],
        offset: u64,
    ) -> Result<(), Errno> {
        let write =
            || (pwrite(file, bytes, offset)? == bytes.len()).then_some(()).ok_or(Errno::NOSPC);
        let Some(path) = if_checked(path) else { return write() };
        let (part, inside) = ((offset / BLOCK_SIZE as u64) as u32, offset % BLOCK_SIZE as u64);
        // A base backup may have copied damage that this write would hide.
        let mut page = ZERO_BLOCK;
        pread(file, &mut page, offset - inside)?;
        self.check_part(path.as_bytes(), part, &page);
        page[inside as usize..][..bytes.len()].copy_from_slice(bytes);

        self.channel.changes().begin(path);
        let (written, checksum) = (write(), checksum(&page).0);
        self.announce(path, written.map_or(Change::None, |()| Change::Wrote { part, checksum }));
        written
    }

    /// Ends the agent, which is a crash.
    pub fn report_overwritten(&self, path: &str) -> ! {
        let outcome = self.exchange(self.letter_about(path, Request::Overwritten));
        unreachable!("{outcome:?} answers what has no answer");
    }

    /// Returns only if PostgreSQL wrote these bytes. Otherwise the agent ends, which is a crash.
    pub fn check_part(&self, path: &[u8], part: u32, bytes: &[u8]) {
        let Some(path) = if_checked(path) else { return };
        let checksum = checksum(bytes).0;
        self.channel.confirmed().get((path, part), checksum, || {
            let slot = self.letter_about(path, Request::Check { part, checksum });
            self.exchange(slot).expect("a check is answered only if it passes");
            checksum
        });
    }

    fn announce_made(&self, path: &str) {
        // A directory that was renamed has brought its files along.
        let inside = (kind(path) == Kind::Directory).then(|| fs::read_dir(path).ok()).flatten();
        for entry in inside.into_iter().flatten().flatten() {
            let path = format!("{path}/{}", entry.file_name().display());
            self.begin_change(path.as_bytes());
            self.end_change(path.as_bytes(), PathChange::Made);
        }
        let change = match checked(path) {
            Checked::Whole => {
                Change::Wrote { part: 0, checksum: checksum(&fs::read(path).unwrap_or_default()).0 }
            }
            _ => Change::Made,
        };
        self.announce(path, change);
    }

    fn announce(&self, path: &str, change: Change) {
        self.letter_about(path, Request::Changed(change)).post();
        if let Change::Wrote { part, checksum } = change {
            self.channel.confirmed().note((path, part), checksum);
        }
    }

    fn letter_about(&self, path: &str, request: Request) -> Slot<'_> {
        let mut slot = self.slot(request);
        slot.set_path(path);
        slot
    }
}
