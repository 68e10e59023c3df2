//! Where an export goes. Nothing there passes for a whole image until [`Destination::finish`].

use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileTypeExt;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use onecopy_launch::Stop;
use onecopy_os::durable::sync_parent;
use onecopy_wire::{BLOCK_SIZE, Block};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat};
use tempfile::{NamedTempFile, TempPath};

use super::stream::Stream;
use crate::output::confirm;

pub const BUFFER: usize = 1 << 20;

pub enum Destination {
    NewFile(Draft),
    Stream(Stream),
}

impl Destination {
    /// `-` is standard output.
    pub fn open(path: &Path, may_overwrite: bool) -> Result<Self> {
        if path == Path::new("-") {
            ensure!(
                !io::stdout().is_terminal(),
                "an image is not text; name a file, or use a pipe"
            );
            return Ok(Self::Stream(Stream::new(
                io::stdout().as_fd().try_clone_to_owned()?.into(),
            )?));
        }
        if path.symlink_metadata().is_err() {
            let draft = Draft::new(path).with_context(|| format!("cannot make {path:?}"))?;
            return Ok(Self::NewFile(draft));
        }
        ensure!(!path.is_file(), "{path:?} exists; remove it, or choose another name");
        if !may_overwrite && path.metadata().is_ok_and(|it| it.file_type().is_block_device()) {
            confirm(&format!("Overwrite the device {}?", path.display()))?;
        }
        let out = File::options().write(true).open(path);
        Ok(Self::Stream(Stream::new(out.with_context(|| format!("cannot open {path:?}"))?)?))
    }

    /// Blocks come in order, and those left out are zeros.
    pub fn put(&mut self, block: u64, bytes: &Block) -> io::Result<()> {
        match self {
            Self::NewFile(draft) => draft.put(block, bytes),
            Self::Stream(stream) => stream.put(block, bytes),
        }
    }

    /// Makes the image whole, at this many blocks, and durable.
    pub fn finish(self, blocks: u64) -> io::Result<()> {
        match self {
            Self::NewFile(draft) => draft.finish(blocks),
            Self::Stream(stream) => stream.finish(blocks),
        }
    }
}

/// A sparse, private file that has yet to get its name.
pub struct Draft {
    out: BufWriter<File>,
    next_block: u64,
    path: PathBuf,
    /// Where the file system has no nameless files: a hidden name, to be removed after a signal too.
    hidden: Option<(TempPath, Stop)>,
}

impl Draft {
    fn new(path: &Path) -> Result<Self> {
        let path = path::absolute(path)?;
        let directory = path.parent().context("name a file")?;
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let nameless = rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR).map(File::from);
        let (file, hidden) = match nameless.ok().filter(|file| link_to(file).exists()) {
            Some(file) => (file, None),
            None => {
                let stop = Stop::on_signal()?;
                let draft = NamedTempFile::with_prefix_in(".onecopy-unfinished-", directory)?;
                let (file, name) = draft.into_parts();
                (file, Some((name, stop)))
            }
        };
        Ok(Self { out: BufWriter::with_capacity(BUFFER, file), next_block: 0, path, hidden })
    }

    fn put(&mut self, block: u64, bytes: &Block) -> io::Result<()> {
        self.hidden.iter().try_for_each(|(_, stop)| stop.check())?;
        if block != self.next_block {
            self.out.seek(SeekFrom::Start(block * BLOCK_SIZE as u64))?;
        }
        self.next_block = block + 1;
        self.out.write_all(bytes)
    }

    fn finish(self, blocks: u64) -> io::Result<()> {
        let file = self.out.into_inner()?;
        file.set_len(blocks * BLOCK_SIZE as u64)?;
        file.sync_all()?;
        match self.hidden {
            Some((name, _)) => name.persist_noclobber(&self.path)?,
            None => linkat(CWD, link_to(&file), CWD, &self.path, AtFlags::SYMLINK_FOLLOW)?,
        }
        // The link count is the file's own, and the name is its directory's.
        let synced = file.sync_all().and_then(|()| sync_parent(&self.path));
        synced.inspect_err(|_| drop(fs::remove_file(&self.path)))
    }
}

pub fn link_to(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}
