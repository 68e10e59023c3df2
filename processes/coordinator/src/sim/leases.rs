//! Primaries that never hear of their end, and go on asking every coordinator for a lease.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use onecopy_cluster::messages::{Answer, Call, MapMark};
use onecopy_map_rules::majority_lease::Promises;
use onecopy_map_rules::{Action, Order, Succession};
use onecopy_protocol::timing::{HEARTBEAT, LEASE, after_drift};
use onecopy_wire::map::{Change, Proposal, ShardEntry};
use onecopy_wire::notes::{Note, ShardNote};
use onecopy_wire::{Incarnation, Member, Time};
use rand::Rng;
use tokio::time::{sleep, timeout};

use super::host::{self, visit};
use super::machine::Machine;
use super::scheduler::{self, Owner};
use super::world::with;
use super::{HEALING, any_size, faults, machine, operators, repeat, start};
use crate::command::{Command, Decision};
use crate::ledger::Applied;
use crate::notes;

/// Enough for an election, or for every coordinator to hear of the last commit.
const SETTLING: Duration = Duration::from_secs(3);
/// How many deposed primaries go on asking.
const STRAGGLERS: usize = 4;

struct Holder {
    primary: Member,
    term: ShardNote,
    /// Without one it passes for a process of whichever epoch a coordinator is in.
    seen: Option<MapMark>,
    promises: Promises,
    leased_until: Time,
    /// When some coordinator was first seen to have applied the end of its term.
    ended: Option<Time>,
}

type Holders = Rc<RefCell<Vec<Rc<RefCell<Holder>>>>>;

pub fn now() -> Time {
    Time::ZERO + with(|world| world.started.elapsed())
}

pub async fn first_shard() -> ShardEntry {
    let (Answer::Map(map), _) = operators::call(Call::Map).await else { panic!() };
    map.shards[0]
}

/// A new process of the shard's server takes it, as after a restart or from a copy of its disk.
pub async fn take_over() -> ShardEntry {
    let incarnation = Incarnation(host::random());
    loop {
        let entry = first_shard().await;
        let server = entry.primary.map_or(entry.home[0], |it| it.server);
        let primary = Member { server, incarnation };
        let ShardEntry { shard, revision, floor, .. } = entry;
        if entry.primary == Some(primary) {
            return entry;
        }
        let change = Change::Members { primary, mirror: None, position: floor };
        let proposals = vec![Proposal { shard, revision, change }];
        if let Some(leader) = with(|world| world.leader()) {
            let id = leader.id;
            let commit = async move { leader.proposals.submit(proposals).await };
            let _ = timeout(SETTLING, scheduler::spawn(Owner::Generation(id), commit)).await;
        }
        sleep(HEARTBEAT).await;
    }
}

/// The primary goes on asking, so this passes the leader's look for signs of life by.
async fn write_off(primary: Member) {
    let (Answer::Map(map), _) = operators::call(Call::Map).await else { panic!() };
    let successions = Succession::all_without(&map, primary.server);
    let (id, action) =
        (host::random(), Action::DeclareLost { server: primary.server, epoch: 0, successions });
    let (Answer::Basis(basis), _) = operators::call(Call::Basis(action.clone())).await else {
        panic!()
    };
    let order = [Order { id, basis, action }];
    loop {
        if let Some(leader) = with(|world| world.leader()) {
            let decision = {
                let ledger = leader.machine.ledger.borrow();
                let (edits, _) = ledger.state.decide(&[], &order, None, 0);
                Decision { read_at: ledger.position(), has_proposals: false, edits }
            };
            // A replacement runs on another machine than the one with its id.
            let hosts = |it: &Machine| it.node.as_ref().is_some_and(|it| Arc::ptr_eq(it, &leader));
            let host = with(|world| world.machines.iter().find(|it| hosts(it.1)).map(|it| *it.0));
            let commit = visit(host.expect("it runs"), async |it| {
                it.commit(Command::Decide(decision)).await
            });
            if let Ok(Ok(Ok(Applied::InEffect))) = timeout(SETTLING, commit).await {
                return;
            }
        }
        sleep(HEARTBEAT).await;
    }
}

