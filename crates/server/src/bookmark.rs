//! How far this server has seen the map's history, so that it never starts on another.
//!
//! Coordinators that were all set back give out ids and terms again, and then nothing in their map
//! shows it. The file is a position, an author and their checksum. It is overwritten in place, in
//! one sector, so that a full disk can still hear of the deletion that frees it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use onecopy_cluster::messages::Mark;
use onecopy_cluster::replace_file;
use onecopy_wire::crc32c;
use onecopy_wire::map::MapUpdate;

use crate::ServerError;

const NAME: &str = "map.seen";

pub struct Bookmark {
    path: PathBuf,
    file: File,
}

impl Bookmark {
    /// Nothing in a new directory, or in one that release 0.1.0 left.
    pub fn read(dir: &Path) -> Result<Option<Mark>, ServerError> {
        let path = dir.join(NAME);
        match fs::read(&path) {
            Ok(bytes) => decode(&bytes).map(Some).ok_or(ServerError::BookmarkDamaged(path)),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
            Err(cause) => Err(cause.into()),
        }
    }

    /// Durably marks the map that the server starts on.
    pub fn open(dir: &Path, mark: Mark) -> io::Result<Self> {
        let path = dir.join(NAME);
        if !path.exists() {
            replace_file(&path, &encode(mark))?;
        }
        let bookmark = Self { file: File::options().write(true).open(&path)?, path };
        bookmark.write(mark, true)?;
        Ok(bookmark)
    }

    /// Call it before the server acts on `update`. A failover waits for no sync: the terms in the
    /// store vouch for it.
    pub fn advance(&self, mark: Mark, update: &MapUpdate) {
        let MapUpdate { volumes, servers, revoked, .. } = update;
        let is_order = volumes.is_some() || servers.is_some() || !revoked.is_empty();
        if let Err(cause) = self.write(mark, is_order) {
            tracing::error!("cannot write {}: {cause}; repair the disk", self.path.display());
        }
    }

    fn write(&self, mark: Mark, durably: bool) -> io::Result<()> {
        self.file.write_all_at(&encode(mark), 0)?;
        if durably { self.file.sync_data() } else { Ok(()) }
    }
}

fn encode(Mark { position, author }: Mark) -> Vec<u8> {
    let mut bytes = [position, author].map(u64::to_le_bytes).concat();
    bytes.extend(crc32c(&bytes).to_le_bytes());
    bytes
}

fn decode(bytes: &[u8]) -> Option<Mark> {
    let ([position, author], _) = bytes.as_chunks() else { return None };
    let mark =
        Mark { position: u64::from_le_bytes(*position), author: u64::from_le_bytes(*author) };
    (encode(mark) == bytes).then_some(mark)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_damage_is_noticed() {
        let mark = Mark { position: 7, author: u64::MAX - 1 };
        let bytes = encode(mark);
        assert_eq!(decode(&bytes), Some(mark));
        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            assert_eq!([decode(&flipped), decode(&bytes[..at])], [None, None]);
        }
    }
}
