//! What a store tells of its devices.

/// After this many failed reads a disk is suspect.
pub const SUSPECT_AFTER: u32 = 8;

/// What the store's devices have done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queueing {
    /// Of flash, and of the disk behind it.
    pub service: [Service; 2],
    /// Likewise.
    pub commits: [Commits; 2],
    /// This lane has records on flash that wait for the disk to make room there.
    pub holds_back: bool,
    /// The device that takes new records does not give back the journal that it was last given.
    pub loses_writes: bool,
    /// Records wait for a commit that has found no space. Reads go on.
    pub awaits_space: bool,
}

/// What one device has committed for all lanes since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Commits {
    /// How many have ended.
    pub count: u64,
    /// Another is at the device.
    pub is_open: bool,
    /// How many blocks they had.
    pub blocks: u64,
    /// How long they took.
    pub busy: std::time::Duration,
}

impl Commits {
    /// Counts one more.
    pub fn add(&mut self, blocks: u32, took: std::time::Duration) {
        self.count += 1;
        self.blocks += u64::from(blocks);
        self.busy += took;
    }
}

/// What one device has done for all lanes since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Service {
    /// How many reads have ended with the right bytes.
    pub reads: u64,
    /// How many have ended without.
    pub failed: u64,
    /// How many it has answered, though a simulated latency may still hold some back.
    pub answered: u64,
    /// It owes this lane an answer.
    pub is_open: bool,
    /// For how long it had any.
    pub busy: std::time::Duration,
    /// This lane has work that waits for its turn there.
    pub has_queue: bool,
}

/// Failed reads of which no caller was told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OwnFailures {
    /// Of blocks that the store moved between its tiers, or then found in the other one.
    pub blocks: u64,
    /// Of its heads and its journal.
    pub bookkeeping: u64,
}

/// Evidence on the disk as a whole.
pub trait DiskHealth {
    /// Starts to read some of the store's own bookkeeping. The result comes back with `tag`, and
    /// says only whether it is [`Unreadable`](super::Loaded::Unreadable).
    fn probe(&mut self, tag: u64);

    /// Counts a failed read, and says whether it is the one that makes the disk suspect. The count
    /// is of all lanes, and is durable soon.
    fn note_failed_read(&mut self) -> bool;

    /// Says whether a block's wrong bytes are put down to this start's salvage, and not to the device.
    /// A lost page leaves its blocks in their earlier slots, which may have been reused. That accounts
    /// for as many as the lost pages named, until the disk has been read in full.
    fn blame_salvage(&mut self) -> bool;

    /// Those since the last call. Each is given to one lane, which is to count it.
    fn take_own_failures(&mut self) -> OwnFailures;

    /// Whether [`SUSPECT_AFTER`] reads have failed since the disk was new, or an operator cleared it.
    fn is_suspect(&self) -> bool;
}
