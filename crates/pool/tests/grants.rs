//! A grant names one stay of one block, however long the engine runs.

use std::collections::HashSet;

use onecopy_node_rules::{Frame, Frames, Grant};
use onecopy_pool::Register;
use onecopy_protocol::copies::LeaseKey;
use onecopy_wire::{BlockAddr, ShardId, Time, Token, UNREAD, Version, VolumeId, ZERO_BLOCK};

const LEASE: LeaseKey = LeaseKey { shard: ShardId(0), epoch: 1 };

fn register(capacity: usize, grants_so_far: u64) -> Register {
    let mut register = Register::new(capacity, 1, grants_so_far, |_, _| {}).unwrap();
    register.set_lease(LEASE, Time::NEVER);
    register
}

/// Starts a new stay of the block.
fn take(register: &mut Register, block: u64) -> Grant {
    let addr = BlockAddr::new(VolumeId(1), block);
    let (version, token) = (Version::ZERO, Token(1));
    let frame = Frame { addr, version, checksum: UNREAD, token, lease: LEASE, is_proven: false };
    register.remove(addr);
    let page = register.page(&ZERO_BLOCK);
    register.install(frame, page);
    register.grant_of(addr).unwrap()
}

#[test]
fn an_early_grant_names_nothing_ages_later() {
    for capacity in [1, 15, 1000, 1 << 16] {
        let early = take(&mut register(capacity, 0), 0);
        for age in 20..=58 {
            let mut later = register(capacity, 1 << age);
            take(&mut later, 0);
            assert_eq!(later.block_of(early), None, "{capacity} frames, after 2^{age} grants");
            assert!(!later.checker().holds(early, Time::ZERO));
        }
    }
}

#[test]
fn one_hot_block_in_a_full_register_never_gets_a_grant_twice() {
    for (capacity, start) in [(1, 0), (2, u64::MAX), (100, u64::MAX >> 1), (1000, 12345)] {
        let mut register = register(capacity, start);
        let cold = Vec::from_iter((1..capacity as u64).map(|block| take(&mut register, block)));
        let mut seen = HashSet::<_>::from_iter(cold.iter().copied());
        for _ in 0..20_000 {
            let grant = take(&mut register, 0);
            assert!(seen.insert(grant) && register.checker().holds(grant, Time::ZERO));
        }
        let blocks = cold.iter().map(|&grant| register.block_of(grant).unwrap().block());
        assert!(blocks.eq(1..capacity as u64));
    }
}

#[test]
fn a_grant_that_is_given_up_from_another_thread_stops_holding_at_once() {
    let mut register = register(1, 0);
    let (grant, checker) = (take(&mut register, 0), register.checker());
    assert!(checker.give_up(grant) && !checker.give_up(grant));
    assert!(!checker.holds(grant, Time::ZERO) && register.block_of(grant).is_some());
    for _ in 0..100 {
        assert!(checker.holds(take(&mut register, 0), Time::ZERO) && !checker.give_up(grant));
    }
}
