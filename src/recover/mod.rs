//! `recover`: shows and saves what the disks keep of a volume's lost blocks, restores it, or undoes that.

mod aside;
mod restore;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use onecopy_auth::Right;
use onecopy_cluster::ClusterFile;
use onecopy_inspect::{Keepers, Kept, KeptCopy, KeptKind, name_some};
use onecopy_os::durable;
use onecopy_wire::clones::Cloned;
use onecopy_wire::{BlockAddr, Checksum, ServerId, Version, VolumeId, map};
use serde::Serialize;
use serde_json::json;

use self::restore::Source;
use crate::global::Global;
use crate::output::{or_dash, table};
use crate::snapshot::holder_of_blocks;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").args(["restore_from", "zeros", "undo", "free"]))]
pub struct Options {
    /// The volume's name. A snapshot's copies, as VOLUME@NAME, can be shown and saved
    volume: String,
    /// One block's number, instead of all the volume's lost blocks
    block: Option<u64>,
    /// Save each copy in this directory, as VOLUME.BLOCK.server-K
    #[arg(long, value_name = "DIR")]
    save: Option<PathBuf>,
    /// Write this server's copy of each block as its new version, and set the other copies aside
    // Makes lost blocks readable. Off, as the copy may be older than an acknowledged write. Give it
    // once you have checked what `--save` wrote. See
    // journal/bugs/1096-recover-believes-a-cleared-disk.md.
    #[arg(long, value_name = "K")]
    restore_from: Option<u32>,
    /// Write zeros as each block's new version, and set its copies aside
    // The way on for blocks that no disk has; it gains no speed. Off, as a database may take zeros
    // for an empty page. See journal/bugs/1018-a-lost-block-ends-the-log.md.
    #[arg(long)]
    zeros: bool,
    /// Put back the lost versions that restores have set aside, if they can be read now
    // Mends a mistaken restore; it gains no speed. Off, as it writes. Use it once a disk reads
    // rightly again. See journal/bugs/1096-recover-believes-a-cleared-disk.md.
    #[arg(long)]
    undo: bool,
    /// Free the copies that restores have set aside
    // Gains 8 KiB for each. Off, as no restore can be undone afterwards. Use it once the databases
    // are checked. See journal/bugs/1096-recover-believes-a-cleared-disk.md.
    #[arg(long)]
    free: bool,
    /// With --restore-from or --undo: take the copy that is listed with this checksum
    #[arg(long, value_name = "HEX", requires = "change", conflicts_with_all = ["zeros", "free"])]
    checksum: Option<String>,
    /// With --restore-from: take a copy that is older than the lost version
    // The way on once the lost version has rotted; it gains no speed. Off, as a disk that misreads
    // looks the same. See journal/bugs/1096-recover-believes-a-cleared-disk.md.
    #[arg(long, requires = "restore_from")]
    accept_data_loss: bool,
    /// Do not ask first
    // Lets a script go on; no gain was measured. Off, as the bytes may be older than the last
    // write. Give it once you have seen them. See journal/bugs/133-recover-and-drained-servers.md.
    #[arg(long, requires = "change")]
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
    global.require(Right::Administer, "inspecting servers' kept bytes")?;
    let file = global.cluster_file_with_keepers()?;
    // A drained server keeps what it has set aside.
    let (with_drained, map) = global.cluster_file_with_drained()?;
    let (volume, source) = (holder_of_blocks(&map.volumes, &options.volume)?, Source::of(options));
    ensure!(
        map.volumes.by_id.contains_key(&volume.id) || source.is_none() && !options.undo,
        "a snapshot can only be read; use --save, and `onecopy write` the copies to a clone of it"
    );
    let base = map.volumes.cloned(volume.id).map(|_| Cloned::base(volume.id));
    let mut keepers = Keepers::connect(&with_drained, (map.servers, map.volumes));
    let aside = aside::Listed::ask(&mut keepers, &volume, options)?;
    if options.undo {
        return aside.undo(&file, &volume, &mut keepers, options, global);
    } else if options.free {
        return aside.free(&mut keepers, options, global);
    }
    let (blocks, mut found) = (lost_blocks(&file, (volume.id, base), options.block)?, Vec::new());
    if let Some(addr) = blocks.iter().find(|it| it.volume() != volume.id && source.is_some()) {
        bail!(
            "block {} was copied by a flatten, so a restore of it could not be undone; \
             use --save and `onecopy write`",
            addr.block()
        );
    }
    if blocks.is_empty() {
        check_answered(keepers.absent())?;
        if let Some(block) = options.block.filter(|_| source.is_some() || aside.is_empty()) {
            bail!("block {block} is not known to be lost; see `onecopy lost-blocks`");
        }
    }
    for addr in blocks {
        let (block, kept) = (addr.block(), fetch(&mut keepers, addr)?);
        if let Some(dir) = &options.save {
            for copies in kept.copies.chunk_by(|a, b| a.server == b.server) {
                let mut copies = copies.iter().enumerate();
                copies.try_for_each(|(at, copy)| save(dir, &volume, block, copy, at == 0))?;
            }
        }
        found.push(Lost::of(block, &kept));
    }
    if let Some(source) = source {
        restore::agree(&found, (source, map.version), options.yes)?;
        return restore::run(&file, &volume, (&mut keepers, source, map.version), &found, global);
    }
    let shown = json!({ "blocks": found, "set_aside": aside.rows });
    global.print(&shown, text(&found) + &aside.text())?;
    check_all_answered(&found)
}

/// A clone's include those in its base.
fn lost_blocks(
    file: &ClusterFile,
    (volume, base): (VolumeId, Option<VolumeId>),
    only: Option<u64>,
) -> Result<Vec<BlockAddr>> {
    let lost = onecopy_inspect::lost_blocks(file);
    let own = lost.by_volume.iter().filter(|&(&id, _)| id == volume || Some(id) == base);
    let addrs = own.flat_map(|(&id, blocks)| blocks.iter().map(move |it| BlockAddr::new(id, it)));
    let addrs = Vec::from_iter(addrs.filter(|it| only.is_none_or(|block| block == it.block())));
    match name_some("shard", &lost.unknown).filter(|_| only.is_none() || addrs.is_empty()) {
        Some(shards) => bail!("no primary of {shards} answers; see `onecopy status`"),
        None => Ok(addrs),
    }
}

fn fetch(keepers: &mut Keepers, addr: BlockAddr) -> Result<Kept> {
    let (block, kept) = (addr.block(), keepers.fetch(addr));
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
fn save(
    dir: &Path,
    volume: &map::Volume,
    block: u64,
    copy: &KeptCopy,
    is_first: bool,
) -> Result<()> {
    let suffix = if is_first { String::new() } else { format!(".{}", hex(copy.checksum())) };
    let path = dir.join(format!("{}.{block}.server-{}{suffix}", volume.name, copy.server));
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

    /// Whether some disk can read the lost version.
    fn is_kept(&self) -> bool {
        self.copies.iter().any(|it| it.version == Some(self.version))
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
    fn of(copy @ &KeptCopy { server, kind, version, .. }: &KeptCopy) -> Self {
        Self { server, kind, version, checksum: hex(copy.checksum()) }
    }
}

fn hex(checksum: Checksum) -> String {
    format!("{:016x}", checksum.0)
}
