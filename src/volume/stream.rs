//! An export to a pipe, a socket, a device or standard output, which cannot be taken back.
//!
//! Until its end is verified the stream is one byte short of a page, wherever its writer dies.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::os::unix::fs::FileTypeExt;

use onecopy_os::durable::sync_parent;
use onecopy_wire::ZERO_BLOCK;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::{Errno, retry_on_intr};
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
use rustix::net::{SendFlags, send};

use super::destination::{BUFFER, link_to};

/// A pipe takes this many bytes whole or not at all, even from a writer that is killed.
const PAGE: usize = 4096;

pub struct Stream {
    out: File,
    kind: fs::FileType,
    /// The flags to put back, if the file was opened for appending.
    appending: Option<OFlags>,
    unsent: Vec<u8>,
    length: u64,
    has_begun: bool,
}

impl Stream {
    pub fn new(mut out: File) -> io::Result<Self> {
        let kind = out.metadata()?.file_type();
        let appending =
            Some(fcntl_getfl(&out)?).filter(|it| kind.is_file() && it.contains(OFlags::APPEND));
        if let Some(flags) = appending {
            // An append would land past the length that `send` has set.
            fcntl_setfl(&out, flags - OFlags::APPEND)?;
            out.seek(SeekFrom::End(0))?;
        }
        Ok(Self { out, kind, appending, unsent: Vec::new(), length: 0, has_begun: false })
    }

    pub fn file(&self) -> &File {
        &self.out
    }

    /// Makes the image whole and durable.
    pub fn finish(self) -> io::Result<()> {
        self.finish_with(write_file_marks)
    }

    fn finish_with(mut self, mut mark: impl FnMut(&File, i32) -> io::Result<()>) -> io::Result<()> {
        let mut sync = |it: &Self, file_marks| match it.kind {
            kind if kind.is_char_device() => mark(&it.out, file_marks),
            kind if kind.is_file() || kind.is_block_device() => it.out.sync_all(),
            _ => Ok(()),
        };
        self.send_all_but_a_byte()?;
        // The last byte makes it look whole, so it must not reach the medium before the rest.
        sync(&self, 0)?;
        self.out.write_all(&self.unsent)?;
        // Linux closes a tape with a file mark only if a write was the last thing that it did.
        sync(&self, 1)?;
        match fs::canonicalize(link_to(&self.out)) {
            Ok(path) if path.is_file() => sync_parent(&path),
            _ => Ok(()),
        }
    }

    /// Adds whole blocks of zeros.
    pub fn pad_to(&mut self, offset: u64) -> io::Result<()> {
        (self.length..offset).step_by(ZERO_BLOCK.len()).try_for_each(|_| self.push(&ZERO_BLOCK))
    }

    pub fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.unsent.extend_from_slice(bytes);
        self.length += bytes.len() as u64;
        let is_due = self.unsent.len() >= BUFFER && self.length.is_multiple_of(PAGE as u64);
        if is_due { self.send_all_but_a_byte() } else { Ok(()) }
    }

    fn send_all_but_a_byte(&mut self) -> io::Result<()> {
        let first = if self.has_begun { 0 } else { PAGE - 1 };
        let last = self.unsent.len() - 1;
        self.send(&self.unsent[..first])?;
        self.send(&self.unsent[first..last])?;
        self.unsent.drain(..last);
        self.has_begun = true;
        Ok(())
    }

    /// If this is interrupted, what has arrived differs from `bytes` in length by whole pages.
    fn send(&self, bytes: &[u8]) -> io::Result<()> {
        let mut out = &self.out;
        if self.kind.is_socket() {
            return bytes.chunks(PAGE).try_for_each(|page| send_record(out, page));
        }
        if self.kind.is_file() {
            // A signal, a quota or a full disk ends a write on one of the file's own page boundaries.
            let end = out.stream_position()? + bytes.len() as u64;
            if end > out.metadata()?.len() {
                out.set_len(end)?;
            }
        }
        out.write_all(bytes)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if let Some(flags) = self.appending {
            let _ = fcntl_setfl(&self.out, flags);
        }
    }
}

/// Even a count of zero makes a drive empty its buffer. It would otherwise report its last errors
/// only to whoever closes it last, which may be the shell.
fn write_file_marks(device: &File, count: i32) -> io::Result<()> {
    /// `struct mtop` of st(4).
    #[repr(C)]
    struct Operation {
        code: i16,
        count: i32,
    }
    const MTIOCTOP: Opcode = opcode::write::<Operation>(b'm', 1);
    const MTWEOF: i16 = 5;
    let operation = Operation { code: MTWEOF, count };
    // SAFETY: `MTIOCTOP` only reads such a struct.
    match unsafe { ioctl(device, Setter::<MTIOCTOP, _>::new(operation)) } {
        // It is no tape.
        Err(Errno::NOTTY | Errno::INVAL) => Ok(()),
        flushed => Ok(flushed?),
    }
}

/// TCP would otherwise fill up its last buffer with a part of the page, and then wait.
fn send_record(socket: &File, mut page: &[u8]) -> io::Result<()> {
    while !page.is_empty() {
        page = &page[retry_on_intr(|| send(socket, page, SendFlags::EOR))?..];
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tape_gets_one_file_mark_and_only_at_the_end() {
        let mut stream = Stream::new(File::create("/dev/null").unwrap()).unwrap();
        stream.push(&ZERO_BLOCK).unwrap();
        let mut counts = Vec::new();
        stream
            .finish_with(|_, count| {
                counts.push(count);
                Ok(())
            })
            .unwrap();
        assert_eq!(counts, [0, 1]);
    }
}
