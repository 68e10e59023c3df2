//! The coordinators, for this project's own engines.

use onecopy_cluster::Control;
use onecopy_wire::version::ClusterVersion;

use super::EngineVolume;

impl EngineVolume {
    /// It follows changes of their set, which a cluster file that was read at the start does not.
    #[doc(hidden)]
    pub fn coordinators(&self) -> Control {
        self.volume.client().0.control.clone()
    }

    /// As the node last heard, so it asks nobody.
    #[doc(hidden)]
    pub fn cluster_version(&self) -> ClusterVersion {
        self.volume.client().cluster_version()
    }
}
