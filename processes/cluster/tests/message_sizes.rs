//! Every message that grows with the cluster fits its frame at the documented limits.
//!
//! One that did not would end its connection each time, and so for good.

use std::time::Duration;

use onecopy_cluster::messages::{
    Answer, Call, FromLink, MAX_ADMIN_REQUEST, MAX_PROPOSALS, MAX_REPLY, MAX_REQUEST,
    MAX_SERVER_REQUEST, Reply, ToLink, ToWitness,
};
use onecopy_map_rules::{
    Action, CloseFor, Order, PartialRound, RewriteEdit, RewriteStep, Seen, Source, Succession,
    VolumeRef,
};
use onecopy_wire::attachment::{Attachment, Attend, Attended};
use onecopy_wire::clones::{Cloned, Parent};
use onecopy_wire::former::Former;
use onecopy_wire::frame::{MAX_FRAME, PREFIX};
use onecopy_wire::history::MapMark;
use onecopy_wire::inspect::{CUT_TOGETHER, Damage};
use onecopy_wire::map::{Change, ClusterMap, Proposal, ShardEntry, Share, Volume, Volumes};
use onecopy_wire::notes::{MAX_NOTED, Note, ShardNote};
use onecopy_wire::peer::{
    Beat, Leased, PassedLeases, PeerMessage, ReportedRole, ShardBeat, ToMirror,
};
use onecopy_wire::receipts::{Receipts, WriteId};
use onecopy_wire::rewrite::{Base, Closure, Pairing, Rewrite};
use onecopy_wire::session::{Lease, ToNode, ToServer};
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use onecopy_wire::space::SpaceReport;
use onecopy_wire::version::{ClusterVersion, Since};
use onecopy_wire::{
    BlockAddr, ClusterId, Incarnation, LogicalTime, Member, NodeId, ServerId, SessionId, ShardId,
    Term, Time, Version, VolumeId,
};
use serde::Serialize;

const VOLUMES: u32 = 4096;
const SHARDS: usize = 16_384;
/// What two servers may have, each with one lane.
const SHARDS_OF_A_PAIR: usize = 4096;

// Each number is as long as it can be, or as a life of a million changes a day would make it.
const COUNT: u64 = 1 << 40;
const SHARD: ShardId = ShardId(SHARDS as u32 - 1);
const SERVER: ServerId = ServerId(SHARDS as u32);
const MEMBER: Member = Member { server: SERVER, incarnation: Incarnation(u64::MAX) };
const NODE: NodeId = NodeId(u64::MAX);
const ID: VolumeId = VolumeId::MAX;
const TERM: Term = Term(COUNT);
const VERSION: Version = Version(u64::MAX);
const TIME: Time = Time(u64::MAX);
const ATTACHMENT: Attachment = Attachment { node: NODE, generation: COUNT };

const ENTRY: ShardEntry = ShardEntry {
    shard: SHARD,
    revision: u64::MAX,
    term: TERM,
    start: VERSION,
    home: [SERVER; 2],
    newcomer: Some(SERVER),
    former: Former { servers: [Some(SERVER); 4], has_overflowed: true, is_checked: true },
    primary: Some(MEMBER),
    mirror: Some(MEMBER),
    floor: VERSION,
    loss_accepted_below: VERSION,
    awaits_merge: true,
    generation: COUNT,
    unprotected_since: Some(COUNT),
};

#[track_caller]
fn assert_fits(limit: usize, message: &impl Serialize) {
    let mut frame = Vec::new();
    ClusterVersion::NEWEST.encode(message, &mut frame);
    assert!(frame.len() - PREFIX <= limit, "{} bytes, of {limit}", frame.len() - PREFIX);
}

fn name() -> String {
    "n".repeat(64)
}

fn pairing(bases: Option<[Base; 2]>) -> Pairing {
    let (cluster, interval) = (ClusterId(u64::MAX), Some(COUNT));
    Pairing { cluster, volume: ID, promotions: COUNT, taken_at: COUNT, interval, bases }
}

