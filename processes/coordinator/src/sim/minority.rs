//! A majority is healthy and fully linked. Whatever the rest do, a change must take under 5 s.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use onecopy_wire::map::{Change, Proposal};
use onecopy_wire::{ShardId, Version};
use openraft::{EmptyNode, RaftNetworkFactory};
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::histories::pass;
use super::restarts::{calm, cut};
use super::scheduler::{self, Owner};
use super::world::with;
use super::{HEALING, any_size, machine, operators, start};
use crate::consensus::{LEADER_SILENCE, PEER_TIMEOUT};
use crate::leading;
use crate::node::Node;
use crate::peers::{Dialler, Request};
use crate::probes::Fitness;
use crate::spares::Spares;

/// Between two such machines, a round trip takes 340 ms.
const SLIGHT_DISTANCE: Duration = Duration::from_millis(85);

pub async fn scenario() {
    with(|world| world.pace.1 = 0.0);
    let size = any_size();
    start(size).await;
    sleep(Duration::from_secs(3)).await;
    let mut ids = Vec::from_iter(0..size);
    with(|world| ids.shuffle(&mut world.rng));
    let kinds = with(|world| world.rng.random_range(1..64u32));
    for &sick in &ids[..size as usize / 2] {
        scheduler::spawn(Owner::Harness, ail(sick, size, kinds));
    }
    let (began, longest) = (Instant::now(), Rc::new(Cell::new(Duration::ZERO)));
    while began.elapsed() < Duration::from_secs(60) {
        let asked = Instant::now();
        let _ = timeout(Duration::from_secs(40), operators::create_volume()).await;
        longest.set(longest.get().max(asked.elapsed()));
        if asked.elapsed() > Duration::from_secs(2) {
            with(|world| world.note(format!("a change took {:?}", asked.elapsed())));
        }
        sleep(with(|world| world.any_span(Duration::from_secs(2)))).await;
    }
    let slow = format!("slow: {:?} of {size}, kinds {kinds:06b}", longest.get());
    let verdict = (longest.get() < Duration::from_secs(5)).then_some(()).ok_or(slow);
    with(|world| _ = world.verdict.get_or_insert(verdict));
}

/// The leader's syncs hang, and it is cut from one follower, so it can commit nothing.
pub async fn hung_leader() {
    calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    with(|world| world.machine(leader).slow = Duration::from_secs(1000));
    cut(leader, (leader + 1) % 3);
    if timeout(Duration::from_secs(5), operators::create_volume()).await.is_err() {
        with(|world| world.broken("slow: the leader keeps the lead".into()));
    }
    sleep(Duration::from_secs(5)).await;
    let node = with(|world| world.machines[&leader].node.clone()).expect("it runs");
    assert!(node.shown_state().1.is_some_and(|problem| problem.contains("its disk")));
    pass();
}

/// The leader's syncs hang, and both followers store its entries.
pub async fn hung_leader_that_commits() {
    calm(3).await;
    let hung = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    with(|world| world.machine(hung).slow = Duration::from_secs(1000));
    operators::create_volume().await;
    let has_resigned = || with(|world| world.leader()).is_some_and(|it| it.id != hung);
    within(Duration::from_secs(10), "the leader keeps the lead", has_resigned).await;
    pass();
}

/// The leader's link is slow, but not so slow that the followers miss its heartbeats.
pub async fn distant_leader() {
    calm(any_size()).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    let distance = Duration::from_millis(with(|world| world.rng.random_range(200..480)));
    with(|world| world.machine(leader).distance = distance);
    sleep(Duration::from_secs(6)).await;
    if timeout(Duration::from_secs(1), operators::create_volume()).await.is_err() {
        with(|world| world.broken(format!("slow: the leader keeps the lead at {distance:?}")));
    }
    pass();
}

/// So far away that its host's server holds calls up, and it can judge nobody.
pub async fn very_distant_leader() {
    calm(any_size()).await;
    let distant = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    let distance = Duration::from_millis(with(|world| world.rng.random_range(300..450)));
    with(|world| world.machine(distant).distance = distance);
    let has_heir = || with(|world| world.leader()).is_some_and(|it| it.id != distant);
    within(3 * distance + Duration::from_secs(1), "it keeps the lead", has_heir).await;
    pass();
}

/// The leader's link is slow, and the next leader crashes and restarts, so that the lead may come back to it.
pub async fn distant_leader_and_a_crash() {
    calm(any_size()).await;
    let distant = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    let distance = Duration::from_millis(with(|world| world.rng.random_range(200..480)));
    with(|world| world.machine(distant).distance = distance);
    sleep(Duration::from_secs(7)).await;
    let heir = with(|world| world.leader()).expect("the lead has been passed on").id;
    machine::crash(heir);
    machine::start(heir);
    // Catching up takes many slow round trips. The pause after passing the lead on is longer still.
    sleep(Duration::from_secs(22)).await;
    if timeout(Duration::from_secs(1), operators::create_volume()).await.is_err() {
        with(|world| world.broken(format!("slow: no prompt leader returns at {distance:?}")));
    }
    pass();
}

