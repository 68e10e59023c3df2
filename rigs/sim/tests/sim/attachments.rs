//! Exclusive attachment: for each of its guards, a check that fails when it is switched off.

use std::time::Duration;

use onecopy_node_rules::AttachmentState;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Exclusive, OneCopy};
use onecopy_sim::{Config, Done, Host, Op, Plan, Sim, Verdict, ms};
use onecopy_wire::ServerId;
use onecopy_wire::session::{Failure, Placement};

use crate::guards::{needs, some_seed_needs};
use crate::script::*;

const N0: Host = Host::Node(0);
/// A node with a pool. Nodes 0 and 1 are engines.
const POOL: usize = 2;

fn start(sim: &mut Sim, engine: usize) -> Verdict {
    sim.attach(engine)?;
    sim.run_to(|sim| matches!(sim.attachment_state(engine), Some(AttachmentState::Started(_))))
}

/// A healthy cluster whose volume node 0 has attached.
fn attached() -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { engines: 2, ..config() })?;
    start(&mut sim, 0).map(|()| sim)
}

fn finish(mut sim: Sim) -> Verdict {
    sim.dismiss_engines()?;
    sim.finish()
}

#[test]
fn an_attached_volume_refuses_other_nodes() {
    some_seed_needs(Guard::AttachedRefusesOthers, Exclusive, Plan::FIRST_WITH_ENGINES);
}

#[test]
fn an_attachment_starts_only_when_other_nodes_hold_nothing() {
    needs(Guard::AttachmentClearsShards, Exclusive, || {
        let mut sim = Sim::healthy(Config { engines: 2, ..config() })?;
        sim.write(POOL, BLOCK, Placement::Keep)?;
        start(&mut sim, 0)?;
        assert_eq!(sim.perform(POOL, BLOCK, Op::Read)?, Done::Failed(Failure::Attached));
        finish(sim)
    });
}

fn an_engine_that_is_cut_off_is_superseded() -> Verdict {
    let mut sim = attached()?;
    sim.inject(&[Isolate(N0)])?;
    start(&mut sim, 1)?;
    finish(sim)
}

#[test]
fn an_attachments_lease_runs_out() {
    needs(Guard::AttachmentLeaseExpires, Exclusive, an_engine_that_is_cut_off_is_superseded);
}

#[test]
fn a_new_attachment_waits_out_the_old_ones_lease() {
    needs(Guard::AttachmentWaitsALease, Exclusive, an_engine_that_is_cut_off_is_superseded);
}

#[test]
fn a_deposed_primary_keeps_no_attachment_alive() {
    needs(Guard::RenewerIsLeased, Exclusive, || {
        let rest = [S1, Host::Node(1), Host::Node(POOL), Host::Coordinators];
        let apart = [S0, N0].map(|near| rest.map(|far| [Cut(near, far), Cut(far, near)]));
        let mut sim = attached()?;
        sim.inject(apart.as_flattened().as_flattened())?;
        start(&mut sim, 1)?;
        finish(sim)
    });
}

#[test]
fn a_mirror_that_missed_the_attachment_does_not_serve_when_it_takes_over() {
    needs(Guard::PrimaryKnowsAttachments, Exclusive, || {
        for_each_timing(60, |config| {
            let mut sim = Sim::healthy(Config { engines: 2, ..config })?;
            sim.excuse(&OUTAGE);
            // The news is seconds late for about half of those who watch the map.
            sim.inject(&[MapMishaps(50)])?;
            sim.attach(0)?;
            sim.inject(&[MapMishaps(0)])?;
            sim.run_to(|sim| matches!(sim.attachment_state(0), Some(AttachmentState::Started(_))))?;
            sim.inject(&[Crash(S0)])?;
            sim.perform(POOL, BLOCK, Op::Write(Placement::Uncached))?;
            finish(sim)
        })
    });
}

