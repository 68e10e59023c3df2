//! Servers whose entry in the cluster file has changed since the map took it.

use onecopy_map_rules::{Action, NewServer, Outcome};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{ServerId, ShardId};

use crate::control::wrong_answer;
use crate::{ClusterFile, Control, ControlError, ServerEntry};

impl ClusterFile {
    /// The servers in use that have another address or domain here than in `map`.
    pub fn relocated<'a>(&'a self, map: &'a ClusterMap) -> impl Iterator<Item = &'a ServerEntry> {
        self.servers.iter().filter(|entry| {
            map.servers.by_id.get(&entry.id).is_some_and(|info| {
                let is_same =
                    info.address == entry.address.as_str() && info.domain == entry.plain_domain();
                !is_same && !map.has_retired(entry.id)
            })
        })
    }

    /// Whether it lists both servers, and in one domain.
    pub fn share_a_domain(&self, pair: [ServerId; 2]) -> bool {
        let [first, second] = pair.map(|id| self.server(id).ok()?.plain_domain());
        first.is_some() && first == second
    }
}

impl From<&ServerEntry> for NewServer {
    fn from(entry: &ServerEntry) -> Self {
        Self { id: entry.id, address: entry.address.to_string(), domain: entry.plain_domain() }
    }
}

impl Control {
    /// Puts the file's addresses and domains into the map. Returns the servers that changed, and if
    /// any did, the shards that are moving then.
    pub fn update_servers(
        &self,
        file: &ClusterFile,
    ) -> Result<(Vec<ServerId>, Vec<ShardId>), ControlError> {
        self.relocate(file.relocated(&self.map()?))
    }

    /// The same, for these entries alone.
    pub fn relocate<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a ServerEntry>,
    ) -> Result<(Vec<ServerId>, Vec<ShardId>), ControlError> {
        let moved = Vec::from_iter(entries.into_iter().map(NewServer::from));
        let ids = Vec::from_iter(moved.iter().map(|server| server.id));
        match (!ids.is_empty()).then(|| self.order(Action::Relocate(moved))).transpose()? {
            Some(Outcome::Moving(shards)) => Ok((ids, shards)),
            Some(_) => Err(wrong_answer()),
            None => Ok((ids, Vec::new())),
        }
    }
}
