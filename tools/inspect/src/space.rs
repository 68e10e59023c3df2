//! Warnings of disks that are running out, and what each volume takes.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use onecopy_cluster::ClusterFile;
use onecopy_map_rules::space::{Outlook, TIGHT};
use onecopy_wire::inspect::{ServerStatus, VolumeUse};
use onecopy_wire::{BLOCK_SIZE, ServerId, VolumeId};

use crate::census::Census;
use crate::status::ANSWER_TIMEOUT;
use crate::words::{count, name_some};
use crate::{ServerState, Status, Warning};

/// The worst first.
pub(crate) fn warnings(status: &Status) -> impl Iterator<Item = Warning> {
    let outlook = status.coordinators.iter().find(|it| it.leader).map(|it| &it.outlook);
    [outlook.and_then(no_room), filling(status), outlook.and_then(no_spare_room)]
        .into_iter()
        .flatten()
}

fn no_room(outlook: &Outlook) -> Option<Warning> {
    (outlook.unplaced > 0).then(|| Warning {
        code: "no-room",
        cause: format!("{} must move, and would take any other disk past 90%", count(outlook.unplaced, "shard")),
        remedy: "bring a missing server back, run `onecopy add-server`, or delete or shrink a volume",
    })
}

fn filling(status: &Status) -> Option<Warning> {
    let servers = status.servers.iter().filter(|it| it.state != ServerState::DiskFull);
    let tight = servers.filter(|it| it.space.fullness() > TIGHT);
    let fullest = 100.0 * tight.clone().map(|it| it.space.fullness()).fold(0.0, f64::max);
    Some(Warning {
        code: "disk-filling",
        cause: format!(
            "{}: the disk is up to {fullest:.0}% full, and writes fail at 100%",
            name_some("server", tight.map(|it| it.id))?
        ),
        remedy: "run `onecopy add-server`, free space on its file system, or delete or shrink a \
                 volume; `onecopy volume list` shows what each takes",
    })
}

fn no_spare_room(outlook: &Outlook) -> Option<Warning> {
    let shortfall = outlook.shortfall.as_ref().filter(|_| outlook.unplaced == 0)?;
    Some(Warning {
        code: "no-spare-room",
        cause: format!(
            "without {}, about {} would keep one copy, for want of room on the other disks",
            name_some("server", &shortfall.lost)?,
            ByteSize(shortfall.bytes)
        ),
        remedy: "run `onecopy add-server`, or delete or shrink a volume",
    })
}

/// How many more blocks each server that answers can take.
pub fn free_blocks(file: &ClusterFile) -> BTreeMap<ServerId, u64> {
    let answers = Census::take(file, ANSWER_TIMEOUT).servers.into_iter();
    let free =
        |it: ServerStatus| if it.disk_full { 0 } else { it.space.free() / BLOCK_SIZE as u64 };
    answers.filter_map(|(id, status)| Some((id, free(status.ok()?)))).collect()
}

/// The sums over the servers that answered.
pub struct VolumeUses {
    /// Those of the volumes that are in use.
    pub by_id: BTreeMap<VolumeId, VolumeUse>,
    /// Every shard was counted once, so the blocks add up.
    pub is_whole: bool,
}

/// Asks every server at once.
pub fn volume_uses(file: &ClusterFile) -> VolumeUses {
    let census = Census::take(file, ANSWER_TIMEOUT);
    let (mut led, mut by_id) = (Vec::new(), BTreeMap::<_, VolumeUse>::new());
    for status in census.present() {
        let own = status.shards.iter().filter(|it| it.entry.primary == Some(status.member));
        led.extend(own.map(|it| it.entry.shard));
        status.volumes.iter().for_each(|(&id, &it)| *by_id.entry(id).or_default() += it);
    }
    led.sort_unstable();
    VolumeUses { by_id, is_whole: led.into_iter().eq(census.map.shards.iter().map(|it| it.shard)) }
}
