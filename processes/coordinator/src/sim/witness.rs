//! A primary's writes, witnessed by coordinators that then restart, lose their disks or change.
//!
//! Most cases keep the note from the leader, whose copy in the map would hide a loss.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use onecopy_cluster::VoterSet;
use onecopy_cluster::messages::{Answer, Call, MapMark};
use onecopy_map_rules::witness::{Positions, Tally};
use onecopy_map_rules::{Action, MapEdit, Order, Source, Succession};
use onecopy_protocol::timing::{HEARTBEAT, LEASE, LOST_AFTER};
use onecopy_wire::history::HistoryId;
use onecopy_wire::map::{Change, Proposal, ShardEntry};
use onecopy_wire::notes::{Note, Promise, ShardNote};
use onecopy_wire::{Incarnation, Member, ShardId, Time, Version};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use super::histories::{SETTLING, pass};
use super::host::{self, visit};
use super::leases::{first_shard, now, take_over};
use super::restarts::{await_vote, calm, cut, disk, expect, restart_on};
use super::scheduler::{self, Owner};
use super::world::with;
use super::{HEALING, always, any_size, faults, kills, machine, operators, repeat, start};
use crate::notes;
use crate::witness::file::Cursor;

/// Gives one coordinator a note of the primary of `entry`, in whatever epoch that one is.
async fn send(entry: ShardEntry, asked: Time, position: Version, to: u32) -> Option<Promise> {
    let answer = visit(to, move |node| async move {
        let (seen, author) = (node.machine.ledger.borrow().mark(), entry.primary?);
        let part = ShardNote { shard: entry.shard, term: entry.term, position: Some(position) };
        let note = Note { author, epoch: seen.epoch, asked, shards: vec![part] };
        let arrival = notes::arrival(author.server, seen, note).unwrap();
        let (mut taken, giver) = notes::take(&node, &[&arrival])?;
        let (taken, witness) = (taken.pop()??, &node.machine.store.witness);
        if !witness.lock().has_flushed(&taken) {
            witness.flush().await;
        }
        Some(witness.lock().promise(taken, giver))
    });
    // One that has yet to apply the term gives a lease, and is no witness.
    timeout(LEASE, answer).await.ok()?.ok()?.filter(|it| it.shards[0].taken.position.is_some())
}

/// The highest answer of the first majority among `ids`.
async fn note(entry: ShardEntry, position: Version, ids: &[u32]) -> Option<Version> {
    let (asked, mut tally) = (now(), Tally::default());
    let mut answers =
        FuturesUnordered::from_iter(ids.iter().map(|&id| send(entry, asked, position, id)));
    loop {
        let promise = answers.next().await?;
        if let Some(witnessed) = promise.and_then(|it| tally.count(now(), &it, &it.shards[0])) {
            assert_eq!(witnessed.position, Some(position), "each answer has waited for its flush");
            return Some(witnessed.highest);
        }
    }
}

fn everyone() -> Vec<u32> {
    with(|world| world.machines.keys().copied().collect())
}

/// A new primary, with the floor that it is told.
async fn succeed(ids: impl Fn() -> Vec<u32>) -> ShardEntry {
    let entry = take_over().await;
    loop {
        if let Some(highest) = note(entry, Version::ZERO, &ids()).await {
            return ShardEntry { floor: entry.floor.max(highest), ..entry };
        }
        report_partner(entry).await;
        sleep(HEARTBEAT).await;
    }
}

/// After a cold start, a lone primary has no witness until its partner has run under the map.
async fn report_partner(entry: ShardEntry) {
    let (Some(leader), partner) = (with(|world| world.leader()), entry.home[1]) else { return };
    if leader.machine.ledger.borrow().state.awaited().contains_key(&partner) {
        let edit = MapEdit::Awaited(partner, None);
        let report = visit(leader.id, async |node| node.proposals.edit(edit).await);
        let _ = timeout(SETTLING, report).await;
    }
}

