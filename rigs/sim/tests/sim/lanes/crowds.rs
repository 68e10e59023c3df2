//! What each node costs a server that is dead, slow or coming back. A crowd multiplies that.

use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Host, Load, Op, Sim, Verdict, ms};
use onecopy_wire::ServerId;
use onecopy_wire::session::Placement;

use super::{N0, block_of, in_lanes};
use crate::script::*;

/// Node 0 has used each of server 0's eight lanes, and caches nothing.
fn eight_lanes() -> Verdict<Sim> {
    let mut sim = in_lanes(config(), &[[0, 1]; 8], &[8, 8])?;
    for shard in 0..8 {
        sim.write(0, block_of(&sim, shard), Placement::Uncached)?;
    }
    Ok(sim)
}

fn sent_in_10_s(sim: &mut Sim, host: Host) -> Verdict<u64> {
    let before = sim.messages_of(host);
    sim.run_for(ms(10_000)).map(|()| sim.messages_of(host) - before)
}

#[test]
fn an_idle_node_has_one_dial_at_a_time_at_a_server_that_is_slow_to_welcome() -> Verdict {
    let mut sim = eight_lanes()?;
    sim.inject(&[Crash(S0)])?;
    sim.run_for(ms(1000))?;
    sim.inject(&[Start(S0), Freeze(S0)])?;
    sim.run_to(|sim| sim.open_dials(0) > 0)?;
    assert!(!sim.run_until(ms(10_000), |sim| sim.open_dials(0) > 1)?);
    sim.finish()
}

#[test]
fn nobody_is_asked_about_a_dead_server_once_its_shards_are_taken_over() -> Verdict {
    let mut sim = eight_lanes()?;
    sim.inject(&[Crash(S0)])?;
    sim.run_for(ms(2000))?;
    let sent = sent_in_10_s(&mut sim, N0)?;
    assert!(sent <= 50, "{sent} messages are more than four or five dials a second");
    sim.finish()
}

#[test]
fn unused_links_rest_at_a_crowded_lane() -> Verdict {
    let mut sim = Sim::healthy(Config { nodes: 257, ..config() })?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.run_for(ms(5000))?;
    assert_eq!(sent_in_10_s(&mut sim, N0)?, 0);
    Ok(())
}

#[test]
fn a_crowd_of_idle_nodes_adds_nothing_to_what_a_server_sends_for_anothers_writes() -> Verdict {
    let sent_with = |nodes| {
        let mut sim = Sim::healthy(Config { nodes, ..config() })?;
        sim.run_for(ms(3000))?;
        let before = sim.messages_of(S0);
        for _ in 0..20 {
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.run_for(ms(500))?;
        }
        Verdict::Ok(sim.messages_of(S0) - before)
    };
    let (few, many) = (sent_with(2)?, sent_with(257)?);
    assert!(many < few + few / 4, "{few} and {many}");
    Ok(())
}

#[test]
fn a_server_gets_its_shards_back_once_nodes_have_stopped_arriving() -> Verdict {
    let mut sim = Sim::healthy(Config { nodes: 8, ..config() })?;
    sim.run_for(ms(1000))?;
    (0..8).try_for_each(|node| sim.inject(&[Freeze(Host::Node(node))]))?;
    sim.inject(&[Crash(S0), Start(S0)])?;
    for node in 1..8 {
        sim.inject(&[Thaw(Host::Node(node))])?;
        sim.run_for(ms(1000))?;
    }
    assert_eq!(sim.in_sync(), [S1, S0]);
    assert!(sim.run_until(ms(5000), |sim| sim.in_sync() == [S0, S1])?, "node 0 never comes");
    sim.finish()
}

/// A far node takes longer to leave its session than the link stays out of dispute.
#[test]
fn a_link_that_lags_now_and_then_calls_off_no_hand_over() -> Verdict {
    let mut sim = busy(config(), Load::default())?;
    sim.inject(&[Delay(N0, 200), Crash(S0)])?;
    sim.run_for(ms(3000))?;
    sim.inject(&[Start(S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S1, S0])?;
    for _ in 0..10 {
        sim.inject(&[Cut(S0, S1)])?;
        sim.run_for(ms(300))?;
        sim.inject(&[Rejoin(S0)])?;
        sim.run_for(ms(100))?;
    }
    assert_eq!(sim.in_sync(), [S0, S1]);
    sim.finish()
}

#[test]
fn one_node_that_finds_no_way_does_not_outvote_those_that_rest() -> Verdict {
    let mut config = config();
    config.node.resting.above_links = 0;
    let mut sim = Sim::healthy(config)?;
    (1..3).try_for_each(|node| sim.write(node, block(node as u64), Placement::Keep).map(drop))?;
    sim.run_for(ms(5000))?;
    // The server takes new connections, and the only relay does not.
    sim.inject(&[CloseGate(S1), Cut(N0, S0)])?;
    sim.call(0, BLOCK, Op::Read)?;
    sim.run_without_failover(ms(4000))?;
    assert_eq!(sim.status(1).unwrap().unreached_partners, [ServerId(0)], "the node has complained");
    Ok(())
}

/// The server has not seen them end, so each welcome waits for a roll call of the old connection.
#[test]
fn a_node_whose_connections_are_reset_does_not_dial_lane_after_lane() -> Verdict {
    let mut sim = eight_lanes()?;
    // With no relay, no probe finds another way.
    sim.inject(&[Crash(S1)])?;
    sim.run_for(ms(2000))?;
    sim.inject(&[HangUp(S0, N0)])?;
    let reads = (0..8).map(|shard| sim.call(0, block_of(&sim, shard), Op::Read));
    let reads = reads.collect::<Verdict<Vec<_>>>()?;
    let began = sim.now();
    sim.run_to(|sim| reads.iter().all(|&read| sim.result(read).is_some()))?;
    assert!(sim.now() - began < ms(2000), "{:?}", sim.now() - began);
    sim.finish()
}
