//! An export with no snapshot races a writer. This test has a process to itself, as every fork by another test would
//! hold the writer up for about as long as an export takes.

mod common;

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::thread;

use common::{StopOnDrop, TestCluster, assert_fails, eventually, fill, image, pattern};
use onecopy_client::Placement;
use onecopy_wire::BLOCK_SIZE;

/// A writer goes through the blocks in order, round after round, with pauses. So at any one moment
/// the rounds fall by one at most, once, from the first block to the last.
#[test]
fn whatever_exits_0_beside_a_writer_is_of_one_moment() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 512KiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..64, 0, Placement::Uncached);
    let (stop, round) = (AtomicBool::new(false), AtomicU32::new(0));
    thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| {
            for block in (0..64).cycle().take_while(|_| !stop.load(SeqCst)) {
                round.fetch_add((block == 0).into(), SeqCst);
                volume.write(block, &pattern(block, round.load(SeqCst))).unwrap();
                if rand::random_ratio(1, 50) {
                    let pause = std::time::Duration::from_millis(rand::random_range(0..400));
                    thread::sleep(pause);
                }
            }
        });
        let (mut whole, mut refused) = (0, 0);
        eventually("both outcomes have come often", || {
            let output = cluster.as_reader("volume export db - --raw").output();
            if output.status.success() {
                let is_at = |round, next| {
                    output.stdout == [image(0..next, round + 1), image(next..64, round)].concat()
                };
                let last = &output.stdout[63 * BLOCK_SIZE..];
                let round = (0..=round.load(SeqCst)).find(|&it| last == pattern(63, it)).unwrap();
                assert!((0..64).any(|next| is_at(round, next)), "the image is of no moment");
                whole += 1;
            } else {
                assert_fails(&output, "no single moment");
                refused += 1;
            }
            whole.min(refused) >= 10
        });
    });
}
