use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashSet;

use super::*;
use crate::history;
use crate::record::{Value, Via};

fn value(number: u64) -> Value {
    Value { writer: u32::from(number != 0), number: number as u32 }
}

fn event(call: u64, done: u64, outcome: Outcome) -> Event {
    Event { call: Time(call), done: Time(done), block: 0, node: 0, outcome }
}

fn read_as(call: u64, done: u64, number: u64, version: u64) -> Event {
    let (value, version) = (value(number), Version(version));
    event(call, done, Outcome::Read { value, version, via: Via::Storage })
}

fn read(call: u64, done: u64, version: u64) -> Event {
    read_as(call, done, version, version)
}

fn write_if(call: u64, done: u64, version: u64, if_version: Option<u64>) -> Event {
    let (value, if_version) = (value(version), if_version.map(Version));
    event(call, done, Outcome::Written { value, if_version, version: Version(version) })
}

fn write(call: u64, done: u64, version: u64) -> Event {
    write_if(call, done, version, None)
}

fn unknown(call: u64, number: u64) -> Event {
    event(call, call + 1, Outcome::Unknown { value: value(number), if_version: None })
}

fn conflict(call: u64, done: u64, if_version: u64, found: u64) -> Event {
    let (if_version, found) = (Version(if_version), Version(found));
    event(call, done, Outcome::Conflict { value: value(999), if_version, found })
}

fn is_legal_with(events: &[Event], cut_off: &[u32]) -> bool {
    let cut_off: FxHashSet<u32> = cut_off.iter().copied().collect();
    history::chain(events, &cut_off).and_then(|chain| check(&chain)).is_ok()
}

fn is_legal(events: &[Event]) -> bool {
    is_legal_with(events, &[])
}

#[test]
fn good_histories_pass() {
    let good = [
        ("a read during a write sees either", vec![write(0, 9, 1), read(1, 2, 0), read(3, 4, 1)]),
        ("an unknown write never lands", vec![unknown(0, 1), read(5, 6, 0)]),
        ("an unknown write lands late", vec![unknown(0, 1), read(5, 6, 0), read(7, 8, 1)]),
        ("only a conflict sees an unknown write", vec![unknown(0, 1), conflict(5, 6, 0, 1)]),
        ("one of two racers wins", vec![write_if(0, 5, 1, Some(0)), conflict(0, 5, 0, 1)]),
    ];
    for (name, events) in good {
        assert!(is_legal(&events), "{name}");
    }
}

#[test]
fn bad_histories_fail() {
    let failed = event(0, 1, Outcome::WriteFailed { value: value(1) });
    let bad = [
        ("stale read", vec![write(0, 1, 1), write(2, 3, 2), read(4, 5, 1)]),
        ("lost write", vec![write(0, 1, 1), read(2, 3, 0)]),
        ("new, then old", vec![write(0, 9, 1), read(1, 2, 1), read(3, 4, 0)]),
        ("an unknown write flips back", vec![unknown(0, 1), read(5, 6, 1), read(7, 8, 0)]),
        ("read from the future", vec![read(0, 1, 1), write(2, 3, 1)]),
        ("versions fall", vec![write(0, 1, 2), write(2, 3, 1)]),
        ("applied twice", vec![write(0, 1, 1), write(2, 3, 2), read_as(4, 5, 1, 3)]),
        ("old bytes, new version", vec![write(0, 1, 1), write(2, 3, 2), read_as(4, 5, 1, 2)]),
        ("zeros, new version", vec![write(0, 1, 1), read_as(4, 5, 0, 2)]),
        ("both racers win", vec![write_if(0, 5, 1, Some(0)), write_if(0, 5, 2, Some(0))]),
        ("needless conflict", vec![write(0, 1, 1), conflict(2, 3, 1, 1)]),
        ("stale conflict", vec![write(0, 1, 1), write(2, 3, 2), conflict(4, 5, 2, 1)]),
        ("conflict with no write", vec![conflict(2, 3, 0, 1)]),
        ("conflict before its write", vec![conflict(2, 3, 0, 1), unknown(5, 1)]),
        ("a failed write lands", vec![failed, read(2, 3, 1)]),
        ("bytes from nowhere", vec![read(0, 1, 7)]),
        ("torn block", vec![event(0, 1, Outcome::Garbled)]),
    ];
    for (name, events) in bad {
        assert!(!is_legal(&events), "{name}");
    }
}

#[test]
fn a_cut_off_record_explains_a_missing_write_but_no_stale_read() {
    assert!(is_legal_with(&[read(0, 1, 7)], &[1]));
    assert!(!is_legal_with(&[read(0, 1, 7)], &[2]));
    assert!(!is_legal_with(&[read(0, 1, 7), read(2, 3, 0)], &[1]));
}

/// A legal history: operation `n` takes effect at time `10 n`, and stretches up to `slack` each way.
fn legal_history(rng: &mut StdRng, length: u64, slack: u64) -> Vec<Event> {
    let mut version = 0;
    let operation = |index| {
        let moment = slack + 10 * index;
        let (call, done) =
            (moment - rng.random_range(0..slack), moment + rng.random_range(0..slack));
        if rng.random_bool(0.6) {
            return read(call, done, version);
        }
        version += 1;
        write_if(call, done, version, rng.random_bool(0.3).then_some(version - 1))
    };
    (0..length).map(operation).collect()
}

fn uncut(events: &[Event]) -> Vec<Operation<Register>> {
    let step = |event: &Event| match event.outcome {
        Outcome::Read { version, .. } => Step::See(version),
        Outcome::Written { version, if_version, .. } => Step::Write { version, if_version },
        other => unreachable!("{other} is not generated"),
    };
    events.iter().map(|event| operation(event.call, event.done, step(event))).collect()
}

#[test]
fn pieces_give_the_same_answer_as_the_whole() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut illegal = 0;
    for _ in 0..5000 {
        let mut events = legal_history(&mut rng, 30, 40);
        let moved = &mut events[rng.random_range(0..30)];
        moved.call = Time((moved.call.0 + rng.random_range(0..160)).saturating_sub(80));
        moved.done = Time(moved.call.0 + rng.random_range(0..30));
        let expected = porcupine_rs::check_operations(&uncut(&events));
        assert_eq!(is_legal(&events), expected, "{events:#?}");
        illegal += u32::from(!expected);
    }
    assert!((500..4500).contains(&illegal), "both answers must be common, not {illegal} of 5000");
}

#[test]
fn one_stale_read_is_found_among_a_million_that_overlap() {
    let mut events = legal_history(&mut StdRng::seed_from_u64(2), 1_000_000, 2000);
    assert!(is_legal(&events));
    events.push(read(9_000_000, 9_000_001, 1000));
    assert!(!is_legal(&events));
}