/// Each holder asks every machine at each heartbeat, drained ones too.
fn keep_asking(holders: &Holders) {
    let holders = Rc::clone(holders);
    scheduler::spawn(Owner::Harness, async move {
        loop {
            holders.borrow().iter().for_each(ask);
            sleep(HEARTBEAT).await;
        }
    });
}

fn ask(holder: &Rc<RefCell<Holder>>) {
    let (asked, nodes) =
        (now(), with(|it| Vec::from_iter(it.machines.values().map(|it| it.node.clone()))));
    let mut it = holder.borrow_mut();
    let has_ended = nodes.iter().flatten().any(|node| {
        let ledger = node.machine.ledger.borrow();
        ledger.is_formed() && ledger.state.map().shards[0].term > it.term.term
    });
    it.ended = it.ended.or(has_ended.then_some(asked));
    let (author, seen, term) = (it.primary, it.seen, it.term);
    for id in (0..).zip(nodes).filter_map(|(id, node)| node.map(|_| id)) {
        let holder = Rc::clone(holder);
        let answer = visit(id, move |node| async move {
            let seen = seen.unwrap_or_else(|| node.machine.ledger.borrow().mark());
            let note = Note { author, epoch: seen.epoch, asked, shards: vec![term] };
            notes::lease(&node, &notes::arrival(author.server, seen, note).unwrap())
        });
        scheduler::spawn(Owner::Harness, async move {
            let Ok(Some(promise)) = answer.await else { return };
            let mut it = holder.borrow_mut();
            let Some(since) = it.promises.note(&promise.giver, promise.asked) else { return };
            it.leased_until = it.leased_until.max(since + after_drift(LEASE));
            if it.ended.is_some_and(|ended| ended <= since) {
                with(|world| world.broken(format!("leased after its end: {:?}", it.term)));
            }
        });
    }
}

async fn add_holder(holders: &Holders) -> Rc<RefCell<Holder>> {
    let ShardEntry { shard, term, primary, .. } = take_over().await;
    let holder = Rc::new(RefCell::new(Holder {
        primary: primary.unwrap(),
        term: ShardNote { shard, term, position: None },
        seen: None,
        promises: Promises::default(),
        leased_until: Time::ZERO,
        ended: None,
    }));
    let mut all = holders.borrow_mut();
    if all.len() > STRAGGLERS {
        all.remove(0);
    }
    all.push(Rc::clone(&holder));
    holder
}

/// Breaks the run unless the holder comes to have a lease.
async fn await_lease(holder: &RefCell<Holder>) {
    let leased = async {
        while holder.borrow().leased_until <= now() {
            sleep(HEARTBEAT).await;
        }
    };
    if timeout(HEALING, leased).await.is_err() {
        with(|world| world.broken("no progress: a standing term gets no lease".into()));
    }
}

/// One term follows another through a storm, while the set of coordinators changes.
pub async fn storm() {
    start(any_size()).await;
    let holders = Holders::default();
    keep_asking(&holders);
    if with(|world| world.rng.random_bool(0.5)) {
        repeat(Duration::from_secs(20), operators::change_coordinators);
    }
    let mut storm = scheduler::spawn(Owner::Harness, faults::storm());
    while storm.try_recv().is_err() {
        let primary = add_holder(&holders).await.borrow().primary;
        sleep(with(|world| world.any_span(Duration::from_secs(8)))).await;
        if with(|world| world.rng.random_bool(0.5)) {
            write_off(primary).await;
        }
    }
    with(|world| _ = world.verdict.get_or_insert(Ok(())));
}

/// A term ends while a follower is cut off, for so long that it catches up from a snapshot.
pub async fn snapshot() {
    with(|world| world.pace.1 = 0.0);
    start(3).await;
    let holders = Holders::default();
    keep_asking(&holders);
    let primary = add_holder(&holders).await.borrow().primary;
    sleep(SETTLING).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    let [behind, other] = [1, 2].map(|step| (leader.id + step) % 3);
    with(|it| it.cuts.extend([leader.id, other].map(|id| [(id, behind), (behind, id)]).concat()));
    write_off(primary).await;
    let barriers = (0..1500).map(|_| {
        let leader = Arc::clone(&leader);
        let owner = Owner::Generation(leader.id);
        scheduler::spawn(owner, async move { leader.commit(Command::Barrier).await })
    });
    join_all(barriers).await;
    sleep(SETTLING).await;
    with(|world| world.pace.1 = 0.1);
    with(|world| world.cuts.clear());
    machine::crash(other);
    add_holder(&holders).await;
    sleep(SETTLING).await;
    let node = with(|world| world.machines[&behind].node.clone()).expect("it runs");
    assert!(node.machine.store.image().snapshot.position() > 1000);
    with(|world| _ = world.verdict.get_or_insert(Ok(())));
}

