//! Which server to restart when partners have both lost their files.
//!
//! Each waits for the other to take its shards, so one must be restarted, and that ends its copies.

use std::collections::BTreeSet;

use onecopy_wire::ServerId;
use onecopy_wire::map::ShardEntry;

use crate::census::Census;
use crate::words::name_some;
use crate::{Status, Warning};

pub(crate) fn warning(status: &Status, census: &Census) -> Option<Warning> {
    let fileless = census.present().filter(|it| it.files_gone.is_some());
    let fileless = BTreeSet::from_iter(fileless.map(|it| it.member.server));
    let homes = census.map.shards.iter().map(|entry| entry.home);
    let homes = homes.filter(|home| home.iter().all(|server| fileless.contains(server)));
    let partners = BTreeSet::from_iter(homes.flatten());
    let names = name_some("server", &partners)?;

    let shards_of = |server| census.map.shards.iter().filter(move |it| it.may_be_on(server));
    let is_elsewhere = |entry: &ShardEntry, server: ServerId| {
        let mut others = entry.in_sync().filter(|it| it.server != server);
        others.any(|it| census.can_supply(it, entry.shard) && census.can_go_on_alone(it))
    };
    let spare = partners.iter().find(|&&id| shards_of(id).all(|entry| is_elsewhere(entry, id)));
    // A hand-over that is under way may yet leave any of them with a last copy.
    let is_stopped = |entry: &ShardEntry| status.shards.not_serving.contains(&entry.shard);
    let is_unsettled =
        !status.has_leader() || partners.iter().any(|&id| shards_of(id).any(is_stopped));
    // One that is cut off can neither start again nor take over.
    let cut_off = census.present().filter(|it| it.misses_coordinators).map(|it| it.member.server);
    let cut_off = BTreeSet::from_iter(cut_off.filter(|id| partners.contains(id)));
    let (finding, remedy) = match (name_some("server", &cut_off), spare) {
        _ if is_unsettled => (
            "it is not yet known which holds a last copy".into(),
            "restart none of them until the coordinators have a leader and their shards serve",
        ),
        (Some(cut_off), _) => (
            format!("{cut_off} cannot reach the coordinators"),
            "restart none of them; mend the link to the coordinators first",
        ),
        (None, Some(id)) => (
            format!("server {id} holds no last copy"),
            "restart that server alone, on an empty directory, and leave the others running",
        ),
        (None, None) => (
            "each holds a last copy".into(),
            "restart none of them; start their other partners, or else save every volume with \
                `onecopy volume export`",
        ),
    };
    let cause = format!("{names}: partners have both lost their files, and {finding}");
    Some(Warning { code: "partners-files-gone", cause, remedy })
}
