//! Mistakes get an error that names the cause, and change nothing.

use std::fmt::Debug;
use std::time::Duration;

use onecopy_client::{BLOCK_SIZE, Client, Options, Request, Result, Version};
use onecopy_wire::{BlockAddr, ClusterId};

use crate::common::pattern;
use crate::{BLOCKS, Setup, assert_holds};

#[track_caller]
fn fails(result: Result<impl Debug>, cause: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(cause), "{message}");
}

#[test]
fn bad_blocks_lengths_and_names_are_refused() {
    let setup = Setup::new();
    let (volume, bytes) = (setup.node(16), pattern(0, 1));
    volume.write(0, &bytes).unwrap();
    for block in [BLOCKS, BlockAddr::MAX_BLOCKS, u64::MAX] {
        let cause = "out of range: the volume has 2048 blocks";
        fails(volume.read(block), cause);
        fails(volume.scan(block), cause);
        fails(volume.write(block, &bytes), cause);
        fails(volume.read_many([0, block]), cause);
        assert!(volume.cached(block).is_none());
        volume.prefetch([block]);
        volume.evict(block);
    }
    fails(volume.discard_range(0..u64::MAX), "out of range");
    // The volume may have shrunk, so this is no mistake.
    volume.discard_range(BLOCKS - 1..BLOCKS + 10).unwrap();
    assert_eq!(volume.discard(BLOCKS).unwrap(), Version::ZERO);
    for length in [0, BLOCK_SIZE - 1, BLOCK_SIZE + 1] {
        fails(volume.write(0, &vec![7; length]), &format!("8192 bytes, and this is {length}"));
    }
    for name in ["", "Data", "a\nb", &"x".repeat(1 << 20)] {
        fails(volume.client().volume(name), "there is no volume");
    }
    let mut queue = setup.cluster.client(0).queue(1).unwrap();
    fails(queue.submit(&volume, 0, Request::Read(0)), "another client");
    assert_holds(&volume.read(0).unwrap(), &bytes);
}

#[test]
fn bad_options_and_another_clusters_file_are_refused() {
    let setup = Setup::new();
    let connect = |options| Client::connect(setup.cluster.file(), options);
    let usual = Options::default;
    fails(connect(Options { cache: u64::MAX, ..usual() }), "a cache of this size");
    fails(connect(Options { label: "x".repeat(5000), ..usual() }), "`label`");
    fails(connect(Options { max_in_flight: 0, ..usual() }), "`max_in_flight`");
    fails(connect(Options { timeout: Duration::ZERO, ..usual() }), "`timeout`");
    fails(connect(Options { connect_timeout: Duration::MAX, ..usual() }), "`connect_timeout`");
    fails(connect(usual()).unwrap().queue(usize::MAX), "`depth`");

    let endless = Options { timeout: Duration::MAX, poll: Some(Duration::MAX), ..usual() };
    setup.node_with(endless).read(0).unwrap();

    let mut file = setup.cluster.file().clone();
    file.id = ClusterId(!file.id.0);
    let hurried = Options { connect_timeout: Duration::from_secs(1), ..usual() };
    fails(Client::connect(&file, hurried), "cluster");
}
