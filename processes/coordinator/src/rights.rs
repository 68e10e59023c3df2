//! What each holder of a credential may ask of a coordinator, and what the access log calls it.
//! Anyone may read the map.

use onecopy_access_log::Deed;
use onecopy_auth::{AuthError, Holder, Right};
use onecopy_cluster::messages::{Call, Purpose};
use onecopy_map_rules::runs::Run;
use onecopy_map_rules::{
    Action, CloseFor, Order, RewriteEdit, RewriteStep, SnapshotEdit, VolumeEdit, VolumeRef,
    check_volume_name,
};
use onecopy_wire::map::{Change, ClusterMap, Proposal, Share};
use onecopy_wire::{BLOCK_SIZE, ServerId};

use self::Need::{Reader, Servers, Tool, Writer};

const OPERATE: Need<'_> = Tool(Right::Operate);
const ADMINISTER: Need<'_> = Tool(Right::Administer);

/// Who may make a call.
enum Need<'a> {
    Tool(Right),
    /// Whoever may read the volume of this name.
    Reader(&'a str),
    /// Whoever may write it.
    Writer(&'a str),
    Servers,
}

/// A call that not everyone may make.
pub struct Demand<'a> {
    need: Need<'a>,
    pub deed: Deed,
    /// It changes something, so it is logged even if it is allowed.
    pub is_command: bool,
}

pub fn check_purpose(holder: &Holder, purpose: Purpose) -> Result<(), AuthError> {
    match (purpose, holder) {
        (Purpose::Call | Purpose::Link, _)
        | (Purpose::Peer, Holder::Coordinator(_))
        | (Purpose::Notes, Holder::Server(_)) => Ok(()),
        (Purpose::Peer, _) => Err(holder.may_not("being a coordinator")),
        (Purpose::Notes, _) => Err(holder.may_not("noting a server's positions")),
    }
}

impl<'a> Demand<'a> {
    #[deny(clippy::wildcard_enum_match_arm, reason = "a new call needs a right and a line")]
    pub fn of(call: &'a Call) -> Option<Self> {
        let ((need, deed), is_command) = match call {
            Call::Execute(Order { action, .. }) => (of_action(action), true),
            Call::Basis(action) => (of_action(action), false),
            Call::ChangeVoters(next) => {
                let ids = format!("to {:?}", next.ids());
                ((OPERATE, Deed::new("change-coordinators").with(ids)), true)
            }
            Call::Refuse(serial) => ((ADMINISTER, Deed::new("refuse").with(serial)), true),
            Call::Builds => ((Tool(Right::Watch), Deed::new("inspect")), false),
            Call::StillReading(id) => ((OPERATE, Deed::new("keep-snapshot").with(id)), false),
            Call::Folded(id, _) => ((OPERATE, Deed::new("fold-snapshot").with(id)), false),
            Call::Gather => ((Servers, Deed::new("gather")), false),
            Call::Open(name) => ((Reader(name), Deed::new("open").on(name)), false),
            Call::Status
            | Call::Map
            | Call::Volumes
            | Call::LastHeard(_)
            | Call::HighestId
            | Call::WitnessedMap
            | Call::Tunnel(_)
            | Call::Ahead
            | Call::Mark(_)
            | Call::Pairing(_)
            | Call::OutdatedClients(_) => return None,
        };
        Some(Self { need, deed, is_command })
    }

    pub fn check(&self, holder: &Holder) -> Result<(), AuthError> {
        match (&self.need, holder) {
            (Servers, _) => check_purpose(holder, Purpose::Notes),
            (Tool(Right::Watch), _) => holder.check_inspector(),
            // A refusal may wait in memory, so it repeats no long name.
            (Reader(name) | Writer(name), _)
                if check_volume_name(name).is_err() && holder.right() < Some(Right::Administer) =>
            {
                Err(holder.may_not("using that volume"))
            }
            (Reader(name), _) => holder.check_volume(name),
            (Writer(name), Holder::Node(_, access)) if access.may_write(name) => Ok(()),
            (Writer(name), _) => {
                holder.check_right(Right::Administer, format_args!("writing to volume {name:?}"))
            }
            (&Tool(right), _) => {
                let action = self.deed.action();
                holder.check_right(right, format_args!("changing the cluster by {action}"))
            }
        }
    }
}

