//! Connections that come through a relay.
//!
//! When a node's own connection ends, the node has hung up or died. A relay's may end while the node
//! lives, and still reads its frames. So that end counts as silence, until the node's own last word.

use onecopy_protocol::guard::Guard;

use super::attachments::GONE;
use crate::lane::host::Cx;
use crate::{ConnId, Shards};

impl Shards {
    pub(super) fn on_connection_end(&mut self, cx: &mut Cx<'_>, conn: ConnId) {
        if cx.host.nodes.is_relayed(conn) && Guard::RelayedCloseIsSilence.holds() {
            cx.host.nodes.severed.push(conn);
            self.drop_calls_of(cx, conn);
        } else {
            self.disconnect(cx, conn);
        }
    }
}

impl Cx<'_> {
    /// Call it at each tick.
    pub(crate) fn forget_severed(&mut self) {
        let nodes = &mut self.host.nodes;
        for conn in std::mem::take(&mut nodes.severed) {
            match nodes.last_heard_on(conn).is_some_and(|heard| self.now - heard < GONE) {
                true => nodes.severed.push(conn),
                false => nodes.disconnect(conn),
            }
        }
    }
}
