//! Where an export goes. Nothing there passes for a whole image until [`Destination::finish`].

use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::FileTypeExt;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use onecopy_launch::Stop;
use onecopy_os::durable::sync_parent;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, fstat, linkat};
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
            return Self::stream(io::stdout().as_fd().try_clone_to_owned()?.into());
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
        Self::stream(out.with_context(|| format!("cannot open {path:?}"))?)
    }

    fn stream(out: File) -> Result<Self> {
        let identity = |file: BorrowedFd<'_>| fstat(file).map(|it| (it.st_dev, it.st_ino));
        ensure!(
            identity(out.as_fd())? != identity(io::stderr().as_fd())?
                || fs::read_link(link_to(&out)).is_ok_and(|it| it == Path::new("/dev/null")),
            "standard error goes where the image would, and would spoil it; send it elsewhere"
        );
        Ok(Self::Stream(Stream::new(out)?))
    }

    /// Leaves zeros up to this offset.
    pub fn skip_to(&mut self, offset: u64) -> io::Result<()> {
        match self {
            Self::NewFile(draft) => draft.skip_to(offset),
            Self::Stream(stream) => stream.pad_to(offset),
        }
    }

    /// Makes the image whole and durable.
    pub fn finish(self) -> io::Result<()> {
        match self {
            Self::NewFile(draft) => draft.finish(),
            Self::Stream(stream) => stream.finish(),
        }
    }
}

impl Write for Destination {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::NewFile(draft) => draft.push(bytes)?,
            Self::Stream(stream) => stream.push(bytes)?,
        }
        Ok(bytes.len())
    }

    /// Only [`Self::finish`] may send the last bytes.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A sparse, private file that has yet to get its name.
pub struct Draft {
    out: BufWriter<File>,
    length: u64,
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
        Ok(Self { out: BufWriter::with_capacity(BUFFER, file), length: 0, path, hidden })
    }

    fn skip_to(&mut self, offset: u64) -> io::Result<()> {
        if offset != self.length {
            self.length = self.out.seek(SeekFrom::Start(offset))?;
        }
        Ok(())
    }

    fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hidden.iter().try_for_each(|(_, stop)| stop.check())?;
        self.length += bytes.len() as u64;
        self.out.write_all(bytes)
    }

    fn finish(self) -> io::Result<()> {
        let file = self.out.into_inner()?;
        file.set_len(self.length)?;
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
