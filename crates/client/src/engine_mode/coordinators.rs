//! The coordinators, for this project's own engines.

use onecopy_cluster::Control;

use super::EngineVolume;

impl EngineVolume {
    /// It follows changes of their set, which a cluster file that was read at the start does not.
    #[doc(hidden)]
    pub fn coordinators(&self) -> Control {
        self.volume.client().0.control.clone()
    }
}
