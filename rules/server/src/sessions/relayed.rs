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

    /// Call it at each tick.
    pub(crate) fn forget_severed(&mut self, cx: &mut Cx<'_>) {
        let nodes = &mut cx.host.nodes;
        for conn in std::mem::take(&mut nodes.severed) {
            if nodes.last_heard_on(conn).is_some_and(|heard| cx.now - heard < GONE) {
                nodes.severed.push(conn);
            } else {
                nodes.disconnect(conn);
                self.primaries().for_each(|it| it.directory.doubt_sessions());
            }
        }
    }
}
