//! A storage server: the process around [`onecopy_server_rules::Server`].
//!
//! One thread takes a request from its socket to its reply, so a RAM hit meets no lock, allocation
//! or other thread. That thread never waits for a disk, a name server or a caller. Each caller gets
//! a bounded turn and bounded memory, and the machine is always told a time that was read after the
//! bytes that it is given had arrived.

mod arena;
mod bookmark;
mod directories;
mod error;
mod event_loop;
mod gate;
mod labels;
mod lineage;
mod network;
mod original;
mod partners;
mod relays;
pub mod restore;
mod rights;
mod start;

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;

pub use error::ServerError;
pub use gate::{MAX_LISTERS, MAX_STRANGERS, MAX_TOOLS};
use onecopy_cluster::ClusterFile;
use onecopy_wire::ServerId;
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};

use self::directories::Directories;

/// Runs server `id` on the directory `data`, until SIGINT or SIGTERM.
pub fn run(file: &ClusterFile, id: ServerId, data: &Path) -> Result<(), ServerError> {
    // A limit on the size of files is a full disk, and no reason to die.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    run_until(file, id, data, readable_on_signal()?)
}

/// Runs server `id` on the directory `data`, until `stop` is readable or its other end is closed.
///
/// Its port stays closed until it has opened its store and has the map, however long the
/// coordinators take to start.
pub fn run_until(
    file: &ClusterFile,
    id: ServerId,
    data: &Path,
    stop: impl AsFd,
) -> Result<(), ServerError> {
    let address = file.server(id)?.address.listen_on();
    let directories = Directories::open(file, id, data)?;
    match start::start(file, id, address, directories, stop.as_fd())? {
        Some(event_loop) => event_loop.run(),
        None => Ok(()),
    }
}

fn readable_on_signal() -> io::Result<UnixStream> {
    let (reader, writer) = UnixStream::pair()?;
    for signal in [SIGINT, SIGTERM] {
        signal_hook::low_level::pipe::register(signal, writer.try_clone()?)?;
    }
    Ok(reader)
}
