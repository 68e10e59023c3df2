//! What the servers know to be wrong with their disks' blocks.

use onecopy_wire::inspect::{ServerStatus, ShardStatus};
use onecopy_wire::map::Volumes;
use onecopy_wire::{ServerId, ShardId};
use serde::Serialize;

use crate::census::Census;
use crate::lost_blocks::{heirs_of, parents_without_cut};
use crate::warnings::Warning;
use crate::words::{count, name_some};
use crate::{ServerReport, Status};

/// The damage that is known and not yet repaired, on the servers that answered.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Damage {
    /// Copies of blocks that their server cannot read.
    pub damaged_copies: u64,
    /// Blocks of which no server in service has a good copy.
    pub lost_blocks: u64,
    /// The servers whose disks fail most reads.
    pub failing_disks: Vec<ServerId>,
    /// The servers whose disks are suspect, even if they have been drained.
    pub suspect_disks: Vec<ServerId>,
    /// The servers whose disks have shown damage or may be old, and have yet to be read in full.
    pub rereading: Vec<ServerId>,
    /// The shards that have any of these, or blocks of an earlier release that are yet to be compared.
    pub shards: Vec<ShardId>,
}

impl Damage {
    pub(crate) fn of(census: &Census) -> Self {
        let mut damage = Self::default();
        for status in census.present() {
            damage.damaged_copies += damaged_copies(status);
            damage.failing_disks.extend(status.fails_reads.then_some(status.member.server));
            damage.suspect_disks.extend(status.is_suspect.then_some(status.member.server));
            damage.rereading.extend(status.is_rereading.then_some(status.member.server));
            let unsound = held(status).filter(|shard| !is_sound(status, shard));
            damage.shards.extend(unsound.map(|shard| shard.entry.shard));
        }
        damage.shards.sort();
        damage.shards.dedup();
        for entry in &census.map.shards {
            // Each holder counts the same blocks.
            let holders = entry.in_sync().filter_map(|it| census.account(Some(it), entry.shard));
            damage.lost_blocks += holders.map(|it| it.damage.lost).max().unwrap_or_default();
        }
        damage
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    /// Whether any has been found, and is not only being searched for.
    pub fn is_found(&self) -> bool {
        let has_bad_disk = !self.failing_disks.is_empty() || !self.suspect_disks.is_empty();
        !self.is_empty() && (has_bad_disk || self.damaged_copies + self.lost_blocks > 0)
    }

    /// The worst of it in a few words, if there is any.
    pub fn summary(&self) -> Option<String> {
        let blocks = |number: u64| count(number as usize, "block");
        match (self.lost_blocks, name_some("server", &self.failing_disks)) {
            _ if self.is_empty() => None,
            (0, Some(servers)) => Some(format!("most reads fail on {servers}")),
            (0, None) if self.damaged_copies == 0 => Some(
                match [&self.rereading, &self.suspect_disks].map(|it| name_some("server", it)) {
                    [Some(servers), _] => format!("searching {servers} for damage"),
                    [_, Some(servers)] => format!("the disk of {servers} is suspect"),
                    _ => "comparing both copies of the blocks of an earlier release".into(),
                },
            ),
            (0, None) => Some(format!("{} with a damaged copy", blocks(self.damaged_copies))),
            (lost, _) => Some(format!("{} lost", blocks(lost))),
        }
    }
}

/// Whether the server can supply every block of its copy of the shard by itself, as far as it knows.
pub(crate) fn is_sound(status: &ServerStatus, shard: &ShardStatus) -> bool {
    !status.fails_reads
        && !status.is_suspect
        && !status.is_rereading
        && shard.damage.damaged + shard.damage.unconfirmed == 0
}

/// How many blocks the server should have and cannot read.
pub fn damaged_copies(status: &ServerStatus) -> u64 {
    held(status).map(|shard| shard.damage.damaged).sum()
}

/// Leaves out the shards that have moved away, whose copies here nobody repairs.
fn held(status: &ServerStatus) -> impl Iterator<Item = &ShardStatus> {
    status.shards.iter().filter(|shard| shard.entry.involves(status.member.server))
}

pub(crate) fn lost_warning(Status { damage, .. }: &Status) -> Option<Warning> {
    (damage.lost_blocks > 0).then(|| Warning {
        code: "blocks-lost",
        cause: format!(
            "no server in service has a good copy of {}, so their reads fail",
            count(damage.lost_blocks as usize, "block")
        ),
        remedy: "start any server that is down, put back a disk that was just replaced, and erase \
                 no disk; `onecopy lost-blocks` lists them, and `onecopy recover` what is left of them",
    })
}

pub(crate) fn clones_warning(volumes: &Volumes, census: &Census) -> Option<Warning> {
    let heirs = heirs_of(volumes, &parents_without_cut(census));
    let clones = name_some("clone", heirs.iter().map(|it| &it.name))?;
    Some(Warning {
        code: "inheritance-lost",
        cause: format!(
            "{clones}: a shard has lost the parent's moment, so inherited blocks fail their reads"
        ),
        remedy: "save the rest with `onecopy volume export --salvage`, and make the clone again",
    })
}

pub(crate) fn damaged_warning(status: &Status) -> Option<Warning> {
    let servers = name_servers(status, |it| it.damaged_copies > 0)?;
    let blocks = count(status.damage.damaged_copies as usize, "block");
    Some(Warning {
        code: "blocks-damaged",
        cause: format!("{servers}: {blocks} cannot be read there, and no repair has come yet"),
        remedy: "stop no server; a repair needs the other copy's server, and room on this disk",
    })
}

pub(crate) fn suspect_warning(Status { damage, .. }: &Status) -> Option<Warning> {
    let servers = name_some("server", &damage.suspect_disks)?;
    Some(Warning {
        code: "disk-suspect",
        cause: format!(
            "{servers}: the disk has failed too many reads to count as a copy, \
             so its shards move away if other servers have room"
        ),
        remedy: "replace the disk once `onecopy ok-to-stop K` agrees; if it was not at fault, \
                 run `onecopy clear-suspect K`",
    })
}

pub(crate) fn rereading_warning(Status { damage, .. }: &Status) -> Option<Warning> {
    let servers = name_some("server", &damage.rereading)?;
    Some(Warning {
        code: "disk-rereading",
        cause: format!(
            "{servers}: the disk has shown damage or may be old, so all of it is being read"
        ),
        remedy: "wait, and stop no server; what it finds is repaired from the other copy",
    })
}

pub(crate) fn uncompared_warning(status: &Status) -> Option<Warning> {
    let servers = name_servers(status, |it| it.unconfirmed_blocks > 0)?;
    Some(Warning {
        code: "blocks-uncompared",
        cause: format!(
            "{servers}: blocks of an earlier release have yet to be compared, \
             and their reads wait while the other copy's server is away"
        ),
        remedy: "start every server and stop none; if one is gone for good, \
                 start it on an empty directory, and release the blocks with `onecopy recover`",
    })
}

pub(crate) fn errors_warning(status: &Status) -> Option<Warning> {
    let errors = |it: &ServerReport| it.counters.failed_reads + it.counters.bookkeeping_repairs;
    let servers = name_servers(status, |it| errors(it) > 0)?;
    let errors = count(status.servers.iter().map(errors).sum::<u64>() as usize, "read");
    Some(Warning {
        code: "disk-errors",
        cause: format!(
            "{servers}: {errors} of the disk failed or gave wrong bytes since the start"
        ),
        remedy: "check the device, which is suspect after eight failed reads; a restart ends this warning",
    })
}

fn name_servers(status: &Status, is_hit: impl Fn(&ServerReport) -> bool) -> Option<String> {
    name_some("server", status.servers.iter().filter(|it| is_hit(it)).map(|it| it.id))
}
