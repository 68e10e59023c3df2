//! A minority that is half dead: it answers small or late requests, or only on old connections.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_cluster::VoterSet;
use onecopy_cluster::messages::Call;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{sleep, timeout};

use super::histories::{SETTLING, pass, prove_whole};
use super::machine::{self, Defect, Machine};
use super::minority::within;
use super::restarts::{await_vote, calm, cut, expect};
use super::scheduler::{self, Owner};
use super::world::with;
use super::{always, any_size, faults, kills, operators, repeat, start};

/// A server's lease needs only voters, and follows the last of them at once.
const RETURN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
enum Sickness {
    Link(Defect),
    HungDisk,
    Distant,
}

impl Sickness {
    const ALL: [Self; 5] = [
        Self::Link(Defect::DropsLarge),
        Self::Link(Defect::ClosedPort),
        Self::Link(Defect::TakesNoDial),
        Self::HungDisk,
        Self::Distant,
    ];

    fn any() -> Self {
        with(|world| *Self::ALL.choose(&mut world.rng).unwrap())
    }

    fn befall(self, id: u32) {
        with(|world| {
            world.note(format!("FAULT {self:?} of {id}"));
            match self {
                Self::Link(defect) => world.machine(id).defect = Some(defect),
                Self::HungDisk => world.machine(id).slow = Duration::from_secs(1000),
                Self::Distant => world.machine(id).distance = Duration::from_millis(600),
            }
        });
    }
}

fn leader() -> u32 {
    with(|world| world.leader()).expect("a calm cluster has a leader").id
}

fn is_led_by_another_than(id: u32) -> bool {
    let reigns = |it: &Machine| it.node.as_ref().is_some_and(|it| it.reign.borrow().is_some());
    with(|world| world.machines.iter().any(|(&other, it)| other != id && reigns(it)))
}

/// As many followers are sick as may be, and a sound coordinator is killed or stopped, and started.
async fn restart() {
    kills::kill(1.0);
    let mut ids = calm(any_size()).await;
    let (leader, sickness) = (leader(), Sickness::any());
    ids.sort_by_key(|&id| id == leader);
    let (sick, sound) = ids.split_at(ids.len() / 2);
    sick.iter().for_each(|&id| sickness.befall(id));
    sleep(SETTLING).await;
    let (id, is_kill) = with(|it| (*sound.choose(&mut it.rng).unwrap(), it.rng.random_bool(0.5)));
    if is_kill {
        machine::crash(id)
    } else {
        machine::stop(id).await
    }
    machine::start(id);
    let failure = format!("slow: {id} waits beside {sickness:?}; it was killed: {is_kill}");
    expect(timeout(RETURN, await_vote(id)).await.is_ok(), &failure);
    pass();
}

/// The leader keeps the lead meanwhile, as the distant one would do no better.
async fn restart_beside_a_distant_one() {
    kills::kill(1.0);
    let mut ids = calm(3).await;
    let leader = leader();
    ids.sort_by_key(|&id| id == leader);
    Sickness::Distant.befall(ids[0]);
    sleep(2 * SETTLING).await;
    machine::crash(ids[1]);
    machine::start(ids[1]);
    expect(timeout(RETURN, operators::create_volume()).await.is_ok(), "slow: the lead has moved");
    pass();
}

/// The only voter has lost its majority, and so asks the killed one's address time after time.
async fn late_restart() {
    kills::kill(1.0);
    let ids = calm(3).await;
    machine::crash(ids[0]);
    for _ in 0..8 {
        prove_whole().await;
        machine::crash(ids[1]);
        sleep(SETTLING / 2 + with(|world| world.any_span(SETTLING))).await;
        machine::start(ids[1]);
        expect(timeout(RETURN, await_vote(ids[1])).await.is_ok(), "slow: it cannot resume");
    }
    pass();
}

/// A newcomer takes one follower's place, and another's link drops what is large.
async fn change() {
    let mut ids = calm(3).await;
    let leader = leader();
    ids.sort_by_key(|&id| id == leader);
    ids[0] = 3;
    let file = with(|world| world.file_of(&BTreeSet::from_iter(ids.iter().copied())));
    with(|world| world.machines.insert(3, Machine::new(file.clone())));
    machine::start(3);
    Sickness::Link(Defect::DropsLarge).befall(ids[1]);
    sleep(SETTLING).await;
    let change = Call::ChangeVoters(VoterSet { generation: 1, members: file.coordinators });
    scheduler::spawn(Owner::Harness, operators::call(change));
    within(2 * SETTLING, "the set stays", || with(|world| world.sets.len()) > 1).await;
    let votes = |id| with(|world| world.machines[&id].phase) == Some((1, true));
    within(RETURN / 2, "the new set waits for the sick one", || votes(leader) && votes(3)).await;
    pass();
}