/// Each volume is an attached clone and a closed replica at once, which is more than any can be.
fn volumes(snapshots_of_each: u32) -> Volumes {
    let mut all = Volumes { revision: COUNT, last_id: ID, ..Volumes::default() };
    let blocks = BlockAddr::MAX_BLOCKS;
    for id in (0..VOLUMES / (1 + snapshots_of_each)).map(|it| VolumeId(ID.0 - it)) {
        let volume = Volume {
            id,
            name: name(),
            blocks,
            victim_cache: true,
            compression: true,
            ram_limit: Some(Share::WHOLE),
            shrinking: true,
            importing: true,
            attachment: Some(ATTACHMENT),
        };
        all.by_id.insert(id, volume);
        let state = SnapshotState::Named;
        let snapshot = Snapshot { id, name: name() + ".", blocks, taken_at: COUNT, state };
        all.snapshots.0.insert(id, vec![snapshot; snapshots_of_each as usize]);
        let closure = Some(Closure { node: NODE, is_replica: true, snapshot: Some(ID) });
        let pairing = Some(pairing(None));
        all.rewrites.0.insert(id, Rewrite { closure, pairing, rollbacks: COUNT });
        let parent = Some(Parent { volume: ID, snapshot: ID });
        all.clones.0.insert(id, Cloned { root: ID, parent, is_sealed: Since(true) });
    }
    all
}

fn all_lists() -> [Volumes; 3] {
    [0, 1, VOLUMES - 1].map(volumes)
}

fn receipts(of_each: u64) -> Receipts {
    let (mut receipts, large) = (Receipts::default(), 1 << 63);
    for node in (large..).take(Receipts::MAX_WRITERS).map(NodeId) {
        for number in large..large + of_each {
            let fingerprint = Default::default();
            receipts.record(WriteId { node, number, confirmed_below: large, fingerprint }, VERSION);
        }
    }
    receipts
}

fn beat() -> Beat {
    let reported_role = ReportedRole::Leading { committed: VERSION, old_receipts: VERSION };
    let damage = Damage { damaged: COUNT, lost: COUNT, unconfirmed: COUNT };
    Beat {
        sent: TIME,
        epoch: Default::default(),
        in_doubt: vec![SHARD; SHARDS_OF_A_PAIR],
        nodes_heard: u32::MAX,
        roster_revision: COUNT,
        roster: Some(vec![NODE; 2 * Receipts::MAX_WRITERS]),
        disk_full: true,
        is_nearly_full: true,
        fails_reads: true,
        may_hide_damage: true,
        rates: Default::default(),
        write_rates: Default::default(),
        is_disk_overdue: Since(true),
        traffic: None,
        is_disk_late: true,
        is_missed: Since(true),
        wants_volumes_after: Since(Some(COUNT)),
        fit_to_lead: true,
        is_leaving: true,
        shards: vec![ShardBeat { entry: ENTRY, reported_role, damage }; SHARDS_OF_A_PAIR],
    }
}

#[test]
fn between_partners() {
    let to_mirror = |message| assert_fits(MAX_FRAME, &PeerMessage::ToMirror(SHARD, TERM, message));
    assert_fits(MAX_FRAME, &PeerMessage::Beat(beat()));
    let standing = Duration::from_nanos(1_999_999_999);
    let leased = Leased {
        asked: TIME,
        roster_revision: COUNT,
        changes: vec![(SHARD, Some(TERM)); SHARDS],
        from_majority: PassedLeases { standing, others: vec![(SHARD, TERM, standing); SHARDS] },
        at_ease_for: Since(Duration::MAX),
    };
    assert_fits(MAX_FRAME, &PeerMessage::Leased(leased));
    for list in all_lists() {
        assert_fits(MAX_FRAME, &PeerMessage::Volumes(list.clone()));
        to_mirror(ToMirror::SyncEnd(list));
    }
    for receipts in [1, 6, 7].map(receipts) {
        to_mirror(ToMirror::SyncBegin {
            entry: ENTRY,
            attempt: COUNT,
            position: VERSION,
            receipts,
        });
    }
    to_mirror(ToMirror::Departed(vec![NODE; 2 * Receipts::MAX_WRITERS]));
}