async fn expect_floor(written: Version, ids: &[u32]) {
    match timeout(HEALING, succeed(|| ids.to_vec())).await {
        Ok(entry) => expect(entry.floor >= written, "lost: a new primary is not told of a write"),
        Err(_) => expect(false, "no progress"),
    }
    pass();
}

/// A calm cluster of three, leader first, and a primary that has yet to write.
async fn open() -> ([u32; 3], ShardEntry) {
    calm(3).await;
    let entry = succeed(everyone).await;
    sleep(SETTLING + with(|world| world.any_span(SETTLING))).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    ([0, 1, 2].map(|step| (leader + step) % 3), entry)
}

async fn write(entry: ShardEntry, ids: &[u32]) -> Version {
    expect(note(entry, entry.start, ids).await.is_some(), "no progress: a write has no witness");
    entry.start
}

/// One term follows another through a storm. Each note misses some coordinators, and deposed
/// primaries go on writing.
async fn storm() {
    writes_through(async |_| faults::storm().await).await;
}

async fn writes_through(faults: impl AsyncFn(u32) + 'static) {
    let size = any_size();
    start(size).await;
    if with(|world| world.rng.random_bool(0.5)) {
        repeat(Duration::from_secs(20), operators::change_coordinators);
    }
    let (written, latest) =
        (Rc::new(Cell::new(Version::ZERO)), Rc::new(Cell::new(take_over().await)));
    let watched = Rc::clone(&written);
    repeat(HEARTBEAT, async move || check_majorities(watched.get()));
    let mut storm = scheduler::spawn(Owner::Harness, async move { faults(size).await });
    while storm.try_recv().is_err() {
        latest.set(succeed(everyone).await);
        expect(latest.get().floor >= written.get(), "lost: a new primary is not told of a write");
        scheduler::spawn(Owner::Harness, write_some(latest.clone(), written.clone()));
        sleep(with(|world| world.any_span(Duration::from_secs(30)))).await;
    }
    with(|world| world.pace.1 = 0.0);
    let before = written.get();
    let last = timeout(HEALING, succeed(everyone)).await;
    expect(last.is_ok_and(|it| it.floor >= before), "lost, or no progress after the storm");
    pass();
}

async fn write_some(latest: Rc<Cell<ShardEntry>>, written: Rc<Cell<Version>>) {
    let entry = latest.get();
    for position in (entry.start.0..).take(host::random() as usize % 30).map(Version) {
        let mut ids = everyone();
        ids.retain(|_| with(|world| world.rng.random_bool(0.75)));
        if note(entry, position, &ids).await.is_some() {
            written.set(written.get().max(position));
            let is_known = latest.get().term == entry.term || latest.get().floor >= position;
            expect(is_known, "lost: a write is witnessed past its successor's floor");
        }
        sleep(with(|world| world.any_span(Duration::from_secs(1)))).await;
    }
}

/// No majority of the newest set's voters may lack the write, whether or not anybody asks it.
fn check_majorities(written: Version) {
    let nodes =
        with(|world| Vec::from_iter(world.machines.values().flat_map(|it| it.node.clone())));
    let (generation, voters) = with(|world| (world.sets.len() as u64 - 1, world.members().len()));
    let voting = nodes.iter().filter(|it| it.votes() && it.voter_set.generation == generation);
    let unaware = voting.filter(|node| {
        let image = node.machine.store.image();
        let own = |(history, _)| node.machine.store.witness.lock().enter(history).of(ShardId(0));
        let inherited = image.snapshot.state.map().shards.first().map(|it| it.floor);
        image.founding().map(own).max(inherited).unwrap_or_default() < written
    });
    expect(unaware.count() <= voters / 2, "lost: a majority has forgotten a write");
}

