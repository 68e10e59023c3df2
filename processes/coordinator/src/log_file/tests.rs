//! `samples/format-4` has every kind of record, part, entry and edit. Never change it: when the format
//! grows, add a sample.

use std::collections::BTreeSet;

use onecopy_cluster::{CoordinatorEntry, VoterSet};
use onecopy_map_rules::{LossReport, MapEdit, Outcome};
use onecopy_wire::attachment::Attachment;
use onecopy_wire::former::Former;
use onecopy_wire::history::HistoryId;
use onecopy_wire::map::{ClusterMap, ServerInfo, ShardEntry, Share, Standing, Volume};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{
    Incarnation, Member, NodeId, Serial, ServerId, ShardId, Term, Version, VolumeId,
};
use openraft::EntryPayload;

use super::*;
use crate::command::{Command, Decision, Stamped};
use crate::consensus::{Entry, LogId, Vote};
use crate::image::stamped;

const SAMPLE: &[u8] = include_bytes!("samples/format-4");

fn shard() -> ShardEntry {
    let member = |id, run| Some(Member { server: ServerId(id), incarnation: Incarnation(run) });
    let servers = [Some(ServerId(4)), None, None, None];
    ShardEntry {
        revision: 11,
        term: Term(12),
        start: Version(13),
        newcomer: Some(ServerId(3)),
        former: Former { servers, has_overflowed: true, is_checked: false },
        primary: member(1, 14),
        mirror: member(2, 15),
        floor: Version(16),
        loss_accepted_below: Version(17),
        awaits_merge: true,
        generation: 20,
        unprotected_since: Some(21),
        ..ShardEntry::unformed(ShardId(0), [1, 2].map(ServerId))
    }
}

fn volume() -> Volume {
    Volume {
        id: VolumeId(31),
        name: "db".into(),
        blocks: 32,
        victim_cache: true,
        compression: false,
        ram_limit: Some(Share(33)),
        shrinking: false,
        importing: true,
        attachment: Some(Attachment { node: NodeId(34), generation: 35 }),
    }
}

fn edits() -> Vec<MapEdit> {
    let server = |(id, standing)| {
        let (address, domain) = (format!("s:{id}"), Some("rack".into()));
        (ServerId(id), ServerInfo { address, domain, is_draining: true, standing, lost_in: None })
    };
    let servers = (1..).zip([Standing::Expected, Standing::Absent, Standing::Lost]).map(server);
    let (changed, removed) = (vec![volume()], vec![VolumeId(30)]);
    let loss = LossReport { survived: vec![ShardId(51)], at_risk: vec![ShardId(52)] };
    vec![
        MapEdit::Shard { entry: shard().into(), floor_read: Version(16) },
        MapEdit::Floor { shard: ShardId(0), floor: Version(41), ends_merge: true },
        MapEdit::Generation(42),
        MapEdit::Volumes { revision: 43, last_id: VolumeId(44), changed, removed },
        MapEdit::Servers { revision: 45, changed: servers.collect() },
        MapEdit::Revoked(Serial(46)),
        MapEdit::Lost(shard().in_sync().collect()),
        MapEdit::Receipt(47, Outcome::Revoked.into()),
        MapEdit::Receipt(48, Outcome::Volume(volume()).into()),
        MapEdit::Receipt(49, Outcome::Loss(loss).into()),
        MapEdit::Receipt(50, Outcome::Moving(vec![ShardId(53)]).into()),
        MapEdit::ExpiredReceipts(1),
    ]
}

/// One of each kind, after entry `last`.
fn entries(last: u64) -> Vec<Entry> {
    let (address, metrics) = ("c:1".parse().unwrap(), "c:2".parse().ok());
    let members = vec![CoordinatorEntry { id: 61, address, metrics }];
    let commands = [
        Command::Form(HistoryId(62), ClusterMap { shards: vec![shard()], ..Default::default() }),
        Command::Decide(Decision { read_at: last + 2, has_proposals: true, edits: edits() }),
        Command::Barrier,
        Command::BeginEpoch,
        Command::HandOver(VoterSet { generation: 63, members }, [64].into()),
    ];
    let payloads = commands.map(|command| EntryPayload::Normal(Stamped { command, author: 65 }));
    let ids = (last + 1..).map(|index| LogId::new(*Vote::new(66, 2).leader_id(), index));
    let all = [EntryPayload::Blank].into_iter().chain(payloads).zip(ids);
    all.map(|(payload, log_id)| Entry { log_id, payload }).collect()
}

