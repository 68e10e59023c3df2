//! Histories that are linearizable, and in which a write may or may not be late.

use std::time::Duration;

use onecopy_check::record::{Entry, Outcome, Recorder, Subject, Value, Via};
use onecopy_check::{Evidence, check};
use onecopy_os::clock;
use onecopy_wire::{Time, Version, VolumeId};
use tempfile::TempDir;

const SUBJECT: Subject = Subject { volume: VolumeId(1), shards: 1 };
const WRITER: usize = 0;
const STANDBY: usize = 1;
/// What the writer sent, and got no answer to.
const ORPHAN: Value = Value { writer: 1, number: 1 };
const SUCCESSOR: Value = Value { writer: 2, number: 1 };

/// Times are milliseconds. The writer dies or gives up at 100.
struct Run {
    dir: TempDir,
    start: Time,
    records: [Recorder; 2],
}

impl Run {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let record = |writer| Recorder::create(dir.path(), "a", Some((writer, SUBJECT))).unwrap();
        let records = [1, 2].map(record);
        Self { dir, start: clock::now(), records }
    }

    fn after_a_death() -> Self {
        let mut run = Self::new();
        let reaped = Entry::Reaped { pid: std::process::id(), at: run.at(100) };
        run.records[WRITER].append(&reaped).unwrap();
        run
    }

    fn after_giving_up() -> Self {
        Self::new().did(WRITER, 90, Outcome::Unknown { value: ORPHAN, if_version: None })
    }

    fn at(&self, millis: u64) -> Time {
        self.start + Duration::from_millis(millis)
    }

    /// Each operation takes 10 ms.
    fn did(mut self, node: usize, call: u64, outcome: Outcome) -> Self {
        let entry = Entry::Done { block: 0, call: self.at(call), nanos: 10_000_000, outcome };
        self.records[node].append(&entry).unwrap();
        self
    }

    fn write(self, call: u64, version: u64) -> Self {
        let version = Version(version);
        self.did(STANDBY, call, Outcome::Written { value: SUCCESSOR, if_version: None, version })
    }

    fn read(self, node: usize, call: u64, value: Value, version: u64) -> Self {
        self.did(node, call, Outcome::Read { value, version: Version(version), via: Via::Storage })
    }

    fn settle(mut self, call: u64) -> Self {
        let entry = Entry::Settled { call: self.at(call), done: self.at(call + 10) };
        self.records[STANDBY].append(&entry).unwrap();
        self
    }

    fn has_late_write(mut self) -> bool {
        self.records[STANDBY].append(&Entry::Finished).unwrap();
        drop(self.records);
        let report = check(&Evidence::load(&[self.dir.path().into()], None).unwrap());
        let broken = |promise| {
            report.verdicts.iter().find(|it| it.promise == promise).unwrap().violations > 0
        };
        assert!(!broken("P3 linearizable"), "{report}");
        broken("P3 no late write")
    }
}

const ENDS: [fn() -> Run; 2] = [Run::after_a_death, Run::after_giving_up];

#[test]
fn an_orphan_on_top_of_a_later_write_is_found() {
    for end in ENDS {
        assert!(end().write(101, 1).read(STANDBY, 200, ORPHAN, 2).has_late_write());
        assert!(!end().write(99, 1).read(STANDBY, 200, ORPHAN, 2).has_late_write(), "they overlap");
        assert!(
            !end().write(120, 2).read(STANDBY, 115, ORPHAN, 1).has_late_write(),
            "it came first"
        );
    }
}

#[test]
fn an_orphan_after_a_read_is_found_if_the_reader_had_settled() {
    for end in ENDS {
        let is_late = |run: Run| {
            run.read(STANDBY, 150, Value::ZEROS, 0).read(STANDBY, 200, ORPHAN, 1).has_late_write()
        };
        assert!(is_late(end().settle(101)));
        assert!(!is_late(end()));
        assert!(!is_late(end().settle(99)), "too early");
        assert!(!is_late(end().settle(145)), "it had not returned");
    }
}

#[test]
fn an_orphan_after_a_read_of_its_own_node_is_found() {
    let run = Run::after_giving_up().read(WRITER, 150, Value::ZEROS, 0);
    assert!(run.read(STANDBY, 200, ORPHAN, 1).has_late_write());
}

#[test]
fn a_node_that_is_not_known_to_have_died_may_write_at_any_time() {
    assert!(!Run::new().write(101, 1).read(STANDBY, 200, ORPHAN, 2).has_late_write());
}
