//! What each entry of format 2 or 3 did to the map. `None` is a refusal throughout.

mod loss;
pub mod moves;
mod proposals;
mod servers;
mod shard;
pub mod volumes;

use std::collections::{BTreeSet, VecDeque};

use onecopy_map_rules::stored::Member;
use onecopy_wire::Incarnation;

use super::types::{Action, MapState, MapUpdate, Order, Outcome, VolumeEdit};

/// In an in-sync set, whichever run leads next. Among the lost, a banished server.
const NOBODY: Incarnation = Incarnation(u64::MAX);
const RECEIPTS: usize = 1024;

impl MapState {
    /// Before 0.3.0 a placeholder was barred like any member, to no effect.
    pub fn unbar_placeholders(&mut self) {
        self.lost.retain(|member| member.incarnation != NOBODY);
    }

    pub fn overwrite(&mut self, update: MapUpdate, lost: BTreeSet<Member>) {
        for entry in update.shards {
            self.map.shards[entry.shard.0 as usize] = entry;
        }
        if let Some(volumes) = update.volumes {
            self.map.volumes = volumes;
        }
        if let Some(servers) = update.servers {
            self.map.servers = servers;
        }
        self.map.revoked.extend(update.revoked);
        self.lost = lost;
        self.unbar_placeholders();
    }

    pub fn execute(&mut self, Order { id, basis, action }: &Order, now: u64) {
        let is_repeat = self.receipts.iter().any(|(earlier, _)| earlier == id);
        if !is_repeat && *basis == self.basis(action) && self.act(action, now).is_some() {
            add_receipt(&mut self.receipts, *id);
        }
        if let Action::DeclareLostAndBar { .. } = action {
            self.unbar_placeholders();
        }
    }

    fn basis(&self, action: &Action) -> u64 {
        use Action::*;
        match action {
            CreateVolume(_) | CreateCompressedVolume(_) | Volume { .. } => {
                self.map.volumes.revision
            }
            Servers { .. } | Relocate(_) => self.map.servers.revision,
            Revoke(_) => self.map.revoked.len() as u64,
            DeclareLost { server, .. }
            | DeclareLostAndBar { server, .. }
            | AcceptDiskLoss { server, .. }
            | GiveUpHolders { server, .. }
            | PreferPartners { server, .. } => {
                let homed = self.map.shards.iter().filter(|entry| entry.home.contains(server));
                homed.map(|entry| entry.revision).sum()
            }
        }
    }

    fn act(&mut self, action: &Action, now: u64) -> Option<()> {
        let list = &mut self.map.volumes;
        match *action {
            Action::CreateVolume(ref new) => volumes::create(list, new, false)?,
            Action::CreateCompressedVolume(ref new) => volumes::create(list, new, true)?,
            Action::Volume { id, ref name, edit } => {
                volumes::change(list, id, name, edit)?;
                if let VolumeEdit::Attach { .. } = edit {
                    self.map.shards.iter_mut().for_each(|entry| entry.generation = list.revision);
                }
            }
            Action::DeclareLost { server, accept_loss } => {
                self.declare_lost(server, accept_loss, now)?;
                self.note_lost(server);
            }
            Action::DeclareLostAndBar { server, accept_loss } => {
                let members = self.map.shards.iter().flat_map(shard::in_sync);
                self.lost.extend(members.filter(|member| member.server == server));
                self.declare_lost(server, accept_loss, now)?;
            }
            Action::AcceptDiskLoss { server, ref alone } => {
                self.accept_disk_loss(server, alone, now)?;
            }
            Action::GiveUpHolders { server, ref shards, ref holders } => {
                self.give_up_holders(server, shards, holders)?;
            }
            Action::PreferPartners { server, ref shards } => {
                self.prefer_partners(server, shards, now)?;
            }
            Action::Relocate(ref moved) => self.relocate(moved)?,
            Action::Servers { ref add, ref drain } => self.change_servers(add.as_ref(), drain)?,
            Action::Revoke(serial) => _ = self.map.revoked.insert(serial),
        }
        Some(())
    }
}

pub fn add_receipt<V>(receipts: &mut VecDeque<(u64, Outcome<V>)>, id: u64) {
    if receipts.len() == RECEIPTS {
        receipts.pop_front();
    }
    receipts.push_back((id, Outcome::Other));
}
