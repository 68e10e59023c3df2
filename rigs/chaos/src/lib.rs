//! Runs real processes under load and faults, records what callers saw, and checks the promises.
//!
//! Faults hit only processes that the run itself started, one fault at a time, so each shard keeps
//! a current disk. A fault lasts until service has resumed without it being undone. The seed fixes
//! the faults and their targets, but not the timing of real processes.
//!
//! A test that needs one order of events makes the moves itself, on a [`Stage`].

mod cli;
mod clock_sync;
mod damage;
mod inject;
mod kind;
mod load;
mod local;
mod membership;
pub mod mixed;
mod network;
mod node;
mod node_process;
mod options;
mod party;
mod record;
mod recorded_volume;
mod stage;
mod timeline;
mod upkeep;

use std::path::Path;

use anyhow::{Context, Result};
use onecopy_check::{Evidence, Report};

pub use self::cli::{Cli, within_a_minute};
pub use self::network::{Harm, Network};
pub use self::options::Options;
use self::options::{CheckOptions, Command};
pub use self::party::Party;
pub use self::stage::{Setup, Stage};

/// Does what `onecopy chaos` was asked to. There is a report unless it only recorded.
pub fn run(options: Options, cluster_file: Option<&Path>) -> Result<Option<Report>> {
    match options.command {
        None => local::run(&options.local).map(Some),
        Some(Command::Check(options)) => check(&options).map(Some),
        Some(Command::Record(options)) => record::run(&options, cluster_file).map(|()| None),
        Some(Command::Mixed(options)) => mixed::elsewhere::run(&options, cluster_file).map(Some),
        Some(Command::DoomedWriter { file }) => {
            mixed::succession::write_until_killed(&file).map(|()| None)
        }
        Some(Command::Node { task }) => node::run(&serde_json::from_str(&task)?).map(|()| None),
    }
}

fn check(options: &CheckOptions) -> Result<Report> {
    let evidence = Evidence::load(&options.dirs, options.faults.as_deref())?;
    let path = options.timeline.clone().unwrap_or_else(|| options.dirs[0].join("timeline.svg"));
    timeline::draw(&evidence, &path).with_context(|| format!("cannot write {}", path.display()))?;
    eprintln!("the timeline is in {}", path.display());
    Ok(onecopy_check::check(&evidence))
}
