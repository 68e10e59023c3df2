//! Brings a data directory onto a volume: one from `initdb`, a stock instance, a base backup, or an
//! instance of an earlier release. It may have been stopped or killed.
//!
//! Nothing that the directory needs is changed until the head is written, which is the last step.
//! So after a crash it starts over.

mod stamp;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::os::unix::fs::symlink;

use anyhow::{Context, Result, ensure};
use onecopy_client::BLOCK_SIZE;
use onecopy_postgres_channel::Fork;

use super::blocks::Blocks;
use super::claim::Claim;
use super::head::Head;
use super::layout::{
    CONTENTS, CONTROL, FILE_BLOCKS, Kind, TABLESPACES, children, kind, relation_file,
    unless_missing,
};
use super::marks;
use super::run::{self, Run};
use super::skeleton::{Occasion, Skeleton};
use super::wal::{self, Segments};
pub use stamp::{OTHER_MOMENT, Stamp};

/// PostgreSQL keeps all of `pg_control` within one sector.
const CONTROL_BYTES: usize = 512;
/// Where it has the size of the WAL's segments.
const SEGMENT_SIZE: usize = 228;
/// A backup in tar files has this in place of the tablespaces' links.
const TABLESPACE_MAP: &str = "tablespace_map";

/// A fork in the directory.
struct Relation {
    path: String,
    fork: Fork,
    length: u32,
}

/// Fails if the directory lacks a part of its instance.
pub fn check_is_whole() -> Result<()> {
    let label = fs::read_to_string("backup_label").unwrap_or_default();
    ensure!(
        !label.contains("\nINCREMENTAL FROM "),
        "the data directory is an incremental backup; run pg_combinebackup first"
    );
    for link in children(TABLESPACES)?.into_iter().filter(|it| kind(it) == Kind::Directory) {
        ensure!(
            fs::exists(format!("{link}/{CONTENTS}"))?,
            "the directory of the tablespace {link} is missing or empty; mount or restore it. Only \
             if it was dropped or never made, remove that link"
        );
    }
    Ok(())
}

/// Returns the head that it has written.
pub fn convert(blocks: &mut Blocks, claim: &Claim) -> Result<Head> {
    let (run, stamp) = (&claim.run, claim.stamp.as_ref());
    link_tablespaces().context(TABLESPACE_MAP)?;
    check_is_whole()?;
    let on_volume = stamp.map_or(Ok(BTreeSet::new()), Stamp::tablespaces_on_volume)?;
    let (there, local): (Vec<_>, Vec<_>) =
        relations("")?.into_iter().partition(|it| on_volume.contains(&it.fork.tablespace));
    blocks.space.reset(&there.iter().map(|it| (it.fork, it.length)).collect())?;
    let lengths = there.iter().chain(&local).map(|it| (it.fork, it.length));
    blocks.space.reset(&lengths.collect())?;
    for relation in &local {
        copy(blocks, relation).with_context(|| format!("cannot copy {}", relation.path))?;
    }

    let control = read_control()?;
    let size = u32::from_ne_bytes(*control[SEGMENT_SIZE..].first_chunk().expect("it is longer"));
    ensure!(size.is_power_of_two(), "{CONTROL} is damaged");
    let segments = Segments(size.into());
    let mut stored = Skeleton::default();
    stored.home = Some(run.volume);
    let skeleton = stored.save(blocks, Occasion::Conversion(segments))?;
    // The first start must tell a file that was deleted since from one that it never had.
    Run { settings: stored.settings(), ..run.clone() }.save(&claim.losses)?;
    let wal = wal::Anchor { segments, first: 0, run: run.ids[0], run_start: 0 };
    let mut head = Head { instance: run.instance, runs: 0, blocks: 0, wal, skeleton, control };
    run::write_guard()?;
    marks::write(&blocks.volume)?;
    head.write(blocks)?;
    Ok(head)
}

/// Every start and stop of PostgreSQL changes it.
pub fn read_control() -> Result<Vec<u8>> {
    let mut control = fs::read(CONTROL).context(CONTROL)?;
    control.resize(CONTROL_BYTES, 0);
    Ok(control)
}

/// PostgreSQL would do this at its start, which is too late.
fn link_tablespaces() -> Result<()> {
    let Some(map) = unless_missing(fs::read_to_string(TABLESPACE_MAP))? else { return Ok(()) };
    for line in map.lines() {
        let (oid, location) = line.split_once(' ').context("it is damaged")?;
        let link = format!("{TABLESPACES}/{}", oid.parse::<u32>()?);
        unless_missing(fs::remove_file(&link))?;
        symlink(location.replace("\\\\", "\\"), link)?;
    }
    File::open(TABLESPACES)?.sync_all()?;
    Ok(fs::rename(TABLESPACE_MAP, format!("{TABLESPACE_MAP}.old"))?)
}

fn relations(directory: &str) -> Result<Vec<Relation>> {
    let mut found = Vec::new();
    for path in children(directory)? {
        match kind(&path) {
            Kind::Directory => found.extend(relations(&path)?),
            Kind::Relation(fork, 0) => found.push(Relation { length: length(&path)?, path, fork }),
            _ => {}
        }
    }
    Ok(found)
}

/// As PostgreSQL counts it: the first file that is not full is the last.
fn length(first: &str) -> Result<u32> {
    let mut length = 0;
    loop {
        let path = relation_file(first, length / FILE_BLOCKS);
        let about = unless_missing(fs::metadata(&path)).with_context(|| path.clone())?;
        let blocks = about.map_or(0, |it| it.len() / BLOCK_SIZE as u64);
        ensure!(blocks <= FILE_BLOCKS.into(), "{path} is larger than 1 GiB");
        length += blocks as u32;
        if blocks < FILE_BLOCKS.into() {
            return Ok(length);
        }
    }
}

fn copy(blocks: &mut Blocks, &Relation { ref path, fork, length }: &Relation) -> Result<()> {
    let mut page = [0; BLOCK_SIZE];
    for first in (0..length).step_by(FILE_BLOCKS as usize) {
        let file = File::open(relation_file(path, first / FILE_BLOCKS))?;
        let mut file = BufReader::with_capacity(1 << 20, file);
        for block in (first..length).take(FILE_BLOCKS as usize) {
            file.read_exact(&mut page)?;
            // A new extent reads as zeros.
            if page != onecopy_wire::ZERO_BLOCK {
                blocks.write_fork(fork, [block], &page)?;
            }
        }
    }
    Ok(())
}
