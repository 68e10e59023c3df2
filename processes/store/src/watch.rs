//! Notices another program that cuts an open store's file short, or copies a backup over it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::SystemTime;

use onecopy_wire::BLOCK_SIZE;

use crate::device::{Buffer, FILE_NAME, open_uncached};
use crate::format::{Head, Label, RING, head_slots};

/// A store's file never shrinks, and each head is only ever replaced by a later one of the same start.
pub struct Watch {
    file: File,
    length: u64,
    modified: Option<SystemTime>,
    /// The label and the commit last seen in each turn of the ring.
    heads: [Option<(Label, u64)>; RING],
}

impl Watch {
    /// Starts to watch the store that is open in `dir`.
    pub fn new(dir: &Path) -> io::Result<Self> {
        let (file, _) = open_uncached(&dir.join(FILE_NAME), File::options().read(true))?;
        let mut watch = Self { file, length: 0, modified: None, heads: [None; RING] };
        watch.has_gone_back();
        Ok(watch)
    }

    /// Whether the file has lost something since the last call. It blocks. What cannot be read is
    /// damage, which is the scrub's business.
    pub fn has_gone_back(&mut self) -> bool {
        let Ok(found) = self.file.metadata() else { return false };
        if found.len() < self.length {
            return true;
        }
        self.length = found.len();
        let modified = found.modified().ok();
        let is_changed = std::mem::replace(&mut self.modified, modified) != modified;
        is_changed && (0..RING).any(|turn| self.has_older_head(turn))
    }

    fn has_older_head(&mut self, turn: usize) -> bool {
        let ([slot, _], mut bytes) = (head_slots(turn as u64), Buffer::ZERO);
        let read = self.file.read_exact_at(&mut bytes.0, u64::from(slot) * BLOCK_SIZE as u64);
        let Some(head) = read.ok().and_then(|()| Head::decode(&bytes)) else { return false };
        let before = self.heads[turn].replace((head.label, head.commit));
        before.is_some_and(|(label, commit)| head.label != label || head.commit < commit)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{Store, StoreOptions};

    #[test]
    fn later_commits_and_damage_pass_and_earlier_commits_do_not() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(FILE_NAME);
        let commit = || Store::open(dir.path(), StoreOptions::default()).unwrap().close().unwrap();
        commit();
        let (backup, mut watch) = (fs::read(&path).unwrap(), Watch::new(dir.path()).unwrap());
        // The file's time may not move between two steps.
        let mut look = || {
            watch.modified = None;
            watch.has_gone_back()
        };
        commit();
        assert!(!look());
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[0x5a; 2 * BLOCK_SIZE], 0).unwrap();
        assert!(!look());
        file.write_all_at(&backup, 0).unwrap();
        assert!(look());
    }
}
