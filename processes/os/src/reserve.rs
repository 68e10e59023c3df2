//! A file that only holds space, so that a process can still write its small files on a full disk.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

use crate::file_system::is_no_space;
use crate::flush;

const NAME: &str = "reserve";
const BYTES: u64 = 1 << 20;
/// Little is let go at a time, since whatever filled the disk may take it.
const STEP: u64 = 32 << 10;

/// Takes as much of its space as there is, and says whether that is all.
pub fn fill(dir: &Path) -> bool {
    fill_to(&dir.join(NAME), BYTES)
}

/// The same for any file, which it lengthens with zeros.
pub fn fill_to(path: &Path, bytes: u64) -> bool {
    let lacking = bytes.saturating_sub(length(path));
    let append = || {
        let mut file = File::options().append(true).create(true).open(path)?;
        file.write_all(&vec![0; lacking as usize]).and(flush::all(&file))
    };
    fill_holes(path).is_ok() && (lacking == 0 || append().is_ok())
}

/// A sparse copy has the length, and none of the space. Fails only if there is no room.
fn fill_holes(path: &Path) -> io::Result<()> {
    let Some(sparse) = path.metadata().ok().filter(|it| it.blocks() * 512 < it.len()) else {
        return Ok(());
    };
    let file = File::options().write(true).open(path);
    let filled = file.and_then(|it| Ok(fallocate(it, FallocateFlags::empty(), 0, sparse.len())?));
    if is_full(&filled) { filled } else { Ok(()) }
}

/// Repeats `write` with more and more of the reserve, for as long as it finds the disk full. What that
/// leaves is taken back at once, before whatever filled the disk comes for it.
pub fn draw_on<T>(dir: &Path, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut outcome = write();
    if is_full(&outcome) {
        let path = dir.join(NAME);
        let had = length(&path);
        for kept in (0..had.div_ceil(STEP)).rev().map(|steps| steps * STEP) {
            if !is_full(&outcome) || shrink(&path, kept).is_err() {
                break;
            }
            outcome = write();
        }
        fill_to(&path, had);
    }
    outcome
}

fn is_full<T>(outcome: &io::Result<T>) -> bool {
    outcome.as_ref().is_err_and(is_no_space)
}

/// Zero if the file is missing.
pub fn length(path: &Path) -> u64 {
    path.metadata().map_or(0, |it| it.len())
}

fn shrink(path: &Path, length: u64) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    file.set_len(length)?;
    // Some file systems free space only once that is durable.
    flush::all(&file)
}
