//! What the partners' disks hold, where a server's own is given up. The map does not say.

use std::collections::BTreeSet;

use onecopy_cluster::ClusterFile;
use onecopy_wire::inspect::{Duty, ShardStatus};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{ServerId, ShardId};

use crate::census::Census;
use crate::status::ANSWER_TIMEOUT;

/// The other disks of a server's shards.
#[derive(Debug, Default)]
pub struct PartnerDisks {
    /// Shards that count as mirrored, on a disk that has come back old, empty or incomplete.
    pub behind: Vec<ShardId>,
    /// The other mirrored shards whose mirror has restarted or is silent. Nothing shows that its
    /// disk still has what the pair wrote without the coordinators.
    pub unproven: Vec<ShardId>,
    /// Shards that only the server held, of which its partner now has more.
    pub better: Vec<ShardId>,
    /// Shards that only it held and that take nothing from other disks: their servers are all
    /// silent, or the server still leads them.
    pub alone: Vec<ShardId>,
    /// Shards that only it held, of whose other holders some answered and some did not.
    pub partly_silent: Vec<ShardId>,
    /// The newcomers and former holders of shards that only it held, if they did not answer.
    pub silent_others: BTreeSet<ServerId>,
    /// The partners for shards that only it held, if they did not answer.
    pub silent: BTreeSet<ServerId>,
    /// Those that answered, and have nothing of such a shard, or an unknown part of it.
    pub incomplete: BTreeSet<ServerId>,
    /// The partners that may be serving with it out of sight, as neither of the two answered.
    pub unseen: BTreeSet<ServerId>,
}

/// Asks `server` and its partners.
pub fn partner_disks(file: &ClusterFile, map: &ClusterMap, server: ServerId) -> PartnerDisks {
    let census = Census::take(file, ANSWER_TIMEOUT);
    let disk = |server, shard| {
        let status = census.servers.get(&server)?.as_ref().ok()?;
        status.shards.iter().find(|it| it.entry.shard == shard)
    };
    let is_silent = |server| !census.servers.get(&server).is_some_and(Result::is_ok);
    let mut found = PartnerDisks::default();
    for entry in map.shards.iter().filter(|entry| entry.has_in_sync(server)) {
        let (shard, own) = (entry.shard, disk(server, entry.shard));
        let partner = entry.partner_of(server);
        found.unseen.extend((is_silent(server) && is_silent(partner)).then_some(partner));
        if let Some(mirror) = entry.in_sync().find(|member| member.server != server) {
            let is_behind = |it: &ShardStatus| it.position.is_none_or(|at| at < entry.floor);
            if disk(mirror.server, shard).is_some_and(is_behind) {
                found.behind.push(shard);
            } else if !census.present().any(|it| it.member == mirror) {
                found.unproven.push(shard);
            }
            continue;
        }
        if disk(partner, shard).is_some_and(|it| it.is_blank || it.position.is_none()) {
            found.incomplete.insert(partner);
        }
        match own.map(|it| it.duty) {
            Some(Duty::Serving | Duty::Starting) => {
                found.alone.push(shard);
                continue;
            }
            Some(Duty::Behind) | None => {}
            Some(_) => continue,
        }
        let is_silent = |&id: &ServerId| match entry.involves(id) {
            true => disk(id, shard).is_none(),
            false => !census.present().any(|it| it.member.server == id),
        };
        let sources = || entry.sources_of(server, &map.servers);
        let mut silent = Vec::from_iter(sources().filter(is_silent));
        let is_alone = silent.len() == sources().count();
        // No merge asks these, though they may have its blocks.
        let absent = map.servers.by_id.iter().filter(|(_, info)| info.is_absent());
        silent.extend(absent.map(|(&id, _)| id).filter(|&id| entry.may_have_left_out(id)));
        if is_alone {
            found.alone.push(shard);
        } else if !silent.is_empty() {
            found.partly_silent.push(shard);
        }
        for id in silent {
            if id == partner { &mut found.silent } else { &mut found.silent_others }.insert(id);
        }
        if disk(partner, shard).zip(own).is_some_and(|(theirs, own)| has_more(theirs, own)) {
            found.better.push(shard);
        }
    }
    found
}

/// Nothing says how much an incomplete copy lacks, so it beats only a blank one, and none beats it.
fn has_more(theirs: &ShardStatus, own: &ShardStatus) -> bool {
    let is_further = theirs.position.zip(own.position).is_some_and(|(theirs, own)| theirs > own);
    !theirs.is_blank && (own.is_blank || is_further)
}
