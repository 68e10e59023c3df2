//! What is true of a whole process, though each of its lanes sees only a part.

use onecopy_sim::Promise::{Fresh, Saved};
use onecopy_sim::{Done, Wear, ensure};
use onecopy_wire::session::Failure;

use super::*;

/// Server 0 has server 1 as the partner of its first lane, and server 2 as that of its second.
fn triangle(config: Config, lanes: usize) -> Verdict<Sim> {
    in_lanes(config, &[[0, 1], [0, 2]], &[lanes, 1, 1])
}

#[test]
fn a_deaf_server_takes_nothing_over_though_each_lane_misses_only_one_partner() {
    let scenario = |config| {
        let mut sim = triangle(Config { nodes: 1, ..config }, 2)?;
        sim.inject(&[Close(0), Cut(S1, S0), Cut(S2, S0), Cut(N0, S0)])?;
        sim.run_for(ms(4000))?;
        let has_lost = [in_sync(&sim, 0), in_sync(&sim, 1)] == [[S1], [S2]];
        ensure(has_lost, Progress, || "a shard is left with the deaf server".into())?;
        sim.finish()
    };
    needs(Guard::PartnersVote, Progress, || for_each_timing(20, scenario));
}

#[test]
fn a_deaf_server_keeps_no_shard_for_a_node_that_only_an_old_report_still_hears() -> Verdict {
    for_each_timing(20, |config| {
        let mut sim = pair(Config { nodes: 1, ..config })?;
        sim.read(0, block_of(&sim, 1))?;
        sim.inject(&[Cut(S1, S0), Cut(N0, S0)])?;
        sim.run_for(ms(570))?;
        sim.inject(&[PauseLane(0, 1)])?;
        sim.run_for(ms(4000))?;
        ensure(in_sync(&sim, 0) == [S1], Progress, || "the deaf server has kept it".into())?;
        sim.finish()
    })
}

#[test]
fn a_lane_that_had_no_work_for_a_hung_disk_leaves_with_the_others() {
    needs(Guard::LanesShareDiskHealth, Progress, || {
        let mut sim = pair(config())?;
        let (failed, idle) = (sim.now(), block_of(&sim, 1));
        sim.inject(&[StallSyncs(0)])?;
        sim.write(0, block_of(&sim, 0), Placement::Uncached)?;
        sim.write(0, idle, Placement::Uncached)?;
        ensure(sim.now() - failed < ms(4000), Progress, || "the second lane took too long".into())?;
        sim.finish()
    });
}

/// Server 0 is alone on shard 0, and its disk loses a write that no node is left to tell of.
fn loses_its_last_write(lanes: usize, lanes_after: usize) -> Verdict {
    let mut sim = triangle(config(), lanes)?;
    let addr = block_of(&sim, 0);
    sim.excuse(&[Failure::DiskBehind]);
    sim.inject(&[Crash(S1)])?;
    sim.write(0, addr, Placement::Uncached)?;
    sim.write(0, addr, Placement::Uncached)?;
    sim.inject(&[BackUp(0)])?;
    sim.write(0, addr, Placement::Uncached)?;
    sim.inject(&[0, 1, 2].map(|node| Crash(Host::Node(node))))?;
    sim.inject(&[OldDisk(0), SetLanes(0, lanes_after), Start(S0), Start(N0)])?;
    assert_eq!(sim.perform(0, addr, Op::Read)?, Done::Failed(Failure::DiskBehind));
    Ok(())
}

#[test]
fn a_lost_write_is_found_out_whichever_lane_has_the_shard_after_the_restart() {
    needs(Guard::CommitIsWitnessed, Fresh, || loses_its_last_write(2, 1));
    needs(Guard::CommitIsWitnessed, Fresh, || loses_its_last_write(1, 2));
}

#[test]
fn every_lane_waits_for_coordinators_that_are_gone_and_then_goes_on() -> Verdict {
    let mut sim = pair(config())?;
    for addr in [0, 1].map(|shard| block_of(&sim, shard)) {
        sim.inject(&[Crash(Host::Coordinators)])?;
        sim.outlast_outage(addr)?;
    }
    sim.finish()
}

#[test]
fn another_lane_asks_for_the_lease_when_the_first_hangs() -> Verdict {
    Guard::PartnerPassesLease.without(|| {
        let mut sim = pair(config())?;
        let addr = block_of(&sim, 1);
        sim.inject(&[PauseLane(0, 0)])?;
        for _ in 0..60 {
            assert!(time_write(&mut sim, 0, addr)? < ms(200));
            sim.run_for(ms(50))?;
        }
        assert_eq!(in_sync(&sim, 1), [S0, S1]);
        sim.finish()
    })
}

#[test]
fn a_copy_does_not_take_the_place_of_one_lane_that_hangs() {
    needs(Guard::LanesKeepOnePartner, Progress, || {
        let mut sim = pair(config())?;
        sim.inject(&[PauseLane(0, 1)])?;
        sim.run_to(|sim| in_sync(sim, 1) == [S1])?;
        sim.inject(&[Cut(S0, Host::Coordinators), CloneDisk(0, true)])?;
        sim.run_without_failover(ms(5000))?;
        assert!(sim.is_running(Host::Clone));
        sim.finish()
    });
}

