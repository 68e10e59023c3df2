//! A backup proves itself: one that is not exactly what an export finished makes no volume.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use onecopy_client::Placement;
use serde_json::json;

use crate::common::{Onecopy, TestCluster, assert_holds, fill, pattern};
use crate::{WRITTEN, filled, image};

const PAGE: usize = 4096;
/// The bytes of a full record with its blocks.
const STRIDE: usize = PAGE + (1 << 20);

fn backup(cluster: &TestCluster) -> Vec<u8> {
    cluster.onecopy("volume export db -").bytes()
}

/// An empty volume's header and end mark. With one more byte, that is a whole block.
fn two_pages(cluster: &TestCluster) -> Vec<u8> {
    cluster.as_reader("volume export db -").bytes()
}

#[track_caller]
fn assert_no_volume_from(cluster: &TestCluster, path: &Path, input: &[u8], cause: &str) {
    for line in ["volume import copy", "volume import copy --size 32MiB", "volume verify-backup"] {
        cluster.onecopy(line).arg(path).stdin(input).fails(cause);
    }
    assert!(!cluster.onecopy("volume list").ok().contains("copy"));
}

/// With the file's own length as its `--size`.
fn import_whole(cluster: &TestCluster, words: &str, path: &Path) -> Onecopy {
    let size = fs::metadata(path).unwrap().len();
    cluster.onecopy(&format!("volume import {words} --size {size}B")).arg(path)
}

/// Both as a file and in a pipe.
#[track_caller]
fn assert_refused(cluster: &TestCluster, bytes: &[u8], cause: &str) {
    let path = cluster.dir().join("spoiled");
    fs::write(&path, bytes).unwrap();
    assert_no_volume_from(cluster, &path, &[], cause);
    assert_no_volume_from(cluster, Path::new("-"), bytes, cause);
}

#[test]
fn a_huge_thin_volume_goes_through_a_pipe_with_no_size_and_is_verified_with_no_cluster() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 64TiB").ok();
    let (client, far) = (cluster.client(0), 1 << 32..(1 << 32) + 200);
    fill(&client.volume("db").unwrap(), far.clone(), 0, Placement::Uncached);
    let bytes = backup(&cluster);
    assert!(bytes.len() < 2 << 20);

    let verified = Onecopy::new("volume verify-backup -").stdin(&bytes).json();
    assert_eq!((&verified["volume"], &verified["data_blocks"]), (&json!("db"), &json!(200)));
    cluster.onecopy("volume import copy - --size 1TiB").stdin(&bytes).fails("--size says");
    let imported = cluster.onecopy("volume import copy -").stdin(&bytes).json();
    assert_eq!(imported["size"], 64u64 << 40);
    assert_eq!(imported["backup"]["taken_at"], verified["taken_at"].as_str().unwrap());
    assert_holds(&client.volume("copy").unwrap(), far, 0);
}

#[test]
fn one_that_is_cut_flipped_reordered_or_mixed_makes_no_volume() {
    let cluster = TestCluster::start(2);
    let volume = filled(&cluster);
    let old = backup(&cluster);
    fill(&volume, WRITTEN, 1, Placement::Uncached);
    let new = backup(&cluster);
    let [a, b, c] = [8, 9, 10].map(|records| PAGE + records * STRIDE);

    for length in [100, PAGE, 60 * 8192, a, new.len() - (PAGE - 1), new.len() - 1] {
        assert_refused(&cluster, &new[..length], "cut short");
    }
    for at in [0, 70, a + 50, 5_000_000, new.len() - 1] {
        let mut flipped = new.clone();
        flipped[at] ^= 1;
        assert_refused(&cluster, &flipped, "damaged");
    }
    assert_refused(&cluster, &[&new[..a], &new[b..c], &new[a..b], &new[c..]].concat(), "order");
    assert_refused(&cluster, &[&new[..a], &old[a..]].concat(), "a part of another");
    assert_refused(&cluster, &[old, new].concat(), "more follows");
}

#[test]
fn one_that_has_lost_its_header_does_not_pass_for_a_raw_image() {
    let cluster = TestCluster::start(2);
    filled(&cluster);
    let mut bytes = backup(&cluster);
    assert_refused(&cluster, &bytes[2 * PAGE..], "header");
    for zeroed in [512, PAGE, 10 << 20] {
        bytes[..zeroed].fill(0);
        // The last is a copy of a device that has the volume's size.
        for length in [bytes.len(), 12 << 20, 32 << 20] {
            let mut resized = bytes.clone();
            resized.resize(length, 0);
            assert_refused(&cluster, &resized, "header");
        }
    }
    assert_refused(&cluster, &vec![0; bytes.len()], "header");
}

#[test]
fn nor_does_one_that_a_shell_has_printed_a_line_before() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1MiB").ok();
    let bytes = [&b"\n"[..], &two_pages(&cluster)].concat();
    assert!(bytes.len().is_multiple_of(2 * PAGE));
    let path = cluster.dir().join("backup");
    fs::write(&path, bytes).unwrap();
    import_whole(&cluster, "copy", &path).fails("record at byte 1 ");
}

