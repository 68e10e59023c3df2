//! A coordinator: one of three or five processes that hold the cluster map, on Raft.
//!
//! Only committed state leaves a coordinator, and an answer to an operator includes every change
//! that was acknowledged before the call. A coordinator never trusts its own disk after a restart:
//! it neither votes nor acknowledges until it has caught up with the others (see `recovery`).
//! When the set of coordinators changes, the old and the new never both commit (see `succession`).
//!
//! Raft and the other coordinators have the calling thread to themselves. Other threads shake hands,
//! serve callers and write the log, so neither a crowd nor a slow disk delays a heartbeat.

mod calls;
mod consensus;
mod error;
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
#[cfg(test)]
mod sim;
mod store;
mod succession;

use std::path::Path;
use std::sync::Arc;

use onecopy_cluster::{ClusterFile, DataDir, Role};
use onecopy_net::socket::{Port, raise_open_files_limit};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

pub use self::error::Error;
use self::node::Node;
#[cfg(test)]
use self::sim::host;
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

    let thread =
        |name| Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
    // A crowd in its handshakes at the door must not keep the gate from accepting the next caller.
    let (gate, door) = (thread("gate")?, thread("door")?);
    let listen = |kind| door.block_on(async { signal(kind) });
    let mut interrupt = listen(SignalKind::interrupt())?;
    let mut terminate = listen(SignalKind::terminate())?;
    // Once for each generation of coordinators.
    let result = loop {
        let node = Arc::new(Node::new(file.clone(), id, credential.clone(), store.clone()));
        let (runtime, callers) =
            (Builder::new_current_thread().enable_all().build()?, thread("callers")?);
        let [handshakes, peers, others] = [&door, &runtime, &callers].map(|it| it.handle().clone());
        let socket = listener.try_clone()?;
        let accept = listener::accept(node.clone(), socket, handshakes, peers, others, open_files);
        let mut accepting = gate.spawn(accept);
        let mut is_stopping = false;
        let stop = async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
            is_stopping = true;
            leading::resign(&node).await;
        };
        let ended = runtime.block_on(async {
            tokio::select! {
                result = node.live() => result.map(Some),
                result = &mut accepting => result.expect("accepting does not panic").map(|()| None),
                () = stop => Ok(None),
            }
        });
        accepting.abort();
        // Whatever was acknowledged is durable already, and a name look-up may hang. Raft's tasks
        // run on this thread, so none of them touches the store after this.
        [callers, runtime].into_iter().for_each(Runtime::shutdown_background);
        let ended = ended.map(|successor| successor.filter(|_| !is_stopping));
        let Ok(Some(image)) = ended else { break ended.map(drop) };
        tracing::info!("the coordinators are now {:?}", image.snapshot.voters);
        if let Err(cause) = door.block_on(store.adopt(image)) {
            break Err(node::fatal(cause));
        }
    };
    [gate, door].into_iter().for_each(Runtime::shutdown_background);
    result
}
