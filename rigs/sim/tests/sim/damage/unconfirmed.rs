//! Blocks that the store's format 1 left with only a CRC.

use onecopy_sim::{Fault, Host};

use super::*;

fn migrate(sim: &mut Sim, servers: &[usize]) -> Verdict {
    servers.iter().try_for_each(|&at| sim.inject(&[Wear(at, Migrate)]))?;
    sim.repair()
}

#[test]
fn blocks_of_format_1_are_compared_and_confirmed_promptly() -> Verdict {
    for servers in [&[0, 1][..], &[0], &[1]] {
        let mut sim = filled(config())?;
        sim.inject(&[Damage(servers[0], BLOCK)])?;
        migrate(&mut sim, servers)?;
        assert_eq!(damage(&mut sim, servers[0]).unconfirmed, BLOCKS);
        sim.run_for(ms(6000))?;
        // Only a confirmed copy repairs the damaged one.
        if servers.len() == 2 {
            assert_eq!(sim.lost_blocks(), [BLOCK]);
            sim.write(0, BLOCK, Placement::Uncached)?;
        }
        assert_eq!([0, 1].map(|at| damage(&mut sim, at)), [Counts::default(); 2]);
        assert_all_good_on(&sim, [0, 1]);
        sim.finish()?;
    }
    Ok(())
}

/// Half of the blocks of one disk are other pages, which pass the CRC of format 1. The rest fail
/// it, and leave the other disk's copies alone.
fn with_wrong_pages(config: Config, liar: usize) -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { inspections: 0.01, ..config })?;
    sim.inject(&[Wear(liar, LoseWrites(100))])?;
    fill(&mut sim).map(|()| sim)
}

#[test]
fn two_unconfirmed_copies_that_differ_are_both_damaged_even_in_a_move() -> Verdict {
    let drain_beside = |liar| {
        let mut sim = with_wrong_pages(config_with_spare(), liar)?;
        sim.excuse(&[Failure::Corrupt]);
        migrate(&mut sim, &[0, 1])?;
        sim.inject(&[Drain(1)])?;
        sim.run_to(|sim| sim.map().has_retired(ServerId(1)))?;
        assert_eq!(damage(&mut sim, 0).lost, BLOCKS);
        blocks().try_for_each(|addr| scan(&mut sim, addr).map(drop))?;
        sim.finish()
    };
    needs(Guard::UnconfirmedIsCompared, Promise::Saved, || drain_beside(0));
    drain_beside(1)
}

fn finish_with_none_lost(sim: &mut Sim) -> Verdict {
    let lost = damage(sim, 0).lost;
    ensure(lost == 0, Promise::Saved, || format!("{lost} blocks are lost"))?;
    sim.finish()
}

#[test]
fn a_former_holder_keeps_the_copies_that_alone_can_second_the_primarys() {
    let scenario = || {
        for_each_timing(5, |mut config| {
            (config.servers, config.server.resync_blocks_per_s) = (3, 100);
            let mut sim = filled(config)?;
            sim.inject(&[Drain(1)])?;
            sim.run_to(|sim| sim.in_sync() == [S0, S2])?;
            sim.inject(&[Crash(S1), Crash(S2)])?;
            sim.run_to(|sim| sim.in_sync() == [S0])?;
            assert!(sim.map().shards[0].former.contains(ServerId(1)), "it is released already");
            sim.inject(&[Wear(0, Migrate), Wear(1, Migrate), EmptyDisk(2)])?;
            for server in [S0, S1, S2] {
                sim.inject(&[Start(server)])?;
                sim.run_for(ms(15_000))?;
            }
            finish_with_none_lost(&mut sim)?;
            assert_all_good_on(&sim, [0, 2]);
            Ok(())
        })
    };
    scenario().unwrap();
    Guard::AbsentHolderFreesNoCopy
        .without(|| needs(Guard::UnconfirmedFreesNoCopy, Promise::Saved, scenario));
}

