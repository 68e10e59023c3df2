//! Finds out whether a partner takes new connections. Its links may go on behind a firewall that
//! lets no node in.
//!
//! A **knock** only connects. The other's kernel answers it, so a busy process passes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;

use onecopy_net::socket;
use onecopy_os::thread;
use onecopy_protocol::health::LATE;
use onecopy_wire::ServerId;

/// By server, whether the last has failed. A thread shares that for as long as it knocks.
#[derive(Default)]
pub struct Knocks(BTreeMap<ServerId, Arc<AtomicBool>>);

impl Knocks {
    /// Has a thread knock until that succeeds, unless one does already.
    pub fn begin(&mut self, server: ServerId, address: &str) {
        let has_failed = self.0.entry(server).or_default();
        if Arc::strong_count(has_failed) > 1 {
            return;
        }
        let (has_failed, address) = (Arc::clone(has_failed), address.to_owned());
        // If it gets no thread, the next complaint tries again.
        let _ = thread::spawn("knock", move || {
            loop {
                let address = socket::look_up(&address);
                let fails = address.is_ok_and(|it| socket::connect(it, LATE).is_err());
                has_failed.store(fails, Relaxed);
                sleep(LATE);
                if !fails || Arc::strong_count(&has_failed) == 1 {
                    return;
                }
            }
        });
    }

    pub fn has_failed(&self, server: ServerId) -> bool {
        self.0.get(&server).is_some_and(|it| it.load(Relaxed))
    }

    pub fn forget(&mut self, server: ServerId) {
        self.0.remove(&server);
    }
}
