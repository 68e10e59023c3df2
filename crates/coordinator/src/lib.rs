//! A coordinator: one of three or five processes that hold the cluster map, on Raft.
//!
//! Only committed state leaves a coordinator, and an answer to an operator includes every change
//! that was acknowledged before the call. A coordinator never trusts its own disk after a restart:
//! it neither votes nor acknowledges until it has caught up with the others (see `recovery`).
//!
//! Raft and the other coordinators have the calling thread to themselves. A second thread serves
//! callers and a third writes the log, so neither a crowd nor a slow disk delays a heartbeat.

mod calls;
mod consensus;
mod error;
mod framed;
mod leading;
mod ledger;
mod links;
mod listener;
mod log_file;
mod machine;
mod node;
mod peers;
mod recovery;
mod store;

use std::path::Path;
use std::sync::Arc;

use onecopy_cluster::{ClusterFile, DataDir, Role};
use onecopy_net::socket::{Port, raise_open_files_limit};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

pub use self::error::Error;
use self::node::Node;
use self::store::Store;

/// Runs coordinator `id` on the directory `data`, until SIGINT or SIGTERM.
pub fn run(file: &ClusterFile, id: u32, data: &Path) -> Result<(), Error> {
    file.validate()?;
    let address = &file.coordinator(id)?.address;
    let dir = DataDir::open(data, file.id, Role::Coordinator(id))?;
    let listener = Port::claim(address.listen_on())
        .and_then(Port::listen)
        .map_err(|cause| Error::Listen { address: address.clone(), cause })?;
    let open_files = raise_open_files_limit()?;
    let store = Store::open(dir, &consensus::voters(file))?;
    let node = Arc::new(Node::new(file.clone(), id, store));

    let callers = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("callers")
        .enable_all()
        .build()?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = node.run() => result,
            result = listener::accept(&node, listener, callers.handle(), open_files) => result,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    });
    // Whatever was acknowledged is durable already, and a name look-up may hang.
    callers.shutdown_background();
    runtime.shutdown_background();
    result
}
