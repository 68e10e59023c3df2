//! What is particular to real files.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use rustix::event::{PollFd, PollFlags, poll};

use super::directories;
use super::driver::{Driver, block, open_flash};
use crate::device::{Device, FileDevice};
use crate::{
    Label, Store, StoreOptions, Target, damage, damage_block, damage_blocks, find_damage,
    offsets_of,
};

#[test]
fn a_file_that_cannot_be_used_is_named_and_left_alone() {
    for dir in directories() {
        let path = dir.path().join("blocks");
        let refusal = || {
            let before = fs::read(&path).unwrap();
            let error = Store::open(dir.path(), StoreOptions::default()).err().unwrap().to_string();
            assert!(error.contains(path.to_str().unwrap()) && fs::read(&path).unwrap() == before);
            error
        };
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        driver.write(0..1000);
        assert!(refusal().contains("already in use"));
        driver.store.close().unwrap();
        let file = File::options().write(true).open(&path).unwrap();
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);

        let mut head = fs::read(&path).unwrap()[..8192].to_vec();
        head[12] = 9;
        let sum = onecopy_wire::checksum(&head[..8184]).0;
        head[8184..].copy_from_slice(&sum.to_le_bytes());
        file.write_all_at(&head, 0).unwrap();
        assert!(refusal().contains("has disk format 9, and this build reads formats up to 5"));
        for garbage in [&[][..], b"hello", &[0; 100_000], &[0xff; 100_000]] {
            fs::write(&path, garbage).unwrap();
            assert!(refusal().contains("is damaged") && refusal().contains("leave it as it is"));
        }
    }
}

#[test]
fn a_block_can_be_damaged_while_its_store_runs_or_after_it_was_killed() {
    for dir in directories() {
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        driver.write(0..3);
        driver.idle();
        assert!(damage_block(dir.path(), block(1)).unwrap());
        assert!(!damage_block(dir.path(), block(3)).unwrap());
        assert!(driver.is_damaged(block(1)) && !driver.is_damaged(block(2)));
        driver.write([1]);
        driver.assert_contents();

        drop(driver.store);
        assert!(damage_block(dir.path(), block(1)).unwrap());
        let store = open_flash(dir.path(), StoreOptions::default());
        assert!(driver.model.resembles(&store));
        assert!(Driver::new(store, driver.model).is_damaged(block(1)));
    }
}

#[test]
fn chosen_blocks_heads_and_pages_can_be_damaged_and_found() {
    for dir in directories() {
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        driver.write(0..400);
        driver.idle();
        assert_eq!(find_damage(dir.path()).unwrap(), Default::default());
        assert_eq!(damage_blocks(dir.path(), |addr| addr == block(7)).unwrap(), 1);
        for (target, copies) in [(Target::Head(3), 2), (Target::Page(0), 1)] {
            assert_eq!(damage(dir.path(), target, copies).unwrap(), copies);
        }
        assert_eq!(damage(dir.path(), Target::Page(99), 1).unwrap(), 0);
        let found = find_damage(dir.path()).unwrap();
        assert_eq!((found.blocks, found.bookkeeping), (vec![block(7)], 3));
    }
}

#[test]
fn the_descriptor_and_the_deadline_are_enough_to_wait_on() {
    for dir in directories() {
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        // Several groups, and more than the reserve.
        (0..3000).for_each(|number| driver.set(block(number), true));
        (0..3000).for_each(|number| driver.read(block(number)));
        while driver.store.flash.is_busy() {
            if driver.store.deadline().is_none_or(|deadline| deadline > driver.now) {
                let minute = rustix::event::Timespec { tv_sec: 60, tv_nsec: 0 };
                let ready =
                    poll(&mut [PollFd::new(&driver.store.flash, PollFlags::IN)], Some(&minute));
                assert_eq!(ready, Ok(1));
                rustix::io::read(&driver.store.flash, &mut [0; 8]).unwrap();
            }
            driver.poll(Default::default());
        }
        driver.assert_contents();
    }
}

