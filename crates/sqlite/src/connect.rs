//! Makes this process a database node, with one pool for all its connections to a cluster.

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::{env, process};

use onecopy_client::{Client, ClusterFile, Options};
use onecopy_cluster::parse_size;
use onecopy_wire::ClusterId;
use parking_lot::Mutex;

use crate::error::{Error, Result};

/// A cluster, and the process that connected to it, since a client does not survive a fork.
type Key = (u32, ClusterId);

static CLIENTS: Mutex<Vec<(Key, Weak<Client>)>> = Mutex::new(Vec::new());

/// Takes the URI's parameters. The pool's size is set by the first connection that is open.
pub fn client(cluster: Option<&str>, pool: Option<&str>) -> Result<Arc<Client>> {
    let path = cluster.map(PathBuf::from).or_else(|| Some(env::var_os("ONECOPY_CLUSTER")?.into()));
    let file = ClusterFile::load(path.ok_or(Error::NoCluster)?)?;
    let mut options =
        Options { label: format!("sqlite, pid {}", process::id()), ..Options::default() };
    if let Some(pool) = pool {
        options.cache = parse_size(pool).map_err(|why| Error::BadPool(why.to_string()))?;
    }
    let key = (process::id(), file.id);
    let mut clients = CLIENTS.lock();
    clients.retain(|(_, client)| client.strong_count() > 0);
    if let Some(client) = clients.iter().find(|it| it.0 == key).and_then(|it| it.1.upgrade()) {
        return Ok(client);
    }
    let client = Arc::new(Client::connect(&file, options)?);
    clients.push((key, Arc::downgrade(&client)));
    Ok(client)
}