#[test]
fn an_engine_borrows_nothing_that_the_old_primary_may_still_hold() {
    needs(Guard::AttachedNeverBorrows, OneCopy, || {
        let mut sim = attached()?;
        sim.write(0, BLOCK, Placement::Evict)?;
        sim.run_for(ms(300))?;
        sim.inject(&[Freeze(S0)])?;
        sim.read(0, BLOCK)?;
        sim.run_for(ms(1000))?;
        finish(sim)
    });
}

#[test]
fn a_reload_does_not_double_a_buffer_that_has_lost_its_grant() {
    needs(Guard::AttachedNeverReloaded, OneCopy, || {
        let mut sim = attached()?;
        sim.inject(&[StallReads(0)])?;
        sim.perform(0, BLOCK, Op::Claim)?;
        sim.evict(0, BLOCK)?;
        sim.perform(0, BLOCK, Op::Claim)?;
        sim.call(0, BLOCK, Op::Scan)?;
        sim.run_for(ms(10))?;
        finish(sim)
    });
}

#[test]
fn an_engine_attaches_and_writes_though_a_server_is_cut_from_the_coordinators() -> Verdict {
    let mut sim = attached()?;
    sim.inject(&[Cut(Host::Coordinators, S0), Cut(S0, Host::Coordinators)])?;
    sim.detach(0)?;
    start(&mut sim, 1)?;
    let done = sim.perform(1, BLOCK, Op::Write(Placement::Keep))?;
    assert!(!matches!(done, Done::Failed(_)), "{done:?}");
    finish(sim)
}

#[test]
fn an_engine_that_slept_through_its_successor_writes_nothing() -> Verdict {
    let mut sim = attached()?;
    sim.excuse(&OUTAGE);
    sim.inject(&[Cut(Host::Coordinators, N0), Freeze(N0)])?;
    start(&mut sim, 1)?;
    sim.detach(1)?;
    sim.run_for(ms(100))?;
    sim.inject(&[Thaw(N0)])?;
    let done = sim.perform(0, BLOCK, Op::Write(Placement::Keep))?;
    assert_eq!(done, Done::Failed(Failure::Attached));
    finish(sim)
}

#[test]
fn an_engine_is_taken_for_gone_only_once_the_servers_have_been_in_reach_for_a_while() -> Verdict {
    for (returns, found) in [(true, AttachmentState::Occupied), (false, AttachmentState::Vacant)] {
        let mut sim = attached()?;
        sim.run_for(ms(4000))?;
        let nodes = [0, 1, POOL].map(Host::Node);
        sim.inject(&nodes.map(Isolate))?;
        sim.run_for(ms(5000))?;
        sim.inject(&[Rejoin(nodes[1])])?;
        sim.look(1);
        sim.run_for(ms(2500))?;
        if returns {
            sim.inject(&[Rejoin(N0)])?;
        }
        sim.run_to(|sim| sim.attachment_state(1) != Some(AttachmentState::Looking))?;
        assert_eq!(sim.attachment_state(1), Some(found));
    }
    Ok(())
}

/// The engine is further away than its rival, who has `depth` calls open at all times.
#[test]
fn a_shared_claim_does_not_starve_behind_another_nodes_calls() {
    for (op, depth) in [(Op::Write(Placement::Keep), 8), (Op::Read, 1)] {
        let mut sim = Sim::healthy(Config { engines: 1, ..config() }).unwrap();
        sim.inject(&[Delay(Host::Node(0), 20)]).unwrap();
        sim.read(0, block(1)).unwrap();
        let (mut calls, mut claim) = (vec![None; depth], None);
        for millis in 0..600 {
            let call = &mut calls[millis % depth];
            if call.is_none_or(|it| sim.result(it).is_some()) {
                *call = Some(sim.call(1, BLOCK, op).unwrap());
            }
            if millis == 200 {
                claim = Some(sim.call(0, BLOCK, Op::Claim).unwrap());
            }
            sim.run_for(ms(1)).unwrap();
        }
        let done = sim.result(claim.unwrap());
        assert!(matches!(done, Some(Done::Claimed(_))), "{done:?} beside {op:?}");
    }
}

