//! What each entry did to the map in the releases that wrote format 1.

use std::collections::BTreeSet;

use super::convert;
use super::types::{
    Action, Attachment, Change, MapState, Member, NewServer, Order, Proposal, ServerId, ServerInfo,
    ShardEntry, Volume, VolumeEdit, Volumes,
};
use crate::migrate::Format;
use crate::migrate::rules::volumes::{LAST_VOLUME, MAX_VOLUMES, is_name, is_size};
use crate::migrate::rules::{add_receipt, moves};

const LAST_TERM: u32 = (1 << 20) - 1;

impl MapState {
    pub fn propose(&mut self, proposals: &[Proposal], now: u64) {
        let changed = proposals.iter().filter(|proposal| self.apply(proposal, now)).count();
        if changed > 0 {
            self.plan();
        }
    }

    /// Whether it changed more of some shard's entry than its floor.
    fn apply(&mut self, &Proposal { shard, revision, change }: &Proposal, now: u64) -> bool {
        let entry = self.map.shards.get_mut(shard as usize).filter(|it| it.revision == revision);
        match (change, entry) {
            (Change::Returned(server), _) => self.set_absent(server, false),
            (_, None) => false,
            (Change::Floor(floor), Some(entry)) => {
                entry.floor = entry.floor.max(floor);
                false
            }
            (Change::Absent(server), Some(entry)) => {
                entry.involves(server)
                    && !entry.has_in_sync(server)
                    && self.set_absent(server, true)
            }
            (Change::Members { primary, mirror, position }, Some(entry)) => {
                let is_lost = mirror.iter().chain([&primary]).any(|it| self.lost.contains(it));
                let is_admitted = !is_lost && entry.admits(primary, mirror, position);
                if is_admitted {
                    entry.set_members(primary, mirror, now);
                }
                is_admitted
            }
        }
    }

    fn set_absent(&mut self, server: ServerId, is_absent: bool) -> bool {
        let Some(info) = self.map.servers.by_id.get_mut(&server) else { return false };
        std::mem::replace(&mut info.is_absent, is_absent) != is_absent && self.publish_servers()
    }

    fn publish_servers(&mut self) -> bool {
        self.map.servers.revision += 1;
        self.plan()
    }

    /// Says whether it started or called off any move.
    fn plan(&mut self) -> bool {
        let (mut planned, mut is_changed) = (convert::map(&self.map), false);
        moves::plan(&mut planned, Format::One);
        for (entry, new) in self.map.shards.iter_mut().zip(planned.shards) {
            is_changed |= std::mem::replace(&mut entry.revision, new.revision) != new.revision;
            (entry.home, entry.newcomer) = (new.home.map(|id| id.0), new.newcomer.map(|id| id.0));
        }
        is_changed
    }

    pub fn execute(&mut self, order: &Order, now: u64) {
        let is_repeat = self.receipts.iter().any(|(id, _)| *id == order.id);
        if !is_repeat && order.basis == self.basis(&order.action) && self.act(order, now).is_some()
        {
            add_receipt(&mut self.receipts, order.id);
        }
    }

    fn basis(&self, action: &Action) -> u64 {
        match action {
            Action::Volume { .. } => self.map.volumes.revision,
            Action::DeclareLost { server, .. } | Action::AcceptDiskLoss(server) => {
                let homed = self.map.shards.iter().filter(|entry| entry.home.contains(server));
                homed.map(|entry| entry.revision).sum()
            }
            Action::Servers { .. } => self.map.servers.revision,
            Action::Revoke(_) => self.map.revoked.len() as u64,
        }
    }

    /// `None` is a refusal, here and below.
    fn act(&mut self, order: &Order, now: u64) -> Option<()> {
        match order.action {
            Action::Volume { ref name, edit } => {
                self.map.volumes.edit(name, edit)?;
                if let VolumeEdit::Attach { .. } = edit {
                    let generation = self.map.volumes.revision;
                    self.map.shards.iter_mut().for_each(|entry| entry.generation = generation);
                }
            }
            Action::DeclareLost { server, accept_loss } => {
                self.map.shards.iter().find(|entry| entry.home.contains(&server))?;
                for entry in self.map.shards.iter_mut().filter(|it| it.has_in_sync(server)) {
                    self.lost.extend(entry.in_sync().filter(|member| member.server == server));
                    match entry.in_sync().find(|member| member.server != server) {
                        Some(survivor) => entry.set_members(survivor, None, now),
                        None if accept_loss => entry.start_over(entry.partner_of(server), now),
                        None => {}
                    }
                }
            }
            Action::AcceptDiskLoss(server) => {
                self.map.shards.iter().find(|entry| entry.home.contains(&server))?;
                let held = self.map.shards.iter_mut().filter(|it| it.has_in_sync(server));
                held.filter(|it| it.mirror.is_none()).for_each(|it| it.start_over(server, now));
            }
            Action::Servers { ref add, ref drain } => self.change_servers(add.as_ref(), drain)?,
            Action::Revoke(serial) => _ = self.map.revoked.insert(serial),
        }
        Some(())
    }

