//! Lets an open store know that no earlier release will have to open it again.

use std::sync::Weak;

use onecopy_wire::version::ClusterVersion;

use crate::shared::Shared;

/// For all tiers and lanes of a server, from any thread.
pub struct Upgrade(pub(crate) Vec<Weak<Shared>>);

impl Upgrade {
    /// Call it once the directories are durably at that version.
    pub fn to(&self, version: ClusterVersion) {
        for store in self.0.iter().filter_map(Weak::upgrade) {
            store.with(|state| state.journal.is_version_7 |= version >= ClusterVersion(7));
        }
    }
}
