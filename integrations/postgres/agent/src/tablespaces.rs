//! Stamps the tablespaces' directories at each checkpoint. Their files give the relations' sizes, so
//! an older copy of one would cut tables short.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

const LINKS: &str = "pg_tblspc";
/// The patch knows this name too.
const MARKER: &str = "use_onecopy";
const FILE: &str = "onecopy_checkpoint";

fn directory(tablespace: u32) -> PathBuf {
    [LINKS, &tablespace.to_string()].iter().collect()
}

/// The OIDs of the working directory's tablespaces that are marked for the volume.
pub fn on_volume() -> Result<Vec<u32>> {
    let links = fs::read_dir(LINKS).context(LINKS)?.flatten();
    let all = links.filter_map(|link| link.file_name().to_str()?.parse().ok());
    Ok(all.filter(|&tablespace| directory(tablespace).join(MARKER).exists()).collect())
}

/// Gives each of them `stamp`, and returns those that took it. One may be dropped meanwhile.
pub fn stamp_all(stamp: &str) -> Result<Vec<u32>> {
    let mut all = on_volume()?;
    all.retain(|&it| {
        onecopy_cluster::replace_file(&directory(it).join(FILE), stamp.as_bytes()).is_ok()
    });
    Ok(all)
}

/// Fails unless each tablespace that still exists has one of its `expected` stamps.
pub fn check(expected: &BTreeMap<u32, Vec<String>>) -> Result<()> {
    for (&tablespace, stamps) in expected {
        let Ok(directory) = directory(tablespace).canonicalize() else { continue };
        let found = fs::read_to_string(directory.join(FILE)).unwrap_or_default();
        ensure!(
            stamps.contains(&found),
            "{directory:?}, the directory of tablespace {tablespace}, is not from this data \
             directory's last checkpoint; use the copy that was made with the data directory, and \
             check the link in {LINKS}"
        );
    }
    Ok(())
}
