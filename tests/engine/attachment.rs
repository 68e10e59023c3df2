//! Exclusive attachment: who is refused, takeovers, and engines that are frozen or dead.

use std::env;
use std::io::{BufRead, BufReader, Write, stdin};

use onecopy_client::{
    Access, BLOCK_SIZE, ClusterFile, EngineOptions, EngineRequest, EngineVolume, Error, Eviction,
    Failure, Lease, Placement, Source,
};
use onecopy_inspect::Tier;
use onecopy_launch::{Process, Role, spawn_tied};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::common::process::{send_signal, this_test_as};
use crate::common::{eventually, server};
use crate::{NAME, Setup, content, take};

/// Set, to a cluster file, in the copy of the test binary that plays an engine.
const ENGINE: &str = "ONECOPY_TEST_ENGINE";

/// Attaches. For each line of input it checks its lease, writes block 0, and says what came of it.
fn play_engine(file: &str) {
    let file = ClusterFile::load(file).unwrap();
    let engine = EngineVolume::open(&file, NAME, EngineOptions::default()).unwrap();
    for _ in stdin().lines() {
        let is_live = matches!(engine.lease(), Lease::Live(_));
        match engine.write(0, &content(0, 1), Placement::Keep) {
            Ok(_) => println!("\nengine: wrote"),
            Err(error) => println!("\nengine: {error:?} {is_live} {:?}", engine.lease()),
        }
    }
}

/// An attached engine in another process, which runs the calling test.
struct OtherEngine {
    process: Process,
}

impl OtherEngine {
    fn start(setup: &Setup) -> Self {
        let child = spawn_tied(this_test_as(ENGINE, setup.cluster.file_path())).unwrap();
        let mut engine = Self { process: Process(child) };
        assert_eq!(engine.ask(), "wrote");
        engine
    }

    /// It is asked before it is thawed, so that its write races with its own recovery.
    fn ask(&mut self) -> String {
        writeln!(self.process.0.stdin.as_ref().unwrap()).unwrap();
        send_signal(&self.process.0, Signal::CONT);
        let mut lines = BufReader::new(self.process.0.stdout.as_mut().unwrap()).lines();
        lines.find_map(|line| Some(line.unwrap().strip_prefix("engine: ")?.to_owned())).unwrap()
    }

    fn freeze(&self) {
        let pid = Pid::from_child(&self.process.0);
        kill_process(pid, Signal::STOP).unwrap();
        waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT).unwrap();
    }
}

fn is_live(engine: &EngineVolume) -> bool {
    matches!(engine.lease(), Lease::Live(_))
}

#[test]
fn nobody_else_uses_an_attached_volume_until_it_is_detached() {
    let setup = Setup::new();
    let pool = setup.pool();
    pool.write(0, &content(0, 1)).unwrap();
    eventually("the pool caches it", || pool.read(0).unwrap().source() == Source::Local);

    let engine = setup.open(Access::Exclusive).unwrap();
    for refused in [pool.read(0).map(drop), pool.write(1, &content(1, 1)).map(drop)] {
        assert!(matches!(refused, Err(Error::Failed { cause: Failure::Attached, .. })));
    }
    assert!(matches!(setup.open(Access::Exclusive), Err(Error::Attached(_))));
    setup.cluster.onecopy("volume detach data").fails("running engine");
    setup.cluster.onecopy("volume delete data --yes").fails("attached");
    setup.cluster.onecopy("volume resize data --size 1MiB --yes").fails("attached");
    let listed = setup.cluster.onecopy("volume list").json();
    assert_eq!(listed[0]["attached_to"], engine.id().to_string());

    engine.write(0, &content(0, 2), Placement::Keep).unwrap();
    engine.detach().unwrap();
    assert_eq!(engine.lease(), Lease::Ended);
    assert!(*pool.client().volume(NAME).unwrap().read(0).unwrap() == content(0, 2));
}

#[test]
fn a_second_detach_succeeds_and_leaves_a_later_engine_alone() {
    let setup = Setup::new();
    let first = setup.open(Access::Exclusive).unwrap();
    let clone = first.clone();
    first.detach().unwrap();
    first.detach().unwrap();
    let second = setup.open(Access::Exclusive).unwrap();
    clone.detach().unwrap();
    second.write(0, &content(0, 1), Placement::Keep).unwrap();
    second.detach().unwrap();
}

#[test]
fn a_takeover_ends_the_first_engine_before_the_second_starts() {
    let setup = Setup::new();
    let first = setup.open(Access::Exclusive).unwrap();
    first.write(0, &content(0, 1), Placement::Keep).unwrap();
    let second = setup.open(Access::TakeOver).unwrap();
    assert!(!is_live(&first));
    assert!(matches!(first.write(0, &content(0, 2), Placement::Keep), Err(Error::Superseded)));
    assert!(matches!(first.detach(), Err(Error::Superseded)));
    assert!(take(&second, 0).1 == content(0, 1));
    setup.cluster.assert_audit_is_clean();
}

