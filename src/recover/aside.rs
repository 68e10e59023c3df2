//! The copies that restores have set aside: shows them, puts them back, or frees them.

use anyhow::{Result, bail, ensure};
use onecopy_client::{Error, Failure, Volume};
use onecopy_cluster::ClusterFile;
use onecopy_inspect::{Aside, Keepers, SetAside, count, name_some};
use onecopy_wire::{ServerId, Version, checksum, map};
use serde::Serialize;
use serde_json::json;

use super::restore::write_if;
use super::{Options, hex, save};
use crate::block::open_again;
use crate::global::Global;
use crate::output::{confirm, or_dash, remark, runs, table};

pub struct Listed {
    pub rows: Vec<Row>,
    found: SetAside,
}

/// A copy, as it is shown.
#[derive(Serialize)]
pub struct Row {
    block: u64,
    lost_version: Version,
    server: ServerId,
    version: Option<Version>,
    /// `None` if it cannot be read.
    checksum: Option<String>,
}

impl Listed {
    /// Reads each copy, and saves it if that is wanted.
    pub fn ask(keepers: &mut Keepers, volume: &map::Volume, options: &Options) -> Result<Self> {
        let (mut found, mut rows) = (keepers.list_aside(volume.id), Vec::new());
        found.copies.retain(|&block, _| options.block.is_none_or(|only| only == block));
        for &aside @ Aside { server, copy } in found.copies.values().flatten() {
            let (block, read) = (copy.addr.block(), keepers.read_aside(aside));
            if let Some((dir, read)) = options.save.as_ref().zip(read.as_ref()) {
                save(dir, volume, block, read, false)?;
            }
            let (version, checksum) = (copy.version, read.map(|it| hex(it.checksum())));
            rows.push(Row { block, lost_version: copy.restore.lost, server, version, checksum });
        }
        Ok(Self { rows, found })
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn text(&self) -> String {
        if self.is_empty() {
            return String::new();
        }
        let header = ["BLOCK", "LOST VERSION", "SERVER", "VERSION", "CHECKSUM"];
        let rows = self.rows.iter().map(|it| {
            let [block, lost] = [it.block.to_string(), it.lost_version.to_string()];
            let checksum = it.checksum.clone().unwrap_or_else(|| "unreadable".into());
            [block, lost, it.server.to_string(), or_dash(it.version), checksum]
        });
        format!("\n\nset aside by restores:\n{}", table(header, header.len(), rows))
    }

    pub fn undo(
        &self,
        file: &ClusterFile,
        record: &map::Volume,
        keepers: &mut Keepers,
        options: &Options,
        global: &Global,
    ) -> Result<()> {
        self.agree("Undo the restores of", options)?;
        let (volume, mut undone, mut left) = (open_again(file, record)?, Vec::new(), Vec::new());
        for (&block, copies) in &self.found.copies {
            let is_undone = put_back(&volume, keepers, copies, options.checksum.as_deref())?;
            if is_undone { &mut undone } else { &mut left }.push(block);
        }
        let text = format!("put {} back", count(undone.len(), "block"));
        global.print(&json!({ "undone": undone, "left": left }), text)?;
        self.check_answered()?;
        ensure!(
            left.is_empty(),
            "left as they were, as no disk can read the version that was lost, or they have been \
             written since: {}; leave out --undo to see what is set aside. If a restore was \
             interrupted, or older than version 8, nothing tells its write from a later one; then \
             use --save, and `onecopy write` what you want back",
            runs(&left)
        );
        Ok(())
    }

    pub fn free(&self, keepers: &mut Keepers, options: &Options, global: &Global) -> Result<()> {
        self.agree("Free, for good, what is set aside of", options)?;
        for &aside in self.found.copies.values().flatten() {
            ensure!(keepers.free_aside(aside), "no answer from server {}; try again", aside.server);
        }
        let freed = Vec::from_iter(self.found.copies.keys());
        let text = format!("freed what was set aside of {}", count(freed.len(), "block"));
        global.print(&json!({ "freed": freed }), text)?;
        self.check_answered()
    }

    fn agree(&self, question: &str, options: &Options) -> Result<()> {
        if options.yes || self.is_empty() {
            return Ok(());
        }
        remark(self.text().trim_start());
        confirm(&format!("{question} {}?", count(self.found.copies.len(), "block")))
    }

    fn check_answered(&self) -> Result<()> {
        match name_some("server", &self.found.silent) {
            Some(servers) => bail!(
                "no answer from {servers}, which may have set copies aside; start it, and run this again"
            ),
            None => Ok(()),
        }
    }
}

/// Says whether the block now has a lost version, or the copy with the `wanted` checksum. Only the
/// write of that copy's own restore gives way to it: a later one may have the same bytes, such as zeros.
fn put_back(
    volume: &Volume,
    keepers: &mut Keepers,
    copies: &[Aside],
    wanted: Option<&str>,
) -> Result<bool> {
    let block = copies[0].copy.addr.block();
    let page = match volume.scan(block) {
        Err(Error::Failed { cause: Failure::Corrupt | Failure::OutOfRange { .. }, .. }) => {
            return Ok(false);
        }
        page => page?,
    };
    // An earlier restore's lost version is older than what a later one replaced.
    let last = copies.iter().map(|it| it.copy.restore.lost).max();
    let copies = copies.iter().filter(|it| Some(it.copy.restore.lost) == last);
    let is_as_restored = copies.clone().any(|it| it.copy.restored_as.0 == Some(page.version()));
    for &aside in copies {
        let restore = aside.copy.restore;
        let read = keepers.read_aside(aside).filter(|it| match wanted {
            Some(wanted) => hex(it.checksum()) == wanted,
            None => it.version == Some(restore.lost) && it.checksum() != restore.checksum,
        });
        match read {
            Some(it) if *it.bytes == *page => return Ok(true),
            // After a loss, another write may have got that version.
            Some(it) if is_as_restored && checksum(&page[..]) == restore.checksum => {
                return Ok(write_if(volume, block, page.version(), &it.bytes)?.is_some());
            }
            _ => {}
        }
    }
    Ok(false)
}
