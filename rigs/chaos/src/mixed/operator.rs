//! An operator who takes, reads and deletes a [`Chain`]'s snapshots, and clones and flattens them.
//!
//! A fault may stop any command. So one round of them all must succeed before the faults, and another
//! after them, or a run could pass without a snapshot.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use onecopy_cluster::{ClusterFile, Control, ControlError, Refusal};
use onecopy_inspect::{Flattening, Lister, SnapshotError, Snapshots};
use onecopy_wire::map::Volumes;
use onecopy_wire::rewrite::Base;
use onecopy_wire::version::ClusterVersion;
use rand::{random_bool, random_range};

use super::MixedLoad;
use super::clones::ThinClone;
use super::snapshots::Chain;
use super::tally::count;
use crate::cli::Cli;
use crate::party::Party::Library;

/// How many pairs of snapshots are kept at once, and how many clones.
const KEPT: usize = 4;
const CLONE_PREFIX: &str = "chain-clone-";
/// How long a step is tried again while there is no fault.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(500);

/// A pair that was taken, the writes that it must and may have, and those that it has been seen to have.
struct Pair {
    name: String,
    least: u64,
    most: u64,
    seen: Option<u64>,
}

struct Operator {
    file: PathBuf,
    chain: Arc<Chain>,
    pairs: Vec<Pair>,
    clones: Vec<ThinClone>,
    /// See [`check_changes`].
    earlier: Option<(Base, u64)>,
}

/// What one command works with.
struct Tools {
    snapshots: Snapshots,
    control: Control,
    volumes: Volumes,
}

pub fn start(load: &mut MixedLoad, cli: &Cli) -> Result<()> {
    let chain = Arc::new(Chain::new(cli)?);
    let writer = Arc::clone(&chain);
    load.repeat(Library, move |_| {
        writer.write().ok();
        sleep(Duration::from_millis(5));
    });
    let mut operator =
        Operator { file: cli.file.clone(), chain, pairs: vec![], clones: vec![], earlier: None };
    operator.whole_round().context("before the first fault")?;
    load.repeat_and_end(
        Library,
        operator,
        |it, caller| caller.attempt(|_| it.step()),
        |it, caller| caller.attempt(|_| it.whole_round().context("after the last fault")),
    );
    Ok(())
}

impl Operator {
    /// Only a wrong answer fails it.
    fn step(&mut self) -> Result<()> {
        sleep(PAUSE);
        let _ = match self.pairs.len() < KEPT && (self.pairs.is_empty() || random_bool(0.7)) {
            true => self.take(),
            false => {
                self.pairs.remove(random_range(0..self.pairs.len()));
                self.delete_unwanted()
            }
        };
        if let Some(pair) = any_of(&self.pairs) {
            self.check_pair(pair)?;
            if self.clones.len() < KEPT && random_bool(0.3) {
                self.make_clone(pair).ok();
            }
        }
        check_changes(&self.file, &self.pairs, &mut self.earlier)?;
        let Some(clone) = any_of(&self.clones) else { return Ok(()) };
        self.clones[clone].change();
        if random_bool(0.2) {
            self.flatten(clone).ok();
        }
        self.clones[clone].check()?;
        if random_bool(0.15) {
            self.clones.remove(clone);
        }
        Ok(())
    }

    /// It leaves a pair, a flat clone and a thin one, and reads all that earlier steps have left.
    fn whole_round(&mut self) -> Result<()> {
        let version = |it: &mut Self| Ok(it.tools()?.control.map()?.version);
        if self.insist(version)? < ClusterVersion(7) {
            return Ok(());
        }
        self.insist(Self::take)?;
        for pair in 0..self.pairs.len() {
            self.read_until_answered(|it| it.check_pair(pair))?;
        }
        for _ in 0..2 {
            self.insist(|it| it.make_clone(it.pairs.len() - 1))?;
            self.clones.last_mut().expect("it was just made").change();
        }
        self.insist(|it| it.flatten(it.clones.len() - 1))?;
        self.insist(Self::delete_unwanted)?;
        (0..self.clones.len())
            .try_for_each(|at| self.read_until_answered(|it| it.clones[at].check()))
    }

    fn insist<T>(&mut self, command: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        let give_up = Instant::now() + PATIENCE;
        loop {
            match command(self) {
                Err(_) if Instant::now() < give_up => sleep(PAUSE),
                result => return result,
            }
        }
    }

    /// A wrong answer gets no second try.
    fn read_until_answered(&mut self, read: impl Fn(&mut Self) -> Result<bool>) -> Result<()> {
        self.insist(|it| {
            read(it).map_or_else(|it| Some(Err(it)), |it| it.then_some(Ok(()))).context("no answer")
        })?
    }

    fn tools(&self) -> Result<Tools> {
        let file = ClusterFile::load(&self.file)?;
        let (snapshots, control) =
            (Snapshots::new(&file, Duration::from_secs(10)), Control::new(&file));
        Ok(Tools { snapshots, volumes: control.volumes()?, control })
    }

