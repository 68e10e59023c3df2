//! Reads and adds to the working directory's settings.

use std::env;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::process::{Command, Output};

use anyhow::{Context, Result};
use onecopy_client::ClusterFile;
use onecopy_os::durable;

/// PostgreSQL reads it last, and the last value of a name counts.
const SETTINGS: &str = "postgresql.auto.conf";
/// What this host uses in place of the settings that lead to a volume. The extension reads it.
const HOST: &str = "onecopy_host";
const LIBRARIES: &str = "shared_preload_libraries";

/// Adds the settings that lead to the volume, unless those in the directory do.
pub fn point_at(cluster: &Path, file: &ClusterFile, name: &str) -> Result<()> {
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

/// Runs the PostgreSQL beside this program in the working directory, whichever the settings name.
/// The input must fit a pipe.
pub fn postgres(
    arguments: &[&str],
    last: &[&str],
    variables: &[(&str, &str)],
    input: &str,
) -> Result<Output> {
    let (stdin, mut writer) = io::pipe()?;
    writer.write_all(input.as_bytes())?;
    drop(writer);
    let postgres = env::current_exe()?.with_file_name("postgres");
    let directory = format!("--data_directory={}", env::current_dir()?.display());
    let mut command = Command::new(&postgres);
    command.args(arguments).args(["-D", ".", &directory]).args(last).stdin(stdin);
    let output = command.envs(variables.iter().copied()).output();
    output.with_context(|| format!("cannot run {postgres:?}"))
}

/// Whether these files of settings include one that is not among them, and so is each host's own.
pub fn include_others(paths: &[&str]) -> Result<bool> {
    for path in paths {
        let text = fs::read(path).with_context(|| format!("cannot read {path}"))?;
        let directory = Path::new(path).parent().expect("it is a file");
        let is_stored =
            |included| paths.iter().any(|it| Path::new(it).starts_with(directory.join(included)));
        let text = String::from_utf8_lossy(&text);
        if !text.lines().filter_map(included).all(is_stored) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The path that a line of settings includes.
fn included(line: &str) -> Option<&str> {
    let words = line.split([' ', '\t', '=', '\'']).filter(|it| !it.is_empty());
    let mut words = words.map(|it| it.trim_start_matches("./"));
    words.next().filter(|it| it.to_lowercase().starts_with("include")).and(words.next())
}

/// Asks PostgreSQL about the working directory.
pub fn setting(name: &str) -> Result<Option<String>> {
    let output = postgres(&["-C", name], &[], &[], "")?;
    Ok(output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into()))
}

pub fn set(name: &str, value: &str) -> Result<()> {
    let mut file = File::options().append(true).create(true).open(SETTINGS).context(SETTINGS)?;
    write!(file, "\n{}", line(name, value))?;
    Ok(file.sync_all()?)
}

fn line(name: &str, value: &str) -> String {
    format!("{name} = '{}'\n", value.replace('\\', "\\\\").replace('\'', "''"))
}
