//! How far the WAL must be stored before a change may reach the volume, and how far it is.
//!
//! A page's own position in the WAL would not do, as a hint bit records a commit without moving it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crossbeam_channel::Sender;

use crate::stamp::CoverWal;

/// How far the WAL was on disk before the volume's stamp was drawn.
#[derive(Clone, Default)]
pub struct StampedWal(Arc<AtomicU64>);

impl StampedWal {
    pub fn get(&self) -> u64 {
        self.0.load(SeqCst)
    }

    pub fn set(&self, position: u64) {
        self.0.store(position, SeqCst);
    }
}

pub struct Gate {
    pub stamped: StampedWal,
    pub stamper: Sender<CoverWal>,
}

impl Gate {
    /// Whoever moves it wakes the agent.
    pub fn stored(&self) -> u64 {
        self.stamped.get()
    }

    /// Says that a change waits for all the WAL so far.
    pub fn ask(&self) {
        // If it is full, the stamper has been asked.
        let _ = self.stamper.try_send(CoverWal);
    }
}
