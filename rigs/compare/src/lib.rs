//! What the timing programs of this package share: a cluster to time, and `onecopy bench` on it.

use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onecopy_cluster::ClusterFile;
use onecopy_launch::{LocalCluster, Spec};
use serde_json::Value;

/// The limit on every wait for a cluster.
pub const CLUSTER_TIMEOUT: Duration = Duration::from_secs(300);

/// Starts a cluster whose file `edit` has changed, and waits until it has settled.
pub fn start_edited(
    binary: &Path,
    dir: &Path,
    spec: &Spec,
    edit: impl FnOnce(&mut ClusterFile),
) -> Result<LocalCluster> {
    let mut cluster = LocalCluster::prepare(binary, dir, spec)?;
    let mut file = cluster.file().clone();
    edit(&mut file);
    file.save(cluster.file_path())?;
    cluster.start_all()?;
    cluster.wait_until_settled(CLUSTER_TIMEOUT)?;
    Ok(cluster)
}

/// The command that prints a [`Report`]. `flags` are split at spaces.
pub fn bench(binary: &Path, cluster_file: &Path, flags: &str) -> Command {
    let mut bench = Command::new(binary);
    bench.args(["bench", "--json", "--cluster"]).arg(cluster_file).args(flags.split(' '));
    bench
}

/// What a run of `onecopy bench` measured. It is kept as JSON, as the binary may be another release.
pub struct Report(Value);

impl From<Value> for Report {
    fn from(fields: Value) -> Self {
        Self(fields)
    }
}

impl Report {
    /// Fails if the run did.
    pub fn of(run: Output) -> Result<Self> {
        ensure!(run.status.success(), "the run failed: {}", String::from_utf8_lossy(&run.stderr));
        Ok(Self(serde_json::from_slice(&run.stdout)?))
    }

    /// The number at a JSON pointer, such as `/reads_per_s`.
    pub fn figure(&self, pointer: &str) -> Result<f64> {
        let figure = self.0.pointer(pointer).and_then(Value::as_f64);
        figure.with_context(|| format!("the report has no {pointer}"))
    }

    /// The process ids in a status's list of `servers` or `coordinators`, with any leader's first.
    pub fn pids(&self, list: &str) -> Vec<u32> {
        let mut members = Vec::from_iter(self.0[list].as_array().into_iter().flatten());
        members.sort_by_key(|it| it["leader"] != true);
        members.iter().filter_map(|it| Some(it["pid"].as_u64()? as u32)).collect()
    }

    /// Adds a figure that was measured beside the run.
    pub fn add(&mut self, name: &str, figure: f64) {
        self.0[name] = figure.into();
    }

    /// How many cores the nodes kept busy.
    pub fn node_cores(&self) -> Result<f64> {
        Ok(self.figure("/node_cpu_seconds")? / self.figure("/seconds")?)
    }

    /// How many cores the servers kept busy.
    pub fn server_cores(&self) -> Result<f64> {
        Ok(self.figure("/server_cpu_seconds")? / self.figure("/seconds")?)
    }
}
