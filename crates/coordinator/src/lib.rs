//! A coordinator: one of three or five processes that hold the cluster map, on Raft.
//!
//! Only committed state leaves a coordinator, and an answer to an operator includes every change
//! that was acknowledged before the call. A coordinator never trusts its own disk after a restart:
//! it neither votes nor acknowledges until it has caught up with the others (see `recovery`).
//! When the set of coordinators changes, the old and the new never both commit (see `succession`).

mod calls;
mod consensus;
mod error;
mod format1;
mod framed;
#[cfg(not(test))]
mod host;
mod leading;
mod ledger;
mod links;
mod listener;
mod log_file;
mod machine;
mod node;
mod peers;
mod recovery;
mod rights;
mod runs;
#[cfg(test)]
mod sim;
mod store;
mod succession;
mod threads;

use std::path::Path;

use onecopy_cluster::{ClusterFile, DataDir, Role};
use onecopy_net::socket::{ClosedPort, raise_open_files_limit};

pub use self::error::Error;
use self::node::Node;
#[cfg(test)]
use self::sim::host;
use self::store::Store;
use self::threads::Threads;

/// Runs coordinator `id` on the directory `data`, until SIGINT or SIGTERM.
pub fn run(file: &ClusterFile, id: u32, data: &Path) -> Result<(), Error> {
    file.validate()?;
    let address = &file.coordinator(id)?.address;
    let dir = DataDir::open(data, file.id, Role::Coordinator(id))?;
    let credential = file.credential_of(Role::Coordinator(id))?;
    credential.follow_file()?;
    let listener = ClosedPort::claim(address.listen_on())
        .and_then(ClosedPort::listen)
        .map_err(|cause| Error::Listen { address: address.clone(), cause })?;
    let open_files = raise_open_files_limit()?;
    let store = Store::open(dir, &consensus::voters(file))?;

    let mut threads = Threads::start(listener, open_files)?;
    let mut serve_generations = || {
        let node = || Node::new(file.clone(), id, credential.clone(), store.clone());
        while let Some(image) = threads.serve(node())? {
            tracing::info!("the coordinators are now {:?}", image.snapshot.voters);
            threads.block_on(store.adopt(image)).map_err(node::fatal)?;
        }
        Ok(())
    };
    let result = serve_generations();
    threads.shut_down();
    result
}
