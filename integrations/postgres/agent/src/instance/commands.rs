//! The commands that people run: `rebuild` makes a data directory from a volume, and `move` the reverse.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{Access, ClusterFile, EngineVolume};
use onecopy_cluster::Control;

use super::blocks::Blocks;
use super::claim::Claim;
use super::copy::{self, Kinship, Role};
use super::head::{Head, Label};
use super::layout::{CONTROL, children};
use super::marks::{self, Outside};
use super::run::{self, Origin, Progress, Run};
use super::settings::{point_at, setting};
use super::skeleton::Skeleton;
use super::{logical, room};
use crate::attachment::{self, Occupied};
use crate::space::Space;

/// Longer than the servers take to count a holder as silent.
const HOLDER_PATIENCE: Duration = Duration::from_secs(5);
const NO_INSTANCE: &str = "the volume holds no whole instance of PostgreSQL; one of 0.3.0 or earlier \
                           must first be started once, from its own data directory";
const CANNOT_TELL: &str = "an earlier release ran its instance last, so nothing tells whether it has \
    been rolled back, promoted or imported since. If it has, logical replication would skip commits, \
    so its slots must become invalid and its subscriptions stop: add `--gone-back yes`. If the \
    instance has run on it after that, start this release once in the old data directory, or add \
    `--gone-back no`";

/// What the operator says of the volume.
#[derive(Default)]
pub struct Told {
    /// Without one, a copy of another volume gets the one that is safe.
    pub role: Option<Role>,
    /// It counts only if the volume cannot tell.
    pub has_gone_back: Option<bool>,
}

pub fn rebuild(cluster: &Path, name: &str, directory: &Path, told: Told) -> Result<()> {
    let file = ClusterFile::load(cluster)?;
    if let (Role::Separate, head) = rebuild_as(cluster, &file, name, directory, told)? {
        copy::recover(&head)?;
        let (volume, version) =
            (attach(&file, name, Access::Inspect)?, Control::new(&file).map()?.version);
        let outside = Outside::new(&file, &Control::new(&file).volume(name)?);
        let space = Space::open(&volume, &outside, version)?;
        copy::give_new_identity(&mut Blocks::new(&volume, &space)?)?;
        volume.close();
        empty_directory()?;
        let told = Told { role: Some(Role::Original), ..Told::default() };
        rebuild_as(cluster, &file, name, directory, told)?;
    }
    Ok(())
}

fn empty_directory() -> Result<()> {
    let remove = |path: &String| fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
    children("")?.into_iter().try_for_each(|path| remove(&path).context(path))
}

/// It leaves the WAL to the first start.
fn rebuild_as(
    cluster: &Path,
    file: &ClusterFile,
    name: &str,
    directory: &Path,
    told: Told,
) -> Result<(Role, Head)> {
    let (about, map) = (Control::new(file).volume(name)?, Control::new(file).map()?);
    fs::create_dir_all(directory).with_context(|| format!("cannot make {directory:?}"))?;
    ensure!(fs::read_dir(directory)?.next().is_none(), "{directory:?} is not empty");
    fs::set_permissions(directory, Permissions::from_mode(0o700))?;
    let outside = Outside::new(file, &about);
    ensure!(outside.is_marked()?, NO_INSTANCE);

    let volume = attach(file, name, Access::Inspect)?;
    let Label::Head(head, _) = Label::read(&volume)? else { bail!(NO_INSTANCE) };
    let mut blocks = Blocks::new(&volume, &Space::open(&volume, &outside, map.version)?)?;
    let mut skeleton = Skeleton::load(&mut blocks, head.skeleton)?;
    let kinship = Kinship::of(file, &map, &about, &skeleton);
    env::set_current_dir(directory)?;
    let _lock = run::lock()?;
    let draft = Run::draft((file.id, about.id), map.volumes.rollbacks(about.id));
    // It has no WAL of another run, so the first start keeps what is brought to it.
    let (instance, runs, ids) = (head.instance, head.runs, vec![head.wal.run]);
    let mut run = Run { instance, runs, ids, is_converted: true, ..draft };
    let losses = super::losses::check(file, None)?;
    // It comes first, so that half a directory is never taken for one with pages of its own.
    run.save(&losses)?;
    skeleton.forget_discarded_segments(&mut blocks, &head)?;
    super::make_directory(&mut blocks, &head, &skeleton, &mut run)?;
    let (role, has_gone_back) = match judge(kinship, told, &skeleton, run.rollbacks) {
        Ok(verdict) => verdict,
        Err(refusal) => {
            // The next `rebuild` would take the attachment for that of an instance which has run on it.
            match about.attachment {
                Some(_) => volume.close(),
                None => volume.detach()?,
            }
            return empty_directory().and(Err(refusal));
        }
    };
    // The old host must not take the volume back after a crash. While the disks are full, none can.
    if let Err(error) = marks::write(&volume).map_err(room::note_if_full) {
        ensure!(room::is_lacking(), error);
    }
    role.set_up(name)?;
    point_at(cluster, file, name)?;
    run.origin = Origin { has_gone_back, is_separating: role == Role::Separate };
    run.save_with(&Progress { builder: Some(volume.id()), ..Progress::at_start(&losses) })?;
    // It comes last, as PostgreSQL could then start, and must not without its role.
    super::write_control(&head)?;
    rustix::fs::syncfs(File::open(".")?)?;
    volume.close();
    Ok((role, head))
}

