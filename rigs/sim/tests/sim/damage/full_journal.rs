//! A full disk whose journal has room only for the discards that free some.

use super::*;

/// Block 0 is discarded, and block 1 is not.
fn without_room(servers: &[usize]) -> Verdict<Sim> {
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&[Failure::DiskFull]);
    (0..2).try_for_each(|at| sim.write(0, block(at), Placement::Uncached).map(drop))?;
    sim.perform(0, block(0), Op::Discard)?;
    servers.iter().try_for_each(|&at| sim.inject(&[SmallReserve(at), DiskFull(at, true)]))?;
    Ok(sim)
}

#[test]
fn a_discard_that_frees_nothing_fails_and_the_others_go_on() -> Verdict {
    let mut sim = without_room(&[0, 1])?;
    assert_eq!(sim.perform(0, block(0), Op::Discard)?, Done::Failed(Failure::DiskFull));
    assert!(matches!(sim.perform(0, block(1), Op::Discard)?, Done::Written(_)));
    sim.run_without_failover(ms(3000))?;
    sim.finish()
}

#[test]
fn a_mirror_leaves_at_such_a_discard_and_still_gets_those_that_free_space() -> Verdict {
    let mut sim = without_room(&[1])?;
    for at in 0..2 {
        assert!(matches!(sim.perform(0, block(at), Op::Discard)?, Done::Written(_)));
    }
    sim.run_for(ms(10_000))?;
    assert_eq!(sim.in_sync(), [S0]);
    assert_eq!([0, 1].map(|at| sim.good_holders(block(at))), [vec![0], vec![0, 1]]);
    sim.finish()
}

#[test]
fn a_disk_that_filled_while_it_was_down_gets_the_discards_and_none_of_their_receipts() {
    needs(Guard::FullDiskTakesNoReceipts, Promise::Contract, || {
        let mut sim = without_room(&[])?;
        sim.inject(&[Crash(S1), DiskFull(1, true)])?;
        assert!(matches!(sim.perform(1, block(1), Op::Discard)?, Done::Written(_)));
        sim.inject(&[Start(S1)])?;
        sim.run_to(|sim| sim.good_holders(block(1)) == [0, 1])?;
        assert_eq!(sim.in_sync(), [S0]);
        sim.finish()
    });
}
