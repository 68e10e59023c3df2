use std::collections::BTreeSet;

use onecopy_protocol::settings::Gathering;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::map::{ClusterMap, MapUpdate, ServerInfo, Servers, Standing};
use onecopy_wire::notes::{Giver, Note, Promise, ShardNote};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Incarnation, Member, ServerId, ShardId, Term, Time};

use super::*;
use crate::MapState;

const SHARD: ShardId = ShardId(0);

/// The two servers lead in turn.
fn primary_of(term: u64) -> Member {
    Member { server: ServerId(term as u32 % 2), incarnation: Incarnation(1) }
}

fn note(term: u64, position: u64, asked: u64) -> Note {
    let shards =
        vec![ShardNote { shard: SHARD, term: Term(term), position: Some(Version(position)) }];
    Note { author: primary_of(term), epoch: Epoch::default(), asked: Time(asked), shards }
}

/// Three coordinators, and the term in each one's map.
struct Set([(u64, Witness); 3]);

impl Set {
    fn in_terms(terms: [u64; 3]) -> Self {
        Self(terms.map(|term| (term, Witness::default())))
    }

    fn take(&mut self, id: u32, note: &Note) -> Option<Taken> {
        let (term, witness) = &mut self.0[id as usize];
        let unformed = ShardEntry::unformed(SHARD, [0, 1].map(ServerId));
        let entry = ShardEntry { term: Term(*term), primary: Some(primary_of(*term)), ..unformed };
        let state = &MapState::new(ClusterMap { shards: vec![entry], ..ClusterMap::default() });
        let (history, epoch, unapplied) = (HistoryId(0), Some(note.epoch), Unapplied::default());
        let arrival =
            Arrival { sender: note.author.server, seen: MapMark::default(), note: note.clone() };
        witness.take(&View { history, epoch, state, unapplied }, &arrival)
    }

    fn promise(&self, id: u32, taken: Taken) -> Promise {
        let giver = Giver { id, run: id.into(), generation: 0, voters: 3, fellows: vec![0, 1, 2] };
        self.0[id as usize].1.promise(taken, giver)
    }

    fn try_answer(&mut self, id: u32, note: &Note) -> Option<Promise> {
        let (taken, witness) = (self.take(id, note)?, &mut self.0[id as usize].1);
        witness.begin_flush(|_| true).into_iter().for_each(|it| witness.finish_flush(it));
        Some(self.promise(id, taken))
    }

    fn answer(&mut self, id: u32, note: &Note) -> Promise {
        self.try_answer(id, note).expect("the term stands")
    }

    /// The answer, if these make a majority that takes the note's position.
    fn witness(&mut self, tally: &mut Tally, ids: &[u32], note: &Note) -> Option<u64> {
        let count = |&id: &u32| {
            let promise = self.try_answer(id, note)?;
            let part = promise.shards.first()?;
            let Witnessed { position, highest } = tally.count(note.asked, &promise, part)?;
            position.and(Some(highest))
        };
        ids.iter().filter_map(count).max().map(|highest| highest.0)
    }

    fn ask(&mut self, ids: &[u32], note: &Note) -> Option<u64> {
        self.witness(&mut Tally::default(), ids, note)
    }
}

fn needs(guard: Guard, is_safe: impl Fn() -> bool) {
    assert!(is_safe());
    assert!(!guard.without(is_safe), "no check missed the guard");
}

/// Whether the old primary commits nothing past the floor that the new one has been given.
fn is_fenced(mut set: Set, new_asks: &[u32], old_asks: &[u32]) -> bool {
    let floor = set.ask(new_asks, &note(2, 0, 1));
    let committed = set.ask(old_asks, &note(1, 7, 1));
    floor.is_none() || committed <= floor
}

#[test]
fn a_term_that_has_ended_finds_no_witness() {
    needs(Guard::EndedTermIsRefused, || is_fenced(Set::in_terms([2, 2, 1]), &[0, 1], &[1, 2]));
}

