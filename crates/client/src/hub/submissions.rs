//! Work that a caller leaves to whichever thread has the runtime.
//!
//! Callers that each waited for the lock would pass the runtime from core to core, and make a system
//! call for each request. This way one thread sends for all of them, and nobody waits to ask.

use std::mem;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, fence};

use onecopy_os::sync::Mutex;
use onecopy_protocol::node::Operation;
use onecopy_wire::{Block, BlockAddr};
use smallvec::SmallVec;

use crate::runtime::{Recipient, Runtime};

type Call = (BlockAddr, Operation<&'static Block>, Recipient);

#[derive(Default)]
pub(super) struct Submissions {
    /// No caller leaves more than `max_in_flight`, and the next unlock takes them all.
    calls: Mutex<SmallVec<[Call; 8]>>,
    has_calls: AtomicBool,
    send_wanted: AtomicBool,
}

impl Submissions {
    /// The runtime gets the call with the next send, and before any later one.
    pub fn leave(&self, call: Call) {
        let mut calls = self.calls.lock();
        calls.push(call);
        self.has_calls.store(true, Relaxed);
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

    pub fn submit(&self, runtime: &mut Runtime) {
        if self.has_calls.load(Relaxed) {
            let mut left = self.calls.lock();
            self.has_calls.store(false, Relaxed);
            let calls = mem::take(&mut *left);
            drop(left);
            for (addr, operation, recipient) in calls {
                runtime.submit(addr, operation, recipient);
            }
        }
    }

    pub fn run(&self, runtime: &mut Runtime) {
        if self.send_wanted.load(Relaxed) && self.send_wanted.swap(false, Acquire) {
            self.submit(runtime);
            runtime.flush();
        }
    }
}