#[test]
fn a_frozen_engine_wakes_to_find_that_it_may_do_nothing() {
    if let Ok(file) = env::var(ENGINE) {
        return play_engine(&file);
    }
    let setup = Setup::new();
    for successor_detaches in [false, true] {
        let mut frozen = OtherEngine::start(&setup);
        frozen.freeze();
        let successor = setup.open(Access::TakeOver).unwrap();
        successor.write(0, &content(0, 2), Placement::Keep).unwrap();
        if successor_detaches {
            successor.detach().unwrap();
        }
        // Its write may leave before it learns anything, and it then cannot know the outcome.
        let said = frozen.ask();
        let is_refused = said.starts_with("Superseded") || said.contains("OutcomeUnknown");
        assert!(is_refused && said.ends_with(" false Ended"), "{said}");
        successor.detach().ok();
        assert!(*setup.pool().read(0).unwrap() == content(0, 2));
    }
}

#[test]
fn a_dead_engines_volume_stays_closed_until_an_engine_or_an_operator_takes_it() {
    if let Ok(file) = env::var(ENGINE) {
        return play_engine(&file);
    }
    let setup = Setup::new();
    drop(OtherEngine::start(&setup));
    drop(OtherEngine::start(&setup));
    setup.cluster.onecopy("read data 0").fails("volume detach");
    setup.cluster.onecopy("volume detach data").ok();
    assert!(setup.cluster.onecopy("read data 0").bytes() == content(0, 1));
}

#[test]
fn buffers_stay_warm_through_a_takeover_and_the_hand_back() {
    let mut setup = Setup::new();
    let engine = setup.open(Access::Exclusive).unwrap();
    let write = |block| engine.write(block, &content(block, 1), Placement::Keep).unwrap().grant;
    let grants = Vec::from_iter((0..512).map(|block| write(block).unwrap()));
    let all_registered = || grants.iter().all(|&grant| engine.holds(grant));

    setup.cluster.kill(server(0));
    eventually("the kill is noticed", || !all_registered());
    eventually("every buffer is registered again", all_registered);
    setup.cluster.restart(server(0)).unwrap();
    setup.cluster.settle();
    eventually("they are after the hand-back too", all_registered);
    setup.cluster.assert_audit_is_clean();
    assert_eq!(engine.counters().flash_reads, 0);

    for block in (0..512).step_by(16) {
        assert!(engine.evict(grants[block as usize], &content(block, 1), Eviction::Normal));
        setup.expect_copies(block, &[Tier::Ram]);
    }
}

#[test]
fn an_engine_waits_without_servers_or_coordinators_and_then_goes_on() {
    let mut setup = Setup::new();
    let engine = setup.open(Access::Exclusive).unwrap();
    let (grant, ..) = take(&engine, 0);
    setup.cluster.freeze_together((0..3).map(server)).unwrap();
    eventually("its lease lapses", || engine.lease() == Lease::Lapsed);
    (0..3).for_each(|id| setup.cluster.thaw(server(id)).unwrap());
    eventually("its lease and its buffer are back", || is_live(&engine) && engine.holds(grant));
    setup.cluster.settle();

    (0..3).for_each(|id| setup.cluster.kill(Role::Coordinator(id)));
    eventually("its lease lapses again", || engine.lease() == Lease::Lapsed);
    setup.cluster.start_all().unwrap();
    eventually("both are back again", || is_live(&engine) && engine.holds(grant));
    engine.write(0, &[1; BLOCK_SIZE], Placement::Keep).unwrap();
}

#[test]
fn detaching_waits_for_the_writes_in_flight_and_is_refused_if_one_fails() {
    let setup = Setup::new();
    let engine = setup.open(Access::Exclusive).unwrap();
    let mut queue = engine.queue(128).unwrap();
    let mut submit = |block, round| {
        let write = EngineRequest::Write(block, &content(0, round), Placement::Keep.into());
        queue.submit(0, write).unwrap();
    };
    // A write past the end waits for the coordinators, so it is still in flight at the detach.
    setup.cluster.freeze_together((0..3).map(Role::Coordinator)).unwrap();
    submit(crate::BLOCKS, 0);
    assert!(matches!(engine.detach(), Err(Error::UnfinishedWrite)));
    (0..3).for_each(|id| setup.cluster.thaw(Role::Coordinator(id)).unwrap());
    assert!(matches!(setup.pool().read(0), Err(Error::Failed { cause: Failure::Attached, .. })));

    (1..=64).for_each(|round| submit(0, round));
    engine.detach().unwrap();
    assert!(*setup.pool().read(0).unwrap() == content(0, 64));
}
