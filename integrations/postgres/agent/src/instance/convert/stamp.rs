//! What releases up to 0.3.0 kept in a data directory, whose tablespaces could be on a volume.
//!
//! The directory, each such tablespace's directory and the volume carried random stamps, which
//! agree only if all are of one moment.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{BLOCK_SIZE, EngineVolume, Placement};
use onecopy_wire::{ClusterId, Version, VolumeId};
use serde::Deserialize;

use crate::instance::layout::{TABLESPACES, children, unless_missing};

const FILE: &str = "onecopy_stamp";
/// It has a file for each tablespace, named `OID.volume` or `OID.files`.
const HOMES: &str = "onecopy_tablespaces";
/// These two are in a tablespace's directory.
const MARKER: &str = "use_onecopy";
const CHECKPOINT: &str = "onecopy_checkpoint";
/// The start of a relation's file, if its pages are on the volume.
const SIGNPOST: &[u8] = b"This file's pages are on a onecopy volume.\n";
/// Stands for the stamp of a volume that has none yet.
const BLANK: &str = "blank";
const WITNESS_BLOCKS: [u64; 2] = [2, 3];

pub const OTHER_MOMENT: &str = "it does not go with this data directory: one of the two is an \
     older copy, or it is another instance's volume; check onecopy.volume, or start the directory \
     that used it last";

/// Format 2. Format 1 has only the stamps.
#[derive(Deserialize)]
pub struct Stamp {
    /// The volume has one of these.
    stamps: Vec<String>,
    /// A block of the volume and its version, which can be checked without attaching.
    pub witness: (u64, Version),
    pub volume: Option<(ClusterId, VolumeId)>,
    /// The volume's size.
    pub blocks: u64,
    /// By tablespace: its directory has one of these stamps.
    tablespaces: BTreeMap<u32, Vec<String>>,
}

impl Stamp {
    /// Reads the working directory's, and checks the tablespaces' directories against it.
    pub fn load() -> Result<Option<Self>> {
        let text = unless_missing(fs::read_to_string(FILE)).context(FILE)?;
        let damaged = || format!("{FILE} is damaged");
        let mut this = match text.as_deref().unwrap_or("blank blank") {
            json if json.starts_with('{') => serde_json::from_str(json).with_context(damaged)?,
            words => {
                let stamps = Vec::from_iter(words.split_whitespace().map(String::from));
                ensure!(stamps.len() == 2, damaged());
                let witness = (WITNESS_BLOCKS[0], Version::ZERO);
                Self { stamps, witness, volume: None, blocks: 0, tablespaces: BTreeMap::new() }
            }
        };
        // Format 1 lists "blank" until its first checkpoint, even with tables.
        if !this.tablespaces_on_volume()?.is_empty() {
            this.stamps.retain(|stamp| stamp != BLANK);
            ensure!(
                text.is_some(),
                "the data directory has a tablespace on a volume, but has lost {FILE}; put that \
                 file back"
            );
        }
        Ok(this.stamps.iter().any(|stamp| stamp != BLANK).then_some(this))
    }

    /// Whether the volume may have this stamp, or none.
    pub fn allows(&self, found: Option<&str>) -> bool {
        self.stamps.iter().any(|stamp| stamp == found.unwrap_or(BLANK))
    }

    /// Fails unless each has the directory of the last checkpoint, whose files give its sizes.
    pub(super) fn tablespaces_on_volume(&self) -> Result<BTreeSet<u32>> {
        let named = [children(TABLESPACES)?, children(HOMES)?].concat();
        let oids = named.iter().filter_map(|path| path.split(['/', '.']).nth(1)?.parse().ok());
        let mut found = BTreeSet::new();
        for oid in oids {
            let link = format!("{TABLESPACES}/{oid}");
            if !is_on_volume(oid, &link)? {
                continue;
            }
            ensure!(
                fs::exists(&link)?,
                "tablespace {oid} is on the volume, but its directory {link} is missing; mount or \
                 restore it. Only if it was dropped or never made, remove {HOMES}/{oid}.volume"
            );
            let stamp = unless_missing(fs::read_to_string(format!("{link}/{CHECKPOINT}")))?;
            ensure!(
                self.tablespaces.get(&oid).is_none_or(|it| it.contains(&stamp.unwrap_or_default())),
                "{link} is not from this data directory's last checkpoint; use the copy that was \
                 made with the data directory"
            );
            found.insert(oid);
        }
        Ok(found)
    }

    /// Removes these files from a converted directory, and makes its older copies stay away.
    pub fn retire(volume: &EngineVolume) -> Result<()> {
        if fs::exists(FILE)? {
            for block in WITNESS_BLOCKS {
                volume.write(block, &[b' '; BLOCK_SIZE], Placement::Uncached)?;
            }
            unless_missing(fs::remove_dir_all(HOMES)).context(HOMES)?;
            fs::remove_file(FILE).context(FILE)?;
        }
        Ok(())
    }
}

/// The record decides. Without one the files do, and the marker only if none has a page.
fn is_on_volume(oid: u32, link: &str) -> Result<bool> {
    for (home, is_volume) in [("volume", true), ("files", false)] {
        if fs::exists(format!("{HOMES}/{oid}.{home}"))? {
            return Ok(is_volume);
        }
    }
    let (mut has_signposts, mut has_pages, mut has_zeros) = (false, false, false);
    for relation in super::relations(link)?.into_iter().filter(|it| it.length > 0) {
        let (mut file, mut start) = (File::open(&relation.path)?, [0; SIGNPOST.len()]);
        file.read_exact(&mut start).context(relation.path)?;
        has_signposts |= start == SIGNPOST;
        has_pages |= start != SIGNPOST && start != [0; SIGNPOST.len()];
        // A signpost that a power cut took leaves only a hole.
        has_zeros |= file.metadata()?.blocks() > 0;
    }
    match (has_signposts, has_pages) {
        (true, true) => bail!(
            "tablespace {oid} has some relations in files and some on the volume; dump its tables \
             with the release that made them"
        ),
        (true, false) => Ok(true),
        _ => Ok(!has_pages && !has_zeros && fs::exists(format!("{link}/{MARKER}"))?),
    }
}