/// An operator may give any order that shows no block to anybody, and needs none to be written.
#[deny(clippy::wildcard_enum_match_arm, reason = "a new order needs a right and a line")]
fn of_action(action: &Action) -> (Need<'_>, Deed) {
    match action {
        Action::CreateVolume { name, blocks, importing }
        | Action::CreateCompressedVolume { name, blocks, importing } => {
            let is_plain = !importing && matches!(action, Action::CreateVolume { .. });
            let action = if *importing { "begin-import" } else { "create-volume" };
            (
                if is_plain { OPERATE } else { ADMINISTER },
                Deed::new(action).on(name).with(size(*blocks)),
            )
        }
        Action::Volume { volume, edit } => {
            let (need, deed) = of_volume_edit(&volume.name, edit);
            (need, deed.on(&volume.name))
        }
        Action::Snapshot { volume, edit } => {
            let (need, deed) = of_snapshot_edit(edit);
            (need, deed.on(&volume.name))
        }
        Action::BeginSnapshots(group) => {
            (OPERATE, of_group("begin-snapshot", group, String::clone))
        }
        Action::NameSnapshots(group) => {
            (OPERATE, of_group("finish-snapshot", group, |id| format!("id {id}")))
        }
        Action::Rewrite { volume, edit, .. } => (ADMINISTER, of_rewrite(edit).on(&volume.name)),
        // Whoever has a credential for the new name can then read the snapshot.
        Action::Clone { volume, snapshot, name } => {
            let detail = format!("snapshot {snapshot} as volume {name}");
            (ADMINISTER, Deed::new("clone-volume").on(&volume.name).with(detail))
        }
        Action::Servers { add, drain } => {
            let add = add.iter().map(|it| format!("add server {} at {}", it.id, it.address));
            let all =
                Vec::from_iter(add.chain(drain.iter().map(|id| format!("drain server {id}"))));
            (OPERATE, Deed::new("change-servers").with(all.join(", ")))
        }
        Action::Relocate(servers) => {
            let all = servers.iter().map(|it| format!("server {} at {}", it.id, it.address));
            (OPERATE, Deed::new("update-servers").with(Vec::from_iter(all).join(", ")))
        }
        Action::DeclareLost { server, successions, .. } => {
            let detail = format!("server {server}, and {} shards pass on", successions.len());
            (OPERATE, Deed::new("declare-lost").with(detail))
        }
        Action::AcceptLoss { server, successions } => {
            let detail = format!("server {server}, and {} shards pass on", successions.len());
            (OPERATE, Deed::new("accept-loss").with(detail))
        }
        Action::Finalize(version) => {
            (OPERATE, Deed::new("finalize").with(format_args!("version {version}")))
        }
        Action::RaiseCounter(volume, to) => {
            let detail = format!("{} to {}", to.id, to.value);
            (Writer(&volume.name), Deed::new("raise-counter").on(&volume.name).with(detail))
        }
        Action::Revoke(serial) => (ADMINISTER, Deed::new("revoke").with(serial)),
    }
}

