//! `clear-suspect`: an operator vouches for a disk that has failed reads.

use anyhow::{Result, anyhow};
use onecopy_inspect::clear_suspect;
use onecopy_wire::ServerId;
use serde_json::json;

use crate::global::Global;

#[derive(clap::Args)]
pub struct Options {
    /// The server's id
    #[arg(value_name = "K")]
    server: u32,
}

pub fn clear(Options { server }: Options, global: &Global) -> Result<()> {
    let file = global.current_cluster_file()?;
    let was_suspect = clear_suspect(&file, file.server(ServerId(server))?)
        .map_err(|why| anyhow!("cannot clear server {server} ({why}); see `onecopy status`"))?;
    let text = match was_suspect {
        true => format!(
            "cleared the disk of server {server}, which counts as a copy once it has been read again\n\
             next: `onecopy status --wait 1h`"
        ),
        false => format!("the disk of server {server} is not suspect"),
    };
    global.print(&json!({ "cleared": was_suspect }), text)
}
