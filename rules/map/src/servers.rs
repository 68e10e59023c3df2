//! Servers that join, drain, stay away and return.

use std::collections::BTreeSet;

use onecopy_wire::map::{MapUpdate, ServerInfo, Servers, Standing};
use onecopy_wire::{ServerId, ShardId};
use serde::{Deserialize, Serialize};

use super::{MapState, Refusal, moves};

/// A server that joins the cluster, or is now elsewhere.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewServer {
    /// An unused id, or that of a draining server, which then stays.
    pub id: ServerId,
    /// See [`ServerInfo::address`].
    pub address: String,
    /// See [`ServerInfo::domain`].
    pub domain: Option<String>,
}

impl MapState {
    pub(super) fn change_servers(
        &mut self,
        add: Option<&NewServer>,
        drain: &[ServerId],
        update: &mut MapUpdate,
    ) -> Result<Vec<ShardId>, Refusal> {
        let mut servers = self.map.servers.clone();
        for id in drain {
            servers.by_id.get_mut(id).ok_or(Refusal::NoSuchServer(*id))?.is_draining = true;
        }
        if let Some(new) = add {
            self.check_new(new, &servers)?;
            let NewServer { id, address, domain } = new.clone();
            servers.by_id.insert(id, ServerInfo { address, domain, ..ServerInfo::default() });
            self.check_neighbours(id, &servers)?;
        }
        let moving = self.replace_servers(servers, update)?;
        drain.iter().for_each(|&id| self.list_as_former(id, update));
        Ok(moving)
    }

    /// Has the shards whose lists have left a former holder out ask this server too.
    fn list_as_former(&mut self, server: ServerId, update: &mut MapUpdate) {
        for entry in self.map.shards.iter_mut().filter(|it| it.former.has_overflowed) {
            if !entry.involves(server) && !entry.former.contains(server) {
                entry.former.push_front(server);
                entry.revision += 1;
                update.shards.retain(|earlier| earlier.shard != entry.shard);
                update.shards.push(*entry);
            }
        }
    }

    pub(super) fn relocate(
        &mut self,
        moved: &[NewServer],
        update: &mut MapUpdate,
    ) -> Result<Vec<ShardId>, Refusal> {
        let mut servers = self.map.servers.clone();
        for NewServer { id, address, domain } in moved.iter().cloned() {
            let info = servers.by_id.get_mut(&id).ok_or(Refusal::NoSuchServer(id))?;
            (info.address, info.domain) = (address, domain);
        }
        let (mut addresses, mut has_domain) = (BTreeSet::new(), BTreeSet::new());
        for (&id, info) in servers.by_id.iter().filter(|(id, _)| !self.map.has_retired(**id)) {
            has_domain.insert(info.domain.is_some());
            if !addresses.insert(&info.address) {
                return Err(Refusal::AddressTaken(id));
            }
        }
        if has_domain.len() > 1 {
            return Err(Refusal::DomainMismatch);
        }
        moved.iter().try_for_each(|it| self.check_neighbours(it.id, &servers))?;
        self.replace_servers(servers, update)
    }

    /// A host that is in two domains could get both copies of a shard.
    fn check_neighbours(&self, id: ServerId, servers: &Servers) -> Result<(), Refusal> {
        let own = &servers.by_id[&id];
        let is_split = servers.by_id.iter().any(|(&other, it)| {
            // A server with no domain is one of its own.
            let is_apart = other != id && (it.domain != own.domain || own.domain.is_none());
            it.shares_host(own) && is_apart && !self.map.has_retired(other)
        });
        if is_split { Err(Refusal::DomainMismatch) } else { Ok(()) }
    }

    /// Returns the shards that are moving then.
    fn replace_servers(
        &mut self,
        servers: Servers,
        update: &mut MapUpdate,
    ) -> Result<Vec<ShardId>, Refusal> {
        let staying = servers.by_id.iter().filter(|(_, info)| !info.is_draining);
        let domains: BTreeSet<_> =
            staying.map(|(id, info)| info.domain.as_ref().ok_or(id)).collect();
        if domains.len() < 2 {
            return Err(Refusal::TooFewDomains);
        }
        self.map.servers = servers;
        self.publish_servers(update);
        let moving = self.map.shards.iter().filter(|entry| entry.newcomer.is_some());
        Ok(moving.map(|entry| entry.shard).collect())
    }

    pub(super) fn mark_absent(&mut self, servers: &[ServerId], update: &mut MapUpdate) {
        for (_, info) in self.map.servers.by_id.iter_mut().filter(|it| servers.contains(it.0)) {
            info.standing = Standing::Absent;
        }
        self.publish_servers(update);
    }

    pub(super) fn set_standing(
        &mut self,
        server: ServerId,
        standing: Standing,
        update: &mut MapUpdate,
    ) {
        let Some(info) = self.map.servers.by_id.get_mut(&server) else { return };
        let was = std::mem::replace(&mut info.standing, standing);
        if was != standing {
            info.lost_in.take_if(|_| !standing.is_given_up());
            self.publish_servers(update);
            if was == Standing::Absent {
                self.list_as_former(server, update);
            }
        }
    }

    /// Tells its partners to wait for it no more.
    pub(super) fn note_lost(&mut self, server: ServerId, epoch: u64, update: &mut MapUpdate) {
        let info = self.map.servers.by_id.get_mut(&server);
        if let Some(info) = info.filter(|it| it.lost_in != Some(epoch)) {
            info.lost_in = Some(epoch);
            if !info.is_absent() {
                info.standing = Standing::Lost;
            }
            self.publish_servers(update);
        }
    }

    fn check_new(&self, new: &NewServer, servers: &Servers) -> Result<(), Refusal> {
        for (&id, info) in &servers.by_id {
            if info.domain.is_some() != new.domain.is_some() && !self.map.has_retired(id) {
                return Err(Refusal::DomainMismatch);
            }
            if id != new.id && info.address == new.address && !self.map.has_retired(id) {
                return Err(Refusal::AddressTaken(id));
            }
            // The shards that it still has were placed by its domain.
            if id == new.id && !(info.is_draining && info.domain == new.domain) {
                return Err(Refusal::ServerExists(id));
            }
        }
        Ok(())
    }

    fn publish_servers(&mut self, update: &mut MapUpdate) {
        self.map.servers.revision += 1;
        update.servers = Some(self.map.servers.clone());
        moves::plan(&mut self.map, self.reports.as_deref(), update);
    }
}
