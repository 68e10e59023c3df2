//! The checks. They judge by what callers, disks and copy events show, and share no logic with the
//! state machines.

mod attachments;
pub mod audit;
mod changes;
pub mod copies;
pub mod dropped;
pub mod durability;
pub mod good_copies;
pub mod history;
pub mod late;
pub mod order;
pub mod snapshots;

/// What a check defends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// A write that anyone has seen is durable on every in-sync disk.
    Saved,
    /// Each block is linearizable, and no readable copy is out of date.
    Fresh,
    /// A write applies once at most.
    Once,
    /// A node's writes of a block take effect in the order called.
    InOrder,
    /// A write that nobody waits for lands on no later write, nor after a read that relied on that.
    NotLate,
    /// A block has one readable copy at most.
    OneCopy,
    /// Once an attachment has started, no other node reads, writes or trusts its buffers.
    Exclusive,
    /// A snapshot is of one moment, and never changes.
    OneMoment,
    /// The directory, the counters and the copy events agree with the frames and slots.
    Counted,
    /// Operations succeed in time, and the cluster heals.
    Progress,
    /// The state machines use the disk and the callers' interface as agreed, and do not panic.
    Contract,
}

impl Promise {
    /// Says how it was broken.
    pub fn broken(self, detail: String) -> Violation {
        Violation { promise: self, detail }
    }
}

/// A failed check.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?}: {detail}")]
pub struct Violation {
    /// What was broken.
    pub promise: Promise,
    /// How.
    pub detail: String,
}

/// The result of anything that runs the cluster.
pub type Verdict<T = ()> = Result<T, Violation>;

/// Fails with `detail` unless `holds`.
pub fn ensure(holds: bool, promise: Promise, detail: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(promise.broken(detail())) }
}
