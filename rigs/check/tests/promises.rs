//! Made-up runs, written to files as real ones are, show that each check can fail.

use std::time::Duration;
use std::{fs, thread};

use onecopy_check::record::{Entry, Outcome, Recorder, Subject, Value, Via};
use onecopy_check::{Evidence, Excused, Fault, Report, Sample, check};
use onecopy_copy_log::{CopyLog, Owner};
use onecopy_os::clock;
use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_wire::{
    BlockAddr, Incarnation, Member, NodeId, ServerId, ShardId, Term, Time, Token, Version, VolumeId,
};
use tempfile::TempDir;

const SUBJECT: Subject = Subject { volume: VolumeId(1), shards: 1 };
const ADDR: BlockAddr = BlockAddr::new(SUBJECT.volume, 0);
const LEASE: LeaseKey = LeaseKey { shard: ShardId(0), epoch: 1 };
const PRIMARY: Member = Member { server: ServerId(0), incarnation: Incarnation(1) };
const SERVER: usize = 0;
const NODE: usize = 1;

/// One host's directory. Its times are milliseconds from `start`.
struct Host {
    dir: TempDir,
    start: Time,
    recorder: Recorder,
    logs: [CopyLog; 2],
    lost_power: bool,
}

impl Host {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let recorder = Recorder::create(dir.path(), "a", Some((1, SUBJECT))).unwrap();
        let logs = [Owner::Server(PRIMARY), Owner::Node(NodeId(1))].map(|owner| {
            let mut log = CopyLog::create(dir.path(), owner).unwrap();
            log.record(CopyEvent::Lease(LEASE, Time::NEVER));
            log
        });
        Self { dir, start: clock::now(), recorder, logs, lost_power: false }
    }

    fn at(&self, millis: u64) -> Time {
        self.start + Duration::from_millis(millis)
    }

    fn add(&mut self, entry: Entry) -> &mut Self {
        self.recorder.append(&entry).unwrap();
        self
    }

    fn did(&mut self, call: u64, done: u64, outcome: Outcome) -> &mut Self {
        let nanos = (done - call) * 1_000_000;
        self.add(Entry::Done { block: 0, call: self.at(call), nanos, outcome })
    }

    fn write(&mut self, call: u64, done: u64, number: u32) -> &mut Self {
        let (value, version) = (Value { writer: 1, number }, Version(number.into()));
        self.did(call, done, Outcome::Written { value, if_version: None, version })
    }

    fn read(&mut self, call: u64, done: u64, number: u32, via: Via) -> &mut Self {
        let (value, version) = (Value { writer: 1, number }, Version(number.into()));
        self.did(call, done, Outcome::Read { value, version, via })
    }

    fn fault(&mut self, start: u64, end: u64, excused: Excused) -> &mut Self {
        let (start, end) = (self.at(start), self.at(end));
        self.add(Entry::Fault(Fault {
            kind: "kill".into(),
            target: "0".into(),
            start,
            end,
            excused,
        }))
    }

    fn hold(&mut self, holder: usize, version: u64) -> &mut Self {
        let (token, version) = (Token(holder as u64), Version(version));
        self.logs[holder].record(CopyEvent::Installed { addr: ADDR, token, version, lease: LEASE });
        self
    }

    fn release(&mut self, holder: usize) -> &mut Self {
        self.logs[holder].record(CopyEvent::Removed { addr: ADDR, token: Token(holder as u64) });
        self
    }

    fn accept(&mut self, term: u32) -> &mut Self {
        self.logs[NODE].record(CopyEvent::Accepts(LEASE.shard, Term(term.into()), Some(PRIMARY)));
        self
    }

    /// The node dies unrecorded, and the next has the same process id.
    fn restart_node(&mut self) -> &mut Self {
        self.recorder = Recorder::create(self.dir.path(), "a", Some((2, SUBJECT))).unwrap();
        self.logs[NODE] = CopyLog::create(self.dir.path(), Owner::Node(NodeId(2))).unwrap();
        self
    }

    /// Two writes, and a final pass that finds the second.
    fn good() -> Self {
        let mut host = Self::new();
        host.write(0, 1, 1).write(20_000, 20_001, 2).read(30_000, 30_001, 2, Via::FinalPass);
        host
    }

    fn report(&mut self) -> Report {
        if !self.lost_power {
            self.add(Entry::Finished);
        }
        check(&Evidence::load(&[self.dir.path().into()], None).unwrap())
    }

    fn broken(&mut self) -> Vec<&'static str> {
        let verdicts = self.report().verdicts.into_iter();
        verdicts.filter(|verdict| verdict.violations > 0).map(|verdict| verdict.promise).collect()
    }
}

