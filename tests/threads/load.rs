//! Callers that write and read all shards while a test does something to the servers.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::thread;

use onecopy_client::{Placement, Volume};

use crate::common::{StopOnDrop, TestCluster, assert_holds, eventually, fill};

const CALLERS: usize = 3;
/// Each caller's. Runs of 16 go to one shard, so these reach nearly all.
const BLOCKS: u64 = 512;

/// How many rounds each caller has finished.
#[derive(Default)]
pub struct Progress([AtomicU32; CALLERS]);

impl Progress {
    /// Waits until every caller has done a whole round that began after this call.
    #[track_caller]
    pub fn expect_more(&self) {
        for rounds in &self.0 {
            let before = rounds.load(SeqCst);
            eventually("the load goes on", || rounds.load(SeqCst) > before + 1);
        }
    }
}

/// Runs `test` under a load in which no call may fail, and every answer is the latest write.
pub fn under_load(cluster: &mut TestCluster, test: impl FnOnce(&mut TestCluster, &Progress)) {
    let nodes = || [(); CALLERS].map(|()| cluster.client(1 << 20).volume("db").unwrap());
    let (writers, readers) = (nodes(), nodes());
    let (stop, progress) = (AtomicBool::new(false), Progress::default());
    let call = |caller: usize, writer: &Volume, reader: &Volume| {
        let blocks = caller as u64 * BLOCKS..(caller as u64 + 1) * BLOCKS;
        for round in (0..).take_while(|_| !stop.load(SeqCst)) {
            fill(writer, blocks.clone(), round, Placement::Evict);
            assert_holds(reader, blocks.clone(), round);
            progress.0[caller].fetch_add(1, SeqCst);
        }
    };
    thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        for (caller, (writer, reader)) in writers.iter().zip(&readers).enumerate() {
            scope.spawn(move || call(caller, writer, reader));
        }
        progress.expect_more();
        test(cluster, &progress);
        progress.expect_more();
    });
    cluster.settle();
    cluster.assert_audit_is_clean();
}