/// The second copies are on a drained server that has been down for longer than `remirror_after`.
fn with_a_silent_former_holder() -> Verdict<Sim> {
    let mut config = config_with_spare();
    config.server.remirror_after = ms(5000);
    let mut sim = filled(config)?;
    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    sim.inject(&[Wear(0, Migrate), Wear(1, Migrate), Start(S0), Drain(1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0, S2])?;
    sim.run_for(ms(20_000)).map(|()| sim)
}

#[test]
fn a_silent_former_holder_can_still_second_its_blocks_when_it_returns() -> Verdict {
    for faults in [&[][..], &[DeclareLost(1)]] {
        let mut sim = with_a_silent_former_holder()?;
        sim.inject(faults)?;
        sim.run_for(ms(5000))?;
        sim.inject(&[Start(S1)])?;
        sim.run_for(ms(20_000))?;
        finish_with_none_lost(&mut sim)?;
        assert_all_good_on(&sim, [0, 2]);
    }
    Ok(())
}

#[test]
fn so_can_one_that_is_given_the_shard_back_and_that_the_leaver_cannot_ask() -> Verdict {
    let mut sim = with_a_silent_former_holder()?;
    sim.inject(&[Replace(2, 1)])?;
    sim.run_for(ms(4500))?;
    sim.inject(&[Start(S1)])?;
    sim.run_for(ms(20_000))?;
    finish_with_none_lost(&mut sim)?;
    assert_all_good_on(&sim, [0, 1]);
    Ok(())
}

#[test]
fn once_it_is_declared_lost_they_are_barred_for_recover() -> Verdict {
    let mut sim = with_a_silent_former_holder()?;
    sim.inject(&[DeclareLost(1)])?;
    sim.run_for(ms(20_000))?;
    assert_eq!(damage(&mut sim, 0).lost, BLOCKS);
    Ok(())
}

#[test]
fn a_read_that_comes_before_the_pass_gets_no_wrong_page() {
    for liar in [0, 1] {
        needs(Guard::UnconfirmedIsCompared, Promise::Fresh, || {
            let mut config = config();
            config.server.resync_blocks_per_s = 10;
            let mut sim = with_wrong_pages(config, liar)?;
            sim.excuse(&[Failure::Corrupt]);
            migrate(&mut sim, &[0, 1])?;
            let reads = blocks().map(|addr| sim.call(1, addr, Op::Scan));
            let mut failed = 0;
            for read in reads.collect::<Verdict<Vec<_>>>()? {
                failed += u64::from(sim.wait(read)? == Done::Failed(Failure::Corrupt));
            }
            sim.run_for(ms(60_000))?;
            let Counts { damaged, unconfirmed, .. } = damage(&mut sim, 1);
            assert_eq!([failed, damage(&mut sim, 0).lost, damaged + unconfirmed], [BLOCKS; 3]);
            Ok(())
        });
    }
}

#[test]
fn a_wrong_page_is_not_served_while_the_mirror_is_away() {
    needs(Guard::LoneCrcIsBarred, Promise::Fresh, || {
        for_each_timing(5, |mut config| {
            config.server.resync_blocks_per_s = 10;
            let mut sim = with_wrong_pages(config, 0)?;
            sim.excuse(&[Failure::Corrupt, Failure::Unavailable]);
            migrate(&mut sim, &[0, 1])?;
            sim.run_to(|sim| sim.in_sync() == [S0, S1] && sim.duty(0) == Duty::Serving)?;
            sim.inject(&[Crash(S1)])?;
            let reads = blocks().map(|addr| sim.call(1, addr, Op::Scan));
            let reads = reads.collect::<Verdict<Vec<_>>>()?;
            reads.into_iter().try_for_each(|read| sim.wait(read).map(drop))
        })
    });
}

/// Half of them do not end in their plain CRC, but may end in one with a private seed.
#[test]
fn every_uncompared_page_waits_for_the_mirror_and_is_barred_if_that_comes_back_empty() -> Verdict {
    let mut sim = filled(config())?;
    sim.excuse(&[Failure::Unavailable]);
    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    sim.inject(&[Wear(0, Migrate), Start(S0)])?;
    let reads = blocks().map(|addr| sim.call(1, addr, Op::Scan)).collect::<Verdict<Vec<_>>>()?;
    let reads = reads.into_iter().map(|read| sim.wait(read)).collect::<Verdict<Vec<_>>>()?;
    assert_eq!(reads.iter().filter(|it| matches!(it, Done::Read(..))).count(), 0);
    sim.inject(&[EmptyDisk(1), Start(S1)])?;
    sim.run_for(ms(20_000))?;
    assert_eq!(damage(&mut sim, 0).lost, BLOCKS);
    sim.finish()
}

#[test]
fn a_wrong_page_is_neither_served_nor_copied_once_the_mirror_is_declared_lost() {
    needs(Guard::LoneCrcIsBarred, Promise::Saved, || {
        let mut sim = with_wrong_pages(config_with_spare(), 0)?;
        sim.excuse(&[Failure::Corrupt, Failure::Unavailable]);
        sim.inject(&[Crash(S1)])?;
        sim.run_to(|sim| sim.in_sync() == [S0])?;
        sim.inject(&[Wear(0, Migrate), Start(S0), DeclareLost(1), Drain(1)])?;
        sim.run_for(ms(30_000))?;
        for addr in blocks() {
            assert_eq!(scan(&mut sim, addr)?, Done::Failed(Failure::Corrupt));
        }
        Ok(())
    });
}

#[test]
fn a_move_off_a_mirror_that_is_away_bars_no_block_that_it_can_vouch_for() -> Verdict {
    for_each_timing(5, |timing| {
        let mut sim = filled(Config { seed: timing.seed, ..config_with_spare() })?;
        sim.inject(&[Crash(S1)])?;
        sim.run_to(|sim| sim.in_sync() == [S0])?;
        sim.inject(&[Wear(0, Migrate), Wear(1, Migrate), Start(S0), Drain(1)])?;
        sim.run_for(ms(10_000))?;
        sim.inject(&[Start(S1)])?;
        sim.run_to(|sim| blocks().all(|addr| sim.good_holders(addr).contains(&2)))?;
        assert_eq!(sim.lost_blocks(), []);
        sim.finish()
    })
}

#[test]
fn a_wrong_page_does_not_repair_a_rotten_copy() {
    for (liar, rotten) in [(0, 1), (1, 0)] {
        needs(Guard::LoneCrcIsBarred, Promise::Saved, || {
            let mut sim = with_wrong_pages(config(), liar)?;
            sim.excuse(&[Failure::Corrupt]);
            sim.inject(&[Wear(rotten, Rot(100))])?;
            migrate(&mut sim, &[0, 1])?;
            sim.run_for(ms(20_000))?;
            blocks().try_for_each(|addr| scan(&mut sim, addr).map(drop))?;
            assert_eq!([0, 1].map(|at| damage(&mut sim, at).lost), [BLOCKS; 2]);
            Ok(())
        });
    }
}

#[test]
fn nor_is_one_copied_that_the_mirror_never_had() {
    expect_lone_pages_to_be_barred(config(), |sim| {
        fill(sim)?;
        sim.inject(&[Wear(0, WrongPages(100))])
    });
}

/// 0.2.0 did not read a lone write back.
#[test]
fn nor_one_that_is_left_in_the_place_of_a_lost_write() {
    expect_lone_pages_to_be_barred(Config { checks_lone_commits: false, ..config() }, |sim| {
        sim.inject(&[Wear(0, LoseWrites(100))])?;
        Guard::LoneWriteIsReadBack.without(|| fill(sim))
    });
}

/// Server 0 is alone while it gets its wrong pages.
fn expect_lone_pages_to_be_barred(config: Config, write_wrongly: impl Fn(&mut Sim) -> Verdict) {
    needs(Guard::LoneCrcIsBarred, Promise::Saved, || {
        let mut sim = filled(config.clone())?;
        sim.excuse(&[Failure::Corrupt]);
        sim.inject(&[Crash(S1)])?;
        write_wrongly(&mut sim)?;
        migrate(&mut sim, &[0, 1])?;
        sim.run_for(ms(20_000))?;
        for addr in blocks() {
            assert_eq!(scan(&mut sim, addr)?, Done::Failed(Failure::Corrupt));
        }
        Ok(())
    });
}

/// Writes every other one of `addrs` with a page that ends in its own CRC, and returns those.
fn write_both_kinds(sim: &mut Sim, addrs: &[BlockAddr]) -> Verdict<Vec<BlockAddr>> {
    let mut ending_in_crc = Vec::new();
    for &addr in addrs {
        let write = sim.call(0, addr, Op::Write(Placement::Uncached))?;
        assert!(matches!(sim.wait(write)?, Done::Written(_)));
        ending_in_crc.extend(write.0.is_multiple_of(2).then_some(addr));
    }
    assert_eq!(ending_in_crc.len(), addrs.len() / 2);
    Ok(ending_in_crc)
}

fn assert_all_good_but(sim: &mut Sim, barred: &[BlockAddr]) {
    assert_all_but_are_on(sim, barred, [0, 1]);
}

fn assert_all_but_are_on(sim: &mut Sim, barred: &[BlockAddr], holders: [usize; 2]) {
    let count = barred.len() as u64;
    let expected = Counts { damaged: count, lost: count, unconfirmed: 0 };
    assert_eq!(holders.map(|at| damage(sim, at)), [expected; 2]);
    assert_eq!(sim.lost_blocks(), barred);
    for addr in blocks().filter(|it| !barred.contains(it)) {
        assert_eq!(sim.good_holders(addr), holders, "{addr:?}");
    }
}

#[test]
fn writes_that_the_mirror_had_missed_reach_it_unless_they_end_in_their_own_crc() -> Verdict {
    let mut sim = filled(config())?;
    sim.inject(&[Crash(S1)])?;
    let barred = write_both_kinds(&mut sim, &[0, 1, BLOCKS, BLOCKS + 1].map(block))?;
    migrate(&mut sim, &[0, 1])?;
    sim.run_for(ms(10_000))?;
    assert_all_good_but(&mut sim, &barred);
    sim.finish()
}

#[test]
fn so_they_do_if_the_resync_could_not_read_them() -> Verdict {
    let mut sim = filled(config())?;
    sim.inject(&[Crash(S1)])?;
    let barred = write_both_kinds(&mut sim, &[0, 1].map(block))?;
    sim.inject(&[Wear(0, Migrate), Wear(1, Migrate)])?;
    sim.inject(&[Wear(0, FailReads(100)), Start(S0), Start(S1)])?;
    sim.run_for(ms(15_000))?;
    assert_eq!(sim.in_sync().len(), 2);
    assert_eq!([0, 1].map(|at| sim.good_holders(block(at))), [[0]; 2]);
    sim.inject(&[Wear(0, FailReads(0))])?;
    sim.run_for(ms(30_000))?;
    assert_all_good_but(&mut sim, &barred);
    Ok(())
}

/// Server 0 was dropped with later versions of every block, which never reached server 1. They are
/// discards, as bytes with only a CRC would show by themselves that they are from that time.
#[test]
fn no_block_is_lost_until_a_resync_has_undone_the_later_ones_of_its_mirror() -> Verdict {
    for_each_timing(5, |mut config| {
        (config.server.resync_blocks_per_s, config.inspections) = (10, 0.01);
        let mut sim = Sim::healthy(config)?;
        let barred = write_both_kinds(&mut sim, &Vec::from_iter(blocks()))?;
        let lone = Vec::from_iter(blocks().filter(|it| !barred.contains(it)));
        sim.inject(&[Cut(S0, S1)])?;
        lone.iter().try_for_each(|&addr| sim.call(0, addr, Op::Discard).map(drop))?;
        sim.run_for(ms(100))?;
        sim.inject(&[Crash(Host::Node(0)), PowerCut(S0)])?;
        sim.run_to(|sim| sim.in_sync() == [S1] && sim.duty(1) == Duty::Serving)?;
        sim.inject(&[Wear(0, LackReplaced), Wear(0, Migrate), Wear(1, Migrate)])?;
        assert!(lone.iter().all(|&it| sim.good_holders(it) == [1]), "a discard is not stored");
        sim.repair()?;
        let reads = lone.iter().map(|&addr| sim.call(1, addr, Op::Scan));
        for read in reads.collect::<Verdict<Vec<_>>>()? {
            assert!(matches!(sim.wait(read)?, Done::Read(..)));
        }
        sim.run_for(ms(60_000))?;
        assert_all_good_on(&sim, [0, 1]);
        sim.finish()
    })
}

/// Server 1 was down while every block was written, and then both were converted.
fn with_missed_writes(mut sim: Sim) -> Verdict<(Sim, Vec<BlockAddr>)> {
    sim.inject(&[Crash(S1)])?;
    let barred = write_both_kinds(&mut sim, &Vec::from_iter(blocks()))?;
    sim.inject(&[Wear(0, Migrate), Wear(1, Migrate)])?;
    Ok((sim, barred))
}

#[test]
fn so_they_do_if_some_reads_fail_for_a_while() -> Verdict {
    for_each_timing(5, |config| {
        let (mut sim, barred) = with_missed_writes(filled(config)?)?;
        sim.inject(&[Wear(0, FailReads(50)), Start(S0), Start(S1)])?;
        sim.run_for(ms(15_000))?;
        sim.inject(&[Wear(0, FailReads(0))])?;
        sim.run_for(ms(30_000))?;
        assert_all_good_but(&mut sim, &barred);
        Ok(())
    })
}

#[test]
fn nor_do_such_reads_cost_a_block_that_both_disks_have() -> Verdict {
    for_each_timing(6, |config| {
        let flaky = config.seed as usize % 2;
        let mut sim = filled(config)?;
        sim.inject(&[Wear(0, Migrate), Wear(1, Migrate)])?;
        sim.inject(&[Wear(flaky, FailReads(60)), Start(S0), Start(S1)])?;
        sim.run_for(ms(15_000))?;
        sim.inject(&[Wear(flaky, FailReads(0))])?;
        sim.run_for(ms(30_000))?;
        assert_all_good_but(&mut sim, &[]);
        Ok(())
    })
}

#[test]
fn missed_writes_reach_a_mirror_that_has_no_block_of_the_shard() -> Verdict {
    let (mut sim, barred) = with_missed_writes(Sim::healthy(config())?)?;
    sim.inject(&[Start(S0), Start(S1)])?;
    sim.run_for(ms(15_000))?;
    assert_all_good_but(&mut sim, &barred);
    sim.finish()
}

#[test]
fn and_the_server_that_has_taken_its_place_if_it_starts_late() -> Verdict {
    let replace = [Drain(2), Replace(1, 2)];
    for leave in [&[Drain(1)][..], &replace, &[&replace[..], &[DeclareLost(1)]].concat()] {
        for has_blocks in [true, false] {
            let start = if has_blocks { filled } else { Sim::healthy };
            let (mut sim, barred) = with_missed_writes(start(config_with_spare())?)?;
            sim.inject(&[Start(S0)])?;
            sim.inject(leave)?;
            sim.run_to(|sim| sim.in_sync() == [S0, S2])?;
            sim.run_for(ms(15_000))?;
            sim.inject(&[Start(S1)])?;
            sim.run_for(ms(30_000))?;
            assert_all_but_are_on(&mut sim, &barred, [0, 2]);
        }
    }
    Ok(())
}

/// A new disk has no note of the old pair, and has to go by that of the copy's holder.
fn move_before_the_mirror_starts(config: Config, moves: &[Fault], to: [usize; 2]) -> Verdict {
    let (mut sim, barred) = with_missed_writes(filled(config)?)?;
    sim.inject(&[&[Start(S0)], moves].concat())?;
    sim.run_to(|sim| to.iter().all(|&at| sim.in_sync().contains(&Host::Server(at))))?;
    sim.run_for(ms(15_000))?;
    sim.inject(&[Start(S1)])?;
    sim.run_for(ms(30_000))?;
    assert_eq!(sim.lost_blocks(), barred);
    for addr in blocks().filter(|it| !barred.contains(it)) {
        assert!(to.iter().all(|at| sim.good_holders(addr).contains(at)), "{addr:?}");
        assert!(matches!(scan(&mut sim, addr)?, Done::Read(..)), "{addr:?}");
    }
    Ok(())
}

#[test]
fn also_if_that_server_is_to_lead() -> Verdict {
    let config = Config { homes: vec![[1, 0].map(ServerId)], ..config_with_spare() };
    move_before_the_mirror_starts(config, &[Drain(2), Replace(1, 2)], [0, 2])
}

#[test]
fn also_if_both_servers_of_that_time_have_left() -> Verdict {
    move_before_the_mirror_starts(Config { servers: 4, ..config() }, &[Drain(1), Drain(0)], [2, 3])
}

#[test]
fn and_the_mirror_itself_after_a_move_that_was_called_off() -> Verdict {
    let (mut sim, barred) = with_missed_writes(filled(config_with_spare())?)?;
    sim.inject(&[Drain(1), Replace(2, 1), Start(S0), Start(S1)])?;
    assert!(sim.map().shards[0].former.contains(ServerId(2)), "no move was called off");
    sim.run_for(ms(10_000))?;
    assert_all_good_but(&mut sim, &barred);
    Ok(())
}

/// The old release was stopped in a move, so a third disk lacks writes that both holders had. Any of
/// the primary's may be a wrong page, which only the mirror's copy would show.
#[test]
fn a_newcomer_that_had_yet_to_get_a_block_does_not_vouch_for_it() {
    for order in [&[][..], &[Replace(2, 1)]] {
        for mirror in [&[][..], &[Wear(1, Rot(100)), Start(S1)], &[EmptyDisk(1), Start(S1)]] {
            needs(Guard::OnlyPartnerVouches, Promise::Fresh, || {
                let mut config = config_with_spare();
                config.server.resync_blocks_per_s = 50;
                let mut sim = filled(config)?;
                sim.excuse(&[Failure::Corrupt, Failure::Unavailable]);
                sim.inject(&[Drain(1)])?;
                sim.run_to(|sim| blocks().any(|addr| sim.good_holders(addr).contains(&2)))?;
                sim.inject(&[Wear(1, Migrate), Wear(2, Migrate)])?;
                sim.run_to(|sim| sim.in_sync() == [S0])?;
                let rest = Vec::from_iter(blocks().filter(|&it| sim.good_holders(it) == [0, 1]));
                assert!(rest.len() > 2, "the move is nearly over");
                sim.inject(
                    &[&[Wear(0, Migrate)], order, mirror, &[Start(S0), Start(S2)]].concat(),
                )?;
                sim.run_for(ms(10_000))?;
                let reads = rest.into_iter().map(|addr| sim.call(1, addr, Op::Scan));
                let reads = reads.collect::<Verdict<Vec<_>>>()?;
                sim.run_for(ms(500))?;
                let is_served =
                    reads.iter().any(|&it| matches!(sim.result(it), Some(Done::Read(..))));
                ensure(!is_served, Promise::Fresh, || "an uncompared page was served".into())
            });
        }
    }
}

#[test]
fn a_copy_beside_a_rotten_one_is_listed_as_lost_before_anybody_reads_it() {
    needs(Guard::LoneCrcIsAskedAgain, Promise::Saved, || {
        let mut sim = filled(config())?;
        sim.inject(&[Damage(1, BLOCK)])?;
        migrate(&mut sim, &[0, 1])?;
        sim.run_for(ms(6000))?;
        ensure(damage(&mut sim, 0).lost == 1, Promise::Saved, || "it is not listed".into())
    });
}

#[test]
fn a_confirmed_copy_replaces_an_unconfirmed_one_that_differs() -> Verdict {
    for liar in [0, 1] {
        let mut sim = with_wrong_pages(config(), liar)?;
        migrate(&mut sim, &[liar])?;
        sim.run_for(ms(6000))?;
        assert_all_good_on(&sim, [0, 1]);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_good_copy_whose_reads_fail_for_a_while_is_not_replaced_by_a_wrong_page() {
    for (liar, honest) in [(0, 1), (1, 0)] {
        let scenario = || {
            let mut sim = with_wrong_pages(config(), liar)?;
            sim.excuse(&[Failure::Corrupt]);
            sim.inject(&[Wear(0, Migrate), Wear(1, Migrate)])?;
            sim.inject(&[Wear(honest, FailReads(100)), Start(S0), Start(S1)])?;
            sim.run_for(ms(15_000))?;
            assert!(damage(&mut sim, honest).damaged > 0, "no read has failed");
            sim.inject(&[Wear(honest, FailReads(0))])?;
            sim.run_for(ms(30_000))?;
            assert_eq!([0, 1].map(|at| damage(&mut sim, at).lost), [BLOCKS; 2]);
            sim.finish()
        };
        scenario().unwrap();
        // A disk that reads nothing also fails to read a repair back.
        Guard::RepairIsReadBack
            .without(|| needs(Guard::UnconfirmedIsCompared, Promise::Saved, scenario));
    }
}

/// The partner answers late, while the primary is reading its own copy again.
#[test]
fn a_read_that_a_dispute_overtakes_gives_no_wrong_page() -> Verdict {
    for_each_timing(10, |mut config| {
        config.server.resync_blocks_per_s = 10;
        config.read_delay = ms(20);
        let late = ms(1000 + 5 * config.seed);
        let mut sim = with_wrong_pages(config, 0)?;
        sim.excuse(&[Failure::Corrupt, Failure::Unavailable]);
        migrate(&mut sim, &[0, 1])?;
        sim.run_to(|sim| sim.in_sync() == [S0, S1] && sim.duty(0) == Duty::Serving)?;
        sim.inject(&[StallReads(1)])?;
        let reads = blocks().map(|addr| sim.call(1, addr, Op::Scan));
        let reads = reads.collect::<Verdict<Vec<_>>>()?;
        sim.run_for(late)?;
        sim.inject(&[ResumeDisk(1)])?;
        reads.into_iter().try_for_each(|read| sim.wait(read).map(drop))
    })
}
