//! An operator accepts the loss of writes, and the checks excuse those that no disk can give back.

use std::collections::BTreeMap;

use onecopy_map_rules::{Action, LossReport};
use onecopy_node_rules::OpId;
use onecopy_server_rules::disk::{ShardState, Torn};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Version};

use crate::Sim;
use crate::check::Verdict;
use crate::model::image::{Cell, Replaced};
use crate::timeline::Host;

impl Sim {
    pub(crate) fn declare_lost(&mut self, at: usize, accept_loss: bool) -> Verdict {
        self.stop(Host::Server(at), false);
        self.declare_unseen_lost(at, accept_loss)
    }

    pub(crate) fn declare_unseen_lost(&mut self, at: usize, accept_loss: bool) -> Verdict {
        let server = ServerId(at as u32);
        if accept_loss {
            let at_risk = self.at_risk(server);
            self.give_up_writes(&at_risk, |entry| vec![entry.partner_of(server)]);
        }
        self.order(Action::DeclareLost { server, accept_loss })
    }

    /// As the command does with `--force`, it gives up the disks of holders that are down.
    pub(crate) fn accept_disk_loss(&mut self, at: usize) -> Verdict {
        let (server, at_risk) = (ServerId(at as u32), self.at_risk(ServerId(at as u32)));
        let (mut alone, mut shards, mut holders) = (Vec::new(), Vec::new(), Vec::new());
        let servers = self.map().servers.clone();
        for &shard in &at_risk {
            let sources = self.map().shards[shard.0 as usize].sources_of(server, &servers);
            let (up, down): (Vec<_>, Vec<_>) =
                sources.partition(|&id| self.world.machine(id.into()).running);
            alone.extend(up.is_empty().then_some(shard));
            shards.extend((!up.is_empty() && !down.is_empty()).then_some(shard));
            holders.extend(down);
        }
        if !shards.is_empty() {
            self.order(Action::GiveUpHolders { server, shards, holders })?;
        }
        self.give_up_writes(&at_risk, |entry| match alone.contains(&entry.shard) {
            true => vec![server],
            false => [server].into_iter().chain(entry.sources_of(server, &servers)).collect(),
        });
        self.order(Action::AcceptDiskLoss(server, alone))
    }

    /// A disk's blocks, after the versions that it has kept under a torn write, a missing version, or a write
    /// that the `heir` has dropped.
    fn landed_on(
        &self,
        server: ServerId,
        shard: ShardId,
        heir: &ShardState,
    ) -> Vec<(BlockAddr, Cell)> {
        let disk = &self.servers[server.0 as usize].disk;
        let image = disk.durable.shard(shard);
        let is_needed = |it: &&Replaced| {
            let now = image.cell(it.addr);
            let is_over = |torn: &Torn| {
                (torn.addr, torn.version, torn.replaced) == (it.addr, now.version, it.cell.version)
            };
            now.is_missing() && now.version == it.cell.version
                || disk.torn.iter().any(|(_, torn)| is_over(torn))
                || it.until.is_some_and(|write| heir.has_dropped(write))
        };
        let kept = image.replaced.iter().filter(is_needed).map(|it| (it.addr, it.cell));
        kept.chain(image.blocks().iter().map(|(&addr, &cell)| (addr, cell))).collect()
    }

    fn at_risk(&self, server: ServerId) -> Vec<ShardId> {
        LossReport::of(self.map(), server).unwrap_or_default().at_risk
    }

    /// Excuses the writes to `shards` that are on none of the disks that go on, the heir's first.
    fn give_up_writes(&mut self, shards: &[ShardId], disks: impl Fn(&ShardEntry) -> Vec<ServerId>) {
        let mut kept: BTreeMap<BlockAddr, Version> = BTreeMap::new();
        for entry in Vec::from_iter(shards.iter().map(|it| self.map().shards[it.0 as usize])) {
            let disks = disks(&entry);
            let image = |id: &ServerId| self.servers[id.0 as usize].disk.durable.shard(entry.shard);
            let own = image(&disks[0]);
            kept.extend(own.blocks().iter().map(|(&addr, cell)| (addr, cell.version)));
            let theirs =
                disks[1..].iter().flat_map(|&id| self.landed_on(id, entry.shard, &own.state));
            let newer = theirs.filter(|&(addr, cell)| cell.version > own.cell(addr).version);
            for (addr, cell) in Vec::from_iter(newer) {
                // It is damaged on the heir for a while.
                self.note_harm(addr, cell.version);
                self.world.history.note_survivor(addr, cell.version);
                if cell.is_good() && self.world.history.stamp_at(addr, cell.version).is_some() {
                    let newest = kept.entry(addr).or_default();
                    *newest = cell.version.max(*newest);
                }
            }
        }
        let map = self.world.coordinators.map();
        let is_at_risk = |addr| shards.contains(&map.locate(addr).shard);
        let keep = |addr| is_at_risk(addr).then(|| kept.get(&addr).copied().unwrap_or_default());
        self.world.history.roll_back(keep);
        let next = OpId(self.callers.calls());
        let blocks = self.callers.blocks_called().chain(self.world.history.blocks());
        let blocks = Vec::from_iter(blocks.filter(|&addr| is_at_risk(addr)));
        self.callers.order.excuse(blocks.into_iter(), next);
        self.callers.late.excuse(is_at_risk);
        self.ruined.retain(|shard| !shards.contains(shard));
    }
}
