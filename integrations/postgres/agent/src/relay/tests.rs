//! The ledger's promises, with the test in the place of the lanes.

use std::mem;
use std::num::NonZero;

use onecopy_client::{Answer, EngineCompletion, Error, Grant, Version};
use onecopy_postgres_channel::{Channel, Fork, Inbox, PageId, Posted, Request};
use onecopy_wire::Time;

use super::ledger::{Ledger, READ_PATIENCE, Task};
use crate::space::{Grain, Placement, Unit};

const FORK: Fork = Fork { tablespace: 1, database: 1, relation: 1, number: 0 };
const PAGE: PageId = PageId { fork: FORK, block: 0 };
const NOTHING: [&str; 0] = [];

struct Rig {
    channel: &'static Channel,
    inbox: Inbox<'static>,
    ledger: Ledger,
    placement: Placement,
    /// The tags of the requests at the volume, oldest first.
    sent: Vec<u16>,
}

impl Rig {
    fn new() -> Self {
        let channel = &*Box::leak(Box::new(Channel::create(4).unwrap()));
        let mut placement = Placement::default();
        placement.restore(Unit::around(128, Grain::Extent), FORK, 0);
        Self {
            channel,
            inbox: channel.inbox(),
            ledger: Ledger::new(channel),
            placement,
            sent: vec![],
        }
    }

    fn post(&mut self, request: Request, byte: u8) -> Posted<'static> {
        let mut slot = self.channel.slot(request).unwrap();
        slot.bytes[0] = byte;
        let posted = slot.post();
        self.ledger
            .receive(self.inbox.receive().unwrap(), &mut self.placement, Time::ZERO)
            .unwrap();
        posted
    }

    fn end_oldest(&mut self, result: Result<Answer, Error>, now: Time) {
        let completion = EngineCompletion { tag: self.sent.remove(0).into(), result };
        self.ledger.complete(completion, &self.placement, now).unwrap();
    }

    fn grant_oldest(&mut self, grant: u64) {
        let grant = NonZero::new(grant).map(Grant);
        self.end_oldest(Ok(Answer { version: Version::UNKNOWN, grant, page: None }), Time::ZERO);
    }

    fn tasks(&mut self) -> Vec<String> {
        self.ledger.advance(0);
        let describe = |task| {
            let (tag, text) = match task {
                Task::Take { tag, .. } => (Some(tag), "take".into()),
                Task::Claim { tag, .. } => (Some(tag), "claim".into()),
                Task::Write { tag, from, .. } => (Some(tag), format!("write {}", from.bytes[0])),
                Task::AnswerFromWrite(_, from) => (None, format!("answer {}", from.bytes[0])),
                Task::Evict(grant, _, from) => {
                    (None, format!("evict {} under {}", from.slot().bytes[0], grant.0))
                }
                Task::Release(grant) => (None, format!("release {}", grant.0)),
                _ => (None, "other".into()),
            };
            self.sent.extend(tag);
            text
        };
        mem::take(&mut self.ledger.tasks).into_iter().map(describe).collect()
    }
}

fn write(buffer: u32) -> Request {
    Request::Write { page: PAGE, buffer: Some(buffer) }
}

fn read(buffer: u32) -> Request {
    Request::Read { page: PAGE, buffer: Some(buffer) }
}

fn evict(buffer: u32) -> Request {
    Request::Evict { buffer, from_ring: false }
}

#[test]
fn a_block_has_one_request_at_the_volume_and_only_its_last_write_lands_in_ram() {
    let mut rig = Rig::new();
    rig.post(Request::Claim { page: PAGE, buffer: 0 }, 0);
    rig.post(write(0), 1);
    rig.post(write(0), 2);
    rig.post(evict(0), 3);
    assert_eq!(rig.tasks(), ["claim"]);
    rig.grant_oldest(10);
    assert_eq!(rig.tasks(), ["release 10", "write 1"]);
    rig.grant_oldest(11);
    assert_eq!(rig.tasks(), ["release 11", "write 2"]);
    rig.grant_oldest(12);
    assert_eq!(rig.tasks(), ["evict 2 under 12"]);
}

/// A backend posts an eviction after it has unlocked the page's mapping, so a read can come first.
#[test]
fn a_read_takes_over_the_last_write_whether_the_eviction_comes_before_it_or_after() {
    for letters in [[evict(0), read(1)], [read(1), evict(0)]] {
        let mut rig = Rig::new();
        rig.post(write(0), 1);
        rig.post(write(0), 2);
        letters.into_iter().for_each(|it| _ = rig.post(it, 0));
        assert_eq!(rig.tasks(), ["write 1", "answer 2"]);
        rig.grant_oldest(10);
        assert_eq!(rig.tasks(), ["release 10", "write 2"]);
        rig.grant_oldest(11);
        assert_eq!(rig.tasks(), NOTHING, "a buffer has the page, so RAM must not");
        rig.post(evict(1), 2);
        assert_eq!(rig.tasks(), ["evict 2 under 11"]);
    }
}

#[test]
fn a_sync_and_an_unlink_wait_for_earlier_writes_alone_and_nothing_of_that_fork_passes_them() {
    let mut rig = Rig::new();
    let regrowth = Request::Resize { fork: FORK, keep: 128, size: 128 };
    let held = [Request::Sync, Request::Unlink { fork: FORK }, regrowth];
    rig.post(write(0), 1);
    held.into_iter().for_each(|it| _ = rig.post(it, 0));
    rig.post(write(0), 2);
    assert_eq!(rig.tasks(), ["write 1"]);
    assert!(rig.ledger.for_keeper.is_empty());
    rig.grant_oldest(10);
    rig.tasks();
    assert!(rig.ledger.for_keeper.iter().flatten().map(|it| it.request).eq(held));
}

#[test]
fn a_read_that_gets_no_answer_is_asked_again_until_its_backend_gives_up() {
    let mut rig = Rig::new();
    let posted = rig.post(read(0), 0);
    assert_eq!(rig.tasks(), ["take"]);
    rig.end_oldest(Err(Error::ShardUnavailable), Time::ZERO + READ_PATIENCE);
    assert_eq!(rig.tasks(), ["take"]);
    assert!(posted.abandon().is_none());
    rig.end_oldest(Err(Error::ShardUnavailable), Time::ZERO + 2 * READ_PATIENCE);
    assert_eq!(rig.tasks(), NOTHING);
    rig.post(write(0), 1);
    assert_eq!(rig.tasks(), ["write 1"]);
}

#[test]
fn wal_is_hurried_for_a_sync_and_before_writes_run_out_of_slots() {
    let mut rig = Rig::new();
    let (wal, write) = (rig.channel.wal(), Request::Write { page: PAGE, buffer: None });
    wal.extend(10);
    rig.post(write, 0);
    assert_eq!(wal.wanted.get(), 0);
    rig.post(Request::Sync, 0);
    assert_eq!(wal.wanted.get(), 10);
    wal.extend(20);
    while wal.wanted.get() < 20 {
        rig.post(write, 0);
    }
}