#[test]
fn servers_that_start_before_their_network_give_a_running_engine_time_to_dial() -> Verdict {
    let mut sim = attached()?;
    let nodes = [0, 1, POOL].map(Host::Node);
    sim.inject(&nodes.map(Isolate))?;
    sim.inject(&[Crash(S0), Crash(S1), Start(S0), Start(S1)])?;
    sim.run_for(ms(5500))?;
    sim.inject(&[Crash(nodes[1]), Rejoin(nodes[1]), Start(nodes[1])])?;
    sim.inject_after(ms(500), Rejoin(N0));
    sim.look(1);
    sim.run_to(|sim| sim.attachment_state(1) != Some(AttachmentState::Looking))?;
    assert_eq!(sim.attachment_state(1), Some(AttachmentState::Occupied));
    Ok(())
}

#[test]
fn a_shared_engines_grant_ends_with_a_write_that_is_never_sent() -> Verdict {
    let mut config = Config { engines: 1, ..config() };
    config.node.timeout = ms(1000);
    let mut sim = Sim::healthy(config)?;
    sim.excuse(&OUTAGE);
    sim.write(0, BLOCK, Placement::Keep)?;
    assert_eq!(sim.holders(BLOCK)?, [N0]);
    sim.inject(&[Crash(S0), Crash(S1)])?;
    sim.run_for(ms(100))?;
    let write = Op::Write(Placement::Keep);
    assert_eq!(sim.perform(0, BLOCK, write)?, Done::Failed(Failure::Unavailable));
    sim.repair()?;
    sim.run_for(ms(5000))?;
    assert_eq!(sim.holders(BLOCK)?, []);
    sim.finish()
}

/// What engine 1 finds, and how long that takes.
fn look(sim: &mut Sim) -> Verdict<(AttachmentState, Duration)> {
    let began = sim.now();
    sim.look(1);
    sim.run_to(|sim| sim.attachment_state(1) != Some(AttachmentState::Looking))?;
    Ok((sim.attachment_state(1).unwrap(), sim.now() - began))
}

fn long_attached() -> Verdict<Sim> {
    let mut sim = attached()?;
    sim.run_for(ms(4000)).map(|()| sim)
}

#[test]
fn an_engine_whose_connections_are_reset_is_not_taken_for_gone() -> Verdict {
    // The longer is an outage, as the servers hear no other node meanwhile.
    for before in [200, 5000] {
        let mut sim = long_attached()?;
        sim.inject(&[Close(1), Close(POOL), HangUp(N0, S0), HangUp(N0, S1)])?;
        sim.run_for(ms(1))?;
        sim.inject(&[Refuse(N0, S0), Refuse(N0, S1)])?;
        sim.run_for(ms(before))?;
        sim.inject(&[Start(Host::Node(1))])?;
        sim.inject_after(ms(1000), Rejoin(N0));
        let (found, took) = look(&mut sim)?;
        assert_eq!(found, AttachmentState::Occupied, "after {before} ms");
        assert!(took >= ms(1000), "a connection outlived the resets");
    }
    Ok(())
}

#[test]
fn a_server_that_has_just_come_to_lead_gives_a_running_engine_time_to_find_it() -> Verdict {
    let mut sim = long_attached()?;
    assert_eq!(look(&mut sim)?.0, AttachmentState::Occupied);
    sim.run_for(ms(4000))?;
    sim.inject(&[Cut(N0, S1)])?;
    // The mirror hears another node, so it has had no outage.
    for _ in 0..8 {
        sim.inject(&[Close(POOL), Start(Host::Node(POOL))])?;
        sim.perform(POOL, BLOCK, Op::Read)?;
        sim.run_for(ms(1100))?;
    }
    sim.inject(&[Leave(0)])?;
    sim.run_for(ms(300))?;
    sim.inject_after(ms(1000), Rejoin(N0));
    assert_eq!(look(&mut sim)?.0, AttachmentState::Occupied);
    Ok(())
}

