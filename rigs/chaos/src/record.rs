//! `chaos record`: this host's share of a run whose faults come from elsewhere.

use std::path::{self, Path};

use anyhow::{Context, Result, ensure};
use onecopy_check::record::{Recorder, Subject};
use onecopy_client::{Client, ClusterFile, Options, Request, Response, Volume};
use onecopy_cluster::Control;
use onecopy_launch::Stop;

use crate::clock_sync;
use crate::load::Load;
use crate::node::Task;
use crate::node_process::NodeProcess;
use crate::options::RecordOptions;
use crate::recorded_volume::value_in;

const SCAN_BATCH: u64 = 512;

pub fn run(options: &RecordOptions, cluster_file: Option<&Path>) -> Result<()> {
    let host = || rustix::system::uname().nodename().to_string_lossy().into_owned();
    let name = options.name.clone().unwrap_or_else(host);
    let recorder = Recorder::create(&options.dir, &name, None)?;
    let clock = clock_sync::start(options, recorder)?;
    let task = (options.nodes > 0).then(|| plan(options, name, cluster_file)).transpose()?;
    let stop = Stop::on_first_signal()?;
    let nodes = (0..options.nodes).filter_map(|_| task.clone()).map(NodeProcess::start);
    let nodes: Vec<_> = nodes.collect::<Result<_>>()?;
    NodeProcess::await_service(&Vec::from_iter(&nodes))?;
    eprintln!("recording in {}", options.dir.display());
    stop.sleep(options.duration);
    NodeProcess::finish(nodes)?;
    task.map(NodeProcess::read_back).transpose()?;
    clock.finish()
}

fn plan(options: &RecordOptions, name: String, cluster_file: Option<&Path>) -> Result<Task> {
    let cluster_file = cluster_file.context("name the cluster with --cluster FILE")?;
    let file = ClusterFile::load(cluster_file)?;
    let client = Client::connect(&file, Options { cache: 0, ..Options::default() })?;
    let volume = client.volume(&options.volume)?;
    let shards = Control::new(&file).map()?.shards.len() as u32;
    let subject = Subject { volume: volume.id(), shards };
    Load::new(subject, volume.blocks())?;
    refuse_real_data(&volume)?;
    Ok(Task {
        name,
        cluster_file: cluster_file.into(),
        subject,
        records: path::absolute(&options.dir)?,
        load: Some(options.load),
    })
}

/// Other hosts may have begun to write, so blocks of the load are allowed.
fn refuse_real_data(volume: &Volume) -> Result<()> {
    for first in (0..volume.blocks()).step_by(SCAN_BATCH as usize) {
        let blocks = first..volume.blocks().min(first + SCAN_BATCH);
        for (block, response) in blocks.clone().zip(volume.batch(blocks.map(Request::Scan))) {
            ensure!(
                matches!(response?, Response::Read(page) if value_in(volume, block, &page).is_some()),
                "block {block} of {:?} holds data, which the load would overwrite; use a new volume",
                volume.name()
            );
        }
    }
    Ok(())
}
