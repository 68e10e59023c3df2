//! The highest timeline that any copy of the instance has used in this cluster.
//!
//! The coordinators keep it, as the volume goes back and they do not. A timeline is claimed there
//! before anything of it is written, so a crash can only leave a number unused.

use anyhow::{Context, Result};
use onecopy_client::EngineVolume;
use onecopy_cluster::Control;
use onecopy_wire::map::Volume;

use crate::attachment::STORAGE_TIMEOUT;

pub struct Timelines {
    control: Control,
    volume: Volume,
    /// The identifier that the instance shares with its standbys and backups. A copy that is about
    /// to get another has none, so that it uses up no numbers of the original.
    system: Option<u64>,
    /// The coordinators need not be told of any up to this one.
    told: u32,
}

impl Timelines {
    pub fn new(attached: &EngineVolume, volume: Volume, system: Option<u64>) -> Self {
        let control = attached.coordinators().with_timeout(STORAGE_TIMEOUT);
        Self { control, volume, system, told: 1 }
    }

    /// Gives the highest that had been used. The timeline is the caller's if it is above that.
    pub fn claim(&mut self, timeline: u32) -> Result<u32> {
        let Some(system) = self.system else { return Ok(0) };
        let used = self.control.raise_counter(&self.volume, system, timeline);
        let used = used.with_context(|| format!("cannot claim timeline {timeline}"))?;
        self.told = self.told.max(timeline);
        Ok(used)
    }

    /// The instance is on this timeline, which a primary on files or in another cluster may have begun.
    pub fn note(&mut self, timeline: u32) -> Result<()> {
        if timeline > self.told {
            self.claim(timeline)?;
        }
        Ok(())
    }
}
