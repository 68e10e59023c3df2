//! Counts that show which paths a load has taken.

use std::collections::{BTreeMap, HashMap};
use std::thread::sleep;
use std::time::Duration;

use parking_lot::Mutex;

use super::MixedLoad;
use crate::cli::Cli;
use crate::party::Party;

static COUNTS: Mutex<BTreeMap<&str, u64>> = Mutex::new(BTreeMap::new());

#[rustfmt::skip]
const SERVER_COUNTERS: [&str; 10] = [
    "ram_hits", "peer_hits", "flash_reads", "reads_ahead", "reads_ahead_used", "reads_ahead_wasted",
    "compressions", "expansions", "damaged_in_ram", "failovers",
];

pub fn count(what: &'static str, more: u64) {
    *COUNTS.lock().entry(what).or_default() += more;
}

pub fn note_most(what: &'static str, value: u64) {
    let mut counts = COUNTS.lock();
    let most = counts.entry(what).or_default();
    *most = value.max(*most);
}

/// Adds up the servers' counters, which begin anew with each process.
pub fn watch_servers(load: &mut MixedLoad, cli: &Cli) {
    let (cli, mut seen) = (cli.clone(), HashMap::new());
    load.repeat(Party::Library, move |_| {
        let status = cli.json("status");
        for server in status["servers"].as_array().into_iter().flatten() {
            let number = |name: &str| server[name].as_u64().unwrap_or(0);
            for name in SERVER_COUNTERS {
                let before = seen.entry((number("pid"), name)).or_insert(0);
                count(name, number(name).saturating_sub(*before));
                *before = number(name).max(*before);
            }
            let lanes = || server["lanes"].as_array().into_iter().flatten();
            let reading = lanes().filter(|it| it["reads"].as_u64() > Some(0)).count();
            note_most("most lanes of a server that served reads", reading as u64);
            count(
                "sightings of a hung lane",
                lanes().filter(|it| it["hung"] == true).count() as u64,
            );
            let capacity = number("ram_capacity").max(1);
            note_most(
                "most blocks in RAM, in % of its size",
                100 * number("ram_blocks") / capacity,
            );
        }
        sleep(Duration::from_millis(500));
    });
}

pub fn print() {
    COUNTS.lock().iter().for_each(|(what, count)| eprintln!("{count:>10} {what}"));
}