/// It does not get the lead back when its heir dies.
async fn closed_leader() {
    let ids = calm(any_size()).await;
    let closed = leader();
    let defect = with(|it| *[Defect::ClosedPort, Defect::TakesNoDial].choose(&mut it.rng).unwrap());
    Sickness::Link(defect).befall(closed);
    let has_heir = || is_led_by_another_than(closed);
    within(Duration::from_secs(5), "one that nobody can dial leads", has_heir).await;
    sleep(2 * SETTLING).await;
    if ids.len() > 3 && has_heir() {
        let nodes =
            with(|it| Vec::from_iter(it.machines.values().filter_map(|it| it.node.clone())));
        let heir = nodes.iter().find(|it| it.id != closed && it.reign.borrow().is_some());
        machine::crash(heir.expect("one reigns").id);
        within(Duration::from_secs(5), "it has the lead again", has_heir).await;
    }
    pass();
}

/// No other could lead better, so it stays.
async fn all_closed() {
    let ids = calm(any_size()).await;
    let leader = leader();
    sleep(SETTLING).await;
    ids.into_iter().for_each(|id| Sickness::Link(Defect::TakesNoDial).befall(id));
    sleep(5 * SETTLING).await;
    prove_whole().await;
    machine::crash(leader);
    within(2 * SETTLING, "nobody stands", || is_led_by_another_than(leader)).await;
    pass();
}

/// Its link is down for most of each quarter of a second.
async fn blinking_leader() {
    let ids = calm(any_size()).await;
    let blinking = leader();
    with(|world| world.pace.0 = world.pace.0.min(Duration::from_millis(4)));
    repeat(Duration::ZERO, async move || {
        ids.iter().filter(|&&id| id != blinking).for_each(|&id| cut(blinking, id));
        sleep(Duration::from_millis(170)).await;
        with(|world| world.cuts.clear());
        sleep(Duration::from_millis(80)).await;
    });
    within(RETURN, "it keeps the lead", || is_led_by_another_than(blinking)).await;
    pass();
}

/// Any machines are sick by turns, beside a storm of other faults. Only the history is judged.
async fn storm() {
    kills::kill(0.9);
    let size = any_size();
    start(size).await;
    repeat(Duration::from_secs(1), operators::create_volume);
    repeat(Duration::from_secs(2), operators::list_volumes);
    let mut storm = scheduler::spawn(Owner::Harness, faults::storm());
    while storm.try_recv().is_err() {
        let mut ids = Vec::from_iter(0..size);
        with(|world| ids.shuffle(&mut world.rng));
        for &id in &ids[..size as usize / 2] {
            match Sickness::any() {
                Sickness::HungDisk => with(|world| world.machine(id).slow = SETTLING),
                other => other.befall(id),
            }
        }
        sleep(with(|world| world.any_span(SETTLING))).await;
        machine::crash(ids[size as usize - 1]);
        machine::start(ids[size as usize - 1]);
        sleep(SETTLING + with(|world| world.any_span(SETTLING))).await;
        with(|world| {
            let mend = |it: &mut Machine| (it.defect, it.slow, it.distance) = Default::default();
            world.machines.values_mut().for_each(mend);
        });
    }
    with(|world| world.pace.1 = 0.0);
    prove_whole().await;
    pass();
}

#[test]
fn one_that_restarts_beside_a_half_dead_minority_soon_votes() {
    always(restart);
    always(restart_beside_a_distant_one);
}

#[test]
fn one_that_was_killed_resumes_though_the_other_voter_asks_first() {
    always(late_restart);
}

#[test]
fn a_new_set_does_not_wait_for_a_member_whose_link_drops_large_packets() {
    always(change);
}

#[test]
fn a_leader_that_cannot_be_dialled_makes_way_unless_no_other_can_be() {
    always(closed_leader);
    always(all_closed);
}

#[test]
fn a_leader_whose_link_blinks_makes_way() {
    always(blinking_leader);
}

#[test]
fn half_dead_coordinators_in_a_storm_lose_nothing() {
    always(storm);
}
