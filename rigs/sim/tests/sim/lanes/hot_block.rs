//! Every lane of a server lends the block that one of them lends most.

use onecopy_protocol::settings::Sharing;
use onecopy_sim::NodeLanes;
use onecopy_sim::Promise::Fresh;

use super::*;

const N1: Host = Host::Node(1);

/// Two nodes have read a block of server 0's first lane until they hold tickets for it.
/// A third is stopped.
fn heated(mut config: Config) -> Verdict<(Sim, BlockAddr)> {
    (config.server.sharing, config.server.hot_loans) = (Sharing::Ram, 0);
    let mut sim = pair(Config { nodes: 3, ..config })?;
    sim.inject(&[Close(2)])?;
    let addr = block_of(&sim, 0);
    sim.write(0, addr, Placement::Evict)?;
    let until = sim.now() + ms(200);
    while sim.now() < until {
        sim.read(0, addr).and(sim.read(1, addr))?;
    }
    Ok((sim, addr))
}

/// Once from each lane.
fn read_twice(sim: &mut Sim, addr: BlockAddr) -> Verdict {
    sim.read(0, addr)?;
    sim.read(0, addr).map(drop)
}

fn reads_by_lane(sim: &mut Sim) -> Vec<u64> {
    sim.status(0).unwrap().lanes.iter().map(|lane| lane.reads).collect()
}

/// Node 0's next read goes to the lane that does not have the shard.
fn turn_to_sibling(sim: &mut Sim, addr: BlockAddr) -> Verdict {
    let own = reads_by_lane(sim)[0];
    while reads_by_lane(sim)[0] == own {
        sim.read(0, addr)?;
    }
    Ok(())
}

#[test]
fn its_reads_are_spread_evenly_and_it_has_one_copy() {
    for node_lanes in [NodeLanes::One, NodeLanes::ByShard] {
        let (mut sim, addr) = heated(Config { node_lanes, ..config() }).unwrap();
        let before = reads_by_lane(&mut sim);
        (0..50).for_each(|_| read_twice(&mut sim, addr).unwrap());
        assert_eq!(reads_by_lane(&mut sim), [before[0] + 50, before[1] + 50]);
        assert_eq!(sim.holders(addr).unwrap(), [S0]);
        sim.finish().unwrap();
    }
}

#[test]
fn a_lane_that_hangs_holds_up_one_read_of_anothers_block_for_a_moment() {
    let (mut sim, addr) = heated(config()).unwrap();
    sim.inject(&[PauseLane(0, 1)]).unwrap();
    let began = sim.now();
    (0..10).for_each(|_| read_twice(&mut sim, addr).unwrap());
    assert!(sim.now() - began < HEARTBEAT, "{:?}", sim.now() - began);
    sim.finish().unwrap();
}

#[test]
fn no_lane_lends_it_after_a_write() {
    needs(Guard::HotBlockGoesWithCopy, Fresh, || {
        let (mut sim, addr) = heated(config())?;
        turn_to_sibling(&mut sim, addr)?;
        sim.write(1, addr, Placement::Uncached)?;
        read_twice(&mut sim, addr)?;
        sim.finish()
    });
}

/// Node 0 reaches only server 0, which the others replace.
fn write_behind_its_back(sim: &mut Sim, addr: BlockAddr) -> Verdict {
    sim.excuse(&OUTAGE);
    for other in [S1, Host::Node(1), Host::Coordinators] {
        sim.inject(&[Cut(S0, other), Cut(other, S0), Cut(N0, other), Cut(other, N0)])?;
    }
    sim.write(1, addr, Placement::Uncached).map(drop)
}

#[test]
fn no_lane_lends_it_past_the_lease_of_its_own_lane_that_hangs() {
    needs(Guard::HotBlockNeedsLease, Fresh, || {
        let (mut sim, addr) = heated(config())?;
        turn_to_sibling(&mut sim, addr)?;
        sim.inject(&[PauseLane(0, 0)])?;
        write_behind_its_back(&mut sim, addr)?;
        sim.call(0, addr, Op::Read)?;
        sim.run_for(ms(20))?;
        sim.finish()
    });
}

/// The fast fence waits only for the nodes on the roster of the block's own lane.
fn expect_refusal_after(end_connection: impl Fn(&mut Sim, BlockAddr) -> Verdict) {
    needs(Guard::TicketEndsWithConnection, Fresh, || {
        let (mut sim, addr) = heated(config())?;
        turn_to_sibling(&mut sim, addr)?;
        end_connection(&mut sim, addr)?;
        let lent = reads_by_lane(&mut sim)[1];
        sim.read(0, addr)?;
        let is_refused = reads_by_lane(&mut sim)[1] == lent;
        onecopy_sim::ensure(is_refused, Fresh, || "an old ticket was taken".into())?;
        sim.inject(&[Crash(N1)])?;
        sim.finish()
    });
}

#[test]
fn a_ticket_is_refused_once_a_connection_of_its_lane_has_ended() {
    expect_refusal_after(|sim, _| {
        sim.inject(&[Crash(N1)])?;
        sim.run_for(ms(5))
    });
}

#[test]
fn a_ticket_is_refused_once_a_copy_has_replaced_a_silent_node() {
    expect_refusal_after(|sim, addr| {
        sim.inject(&[Freeze(N1), CloneNode(1, 2)])?;
        sim.run_for(ms(50))?;
        sim.read(2, addr).map(drop)
    });
}