#[test]
fn a_good_run_passes() {
    let report = Host::good().hold(NODE, 2).release(NODE).hold(SERVER, 2).report();
    assert!(report.passed(), "{report}");
}

#[test]
fn a_lost_write_is_found() {
    let broken = Host::good().read(31_000, 31_001, 1, Via::FinalPass).broken();
    assert_eq!(broken, ["P1, P2 saved", "P3 linearizable"]);
}

#[test]
fn an_update_that_missed_a_write_or_rests_on_a_refused_one_is_found() {
    let value = |number| Value { writer: 1, number };
    let broken = |from, unanswered: Option<Outcome>| {
        let mut host = Host::good();
        host.add(Entry::Made { value: value(2), from });
        unanswered.map(|outcome| host.did(2, 3, outcome));
        host.broken().contains(&"P3 linearizable")
    };
    assert!(!broken(value(1), None));
    assert!(broken(Value::ZEROS, None));
    assert!(!broken(value(9), Some(Outcome::Unknown { value: value(9), if_version: None })));
    assert!(broken(value(9), Some(Outcome::WriteFailed { value: value(9) })));
}

#[test]
fn a_stale_hit_is_found() {
    assert_eq!(Host::good().read(21_000, 21_001, 1, Via::Cache).broken(), ["P3 linearizable"]);
}

#[test]
fn an_old_copy_is_found_though_nobody_read_it() {
    assert_eq!(Host::good().hold(SERVER, 1).broken(), ["P3 no old copy"]);
}

#[test]
fn a_deposed_primarys_ram_is_excused_only_once_every_node_refuses_its_term() {
    assert_eq!(Host::good().accept(1).hold(SERVER, 1).broken(), ["P3 no old copy"]);
    assert!(Host::good().accept(1).hold(SERVER, 1).accept(2).broken().is_empty());
    assert_eq!(Host::good().accept(1).hold(NODE, 1).accept(2).broken(), ["P3 no old copy"]);
    let overlap = Host::good().accept(1).hold(SERVER, 1).accept(2).hold(NODE, 2).broken();
    assert_eq!(overlap, ["P4 one copy"]);
}

#[test]
fn a_node_that_lost_power_heeds_a_deposed_primary_until_its_log_ends() {
    let mut host = Host { lost_power: true, ..Host::good() };
    assert!(host.accept(1).hold(SERVER, 1).broken().is_empty());

    let mut host = Host { lost_power: true, ..Host::new() };
    host.accept(1).hold(SERVER, 1).write(0, 1, 2);
    thread::sleep(Duration::from_millis(2));
    assert_eq!(host.release(NODE).broken(), ["P3 no old copy"]);
}

#[test]
fn a_dead_node_excuses_nothing_that_its_successor_could_read() {
    for (refuses, broken) in [(false, &["P3 no old copy"][..]), (true, &[])] {
        let mut host = Host::good();
        host.accept(1).hold(SERVER, 1).restart_node().accept(1);
        if refuses {
            host.accept(2);
        }
        assert_eq!(host.broken(), broken);
    }
}

#[test]
fn a_dead_nodes_own_old_copy_counts_until_its_lease_ends() {
    let mut host = Host { lost_power: true, ..Host::good() };
    assert_eq!(host.accept(1).hold(NODE, 1).broken(), ["P3 no old copy"]);
}

#[test]
fn make_before_break_is_found() {
    assert_eq!(Host::good().hold(NODE, 2).hold(SERVER, 2).release(NODE).broken(), ["P4 one copy"]);
}

#[test]
fn an_error_passes_only_if_a_fault_excuses_its_node() {
    for (excused, is_broken) in [
        (Excused::Nobody, true),
        (Excused::Nodes(vec!["b".into()]), true),
        (Excused::Nodes(vec!["a".into()]), false),
        (Excused::Writes, true),
        (Excused::Everybody, false),
        (Excused::Shards(vec![ShardId(0)]), true),
    ] {
        let mut host = Host::good();
        host.fault(19_000, 19_500, excused).did(19_100, 19_200, Outcome::ReadFailed);
        let broken = host.read(20_002, 20_003, 2, Via::Storage).broken();
        assert_eq!(broken, Vec::from_iter(is_broken.then_some("P5, P6 no error")));
    }
}

