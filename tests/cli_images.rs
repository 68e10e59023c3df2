//! `volume export` and `volume import`, and the space that a thin volume takes.

mod common;

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use common::gateway::{Gateway, TRIM};
use common::{TestCluster, assert_holds, eventually, fill, pattern, server};
use onecopy_client::Placement;
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};

const TIB: u64 = 1 << 40;
const LAST: u64 = TIB / BLOCK_SIZE as u64 - 1;

#[test]
fn a_huge_thin_volume_goes_through_a_sparse_file_while_a_server_dies() {
    let mut cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1TiB").ok();
    let client = cluster.client(0);
    let volume = client.volume("db").unwrap();
    // Each shard has more than one page of these.
    let ranges = [0..20_000, 9_000_005..9_000_040, LAST - 9..LAST - 2];
    ranges.iter().for_each(|it| fill(&volume, it.clone(), 1, Placement::Uncached));
    volume.discard_range(100..19_000).unwrap();

    let image = cluster.dir().join("image");
    cluster.kill(server(0));
    assert_eq!(cluster.onecopy("volume export db --raw").arg(&image).json()["data_blocks"], 1142);
    let about = fs::metadata(&image).unwrap();
    assert_eq!((about.len(), about.mode() & 0o777), (TIB, 0o600));
    assert!(about.blocks() * 512 < 16 << 20);
    cluster.onecopy("volume export db").arg(&image).fails("exists");

    assert_eq!(
        cluster.onecopy("volume import copy --size 1TiB").arg(&image).json()["data_blocks"],
        1142
    );
    let copy = client.volume("copy").unwrap();
    assert_eq!(copy.blocks(), LAST + 1);
    for range in [0..100, 19_000..20_000, ranges[1].clone(), ranges[2].clone()] {
        assert_holds(&copy, range, 1);
    }
    assert!(*copy.read(100).unwrap() == ZERO_BLOCK);
    cluster.onecopy("volume import copy --size 1TiB").arg(&image).fails("exists");
}

#[test]
fn an_image_of_any_length_goes_through_pipes() {
    let cluster = TestCluster::start(2);
    let mut image = Vec::from_iter((0..2500).flat_map(|block| pattern(block, 1)));
    image[3 * BLOCK_SIZE..700 * BLOCK_SIZE].fill(0);
    image.extend(b"a last, short block");
    let import = cluster.onecopy(&format!("volume import db - --size {}", image.len()));
    let imported = import.stdin(&image).json();
    assert_eq!((&imported["blocks"], &imported["data_blocks"]), (&2501.into(), &1804.into()));
    image.resize(2501 * BLOCK_SIZE, 0);
    assert!(cluster.onecopy("volume export db - --raw").bytes() == image);

    let hollow = cluster.dir().join("hollow");
    File::create(&hollow).unwrap().set_len(1 << 30).unwrap();
    assert_eq!(
        cluster.onecopy("volume import hollow --size 1GiB").arg(&hollow).json()["size"],
        1 << 30
    );
    File::create(&hollow).unwrap().write_all_at(b"x", 5).unwrap();
    assert_eq!(
        cluster.onecopy("volume import tiny --size 6").arg(&hollow).json()["data_blocks"],
        1
    );

    cluster.onecopy("volume import other - --size 1MiB").fails("is empty");
    cluster.onecopy("volume import other").arg(cluster.dir()).fails("cannot read");
    cluster.onecopy("volume export db /dev/full").fails("cannot write the image");
    cluster.onecopy("volume export other -").fails("other");
    assert_eq!(cluster.onecopy("volume list").json().as_array().unwrap().len(), 3);
}

#[test]
fn a_long_trim_visits_only_the_data_and_space_goes_back_to_the_file_system() {
    let cluster = TestCluster::start(2);
    let used = || fs::metadata(cluster.data_dir(server(0)).join("blocks")).unwrap().blocks() * 512;
    let client = cluster.client(0);
    let [trimmed, deleted] = ["trimmed", "deleted"].map(|name| {
        cluster.onecopy(&format!("volume create {name} --size 1TiB")).ok();
        let volume = client.volume(name).unwrap();
        fill(&volume, 0..10_000, 1, Placement::Uncached);
        volume
    });
    let full = used();

    let gateway = Gateway::start(&cluster, "trimmed --shared");
    assert_eq!(gateway.connect().call(TRIM, BLOCK_SIZE as u64 + 100, 3 << 30, &[]), 0);
    let servers = onecopy_inspect::status(cluster.file()).servers;
    assert!(servers.iter().map(|it| it.counters.reads()).sum::<u64>() < 11_000);
    assert_holds(&trimmed, 0..1, 1);
    let partial = trimmed.read(1).unwrap();
    assert!(partial[..100] == pattern(1, 1)[..100] && partial[100..] == ZERO_BLOCK[100..]);
    assert!(trimmed.read_many(2..10_000).unwrap().iter().all(|page| **page == ZERO_BLOCK));
    eventually("the trim gives space back", || used() < full - (40 << 20));
    assert_holds(&deleted, 0..10_000, 1);

    cluster.onecopy("volume delete deleted --yes").ok();
    eventually("the deletion gives space back", || used() < 56 << 20);
    fill(&trimmed, 0..10_000, 2, Placement::Uncached);
    assert_holds(&trimmed, 0..10_000, 2);
}
