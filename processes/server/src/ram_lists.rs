//! The files that list what storage RAM held, one for each shard.
//!
//! They are never synced, and nothing waits for them. One that is cut or damaged is ignored.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Weak};
use std::{fs, io, thread};

use onecopy_server_rules::WarmList;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, ServerId, ShardId, crc32c};

use crate::directories::Directories;

/// An address, and its reads.
const ROW: usize = 9;
/// Beyond this many, lists are dropped. Newer ones follow.
const MAX_UNWRITTEN: usize = 256;

pub struct RamLists {
    dir: PathBuf,
    unwritten: SyncSender<(ShardId, Weak<WarmList>, bool)>,
}

impl RamLists {
    pub fn open(directories: &Arc<Directories>) -> io::Result<Self> {
        let (unwritten, lists) = mpsc::sync_channel::<(_, Weak<_>, _)>(MAX_UNWRITTEN);
        let locked = Arc::downgrade(directories);
        thread::Builder::new().name("ram-lists".into()).spawn(move || {
            for first in &lists {
                // A lap's lists come together, and one look at the directories does for them all.
                let lap = [first].into_iter().chain(lists.try_iter().take(MAX_UNWRITTEN));
                let Some(directories) = locked.upgrade().filter(|it| it.check().is_ok()) else {
                    continue;
                };
                for (shard, list, may_grow) in lap {
                    if let Some(list) = list.upgrade()
                        && let Err(error) =
                            write(&path_of(directories.data.path(), shard), &list, may_grow)
                    {
                        tracing::debug!(
                            "cannot save the list of shard {shard}'s blocks in RAM: {error}"
                        );
                    }
                    // A lane that shares the core would otherwise wait for the whole lap.
                    thread::yield_now();
                }
            }
        })?;
        Ok(Self { dir: directories.data.path().into(), unwritten })
    }

    /// Deletes the list instead, if the shard has left this server.
    pub fn load(&self, me: ServerId, entry: &ShardEntry) -> Option<WarmList> {
        let path = path_of(&self.dir, entry.shard);
        if !entry.involves(me) {
            let _ = fs::remove_file(&path);
        }
        read(&path)
    }

    /// Unless its file `may_grow`, the list is cut to fit. A full disk's last bytes are for the map.
    pub fn save(&self, shard: ShardId, list: &Arc<WarmList>, may_grow: bool) {
        let _ = self.unwritten.try_send((shard, Arc::downgrade(list), may_grow));
    }
}

fn path_of(dir: &Path, shard: ShardId) -> PathBuf {
    dir.join(format!("ram-list.{}", shard.0))
}

fn read(path: &Path) -> Option<WarmList> {
    let bytes = fs::read(path).ok()?;
    let (rows, sum) = bytes.split_last_chunk()?;
    let blocks = rows.as_chunks::<ROW>().0.iter();
    let mut list = WarmList::default();
    list.extend(blocks.map(|&[addr @ .., reads]| (BlockAddr(u64::from_le_bytes(addr)), reads)));
    (crc32c(rows) == u32::from_le_bytes(*sum)).then_some(list)
}

/// In place, as ext4 flushes a file that replaces another, which would hold the store's syncs up.
fn write(path: &Path, list: &WarmList, may_grow: bool) -> io::Result<()> {
    let rows = if may_grow { usize::MAX } else { path.metadata()?.len() as usize / ROW };
    let mut bytes = Vec::new();
    for (addr, reads) in list.iter().take(rows) {
        bytes.extend(addr.0.to_le_bytes());
        bytes.push(reads);
    }
    bytes.extend(crc32c(&bytes).to_le_bytes());
    let file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_full_disk_no_list_is_made_or_grows() {
        let dir = tempfile::tempdir().unwrap();
        let (path, mut list) = (path_of(dir.path(), ShardId(0)), WarmList::default());
        list.extend([(BlockAddr(1), 1)]);
        assert!(write(&path, &list, false).is_err() && !path.exists());
        write(&path, &list, true).unwrap();
        list.extend([(BlockAddr(2), 1)]);
        write(&path, &list, false).unwrap();
        assert_eq!(read(&path).unwrap().iter().count(), 1);
    }

    #[test]
    fn a_shorter_list_replaces_a_longer_and_a_damaged_one_is_ignored() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for count in [9, 3] {
            let mut list = WarmList::default();
            list.extend((0..count).map(|it| (BlockAddr(it.into()), it)));
            write(file.path(), &list, true).unwrap();
            assert!(read(file.path()).unwrap().iter().eq(list.iter()));
        }
        file.as_file().write_all_at(b"x", 10).unwrap();
        assert!(read(file.path()).is_none());
    }
}
