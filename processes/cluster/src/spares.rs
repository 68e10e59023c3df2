//! Two files that hold space for a third, and take its place by turns on a full disk.
//!
//! Unlike the reserve's, their space is never free, so no other program can take it.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use onecopy_os::reserve::{fill_to, length};
use onecopy_os::{durable, flush};

fn of(path: &Path) -> [PathBuf; 2] {
    ["spare0", "spare1"].map(|extension| path.with_extension(extension))
}

/// Lengthens both as far as there is room, and says whether they have `bytes` each.
pub fn fill(path: &Path, bytes: u64) -> bool {
    of(path).iter().all(|spare| fill_to(spare, bytes))
}

/// Overwrites the longer with `contents` and then zeros, and exchanges it with the file at `path`.
/// Where that cannot be done, the disk counts as full.
pub fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let spare = of(path).into_iter().max_by_key(|it| length(it)).expect("there are two");
    let zeros = (length(&spare) as usize).checked_sub(contents.len());
    let zeros = vec![0; zeros.ok_or(ErrorKind::StorageFull)?];
    // A process that was killed in an exchange may have left the spare as what a power cut would find.
    durable::sync_parent(path)?;
    let mut file = durable::open(&spare, File::options().write(true))?;
    file.write_all(&[contents, &zeros].concat())?;
    flush::all(&file)?;
    if !path.try_exists()? {
        return durable::rename(&spare, path);
    }
    durable::exchange(&spare, path).map_err(|cause| match cause.kind() {
        ErrorKind::InvalidInput | ErrorKind::Unsupported => ErrorKind::StorageFull.into(),
        _ => cause,
    })
}