    fn change_servers(&mut self, add: Option<&NewServer>, drain: &[ServerId]) -> Option<()> {
        let mut infos = self.map.servers.by_id.clone();
        for id in drain {
            infos.get_mut(id)?.is_draining = true;
        }
        if let Some(new) = add {
            if infos.iter().any(|(&id, info)| self.clashes(new, id, info)) {
                return None;
            }
            let (address, domain) = (new.address.clone(), new.domain.clone());
            infos.insert(
                new.id,
                ServerInfo { address, domain, is_draining: false, is_absent: false },
            );
        }
        let staying = infos.iter().filter(|(_, info)| !info.is_draining);
        let domains: BTreeSet<_> = staying.map(|(id, it)| it.domain.as_ref().ok_or(id)).collect();
        if domains.len() < 2 {
            return None;
        }
        self.map.servers.by_id = infos;
        self.publish_servers();
        Some(())
    }

    fn clashes(&self, new: &NewServer, id: ServerId, info: &ServerInfo) -> bool {
        let has_retired = self.map.servers.by_id[&id].is_draining
            && !self.map.shards.iter().any(|entry| entry.involves(id));
        info.domain.is_some() != new.domain.is_some()
            || id != new.id && info.address == new.address && !has_retired
            || id == new.id && !(info.is_draining && info.domain == new.domain)
    }
}

impl ShardEntry {
    fn involves(&self, server: ServerId) -> bool {
        self.home.contains(&server) || self.newcomer == Some(server)
    }

    pub fn has_in_sync(&self, server: ServerId) -> bool {
        self.in_sync().any(|member| member.server == server)
    }

    pub fn partner_of(&self, server: ServerId) -> ServerId {
        self.home[usize::from(self.home[0] == server)]
    }

    fn in_sync(&self) -> impl Iterator<Item = Member> + use<> {
        self.primary.into_iter().chain(self.mirror)
    }

    fn admits(&self, primary: Member, mirror: Option<Member>, position: u64) -> bool {
        let newcomer = self.newcomer.filter(|_| self.home[0] == primary.server);
        let is_peer = |id| id == self.partner_of(primary.server) || Some(id) == newcomer;
        self.home.contains(&primary.server)
            && mirror.is_none_or(|it| is_peer(it.server))
            && (self.primary == Some(primary) || position >= self.floor && self.term < LAST_TERM)
    }

    fn set_members(&mut self, primary: Member, mirror: Option<Member>, now: u64) {
        self.term += u32::from(self.primary != Some(primary));
        if let Some(id) = self.newcomer.take_if(|id| mirror.is_some_and(|it| it.server == *id)) {
            self.home[1] = id;
        }
        self.revision += 1;
        (self.primary, self.mirror) = (Some(primary), mirror);
        self.unprotected_since = self.unprotected_since.or(Some(now)).filter(|_| mirror.is_none());
    }

    fn start_over(&mut self, server: ServerId, now: u64) {
        self.primary = None;
        self.set_members(Member { server, incarnation: u64::MAX }, None, now);
        (self.floor, self.loss_accepted_below) = (0, self.term);
    }
}

impl Volumes {
    fn edit(&mut self, name: &str, edit: VolumeEdit) -> Option<()> {
        let old = self.by_id.values().find(|volume| volume.name == name).cloned();
        let attached_to = |it: Option<Attachment>| old.clone().filter(|old| old.attachment == it);
        let volume = match edit {
            VolumeEdit::Create(_) if old.is_some() => return None,
            VolumeEdit::Create(blocks) => self.created(name, blocks)?,
            VolumeEdit::Resize(blocks) => old?.resized(blocks)?,
            VolumeEdit::FinishShrink => Volume { shrinking: false, ..old? },
            VolumeEdit::VictimCache(victim_cache) => Volume { victim_cache, ..old? },
            VolumeEdit::RamLimit(ram_limit) => Volume { ram_limit, ..old? },
            VolumeEdit::Delete => attached_to(None)?,
            VolumeEdit::Attach { node, replacing } => {
                let attachment = Some(Attachment { node, generation: self.revision + 1 });
                Volume { attachment, ..attached_to(replacing)? }
            }
            VolumeEdit::Detach(it) => Volume { attachment: None, ..attached_to(Some(it))? },
        };
        self.last_id = self.last_id.max(volume.id);
        self.revision += 1;
        match edit {
            VolumeEdit::Delete => self.by_id.remove(&volume.id),
            _ => self.by_id.insert(volume.id, volume),
        };
        Some(())
    }

    fn created(&self, name: &str, blocks: u64) -> Option<Volume> {
        let has_room = self.by_id.len() < MAX_VOLUMES && self.last_id < LAST_VOLUME;
        (is_name(name) && is_size(blocks) && has_room).then(|| Volume {
            id: self.last_id + 1,
            name: name.to_owned(),
            blocks,
            victim_cache: true,
            ram_limit: None,
            shrinking: false,
            attachment: None,
        })
    }
}

impl Volume {
    fn resized(self, blocks: u64) -> Option<Self> {
        let (grows, shrinks) = (blocks > self.blocks, blocks < self.blocks);
        let is_barred = grows && self.shrinking || shrinks && self.attachment.is_some();
        let shrinking = self.shrinking || shrinks;
        (is_size(blocks) && !is_barred).then_some(Self { blocks, shrinking, ..self })
    }
}
