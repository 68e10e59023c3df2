//! An operator accepts the loss of writes, and the checks excuse those that no disk can give back.

use std::collections::BTreeMap;

use onecopy_map_rules::{Action, Holding, LossReport, Succession};
use onecopy_node_rules::OpId;
use onecopy_server_rules::disk::Torn;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Version};

use crate::Sim;
use crate::check::Verdict;
use crate::model::image::{Cell, Replaced};
use crate::stamp::Stamp;
use crate::timeline::Host;

impl Sim {
    pub(crate) fn declare_lost(&mut self, at: usize, accept_loss: bool) -> Verdict {
        self.stop(Host::Server(at), false);
        self.declare_unseen_lost(at, accept_loss)
    }

    pub(crate) fn declare_unseen_lost(&mut self, at: usize, accept_loss: bool) -> Verdict {
        // An operator takes longer than any seal.
        self.servers.iter_mut().for_each(|it| it.disk.finish_seal());
        let server = ServerId(at as u32);
        let mut successions = self.successions(server, |id| id != server);
        successions.retain(|it| accept_loss || it.is_whole());
        self.give_up_writes(&successions, |id| id != server);
        let epoch = self.world.coordinators.epoch().id;
        self.order(Action::DeclareLost { server, epoch, successions })
    }

    pub(crate) fn accept_disk_loss(&mut self, at: usize) -> Verdict {
        let server = ServerId(at as u32);
        let successions = self.successions(server, |_| true);
        self.give_up_writes(&successions, |_| true);
        self.order(Action::AcceptLoss { server, successions })
    }

    /// As the commands do with `--force`, it gives up the disks of holders that are down.
    fn successions(
        &mut self,
        server: ServerId,
        is_asked: impl Fn(ServerId) -> bool,
    ) -> Vec<Succession> {
        let running = self.running_servers().chain([server]);
        let asked = Vec::from_iter(running.filter(|&id| is_asked(id)));
        let statuses =
            BTreeMap::from_iter(asked.into_iter().map(|id| (id, self.status(id.0 as usize))));
        let map = self.map();
        let at_risk = LossReport::of(map, server).unwrap_or_default().at_risk;
        Vec::from_iter(at_risk.into_iter().map(|shard| {
            let entry = &map.shards[shard.0 as usize];
            Succession::choose(
                (entry, &map.servers),
                server,
                self.world.witnesses.floor(entry),
                |id| {
                    let mut shards = statuses.get(&id)?.iter().flat_map(|it| &it.shards);
                    Some(
                        shards
                            .find(|it| it.entry.shard == shard)
                            .map(Holding::from)
                            .unwrap_or_default(),
                    )
                },
            )
        }))
    }

    pub(crate) fn running_servers(&self) -> impl Iterator<Item = ServerId> {
        let all = self.map().servers.by_id.keys().copied();
        all.filter(|&id| self.world.machine(id.into()).running)
    }

    /// A disk's blocks, after the versions that it has kept under a torn write or a missing version.
    fn landed_on(&self, server: ServerId, shard: ShardId) -> Vec<(BlockAddr, Cell)> {
        let disk = &self.servers[server.0 as usize].disk;
        let image = disk.durable.shard(shard);
        let is_needed = |it: &&Replaced| {
            let now = image.cell(it.addr);
            let is_over = |torn: &Torn| {
                (torn.addr, torn.version, torn.replaced) == (it.addr, now.version, it.cell.version)
            };
            now.is_missing() && now.version == it.cell.version
                || disk.torn.iter().any(|(_, torn)| is_over(torn))
        };
        let kept = image.replaced.iter().filter(is_needed).map(|it| (it.addr, it.cell));
        kept.chain(image.blocks().iter().map(|(&addr, &cell)| (addr, cell))).collect()
    }

    /// Excuses the writes that are on none of the disks that go on. A whole disk excuses none.
    fn give_up_writes(&mut self, successions: &[Succession], is_asked: impl Fn(ServerId) -> bool) {
        self.ruined.retain(|&shard| successions.iter().all(|it| it.shard != shard));
        let losses = successions.iter().filter(|it| !it.is_whole());
        let shards = Vec::from_iter(losses.clone().map(|it| it.shard));
        shards.iter().for_each(|&shard| self.note_writes_in_doubt(shard));
        self.operators.pictures.losses += usize::from(!shards.is_empty());
        let mut kept: BTreeMap<BlockAddr, Version> = BTreeMap::new();
        let mut good = Vec::new();
        for &Succession { shard, heir, .. } in losses {
            let entry = self.map().shards[shard.0 as usize];
            let own = self.servers[heir.0 as usize].disk.durable.shard(shard);
            kept.extend(own.blocks().iter().map(|(&addr, cell)| (addr, cell.version)));
            good.extend(
                own.blocks().iter().filter(|it| it.1.is_good()).map(|(&addr, &cell)| (addr, cell)),
            );
            let is_source = |&id: &ServerId| id != heir && is_asked(id) && entry.may_be_on(id);
            let theirs =
                self.running_servers().filter(is_source).flat_map(|id| self.landed_on(id, shard));
            let newer = theirs.filter(|&(addr, cell)| cell.version > own.cell(addr).version);
            for (addr, cell) in Vec::from_iter(newer) {
                // It is damaged on the heir for a while.
                self.note_harm(addr, cell.version);
                self.world.history.note_survivor(addr, cell.version);
                good.extend(cell.is_good().then_some((addr, cell)));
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
        self.callers.lower_floors(|addr| self.world.history.latest(addr));
        for (addr, Cell { version, stamp, .. }) in good {
            self.world.history.keep_first_try(addr, version, stamp.unwrap_or(Stamp::ZEROS));
        }
        let next = OpId(self.callers.calls());
        let blocks = self.callers.blocks_called().chain(self.world.history.blocks());
        let blocks = Vec::from_iter(blocks.filter(|&addr| is_at_risk(addr)));
        self.callers.order.excuse(blocks.into_iter(), next);
        self.callers.late.excuse(is_at_risk);
    }
}
