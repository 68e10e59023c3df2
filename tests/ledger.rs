//! The ledger example keeps its total while its nodes and a server are killed.

mod common;
#[path = "../examples/ledger.rs"]
#[allow(dead_code, reason = "its `main` is not run here")]
mod ledger;

use std::env;
use std::io::{BufRead, BufReader};
use std::process::Child;

use common::process::this_test_as;
use common::{TestCluster, server};
use ledger::{ACCOUNTS, OPENING_BALANCE};
use onecopy_client::{Client, ClusterFile, Options, Volume};
use onecopy_launch::spawn_tied;

/// Set, to a cluster file, in the copies of the test binary that play nodes.
const TELLER: &str = "ONECOPY_TEST_TELLER";

fn open_bank(cluster: &TestCluster) -> Volume {
    cluster.onecopy("volume create bank --size 1MiB").ok();
    cluster.client(1 << 20).volume("bank").unwrap()
}

/// Prints a line for each transfer, until it is killed.
fn play_teller(file: &str) {
    let client = Client::connect(&ClusterFile::load(file).unwrap(), Options::default()).unwrap();
    let bank = client.volume("bank").unwrap();
    loop {
        ledger::transfer(&bank).unwrap();
        println!("\nmoved");
    }
}

fn await_transfers(teller: &mut Child) {
    let lines = BufReader::new(teller.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.filter(|line| line == "moved").take(30).count(), 30, "a teller failed");
}

#[test]
fn a_transfer_whose_node_dies_after_its_first_write_is_finished_once() {
    let cluster = TestCluster::start(2);
    let bank = open_bank(&cluster);
    assert!(ledger::withdraw(&cluster.client(0).volume("bank").unwrap(), 0, 1, 70).unwrap());
    for _ in 0..2 {
        assert_eq!(ledger::balances(&bank).unwrap()[..3], [930, 1070, 1000]);
    }
}

#[test]
fn the_total_is_kept_while_nodes_and_a_server_are_killed() {
    if let Ok(file) = env::var(TELLER) {
        return play_teller(&file);
    }
    let mut cluster = TestCluster::start(2);
    let bank = open_bank(&cluster);
    for round in 0..4 {
        let start = |()| spawn_tied(this_test_as(TELLER, cluster.file_path())).unwrap();
        let mut tellers = [(); 3].map(start);
        tellers.iter_mut().for_each(await_transfers);
        // The accounts share a shard, so one of these two is its primary.
        if round < 2 {
            cluster.kill(server(round));
            let version = bank.read(0).unwrap().version();
            common::eventually("money moves again", || bank.read(0).unwrap().version() > version);
            cluster.restart(server(round)).unwrap();
            cluster.settle();
        }
        for teller in &mut tellers {
            assert_eq!(teller.try_wait().unwrap(), None, "a teller failed");
            teller.kill().unwrap();
            teller.wait().unwrap();
        }
    }
    // A dead node's last write may still be on its way, and is over once each block is rewritten.
    for id in 0..ACCOUNTS as u64 {
        let rewrite =
            || bank.read(id).and_then(|page| bank.write_if(id, &page[..], page.version()));
        common::eventually("the account is rewritten", || rewrite().is_ok());
    }
    let balances = ledger::balances(&bank).unwrap();
    assert_eq!(balances.iter().sum::<u64>(), ACCOUNTS as u64 * OPENING_BALANCE, "{balances:?}");
    assert!(balances.iter().any(|&balance| balance != OPENING_BALANCE));
}
