//! What an idle node sends, and what it keeps meanwhile.

use onecopy_sim::Fault::Freeze;
use onecopy_sim::{Config, Host, Sim, Verdict, ms};
use onecopy_wire::session::{Placement, Source};

use crate::script::*;

const N0: Host = Host::Node(0);

/// Node 0 caches a block, and its link has come to rest.
fn at_rest(mut config: Config) -> Verdict<Sim> {
    config.node.resting.above_links = 0;
    let mut sim = Sim::healthy(config)?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.run_for(ms(5000)).map(|()| sim)
}

#[test]
fn an_idle_node_sends_nothing_and_keeps_its_cache() {
    let mut sim = at_rest(config()).unwrap();
    let sent = sim.messages_of(N0);
    sim.run_for(ms(20_000)).unwrap();
    assert_eq!(sim.messages_of(N0), sent);
    let began = sim.now();
    assert_eq!(sim.read(0, BLOCK).unwrap().1, Source::Local);
    assert!(sim.now() - began < ms(10), "it waits for one round trip");
    sim.finish().unwrap();
}

#[test]
fn hits_alone_keep_a_link_from_resting() {
    let mut sim = at_rest(config()).unwrap();
    sim.read(0, BLOCK).unwrap();
    for _ in 0..10 {
        sim.run_for(ms(2000)).unwrap();
        let began = sim.now();
        assert_eq!((sim.read(0, BLOCK).unwrap().1, sim.now()), (Source::Local, began));
    }
}

#[test]
fn a_resting_node_holds_up_no_write_and_misses_none() {
    for faults in [&[][..], &[Freeze(N0)]] {
        let mut sim = at_rest(with_near_witness(config())).unwrap();
        sim.inject(faults).unwrap();
        let began = sim.now();
        let written = sim.write(1, BLOCK, Placement::Uncached).unwrap();
        assert!(sim.now() - began < ms(100));
        sim.repair().unwrap();
        assert_eq!(sim.read(0, BLOCK).unwrap().0, written);
        sim.finish().unwrap();
    }
}