#[test]
fn resuming_counts_from_the_fault_and_must_be_quick() {
    let mut host = Host::good();
    host.fault(18_000, 25_000, Excused::Nobody).read(18_100, 18_500, 1, Via::Storage);
    let report = host.read(18_001, 18_002, 1, Via::Cache).report();
    assert!(report.passed(), "{report}");
    let resumption = &report.resumptions[0];
    assert_eq!((resumption.reads.unwrap().worst, resumption.writes.worst), (0.5, 2.001));

    let mut host = Host::good();
    host.fault(14_000, 25_000, Excused::Nobody).read(14_100, 14_500, 1, Via::Storage);
    assert_eq!(host.broken(), ["P6 failover"]);
}

#[test]
fn only_the_shards_that_a_fault_names_may_wait_for_its_end() {
    for (shard, is_broken) in [(0, false), (1, true)] {
        let mut host = Host::good();
        host.fault(13_000, 19_000, Excused::Shards(vec![ShardId(shard)]));
        host.read(13_100, 19_100, 1, Via::Storage).read(19_200, 19_201, 1, Via::Storage);
        assert_eq!(host.broken(), Vec::from_iter(is_broken.then_some("P6 failover")));
    }
}

#[test]
fn one_long_wait_is_found_without_a_fault() {
    assert_eq!(Host::good().read(2, 5_003, 1, Via::Storage).broken(), ["P6 failover"]);
}

#[test]
fn missing_evidence_is_no_pass() {
    assert!(!Host::new().write(0, 1, 1).report().passed(), "no final pass");
    assert!(!Host::good().fault(25_000, 26_000, Excused::Nobody).report().passed(), "no load");
    let mut host = Host::good();
    fs::remove_file(host.dir.path().join("server-0-0000000000000001.copies")).unwrap();
    assert!(!host.report().passed(), "no server's copy log");
}

#[test]
fn one_missing_copy_log_among_others_is_named_and_is_no_pass() {
    for (file, name) in [("server-0", "server 0 (0000000000000001)"), ("node", "a node in")] {
        let mut host = Host::good();
        let later_run = Member { incarnation: Incarnation(2), ..PRIMARY };
        CopyLog::create(host.dir.path(), Owner::Server(later_run)).unwrap();
        assert!(host.accept(1).report().passed());
        fs::remove_file(host.dir.path().join(format!("{file}-0000000000000001.copies"))).unwrap();
        let report = host.report();
        assert!(!report.passed() && report.to_string().contains(name), "{report}");
    }
}

#[test]
fn a_read_on_another_host_is_stale_only_beyond_the_clock_bounds() {
    for (call, is_stale) in [(20_005, false), (20_020, true)] {
        let (mut first, mut second) = (Host::good(), Host::new());
        second.start = first.at(777_000);
        let (sent, received) = (second.at(19_990), second.at(20_010));
        second.add(Entry::Clock(Sample { sent, reference: first.at(20_000), received }));
        second.read(call, call + 1, 1, Via::Storage).add(Entry::Finished);
        first.add(Entry::Reference).add(Entry::Finished);
        let dirs = [&second, &first].map(|host| host.dir.path().to_owned());
        assert_eq!(check(&Evidence::load(&dirs, None).unwrap()).passed(), !is_stale);
    }
}

#[test]
fn a_list_of_faults_is_read_as_editors_save_it() {
    let mut host = Host::good();
    host.add(Entry::Finished);
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let path = host.dir.path().join("faults.json");
    let load = |text: String| {
        fs::write(&path, text).unwrap();
        Evidence::load(&[host.dir.path().into()], Some(&path))
    };
    let line = format!("{{\"kind\": \"cut\", \"start\": {now}, \"end\": {now}.5}}\r\n");
    let faults = load(format!("\u{feff}{line}\r\n{line}")).unwrap().faults;
    assert_eq!(faults[1].end - faults[1].start, Duration::from_millis(500));
    assert!(load(format!("{line}{{\"knid\": 1}}")).unwrap_err().to_string().contains("line 2"));
}

#[test]
fn an_unfinished_record_keeps_every_whole_entry() {
    let mut host = Host::good();
    host.fault(1, 2, Excused::Nobody);
    let mut files = fs::read_dir(host.dir.path()).unwrap().map(|entry| entry.unwrap().path());
    let path = files.find(|path| path.extension().unwrap() == "record").unwrap();
    let bytes = fs::read(&path).unwrap();
    for (lost, zeros, faults) in [(0, 0, 1), (0, 4096, 1), (3, 0, 0), (3, 4096, 0)] {
        fs::write(&path, [&bytes[..bytes.len() - lost], &vec![0; zeros]].concat()).unwrap();
        let evidence = Evidence::load(&[host.dir.path().into()], None).unwrap();
        assert_eq!((evidence.events.len(), evidence.faults.len()), (3, faults));
    }
}
