//! Puts kept bytes back by ordinary conditional writes, so that no later write is undone.
//!
//! No read tells a disk that misreads from one that has rotted. So each disk first sets its copies aside.

use std::fmt;

use anyhow::{Context, Result, anyhow, bail, ensure};
use onecopy_client::{Error, Failure, Placement, Volume, WriteOptions};
use onecopy_cluster::ClusterFile;
use onecopy_inspect::{Keepers, Kept, KeptKind, SETS_ASIDE, count, name_some};
use onecopy_wire::inspect::Restore;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Block, BlockAddr, ServerId, Version, ZERO_BLOCK, checksum, map};
use serde_json::json;

use super::{Copy, Lost, Options, check_all_answered, fetch, text};
use crate::block::open_again;
use crate::global::Global;
use crate::output::{confirm, remark, runs};

/// The first in which servers keep the version that a restore got, without which it cannot be undone.
const UNDOES: ClusterVersion = ClusterVersion(8);

const OLDER: &str = "an older copy would replace a write that may have been acknowledged. A disk \
    that misreads that write looks the same as one that has lost it, so first try the disk with \
    another cable or host; to give the write up, add --accept-data-loss";

/// Where the bytes come from.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    /// Its first copy, or the one with this checksum.
    Server {
        id: ServerId,
        checksum: Option<&'a str>,
        may_be_older: bool,
    },
    Zeros,
}

impl<'a> Source<'a> {
    pub fn of(options: &'a Options) -> Option<Self> {
        let (checksum, may_be_older) = (options.checksum.as_deref(), options.accept_data_loss);
        let server = options.restore_from.map(ServerId).map(|id| Self::Server {
            id,
            checksum,
            may_be_older,
        });
        server.or(options.zeros.then_some(Self::Zeros))
    }

    fn copy_of(self, lost: &Lost) -> Option<&Copy> {
        let Self::Server { id: server, checksum, .. } = self else { return None };
        let mut copies = lost.copies.iter().filter(|it| it.server == server);
        copies.find(|it| checksum.is_none_or(|wanted| wanted == it.checksum))
    }

    fn offers(self, lost: &Lost) -> bool {
        matches!(self, Self::Zeros) || self.copy_of(lost).is_some()
    }

    fn has_lost_version(self, lost: &Lost) -> bool {
        self.copy_of(lost).is_some_and(|it| it.version == Some(lost.version))
    }

    /// Whether it would put an older copy over a version that some disk may only misread.
    fn awaits_acceptance(self, lost: &Lost) -> bool {
        matches!(self, Self::Server { may_be_older: false, .. })
            && self.copy_of(lost).is_some_and(|it| it.kind == KeptKind::Older)
            && !lost.is_kept()
    }

    /// `None` unless the block is as it was shown. The acknowledged version gives way to no other.
    fn bytes<'k>(self, lost: &Lost, kept: &'k Kept) -> Option<&'k Block> {
        let now = kept.copies.iter().map(|it| it.version);
        let mut versions = now.chain(lost.copies.iter().map(|it| it.version));
        let is_kept = versions.any(|it| it == Some(kept.version));
        if !kept.silent.is_empty() || is_kept && !self.has_lost_version(lost) {
            return None;
        }
        let chosen = kept.copies.iter().find(|it| self.copy_of(lost) == Some(&Copy::of(it)));
        chosen.map(|it| &*it.bytes).or(matches!(self, Self::Zeros).then_some(&ZERO_BLOCK))
    }
}

impl fmt::Display for Source<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server { id, .. } => write!(f, "from server {id}"),
            Self::Zeros => f.write_str("as zeros"),
        }
    }
}

