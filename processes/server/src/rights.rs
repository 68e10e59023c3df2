//! Holds a tool or a database node to what its credential allows, before the state machine hears
//! from it.
//!
//! A checksum catches accidents, but anyone can make other bytes fit one. So a node's bytes are
//! taken only for a volume that it could write anyway, and otherwise the block is reloaded.

use onecopy_access_log::Deed;
use onecopy_auth::{Access, Credential, Holder, Right};
use onecopy_net::{LinkId, Links};
use onecopy_server_rules::disk::Disk;
use onecopy_server_rules::{ConnId, Server, Signer};
use onecopy_wire::credit::Direction;
use onecopy_wire::inspect::{AsideQuery, Query};
use onecopy_wire::proof::Proof;
use onecopy_wire::session::{Action, Failure, Reply, ToNode, ToServer};
use onecopy_wire::{BlockAddr, LogicalTime, VolumeId};

use crate::network::Remote;

/// The answer to a query that such a credential may not ask.
pub const NO_INSPECTOR: &str = "a database node's credential does not allow inspecting servers";

/// What becomes of a message.
#[expect(clippy::large_enum_variant, reason = "a box would let refusals make the server allocate")]
pub enum Decision {
    /// The machine gets it, perhaps with less in it.
    Pass,
    Ignore,
    /// It is logged as this action on this volume, and perhaps answered.
    Refuse(&'static str, VolumeId, Option<ToNode<'static>>),
}

/// What a tool's query needs, and its line in the access log unless it is a mere question.
#[deny(clippy::wildcard_enum_match_arm, reason = "a new query needs a right and a line")]
pub fn demand(query: &Query) -> (Right, Option<Deed>) {
    let of_block = |action, addr: &BlockAddr| {
        let detail = format!("block {} of the volume with id {}", addr.block(), addr.volume());
        (Right::Administer, Some(Deed::new(action).with(detail)))
    };
    match query {
        Query::Status
        | Query::Waits(_)
        | Query::Damaged { .. }
        | Query::LastHeard { .. }
        | Query::Tunnel(_) => (Right::Watch, None),
        Query::Ram(_)
        | Query::Frames(..)
        | Query::Directory(_)
        | Query::Versions(_)
        | Query::Digests(_)
        | Query::PastEnd { .. }
        | Query::Stored { .. }
        | Query::Changed { .. }
        | Query::Replaced(..) => (Right::Operate, None),
        Query::ClearSuspect => (Right::Operate, Some(Deed::new("clear-suspect"))),
        Query::Cut(ids, _) => {
            let ids = Vec::from_iter(ids.iter().map(|it| it.0));
            (Right::Operate, Some(Deed::new("cut-snapshots").with(format_args!("ids {ids:?}"))))
        }
        Query::Fold(it) => {
            let detail = format!("id {}", it.snapshot);
            (Right::Operate, Some(Deed::new("fold-snapshot").with(detail)))
        }
        Query::Revoke(serial, _) => (Right::Administer, Some(Deed::new("refuse").with(serial))),
        // A checksum confirms a guess at a block's contents.
        Query::Checksums(..) | Query::Aside(AsideQuery::List(..)) => {
            (Right::Administer, Some(Deed::new("read-checksums")))
        }
        Query::Kept(_, addr, _) | Query::Aside(AsideQuery::Read(_, addr, _)) => {
            of_block("read-kept-bytes", addr)
        }
        Query::Aside(AsideQuery::Keep(_, addr, _) | AsideQuery::Restored(_, addr, ..)) => {
            of_block("set-aside", addr)
        }
        Query::Aside(AsideQuery::Free(_, addr)) => of_block("free-set-aside", addr),
    }
}

/// Whether a database node may pass the query to a lane, which then asks [`may_ask`].
pub fn is_listing(query: &Query) -> bool {
    matches!(query, Query::Stored { .. } | Query::Changed { .. })
}

/// What the other end of a link is held to, if it has a database node's credential.
pub fn limits(links: &Links<Remote>, link: LinkId) -> Option<&Access> {
    match &links.peer(link)?.holder {
        Holder::Node(_, access) => Some(access),
        _ => None,
    }
}

