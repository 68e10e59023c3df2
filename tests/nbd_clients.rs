//! Real NBD clients through the gateway. They need `qemu-img` and `fio`, so run them with
//! `cargo test --test nbd_clients -- --ignored`.

mod common;

use std::fs;
use std::process::Command;

use common::TestCluster;
use common::gateway::Gateway;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

const MIB: usize = 1 << 20;

fn start() -> (TestCluster, [Gateway; 2]) {
    let cluster = TestCluster::start(3);
    cluster.onecopy("volume create disk --size 48MiB").ok();
    let gateways = [(); 2].map(|()| Gateway::start(&cluster, "disk"));
    (cluster, gateways)
}

/// Runs `line`, which is split at spaces, in the cluster's directory.
fn succeeds(cluster: &TestCluster, line: &str) -> bool {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    let status = command.args(words).current_dir(cluster.dir()).status();
    status.unwrap_or_else(|error| panic!("cannot run {line}: {error}")).success()
}

#[test]
#[ignore = "needs qemu-img"]
fn an_image_is_whole_after_the_cluster_is_stopped_and_started() {
    let (mut cluster, [mut first, mut second]) = start();
    let mut image = vec![0u8; 48 * MIB];
    StdRng::seed_from_u64(1).fill(&mut image[..]);
    image[10 * MIB + 512..20 * MIB - 512].fill(0);
    fs::write(cluster.dir().join("image"), &image).unwrap();
    first.connect().write(15 * MIB as u64, b"the image has a hole here");

    let compare = format!("qemu-img compare -f raw -F raw image {}", second.uri());
    assert!(!succeeds(&cluster, &compare));
    let convert = format!("qemu-img convert -n -W -f raw -O raw image {}", first.uri());
    assert!(succeeds(&cluster, &convert));
    assert!(succeeds(&cluster, &compare));

    assert!(first.end(Signal::TERM) && second.end(Signal::TERM));
    cluster.stop();
    cluster.start_all().unwrap();
    cluster.settle();
    second.restart(&cluster);
    assert!(succeeds(&cluster, &compare));
    cluster.onecopy("audit").ok();
}

#[test]
#[ignore = "needs fio"]
fn fio_verifies_what_it_wrote_through_either_gateway() {
    let (cluster, gateways) = start();
    let job = "fio --name=verify --ioengine=nbd --rw=randwrite --bsrange=512-256k --iodepth=16 \
               --numjobs=4 --size=12m --offset_increment=12m --verify=crc32c --verify_fatal=1 \
               --fsync=64 --randseed=1 --group_reporting";
    assert!(succeeds(&cluster, &format!("{job} --uri={}", gateways[0].uri())));
    assert!(succeeds(&cluster, &format!("{job} --verify_only --uri={}", gateways[1].uri())));
    cluster.onecopy("audit").ok();
}