/// The second has lost its disk, and has yet to hear of the term again.
#[test]
fn one_that_does_not_know_of_a_term_gives_it_no_floor() {
    needs(Guard::GiverKnowsPrimary, || is_fenced(Set::in_terms([2, 1, 1]), &[0, 1], &[1, 2]));
}

#[test]
fn a_mirror_raises_no_position_in_any_term() {
    for term in [2, 3] {
        needs(Guard::GiverKnowsPrimary, || {
            let mut set = Set::in_terms([2; 3]);
            set.ask(&[0, 1], &Note { author: primary_of(1), ..note(term, 99, 1) });
            set.ask(&[0, 1], &note(2, 7, 1)) == Some(7)
        });
    }
}

#[test]
fn a_new_primary_hears_of_a_write_that_only_one_of_its_majority_has() {
    needs(Guard::HighestAnswerCounts, || {
        let mut set = Set::in_terms([1; 3]);
        assert_eq!(set.ask(&[0, 1], &note(1, 7, 1)), Some(7));
        set.0.iter_mut().for_each(|(term, _)| *term = 2);
        set.ask(&[1, 2], &note(2, 0, 1)) == Some(7)
    });
}

#[test]
fn answers_to_two_notes_make_no_witness() {
    needs(Guard::MajorityOfOneNote, || {
        let (mut set, mut tally) = (Set::in_terms([1; 3]), Tally::default());
        assert_eq!(set.witness(&mut tally, &[0], &note(1, 7, 1)), None);
        set.witness(&mut tally, &[1], &note(1, 8, 2)).is_none()
    });
}

#[test]
fn a_heartbeat_that_overtakes_a_note_leaves_it_open() {
    let (mut set, mut tally) = (Set::in_terms([1; 3]), Tally::default());
    assert_eq!(set.witness(&mut tally, &[0], &note(1, 8, 1)), None);
    assert_eq!(set.witness(&mut tally, &[1, 2], &note(1, 7, 2)), Some(7));
    assert_eq!(set.witness(&mut tally, &[1], &note(1, 8, 1)), Some(8));
}

#[test]
fn a_note_is_witnessed_as_far_as_a_majority_has_flushed_it() {
    let (mut set, mut tally) = (Set::in_terms([1; 3]), Tally::default());
    let witnessed = [(0, 9), (1, 5), (2, 7)].map(|(id, flushed)| {
        set.answer(id, &note(1, flushed, 0));
        let taken = set.take(id, &note(1, 9, 1))?;
        let promise = set.promise(id, taken);
        Some(tally.count(Time(1), &promise, &promise.shards[0])?.position?.0)
    });
    assert_eq!(witnessed, [None, Some(5), Some(7)]);
}

#[test]
fn a_flush_covers_neither_a_later_note_nor_a_later_history() {
    let mut set = Set::in_terms([1; 3]);
    let first = set.take(0, &note(1, 7, 1)).unwrap();
    let flush = set.0[0].1.begin_flush(|_| true).unwrap();
    let (second, witness) = (set.take(0, &note(1, 8, 2)).unwrap(), &mut set.0[0].1);
    assert!(!witness.has_flushed(&first));
    witness.finish_flush(flush);
    assert!(witness.has_flushed(&first) && !witness.has_flushed(&second));
    let flush = witness.begin_flush(|_| true).unwrap();
    witness.enter(HistoryId(1));
    witness.enter(HistoryId(0));
    witness.finish_flush(flush);
    assert!(!witness.has_flushed(&first) && witness.begin_flush(|_| true).unwrap().is_whole);
}

/// By then a loss may have been accepted, and its heir may serve without the write.
#[test]
fn answers_that_take_a_lease_to_arrive_make_no_witness() {
    needs(Guard::WitnessWithinLease, || {
        let (mut set, mut tally) = (Set::in_terms([1; 3]), Tally::default());
        let answers = [0, 1].map(|id| set.answer(id, &note(1, 7, 1)));
        answers.iter().all(|it| tally.count(Time(1) + LEASE, it, &it.shards[0]).is_none())
    });
}

