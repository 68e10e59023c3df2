//! A lone primary's disk loses its very last write, and no node is left that saw it.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::Fresh;
use onecopy_sim::{Config, Done, Fault, Host, Op, Sim, Verdict, ms};
use onecopy_wire::ServerId;
use onecopy_wire::session::{Failure, Placement};

use crate::guards::needs;
use crate::script::*;

/// Server 2 is server 0's partner in another shard.
fn three_servers() -> Config {
    let home = |second| [ServerId(0), ServerId(second)];
    Config { homes: vec![home(1), home(2)], ..config_with_spare() }
}

/// Server 0 leads the shard of the block that this returns, with no mirror.
fn alone(config: Config) -> Verdict<(Sim, onecopy_wire::BlockAddr)> {
    let mut sim = Sim::healthy(config)?;
    let addr = (0..).map(block).find(|&addr| sim.map().locate(addr).shard.0 == 0).unwrap();
    sim.inject(&[Crash(S1)])?;
    sim.write(0, addr, Placement::Uncached)?;
    Ok((sim, addr))
}

fn loses_its_last_write(config: Config, meanwhile: &[Fault]) -> Verdict {
    let (mut sim, addr) = alone(config)?;
    sim.excuse(&[Failure::DiskBehind]);
    sim.inject(meanwhile)?;
    sim.write(0, addr, Placement::Uncached)?;
    sim.inject(&[BackUp(0)])?;
    sim.write(0, addr, Placement::Uncached)?;
    sim.inject(&[Crash(Host::Node(0)), Crash(Host::Node(1)), Crash(Host::Node(2)), OldDisk(0)])?;
    sim.inject(&[Rejoin(Host::Coordinators), Start(S0), Start(Host::Node(1))])?;
    assert_eq!(sim.perform(1, addr, Op::Read)?, Done::Failed(Failure::DiskBehind));
    Ok(())
}

#[test]
fn a_third_server_exposes_it() {
    let unreported = [Cut(S0, Host::Coordinators)];
    needs(Guard::LoneCommitWitnessed, Fresh, || loses_its_last_write(three_servers(), &unreported));
}

#[test]
fn the_coordinators_expose_it_where_there_is_no_third_server() {
    needs(Guard::LoneCommitWitnessed, Fresh, || loses_its_last_write(config(), &[]));
}

#[test]
fn the_coordinators_expose_it_when_the_third_server_falls_silent() {
    let silent = [Cut(S0, S2)];
    needs(Guard::LoneCommitWitnessed, Fresh, || loses_its_last_write(three_servers(), &silent));
}

#[test]
fn with_no_witness_in_reach_only_the_first_write_waits() -> Verdict {
    let (mut sim, addr) = alone(config())?;
    sim.inject(&[Crash(Host::Coordinators)])?;
    let began = sim.now();
    (0..100).try_for_each(|_| sim.write(0, addr, Placement::Uncached).map(drop))?;
    assert!(sim.now() - began < ms(800), "{:?}", sim.now() - began);
    sim.finish()
}
