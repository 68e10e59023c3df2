//! What other threads see of an engine's grants.
//!
//! A grant is a round's number above a grant slot's index. There are more grant slots than frames, and the
//! spares are used in turn, so no grant slot is used twice in a round. Whatever the capacity, a grant
//! could recur only after 2^58 others, which is 18,000 years at 500,000 a second.

use std::collections::VecDeque;
use std::iter;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use onecopy_node_rules::Grant;
use onecopy_os::sync::Mutex;
use onecopy_protocol::copies::LeaseKey;
use onecopy_wire::{BlockAddr, Time};

use crate::leases::Lease;
use crate::sync::AtomicU64;

/// There is a spare grant slot for so many frames, and a round has one grant for each spare.
const FRAMES_A_SPARE: usize = 16;
/// A lane takes and returns so many grant slots at once.
const BATCH: usize = 16;
/// The most grant slots that a lane has beyond the capacity: a batch each way, and its overdraft.
const OUT_WITH_A_LANE: usize = 2 * BATCH + 3;

#[derive(Default)]
struct GrantSlot {
    /// Zero while it is spare.
    grant: AtomicU64,
    /// The shard above the epoch.
    lease: AtomicU64,
    block: AtomicU64,
    /// The last grant that the engine gave up without waiting for its lane.
    given_up: AtomicU64,
}

struct Spares {
    /// The longest unused first.
    grant_slots: VecDeque<u32>,
    serial: u64,
}

struct Shared {
    /// The first is never used, so that no grant is zero.
    grant_slots: Box<[GrantSlot]>,
    index_bits: u32,
    round_length: u64,
    leases: Box<[Lease]>,
    spares: Mutex<Spares>,
}

/// Checks the grants of a node's [`crate::Register`]s from any thread, without a lock.
#[derive(Clone)]
pub struct Checker(Arc<Shared>);

impl Checker {
    pub(crate) fn new(capacity: usize, lanes: usize, shards: usize, serial: u64) -> Self {
        let out = lanes * OUT_WITH_A_LANE;
        let round_length = (capacity + out) / FRAMES_A_SPARE + 1;
        let grant_slots = 1 + capacity + out + round_length;
        // With room to count.
        let spares = Spares {
            grant_slots: (1..grant_slots as u32).collect(),
            serial: serial & u64::MAX >> 1,
        };
        Self(Arc::new(Shared {
            grant_slots: iter::repeat_with(GrantSlot::default).take(grant_slots).collect(),
            index_bits: grant_slots.next_power_of_two().ilog2(),
            round_length: round_length as u64,
            leases: iter::repeat_with(Lease::default).take(shards).collect(),
            spares: Mutex::new(spares),
        }))
    }

    /// Whether the grant's buffer is readable at `now`, a reading taken since the read was called.
    #[inline]
    pub fn holds(&self, grant: Grant, now: Time) -> bool {
        let Some(grant_slot) = self.grant_slot(grant) else { return false };
        let lease = grant_slot.lease.load(SeqCst);
        // The second look shows that the lease was this grant's, and not the next one's.
        self.0.leases[(lease >> 32) as usize].covers(lease as u32, now)
            && grant_slot.given_up.load(SeqCst) != grant.0.get()
            && self.grant_slot(grant).is_some()
    }

    /// Hides a grant from [`Self::holds`] until its lane has ended it. Tells whether it was current.
    pub fn give_up(&self, grant: Grant) -> bool {
        let number = grant.0.get();
        self.grant_slot(grant)
            .is_some_and(|grant_slot| grant_slot.given_up.swap(number, SeqCst) != number)
    }

    /// The grant's block, unless the grant has ended.
    pub fn block_of(&self, grant: Grant) -> Option<BlockAddr> {
        let block = self.grant_slot(grant)?.block.load(SeqCst);
        self.grant_slot(grant).map(|_| BlockAddr(block))
    }

    fn grant_slot(&self, grant: Grant) -> Option<&GrantSlot> {
        let grant_slot = self.0.grant_slots.get(self.index_of(grant));
        grant_slot.filter(|grant_slot| grant_slot.grant.load(SeqCst) == grant.0.get())
    }

    fn index_of(&self, grant: Grant) -> usize {
        (grant.0.get() & ((1 << self.0.index_bits) - 1)) as usize
    }
}

/// Begins and ends one lane's grants.
pub(crate) struct Issuer {
    pub checker: Checker,
    unused: Vec<Grant>,
    ended: Vec<u32>,
}

impl Issuer {
    pub fn new(checker: Checker) -> Self {
        Self { checker, unused: Vec::with_capacity(BATCH), ended: Vec::with_capacity(BATCH) }
    }

    pub fn begin(&mut self, addr: BlockAddr, lease: LeaseKey) -> Grant {
        if self.unused.is_empty() {
            self.restock();
        }
        let grant = self.unused.pop().expect("it has just taken some");
        self.move_to(grant, lease);
        let grant_slot = self.grant_slot(grant);
        grant_slot.block.store(addr.0, SeqCst);
        assert_eq!(
            grant_slot.grant.swap(grant.0.get(), SeqCst),
            0,
            "a spare grant_slot has no grant"
        );
        grant
    }

    pub fn move_to(&self, grant: Grant, LeaseKey { shard, epoch }: LeaseKey) {
        self.grant_slot(grant).lease.store(u64::from(shard.0) << 32 | u64::from(epoch), SeqCst);
    }

    pub fn end(&mut self, grant: Grant) {
        self.grant_slot(grant).grant.store(0, SeqCst);
        self.ended.push(self.checker.index_of(grant) as u32);
        if self.ended.len() == BATCH {
            self.checker.0.spares.lock().grant_slots.extend(self.ended.drain(..));
        }
    }

    pub fn set_lease(&self, lease: LeaseKey, until: Time) {
        self.checker.0.leases[lease.shard.0 as usize].set(lease.epoch, until);
    }

    fn restock(&mut self) {
        let Shared { spares, round_length, index_bits, .. } = &*self.checker.0;
        let mut spares = spares.lock();
        for _ in 0..BATCH {
            let grant_slot =
                spares.grant_slots.pop_front().expect("there are more grant_slots than frames");
            spares.serial += 1;
            let grant = (spares.serial / round_length) << index_bits | u64::from(grant_slot);
            self.unused.push(Grant(NonZeroU64::new(grant).expect("no grant_slot is zero")));
        }
        self.unused.reverse();
    }

    fn grant_slot(&self, grant: Grant) -> &GrantSlot {
        &self.checker.0.grant_slots[self.checker.index_of(grant)]
    }
}
