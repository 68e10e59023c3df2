//! A leader decides on a map that an entry still under way is about to change.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use onecopy_cluster::messages::{Answer, Call};
use onecopy_map_rules::{Action, MapEdit, Order};
use onecopy_wire::map::{Change, Proposal, ShardEntry};
use onecopy_wire::{Incarnation, Member, Serial, ShardId};
use tokio::time::{Instant, sleep};

use super::histories::pass;
use super::restarts::{calm, expect};
use super::world::with;
use super::{operators, repeat};
use crate::command::{Command, Decision};
use crate::consensus::EDITS_PER_SNAPSHOT;
use crate::node::Node;

const SYNC: Duration = Duration::from_millis(300);

async fn leader_on_slow_disks() -> Arc<Node> {
    calm(3).await;
    with(|world| world.pace.0 = Duration::from_millis(1));
    with(|world| world.machines.values_mut().for_each(|it| it.slow = SYNC));
    with(|world| world.leader()).expect("a calm cluster has a leader")
}

fn entry(node: &Node, shard: usize) -> ShardEntry {
    node.machine.ledger.borrow().state.map().shards[shard]
}

fn takeover(entry: &ShardEntry, run: u64) -> Proposal {
    let primary = Member { server: entry.home[0], incarnation: Incarnation(run) };
    let change = Change::Members { primary, mirror: None, position: entry.floor };
    Proposal { shard: entry.shard, revision: entry.revision, change }
}

fn next_floor(entry: &ShardEntry) -> Proposal {
    let change = Change::Floor(entry.floor.next());
    Proposal { shard: entry.shard, revision: entry.revision, change }
}

/// The `earlier` proposal is in the log, as from a batch that was given up, when a takeover arrives.
/// That must be refused, and the other shard's in its batch must not be.
async fn overtaken_by(earlier: fn(&ShardEntry) -> Proposal) {
    let leader = leader_on_slow_disks().await;
    let (before, ledger) = (entry(&leader, 0), leader.machine.ledger.borrow().clone());
    let (edits, _) = ledger.state.decide(&[earlier(&before)], &[], None, 0);
    let mut wanted = ledger.state.clone();
    edits.iter().for_each(|edit| wanted.edit(edit.clone()));
    let decision = Decision { read_at: ledger.position(), has_proposals: true, edits };
    let later = async {
        sleep(SYNC / 2).await;
        leader.proposals.submit(vec![takeover(&before, 2), takeover(&entry(&leader, 1), 3)]).await
    };
    let (committed, is_answered) = tokio::join!(leader.commit(Command::Decide(decision)), later);
    assert!(committed.is_ok() && is_answered);
    let (Answer::Map(map), _) = operators::call(Call::Map).await else { panic!() };
    expect(map.shards[0] == wanted.map().shards[0], "overwritten: a committed change");
    expect(map.shards[1].primary.is_some(), "dropped: a proposal that nothing had overtaken");
    pass();
}

pub async fn overtaken_by_a_takeover() {
    overtaken_by(|entry| takeover(entry, 1)).await;
}

pub async fn overtaken_by_a_floor() {
    overtaken_by(next_floor).await;
}

/// Floors, takeovers and orders flow without a pause. Each waits for the commit under way and its own.
pub async fn crowd() {
    let leader = leader_on_slow_disks().await;
    let step = async |shard, round| {
        let before = entry(&leader, shard);
        let proposal = match shard {
            0 => {
                let order =
                    Order { id: round, basis: round, action: Action::Revoke(Serial(round)) };
                return leader.proposals.execute(order).await.is_some_and(|it| it.is_ok());
            }
            1..4 => takeover(&before, round),
            _ => next_floor(&before),
        };
        leader.proposals.submit(vec![proposal]).await && entry(&leader, shard) != before
    };
    let flow = async |shard| {
        for round in 0..20 {
            sleep(with(|world| world.any_span(SYNC))).await;
            let began = Instant::now();
            expect(step(shard, round).await, "refused: nothing stood in its way");
            expect(began.elapsed() < SYNC * 5 / 2, "slow: it took a third commit");
        }
    };
    join_all((0..8).map(&flow)).await;
    pass();
}

/// A takeover of the first shard is in the leader's log, and has yet to commit.
pub async fn pending_takeover() {
    let leader = leader_on_slow_disks().await;
    let [taken, written] = [0, 1].map(|shard| entry(&leader, shard));
    let stale = Proposal { revision: 9, ..takeover(&entry(&leader, 2), 2) };
    let look = async {
        sleep(SYNC / 2).await;
        let applied = leader.machine.ledger.borrow().position();
        let image = leader.machine.store.image();
        let ends = |shard| {
            image
                .commands_after(applied)
                .flat_map(Command::terms)
                .any(|it| it.0 == shard && it.1 > taken.term)
        };
        assert_eq!([0, 1, 2].map(ShardId).map(ends), [true, false, false]);
    };
    let proposals = vec![takeover(&taken, 1), next_floor(&written), stale];
    assert!(tokio::join!(leader.proposals.submit(proposals), look).0);
    pass();
}

/// One follower is 600 ms away, and the other two commit floors as fast as they can.
pub async fn distant_follower() {
    const ROUND_TRIP: Duration = Duration::from_millis(600);
    calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    let id = (leader.id + 1) % 3;
    with(|world| (world.pace.0, world.machine(id).distance) = (Duration::ZERO, ROUND_TRIP / 2));
    let follower = with(|world| world.machine(id).node.clone()).expect("it runs");
    let writer = Arc::clone(&leader);
    repeat(Duration::from_millis(2), async move || {
        writer.proposals.submit(vec![next_floor(&entry(&writer, 0))]).await
    });
    sleep(Duration::from_secs(10)).await;
    for _ in 0..4 {
        let committed = leader.machine.ledger.borrow().position();
        assert!(committed > 3000, "only {committed} entries");
        sleep(3 * ROUND_TRIP).await;
        let stored = follower.machine.store.image().last().index;
        expect(stored >= committed, &format!("behind: at {stored} of {committed}"));
    }
    pass();
}

/// Each entry raises as many floors as a large cluster's writes do in a second.
pub async fn large_entries() {
    const FLOORS: usize = 6000;
    let ids = calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    for _ in 0..4 * EDITS_PER_SNAPSHOT / FLOORS {
        let floor = entry(&leader, 0).floor.next();
        let edits = vec![MapEdit::Floor { shard: ShardId(0), floor, ends_merge: false }; FLOORS];
        let read_at = leader.machine.ledger.borrow().position();
        let decision = Decision { read_at, has_proposals: true, edits };
        assert!(leader.commit(Command::Decide(decision)).await.is_ok());
        sleep(SYNC).await;
    }
    for id in ids {
        let node = with(|world| world.machine(id).node.clone()).expect("it runs");
        let edits = node.machine.store.image().commands_after(0).flat_map(Command::edits).count();
        expect(edits < 3 * EDITS_PER_SNAPSHOT, &format!("long: the log has {edits} edits"));
        expect(entry(&node, 0) == entry(&leader, 0), "behind: a floor is missing");
    }
    pass();
}