async fn restart_on_an_old_disk() {
    let ([leader, one, other], entry) = open().await;
    let old = [disk(one), None];
    let written = write(entry, &[one, other]).await;
    restart_on(one, with(|world| old.choose(&mut world.rng).unwrap().clone()));
    expect_floor(written, &[leader, one]).await;
}

async fn power_cut_after_the_answer() {
    let (ids, entry) = open().await;
    ids.iter().for_each(|&id| with(|world| world.machine(id).slow = HEARTBEAT));
    let written = write(entry, &ids).await;
    ids.into_iter().for_each(|id| restart_on(id, disk(id)));
    expect_floor(written, &ids).await;
}

/// One witness catches up on an empty disk. Then the power fails, and the other's disk is lost.
async fn one_disk_after_the_other() {
    let (ids @ [_, one, other], entry) = open().await;
    let written = write(entry, &[one, other]).await;
    restart_on(one, None);
    await_vote(one).await;
    ids.into_iter().for_each(|id| restart_on(id, disk(id).filter(|_| id != other)));
    expect_floor(written, &ids).await;
}

/// One answers, loses its disk and catches up, all before the note reaches the next.
async fn restart_between_two_answers() {
    let ([leader, one, other], entry) = open().await;
    let restart = async {
        restart_on(one, None);
        await_vote(one).await;
    };
    let written = write_around(entry, [one, other], restart).await;
    expect_floor(written, &[leader, one]).await;
}

/// What has been acknowledged after a note reaches one before `event`, and another after it.
async fn write_around(entry: ShardEntry, ids: [u32; 2], event: impl Future) -> Version {
    let (asked, mut tally) = (now(), Tally::default());
    let first = send(entry, asked, entry.start, ids[0]).await;
    event.await;
    let promises = [first, send(entry, asked, entry.start, ids[1]).await];
    promises
        .iter()
        .flatten()
        .find_map(|it| tally.count(now(), it, &it.shards[0])?.position)
        .unwrap_or_default()
}

/// Two of five are replaced at once, while their old processes run on, and a server still reaches those.
async fn replaced_witnesses_take_notes() {
    calm(5).await;
    let entry = succeed(everyone).await;
    sleep(SETTLING).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    let [old @ .., third, fourth] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
    for (id, successor) in old.into_iter().zip([5, 6]) {
        with(|world| {
            let blank = machine::Machine::new(world.machines[&id].file.clone());
            world.machines.insert(successor, machine::Machine { plays: Some(id), ..blank });
            world.routes.extend([leader, fourth, third, 5, 6].map(|from| ((from, id), successor)));
            world.may_part = true;
        });
        [leader, fourth, third, 5, 6].into_iter().for_each(|other| cut(id, other));
        machine::start(successor);
    }
    await_vote(5).await;
    await_vote(6).await;
    let written = note(entry, entry.start, &[old[0], old[1], third]).await.unwrap_or_default();
    expect_floor(written, &[leader, 5, 6]).await;
}

async fn orderly_stop_beside_a_dead_witness() {
    let ([leader, one, other], entry) = open().await;
    let written = write(entry, &[one, other]).await;
    machine::crash(other);
    machine::stop(one).await;
    restart_on(one, None);
    expect_floor(written, &[leader, one]).await;
}

/// Only its positions are set back while it is down. With the latest it goes on.
async fn kill_onto_old_positions() {
    kills::kill(1.0);
    let ([leader, one, other], entry) = open().await;
    let positions = disk(one).unwrap().positions;
    let written = write(entry, &[one, other]).await;
    [one, other].into_iter().for_each(machine::crash);
    let latest = disk(one);
    with(|world| world.machine(one).witnessed.clear());
    restart_on(one, latest.clone().map(|it| machine::Disk { positions, ..it }));
    if timeout(HEALING, await_vote(one)).await.is_err() {
        restart_on(one, latest);
        machine::start(other);
    }
    expect_floor(written, &[leader, one]).await;
}

