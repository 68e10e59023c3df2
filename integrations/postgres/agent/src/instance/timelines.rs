//! The highest timeline that any copy of the instance has used in this cluster.
//!
//! The coordinators keep it, as the volume goes back and they do not. A timeline is claimed there
//! before anything of it is written, so a crash can only leave a number unused.

use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result};
use onecopy_client::EngineVolume;
use onecopy_cluster::Control;
use onecopy_wire::map::Volume;
use onecopy_wire::version::ClusterVersion;

use crate::attachment::STORAGE_TIMEOUT;

const FIRST_WITH_COUNTERS: ClusterVersion = ClusterVersion(8);
/// Between looks at the cluster's version, which send nothing.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const RETRY_AFTER: Duration = Duration::from_secs(10);

pub struct Timelines {
    attached: EngineVolume,
    control: Control,
    volume: Volume,
    /// The identifier that the instance shares with its standbys and backups. A copy that is about
    /// to get another has none, so that it uses up no numbers of the original.
    system: Option<u64>,
    /// The coordinators know of those up to this one, or a thread waits to tell them.
    told: u32,
}

impl Timelines {
    pub fn new(attached: &EngineVolume, volume: Volume, system: Option<u64>) -> Self {
        let control = attached.coordinators().with_timeout(STORAGE_TIMEOUT);
        Self { attached: attached.clone(), control, volume, system, told: 1 }
    }

    /// Gives the highest that had been used. The timeline is the caller's if it is above that.
    pub fn claim(&mut self, timeline: u32) -> Result<u32> {
        let Some(system) = self.system else { return Ok(0) };
        let used = self.control.raise_counter(&self.volume, system, timeline);
        let used = used.with_context(|| format!("cannot claim timeline {timeline}"))?;
        if used.is_none() {
            self.tell_after_finalize(system, timeline).context("cannot start a thread")?;
        }
        self.told = self.told.max(timeline);
        Ok(used.unwrap_or(0))
    }

    /// It has a thread, so that no checkpoint waits for the coordinators, and an idle instance tells too.
    fn tell_after_finalize(&self, system: u64, timeline: u32) -> io::Result<()> {
        let (attached, control) = (self.attached.clone(), self.control.clone());
        let volume = self.volume.clone();
        let tell = move || {
            while attached.cluster_version() < FIRST_WITH_COUNTERS {
                thread::sleep(LOOK_EVERY);
            }
            while let Err(error) = control.raise_counter(&volume, system, timeline) {
                crate::log(format_args!("cannot yet record timeline {timeline}: {error}"));
                thread::sleep(RETRY_AFTER);
            }
        };
        thread::Builder::new().name("timeline".into()).spawn(tell).map(drop)
    }

    /// The instance is on this timeline, which a primary on files or in another cluster may have begun.
    pub fn note(&mut self, timeline: u32) -> Result<()> {
        if timeline > self.told {
            self.claim(timeline)?;
        }
        Ok(())
    }
}