/// A server and three coordinators whose best round trip is 1 ms. Its times are in milliseconds.
struct Paced(Set, Outbox);

fn ms(time: u64) -> u64 {
    time * 1_000_000
}

fn ids(batch: &Batch) -> Vec<u32> {
    batch.to.iter().map(|it| it.coordinator).collect()
}

impl Paced {
    fn new() -> Self {
        let mut paced = Self(Set::in_terms([1; 3]), Outbox::default());
        paced.lease(100, &[1, 1, 1]);
        paced
    }

    /// Who is asked. The first few answer, after these round `trips`.
    fn lease(&mut self, now: u64, trips: &[u64]) -> Vec<u32> {
        let Some(batch) = self.1.pass_lease(note(1, 0, ms(now)), 0..3) else { return Vec::new() };
        let (mut to, notes) = (ids(&batch), batch.notes);
        for (id, trip) in (0..).zip(trips).filter(|(id, _)| to.contains(id)) {
            self.1.note_answer(
                Time(ms(now + trip)),
                (Way::Direct, NoteKind::Lease),
                &self.0.answer(id, &notes[0]),
            );
        }
        to.sort_unstable();
        to
    }

    fn write(&mut self, now: u64) -> Option<Batch> {
        self.1.add(note(1, now, ms(now)));
        self.1.take_due(Time(ms(now)), 0..3)
    }
}

#[test]
fn notes_gather_behind_an_unanswered_one_and_keep_the_earliest_time() {
    let Paced(mut set, mut outbox) = Paced::new();
    let due = |outbox: &mut Outbox, now| Some(outbox.take_due(Time(now), 0..3)?.notes);
    outbox.add(note(1, 7, 1));
    let first = due(&mut outbox, 1).expect("nothing holds the first").remove(0);
    [note(1, 8, 3), note(1, 9, 2)].into_iter().for_each(|it| outbox.add(it));
    outbox.note_answer(Time(4), (Way::Direct, NoteKind::Write), &set.answer(0, &first));
    assert!(due(&mut outbox, 4).is_none());
    outbox.note_answer(Time(5), (Way::Direct, NoteKind::Write), &set.answer(2, &first));
    assert_eq!(due(&mut outbox, 5).expect("a majority has answered"), [note(1, 9, 2)]);
    outbox.add(note(1, 10, 6));
    assert!(due(&mut outbox, 6).is_some(), "that answer has made room for a second");
    outbox.add(note(1, 11, 6));
    assert!(due(&mut outbox, 6).is_none() && due(&mut outbox, ms(6)).is_some());
}

#[test]
fn a_partners_notes_wait_with_the_servers_own_and_a_long_one_is_cut() {
    let mut paced = Paced::new();
    paced.write(200).expect("nothing holds the first");
    let part = |id| ShardNote { shard: ShardId(id), term: Term(2), position: None };
    paced.1.add(Note { shards: (0..1100).map(part).collect(), ..note(2, 0, 1) });
    assert_eq!(paced.write(201), None);
    let lengths = paced.write(205).unwrap().notes.into_iter().map(|it| it.shards.len());
    assert_eq!(Vec::from_iter(lengths), [512, 1, 512, 76]);
}

#[test]
fn behind_a_queue_one_note_of_each_kind_is_under_way() {
    needs(Guard::QueueHoldsNotes, || {
        let mut paced = Paced::new();
        paced.lease(150, &[250, 250, 250]);
        paced.lease(200, &[300, 300, 300]);
        let asks = Vec::from_iter((5..=13).filter(|at| !paced.lease(at * 100, &[]).is_empty()));
        let writes = Vec::from_iter((500..=1300).filter(|&at| paced.write(at).is_some()));
        asks == [5, 9, 13] && writes == [500, 900, 1300]
    });
}

