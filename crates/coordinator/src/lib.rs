//! A coordinator: one of three or five processes that hold the cluster map, on Raft.
//!
//! Only committed state leaves a coordinator, and an answer to an operator includes every change
//! that was acknowledged before the call. A coordinator never trusts its own disk after a restart:
//! it neither votes nor acknowledges until it has caught up with the others (see `recovery`).
//!
//! Raft and the other coordinators have the calling thread to themselves. Other threads shake hands,
//! serve callers and write the log, so neither a crowd nor a slow disk delays a heartbeat.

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
mod rights;
mod store;

use std::path::Path;
use std::sync::Arc;

use onecopy_cluster::{ClusterFile, DataDir, Role};
use onecopy_net::socket::{Port, raise_open_files_limit};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

pub use self::error::Error;
use self::node::Node;
use self::store::Store;

/// Runs coordinator `id` on the directory `data`, until SIGINT or SIGTERM.
pub fn run(file: &ClusterFile, id: u32, data: &Path) -> Result<(), Error> {
    file.validate()?;
    let address = &file.coordinator(id)?.address;
    let dir = DataDir::open(data, file.id, Role::Coordinator(id))?;
    let credential = file.credential_of(Role::Coordinator(id))?;
    credential.follow_file()?;
    let listener = Port::claim(address.listen_on())
        .and_then(Port::listen)
        .map_err(|cause| Error::Listen { address: address.clone(), cause })?;
    let open_files = raise_open_files_limit()?;
    let store = Store::open(dir, &consensus::voters(file))?;
    let node = Arc::new(Node::new(file.clone(), id, credential, store));

    let thread =
        |name| Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
    let (door, callers) = (thread("door")?, thread("callers")?);
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let (for_peers, for_callers) = (runtime.handle().clone(), callers.handle().clone());
    let accepting =
        door.spawn(listener::accept(node.clone(), listener, for_peers, for_callers, open_files));
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = node.run() => result,
            result = accepting => result.expect("accepting does not panic"),
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    });
    // Whatever was acknowledged is durable already, and a name look-up may hang.
    [door, callers, runtime].into_iter().for_each(Runtime::shutdown_background);
    result
}
