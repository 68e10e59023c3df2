//! What became of servers that joined, drained, stayed away and returned.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_map_rules::stored::{Member, ServerInfo, ShardEntry, Standing};
use onecopy_wire::ServerId;

use super::shard::{add_former, involves, is_former, may_have_left_out};
use super::{NOBODY, moves};
use crate::migrate::Format;
use crate::migrate::types::{MapState, NewServer};

impl MapState {
    pub(super) fn change_servers(
        &mut self,
        add: Option<&NewServer>,
        drain: &[ServerId],
    ) -> Option<()> {
        let mut infos = self.map.servers.by_id.clone();
        for id in drain {
            infos.get_mut(id)?.is_draining = true;
        }
        if let Some(new) = add {
            if infos.iter().any(|(&id, info)| self.clashes(new, id, info)) {
                return None;
            }
            let NewServer { id, address, domain } = new.clone();
            let standing = absent_if(self.is_banished(id));
            infos.insert(id, ServerInfo { address, domain, standing, is_draining: false });
        }
        self.replace_servers(infos)?;
        drain.iter().for_each(|&id| self.list_as_former(id));
        Some(())
    }

    fn clashes(&self, new: &NewServer, id: ServerId, info: &ServerInfo) -> bool {
        let is_at_odds = info.domain.is_some() != new.domain.is_some()
            || id != new.id && info.address == new.address;
        is_at_odds && !self.has_retired(id)
            || id == new.id && !(info.is_draining && info.domain == new.domain)
    }

    fn has_retired(&self, id: ServerId) -> bool {
        let needs_it =
            |it: &ShardEntry| involves(it, id) || is_former(it, id) && !it.former.is_checked;
        self.map.servers.by_id[&id].is_draining && !self.map.shards.iter().any(needs_it)
    }

    fn list_as_former(&mut self, server: ServerId) {
        if self.is_banished(server) {
            return;
        }
        for entry in self.map.shards.iter_mut().filter(|it| may_have_left_out(it, server)) {
            add_former(entry, server);
            entry.revision += 1;
        }
    }

    pub(super) fn relocate(&mut self, moved: &[NewServer]) -> Option<()> {
        let mut infos = self.map.servers.by_id.clone();
        for NewServer { id, address, domain } in moved.iter().cloned() {
            let info = infos.get_mut(&id)?;
            (info.address, info.domain) = (address, domain);
        }
        let (mut addresses, mut has_domain) = (BTreeSet::new(), BTreeSet::new());
        for (_, info) in infos.iter().filter(|(id, _)| !self.has_retired(**id)) {
            has_domain.insert(info.domain.is_some());
            if !addresses.insert(&info.address) || has_domain.len() > 1 {
                return None;
            }
        }
        self.replace_servers(infos)
    }

    fn replace_servers(&mut self, infos: BTreeMap<ServerId, ServerInfo>) -> Option<()> {
        let staying = infos.iter().filter(|(_, info)| !info.is_draining);
        let domains: BTreeSet<_> = staying.map(|(id, it)| it.domain.as_ref().ok_or(id)).collect();
        (domains.len() >= 2).then(|| {
            self.map.servers.by_id = infos;
            self.publish_servers();
        })
    }

    pub(super) fn banish(&mut self, servers: &[ServerId]) {
        for &server in servers {
            if let Some(info) = self.map.servers.by_id.get_mut(&server) {
                info.standing = Standing::Absent;
                self.lost.insert(banished(server));
            }
        }
        self.publish_servers();
    }

    pub(super) fn readmit(&mut self, server: ServerId, cleared_at: u64) {
        if cleared_at == self.map.servers.revision {
            self.lost.remove(&banished(server));
        }
        if !self.is_banished(server) {
            self.set_absent(server, false);
        }
    }

    fn is_banished(&self, server: ServerId) -> bool {
        self.lost.contains(&banished(server))
    }

    pub(super) fn set_absent(&mut self, server: ServerId, is_absent: bool) {
        let Some(info) = self.map.servers.by_id.get_mut(&server) else { return };
        let was = std::mem::replace(&mut info.standing, absent_if(is_absent));
        if was != info.standing {
            self.publish_servers();
            if was == Standing::Absent {
                self.list_as_former(server);
            }
        }
    }

    pub(super) fn note_lost(&mut self, server: ServerId) {
        let info = self.map.servers.by_id.get_mut(&server);
        if let Some(info) = info.filter(|it| it.standing == Standing::Expected) {
            info.standing = Standing::Lost;
            self.publish_servers();
        }
    }

    fn publish_servers(&mut self) {
        self.map.servers.revision += 1;
        moves::plan(&mut self.map, Format::Three);
    }
}

fn absent_if(is_absent: bool) -> Standing {
    if is_absent { Standing::Absent } else { Standing::Expected }
}

fn banished(server: ServerId) -> Member {
    Member { server, incarnation: NOBODY }
}