    fn take(&mut self) -> Result<()> {
        let Tools { snapshots, volumes, .. } = self.tools()?;
        let (name, least) = (format!("after-{}", volumes.revision), self.chain.written());
        let of = |volume| (volumes.named(volume).expect("nobody deletes it").clone(), name.clone());
        snapshots.take(&Chain::VOLUMES.map(of))?;
        count("pairs of snapshots taken", 1);
        // One write may be under way.
        self.pairs.push(Pair { name, least, most: self.chain.written() + 1, seen: None });
        Ok(())
    }

    /// Says whether every read was answered.
    fn check_pair(&mut self, at: usize) -> Result<bool> {
        let Pair { name, least, most, seen } = &mut self.pairs[at];
        let Some(last) = Chain::moment_of(self.chain.client(), name)? else { return Ok(false) };
        ensure!(
            (*least..=*most).contains(&last),
            "the snapshots {name} end at write {last}, and were taken between {least} and {most}"
        );
        let before = *seen.get_or_insert(last);
        ensure!(last == before, "the snapshots {name} ended at write {before}, and now at {last}");
        count("pairs of snapshots read in full", 1);
        Ok(true)
    }

    fn make_clone(&mut self, pair: usize) -> Result<()> {
        let (Tools { control, volumes, .. }, Pair { name, seen, .. }) =
            (self.tools()?, &self.pairs[pair]);
        let moment = seen.context("it has not been read")?;
        let parent = volumes.snapshot_named(&format!("{}@{name}", Chain::VOLUMES[0]));
        let (volume, parent) = parent.context("it has gone")?;
        let name = format!("{CLONE_PREFIX}{}", volumes.revision);
        control.clone_snapshot(volume, parent.id, &name)?;
        self.clones.push(ThinClone::of(self.chain.client().volume(&name)?, moment));
        count("clones made", 1);
        Ok(())
    }

    fn flatten(&mut self, at: usize) -> Result<()> {
        let Tools { snapshots, volumes, .. } = self.tools()?;
        match snapshots.flatten(&volumes.by_id[&self.clones[at].volume.id()]) {
            // A suspect disk may keep a former holder for good.
            Err(SnapshotError::Control(ControlError::Refused(Refusal::FlattenUnmirrored(_)))) => {}
            flattening => {
                ensure!(flattening? != Flattening::Unfinished, "a flatten has left some blocks");
                count("clones flattened", 1);
            }
        }
        Ok(())
    }

    /// So it also deletes what a failed command has left.
    fn delete_unwanted(&mut self) -> Result<()> {
        let Tools { snapshots, control, volumes } = self.tools()?;
        for clone in volumes.by_id.values().filter(|it| it.name.starts_with(CLONE_PREFIX)) {
            if self.clones.iter().all(|it| it.volume.id() != clone.id) {
                control.delete_volume(clone)?;
                count("clones deleted", 1);
            }
        }
        for volume in Chain::VOLUMES.into_iter().filter_map(|name| volumes.named(name)) {
            for it in volumes.snapshots_of(volume.id) {
                let is_wanted = self.pairs.iter().any(|pair| pair.name == it.name);
                if !is_wanted && volumes.clones_of(it.id).next().is_none() {
                    snapshots.delete(volume, it.id)?;
                    count("snapshots deleted", 1);
                }
            }
        }
        Ok(())
    }
}

fn any_of<T>(all: &[T]) -> Option<usize> {
    (!all.is_empty()).then(|| random_range(0..all.len()))
}

/// Lists the first volume's changes since an `earlier` pair, which may be gone, as an increment
/// would. That pair's base comes with how many writes it had. The newest takes its place.
fn check_changes(file: &Path, pairs: &[Pair], earlier: &mut Option<(Base, u64)>) -> Result<()> {
    let Some((name, last)) = pairs.iter().rev().find_map(|it| Some((&it.name, it.seen?))) else {
        return Ok(());
    };
    if earlier.as_ref().is_some_and(|it| it.1 >= last) {
        return Ok(());
    }
    let file = ClusterFile::load(file)?;
    let list = || {
        let volumes = Control::new(&file).volumes().ok()?;
        let id = volumes.snapshot_named(&format!("{}@{name}", Chain::VOLUMES[0]))?.1.id;
        let mut lister = Lister::new(&file, Duration::from_secs(10)).ok()?;
        let base = lister.base(id).ok()??;
        let changed = earlier.as_ref().map(|it| lister.changed_since(&it.0)).transpose().ok()?;
        Some((base, changed))
    };
    // A fault may stop it.
    let Some((base, changed)) = list() else { return Ok(()) };
    if let (Some((_, first)), Some(Ok(changed))) = (earlier.replace((base, last)), changed) {
        let mut written = (first + 1..=last).map(Chain::place);
        let missed = written.find(|&(volume, block)| volume == 0 && !changed.contains(block));
        ensure!(missed.is_none(), "the changes from write {first} to {last} lack {missed:?}");
        count("lists of changes checked", 1);
    }
    Ok(())
}
