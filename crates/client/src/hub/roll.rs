//! Counts who listens to the sockets, so that someone does for as long as anyone depends on it.

use std::sync::atomic::Ordering::SeqCst;

use onecopy_pool::Padded;

use crate::sync::{AtomicBool, AtomicU64, Mutex};

const ATTENDANT: u64 = 1;
const DEPENDANT: u64 = 1 << 32;

/// Gives the background thread the sockets, or takes them. Tells whether that worked.
pub(super) trait Listener {
    fn listen(&self, listens: bool) -> bool;
}

#[derive(Clone, Copy)]
pub(super) struct Count {
    /// Callers that are taking turns, or asleep on the sockets.
    pub attendants: u32,
    /// Parked threads and pending futures, whose replies someone else must read.
    pub dependants: u32,
}

impl From<u64> for Count {
    fn from(word: u64) -> Self {
        Self { attendants: word as u32, dependants: (word >> 32) as u32 }
    }
}

pub(super) struct Roll<L> {
    /// Both counts, so that of two who change them, one sees the other.
    count: Padded<AtomicU64>,
    background_listens: AtomicBool,
    /// Locked while that changes.
    background: Mutex<L>,
}

impl<L: Listener> Roll<L> {
    /// The background thread listens.
    pub fn new(background: L) -> Self {
        let background = Mutex::new(background);
        Self { count: Padded::default(), background_listens: true.into(), background }
    }

    pub fn count(&self) -> Count {
        self.count.0.load(SeqCst).into()
    }

    pub fn background_listens(&self) -> bool {
        self.background_listens.load(SeqCst)
    }

    pub fn attend(&self) {
        self.count.0.fetch_add(ATTENDANT, SeqCst);
        self.set_listening(false);
    }

    /// One that `keeps` the sockets does so only while nobody depends on them.
    pub fn leave(&self, keeps: bool) {
        let before = Count::from(self.count.0.fetch_sub(ATTENDANT, SeqCst));
        if before.attendants == 1 && (!keeps || before.dependants > 0) {
            self.set_listening(true);
        }
    }

    pub fn depend(&self) {
        if Count::from(self.count.0.fetch_add(DEPENDANT, SeqCst)).attendants == 0 {
            self.set_listening(true);
        }
    }

    pub fn stop_depending(&self) {
        self.count.0.fetch_sub(DEPENDANT, SeqCst);
    }

    /// Unless some caller attends.
    pub fn hand_back(&self) {
        if self.count().attendants == 0 {
            self.set_listening(true);
        }
    }

    /// Only an attendant takes the sockets, and it leaves afterwards. So they are never lost, though
    /// the background thread may listen along for a while.
    fn set_listening(&self, listens: bool) {
        if self.background_listens() != listens {
            let background = self.background.lock();
            if self.background_listens() != listens && background.listen(listens) {
                self.background_listens.store(listens, SeqCst);
            }
        }
    }
}
