//! An import's volume is whole, absent or closed.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Child, ChildStdin};

use onecopy_client::{Access, EngineOptions, EngineVolume, Error};
use onecopy_launch::{Role, spawn_tied};
use onecopy_wire::BLOCK_SIZE;
use rustix::process::Signal;
use serde_json::json;

use crate::common::process::send_signal;
use crate::common::{Onecopy, TestCluster, assert_holds, eventually, server};
use crate::{WRITTEN, assert_fails, filled, image};

pub fn piped_import(cluster: &TestCluster, name: &str, blocks: u64) -> Onecopy {
    cluster.onecopy(&format!("volume import {name} - --size {}", blocks * BLOCK_SIZE as u64))
}

/// An import of `name` that has stored most of what is [`WRITTEN`], and waits for its pipe.
pub fn stalled_import(cluster: &TestCluster, name: &str, blocks: u64) -> (Child, ChildStdin) {
    let mut import = spawn_tied(piped_import(cluster, name, blocks).command).unwrap();
    let mut pipe = import.stdin.take().unwrap();
    pipe.write_all(&image(WRITTEN, 0)).unwrap();
    (import, pipe)
}

#[track_caller]
fn assert_closed(cluster: &TestCluster) {
    assert!(matches!(cluster.client(0).volume("db"), Err(Error::Importing(_))));
    for access in [Access::Shared, Access::Exclusive, Access::TakeOver] {
        let options = EngineOptions { access, ..EngineOptions::default() };
        assert!(matches!(
            EngineVolume::open(cluster.file(), "db", options),
            Err(Error::Importing(_))
        ));
    }
    for line in [
        "read db 0",
        "volume export db -",
        "volume export db - --fuzzy --salvage",
        "volume resize db --size 16MiB",
        "volume create db --size 16MiB",
        "nbd db --socket unused.sock",
    ] {
        cluster.onecopy(line).fails("import");
    }
    assert_eq!(cluster.onecopy("volume list").json()[0]["importing"], true);
    assert!(cluster.onecopy("volume list").ok().contains("has not finished"));
    assert!(cluster.onecopy("status").ok().contains("import-unfinished"));
}

#[track_caller]
fn assert_imports_anew(cluster: &TestCluster) {
    let imported = piped_import(cluster, "db", 600).stdin(&image(0..600, 1)).json();
    assert_eq!((&imported["blocks"], &imported["importing"]), (&json!(600), &json!(false)));
    // Nothing of the earlier import lies past the end.
    cluster.onecopy("volume resize db --size 16MiB").ok();
    let mut expected = image(0..600, 1);
    expected.resize(16 << 20, 0);
    assert!(cluster.onecopy("volume export db - --raw").bytes() == expected);
}

#[test]
fn after_any_signal_nothing_opens_it_until_it_is_imported_again() {
    let cluster = TestCluster::start(2);
    for signal in [Signal::KILL, Signal::INT, Signal::TERM, Signal::HUP] {
        let (mut import, _pipe) = stalled_import(&cluster, "db", WRITTEN.end);
        assert_closed(&cluster);
        send_signal(&import, signal);
        assert!(!import.wait().unwrap().success());
        assert_closed(&cluster);
        if signal == Signal::KILL {
            assert_imports_anew(&cluster);
        }
        cluster.onecopy("volume delete db --yes").ok();
        assert_eq!(cluster.onecopy("volume list").json(), json!([]));
    }
}

#[test]
fn one_that_loses_the_cluster_stays_closed_through_a_restart() {
    let mut cluster = TestCluster::start(2);
    let (import, pipe) = stalled_import(&cluster, "db", WRITTEN.end);
    (0..3).for_each(|id| cluster.kill(Role::Coordinator(id)));
    drop(pipe);
    // Its last writes fail, or else the step that ends it.
    let output = import.wait_with_output().unwrap();
    let has_written = !String::from_utf8_lossy(&output.stderr).contains("was not imported");
    assert_fails(&output, if has_written { "has not finished" } else { "was not imported" });
    (0..2).for_each(|id| cluster.kill(server(id)));
    cluster.start_all().unwrap();
    cluster.settle();
    assert_closed(&cluster);
    assert_imports_anew(&cluster);
}

