//! A node in several lanes: for each guard of that, a check that fails when it is switched off.

use onecopy_node_rules::AttachmentState;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::Fence;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Exclusive, Fresh, Progress};
use onecopy_sim::{Config, Done, Host, NodeLanes, Op, Sim, ensure, ms};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::session::Placement;
use onecopy_wire::{BlockAddr, ServerId, ShardId};

use crate::guards::{needs, needs_beside_majority};
use crate::script::*;

const N0: Host = Host::Node(0);
const N1: Host = Host::Node(1);

/// Each of these shards is in a lane of its own, in every node.
fn config_of(homes: [[u32; 2]; 2]) -> Config {
    let homes = homes.map(|home| home.map(ServerId)).to_vec();
    Config { homes, node_lanes: NodeLanes::ByShard, ..config() }
}

fn block_of(shard: u32) -> BlockAddr {
    let mut stripes = (0..).map(|stripe| block(stripe * STRIPE_BLOCKS));
    stripes.find(|addr| addr.shard(2) == ShardId(shard)).expect("some stripe is in it")
}

#[test]
fn a_hello_leaves_the_sessions_of_the_nodes_other_lanes() {
    needs(Guard::HelloEndsOwnLaneOnly, Fresh, || {
        let mut sim = Sim::healthy(config_of([[0, 1], [1, 0]]))?;
        sim.write(0, block_of(0), Placement::Keep)?;
        // The second lane then dials the server that the first has a session with.
        sim.inject(&[Crash(S1)])?;
        sim.read(0, block_of(1))?;
        sim.write(1, block_of(0), Placement::Uncached)?;
        sim.read(0, block_of(0))?;
        sim.finish()
    });
}

/// Each lane complains on its link to the server that the other lane dials. That server admits no
/// dial until the node vouches for it on the link that still speaks.
#[test]
fn lanes_that_complain_on_links_that_are_deaf_do_not_keep_each_other_out() {
    let scenario = |timing: Config| {
        let mut sim = Sim::healthy(Config { seed: timing.seed, ..config_of([[0, 1], [1, 0]]) })?;
        sim.excuse(&OUTAGE);
        // Each lane comes to have a link to each server.
        for (shard, server) in [(0, S0), (1, S1)] {
            sim.inject(&[Crash(server)])?;
            sim.perform(0, block_of(shard), Op::Scan)?;
            sim.repair()?;
            sim.await_health()?;
        }
        let scan_both = |sim: &mut Sim| {
            let calls = [sim.call(0, block_of(0), Op::Scan)?, sim.call(0, block_of(1), Op::Scan)?];
            calls.into_iter().try_for_each(|call| {
                let done = sim.wait(call)?;
                ensure(matches!(done, Done::Read(..)), Progress, || format!("{done:?}"))
            })
        };
        scan_both(&mut sim)?;
        sim.run_for(ms(8000))?;
        sim.inject(&[Deafen(N0)])?;
        scan_both(&mut sim)?;
        sim.finish()
    };
    for_each_timing(8, scenario).unwrap();
}

#[test]
fn a_copy_of_a_node_cannot_tell_a_new_primary_that_the_original_has_moved_on() {
    let scenario = |Config { seed, .. }| {
        let mut config = Config { seed, ..config_of([[0, 1], [1, 0]]) };
        config.server.fence = Fence::Fast;
        let mut sim = Sim::healthy(config)?;
        sim.run_for(ms(300))?;
        sim.write(0, block_of(0), Placement::Keep)?;
        // The original hears of no failover, and its first lane has never dialled the mirror.
        sim.inject(&[Cut(Host::Coordinators, N0), Cut(S0, N0), Crash(S0)])?;
        sim.run_to(|sim| sim.in_sync() == [S1])?;
        // By then the other nodes have said so for themselves.
        sim.run_for(ms(20))?;
        sim.inject(&[CloneNode(0, 1)])?;
        sim.call(1, block_of(0), Op::Read)?;
        sim.write(2, block_of(0), Placement::Uncached)?;
        sim.call(0, block_of(0), Op::Read)?;
        sim.run_to(|sim| !sim.is_running(N1))?;
        sim.inject(&[Rejoin(N0)])?;
        sim.finish()
    };
    needs(Guard::NodeVouchesForLanes, Fresh, || for_each_timing(20, scenario));
}

#[test]
fn an_attachment_starts_only_once_every_lanes_shards_are_clear() {
    needs_beside_majority(Guard::AttachmentAwaitsEveryLane, Exclusive, || {
        let mut sim =
            Sim::healthy(Config { engines: 1, servers: 4, ..config_of([[0, 1], [2, 3]]) })?;
        sim.write(1, block_of(1), Placement::Keep)?;
        // The second shard's servers go on renewing the other node's frame.
        let unaware = [Host::Server(2), Host::Server(3)];
        sim.inject(&unaware.map(|server| Cut(Host::Coordinators, server)))?;
        sim.attach(0)?;
        sim.run_for(ms(3000))?;
        sim.call(1, block_of(1), Op::Read)?;
        sim.inject(&unaware.map(Rejoin))?;
        sim.run_to(|sim| matches!(sim.attachment_state(0), Some(AttachmentState::Started(_))))?;
        sim.dismiss_engines()?;
        sim.finish()
    });
}

#[test]
fn of_two_copies_whose_lanes_get_to_different_servers_first_exactly_one_stays() {
    for_each_timing(100, |timed| {
        let mut sim = Sim::healthy(Config { seed: timed.seed, ..config_of([[0, 1], [1, 0]]) })?;
        let [one, other] = [1, 2].map(Host::Node);
        sim.inject(&[CloneNode(0, 1), CloneNode(0, 2), Crash(N0), Cut(one, S1), Cut(other, S0)])?;
        sim.run_for(ms(200))?;
        sim.inject(&[Rejoin(one), Rejoin(other)])?;
        sim.run_for(ms(3000))?;
        assert!(sim.is_running(one) && !sim.is_running(other));
        sim.finish()
    })
    .unwrap();
}
