use onecopy_protocol::timing::LEASE;
use onecopy_wire::history::Epoch;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::notes::{Giver, Note, Promise, ShardNote};
use onecopy_wire::{Incarnation, Member, ServerId, ShardId, Term, Time};

use super::*;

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
struct Set([(u64, Positions); 3]);

impl Set {
    fn in_terms(terms: [u64; 3]) -> Self {
        Self(terms.map(|term| (term, Positions::default())))
    }

    fn answer(&mut self, id: u32, note: &Note) -> Promise {
        let (term, positions) = &mut self.0[id as usize];
        let unformed = ShardEntry::unformed(SHARD, [0, 1].map(ServerId));
        let entry = ShardEntry { term: Term(*term), primary: Some(primary_of(*term)), ..unformed };
        let map = ClusterMap { shards: vec![entry], ..ClusterMap::default() };
        let shards = positions.take((note.author.server, note), &map, |_| false);
        let giver = Giver { id, run: id.into(), generation: 0, voters: 3, fellows: vec![0, 1, 2] };
        Promise { giver, author: note.author, asked: note.asked, shards }
    }

    /// The answer, if these make a majority that takes the note's position.
    fn witness(&mut self, tally: &mut Tally, ids: &[u32], note: &Note) -> Option<u64> {
        let count = |&id: &u32| {
            let promise = self.answer(id, note);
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
        let (mut promise, mut disk) = (set.answer(id, &note(1, 9, 1)), Positions::default());
        disk.raise(SHARD, Version(flushed));
        disk.limit(&mut promise.shards);
        Some(tally.count(Time(1), &promise, &promise.shards[0])?.position?.0)
    });
    assert_eq!(witnessed, [None, Some(5), Some(7)]);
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

#[test]
fn notes_gather_behind_an_unanswered_one_and_keep_the_earliest_time() {
    let (mut set, mut outbox) = (Set::in_terms([1; 3]), Outbox::default());
    assert!(outbox.add(note(1, 7, 1)).is_none());
    let first = outbox.take_due(Time(1)).expect("nothing holds the first");
    assert!([note(1, 8, 3), note(1, 9, 2)].into_iter().all(|it| outbox.add(it).is_none()));
    outbox.note_answer(&set.answer(0, &first));
    assert!(outbox.take_due(Time(4)).is_none());
    outbox.note_answer(&set.answer(2, &first));
    assert_eq!(outbox.take_due(Time(5)).expect("a majority has answered"), note(1, 9, 2));
    outbox.add(note(1, 10, 6));
    assert!(outbox.take_due(Time(6)).is_none() && outbox.take_due(Time(6_000_000)).is_some());
}
