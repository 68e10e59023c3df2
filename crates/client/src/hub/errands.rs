//! Work that a caller leaves to whichever thread has the engine.
//!
//! Callers that each waited for the lock would pass the engine from core to core, and make a system
//! call for each request. This way one thread sends for all of them, and nobody waits to ask.

use std::mem;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, fence};

use onecopy_protocol::node::Operation;
use onecopy_wire::{Block, BlockAddr};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::engine::{Engine, Recipient};

type Call = (BlockAddr, Operation<&'static Block>, Recipient);

#[derive(Default)]
pub(super) struct Errands {
    /// Each has a permit, which bounds them.
    calls: Mutex<SmallVec<[Call; 8]>>,
    send_wanted: AtomicBool,
}

impl Errands {
    /// The call starts with the next send.
    pub fn leave(&self, call: Call) {
        self.calls.lock().push(call);
    }

    /// Try the lock after this. If that fails, its holder will see [`Self::are_due`].
    pub fn ask_to_send(&self) {
        self.send_wanted.store(true, Release);
        fence(SeqCst);
    }

    /// To be asked after each unlock.
    pub fn are_due(&self) -> bool {
        fence(SeqCst);
        self.send_wanted.load(Relaxed)
    }

    pub fn run(&self, engine: &mut Engine) {
        if self.send_wanted.load(Relaxed) && self.send_wanted.swap(false, Acquire) {
            let calls = mem::take(&mut *self.calls.lock());
            for (addr, operation, recipient) in calls {
                engine.submit(addr, operation, recipient);
            }
            engine.flush();
        }
    }
}