/// Waits until `holds`, or fails the run with `failure`.
pub async fn within(limit: Duration, failure: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        if began.elapsed() > limit {
            return with(|world| world.broken(format!("slow: {failure}")));
        }
        sleep(Duration::from_millis(10)).await;
    }
}

/// Each next leader crashes and restarts, until the distant one has won the lead back. It may keep
/// losing, so it is also handed the lead. It must not keep that for the pause between slow leaders.
pub async fn distant_leader_regains_the_lead() {
    const RESIGNING: Duration = Duration::from_secs(8);
    let ids = calm(3).await;
    let leader = || with(|world| world.leader());
    let distant = leader().expect("a calm cluster has a leader").id;
    let distance = Duration::from_millis(with(|world| world.rng.random_range(200..400)));
    with(|world| world.machine(distant).distance = distance);
    let near_leader = || leader().filter(|it| it.id != distant && it.reign.borrow().is_some());
    within(RESIGNING, "it keeps the lead", || near_leader().is_some()).await;
    for _ in 0..4 {
        within(HEALING, "nobody leads after a crash", || leader().is_some()).await;
        let Some(heir) = leader().map(|it| it.id).filter(|&id| id != distant) else { break };
        machine::crash(heir);
        machine::start(heir);
        scheduler::spawn(Owner::Harness, operators::create_volume());
        sleep(Duration::from_secs(3)).await;
    }
    let votes = |id| with(|it| it.machines[id].node.clone()).is_some_and(|it| it.raft().is_ok());
    within(HEALING, "one does not catch up", || ids.iter().all(votes)).await;
    within(RESIGNING, "it keeps a lead that it won back", || near_leader().is_some()).await;
    for _ in 0..2 {
        let Some(heir) = near_leader() else { return };
        // It can win only with the whole log.
        sleep(PEER_TIMEOUT).await;
        let _ = heir.raft().expect("it leads").trigger().transfer_leader(distant).await;
        sleep(PEER_TIMEOUT).await;
        within(RESIGNING, "it keeps a lead that it was handed", || near_leader().is_some()).await;
    }
    if timeout(Duration::from_secs(5), operators::create_volume()).await.is_err() {
        with(|world| world.broken("slow: the heir commits nothing".into()));
    }
    pass();
}

/// Every connection goes silent, and new ones work. The election must not wait for one to time out.
pub async fn forgotten_connections() {
    calm(any_size()).await;
    elect_on_new_connections(Duration::ZERO).await;
}

/// The same with round trips of 600 ms: for the last heartbeat, the dial and the pre-vote.
pub async fn forgotten_distant_connections() {
    const DISTANCE: Duration = Duration::from_millis(150);
    calm(3).await;
    with(|world| world.pace.0 = world.pace.0.min(Duration::from_millis(5)));
    with(|world| world.machines.values_mut().for_each(|it| it.distance = DISTANCE));
    sleep(Duration::from_secs(15)).await;
    elect_on_new_connections(4 * DISTANCE).await;
}

async fn elect_on_new_connections(round_trip: Duration) {
    sleep(Duration::from_secs(2) + with(|world| world.any_span(LEADER_SILENCE))).await;
    let reign = || with(|world| world.leader()).and_then(|it| *it.reign.borrow());
    let before = reign().expect("a calm cluster has a leader");
    let nodes = with(|it| Vec::from_iter(it.machines.values().filter_map(|it| it.node.clone())));
    let has_voted = |it: &Arc<Node>| it.machine.store.image().vote.leader_id().term > before.0;
    with(|world| world.firewall_resets += 1);
    let limit = LEADER_SILENCE * 3 / 2 + round_trip * 5 / 2;
    within(limit, "no pre-vote is won", || nodes.iter().any(has_voted)).await;
    // Two may stand at once.
    within(PEER_TIMEOUT + 10 * round_trip, "nobody is elected", || reign() > Some(before)).await;
    pass();
}

/// Raft drops a leader's connections when its term ends, however long they have been idle.
pub async fn dropped_connections() {
    calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    let (peer, spares) = (leader.peers().remove(0), Arc::new(Spares::default()));
    let (id, peers) = (peer.entry.id, vec![(peer, Arc::clone(&spares))]);
    let mut dialler = Dialler { peers, is_hushed: Arc::default() };
    for idle in [Duration::ZERO, PEER_TIMEOUT] {
        let mut client = dialler.new_client(id, &EmptyNode {}).await;
        assert!(client.ask::<Fitness>(Request::Probe).await.is_ok());
        sleep(idle).await;
        drop(client);
        spares.trust_for(PEER_TIMEOUT);
        assert_eq!(spares.take().is_some(), idle.is_zero(), "after {idle:?}");
    }
    pass();
}

