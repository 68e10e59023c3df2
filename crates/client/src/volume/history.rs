//! A handle belongs to one history of its volume, and fails once that has ended.

use crate::catalog::History;
use crate::recipient::Recipient;
use crate::{Error, Result, Volume};

impl Volume {
    /// Fails with [`Error::RolledBack`] or [`Error::LossAccepted`] if the node has heard that this
    /// handle's history has ended. No lock and no system call.
    pub fn check_history(&self) -> Result<()> {
        if self.hub().common.has_ended_at_loss() {
            Err(Error::LossAccepted)
        } else if self.watch.is_rolled_back() {
            Err(Error::RolledBack(self.name().to_owned()))
        } else {
            Ok(())
        }
    }

    /// The same volume in whichever history, for the tool that rolls it back.
    #[doc(hidden)]
    pub fn across_rollbacks(&self) -> Self {
        let watch = self.hub().common.catalog.lock().watch_across_rollbacks(self.id);
        Self { watch, ..self.clone() }
    }

    /// Has the node refuse the operation in any other history than this handle's.
    pub(super) fn in_history(&self, recipient: Recipient) -> Recipient {
        let history = self.watch.rollbacks.map(|rollbacks| History { volume: self.id, rollbacks });
        Recipient { history, ..recipient }
    }
}