#[test]
fn an_unanswered_note_is_repeated_ever_more_seldom_and_not_behind_a_queue() {
    let repeats = |paced: &mut Paced| {
        let first = paced.write(1000).unwrap().notes.remove(0);
        paced.1.note_answer(
            Time(ms(1001)),
            (Way::Direct, NoteKind::Write),
            &paced.0.answer(1, &first),
        );
        let due = |at| Some((at, ids(&paced.1.take_due(Time(ms(at)), 0..3)?)));
        Vec::from_iter((1001..4000).filter_map(due))
    };
    let [mut calm, mut queued] = [Paced::new(), Paced::new()];
    calm.lease(200, &[1, 1, 1]);
    assert_eq!(repeats(&mut calm), [1027, 1081, 1189, 1405].map(|at| (at, vec![0, 2])));
    queued.lease(150, &[250, 250, 250]);
    queued.lease(200, &[300, 300, 300]);
    assert_eq!(repeats(&mut queued), []);
}

#[test]
fn a_way_that_has_grown_longer_holds_nothing_back() {
    let mut paced = Paced::new();
    paced.lease(200, &[1, 800, 800]);
    paced.lease(1000, &[1, 810, 810]);
    assert!((19..30).all(|at| paced.lease(at * 100, &[]) == [0, 1, 2]));
    assert!((3000..3100).step_by(5).all(|at| paced.write(at).is_some()));
}

#[test]
fn a_late_coordinator_gets_one_note_at_a_time_until_the_majority_needs_it() {
    let mut paced = Paced::new();
    paced.lease(150, &[1, 1, 250]);
    paced.lease(200, &[1, 1, 300]);
    assert_eq!([500, 600].map(|at| paced.lease(at, &[1, 1]).len()), [3, 2]);
    assert_eq!([700, 705].map(|at| paced.write(at).unwrap().to.len()), [3, 2]);
    // The second has died, and the third answers.
    paced.lease(700, &[1]);
    assert_eq!(paced.lease(1750, &[1]), [0, 1, 2]);
    paced.1.note_answer(
        Time(ms(1950)),
        (Way::Direct, NoteKind::Lease),
        &paced.0.answer(2, &note(1, 0, ms(1750))),
    );
    assert!([2000, 2400].iter().all(|&at| ids(&paced.write(at).unwrap()).contains(&2)));
}

fn groups_of(me: u32, servers: u32, absent: &[u32]) -> Groups {
    let info = |id| ServerInfo {
        domain: Some(format!("rack{}", id % 2)),
        standing: Standing::absent_if(absent.contains(&id)),
        ..ServerInfo::default()
    };
    let by_id = (0..servers).map(|id| (ServerId(id), info(id))).collect();
    let pair =
        |other| ShardEntry::unformed(ShardId(other), [me, (me + other) % servers].map(ServerId));
    let mut groups = Groups::new(ServerId(me), Gathering::default());
    groups.learn(&MapUpdate {
        shards: (1..=3).map(pair).collect(),
        servers: Some(Servers { revision: 0, by_id }),
        version: Some(ClusterVersion::NEWEST),
        ..MapUpdate::default()
    });
    groups
}

fn through(id: u32) -> Way {
    Way::Through(ServerId(id))
}

#[test]
fn groups_are_cut_by_domain_and_an_absent_gatherer_moves_nobody() {
    assert_eq!([40, 41, 750].map(|it| groups_of(0, it, &[]).count()), [0, 2, 24]);
    assert_eq!(groups_of(9, 36, &[]).ways(), [Way::Direct, through(10), through(11), through(12)]);
    assert_eq!(groups_of(9, 64, &[]).ways()[..3], [through(1), through(63), Way::Direct]);
    assert_eq!(groups_of(9, 64, &[0, 1]).ways()[..2], [through(3), through(63)]);
}

/// The ways of a request to each coordinator, as these answer on the ways of which `works` holds.
fn ask(paced: &mut Paced, now: u64, works: impl Fn(Target) -> bool) -> Vec<Target> {
    paced.1.review_ways(Time(ms(now)));
    let Batch { notes, to } = paced.1.pass_lease(note(1, 0, ms(now)), 0..3).unwrap();
    for &Target { coordinator, way, kind } in to.iter().filter(|&&it| works(it)) {
        let promise = paced.0.answer(coordinator, &notes[0]);
        paced.1.note_answer(Time(ms(now + 1)), (way, kind), &promise);
    }
    to
}