#[test]
fn between_a_node_and_a_server() {
    let shards = || vec![SHARD; SHARDS];
    assert_fits(MAX_FRAME, &ToServer::WhoLeads(shards()));
    let (takes_offers, shares) = (Since(Some(shards())), Since(true));
    let attend = Attend { volume: ID, asked: TIME, uncleared: shards(), takes_offers, shares };
    assert_fits(MAX_FRAME, &ToServer::Attend(attend));
    let attended = Attended {
        asked: TIME,
        revision: COUNT,
        attachment: Some(ATTACHMENT),
        is_alive: true,
        is_renewed: true,
        cleared: vec![(SHARD, TERM); SHARDS],
        is_shared: Since(true),
    };
    assert_fits(MAX_FRAME, &ToNode::Attended(attended));
    let leases = vec![(SHARD, Lease { session: SessionId(u64::MAX), micros: u32::MAX }); SHARDS];
    let (time, is_crowded) = (LogicalTime::default(), Since(true));
    assert_fits(MAX_FRAME, &ToNode::Renewed { asked: TIME, time, leases, is_crowded });
    assert_fits(MAX_FRAME, &ToNode::Entries(vec![ENTRY; SHARDS_OF_A_PAIR]));
    all_lists().into_iter().for_each(|list| assert_fits(MAX_FRAME, &ToNode::Volumes(list)));
}

#[test]
fn between_a_server_and_a_coordinator() {
    let change = Change::Members { primary: MEMBER, mirror: Some(MEMBER), position: VERSION };
    let proposals = vec![Proposal { shard: SHARD, revision: u64::MAX, change }; MAX_PROPOSALS];
    assert_fits(MAX_REQUEST, &FromLink::Propose(proposals));
    let shards = vec![ShardNote { shard: SHARD, term: TERM, position: Some(VERSION) }; MAX_NOTED];
    let note = Note { author: MEMBER, epoch: Default::default(), asked: TIME, shards };
    assert_fits(MAX_REQUEST, &ToWitness::Note(MapMark::default(), note));
    let blocks = (0..SHARDS as u32).map(|id| (ShardId(id), u64::MAX)).collect();
    let space = SpaceReport { blocks, ..SpaceReport::default() };
    assert_fits(MAX_SERVER_REQUEST, &FromLink::Space(space));
    for volumes in all_lists() {
        let map = ClusterMap { shards: vec![ENTRY; SHARDS], volumes, ..ClusterMap::default() };
        assert_fits(MAX_REPLY, &Reply::Message(Answer::Map(map.clone())));
        assert_fits(MAX_REPLY, &Reply::Message(ToLink::Update(MapMark::default(), map.into())));
    }
}

#[test]
fn from_an_operator() {
    let fits = |limit, action| {
        assert_fits(limit, &Call::Execute(Order { id: u64::MAX, basis: u64::MAX, action }));
    };
    let volume = || VolumeRef { id: ID, name: name() };
    fits(MAX_REQUEST, Action::BeginSnapshots(vec![(volume(), name()); CUT_TOGETHER]));
    fits(MAX_REQUEST, Action::NameSnapshots(vec![(volume(), ID); CUT_TOGETHER]));

    let (mark, losses) = (MapMark::default(), u64::MAX);
    let source = Base { volume: ID, mark, losses, cuts: vec![VERSION; SHARDS] };
    let pairing = || Box::new(pairing(Some([source.clone(), source.clone()])));
    let partial =
        PartialRound { below: COUNT, source: source.clone(), is_full: true, mark, losses };
    let steps = [
        RewriteStep::Turn { pairing: pairing(), present: ID, has_diverged: true },
        RewriteStep::Receive { pairing: pairing(), moment: ID, blocks: COUNT },
        RewriteStep::Advance(partial.into()),
    ];
    let close = RewriteEdit::Close(CloseFor::Rounds(pairing()), Seen::of(&volumes(0), ID));
    for edit in steps.map(|it| RewriteEdit::Step(ATTACHMENT, it)).into_iter().chain([close]) {
        fits(MAX_ADMIN_REQUEST, Action::Rewrite { volume: volume(), node: NODE, edit });
    }

    // A server that is alone in one of two domains has every shard.
    let source = Source::WholeDisk { position: VERSION };
    let successions = vec![Succession { shard: SHARD, heir: SERVER, source }; SHARDS];
    fits(MAX_ADMIN_REQUEST, Action::DeclareLost { server: SERVER, epoch: u64::MAX, successions });
}
