//! A volume with one writer, whose record therefore has each moment that the volume has been through.

use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use onecopy_client::{Options, Placement, Volume};
use rand::{random, random_bool, random_range};

use super::callers::open_with;
use super::snapshots::Chain;
use super::tally::count;
use crate::cli::Cli;

/// How long a step is tried again. Faults follow each other, and a growth waits for every mirror.
const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(200);

/// The number of the write that each block has. Zero is a hole.
pub type Image = Vec<u64>;

pub struct Ledger {
    /// Its node caches some blocks, also while a tool rewrites them.
    volume: Volume,
    pub image: Image,
}

impl Ledger {
    pub fn open(cli: &Cli, name: &str) -> Result<Self> {
        let options = || Options { cache: 1 << 20, ..Options::default() };
        let volume = insist(|| open_with(&cli.file, name, options()))?;
        Ok(Self { image: insist(|| read(&volume))??, volume })
    }

    /// Writes or discards one block.
    pub fn write(&mut self) -> Result<()> {
        let block = random_range(0..self.image.len());
        let number = if random_bool(0.2) { 0 } else { random() };
        let placement = [Placement::Keep, Placement::Evict][random_range(0..2)];
        insist(|| {
            Ok(match number {
                0 => self.volume.discard(block as u64).map(drop),
                _ => {
                    self.volume.write_with(block as u64, &Chain::bytes(number), placement).map(drop)
                }
            }?)
        })?;
        self.image[block] = number;
        Ok(())
    }

    /// Makes some writes, perhaps after a resize.
    pub fn change(&mut self, cli: &Cli) -> Result<()> {
        if random_bool(0.4) {
            let (name, blocks) = (self.volume.name(), random_range(100..400));
            insist(|| cli.ok(&format!("volume resize {name} --size {}KiB --yes", blocks * 8)))?;
            insist(|| Ok(self.volume.confirmed_blocks()?))?;
            self.image.resize(blocks, 0);
        }
        (0..32).try_for_each(|_| self.write())
    }

    /// Writes for as long as a command runs. Adds the moments that it may have copied to `moments`.
    pub fn beside(&mut self, command: Run<'_>, moments: &mut Vec<Image>) -> Result<Result<()>> {
        moments.push(self.image.clone());
        command.meanwhile(|| self.write().map(|()| moments.push(self.image.clone())))
    }

    /// What its own node reads now. The outer error says that some read was not answered.
    pub fn read(&mut self) -> Result<Result<Image>> {
        // A rollback ends the handle, and leaves the node's cache.
        self.volume = self.volume.client().volume(self.volume.name())?;
        read(&self.volume)
    }
}

/// A command, which may be killed at any moment.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub cli: &'a Cli,
    pub arguments: &'a [&'a str],
    pub is_doomed: bool,
}

impl Run<'_> {
    /// The inner result is the command's.
    pub fn meanwhile(self, mut work: impl FnMut() -> Result<()>) -> Result<Result<()>> {
        let mut command = self.cli.command(self.arguments[0]);
        command.args(&self.arguments[1..]).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn()?;
        let death = Instant::now() + some_time();
        let mut worked = Ok(());
        while child.try_wait()?.is_none() {
            if worked.is_err() || self.is_doomed && Instant::now() > death {
                child.kill()?;
                count("commands killed", 1);
                break;
            }
            worked = work();
            sleep(Duration::from_millis(10));
        }
        let output = child.wait_with_output()?;
        let failed =
            || anyhow!("{:?}: {}", self.arguments, String::from_utf8_lossy(&output.stderr));
        worked.map(|()| output.status.success().then_some(()).ok_or_else(failed))
    }
}

/// How far into a command something happens. Most wait for a lease, and only then do their work.
pub fn some_time() -> Duration {
    Duration::from_millis(random_range(if random_bool(0.5) { 0..400 } else { 1250..1650 }))
}

/// Reads a volume or a snapshot through a new node.
pub fn image_of(cli: &Cli, name: &str) -> Result<Image> {
    insist(|| read(&open_with(&cli.file, name, Options { cache: 0, ..Options::default() })?))?
}

/// Tries until a fault no longer stops it.
pub fn insist<T>(mut step: impl FnMut() -> Result<T>) -> Result<T> {
    let give_up = Instant::now() + PATIENCE;
    loop {
        match step() {
            Err(_) if Instant::now() < give_up => sleep(PAUSE),
            result => return result.with_context(|| format!("it has failed for {PATIENCE:?}")),
        }
    }
}

fn read(volume: &Volume) -> Result<Result<Image>> {
    let pages = volume.read_many(0..volume.confirmed_blocks()?)?;
    let number = |(block, page): (usize, &onecopy_client::Page)| {
        let number = Chain::number_in(&page[..]);
        ensure!(page[..] == Chain::bytes(number), "block {block} of {} is torn", volume.name());
        Ok(number)
    };
    Ok(pages.iter().enumerate().map(number).collect())
}
