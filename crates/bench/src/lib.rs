//! Load for a running cluster, with every answer checked and every wait timed.

mod options;
pub mod report;
pub mod stamp;
pub mod workload;

use std::path::Path;

pub use options::Options;
pub use report::Report;
pub use workload::Workload;

/// Makes a volume, runs the load from node processes, audits, and cleans up.
pub fn measure(_cluster_file: &Path, _options: &Options) -> anyhow::Result<Report> {
    todo!()
}