#[test]
fn an_export_does_not_share_a_file_with_its_messages() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1MiB").ok();
    let succeeds_into = |path: &Path| {
        let both = File::create(path).unwrap();
        let mut export = cluster.onecopy("volume export db -").command;
        export.stdout(both.try_clone().unwrap()).stderr(both).status().unwrap().success()
    };
    let path = cluster.dir().join("both");
    assert!(!succeeds_into(&path) && succeeds_into(Path::new("/dev/null")));
    assert!(fs::read_to_string(path).unwrap().contains("standard error"));
}

#[test]
fn an_export_that_is_killed_or_overtaken_by_a_write_leaves_no_end_mark() {
    let cluster = TestCluster::start(2);
    let volume = filled(&cluster);
    for is_killed in [true, false] {
        let call = if is_killed { TestCluster::onecopy } else { TestCluster::as_reader };
        let (mut export, mut bytes) = (call(&cluster, "volume export db -").spawn(), vec![0; 8192]);
        export.stdout.as_mut().unwrap().read_exact(&mut bytes).unwrap();
        match is_killed {
            true => export.kill().unwrap(),
            false => _ = volume.write(0, &pattern(0, 1)).unwrap(),
        }
        let output = export.wait_with_output().unwrap();
        assert!(!output.status.success());
        assert_refused(&cluster, &[bytes, output.stdout].concat(), "cut short");
    }
}

#[test]
fn a_raw_image_may_hold_a_backup() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1MiB").ok();
    let (inner, path) = ([two_pages(&cluster), vec![0]].concat(), cluster.dir().join("image"));
    let further_in = [image(0..1, 0), inner.clone()].concat();
    fs::write(&path, &further_in).unwrap();
    assert!(import_whole(&cluster, "further", &path).json()["backup"].is_null());
    assert!(cluster.onecopy("volume export further - --raw").bytes() == further_in);

    fs::write(&path, &inner).unwrap();
    cluster.onecopy("volume import first").arg(&path).fails("more follows");
    import_whole(&cluster, "first --raw", &path).ok();
    assert!(cluster.onecopy("volume export first - --raw").bytes() == inner);
}

struct LoopDevice(PathBuf);

impl LoopDevice {
    fn over(file: &Path) -> Self {
        let made = Command::new("losetup").args(["--find", "--show"]).arg(file).output().unwrap();
        assert!(made.status.success(), "{made:?}");
        Self(String::from_utf8(made.stdout).unwrap().trim().into())
    }
}

impl Drop for LoopDevice {
    fn drop(&mut self) {
        let _ = Command::new("losetup").arg("--detach").arg(&self.0).status();
    }
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_device_gives_its_latest_backup_or_none() {
    let cluster = TestCluster::start(2);
    let (volume, file) = (filled(&cluster), cluster.dir().join("device"));
    File::create(&file).unwrap().set_len(32 << 20).unwrap();
    let LoopDevice(path) = &LoopDevice::over(&file);
    cluster.onecopy("volume export db --yes").arg(path).ok();

    // The second is shorter, so the first's end mark lies behind it.
    volume.discard_range(1024..WRITTEN.end).unwrap();
    fill(&volume, 0..1024, 1, Placement::Uncached);
    cluster.onecopy("volume export db --yes").arg(path).ok();
    assert_eq!(cluster.onecopy("volume import second").arg(path).json()["data_blocks"], 1024);
    assert_holds(&volume.client().volume("second").unwrap(), 0..1024, 1);

    let device = File::options().write(true).open(path).unwrap();
    device.write_all_at(&backup(&cluster)[..PAGE + STRIDE], 0).unwrap();
    assert_no_volume_from(&cluster, path, &[], "a part of another");
    device.write_all_at(&vec![0; 32 << 20], 0).unwrap();
    assert_no_volume_from(&cluster, path, &[], "header");

    cluster.onecopy("volume export db --raw --yes").arg(path).ok();
    cluster.onecopy("volume import raw --raw --size 32MiB").arg(path).ok();
    assert_holds(&volume.client().volume("raw").unwrap(), 0..1024, 1);
}

/// What is left is exactly the raw image of a smaller volume.
#[test]
fn a_raw_image_that_is_cut_at_a_blocks_end_makes_no_volume() {
    let cluster = TestCluster::start(2);
    let path = cluster.dir().join("cut");
    cluster.onecopy("volume create db --size 2MiB").ok();
    cluster.onecopy("volume export db --raw").arg(&path).ok();
    File::options().write(true).open(&path).unwrap().set_len(1 << 20).unwrap();
    cluster.onecopy("volume import copy --size 2MiB").arg(&path).fails("--size says");
    let status = cluster.onecopy("volume import copy").arg(&path).output().status;
    assert!(!status.success(), "half an image was imported");
}
