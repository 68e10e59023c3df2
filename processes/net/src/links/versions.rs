//! What each link speaks, and the end of those that the cluster's version has left behind.

use onecopy_wire::version::{Build, Builds, ClusterVersion};

use super::{LinkId, Links};

impl<T: Copy> Links<T> {
    /// What a link's frames are to be decoded by.
    #[inline]
    pub fn version(&self, id: LinkId) -> ClusterVersion {
        self.table.get(id).map_or(ClusterVersion::FIRST, |link| link.version)
    }

    /// The nodes and tools that are connected with an older build than this one.
    pub fn older_callers(&self) -> Builds {
        let callers = self.table.0.iter().filter(|(_, link)| link.is_caller);
        let older = callers.filter_map(|(_, link)| {
            let build = link.build.filter(|&it| it < Build::THIS)?;
            Some((link.peer.as_ref()?.holder.party(self.remote_address(link.id)?.ip()), build))
        });
        older.collect()
    }

    /// Ends the links whose other end is too old for the cluster. Call it before acting on a new version.
    pub fn dismiss_outdated(&mut self) {
        let links = self.table.0.iter().filter(|(_, link)| link.is_open());
        let outdated = links.filter_map(|(_, link)| {
            let checked = self.credential.check_build(&link.peer.as_ref()?.holder, link.build?);
            Some((link.id, checked.err()?))
        });
        for (id, error) in Vec::from_iter(outdated) {
            self.reject(id, error.into());
        }
    }
}
