//! Threads stand in for processes, each with a mapping of its own.

use std::convert::Infallible;
use std::os::fd::AsFd;
use std::{io, iter, thread};

use onecopy_postgres_channel::{Channel, Fork, PageId, Reply, Request, SLOTS, Scope};

const BACKENDS: u32 = 4;
const ROUNDS: u32 = 2048;

fn page(backend: u32, block: u32) -> PageId {
    PageId { fork: Fork { tablespace: 0, database: 0, relation: backend, number: 0 }, block }
}

#[test]
fn a_read_arrives_after_every_earlier_write_and_gets_its_own_reply() {
    let channel = Channel::create(0).unwrap();
    let (never_readable, _writer) = io::pipe().unwrap();
    thread::scope(|scope| {
        for backend in 0..BACKENDS {
            let channel = Channel::open(channel.descriptors().unwrap()).unwrap();
            scope.spawn(move || {
                for round in 0..ROUNDS {
                    let page = page(backend, round);
                    channel.slot(Request::Write { page, buffer: None }).unwrap().post();
                    let read = channel.slot(Request::Read { page, buffer: None }).unwrap();
                    let letter = read.post().wait(|| false).unwrap();
                    assert_eq!(letter.bytes[..4], (round * BACKENDS + backend).to_le_bytes());
                }
            });
        }
        let (mut inbox, mut written) = (channel.inbox(), [u32::MAX; BACKENDS as usize]);
        for _ in 0..2 * BACKENDS * ROUNDS {
            let mut letter = loop {
                match inbox.receive() {
                    Some(letter) => break letter,
                    None => channel.sleep(never_readable.as_fd()),
                }
            };
            match letter.request {
                Request::Write { page, .. } => written[page.fork.relation as usize] = page.block,
                Request::Read { page: PageId { fork, .. }, .. } => {
                    let value = written[fork.relation as usize] * BACKENDS + fork.relation;
                    letter.bytes[..4].copy_from_slice(&value.to_le_bytes());
                    letter.reply(Ok::<_, Infallible>(Reply::FromRam));
                }
                other => panic!("{other:?} was never posted"),
            }
        }
    });
}

#[test]
fn writes_that_pile_up_leave_room_for_reads() {
    let (channel, page) = (Channel::create(0).unwrap(), page(0, 0));
    let mut writes =
        Vec::from_iter(iter::from_fn(|| channel.slot(Request::Write { page, buffer: None })));
    assert_eq!(writes.len(), SLOTS / 4);
    assert!(channel.slot(Request::Read { page, buffer: None }).is_some());
    writes.pop();
    assert!(channel.slot(Request::Write { page, buffer: None }).is_some());
}

#[test]
fn reads_and_writes_that_pile_up_leave_room_for_other_requests() {
    let (channel, page) = (Channel::create(0).unwrap(), page(0, 0));
    let _stuck = [Request::Read { page, buffer: None }, Request::Write { page, buffer: None }]
        .map(|request| Vec::from_iter(iter::from_fn(|| channel.slot(request))));
    assert!(channel.slot(Request::SaveFiles(Scope::Files)).is_some());
}

#[test]
fn the_slot_of_a_wait_that_was_given_up_is_freed_by_its_reply() {
    let channel = Channel::create(0).unwrap();
    assert!(channel.slot(Request::Sync).unwrap().post().wait(|| true).is_none());
    let _others = Vec::from_iter(iter::from_fn(|| channel.slot(Request::Sync)));
    let letter = channel.inbox().receive().unwrap();
    assert!(letter.is_abandoned() && channel.slot(Request::Sync).is_none());
    letter.reply(Ok::<_, Infallible>(Reply::Done));
    assert!(channel.slot(Request::Sync).is_some());
}