/// Fails unless the operator has seen every copy that there is, and wants the source's.
pub fn agree(
    found: &[Lost],
    (source, version): (Source<'_>, ClusterVersion),
    is_agreed: bool,
) -> Result<()> {
    check_all_answered(found).context("nothing was changed")?;
    let mut offered = Vec::from_iter(found.iter().filter(|it| source.offers(it)));
    if let Source::Server { id: server, checksum, .. } = source {
        let such = if checksum.is_some() { " with that checksum" } else { "" };
        ensure!(
            !offered.is_empty() || found.is_empty(),
            "server {server} keeps nothing of these blocks{such}; leave out --restore-from to see who does"
        );
    }
    offered.retain(|it| !awaits_finalize(it, version));
    ensure!(
        !offered.is_empty() || found.is_empty(),
        "nothing was changed, as this could not be undone in a cluster of version {version}; run \
         `onecopy upgrade finalize` first, or give the lost versions up by using --save and `onecopy write`"
    );
    offered.retain(|it| !source.awaits_acceptance(it));
    ensure!(!offered.is_empty() || found.is_empty(), "nothing was changed, as {OLDER}");
    if is_agreed || found.is_empty() {
        return Ok(());
    }
    remark(text(found));
    confirm(&format!("Restore {} {source}?", count(offered.len(), "block")))
}

/// Whether a restore would give the lost version up, in a cluster that could not undo that.
fn awaits_finalize(lost: &Lost, version: ClusterVersion) -> bool {
    version < UNDOES && !lost.is_kept()
}

pub fn run(
    file: &ClusterFile,
    record: &map::Volume,
    (keepers, source, version): (&mut Keepers, Source<'_>, ClusterVersion),
    found: &[Lost],
    global: &Global,
) -> Result<()> {
    check_disks_read(keepers)?;
    // The question may have waited for long.
    check_disks_read(&Keepers::connect(file, Default::default()))?;
    let (volume, mut restored, mut left) = (open_again(file, record)?, Vec::new(), Vec::new());
    let mut set_aside = 0;
    let mut restore = |lost: &Lost| {
        // The bytes are fetched again, since a whole volume's may not fit in memory.
        let addr = BlockAddr::new(record.id, lost.block);
        let kept = fetch(keepers, addr)?;
        let Some(bytes) = source.bytes(lost, &kept) else { return Ok(false) };
        if awaits_finalize(lost, version)
            || source.awaits_acceptance(lost)
            || !is_lost(&volume, lost.block)?
        {
            return Ok(false);
        }
        let is_current = source.copy_of(lost).is_some_and(|it| it.kind == KeptKind::Current);
        let mut copies = 0;
        if version >= SETS_ASIDE && !is_current {
            let restore = Restore { lost: lost.version, checksum: checksum(bytes) };
            let count = keepers.set_aside(addr, restore);
            copies = count.map_err(|why| anyhow!("its copies cannot be set aside: {why}"))?;
        }
        let got = write_if(&volume, lost.block, lost.version.while_lost(), bytes)?;
        if let Some(got) = got.filter(|_| copies > 0 && version >= UNDOES) {
            let noted = keepers.note_restored(addr, lost.version, got);
            noted.map_err(|why| anyhow!("it is restored, but --undo may not know that: {why}"))?;
            set_aside += copies;
        }
        anyhow::Ok(got.is_some())
    };
    for lost in found {
        let is_restored = restore(lost).with_context(|| {
            format!("stopped at block {}, with {} restored", lost.block, restored.len())
        })?;
        if is_restored { &mut restored } else { &mut left }.push(lost.block);
    }
    let mut text = format!("restored {} {source}", count(restored.len(), "block"));
    if set_aside > 0 {
        text += "\nwhat that replaced is set aside: --undo puts it back, and --free frees it";
    }
    if found.iter().any(|it| source.offers(it) && awaits_finalize(it, version)) {
        text +=
            "\nit restores no other version than the lost one before `onecopy upgrade finalize`";
    }
    if found.iter().any(|it| source.awaits_acceptance(it)) {
        text += &format!("\nsome are left, as {OLDER}");
    }
    global.print(&json!({ "restored": restored, "left": left }), text)?;
    ensure!(
        left.is_empty(),
        "left as they were, as that server keeps nothing of them, another keeps the lost \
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

/// The read makes every holder try the block once more.
fn is_lost(volume: &Volume, block: u64) -> Result<bool> {
    match volume.scan(block) {
        Err(Error::Failed { cause: Failure::Corrupt, .. }) => Ok(true),
        Err(error) => Err(error.into()),
        Ok(_) => Ok(false),
    }
}

/// The new version, if it wrote.
pub fn write_if(
    volume: &Volume,
    block: u64,
    version: Version,
    bytes: &Block,
) -> Result<Option<Version>> {
    let options = WriteOptions { placement: Placement::Uncached, if_version: Some(version) };
    match volume.write_with(block, bytes, options) {
        Ok(got) => Ok(Some(got)),
        Err(Error::Conflict { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
