//! Decides whether a data directory may have a volume.
//!
//! Attaching ends whoever had the volume, even one that is only frozen. So all that can refuse a
//! directory comes first.

use anyhow::{Result, bail, ensure};
use onecopy_client::{Access, ClusterFile, EngineOptions, EngineVolume};
use onecopy_cluster::Control;
use onecopy_wire::map::{ClusterMap, Volume};
use onecopy_wire::version::ClusterVersion;

use super::REBUILD;
use super::convert::{self, OTHER_MOMENT, Stamp};
use super::head::{Label, OTHER_DATA};
use super::losses::{self, Losses};
use super::marks::Outside;
use super::run::{self, Progress, Run};

const SUPERSEDED: &str = "another data directory has taken it over since this one was started";
const OUTRUN: &str = "this data directory has run on its own files since it was copied there; move \
                      it to a new volume";
const SHRUNK: &str = "it is smaller than when it was last used, and may lack pages; restore a whole \
                      image. If only unused space was cut off, grow it back";

fn other_directory() -> String {
    format!(
        "it belongs to another data directory; make a new one with `onecopy volume create`, or get \
         its instance back with {REBUILD}"
    )
}

fn other_volume() -> String {
    format!(
        "this data directory has used another volume, though perhaps of this name; check \
         onecopy.volume and onecopy.cluster. For a volume that was restored, make a directory with \
         {REBUILD}"
    )
}

/// The directory's WAL goes on from the volume's, so recovery would replay what was rolled back.
pub fn check_rollbacks(map: &ClusterMap, run: &Run) -> Result<()> {
    ensure!(
        map.volumes.rollbacks(run.volume.1) == run.rollbacks,
        "it was rolled back since this data directory used it; make a new one with {REBUILD}"
    );
    Ok(())
}

/// What the working directory has to show.
pub struct Claim {
    pub run: Run,
    pub volume: Volume,
    pub outside: Outside,
    pub losses: Losses,
    pub version: ClusterVersion,
    progress: Progress,
    /// An earlier release's, until the directory is converted.
    pub stamp: Option<Stamp>,
    /// Whether this follows a crash. Only a person's start takes a volume back from a successor.
    is_restart: bool,
}

impl Claim {
    /// Fails if the directory is sure to be refused. It does not attach the volume.
    pub fn make(file: &ClusterFile, name: &str, is_restart: bool) -> Result<Self> {
        let options = EngineOptions { access: Access::Shared, ..EngineOptions::default() };
        let reader = EngineVolume::open(file, name, options)?;
        let about = Control::new(file).volume(name)?;
        let id = (file.id, about.id);
        let (known, progress) = Run::load()?.unzip();
        let mut stamp = None;
        if !known.as_ref().is_some_and(|run| run.is_converted) {
            stamp = Stamp::load()?;
            convert::check_is_whole()?;
            ensure!(
                known.is_some() || stamp.is_some() || !run::has_guard(),
                "the data directory was made from a volume, but has lost its record of that; make \
                 another with {REBUILD}"
            );
        }
        let known = known.filter(|run| run.is_converted || run.volume == id);
        let outside = Outside::new(file, &about);
        if known.is_none() && stamp.is_none() && !outside.is_empty()? {
            let is_instance = about.attachment.is_some() || outside.is_marked()?;
            bail!(if is_instance { other_directory() } else { OTHER_DATA.into() });
        }
        let has_begun = known.is_some();
        let map = Control::new(file).map()?;
        let run = known.unwrap_or_else(|| Run::draft(id, map.volumes.rollbacks(about.id)));
        ensure!(run.volume == id, other_volume());
        check_rollbacks(&map, &run)?;
        let progress = progress.unwrap_or_default();
        let losses = losses::check(file, progress.losses.as_ref())?;
        let version = map.version;
        let this = Self {
            run,
            volume: about.clone(),
            outside,
            losses,
            version,
            progress,
            stamp,
            is_restart,
        };
        match (&about.attachment, &this.stamp) {
            (None, stamp) => {
                this.check(&Label::read(&reader)?, about.blocks)?;
                // If this start is cut short, the next finds the volume attached and cannot read it.
                if stamp.is_some() {
                    this.run.save(&this.losses)?;
                }
            }
            // The conversion has checked this volume once, and does so again when it has attached.
            (Some(_), Some(stamp)) if has_begun && stamp.volume.is_some_and(|it| it != id) => {}
            (Some(_), Some(stamp)) => {
                ensure!(stamp.volume.is_none_or(|it| it == id), other_volume());
                let (block, version) = stamp.witness;
                ensure!(this.outside.version_of(block)? == version, OTHER_MOMENT);
            }
            (Some(_), None) => {
                if let Some(mark) = this.run.mark.filter(|_| is_restart) {
                    ensure!(this.outside.mark()? == mark, SUPERSEDED);
                }
            }
        }
        Ok(this)
    }

    /// Whether the directory has not run since `rebuild` made it.
    pub fn is_rebuilt(&self) -> bool {
        self.progress.builder.is_some()
    }

    /// A server that was away during the `rebuild` would take seconds to count that as ended.
    pub fn access(&self) -> Access {
        self.progress.builder.map_or(Access::Exclusive, Access::After)
    }

    /// Fails unless a volume with this label and size is the directory's.
    pub fn check(&self, label: &Label, blocks: u64) -> Result<()> {
        let found = match label {
            Label::Head(head, _) => {
                // A copy that was made during the conversion has pages, and perhaps a life, of its own.
                let is_left_behind = !self.run.is_converted && head.runs > 0;
                ensure!(head.instance == self.run.instance && !is_left_behind, other_directory());
                ensure!(self.run.is_converted || head.control == convert::read_control()?, OUTRUN);
                ensure!(
                    (head.runs, head.redo()) >= (self.run.runs, self.progress.redo),
                    "it is older than this data directory; to go back to it, make a directory with \
                     {REBUILD}"
                );
                ensure!(!self.is_restart || self.run.ids.contains(&head.wal.run), SUPERSEDED);
                ensure!(blocks >= head.blocks, SHRUNK);
                return Ok(());
            }
            _ if self.run.is_converted => bail!(other_volume()),
            Label::Stamp(stamp) => Some(stamp.as_str()),
            Label::Blank => None,
        };
        match &self.stamp {
            Some(stamp) => {
                ensure!(stamp.allows(found), OTHER_MOMENT);
                ensure!(blocks >= stamp.blocks, SHRUNK);
            }
            None => ensure!(found.is_none(), other_directory()),
        }
        Ok(())
    }
}
