//! Makes this process a database node, with one pool for all its connections to a cluster
//! that have one credential.

use std::path::PathBuf;
use std::process;
use std::sync::{Arc, Weak};

use onecopy_client::{Client, ClusterFile, Options};
use onecopy_cluster::parse_size;
use onecopy_os::fork::Origin;
use onecopy_os::slots::Slots;
use onecopy_os::sync::Mutex;
use onecopy_wire::{ClusterId, Serial};

use crate::database::Database;
use crate::error::{Error, Result};

type Key = (ClusterId, Serial);
type Clients = Vec<(Key, Weak<Client>)>;

/// By process, as a forked child may find its parent's locked.
static CLIENTS: Slots<Mutex<Clients>> = Slots::new();

/// What a connection's URI asks for.
pub struct Uri {
    pub volume: String,
    pub cluster: Option<PathBuf>,
    pub pool: Option<String>,
    /// A setting under which SQLite would take no lock.
    pub unlocked: Option<String>,
}

impl Uri {
    pub fn open(&self) -> Result<Database> {
        self.unlocked.clone().map_or(Ok(()), |it| Err(Error::Unlocked(it)))?;
        let file = ClusterFile::load(self.cluster.as_ref().ok_or(Error::NoCluster)?)?;
        Database::open(&file, client(&file, self.pool.as_deref())?, &self.volume)
    }
}

/// The pool's size is set by the first connection that is open.
fn client(file: &ClusterFile, pool: Option<&str>) -> Result<Arc<Client>> {
    let label = format!("sqlite, pid {}", process::id());
    // SQLite trusts its cached pages and schema while their counters are the same, and a loss
    // lets those repeat.
    let mut options = Options { label, ends_at_loss: true, ..Options::default() };
    if let Some(pool) = pool {
        options.cache = parse_size(pool).map_err(|why| Error::BadPool(why.to_string()))?;
    }
    let key = (file.id, file.client_credential().map_err(onecopy_client::Error::from)?.serial());
    if let Some(client) = find_or_add(key, None) {
        return Ok(client);
    }
    // Outside the lock, so another thread may get there first.
    let client = Arc::new(Client::connect(file, options)?);
    Ok(find_or_add(key, Some(&client)).unwrap_or(client))
}

/// This process's client for a cluster and a credential. If it has none that is open, `new` becomes that.
fn find_or_add(key: Key, new: Option<&Arc<Client>>) -> Option<Arc<Client>> {
    let mut clients = CLIENTS.find_or_take(Origin::here().number() as usize).value.lock();
    clients.retain(|(_, client)| client.strong_count() > 0);
    let found = clients.iter().rev().filter(|it| it.0 == key).find_map(|it| it.1.upgrade());
    let found = found.filter(|it| !it.is_closed());
    clients.extend(new.filter(|_| found.is_none()).map(|it| (key, Arc::downgrade(it))));
    found
}
