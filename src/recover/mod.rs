//! `recover`: shows and saves what the disks keep of a volume's lost blocks, or restores it.

mod restore;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{Keepers, Kept, KeptCopy, KeptKind, name_some};
use onecopy_os::durable;
use onecopy_wire::{BlockAddr, ServerId, Version, checksum, map};
use serde::Serialize;
use serde_json::json;

use crate::global::Global;
use crate::output::{or_dash, table};

#[derive(clap::Args)]
pub struct Options {
    /// The volume's name
    volume: String,
    /// One block's number, instead of all the volume's lost blocks
    block: Option<u64>,
    /// Save each copy in this directory, as VOLUME.BLOCK.server-K
    #[arg(long, value_name = "DIR")]
    save: Option<PathBuf>,
    /// Write this server's copy of each block as its new version, which frees the other copies
    #[arg(long, value_name = "K")]
    restore_from: Option<u32>,
    /// Do not ask first
    // Lets a script go on; no gain was measured. Off, as the bytes may be older than the last
    // write. Give it once you have seen them. See journal/bugs/133-recover-and-drained-servers.md.
    #[arg(long, requires = "restore_from")]
    yes: bool,
}

/// A lost block, as it was shown.
#[derive(Serialize)]
struct Lost {
    block: u64,
    version: Version,
    copies: Vec<Copy>,
    silent_servers: Vec<ServerId>,
}

#[derive(Serialize, PartialEq)]
struct Copy {
    server: ServerId,
    kind: KeptKind,
    version: Option<Version>,
    checksum: String,
}

pub fn run(options: &Options, global: &Global) -> Result<()> {
    let file = global.cluster_file_with_keepers()?;
    let control = Control::new(&file);
    let volume = control.volume(&options.volume)?;
    let (mut keepers, mut found) = (Keepers::connect(&file, control.map()?.servers), Vec::new());
    let blocks = lost_blocks(&file, &volume, options.block)?;
    if blocks.is_empty() {
        check_answered(keepers.absent())?;
        if let Some(block) = options.block {
            bail!("block {block} is not known to be lost; see `onecopy lost-blocks`");
        }
    }
    for block in blocks {
        let kept = fetch(&mut keepers, &volume, block)?;
        if let Some(dir) = &options.save {
            kept.copies.iter().try_for_each(|copy| save(dir, &volume, block, copy))?;
        }
        found.push(Lost::of(block, &kept));
    }
    if let Some(server) = options.restore_from.map(ServerId) {
        restore::agree(&found, server, options.yes)?;
        return restore::run(&file, &volume, (&mut keepers, server), &found, global);
    }
    global.print(&json!({ "blocks": found }), text(&found))?;
    check_all_answered(&found)
}

fn lost_blocks(file: &ClusterFile, volume: &map::Volume, only: Option<u64>) -> Result<Vec<u64>> {
    let mut lost = onecopy_inspect::lost_blocks(file);
    let blocks = lost.by_volume.remove(&volume.id).unwrap_or_default();
    match (only, name_some("shard", &lost.unknown)) {
        (Some(block), _) if blocks.contains(block) => Ok(vec![block]),
        (_, Some(shards)) => bail!("no primary of {shards} answers; see `onecopy status`"),
        (Some(_), None) => Ok(Vec::new()),
        (None, None) => Ok(blocks.into_iter().collect()),
    }
}

fn fetch(keepers: &mut Keepers, volume: &map::Volume, block: u64) -> Result<Kept> {
    let kept = keepers.fetch(BlockAddr::new(volume.id, block));
    kept.with_context(|| format!("no primary of block {block} answers; see `onecopy status`"))
}

fn check_all_answered(found: &[Lost]) -> Result<()> {
    check_answered(found.iter().flat_map(|it| it.silent_servers.clone()).collect())
}

fn check_answered(silent: BTreeSet<ServerId>) -> Result<()> {
    match name_some("server", silent) {
        Some(servers) => bail!(
            "no answer from {servers}, which may have a better copy; start it, or if it is gone \
             for good, run `onecopy declare-lost` for it; if it runs, its disk fails to read that \
             copy, so try again, or give that up by using --save and `onecopy write`"
        ),
        None => Ok(()),
    }
}

/// Never replaces a file, as that may be all that is left of an earlier loss.
fn save(dir: &Path, volume: &map::Volume, block: u64, copy: &KeptCopy) -> Result<()> {
    let path = dir.join(format!("{}.{block}.server-{}", volume.name, copy.server));
    let write = || {
        durable::create_dirs(dir, 0o700)?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        file.write_all(&*copy.bytes)?;
        file.sync_all()?;
        durable::sync_parent(&path)
    };
    match write() {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            let is_same = fs::read(&path).is_ok_and(|bytes| bytes == *copy.bytes);
            ensure!(is_same, "{path:?} exists with other bytes; choose another directory");
            Ok(())
        }
        written => written.with_context(|| format!("cannot write {path:?}")),
    }
}

fn text(found: &[Lost]) -> String {
    if found.is_empty() {
        return "no block of the volume is known to be lost".into();
    }
    let header = ["BLOCK", "LOST VERSION", "SERVER", "KEEPS", "VERSION", "CHECKSUM"];
    table(header, header.len(), found.iter().flat_map(Lost::rows))
}

impl Lost {
    fn of(block: u64, kept: &Kept) -> Self {
        let copies = kept.copies.iter().map(Copy::of).collect();
        Self { block, version: kept.version, copies, silent_servers: kept.silent.clone() }
    }

    fn copy_on(&self, server: ServerId) -> Option<&Copy> {
        self.copies.iter().find(|copy| copy.server == server)
    }

    fn rows(&self) -> Vec<[String; 6]> {
        let row = |copy: Option<&Copy>| {
            let kind = copy.map_or("nothing".into(), |it| format!("{:?}", it.kind).to_lowercase());
            [
                self.block.to_string(),
                self.version.to_string(),
                or_dash(copy.map(|it| it.server)),
                kind,
                or_dash(copy.and_then(|it| it.version)),
                or_dash(copy.map(|it| &it.checksum)),
            ]
        };
        let none = self.copies.is_empty().then_some(None);
        self.copies.iter().map(Some).chain(none).map(row).collect()
    }
}

impl Copy {
    fn of(&KeptCopy { server, kind, version, ref bytes }: &KeptCopy) -> Self {
        Self { server, kind, version, checksum: format!("{:016x}", checksum(&bytes[..]).0) }
    }
}
