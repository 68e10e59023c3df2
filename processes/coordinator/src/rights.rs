//! What each holder of a credential may ask of a coordinator. Anyone may read the map.

use onecopy_auth::{AuthError, Holder};
use onecopy_cluster::messages::Purpose;
use onecopy_map_rules::runs::Run;
use onecopy_map_rules::{Action, VolumeEdit, check_volume_name};
use onecopy_wire::ServerId;
use onecopy_wire::map::{Change, ClusterMap, Proposal};

pub fn check_purpose(holder: &Holder, purpose: Purpose) -> Result<(), AuthError> {
    match (purpose, holder) {
        (Purpose::Call | Purpose::Link, _)
        | (Purpose::Peer, Holder::Coordinator(_))
        | (Purpose::Notes, Holder::Server(_)) => Ok(()),
        (Purpose::Peer, _) => Err(holder.may_not("being a coordinator")),
        (Purpose::Notes, _) => Err(holder.may_not("noting a server's positions")),
    }
}

/// Administrators give the orders, except that an engine attaches the volumes that it may write.
pub fn check_action(holder: &Holder, action: &Action) -> Result<(), AuthError> {
    use VolumeEdit::{Attach, Detach, Reattach, Strand};
    match (holder, action) {
        (
            Holder::Node(_, access),
            Action::Volume {
                volume,
                edit: Attach { .. } | Reattach { .. } | Detach(_) | Strand(_),
            },
        ) => {
            let name = &volume.name;
            // A refusal may wait in memory, so it repeats no long name.
            check_volume_name(name).map_err(|_| holder.may_not("writing to that volume"))?;
            let refusal = || holder.may_not(format!("writing to volume {name:?}"));
            access.may_write(name).then_some(()).ok_or_else(refusal)
        }
        _ => check_admin(holder),
    }
}

pub fn check_admin(holder: &Holder) -> Result<(), AuthError> {
    match holder {
        Holder::Admin(_) => Ok(()),
        _ => Err(holder.may_not("changing the cluster; use an administrator's")),
    }
}

/// Only a server says which of its processes it is.
pub fn check_run(holder: &Holder, run: &Run) -> Result<(), AuthError> {
    let server = run.member.server;
    let refusal = || holder.may_not(format!("being server {server}"));
    (*holder == Holder::Server(server)).then_some(()).ok_or_else(refusal)
}

/// Only a server proposes, and only in its own name. Returns the server.
pub fn check_proposals(holder: &Holder, proposals: &[Proposal]) -> Result<ServerId, AuthError> {
    let is_by = |server, proposal: &Proposal| match proposal.change {
        Change::Members { primary, .. } => primary.server == server,
        Change::Standing(id, standing) => id == server && !standing.is_given_up(),
        Change::Floor(_) | Change::Checked | Change::Absent(_) | Change::Released => true,
    };
    match *holder {
        Holder::Server(server) if proposals.iter().all(|it| is_by(server, it)) => Ok(server),
        _ => Err(holder.may_not("proposing in another's name")),
    }
}

/// Whether a proposal is about the server or one of its shards. If not, the shard may just have
/// moved away, so that is no reason to hang up.
pub fn concerns(server: ServerId, proposal: &Proposal, map: &ClusterMap) -> bool {
    matches!(proposal.change, Change::Standing(..))
        || map.shards.get(proposal.shard.0 as usize).is_some_and(|entry| entry.involves(server))
}