async fn kill_beside_a_dead_witness() {
    kills::kill(1.0);
    let ([leader, one, other], entry) = open().await;
    let written = write(entry, &[one, other]).await;
    machine::crash(other);
    restart_on(one, disk(one));
    expect_floor(written, &[leader, one]).await;
}

async fn writes_while_the_set_changes() {
    let ([_, followers @ ..], entry) = open().await;
    let mut written = write(entry, &followers).await;
    let mut change = scheduler::spawn(Owner::Harness, operators::change_coordinators());
    while change.try_recv().is_err() {
        if note(entry, written.next(), &followers).await.is_some() {
            written = written.next();
        }
    }
    expect_floor(written, &everyone()).await;
}

/// The leader closes the set with one follower, which dies. The other takes that one's last note late.
async fn laggard_of_a_closed_set() {
    const NEWCOMER: u32 = 3;
    let ([id, one, laggard], entry) = open().await;
    let leader = with(|world| world.leader()).unwrap();
    let until = async |holds: &dyn Fn() -> bool| {
        while !holds() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    let file = with(|world| world.file_of(&[id, one, NEWCOMER].into()));
    let next = VoterSet { generation: 1, members: file.coordinators.clone() };
    with(|world| world.machines.insert(NEWCOMER, machine::Machine::new(file)));
    machine::start(NEWCOMER);
    scheduler::spawn(Owner::Harness, operators::call(Call::ChangeVoters(next)));
    let log_end = || leader.machine.store.image().last().index;
    let close = log_end() + 1;
    until(&|| log_end() >= close).await;
    cut(id, laggard);
    let read = async {
        until(&|| leader.machine.ledger.borrow().next_set.is_some()).await;
        with(|world| world.cuts.clear());
        machine::crash(one);
        until(&|| log_end() > close).await;
    };
    let written = write_around(entry, [one, laggard], timeout(SETTLING, read)).await;
    sleep(SETTLING).await;
    expect_floor(written, &[id, NEWCOMER]).await;
}

async fn idle_after_a_write() {
    let ([leader, one, _], entry) = open().await;
    let written = write(entry, &[leader, one]).await;
    sleep(SETTLING).await;
    expect(first_shard().await.floor == written, "stale floor");
    pass();
}

async fn idle_after_a_write_past_the_leader() {
    let ([_, followers @ ..], entry) = open().await;
    let written = write(entry, &followers).await;
    sleep(SETTLING).await;
    expect(first_shard().await.floor == written, "stale floor");
    pass();
}

/// The leader is cut off while the others go on to a new term. Then it reaches their follower again.
async fn deposed_leader_reads_a_later_term() {
    let ([old, followers @ ..], entry) = open().await;
    let successor = || {
        let nodes = with(|world| followers.map(|id| world.machines[&id].node.clone().unwrap()));
        nodes.into_iter().find(|it| it.reign.borrow().is_some())
    };
    followers.into_iter().for_each(|id| cut(old, id));
    let leader = loop {
        match successor() {
            Some(leader) => break leader,
            None => sleep(Duration::from_millis(10)).await,
        }
    };
    let ShardEntry { shard, revision, floor: position, .. } = entry;
    let primary = Member { server: entry.home[0], incarnation: Incarnation(1) };
    let change = Change::Members { primary, mirror: None, position };
    let proposals = vec![Proposal { shard, revision, change }];
    assert!(visit(leader.id, async |node| node.proposals.submit(proposals).await).await.unwrap());
    let next = leader.machine.ledger.borrow().state.map().shards[0];
    assert!(next.term > entry.term);
    while note(next, next.start, &followers).await.is_none() {
        sleep(Duration::from_millis(10)).await;
    }
    with(|world| world.cuts.clear());
    cut(old, leader.id);
    for _ in 0..100 {
        let promise = send(entry, now(), Version::ZERO, old).await;
        let is_own = promise.is_none_or(|it| it.shards[0].highest < next.start);
        expect(is_own, "set back: a primary is told of its successor's write as its own");
        sleep(Duration::from_millis(30)).await;
    }
    pass();
}

async fn takeover_from_behind() {
    let ([leader, one, _], entry @ ShardEntry { shard, revision, .. }) = open().await;
    let position = Version(write(entry, &[leader, one]).await.0 - 1);
    let primary = Member { server: entry.home[0], incarnation: Incarnation(1) };
    let change = Change::Members { primary, mirror: None, position };
    let proposals = vec![Proposal { shard, revision, change }];
    assert!(visit(leader, async |node| node.proposals.submit(proposals).await).await.unwrap());
    expect(first_shard().await.term == entry.term, "behind: an old disk has won");
    pass();
}

async fn command_that_judges_a_disk() {
    let ([_, followers @ ..], entry) = open().await;
    let written = write(entry, &followers).await;
    if host::random().is_multiple_of(2) {
        let (Answer::Map(map), _) = operators::call(Call::WitnessedMap).await else { panic!() };
        expect(map.shards[0].floor == written, "behind: an old disk would be called whole");
    }
    let ([server, heir], source) =
        (entry.home, Source::WholeDisk { position: Version(written.0 - 1) });
    let successions = vec![Succession { shard: entry.shard, heir, source }];
    let action = Action::AcceptLoss { server, successions };
    let (Answer::Basis(basis), _) = operators::call(Call::Basis(action.clone())).await else {
        panic!()
    };
    operators::call(Call::Execute(Order { id: 1, basis, action })).await;
    expect(first_shard().await.term == entry.term, "behind: an old disk is taken for whole");
    pass();
}

/// A lone primary wakes and writes, at any moment while the order to give it up is carried out.
async fn waking_beside_its_loss() {
    let ([_, followers @ ..], entry) = open().await;
    sleep(LOST_AFTER).await;
    let (Answer::Map(map), _) = operators::call(Call::Map).await else { panic!() };
    let server = entry.home[0];
    let successions = Succession::all_without(&map, server);
    let action = Action::DeclareLost { server, epoch: 0, successions };
    let (Answer::Basis(basis), _) = operators::call(Call::Basis(action.clone())).await else {
        panic!()
    };
    let order = operators::call(Call::Execute(Order { id: 1, basis, action }));
    let waking = async {
        sleep(with(|world| world.delay() * world.rng.random_range(0..8))).await;
        note(entry, entry.start, &followers).await
    };
    let (_, witnessed) = futures_util::future::join(order, waking).await;
    if first_shard().await.term == entry.term {
        sleep(SETTLING).await;
        write(entry, &followers).await;
    } else {
        expect(witnessed.is_none(), "lost: a server was given up though it had just written");
    }
    pass();
}

/// As after a restore, the logs are replaced and the positions stay.
async fn new_history_on_old_positions() {
    let (ids, entry) = open().await;
    write(entry, &ids).await;
    with(|world| world.may_part = true);
    ids.into_iter()
        .for_each(|id| restart_on(id, disk(id).map(|it| machine::Disk { log: None, ..it })));
    expect(succeed(everyone).await.floor == Version::ZERO, "foreign floor");
    pass();
}

/// Its host keeps its notes, unless it `reboots`.
fn crash_on_a_host(id: u32, reboots: bool) {
    with(|world| {
        let machine = world.machine(id);
        let mark = machine.node.as_ref().unwrap().machine.ledger.borrow().mark();
        machine.remembered = Some(mark);
        if reboots {
            machine.remembered = Some(MapMark { position: u64::MAX, ..mark });
            machine.witnessed =
                Cursor::default().place(HistoryId(0), &Positions::default(), true).as_file();
        }
    });
    machine::crash(id);
}

/// The third has the whole map, and nothing in it shows the write.
async fn both_witnesses_start_empty() {
    let (ids @ [_, one, other], entry) = open().await;
    let written = write(entry, &[one, other]).await;
    for id in [one, other] {
        crash_on_a_host(id, false);
        restart_on(id, None);
    }
    expect_floor(written, &ids).await;
}

/// Their hosts cannot tell what they had, so all must wait until the files are back.
async fn both_witnesses_lose_their_positions() {
    let (ids @ [_, one, other], entry) = open().await;
    let written = write(entry, &[one, other]).await;
    let disks = [one, other].map(|id| (id, disk(id)));
    for (id, whole) in disks.clone() {
        crash_on_a_host(id, true);
        restart_on(id, whole.map(|it| machine::Disk { log: it.log, ..Default::default() }));
    }
    expect(timeout(HEALING, succeed(everyone)).await.is_err(), "lost: a new primary is answered");
    disks.into_iter().for_each(|(id, whole)| restart_on(id, whole));
    expect_floor(written, &ids).await;
}

#[test]
fn no_witnessed_write_is_forgotten_in_a_storm() {
    always(storm);
    #[cfg(debug_assertions)]
    super::needs(super::Guard::RecoveryMergesPositions, "lost", storm);
}

#[test]
fn nor_is_one_forgotten_by_a_witness_that_is_killed() {
    always(kill_beside_a_dead_witness);
    always(|| writes_through(kills::kills_beside_the_dead));
}

#[test]
fn no_lease_comes_with_a_later_terms_position() {
    always(deposed_leader_reads_a_later_term);
}

/// The leader would in time read the write from the third witness, which must not be what saves it.
#[test]
fn replaced_processes_witness_nothing() {
    always(replaced_witnesses_take_notes);
    #[cfg(debug_assertions)]
    {
        use super::Guard::{GiversKnowEachOther, LeaderReadsOthersPositions};
        super::always_without(Some(LeaderReadsOthersPositions), replaced_witnesses_take_notes);
        let guards = [GiversKnowEachOther, LeaderReadsOthersPositions];
        super::needs_one_of(&guards, "lost", replaced_witnesses_take_notes);
    }
}

super::cases! {
    a_restarted_witness_catches_up: restart_on_an_old_disk, RecoveryMergesPositions, "lost";
    an_answer_outlasts_a_power_cut: power_cut_after_the_answer, AnswerFollowsFlush, "lost";
    it_flushes_before_it_votes: one_disk_after_the_other, RecoveryFlushesPositions, "lost";
    a_restart_voids_an_open_answer: restart_between_two_answers, GiversKnowEachOther, "lost";
    a_stop_passes_positions_on: orderly_stop_beside_a_dead_witness, ShutdownImageHasPositions, "lost";
    a_kill_vouches_for_no_old_positions: kill_onto_old_positions, DiskCoversWatermarks, "lost";
    the_next_set_inherits: writes_while_the_set_changes, NextSetInheritsPositions, "lost";
    a_closed_set_witnesses_nothing: writes_while_the_set_changes, ClosedSetTakesNoNote, "lost";
    a_laggard_is_not_read: laggard_of_a_closed_set, ClosedVotersAreRead, "lost";
    the_maps_floor_follows: idle_after_a_write, LeaderCopiesPositions, "stale floor";
    the_floor_follows_the_others: idle_after_a_write_past_the_leader, LeaderReadsOthersPositions, "stale floor";
    an_old_disk_wins_no_term: takeover_from_behind, LeaderJudgesByPositions, "behind";
    no_command_takes_it_for_whole: command_that_judges_a_disk, CommandAsksMajority, "behind";
    no_server_is_given_up_with_a_new_write: waking_beside_its_loss, LostServerIsMuted, "lost";
    positions_end_with_their_history: new_history_on_old_positions, PositionsOfOwnHistory, "foreign";
    hosts_refill_an_empty_majority: both_witnesses_start_empty, HostRemembersPositions, "lost";
    or_else_it_waits: both_witnesses_lose_their_positions, LostPositionsCountAsEmpty, "lost";
}