/// A dial and a request each fit into the time limit, but not both together.
pub async fn distant_dial() {
    calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    let mut peer = leader.peers().remove(0);
    with(|world| world.machine(peer.entry.id).distance = PEER_TIMEOUT / 3);
    if peer.ask::<Fitness>(Request::Probe).await.is_err() {
        with(|world| world.broken("slow: it cannot be dialled".into()));
    }
    pass();
}

/// Every link is as slow as the next, and one follower may be dead. No other would lead better.
pub async fn all_distant() {
    let ids = calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    let reign = *leader.reign.borrow();
    with(|world| world.machines.values_mut().for_each(|it| it.distance = SLIGHT_DISTANCE));
    if with(|world| world.rng.random_bool(0.5)) {
        machine::crash(ids[usize::from(ids[0] == leader.id)]);
    }
    sleep(Duration::from_secs(40)).await;
    if *leader.reign.borrow() != reign {
        with(|world| world.broken("slow: the lead has moved for nothing".into()));
    }
    pass();
}

/// A server's start waits for this confirmation.
pub async fn distant_confirmation() {
    calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    with(|world| world.machines.values_mut().for_each(|it| it.distance = SLIGHT_DISTANCE));
    for _ in 0..20 {
        sleep(Duration::from_millis(with(|world| world.rng.random_range(0..500)))).await;
        if leader.confirm().await.is_err() {
            with(|world| world.broken("slow: a majority did not confirm its leader".into()));
        }
    }
    pass();
}

/// Round trips of 480 to 800 ms. Returns the leader. Five may first elect another, as the change is sudden.
async fn far_apart() -> Arc<Node> {
    calm(any_size()).await;
    let distance = Duration::from_millis(with(|world| world.rng.random_range(120..200)));
    with(|world| world.pace.0 = world.pace.0.min(Duration::from_millis(5)));
    with(|world| world.machines.values_mut().for_each(|it| it.distance = distance));
    sleep(Duration::from_secs(15)).await;
    with(|world| world.leader()).expect("distant coordinators have a leader")
}

/// Again and again: a confirmation, and a proposal that leaves just after it.
pub async fn distant_failovers() {
    let leader = far_apart().await;
    for floor in 1..=20 {
        let change = Change::Floor(Version(floor));
        let is_confirmed = leader.confirm().await.is_ok();
        sleep(with(|world| world.any_span(Duration::from_millis(800)))).await;
        let proposal = Proposal { shard: ShardId(0), revision: 0, change };
        if !is_confirmed || !leader.proposals.submit(vec![proposal]).await {
            with(|world| world.broken(format!("refused: proposal {floor}")));
        }
        if leader.confirm().await.is_err() || leader.state().1.is_some() {
            with(|world| world.broken("refused: it says that it has no majority".into()));
        }
    }
    pass();
}

/// The leader dies. Its silence, a pre-vote, a vote and a first entry take 3.7 s, unless two stand at once.
pub async fn distant_election() {
    machine::crash(far_apart().await.id);
    let began = Instant::now();
    while with(|world| world.leader()).is_none_or(|it| it.reign.borrow().is_none())
        && began.elapsed() < HEALING
    {
        sleep(Duration::from_millis(50)).await;
    }
    if began.elapsed() > Duration::from_secs(6) {
        with(|world| world.broken(format!("slow: {:?}", began.elapsed())));
    }
    pass();
}

/// Every link is slow, and the leader's is too slow for any commit.
pub async fn all_distant_and_the_leader_most() {
    calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    with(|world| world.machines.values_mut().for_each(|it| it.distance = SLIGHT_DISTANCE));
    with(|world| world.machine(leader).distance = 4 * SLIGHT_DISTANCE);
    sleep(Duration::from_secs(25)).await;
    if with(|world| world.leader()).is_none_or(|it| it.id == leader) {
        with(|world| world.broken("slow: no nearer coordinator leads".into()));
    }
    pass();
}

/// Round trips take 630 ms from the leader, and 480 ms between the others. It may win the next
/// election too, and then resigns again after a pause.
pub async fn all_distant_and_the_leader_just_too_far() {
    calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    let distance = |id| Duration::from_millis(if id == leader { 195 } else { 120 });
    with(|world| world.machines.iter_mut().for_each(|(&id, it)| it.distance = distance(id)));
    for _ in 0..300 {
        sleep(Duration::from_secs(1)).await;
        if with(|world| world.leader()).is_some_and(|it| it.id != leader) {
            return pass();
        }
    }
    with(|world| world.broken("slow: no nearer coordinator leads".into()));
}