#[test]
fn a_pipe_from_a_killed_export_makes_no_volume() {
    let cluster = TestCluster::start(2);
    filled(&cluster);
    // Most of this is zeros that have yet to be sent.
    cluster.onecopy("volume resize db --size 1TiB").ok();
    for signal in [Signal::KILL, Signal::TERM] {
        let mut export = cluster.onecopy("volume export db - --raw").spawn();
        let mut import = cluster.onecopy("volume import copy - --size 1TiB").command;
        import.stdin(export.stdout.take().unwrap());
        let import = spawn_tied(import).unwrap();
        eventually("it has begun", || cluster.onecopy("volume list").ok().contains("copy"));
        send_signal(&export, signal);
        export.wait().unwrap();
        let output = import.wait_with_output().unwrap();
        assert_fails(&output, "--size says");
        // Saved to a file, it is refused only for this length.
        let said = String::from_utf8(output.stderr).unwrap();
        let length = said.split("the image has ").nth(1).and_then(|it| it.split(' ').next());
        assert_eq!(length.unwrap().parse::<u64>().unwrap() % 4096, 4095);
        assert!(!cluster.onecopy("volume list").ok().contains("copy"));
    }
}

#[test]
fn an_image_of_another_size_than_stated_makes_no_volume() {
    let cluster = TestCluster::start(2);
    let import = |size: &str| cluster.onecopy(&format!("volume import db - --size {size}"));
    import("16MiB").stdin(&image(0..1024, 0)).fails("has 8388608 bytes");
    import("1MiB").stdin(&image(0..1024, 0)).fails("longer");
    let cut = cluster.dir().join("cut");
    fs::write(&cut, &image(0..2, 0)[..2 * BLOCK_SIZE - 1]).unwrap();
    cluster.onecopy("volume import db").arg(&cut).fails("give the image's size");
    cluster.onecopy("volume import db --size 16KiB").arg(&cut).fails("--size says");
    assert_eq!(cluster.onecopy("volume list").json(), json!([]));

    cluster.onecopy("volume import odd --size 16383").arg(&cut).ok();
    import("8MiB").stdin(&image(0..1024, 0)).ok();
    assert_holds(&cluster.client(0).volume("db").unwrap(), 0..1024, 0);
}

#[test]
fn a_file_that_is_cut_while_it_is_read_makes_no_volume() {
    let cluster = TestCluster::start(2);
    let path = cluster.dir().join("image");
    fs::write(&path, image(WRITTEN, 0)).unwrap();
    cluster.freeze_together((0..2).map(server)).unwrap();
    let import = cluster.onecopy("volume import db --size 16MiB").arg(&path).spawn();
    eventually("it has begun", || cluster.onecopy("volume list").ok().contains("db"));
    File::options().write(true).open(&path).unwrap().set_len(8 << 20).unwrap();
    (0..2).for_each(|id| cluster.thaw(server(id)).unwrap());
    assert_fails(&import.wait_with_output().unwrap(), "changed while it was read");
    assert_eq!(cluster.onecopy("volume list").json(), json!([]));
}

#[test]
fn a_raw_stream_needs_its_size() {
    let (cluster, image) = (TestCluster::start(2), image(0..100, 0));
    for line in ["volume import db -", "volume import db /dev/stdin"] {
        cluster.onecopy(line).stdin(&image[..60 * BLOCK_SIZE]).fails("give the image's size");
    }
    assert_eq!(cluster.onecopy("volume list").json(), json!([]));

    let path = cluster.dir().join("image");
    fs::write(&path, &image).unwrap();
    let mut redirected = cluster.onecopy("volume import db - --size 800KiB").command;
    assert!(redirected.stdin(File::open(&path).unwrap()).output().unwrap().status.success());
    let export = cluster.onecopy("volume export db - --raw").output();
    assert!(export.stdout == image);
    assert!(String::from_utf8_lossy(&export.stderr).contains("pass --size 819200"));
}