#[test]
fn an_engine_is_gone_at_once_if_it_closes_and_after_three_seconds_if_it_is_killed() -> Verdict {
    for (end, wait) in [(Close(0), 0..300), (Crash(N0), 2700..3400)] {
        let mut sim = long_attached()?;
        sim.inject(&[end])?;
        sim.run_for(ms(50))?;
        let (found, took) = look(&mut sim)?;
        assert_eq!(found, AttachmentState::Vacant);
        assert!(wait.contains(&took.as_millis()), "{took:?} after {end:?}");
    }
    Ok(())
}

#[test]
fn a_take_that_timed_out_leaves_no_frame_for_a_settle_behind_it() -> Verdict {
    let mut config = Config { engines: 1, ..config() };
    config.node.timeout = ms(300);
    let mut sim = Sim::healthy(config)?;
    sim.excuse(&OUTAGE);
    start(&mut sim, 0)?;
    sim.write(0, BLOCK, Placement::Evict)?;
    sim.inject(&[Cut(S0, N0)])?;
    assert_eq!(sim.perform(0, BLOCK, Op::Read)?, Done::Failed(Failure::Unavailable));
    sim.inject_after(ms(10), Rejoin(N0));
    let done = sim.perform(0, BLOCK, Op::Settle)?;
    assert!(!matches!(done, Done::Failed(_)), "{done:?}");
    sim.run_for(ms(100))?;
    assert_eq!(sim.holders(BLOCK)?, [S0]);
    finish(sim)
}

#[test]
fn an_engine_that_has_closed_is_not_waited_for_after_an_outage() -> Verdict {
    let mut sim = long_attached()?;
    sim.inject(&[Close(0), Close(1), Close(POOL), Start(Host::Node(POOL))])?;
    sim.perform(POOL, BLOCK, Op::Read)?;
    sim.inject(&[Crash(Host::Node(POOL))])?;
    sim.run_for(ms(2000))?;
    sim.inject(&[Start(Host::Node(1))])?;
    let (found, took) = look(&mut sim)?;
    assert!(found == AttachmentState::Vacant && took < ms(300), "{found:?} after {took:?}");
    Ok(())
}

#[test]
fn a_sharer_tells_one_primary_at_a_time_and_is_still_met() -> Verdict {
    const SERVERS: u32 = 8;
    let homes = Vec::from_iter((0..SERVERS).map(|id| [id, (id + 1) % SERVERS].map(ServerId)));
    let mut sim =
        Sim::healthy(Config { servers: SERVERS as usize, homes, engines: 1, ..config() })?;
    sim.share(POOL);
    sim.run_for(ms(5000))?;
    let before = sim.messages_of(Host::Node(POOL));
    sim.run_for(ms(10_000))?;
    let sent = sim.messages_of(Host::Node(POOL)) - before;
    assert!(sent <= 110, "{sent} messages in 10 s");

    sim.look(0);
    sim.run_to(|sim| sim.attachment_state(0) == Some(AttachmentState::Vacant))?;
    assert!(sim.has_met_sharer(0));
    Ok(())
}

/// In turn it would reach the last server every 4 s, and that forgets it after 3.
#[test]
fn a_sharer_that_reaches_one_primary_of_many_is_still_met() -> Verdict {
    const SERVERS: u32 = 40;
    let homes = Vec::from_iter((0..SERVERS).map(|id| [id, (id + 1) % SERVERS].map(ServerId)));
    let mut sim =
        Sim::healthy(Config { servers: SERVERS as usize, homes, engines: 1, ..config() })?;
    sim.share(POOL);
    sim.run_for(ms(5000))?;
    let others = 1..SERVERS as usize;
    sim.inject(&Vec::from_iter(others.map(|it| Cut(Host::Node(POOL), Host::Server(it)))))?;
    for _ in 0..16 {
        sim.run_for(ms(500))?;
        sim.look(0);
        sim.run_to(|sim| sim.attachment_state(0) == Some(AttachmentState::Vacant))?;
        assert!(sim.has_met_sharer(0));
    }
    Ok(())
}
