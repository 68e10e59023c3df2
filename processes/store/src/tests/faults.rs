//! A device that fails or hangs.

use std::sync::Arc;
use std::time::Duration;

use super::driver::{Driver, block};
use super::medium::{Image, Medium};

#[test]
fn a_failed_sync_is_fatal_and_never_retried() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    driver.write([0]);
    medium.state.lock().fail_sync = true;
    driver.set(block(1), true);
    assert!(driver.store.poll(driver.now).is_err());
    medium.state.lock().fail_sync = false;
    let calls = |medium: &Medium| medium.state.lock().calls;
    let before = calls(&medium);
    driver.set(block(2), true);
    assert!(driver.store.poll(driver.now + Duration::from_secs(1)).is_err());
    assert_eq!(driver.store.durable().0, 1);
    assert!(driver.store.close().unwrap_err().to_string().contains("check the disk"));
    assert_eq!(calls(&medium), before);
}

#[test]
fn a_failed_read_is_damage_and_not_fatal() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    driver.write([0]);
    medium.state.lock().unreadable = true;
    assert!(driver.is_damaged(block(0)));
    medium.state.lock().unreadable = false;
    driver.assert_contents();
}

#[test]
fn a_hung_device_does_not_block_the_caller_and_its_backlog_shares_one_commit() {
    let medium = Arc::new(Medium { threaded: true, ..Medium::default() });
    let mut driver = Driver::on(&medium);
    driver.write([0]);
    let hung = medium.state.lock();
    let before = hung.calls;
    driver.read(block(0));
    for number in 0..100 {
        driver.set(block(number), true);
        driver.read(block(number));
        driver.poll(Duration::ZERO);
    }
    // The new bytes came from memory.
    assert_eq!((driver.store.durable().0, driver.unfinished_reads()), (1, 1));
    drop(hung);
    driver.poll_until(Duration::ZERO, |store| !store.flash.is_busy());
    assert_eq!(medium.state.lock().calls - before, 6, "two commits and a seal, of two calls each");
    driver.assert_contents();
}

#[test]
#[cfg(debug_assertions)]
fn the_fault_file_injects_each_fault_while_it_exists() {
    use onecopy_server_rules::disk::DiskBlocks;

    for dir in super::directories() {
        let mut driver = Driver::in_dir(dir.path(), Default::default());
        let fault = dir.path().join("fault");
        std::fs::write(&fault, "full\n").unwrap();
        driver.write([0]);
        assert!(driver.store.is_full());

        std::fs::write(&fault, "hang").unwrap();
        driver.set(block(1), true);
        driver.read(block(0));
        (0..100).for_each(|_| driver.poll(Duration::from_secs(1)));
        assert_eq!((driver.store.durable().0, driver.unfinished_reads()), (1, 1));
        std::fs::remove_file(&fault).unwrap();
        driver.wait();
        assert!(!driver.store.is_full());

        std::fs::write(&fault, "fail-sync").unwrap();
        driver.set(block(2), true);
        while driver.store.poll(driver.now).is_ok() {
            assert_eq!(driver.store.durable().0, 2);
        }
    }
}