/// It may ask which blocks of its own volumes hold data, as it could learn that by reading them.
pub fn may_ask(access: &Access, server: &Server, query: &Query) -> bool {
    let (Query::Stored { volume, after, .. } | Query::Changed { volume, after, .. }) = query else {
        return false;
    };
    // A clone's pages also end among its ancestors' blocks, and its walk heeds no other id.
    let has_others =
        matches!(query, Query::Stored { .. }) && server.volumes().cloned(*volume).is_some();
    after.is_none_or(|it| it.volume() == *volume || has_others)
        && server.volumes().origin(*volume).is_none_or(|it| access.volumes.contains(&it.name))
}

pub fn screen(
    (link, access): (LinkId, &Access),
    (server, disk): (&mut Server, &dyn Disk),
    own: &Credential,
    message: &mut ToServer<'_>,
) -> Decision {
    let name = |id: VolumeId| server.volumes().by_id.get(&id).map(|volume| volume.name.as_str());
    let may_write = |id| name(id).is_some_and(|name| access.may_write(name));
    // The machine itself turns away whatever is about a volume that it does not know.
    let is_foreign = |id| name(id).is_some_and(|name| !access.volumes.contains(name));
    match message {
        ToServer::Request(request) => {
            let (action, failure) = match request.action {
                _ if is_foreign(request.addr.volume()) => ("open", Failure::Forbidden),
                Action::Write(_) | Action::Claim | Action::Turn { .. } if access.read_only => {
                    ("write", Failure::ReadOnly)
                }
                _ => return Decision::Pass,
            };
            let (id, addr, reply) = (request.id, request.addr, Reply::Failed(failure));
            let time = LogicalTime::default();
            let answer = ToNode::Reply { id, addr, time, grant: None, reply };
            return Decision::Refuse(action, addr.volume(), Some(answer));
        }
        ToServer::Notice(notice) => {
            notice.bytes = notice.bytes.filter(|_| may_write(notice.addr.volume()))
        }
        ToServer::Lend { addr, .. } if is_foreign(addr.volume()) => return Decision::Ignore,
        ToServer::Lend { addr, bytes, .. } => *bytes = bytes.filter(|_| may_write(addr.volume())),
        ToServer::Demand(flow, _) if is_foreign(flow.volume) => return Decision::Ignore,
        ToServer::Demand(flow, _) if flow.direction == Direction::Out && access.read_only => {
            return Decision::Ignore;
        }
        ToServer::Attend(attend) if !may_write(attend.volume) => {
            return Decision::Refuse("attach", attend.volume, None);
        }
        // A reader must not be able to depose a server.
        ToServer::NoWay(_) if access.read_only => return Decision::Ignore,
        // Nor to keep a dead one from being given up.
        ToServer::LastHeard(_, ago) if access.read_only => *ago = None,
        ToServer::Report { shard, seen, proof, .. } => {
            let is_signed = |Proof { version, signature }: &Proof, signer: Signer<'_>| {
                let statement = Proof::statement(*shard, *version);
                match signer {
                    Signer::AnyServerBut(barred) => own
                        .proving_server(&statement, signature)
                        .is_some_and(|pass| !barred.contains(&pass.serial)),
                    Signer::TrustedServer => {
                        own.is_proved_by_a_trusted_server(&statement, signature)
                    }
                }
            };
            let claim = (*seen, proof.take());
            *seen = server.proved_version(disk, (ConnId(link.0), *shard), claim, is_signed);
        }
        ToServer::Attend(_)
        | ToServer::Answer { .. }
        | ToServer::Present(_)
        | ToServer::Pass(_)
        | ToServer::Echo(..)
        | ToServer::Queued(_)
        | ToServer::TimedOut(_)
        | ToServer::Demand(..)
        | ToServer::Sibling(_)
        | ToServer::WhoLeads(_)
        | ToServer::Relayed(_)
        | ToServer::Parting
        | ToServer::NoWay(_)
        | ToServer::Renew { .. }
        | ToServer::Used { .. }
        | ToServer::Left(..)
        | ToServer::Goodbye
        | ToServer::LastHeard(..)
        | ToServer::Rest
        | ToServer::Inspected(..) => {}
    }
    Decision::Pass
}
