//! Lets a gateway that would attach a volume find those that share it, and the other way round.
//!
//! It only decides who is refused. If both start at once, the attachment shuts the other out.

use std::time::Duration;

use onecopy_node_rules::AttachmentState;
use onecopy_wire::NodeId;

use super::Access;
use super::attach::{look, wait_for};
use crate::{Error, Result, Volume};

/// How long a sharer waits for the primaries to hear. It goes on telling those that have not.
const TELLING: Duration = Duration::from_secs(2);

impl Volume {
    /// Has [`Self::is_shared`] hold on other nodes for as long as this one runs. It fails with
    /// [`Error::Attached`] if the volume has an attachment. The last attachment's clients are outdated
    /// from now on, unless this node takes them on `after` that attachment's node.
    #[doc(hidden)]
    pub fn share(&self, after: Option<NodeId>) -> Result<()> {
        let (hub, id) = (self.hub(), self.id());
        hub.each_lane(|it| it.drive(|node, io| node.share(io, id))).for_each(drop);
        drop(wait_for(self, TELLING, |it| it != AttachmentState::Looking));
        if hub.common.catalog.lock().volumes().attachment(id).is_some() {
            return Err(Error::Attached(self.name().to_owned()));
        }
        Ok(self.client().0.control.intrude(self.into(), after)?)
    }

    /// Whether a running node [shares](Self::share) it. It fails as an exclusive attach would.
    #[doc(hidden)]
    pub fn is_shared(&self, patience: Duration) -> Result<bool> {
        look(self, Access::Exclusive, patience)?;
        let mut lanes = self.hub().each_lane(|it| it.drive(|node, _| node.has_met_sharer()));
        Ok(lanes.any(|has_met| has_met == Some(true)))
    }
}
