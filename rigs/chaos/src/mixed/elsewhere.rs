//! `chaos mixed`: the mixed load on a cluster whose faults come from elsewhere.

use std::path::{self, Path};
use std::{env, fs};

use anyhow::{Context, Result};
use onecopy_check::{Excused, Fault, Report, Verdict, values};
use onecopy_cluster::ClusterFile;
use onecopy_launch::Stop;
use onecopy_os::clock::now;

use super::gateways::Gateways;
use super::{Crowd, MixedLoad, final_reads, make_volume};
use crate::cli::Cli;
use crate::network::Network;
use crate::options::MixedOptions;
use crate::party::{GATEWAYS, Party};

pub fn run(options: &MixedOptions, cluster_file: Option<&Path>) -> Result<Report> {
    let path = path::absolute(cluster_file.context("name the cluster with --cluster FILE")?)?;
    let (file, dir) = (ClusterFile::load(&path)?, path::absolute(&options.dir)?);
    fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
    let (cli, network) =
        (Cli { binary: env::current_exe()?, file: path }, Network::new(dir, false));
    Party::mixed_nodes().try_for_each(|node| network.save_view(&file, node).map(drop))?;
    let (shards, mut gateways) = (make_volume(&cli)?, Gateways::new(network.clone()));
    let sockets =
        (0..GATEWAYS).map(|id| gateways.start(id, &cli.binary)).collect::<Result<Vec<_>>>()?;

    let (stop, start) = (Stop::on_first_signal()?, now());
    let mut load = MixedLoad::start(&cli, &network, &sockets)?;
    Crowd::gather(&mut load, &sockets);
    stop.sleep(options.duration);
    let mut record = load.stop();
    let (kind, target, excused) = ("outages".into(), "all".into(), Excused::Everybody);
    let outages = options.outages.then(|| Fault { kind, target, start, end: now(), excused });

    let mut recovery = Verdict::on("P2 recovery");
    recovery.examined = "the status, and a complete audit".into();
    if let Err(error) = cli.settle().and_then(|()| cli.audit()) {
        recovery.violated(|| format!("{error:#}"));
    }
    record.calls.extend(final_reads(&cli.file)?);
    let mut report = values::check(&record, outages.as_slice(), &shards);
    report.verdicts.push(recovery);
    Ok(report)
}
