//! Puts kept bytes back by ordinary conditional writes, so that no later write is undone.

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{Error, Failure, Placement, Volume, WriteOptions};
use onecopy_cluster::ClusterFile;
use onecopy_inspect::{Keepers, KeptCopy, count, name_some};
use onecopy_wire::{Block, ServerId, map};
use serde_json::json;

use super::{Copy, Lost, check_all_answered, fetch, text};
use crate::block::open_again;
use crate::global::Global;
use crate::output::{confirm, remark, runs};

/// Fails unless the operator has seen every copy that there is, and wants this server's.
pub fn agree(found: &[Lost], server: ServerId, is_agreed: bool) -> Result<()> {
    check_all_answered(found).context("nothing was changed")?;
    let offered = found.iter().filter(|it| it.copy_on(server).is_some()).count();
    ensure!(
        offered > 0 || found.is_empty(),
        "server {server} keeps nothing of these blocks; leave out --restore-from to see who does"
    );
    if is_agreed || found.is_empty() {
        return Ok(());
    }
    remark(text(found));
    let blocks = count(offered, "block");
    confirm(&format!("Restore {blocks} from server {server}, and free the other copies?"))
}

pub fn run(
    file: &ClusterFile,
    record: &map::Volume,
    (keepers, server): (&mut Keepers, ServerId),
    found: &[Lost],
    global: &Global,
) -> Result<()> {
    check_disks_read(keepers)?;
    // The question may have waited for long.
    check_disks_read(&Keepers::connect(file, Default::default()))?;
    let (volume, mut restored, mut left) = (open_again(file, record)?, Vec::new(), Vec::new());
    for lost in found {
        // The bytes are fetched again, since a whole volume's may not fit in memory.
        let kept = fetch(keepers, record, lost.block)?;
        let is_lost_version = |it: &KeptCopy| it.version == Some(kept.version);
        let chosen = kept.copies.iter().find(|it| lost.copy_on(server) == Some(&Copy::of(it)));
        // The write frees every copy, so the acknowledged version gives way to no other.
        let is_kept = kept.copies.iter().any(is_lost_version)
            || lost.copies.iter().any(|it| it.version == Some(kept.version));
        let chosen = chosen.filter(|it| is_lost_version(it) || !is_kept);
        let is_restored = match chosen.filter(|_| kept.silent.is_empty()) {
            Some(copy) => write_if_lost(&volume, lost, &copy.bytes).with_context(|| {
                format!("stopped at block {}, with {} restored", lost.block, restored.len())
            })?,
            None => false,
        };
        if is_restored { &mut restored } else { &mut left }.push(lost.block);
    }
    let text = format!("restored {} from server {server}", count(restored.len(), "block"));
    global.print(&json!({ "restored": restored, "left": left }), text)?;
    ensure!(
        left.is_empty(),
        "left as they were, as server {server} keeps nothing of them, another keeps the lost \
         version, or they have changed: {}; run `onecopy recover` again",
        runs(&left)
    );
    Ok(())
}

/// The source counts too, as its flash may have the lost version.
fn check_disks_read(keepers: &Keepers) -> Result<()> {
    match name_some("server", keepers.misreading()) {
        Some(servers) => bail!(
            "nothing was changed, as reads fail on {servers}, which may have a better copy; \
             mend that, or give it up by using --save and `onecopy write`; if a suspect disk is sound, \
             and its copies are truly spoiled, run `onecopy clear-suspect` first"
        ),
        None => Ok(()),
    }
}

/// Says whether it wrote. The read makes every holder try the block once more.
fn write_if_lost(volume: &Volume, lost: &Lost, bytes: &Block) -> Result<bool> {
    match volume.scan(lost.block) {
        Err(Error::Failed { cause: Failure::Corrupt, .. }) => {}
        Err(error) => return Err(error.into()),
        Ok(_) => return Ok(false),
    }
    let if_version = Some(lost.version.while_lost());
    let options = WriteOptions { placement: Placement::Uncached, if_version };
    match volume.write_with(lost.block, bytes, options) {
        Ok(_) => Ok(true),
        Err(Error::Conflict { .. }) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