#[test]
fn a_server_adds_a_way_for_the_silent_coordinators_and_returns_to_the_first_that_works() {
    let mut paced = Paced::new();
    paced.1.set_ways(Time(ms(150)), groups_of(9, 64, &[]).ways());
    let counts = |paced: &mut Paced, times: std::ops::Range<u64>, works: fn(Target) -> bool| {
        Vec::from_iter(times.map(|at| ask(paced, at * 100, works).len()))
    };
    // The direct way serves on until the gatherer has answered. A new way's first request goes twice,
    // so that its positions are flushed.
    assert_eq!(counts(&mut paced, 2..5, |_| true), [12, 3, 3]);
    let but_first = |it: Target| it.coordinator == 0 || it.way == Way::Direct;
    assert_eq!(counts(&mut paced, 5..14, but_first), [3, 3, 7, 5, 5, 9, 7, 7, 7]);
    assert_eq!(counts(&mut paced, 14..17, |_| true), [7, 3, 3]);
}

/// It is silent for half of each second, as a lossy link is.
#[test]
fn a_gatherer_that_keeps_stalling_is_not_relied_on_alone() {
    let mut paced = Paced::new();
    paced.1.set_ways(Time(ms(150)), groups_of(9, 64, &[]).ways());
    for at in 2..60 {
        ask(&mut paced, at * 100, |it| it.way != through(1) || at % 10 >= 5);
    }
    let ways = BTreeSet::from_iter(paced.write(5950).unwrap().to.iter().map(|it| it.way));
    assert!(ways.contains(&through(63)), "a write's note takes only {ways:?}");
}

/// Asks for a lease every 100 ms. An answer takes the `trip` of its time and target, or never comes.
fn ask_until(paced: &mut Paced, end: u64, trip: impl Fn(u64, Target) -> Option<u64>) -> usize {
    let (mut answers, mut sent) = (Vec::new(), 0);
    for now in 200..end {
        if now % 100 == 0 {
            paced.1.review_ways(Time(ms(now)));
            let asked = note(1, 0, ms(now));
            for to in paced.1.pass_lease(asked.clone(), 0..3).into_iter().flat_map(|it| it.to) {
                let answer = paced.0.answer(to.coordinator, &asked);
                answers.extend(trip(now, to).map(|trip| (now + trip, to, answer)));
                sent += usize::from(to.way != through(1));
            }
        }
        for (_, to, answer) in answers.extract_if(.., |it| it.0 == now) {
            paced.1.note_answer(Time(ms(now)), (to.way, to.kind), &answer);
        }
    }
    sent
}

fn gathered() -> Paced {
    let mut paced = Paced::new();
    paced.1.set_ways(Time(ms(150)), groups_of(9, 64, &[]).ways());
    paced
}

fn ways_of_a_write(paced: &mut Paced, now: u64) -> Vec<Way> {
    let ways = BTreeSet::from_iter(paced.write(now).unwrap().to.iter().map(|it| it.way));
    Vec::from_iter(ways)
}

#[test]
fn a_gatherer_that_becomes_distant_is_left_until_it_is_near_again() {
    let ways_at = |end, trip: &dyn Fn(u64) -> u64| {
        let mut paced = gathered();
        ask_until(&mut paced, end, |now, to| {
            Some(if to.way == through(1) { trip(now) } else { 1 })
        });
        ways_of_a_write(&mut paced, end)
    };
    for far in [200, 400, 600, 840] {
        let growing = |now: u64| 1 + far * now.min(10_000) / 10_000;
        let sudden = |now| if (8000..30_000).contains(&now) { far } else { 1 };
        for end in [11_000, 14_050, 29_000] {
            assert_eq!(ways_at(end, &growing), [through(63)], "growing to {far} ms, at {end}");
            assert_eq!(ways_at(end, &sudden), [through(63)], "{far} ms at once, at {end}");
        }
        assert_eq!(ways_at(37_000, &sudden), [through(1)]);
    }
}

