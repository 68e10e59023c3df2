//! `lost-blocks`: what to restore from a backup, by volume.

use std::time::Duration;

use anyhow::{Result, bail};
use onecopy_cluster::Control;
use onecopy_inspect::{count, heirs_of, name_some};
use onecopy_wire::VolumeId;
use serde::Serialize;
use serde_json::json;

use crate::global::Global;
use crate::output::runs;

#[derive(Serialize)]
struct Row {
    /// `None` while the coordinators have no leader.
    name: Option<String>,
    id: VolumeId,
    lost_blocks: Vec<u64>,
}

pub fn run(global: &Global) -> Result<()> {
    let (file, verified) = global.cluster_file_to_report_on()?;
    let lost = onecopy_inspect::lost_blocks(&file);
    let volumes = Control::new(&file).with_timeout(Duration::from_secs(1)).volumes();
    let volumes = volumes.unwrap_or_default();
    let live = lost.by_volume.into_iter().filter(|&(id, _)| !volumes.is_deleted(id));
    let rows = Vec::from_iter(live.map(|(id, blocks)| Row {
        name: volumes.name_of(id),
        id,
        lost_blocks: blocks.into_iter().collect(),
    }));
    let parents = &lost.parents_without_cut;
    let clones = Vec::from_iter(heirs_of(&volumes, parents).into_iter().map(|it| &it.name));
    let of_clone = |name| format!("{name} has lost every block that it inherits in some shards");
    let lines = Vec::from_iter(rows.iter().map(Row::text).chain(clones.iter().map(of_clone)));
    let text = match lines.is_empty() {
        true => "no block is known to be lost".into(),
        false => lines.join("\n"),
    };
    let shown = json!({
        "volumes": rows,
        "clones": clones,
        "unknown_shards": lost.unknown,
        "undecided_shards": lost.undecided,
    });
    global.print_report(verified, &shown, &text)?;
    if volumes.by_id.is_empty() && !parents.is_empty() {
        bail!("the list lacks a clone's blocks: no coordinator leads; see `onecopy status`");
    }
    if let Some(shards) = name_some("shard", &lost.unknown) {
        bail!("the list may lack blocks: no primary of {shards} answers; see `onecopy status`");
    }
    if let Some(shards) = name_some("shard", &lost.undecided) {
        bail!(
            "the list may lack blocks: some of {shards} cannot be read, and a server that may have \
             them has yet to say; start any that is down, and repeat this"
        );
    }
    Ok(())
}

impl Row {
    fn text(&self) -> String {
        let name = self.name.clone().unwrap_or_else(|| format!("the volume with id {}", self.id));
        let blocks = count(self.lost_blocks.len(), "block");
        format!("{name} has lost {blocks}: {}", runs(&self.lost_blocks))
    }
}
