//! A storage server: the process around [`onecopy_server_rules::Server`].
//!
//! Its **front** accepts connections and serves tools. Each of its **lanes** is a thread with some of
//! the shards, which takes a request from its socket to its reply, so a RAM hit meets no lock,
//! allocation or other thread. A lane never waits for a disk, a name server or a caller. Each caller
//! gets a bounded turn and bounded memory, and the machine is always told a time that was read after
//! the bytes that it is given had arrived.

mod arena;
mod bookmark;
mod connection_limits;
mod directories;
mod error;
mod floors;
mod front;
mod health_files;
mod knocks;
mod known_map;
mod labels;
mod lane;
mod mail;
mod map_ancestry;
mod memory;
mod migrate;
mod network;
mod orderly_stop;
mod origins;
mod partners;
mod process;
mod ram_lists;
mod record;
mod reread_file;
pub mod restore;
mod rights;
mod running_copy;
mod start;
mod threads;
mod throttled_log;
mod visits;

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;

pub use connection_limits::{MAX_LISTERS, MAX_STRANGERS, MAX_TOOLS};
pub use error::ServerError;
use onecopy_cluster::ClusterFile;
pub use onecopy_store::DISK_DIR;
use onecopy_wire::ServerId;
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};

use self::directories::Directories;

/// Runs server `id` on the directory `data`, until SIGINT or SIGTERM.
pub fn run(file: &ClusterFile, id: ServerId, data: &Path) -> Result<(), ServerError> {
    // A limit on the size of files is a full disk, and no reason to die.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    onecopy_os::heap::map_long_buffers();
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
    let address = file.server(id)?.address.to_bind();
    let directories = Directories::open(file, id, data)?;
    match start::start(file, id, address, directories, stop.as_fd())? {
        Some(front) => front.run(),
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
