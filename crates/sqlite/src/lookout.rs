//! Stands in for the shared lock of a reader that cannot write its entry.
//!
//! It keeps no writer out. Instead it looks, after each page, whether one has come.

use onecopy_client::{Version, Volume};

use crate::control::{CONTROL_BLOCK, Control, File, Holder};
use crate::error::{Error, Result};

/// What must change before the database can. The first two were taken while the journal was empty.
pub enum Lookout {
    /// The version of the journal's first block, from before a look that found no writer.
    Journal(Version),
    /// A silent writer's entry. It may have written that block, but not yet the journal's length.
    Writer(Holder),
    /// The control block's version. Until it changes, the journal neither grows nor is emptied, so
    /// only pages that it has can be written.
    Control(Version),
}

pub fn journal_version(volume: &Volume) -> Result<Version> {
    Ok(volume.read(File::Journal.block(0))?.version())
}

impl Lookout {
    /// Proves that the database has not changed up to now.
    pub fn confirm(&self, volume: &Volume) -> Result<()> {
        let is_same = match self {
            Self::Journal(version) => journal_version(volume)? == *version,
            Self::Control(version) => volume.scan(CONTROL_BLOCK)?.version() == *version,
            Self::Writer(entry) => {
                Control::decode(&*volume.scan(CONTROL_BLOCK)?)?.holders.contains(entry)
            }
        };
        if is_same { Ok(()) } else { Err(Error::Overtaken) }
    }
}
