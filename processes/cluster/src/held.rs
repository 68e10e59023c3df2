//! Notices when the files that a process has open are no longer the ones that their paths lead to.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use onecopy_os::durable;

/// A file of a running process that its next start would not find.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{} {how}", path.display())]
pub struct Gone {
    path: PathBuf,
    how: &'static str,
}

impl Gone {
    /// The file is still there, with other contents.
    pub fn overwritten(path: PathBuf) -> Self {
        Self { path, how: "was overwritten" }
    }

    /// Any other error says nothing about what is at the path.
    fn if_missing(path: &Path, error: &io::Error) -> Result<(), Self> {
        let how = "was deleted, moved, unmounted or mounted over";
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Err(Self { path: path.into(), how }),
            _ => Ok(()),
        }
    }
}

#[derive(Debug)]
struct OpenFile {
    /// It stays open, so that no other can be given its inode's number.
    _file: File,
    inode: (u64, u64),
    least_length: u64,
}

#[derive(Debug, Default)]
pub(crate) struct HeldFiles(BTreeMap<PathBuf, OpenFile>);

impl HeldFiles {
    /// Takes the file that is at `path` now for the right one.
    pub fn hold(&mut self, path: PathBuf) -> io::Result<()> {
        let file = durable::open(&path, File::options().read(true))?;
        let found = file.metadata()?;
        self.0.insert(
            path,
            OpenFile { _file: file, inode: (found.dev(), found.ino()), least_length: 0 },
        );
        Ok(())
    }

    pub fn expect_length(&mut self, path: &Path, least: u64) {
        self.0.get_mut(path).expect("it is held").least_length = least;
    }

    pub fn check(&self) -> Result<(), Gone> {
        self.0.iter().try_for_each(|(path, held)| match fs::metadata(path) {
            Ok(found) if (found.dev(), found.ino()) != held.inode => {
                Err(Gone { path: path.clone(), how: "was replaced, unmounted or mounted over" })
            }
            Ok(found) if found.len() < held.least_length => Err(Gone::overwritten(path.clone())),
            Ok(_) => Ok(()),
            Err(error) => Gone::if_missing(path, &error),
        })
    }
}