#[test]
fn late_coordinators_cost_a_gatherer_nothing_and_get_few_probes() {
    let mut paced = gathered();
    let trip = |now: u64, to: Target| {
        Some(1 + now.min(9000) / 30 / (1 + u64::from(to.way == Way::Direct)))
    };
    let by_other_ways = ask_until(&mut paced, 30_000, trip);
    assert_eq!(ways_of_a_write(&mut paced, 30_000), [through(1)]);
    assert!(by_other_ways < 40, "{by_other_ways}");
}

/// The first coordinator flushes nothing, and the second is cut off or not.
#[test]
fn a_coordinator_whose_disk_hangs_makes_no_majority_on_any_way() {
    for (servers, is_cut) in [(36, true), (64, true), (36, false), (64, false)] {
        let (mut paced, ways) = (Paced::new(), groups_of(9, servers, &[]).ways());
        paced.1.set_ways(Time(ms(150)), ways.clone());
        let mut last = Vec::new();
        for now in (200..3000).step_by(100) {
            paced.1.review_ways(Time(ms(now)));
            let asked = note(1, 7, ms(now));
            last = paced.1.pass_lease(asked.clone(), 0..3).unwrap().to;
            for &Target { coordinator, way, kind } in &last {
                let answer = match (coordinator, kind) {
                    (0, NoteKind::Lease) => {
                        paced.0.take(0, &asked).map(|it| paced.0.promise(0, it))
                    }
                    (0, NoteKind::Write) => None,
                    (1, _) if is_cut && way == ways[0] => None,
                    _ => Some(paced.0.answer(coordinator, &asked)),
                };
                answer.inspect(|it| paced.1.note_answer(Time(ms(now + 1)), (way, kind), it));
            }
        }
        let later = last.iter().filter(|it| it.way != ways[0]).map(|it| (it.coordinator, it.way));
        assert_eq!(Vec::from_iter(later), Vec::from_iter(is_cut.then_some((1, ways[1]))));
    }
}

#[test]
fn while_nobody_answers_it_tries_two_partners_at_a_time_and_rests_between() {
    let (mut paced, mut tried) = (Paced::new(), BTreeSet::new());
    let mut rests = 0;
    paced.1.set_ways(Time(ms(150)), groups_of(9, 36, &[]).ways());
    for at in 2..40 {
        let ways =
            BTreeSet::from_iter(ask(&mut paced, at * 100, |_| false).iter().map(|it| it.way));
        assert!(ways.len() <= 3 && ways.contains(&Way::Direct));
        rests += usize::from(ways.len() == 1);
        tried.extend(ways);
    }
    assert!(tried.len() == 4 && rests > 20, "{tried:?}, {rests}");
}

#[test]
fn the_gatherers_of_any_cluster_send_a_coordinator_three_thousand_bundles_a_second_at_most() {
    let in_a_second = |groups: usize, kind| {
        let mut bundler = Bundler::default();
        let sent = (1..=100_000).map(|step| Time(step * 10_000)).filter(|&now| {
            bundler.note_answer(Time(now.0 - 1));
            bundler.add((), kind);
            now >= bundler.deadline(groups) && !bundler.take(now).is_empty()
        });
        sent.count() * groups
    };
    assert!(
        [2, 24, 300].iter().all(|&it| (2900..=3000).contains(&in_a_second(it, NoteKind::Write)))
    );
    assert_eq!(in_a_second(24, NoteKind::Lease), 24 * 40);
}

#[test]
fn a_third_bundle_waits_for_the_answer_to_the_first() {
    let mut bundler = Bundler::default();
    for at in [1000, 1010] {
        bundler.add((), NoteKind::Write);
        assert!(bundler.deadline(2) <= Time(ms(at)));
        bundler.take(Time(ms(at)));
    }
    bundler.add((), NoteKind::Write);
    assert_eq!(bundler.deadline(2), Time(ms(1410)));
    bundler.note_answer(Time(ms(1000)));
    assert!(bundler.deadline(2) < Time(ms(1011)));
}