/// Gives the directory's role, and whether the volume has gone back since its instance last ran.
/// Call it once the working directory has the skeleton's files.
fn judge(
    kinship: Kinship,
    told: Told,
    skeleton: &Skeleton,
    rollbacks: u64,
) -> Result<(Role, bool)> {
    // 0.6.0 does not say how many rollbacks its instance has seen, nor 0.5.0 on which volume it ran.
    let cannot_tell = match kinship {
        Kinship::Own => skeleton.lineage.is_none() && rollbacks > 0,
        Kinship::Restored => skeleton.home.is_none() && told.role.is_none(),
        _ => false,
    };
    let has_gone_back = match told.has_gone_back {
        _ if !cannot_tell => kinship != Kinship::Own,
        Some(answer) => answer,
        None if logical::is_in_use()? => bail!(CANNOT_TELL),
        // A timeline too many does no harm.
        None => true,
    };
    let kinship = if has_gone_back { kinship } else { Kinship::Own };
    Ok((kinship.choose(told.role, skeleton)?, has_gone_back))
}

/// Does what the first start with the extension would, and adds the settings for it.
pub fn move_onto(cluster: &Path, name: &str, directory: &Path) -> Result<()> {
    let file = ClusterFile::load(cluster)?;
    env::set_current_dir(directory).with_context(|| format!("cannot enter {directory:?}"))?;
    let version = fs::read_to_string("PG_VERSION").unwrap_or_default();
    ensure!(
        version == "17\n" && fs::exists(CONTROL)?,
        "{directory:?} is not a data directory of PostgreSQL 17"
    );
    ensure!(!fs::exists("postmaster.pid")?, "stop the PostgreSQL that runs in {directory:?} first");
    let level = setting("wal_level")?.context("PostgreSQL cannot read the directory's settings")?;
    ensure!(level != "minimal", "set wal_level to replica or logical first");
    let _lock = run::lock()?;
    let claim = Claim::make(&file, name, false)?;
    ensure!(!claim.run.is_converted, "{directory:?} is on this volume already");
    let volume = attach(&file, name, Access::Exclusive)?;
    let space = Space::open(&volume, &claim.outside, claim.version)?;
    super::take_head(&mut Blocks::new(&volume, &space)?, &claim)?;
    point_at(cluster, &file, name)
}

fn attach(file: &ClusterFile, name: &str, access: Access) -> Result<EngineVolume> {
    let started = Instant::now();
    loop {
        match attachment::open(file, name, access, 0) {
            Err(error) if error.is::<Occupied>() && started.elapsed() < HOLDER_PATIENCE => {
                thread::sleep(Duration::from_millis(100));
            }
            outcome => return outcome,
        }
    }
}