#[test]
fn a_server_with_a_lane_that_hangs_is_given_no_shard_until_that_runs_again() -> Verdict {
    let mut config = config();
    config.server.remirror_after = ms(2000);
    let mut sim = in_lanes(config, &[[0, 1]; 2], &[1, 2, 1])?;
    let is_absent = |sim: &mut Sim| sim.map().servers.by_id[&ServerId(1)].is_absent();
    sim.inject(&[PauseLane(1, 1)])?;
    sim.run_to(is_absent)?;
    assert!(!sim.run_until(ms(5000), |sim| !is_absent(sim))?);
    assert!([S0, S2].iter().all(|server| in_sync(&sim, 1).contains(server)));
    sim.finish()
}

/// Both shards have `count` blocks, which are returned.
fn filled(config: Config, count: usize) -> Verdict<(Sim, [Vec<BlockAddr>; 2])> {
    let mut sim = pair(config)?;
    let blocks = [0, 1].map(|shard| blocks_of(&sim, shard, count));
    for &addr in blocks.iter().flatten() {
        sim.write(0, addr, Placement::Uncached)?;
    }
    Ok((sim, blocks))
}

fn ensure_repaired(sim: &Sim, blocks: &[BlockAddr]) -> Verdict {
    let unrepaired = blocks.iter().find(|&&addr| sim.good_holders(addr).len() < 2);
    ensure(unrepaired.is_none(), Saved, || format!("{unrepaired:?} is left with one copy"))
}

#[test]
fn failed_reads_add_up_over_the_lanes_and_have_all_of_them_reread() {
    for reads in [[8, 0], [4, 4]] {
        needs(Guard::LanesRereadTogether, Saved, || {
            let (mut sim, blocks) = filled(config(), 40)?;
            // The trials after each failure find the sound blocks, so they end at once.
            let damaged = blocks.each_ref().map(|blocks| &blocks[30..]);
            sim.inject(&Vec::from_iter(damaged.concat().into_iter().map(|it| Damage(0, it))))?;
            for (blocks, count) in damaged.into_iter().zip(reads) {
                blocks[..count].iter().try_for_each(|&addr| sim.read(0, addr).map(drop))?;
            }
            sim.run_for(ms(2000))?;
            ensure_repaired(&sim, &damaged.concat())
        });
    }
}

#[test]
fn a_damaged_disk_is_read_once_and_stays_suspect() -> Verdict {
    let (mut sim, [one, other]) = filled(config(), 40)?;
    let damaged = [&one[26..], &other[34..]].concat();
    sim.inject(&Vec::from_iter(damaged.iter().map(|&it| Damage(0, it))))?;
    damaged[..8].iter().try_for_each(|&addr| sim.read(0, addr).map(drop))?;
    let is_rereading = |sim: &mut Sim| sim.status(0).unwrap().is_rereading;
    sim.run_to(is_rereading)?;
    sim.run_to(|sim| !is_rereading(sim))?;
    let is_trusted = |sim: &mut Sim| !sim.status(0).unwrap().is_suspect;
    assert!(!sim.run_until(ms(2000), |sim| is_rereading(sim) || is_trusted(sim))?);
    ensure_repaired(&sim, &damaged)
}

#[test]
fn a_disk_on_which_every_pass_meets_wrong_bytes_is_not_read_for_ever() {
    let (mut sim, [read, _]) = filled(config(), 40).unwrap();
    sim.inject(&[Wear(0, Wear::Rot(60))]).unwrap();
    read.iter().try_for_each(|&addr| sim.read(0, addr).map(drop)).unwrap();
    let (is_rereading, began) = (|sim: &mut Sim| sim.status(0).unwrap().is_rereading, sim.now());
    assert!(is_rereading(&mut sim));
    while sim.run_for(ms(5)).map(|()| is_rereading(&mut sim)).unwrap() {
        assert!(sim.now() - began < ms(3000), "it never rests");
        sim.inject(&[Wear(0, Wear::Rot(30))]).unwrap();
    }
}

#[test]
fn a_restart_rereads_the_disk_until_its_last_lane_has() {
    let scenario = || {
        let (mut sim, [met, unmet]) = filled(config(), 40)?;
        sim.inject(&[Damage(0, unmet[39]), PauseLane(0, 1)])?;
        for &addr in &met[30..] {
            sim.inject(&[Damage(0, addr)])?;
            sim.read(0, addr)?;
        }
        sim.run_for(ms(500))?;
        sim.inject(&[Crash(S0), SetLanes(0, 3), Start(S0)])?;
        sim.await_health()?;
        ensure_repaired(&sim, &unmet)
    };
    // As after an orderly stop, which alone does not begin a pass of its own.
    Guard::OldDiskIsReread.without(|| needs(Guard::LanesRereadTogether, Saved, scenario));
}

#[test]
fn a_disk_that_fails_one_lanes_reads_loses_what_the_other_leads_too() -> Verdict {
    let (mut sim, [read, _]) = filled(config(), 40)?;
    sim.inject(&[Wear(0, Wear::FailReads(100))])?;
    sim.read(0, read[0])?;
    sim.run_to(|sim| [in_sync(sim, 0), in_sync(sim, 1)] == [[S1, S0]; 2])?;
    sim.finish()
}

#[test]
fn the_lanes_share_one_budget_for_resyncs() -> Verdict {
    let mut config = config();
    config.server.resync_blocks_per_s = 200;
    let (mut sim, _) = filled(config, 400)?;
    sim.inject(&[EmptyDisk(1), Start(S1)])?;
    sim.run_to(|sim| sim.counters(0).resync_copies >= 100)?;
    sim.run_for(ms(2000))?;
    let copies = sim.counters(0).resync_copies - 100;
    assert!((300..=440).contains(&copies), "{copies} in two seconds");
    sim.finish()
}
