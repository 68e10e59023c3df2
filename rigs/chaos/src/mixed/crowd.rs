//! Many threads on every node, all reading and writing one block.
//!
//! They pause at random, so that one asks while another's answer is on its way.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use onecopy_client::Volume;
use rand::random_range;

use super::MixedLoad;
use super::callers::{Caller, FIRST_WHOLE, VOLUME, block, hot_blocks};
use crate::cli::Cli;
use crate::party::Party;

const READERS: usize = 5;

#[derive(Clone)]
pub struct Crowd(Arc<AtomicU64>);

impl Crowd {
    /// Adds readers and a writer to each node of `load`.
    pub fn gather(load: &mut MixedLoad, sockets: &[PathBuf]) -> Self {
        let crowd = Self(Arc::new(FIRST_WHOLE.into()));
        for (id, socket) in (0..).zip(sockets) {
            for writes in [false; READERS].into_iter().chain([true]) {
                let (crowd, socket, mut nbd) = (crowd.clone(), socket.clone(), None);
                load.repeat(Party::Gateway(id), move |it| {
                    it.ask_nbd(&socket, &mut nbd, block(crowd.next_turn(writes)), writes)
                });
            }
        }
        for (node, volume) in load.libraries.clone() {
            for writes in [false; READERS].into_iter().chain([true]) {
                let (crowd, volume) = (crowd.clone(), volume.clone());
                load.repeat(node, move |it| crowd.use_library(it, &volume, writes));
            }
        }
        crowd
    }

    /// Moves to a block that server `id` leads, if one of the hot ones is.
    pub fn move_to(&self, cli: &Cli, id: u32) {
        let is_led = |number: &u64| cli.json(&format!("where {VOLUME} {number}"))["primary"] == id;
        if let Some(number) = hot_blocks().find(is_led) {
            self.0.store(number, Relaxed);
        }
    }

    fn use_library(&self, caller: &mut Caller, volume: &Volume, writes: bool) {
        let number = self.next_turn(writes);
        if writes {
            caller.use_block(volume, number);
        } else {
            caller.read_block(volume, number);
        }
    }

    /// Writers pause for longer, so that the block has time to settle in some cache.
    fn next_turn(&self, writes: bool) -> u64 {
        sleep(Duration::from_micros(random_range(0..if writes { 40_000 } else { 4000 })));
        self.0.load(Relaxed)
    }
}