/// With no other fault, a lease does not lapse while one leader after another dies.
pub async fn elections() {
    with(|world| world.pace.1 = 0.0);
    start(any_size()).await;
    let holders = Holders::default();
    keep_asking(&holders);
    let holder = add_holder(&holders).await;
    for _ in 0..3 {
        sleep(SETTLING).await;
        let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
        machine::crash(leader);
        let end = now() + SETTLING;
        while now() < end {
            if holder.borrow().leased_until <= now() {
                with(|world| world.broken("the lease lapsed".into()));
            }
            sleep(HEARTBEAT / 10).await;
        }
        machine::start(leader);
    }
    with(|world| _ = world.verdict.get_or_insert(Ok(())));
}

/// A primary is written off, and then reaches coordinators that all run on disks from before that,
/// as those of a copy of the cluster do.
pub async fn old_copy() {
    with(|world| (world.pace.1, world.may_part) = (0.0, true));
    start(any_size()).await;
    let holders = Holders::default();
    keep_asking(&holders);
    let holder = add_holder(&holders).await;
    sleep(SETTLING).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    let seen = leader.machine.ledger.borrow().mark();
    (holder.borrow_mut().seen, holder.borrow_mut().leased_until) = (Some(seen), Time::ZERO);
    await_lease(&holder).await;
    let disks = with(|it| Vec::from_iter(it.machines.values().map(|it| it.disk.clone())));
    let primary = holder.borrow().primary;
    write_off(primary).await;
    sleep(SETTLING).await;
    for (id, disk) in (0..).zip(&disks) {
        machine::crash(id);
        with(|world| world.machine(id).disk.clone_from(disk));
    }
    (0..disks.len() as u32).for_each(machine::start);
    operators::create_volume().await;
    sleep(SETTLING).await;
    with(|world| _ = world.verdict.get_or_insert(Ok(())));
}

/// A frozen coordinator is replaced, and the replacement helps to end a term while one peer is cut
/// off. Then the old process wakes and reaches no coordinator, but the deposed primary reaches it.
pub async fn replaced_giver() {
    wake_replaced_giver(false).await;
}

/// The same, but the others have all restarted at once, so nobody remembers the old process.
pub async fn forgotten_giver() {
    wake_replaced_giver(true).await;
}

async fn wake_replaced_giver(all_restart: bool) {
    with(|world| (world.pace.1, world.may_part) = (0.0, true));
    start(3).await;
    let holders = Holders::default();
    keep_asking(&holders);
    let primary = add_holder(&holders).await.borrow().primary;
    sleep(SETTLING).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    let ([old, behind], replacement) = ([1, 2].map(|step| (leader + step) % 3), 3);
    let isolate = |id| {
        with(|it| it.cuts.extend((0..=replacement).flat_map(|other| [(id, other), (other, id)])));
    };
    with(|world| {
        world.machine(old).frozen = true;
        let file = world.machines[&old].file.clone();
        world.machines.insert(replacement, Machine { plays: Some(old), ..Machine::new(file) });
        world.routes.extend([leader, behind].map(|from| ((from, old), replacement)));
    });
    isolate(old);
    [leader, behind].into_iter().filter(|_| all_restart).for_each(machine::crash);
    [leader, behind, replacement].into_iter().for_each(machine::start);
    sleep(SETTLING * 3).await;
    isolate(behind);
    write_off(primary).await;
    sleep(SETTLING).await;
    with(|world| world.machine(old).frozen = false);
    sleep(SETTLING).await;
    with(|world| _ = world.verdict.get_or_insert(Ok(())));
}