#[deny(clippy::wildcard_enum_match_arm, reason = "a new order needs a right and a line")]
fn of_volume_edit<'a>(volume: &'a str, edit: &VolumeEdit) -> (Need<'a>, Deed) {
    let of_node = |action, node| (Writer(volume), Deed::new(action).with(format!("node {node}")));
    let switch = |is_on| if is_on { "on" } else { "off" };
    match *edit {
        VolumeEdit::Attach { node, .. } | VolumeEdit::Reattach { node, .. } => {
            of_node("attach", node)
        }
        VolumeEdit::Detach(it) | VolumeEdit::Strand(it) => of_node("detach", it.node),
        VolumeEdit::Intrude(_) => (Writer(volume), Deed::new("share")),
        VolumeEdit::FinishImport(it) => (ADMINISTER, Deed::new("finish-import").with(size(it))),
        VolumeEdit::Resize(blocks) => (OPERATE, Deed::new("resize-volume").with(size(blocks))),
        VolumeEdit::Shrink(blocks) => (ADMINISTER, Deed::new("resize-volume").with(size(blocks))),
        // It vouches for discards.
        VolumeEdit::FinishShrink => (ADMINISTER, Deed::new("finish-shrink")),
        VolumeEdit::VictimCache(it) => (OPERATE, Deed::new("victim-cache").with(switch(it))),
        // Timing can then reveal a block's contents.
        VolumeEdit::Compression(true) => (ADMINISTER, Deed::new("compression").with(switch(true))),
        VolumeEdit::Compression(false) => (OPERATE, Deed::new("compression").with(switch(false))),
        VolumeEdit::RamLimit(it) => {
            (OPERATE, Deed::new("ram-limit").with(it.unwrap_or(Share::WHOLE)))
        }
        VolumeEdit::FinishFlatten(_) => (OPERATE, Deed::new("finish-flatten")),
        VolumeEdit::Delete => (OPERATE, Deed::new("delete-volume")),
        VolumeEdit::ForgetClients => (OPERATE, Deed::new("forget-clients")),
    }
}

#[deny(clippy::wildcard_enum_match_arm, reason = "a new order needs a right and a line")]
fn of_snapshot_edit(edit: &SnapshotEdit) -> (Need<'static>, Deed) {
    let of_id = |action, id| Deed::new(action).with(format!("id {id}"));
    match edit {
        SnapshotEdit::Begin(name) => (OPERATE, Deed::new("begin-snapshot").with(name)),
        SnapshotEdit::Name(id) => (OPERATE, of_id("finish-snapshot", id)),
        SnapshotEdit::GiveUp(id) => (OPERATE, of_id("give-up-snapshot", id)),
        SnapshotEdit::Delete(id) => (OPERATE, of_id("delete-snapshot", id)),
        SnapshotEdit::Drop(id) => (OPERATE, of_id("free-snapshot", id)),
    }
}

#[deny(clippy::wildcard_enum_match_arm, reason = "a new order needs a line")]
fn of_rewrite(edit: &RewriteEdit) -> Deed {
    match edit {
        RewriteEdit::RollBack(id) => Deed::new("roll-back").with(format_args!("to id {id}")),
        RewriteEdit::Promote => Deed::new("promote"),
        RewriteEdit::Follow(..) => Deed::new("begin-replication"),
        RewriteEdit::Refit(blocks) => Deed::new("resize-volume").with(size(*blocks)),
        RewriteEdit::Receive(_, id) => {
            Deed::new("finish-replication").with(format_args!("id {id}"))
        }
        RewriteEdit::Close(purpose, _) => Deed::new(match purpose {
            CloseFor::Holding => "close-volume",
            CloseFor::Promotion => "promote",
            CloseFor::Rounds(_) => "begin-replication",
        }),
        RewriteEdit::Step(_, step) => match step {
            RewriteStep::Begin(id) => Deed::new("roll-back").with(format_args!("to id {id}")),
            RewriteStep::Turn { .. } => Deed::new("begin-replication"),
            RewriteStep::Grow(blocks) => Deed::new("resize-volume").with(size(*blocks)),
            RewriteStep::Receive { moment, .. } => {
                Deed::new("finish-replication").with(format_args!("id {moment}"))
            }
            RewriteStep::Advance(it) => Deed::new("advance-replication").with(size(it.below)),
            RewriteStep::Open { .. } | RewriteStep::GiveUp => Deed::new("open-volume"),
        },
    }
}

/// The line is the first volume's, and names the others.
fn of_group<T>(action: &'static str, group: &[(VolumeRef, T)], detail: fn(&T) -> String) -> Deed {
    let Some(((volume, first), others)) = group.split_first() else { return Deed::new(action) };
    let others = others.iter().map(|(of, it)| format!(", {} of {}", detail(it), of.name));
    Deed::new(action).on(&volume.name).with(detail(first) + &String::from_iter(others))
}

fn size(blocks: u64) -> String {
    format!("{} bytes", blocks.saturating_mul(BLOCK_SIZE as u64))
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
