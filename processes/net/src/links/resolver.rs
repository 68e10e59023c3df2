//! Looks up host names on other threads, so that a slow name server stalls no loop.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, Sender};

use onecopy_os::thread;

use crate::{NetError, Waker, socket};

type Found = (String, Result<SocketAddr, NetError>);

/// Runs one lookup at most for each name, so the cluster file bounds its threads.
pub(super) struct Resolver {
    running: HashSet<String>,
    sender: Sender<Found>,
    found: Receiver<Found>,
}

impl Resolver {
    pub fn new() -> Self {
        let (sender, found) = mpsc::channel();
        Self { running: HashSet::new(), sender, found }
    }

    pub fn look_up(&mut self, address: &str, waker: &Waker) -> io::Result<()> {
        if !self.running.contains(address) {
            let (name, sender, waker) = (address.to_owned(), self.sender.clone(), waker.clone());
            thread::spawn("resolver", move || {
                let result = socket::resolve(&name);
                if sender.send((name, result)).is_ok() {
                    waker.wake();
                }
            })?;
            self.running.insert(address.to_owned());
        }
        Ok(())
    }

    pub fn next_found(&mut self) -> Option<Found> {
        if self.running.is_empty() {
            return None;
        }
        let found = self.found.try_recv().ok()?;
        self.running.remove(&found.0);
        Some(found)
    }
}