/// A follower's syncs hang, and another coordinator is restarted in good order.
pub async fn restart_beside_a_hung_disk() {
    let mut ids = calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    let hung = ids.remove(usize::from(ids[0] == leader));
    with(|world| world.machine(hung).slow = Duration::from_secs(1000));
    operators::create_volume().await;
    machine::stop(ids[0]).await;
    machine::start(ids[0]);
    if timeout(Duration::from_secs(30), operators::create_volume()).await.is_err() {
        with(|world| world.broken("slow: it waits for the hung disk".into()));
    }
    pass();
}

/// Every disk is slow, and the leader dies.
pub async fn slow_election() {
    const SYNC: Duration = Duration::from_millis(700);
    calm(3).await;
    with(|world| world.machines.values_mut().for_each(|it| it.slow = SYNC));
    machine::crash(with(|world| world.leader()).expect("a calm cluster has a leader").id);
    let began = Instant::now();
    let _ = timeout(Duration::from_secs(60), operators::list_volumes()).await;
    // One sync for the votes, another if two stand at once, one for the first entry, and some slack.
    if began.elapsed() > LEADER_SILENCE + 4 * SYNC {
        with(|world| world.broken(format!("slow: {:?}", began.elapsed())));
    }
    pass();
}

/// Every disk is slow, and a server repeats a proposal until it is answered. Its next two follow
/// each other closely.
pub async fn repeats_on_slow_disks() {
    const SYNC: Duration = Duration::from_millis(700);
    calm(3).await;
    with(|world| world.machines.values_mut().for_each(|it| it.slow = SYNC));
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    let submit = async |floor, after| {
        sleep(after).await;
        let change = Change::Floor(Version(floor));
        leader.proposals.submit(vec![Proposal { shard: ShardId(0), revision: 0, change }]).await
    };
    let steps = async {
        submit(1, Duration::ZERO).await
            && tokio::join!(submit(2, SYNC / 4), submit(3, SYNC / 4 + SYNC / 20)) == (true, true)
    };
    let began = Instant::now();
    assert_eq!(tokio::join!(steps, submit(1, SYNC / 2)), (true, true));
    assert_eq!(leader.machine.ledger.borrow().state.map().shards[0].floor, Version(3));
    if began.elapsed() >= 3 * SYNC {
        with(|world| world.broken(format!("slow: two steps took {:?}", began.elapsed())));
    }
    pass();
}

/// Every sync takes longer than a request may, and each proposal follows the answer to the last.
pub async fn steady_proposals_on_slow_disks() {
    calm(3).await;
    with(|world| world.machines.values_mut().for_each(|it| it.slow = PEER_TIMEOUT * 5 / 4));
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    for floor in 1..=5 {
        let change = Change::Floor(Version(floor));
        let proposal = Proposal { shard: ShardId(0), revision: 0, change };
        if !leader.proposals.submit(vec![proposal]).await {
            with(|world| world.broken(format!("unanswered: proposal {floor}")));
        }
    }
    pass();
}

async fn ail(id: u32, size: u32, kinds: u32) {
    let span = || with(|world| world.any_span(Duration::from_secs(20)));
    loop {
        let kind = with(|world| world.rng.random_range(0..6));
        if kinds >> kind & 1 == 0 {
            continue;
        }
        with(|world| world.note(format!("FAULT {kind} of {id}")));
        match kind {
            0 | 1 => {
                if let Some(node) =
                    with(|world| world.machine(id).node.clone()).filter(|_| kind == 1)
                {
                    let resignation = async move { leading::resign(&node).await };
                    let _ = scheduler::spawn(Owner::Generation(id), resignation).await;
                }
                machine::crash(id);
                sleep(span() / 4).await;
                machine::start(id);
            }
            2 => {
                with(|world| world.machine(id).frozen = true);
                sleep(span()).await;
                with(|world| world.machine(id).frozen = false);
            }
            3 | 4 => {
                let mut cuts = Vec::new();
                for other in (0..size).filter(|&it| it != id) {
                    let [out, back] = [0, 1].map(|_| with(|world| world.rng.random_bool(0.5)));
                    cuts.extend(out.then_some((id, other)));
                    cuts.extend((if kind == 3 { out } else { back }).then_some((other, id)));
                }
                with(|world| (world.note(format!("cuts {cuts:?}")), world.cuts.extend(&cuts)));
                sleep(span() * 2).await;
                with(|world| {
                    for cut in cuts {
                        world
                            .cuts
                            .swap_remove(world.cuts.iter().position(|it| *it == cut).unwrap());
                    }
                });
            }
            _ => {
                let slow = Duration::from_millis(with(|world| world.rng.random_range(0..4000)));
                with(|world| {
                    (world.note(format!("syncs take {slow:?}")), world.machine(id).slow = slow)
                });
                sleep(span() * 2).await;
            }
        }
        sleep(span() / 4).await;
    }
}
