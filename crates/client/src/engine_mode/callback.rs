//! The thread that tells an engine of recalls, so that its code never holds the node up.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};

use onecopy_os::fork::Origin;
use onecopy_os::sync::ReentrantMutex;
use onecopy_os::thread;

use super::{Grant, OnRecall};
use crate::{Error, Result};

/// How many recalls may wait for the callback.
const BACKLOG: usize = 65_536;

/// Once it has been dropped, the callback neither runs nor starts again.
/// The lock is held during each call, and is reentrant as a callback may itself drop the engine.
pub(super) struct Callback(Arc<ReentrantMutex<Cell<bool>>>, Origin);

impl Callback {
    /// The thread ends when the sender is dropped.
    pub fn spawn(mut on_recall: OnRecall) -> Result<(SyncSender<(u64, Grant)>, Self)> {
        let (sender, recalls) = mpsc::sync_channel(BACKLOG);
        let is_wanted = Arc::new(ReentrantMutex::new(Cell::new(true)));
        let callback = Self(Arc::clone(&is_wanted), Origin::here());
        let work = move || {
            for (block, grant) in recalls {
                let is_wanted = is_wanted.lock();
                if is_wanted.get() {
                    on_recall(block, grant);
                }
            }
        };
        let thread = thread::spawn("onecopy-recalls", work);
        thread.map(|_| (sender, callback)).map_err(Error::system("start a thread"))
    }
}

impl Drop for Callback {
    fn drop(&mut self) {
        if !self.1.is_inherited() {
            self.0.lock().set(false);
        }
    }
}
