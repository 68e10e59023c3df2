//! Asks a file system which parts of a file have space.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

const EXTENTS_AT_ONCE: usize = 64;
const FIEMAP_EXTENT_SHARED: u32 = 0x2000;
const FS_IOC_FIEMAP: libc::Ioctl = libc::_IOWR::<Header>(b'f' as u32, 11);

/// The kernel's `struct fiemap`, which its extents follow.
#[derive(Default)]
#[repr(C)]
struct Header {
    start: u64,
    length: u64,
    flags: u32,
    mapped: u32,
    room: u32,
    reserved: u32,
}

/// The kernel's `struct fiemap_extent`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Extent {
    logical: u64,
    physical: u64,
    length: u64,
    reserved: [u64; 2],
    flags: u32,
    rest: [u32; 3],
}

#[repr(C)]
struct Request(Header, [Extent; EXTENTS_AT_ONCE]);

/// The runs of `bytes` that have no space. `None` if the file system lists no extents, as tmpfs does not.
pub fn unallocated(file: &File, bytes: Range<u64>) -> io::Result<Option<Vec<Range<u64>>>> {
    let (mut holes, mut start) = (Vec::new(), bytes.start);
    let is_listed = list(file, bytes.clone(), |extent, _| {
        holes.extend((start < extent.start).then_some(start..extent.start));
        start = extent.end;
    })?;
    holes.extend((start < bytes.end).then_some(start..bytes.end));
    Ok(is_listed.then_some(holes))
}

/// The runs of `bytes` whose space is a copy's too, as after `cp` on XFS. Writing there takes more.
pub fn shared(file: &File, bytes: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let mut runs = Vec::new();
    list(file, bytes, |extent, is_shared| runs.extend(is_shared.then_some(extent)))?;
    Ok(runs)
}

/// Visits each extent's part of `bytes`, with whether it is shared. False if none can be listed.
fn list(
    file: &File,
    bytes: Range<u64>,
    mut visit: impl FnMut(Range<u64>, bool),
) -> io::Result<bool> {
    let mut start = bytes.start;
    while start < bytes.end {
        let (length, room) = (bytes.end - start, EXTENTS_AT_ONCE as u32);
        let header = Header { start, length, room, ..Header::default() };
        let mut request = Request(header, [Extent::default(); EXTENTS_AT_ONCE]);
        // SAFETY: the kernel writes the header, and at most `room` extents after it.
        if unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP, &raw mut request) } < 0 {
            let cause = io::Error::last_os_error();
            let is_unknown = matches!(cause.raw_os_error(), Some(libc::EOPNOTSUPP | libc::ENOTTY));
            return if is_unknown { Ok(false) } else { Err(cause) };
        }
        let Request(Header { mapped, .. }, extents) = request;
        for extent in &extents[..mapped as usize] {
            let end = bytes.end.min(extent.logical + extent.length);
            visit(start.max(extent.logical)..end, extent.flags & FIEMAP_EXTENT_SHARED != 0);
            start = end;
        }
        if mapped == 0 {
            break;
        }
    }
    Ok(true)
}

/// The runs of `bytes` that hold no data. Space that is set aside and never written is among them.
pub fn unwritten(file: &File, bytes: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let find = |what| match seek(file, what) {
        Err(Errno::NXIO) => Ok(bytes.end),
        found => found.map(|offset| offset.min(bytes.end)),
    };
    let (mut holes, mut data) = (Vec::new(), bytes.start);
    while data < bytes.end {
        let start = find(SeekFrom::Hole(data))?;
        data = find(SeekFrom::Data(start))?;
        holes.extend((start < data).then_some(start..data));
    }
    Ok(holes)
}
