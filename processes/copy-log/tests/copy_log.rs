//! The copy log, written and read back.

use onecopy_copy_log::{self as copy_log, CopyLog, Owner};
use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_wire::{BlockAddr, NodeId, ShardId, Token, Version};

#[test]
fn the_largest_events_come_back_in_order_from_a_log_that_was_never_closed() {
    let dir = tempfile::tempdir().unwrap();
    let owner = Owner::Node(NodeId(u64::MAX));
    let event = |number| CopyEvent::Installed {
        addr: BlockAddr(u64::MAX),
        token: Token(u64::MAX - number),
        version: Version(u64::MAX),
        lease: LeaseKey { shard: ShardId(u32::MAX), epoch: u32::MAX },
    };
    let mut log = CopyLog::create(dir.path(), owner).unwrap();
    (0..100_000).map(event).for_each(|event| log.record(event));

    let [recorded] = &copy_log::read_dir(dir.path()).unwrap()[..] else { panic!("one log") };
    assert_eq!((recorded.owner, recorded.pid), (owner, std::process::id()));
    assert!(recorded.events.is_sorted_by_key(|(time, _)| *time));
    assert!(recorded.events.iter().map(|(_, event)| *event).eq((0..100_000).map(event)));
}

#[test]
fn the_lanes_of_one_owner_are_read_as_one_log_in_order_of_time() {
    let dir = tempfile::tempdir().unwrap();
    let owner = Owner::Node(NodeId(1));
    let event = |number| CopyEvent::Removed { addr: BlockAddr(number), token: Token(number) };
    let mut lanes =
        [0, 1].map(|lane| CopyLog::create_for_lane(dir.path(), owner, lane, 2).unwrap());
    (0..100).for_each(|number| lanes[number as usize % 2].record(event(number)));

    let [recorded] = &copy_log::read_dir(dir.path()).unwrap()[..] else { panic!("one log") };
    assert!(recorded.events.is_sorted_by_key(|(time, _)| *time));
    assert!((0..100).all(|number| recorded.events.iter().any(|it| it.1 == event(number))));

    std::fs::remove_file(dir.path().read_dir().unwrap().next().unwrap().unwrap().path()).unwrap();
    assert_eq!(copy_log::read_dir(dir.path()).unwrap(), [], "a part must not pass for the whole");
}
