//! A coordinator: one of three or five processes that hold the cluster map, on Raft.
//!
//! Only committed state leaves a coordinator, and an answer to an operator includes every change
//! that was acknowledged before the call. A coordinator takes no disk on trust after a restart:
//! it neither votes nor acknowledges until it has all that it may have promised (see `recovery`).
//! Only the leader runs the map's rules, and the log holds their results (see `deciding`).
//! When the set of coordinators changes, the old and the new never both commit (see `succession`).
//! Writes are witnessed outside Raft, by each coordinator for itself (see `note_lanes` and `witness`).

mod abandoned;
mod answering;
mod builds;
mod bundles;
mod calls;
mod changes;
mod command;
mod commands;
mod consensus;
mod deciding;
mod directory;
mod echoes;
mod error;
mod expiries;
mod floors;
mod folds;
mod founders;
mod framed;
#[cfg(not(test))]
mod host;
mod image;
mod leading;
mod ledger;
mod lineage;
mod links;
mod listener;
mod log_file;
mod machine;
mod migrate;
mod node;
mod note_lanes;
mod note_pace;
mod notes;
mod obstacle;
mod older_tools;
mod peers;
mod permits;
mod probes;
mod recovery;
pub mod restore;
mod rights;
mod runs;
mod set_back;
mod shutdown_images;
mod signs_of_life;
#[cfg(test)]
mod sim;
mod space;
mod spares;
mod store;
mod succession;
mod sync_times;
mod threads;
mod tunnels;
mod vetting;
mod watermarks;
mod witness;

use std::path::Path;
use std::sync::Arc;

use onecopy_cluster::{Address, ClusterFile, Role};
use onecopy_net::socket::{ClosedPort, raise_open_files_limit};
use onecopy_os::Segment;
use onecopy_wire::crc32c;

use self::directory::Directory;
pub use self::error::Error;
pub use self::log_file::Unreadable;
use self::node::Node;
#[cfg(test)]
use self::sim::host;
use self::store::Store;
use self::threads::Threads;
use self::watermarks::Watermarks;

/// Runs coordinator `id` on the directory `data`, until SIGINT or SIGTERM.
pub fn run(file: &ClusterFile, id: u32, data: &Path) -> Result<(), Error> {
    file.validate()?;
    let address = &file.coordinator(id)?.address;
    let (directory, found) = Directory::open(file, id, data)?;
    let credential = file.credential_of(Role::Coordinator(id))?;
    credential.follow_file()?;
    credential.note_version(directory.data.identity().version);
    let listener = ClosedPort::claim(address.to_bind())
        .and_then(ClosedPort::listen)
        .map_err(|cause| Error::Listen { address: address.clone(), cause })?;
    let open_files = raise_open_files_limit()?;
    let writer = log_file::start_writer(directory.data.clone(), directory.sync_times.clone())?;
    let mut store = Store::new(found, &consensus::voters(file), writer)?;
    (store.remembered, store.set_began) = (directory.remembered(), directory.set_began());
    let segment = claim_segment(file, id, address);
    store.watermarks = segment.clone().map(|it| Watermarks::new(it)).unwrap_or_default();
    let positions = directory.start_witness(store.watermarks.clone())?;
    store.witness = Arc::clone(&positions.witness);
    directory.note_running();
    directory.earlier_run().map(|why| store.earlier_run.set(why));

    let mut threads = Threads::start(listener, open_files, positions)?;
    let mut serve_generations = || {
        let node = || Node::new(file.clone(), id, credential.clone(), store.clone());
        while let Some(image) = threads.serve(node(), &directory)? {
            tracing::info!("the coordinators are now {:?}", image.snapshot.voters);
            let mark = image.mark();
            threads.block_on(store.adopt(image)).map_err(node::fatal)?;
            mark.inspect(|&mark| directory.note_set(mark));
        }
        Ok(())
    };
    let result = serve_generations();
    threads.shut_down();
    segment.inspect(|it| it.remove());
    directory.data.check().map_err(|gone| directory.rescue(gone, &store.image()))?;
    result
}

/// The memory for its watermarks. A copy of the cluster at other addresses has its own.
fn claim_segment(file: &ClusterFile, id: u32, address: &Address) -> Option<Arc<Segment>> {
    let key = crc32c(format!("{} {} {id} {address}", watermarks::FORMAT, file.id).as_bytes());
    let warn = |cause: &_| {
        tracing::warn!(
            "it has no System V segment ({cause}), so if it is killed while another coordinator \
             is down, it may have to wait for that one"
        );
    };
    Segment::claim(key).inspect_err(warn).ok().map(Arc::new)
}
