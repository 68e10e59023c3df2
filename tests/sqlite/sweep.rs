//! A fault at each call that a transaction makes to the VFS.

use crate::read_only::run_as_reader;

fn sweep(fault: &str) {
    run_as_reader(include_str!("sweep.py"), &[fault]);
}

#[test]
#[ignore = "needs python3"]
fn a_transaction_is_whole_or_absent_wherever_it_loses_its_lock() {
    sweep("pause");
}

#[test]
#[ignore = "needs python3"]
fn and_wherever_its_storage_fails() {
    sweep("revocation");
}
