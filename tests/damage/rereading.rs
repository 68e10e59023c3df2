//! A disk that has shown some damage is searched for the rest.

use crate::common::{self, eventually, server};
use crate::{BLOCKS, assert_whole, filled, rot};

#[test]
fn damage_that_no_caller_met_is_repaired_before_the_partner_may_stop() {
    let mut cluster = filled(2);
    let rotted = rot(&cluster, 0, BLOCKS.filter(|block| block % 2 == 1));
    assert_eq!(rotted as u64, BLOCKS.end / 2);
    common::assert_holds(&cluster.client(0).volume("db").unwrap(), 0..BLOCKS.end / 2, 0);
    eventually("the partner may stop", || {
        cluster.onecopy("ok-to-stop 1").output().status.success()
    });
    cluster.kill(server(1));
    assert_whole(&cluster);
}