/// How many notes leave at once, after some that a majority has answered in these `trips`, in µs.
fn window_after(paced: &mut Paced, trips: impl IntoIterator<Item = u64>) -> usize {
    let mut now = ms(200);
    for trip in trips {
        paced.1.add(note(1, now, now));
        let sent = paced.1.take_due(Time(now), 0..3).expect("the last is answered").notes.remove(0);
        now += trip * 1000;
        for id in 0..2 {
            let promise = paced.0.answer(id, &sent);
            paced.1.note_answer(Time(now), (Way::Direct, NoteKind::Write), &promise);
        }
    }
    let leaves = |&at: &u64| {
        paced.1.add(note(1, at, at));
        paced.1.take_due(Time(at), 0..3).is_some()
    };
    (now..now + 100).take_while(leaves).count()
}

#[test]
fn the_window_widens_while_answers_are_prompt_and_narrows_when_they_are_late() {
    let after = |trips: &[u64]| window_after(&mut Paced::new(), trips.iter().copied());
    assert_eq!([after(&[]), after(&[600, 1100]), after(&[600; 20])], [1, 3, 8]);
    assert_eq!(after(&[[600; 20].as_slice(), &[4000; 3]].concat()), 1);
    // The first needed no flush.
    assert_eq!(after(&[[50].as_slice(), &[600; 100]].concat()), 8);
}

#[test]
fn there_is_none_behind_a_queue_or_a_gatherer() {
    let [mut queued, mut gathered] = [Paced::new(), Paced::new()];
    queued.lease(150, &[20, 20, 20]);
    queued.lease(170, &[30, 30, 30]);
    gathered.1.set_ways(Time(ms(150)), groups_of(9, 64, &[]).ways());
    assert_eq!([queued, gathered].map(|mut it| window_after(&mut it, [600; 20])), [1, 1]);
}

#[test]
fn flushes_end_in_any_order_and_none_begins_beside_a_whole_one() {
    let mut set = Set::in_terms([1; 3]);
    let begin = |set: &mut Set, position| {
        let taken = set.take(0, &note(1, position, position)).unwrap();
        assert!(set.0[0].1.may_flush_beside(|_| true) && !set.0[0].1.may_flush_beside(|_| false));
        (taken, set.0[0].1.begin_flush(|_| true).unwrap())
    };
    let [(_, first), (covered, second), (last, third)] = [7, 8, 9].map(|it| begin(&mut set, it));
    let witness = &mut set.0[0].1;
    [second, first].into_iter().for_each(|it| witness.finish_flush(it));
    assert!(witness.has_flushed(&covered) && !witness.has_flushed(&last));
    witness.finish_flush(third);
    witness.flush_all_next();
    let whole = witness.begin_flush(|_| true).unwrap();
    set.take(0, &note(1, 10, 10));
    assert!(!set.0[0].1.may_flush_beside(|_| true));
    set.0[0].1.finish_flush(whole);
    assert!(set.0[0].1.may_flush_beside(|_| true));
}

#[test]
fn a_flush_that_has_outgrown_its_room_since_it_was_let_begin_waits_and_loses_nothing() {
    let mut set = Set::in_terms([1; 3]);
    set.take(0, &note(1, 7, 7));
    let first = set.0[0].1.begin_flush(|_| true).unwrap();
    set.take(0, &note(1, 8, 8));
    assert!(set.0[0].1.may_flush_beside(|_| true));
    let late = set.take(0, &note(1, 9, 9)).unwrap();
    let witness = &mut set.0[0].1;
    assert!(witness.begin_flush(|_| false).is_none());
    witness.finish_flush(first);
    let whole = witness.begin_flush(|_| false).unwrap();
    assert!(whole.is_whole && !witness.has_flushed(&late));
    witness.finish_flush(whole);
    assert!(witness.has_flushed(&late));
}