/// Dirty pages in the cache make a direct read wait for their write-back, as a lock or a full queue would.
#[test]
fn reads_that_would_make_the_lane_wait_are_still_done() {
    for dir in directories() {
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        driver.write(0..300);
        driver.idle();
        let path = dir.path().join("blocks");
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&fs::read(&path).unwrap(), 0).unwrap();
        driver.assert_contents();
    }
}

#[test]
fn a_read_past_the_end_of_a_file_that_was_cut_short_is_damage() {
    for dir in directories() {
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        driver.write(0..2);
        driver.idle();
        let last = offsets_of(dir.path(), Target::Block(block(1))).unwrap()[0];
        let file = File::options().write(true).open(dir.path().join("blocks")).unwrap();
        file.set_len(last + 4096).unwrap();
        assert!(driver.is_damaged(block(1)) && !driver.is_damaged(block(0)));
    }
}

#[test]
fn a_store_can_be_dropped_with_reads_at_the_device() {
    for dir in directories() {
        let mut driver = Driver::in_dir(dir.path(), StoreOptions::default());
        driver.write(0..300);
        (0..300).for_each(|number| driver.read(block(number)));
        driver.store.poll(driver.now).unwrap();
        drop(driver.store);
        Driver::new(open_flash(dir.path(), StoreOptions::default()), driver.model)
            .assert_contents();
    }
}

/// A kill before its first commit must not leave a store that its server takes for another's.
#[test]
fn a_new_store_has_its_label_from_the_moment_that_it_exists() {
    let ([dir, _], label) = (directories(), Label { owner: 1, start: 2 });
    Store::create(&dir.path().join("blocks"), Some(label)).unwrap();
    assert_eq!(Store::label_in(dir.path()).unwrap(), Some(label));
}

/// XFS refuses to set space aside again on a full disk, so a start must know what the file has.
#[test]
fn space_that_is_set_aside_and_never_written_is_no_hole() {
    let [dir, _] = directories();
    let path = dir.path().join("blocks");
    Store::create(&path, None).unwrap();
    let device = FileDevice::open(&path).unwrap();
    if !["ext4", "xfs"].contains(&device.kind()) {
        return eprintln!("skipped: {} may not list a file's extents", device.kind());
    }
    device.set_aside(256..1024).unwrap();
    // More than one call lists.
    let holes =
        Vec::from_iter((0..200).map(|it| 300 + 3 * it..301 + 3 * it).chain(Some(1000..1024)));
    holes.iter().for_each(|hole| device.give_back(hole.clone()).unwrap());
    assert_eq!(device.holes().unwrap(), holes);
    device.set_aside(0..1024).unwrap();
    assert_eq!(device.holes().unwrap(), []);
}

#[test]
#[ignore = "needs root, a loop device and mkfs.xfs"]
fn a_store_that_was_copied_on_xfs_outlives_a_full_disk() {
    let dir = tempfile::tempdir().unwrap();
    let script = "truncate -s 400M image; mkfs.xfs -q image; mkdir xfs; mount -o loop image xfs
        cd xfs; echo; read _";
    // The mount ends with its holder, and that with this test.
    let mut holder = Command::new("unshare");
    holder.args(["--mount", "sh", "-ec", script]).current_dir(&dir);
    let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    holder.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    let xfs = PathBuf::from(format!("/proc/{}/cwd", holder.id()));

    let mut driver = Driver::in_dir(&xfs, StoreOptions::default());
    (0..3).for_each(|_| driver.write(0..3000));
    driver.store.close().unwrap();
    let mut copy = Command::new("cp");
    assert!(
        copy.args(["--reflink", "blocks", "copy"]).current_dir(&xfs).status().unwrap().success()
    );
    let mut driver = Driver::restarted(1 << 20, open_flash(&xfs, Default::default()), driver.model);
    driver.idle();
    let mut filler = File::create(xfs.join("filler")).unwrap();
    io::copy(&mut io::repeat(1), &mut filler).unwrap_err();
    (0..100).for_each(|round| driver.write(8 * round..8 * (round + 1)));
    driver.assert_contents();
    drop((driver, filler, holder.stdin.take()));
    holder.wait().unwrap();
}
