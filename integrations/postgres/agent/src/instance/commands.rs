//! The commands that people run: `rebuild` makes a data directory from a volume, and `move` the reverse.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{Access, ClusterFile, EngineVolume};
use onecopy_cluster::Control;
use onecopy_os::durable;

use super::blocks::Blocks;
use super::claim::Claim;
use super::head::Label;
use super::layout::CONTROL;
use super::marks::{self, Outside};
use super::run::{self, Progress, Run};
use super::skeleton::Skeleton;
use crate::attachment::{self, Occupied};
use crate::space::Space;

/// Longer than the servers take to count a holder as silent.
const HOLDER_PATIENCE: Duration = Duration::from_secs(5);
/// PostgreSQL reads it last, and the last value of a name counts.
const SETTINGS: &str = "postgresql.auto.conf";
/// What this host uses in place of the settings that lead to a volume. The extension reads it.
const HOST: &str = "onecopy_host";
const LIBRARIES: &str = "shared_preload_libraries";
const NO_INSTANCE: &str = "the volume holds no whole instance of PostgreSQL; one of 0.3.0 or earlier \
                           must first be started once, from its own data directory";

/// It leaves the WAL to the first start.
pub fn rebuild(cluster: &Path, name: &str, directory: &Path) -> Result<()> {
    let file = ClusterFile::load(cluster)?;
    let about = Control::new(&file).volume(name)?;
    fs::create_dir_all(directory).with_context(|| format!("cannot make {directory:?}"))?;
    ensure!(fs::read_dir(directory)?.next().is_none(), "{directory:?} is not empty");
    fs::set_permissions(directory, Permissions::from_mode(0o700))?;
    ensure!(Outside::new(&file, &about).is_marked()?, NO_INSTANCE);

    let volume = attach(&file, name, Access::Inspect)?;
    let Label::Head(head, _) = Label::read(&volume)? else { bail!(NO_INSTANCE) };
    // The old host must not take the volume back after a crash.
    marks::write(&volume)?;
    let mut blocks = Blocks::new(&volume, &Space::open(&volume)?)?;
    let skeleton = Skeleton::load(&mut blocks, head.skeleton)?;
    env::set_current_dir(directory)?;
    let _lock = run::lock()?;
    let draft = Run::draft((file.id, about.id));
    // It has no WAL of another run, so the first start keeps what is brought to it.
    let (instance, runs, ids) = (head.instance, head.runs, vec![head.wal.run]);
    let mut run = Run { instance, runs, ids, is_converted: true, ..draft };
    let losses = super::losses::check(&file, None)?;
    // It comes first, so that half a directory is never taken for one with pages of its own.
    run.save(&losses)?;
    super::make_directory(&mut blocks, &head, &skeleton, &mut run)?;
    super::write_control(&head)?;
    run.save_with(&Progress { builder: Some(volume.id()), ..Progress::at_start(&losses) })?;
    point_at(cluster, &file, name)?;
    Ok(rustix::fs::syncfs(File::open(".")?)?)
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
    super::take_head(&mut Blocks::new(&volume, &Space::open(&volume)?)?, &claim)?;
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

/// Adds the settings that lead to the volume, unless those in the directory do.
fn point_at(cluster: &Path, file: &ClusterFile, name: &str) -> Result<()> {
    let (path, volume) = (setting("onecopy.cluster")?, setting("onecopy.volume")?);
    let named = path.as_ref().and_then(|path| ClusterFile::load(path).ok());
    let is_readable = setting(LIBRARIES)?.is_some();
    let mut host = String::new();
    for (key, is_right, old, new) in [
        ("cluster", named.is_some_and(|it| it.id == file.id), &path, &*cluster.to_string_lossy()),
        ("volume", volume.as_deref() == Some(name), &volume, name),
    ] {
        if !is_readable {
            // The first start notes what it is in place of.
            host += &line(key, new);
        } else if !is_right {
            host += &line(key, new);
            host += &line(&format!("{key}_in_place_of"), old.as_deref().unwrap_or(""));
        }
    }
    durable::replace(Path::new(HOST), host.as_bytes(), 0o666).context(HOST)?;
    // A rebuilt directory may include files that this host has yet to get. Its list is right already.
    let Some(libraries) = setting(LIBRARIES)? else { return Ok(()) };
    let listed = || libraries.split(',').map(str::trim).filter(|it| !it.is_empty());
    if !listed().any(|it| it == "onecopy") {
        set(LIBRARIES, &Vec::from_iter(listed().chain(["onecopy"])).join(", "))?;
    }
    Ok(())
}

/// Asks the PostgreSQL beside this program about the working directory.
fn setting(name: &str) -> Result<Option<String>> {
    let postgres = env::current_exe()?.with_file_name("postgres");
    let output = Command::new(&postgres).args(["-D", ".", "-C", name]).output();
    let output = output.with_context(|| format!("cannot run {postgres:?}"))?;
    Ok(output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into()))
}

fn set(name: &str, value: &str) -> Result<()> {
    let mut file = File::options().append(true).create(true).open(SETTINGS).context(SETTINGS)?;
    write!(file, "\n{}", line(name, value))?;
    Ok(file.sync_all()?)
}

fn line(name: &str, value: &str) -> String {
    format!("{name} = '{}'\n", value.replace('\\', "\\\\").replace('\'', "''"))
}