/// What the sample holds, and the file that this build makes of that.
fn written() -> (Image, Vec<u8>) {
    let mut image = Image { committed: 7, ..Image::blank(BTreeSet::new()) };
    entries(0).iter().for_each(|it| _ = image.snapshot.apply(it.log_id, stamped(it).cloned()));
    image.edit(Edit::Append(entries(6)));
    let mut file = encode(&image);
    let vote = Edit::Vote(Vote::new(67, 1));
    for edit in [vote, Edit::Append(entries(12)), Edit::Truncate(17), Edit::Committed(9)] {
        file.extend(encode_edit(&edit));
        image.edit(edit);
    }
    (image, file)
}

fn shown(file: &[u8]) -> String {
    let Ok(Found::Image(image)) = parse(file, Path::new(NAME)) else { panic!("no image") };
    format!("{image:?}")
}

#[test]
fn the_sample_is_read_and_written_as_it_always_was() {
    let (image, file) = written();
    assert_eq!(shown(SAMPLE), format!("{image:?}"));
    assert!(file == SAMPLE);
}

#[test]
fn the_samples_entries_make_the_map_that_they_always_made() {
    let ledger = written().0.snapshot;
    let ClusterMap { shards, volumes, servers, revoked, .. } = ledger.state.map();
    let raised = ShardEntry { floor: Version(41), awaits_merge: false, generation: 42, ..shard() };
    assert_eq!((&shards[..], revoked), (&[raised][..], &[Serial(46)].into()));
    assert_eq!((volumes.revision, volumes.named("db")), (43, Some(&volume())));
    assert_eq!((servers.revision, servers.by_id.len()), (45, 3));
}

#[test]
fn a_closed_set_is_stored_as_an_entry_and_in_a_snapshot() {
    let command = Command::Close(VoterSet { generation: 1, members: Vec::new() }, [2].into());
    let entry = Entry {
        payload: EntryPayload::Normal(Stamped { command, author: 3 }),
        ..entries(0).remove(0)
    };
    let [mut pending, mut applied] = [(); 2].map(|()| Image::blank(BTreeSet::new()));
    applied.snapshot.apply(entry.log_id, stamped(&entry).cloned());
    pending.edit(Edit::Append(vec![entry]));
    assert!(applied.snapshot.next_set.is_some());
    [pending, applied].iter().for_each(|it| assert_eq!(shown(&encode(it)), format!("{it:?}")));
}

#[test]
fn a_later_version_is_stored_in_a_founding_an_edit_and_a_snapshot() {
    let version = ClusterVersion(ClusterVersion::FIRST.0 + 1);
    let edits = vec![MapEdit::Version(version), MapEdit::Receipt(1, Outcome::Finalized.into())];
    let founding = Command::Form(HistoryId(1), ClusterMap { version, ..ClusterMap::default() });
    for command in [founding, Command::Decide(Decision { read_at: 0, has_proposals: false, edits })]
    {
        let payload = EntryPayload::Normal(Stamped { command, author: 3 });
        let entry = Entry { payload, ..entries(0).remove(0) };
        let [mut pending, mut applied] = [(); 2].map(|()| Image::blank(BTreeSet::new()));
        applied.snapshot.apply(entry.log_id, stamped(&entry).cloned());
        pending.edit(Edit::Append(vec![entry]));
        assert_eq!(
            (pending.version(), applied.snapshot.state.map().version),
            (Some(version), version)
        );
        [pending, applied].iter().for_each(|it| assert_eq!(shown(&encode(it)), format!("{it:?}")));
    }
}

#[test]
fn a_whole_record_of_an_unknown_kind_is_no_torn_end() {
    let later_snapshot = [&header(FORMAT)[..], &record(&(header(FORMAT), 99_u8))].concat();
    let later_edit = [SAMPLE, &record(&99_u8)].concat();
    for file in [&later_snapshot, &later_edit] {
        let found = parse(file, Path::new(NAME));
        assert!(matches!(found, Err(Error::Log { why: Unreadable::UnknownRecord, .. })));
    }
    assert_eq!(shown(&later_edit[..later_edit.len() - 1]), shown(SAMPLE));
}
