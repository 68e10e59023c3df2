//! What a primary has open, and the refusal of a write that credit has not kept away.

use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::receipts::WriteId;

use crate::admission::WriteStage;
use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::sessions::Caller;

impl Primary {
    /// Those that are ordered and have not committed.
    pub fn open_writes(&self, cx: &Cx<'_>) -> impl Iterator<Item = (Caller, WriteStage)> {
        let is_stalled = !self.log.is_empty() && self.log.has_silent_follower(cx);
        self.writes.writers.iter().map(move |write| {
            let stage = match write.stored {
                _ if is_stalled => WriteStage::Parked,
                Some(at) if cx.now - at > HEARTBEAT => WriteStage::Parked,
                Some(_) => WriteStage::Stored,
                None => WriteStage::Storing,
            };
            (write.caller, stage)
        })
    }

    /// Whether there is no room for a write. If so, its node's credit is cut, so that it sends no
    /// more in vain.
    pub(super) fn pushes_back(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        id: WriteId,
        has_bytes: bool,
    ) -> bool {
        let is_refused = self.log.is_full()
            || has_bytes && !self.log.has_room_for_block(cx)
            || has_bytes && !cx.host.admission.may_keep_block(caller.addr.volume())
            || has_bytes && cx.is_overdrawn() && self.open_in_flow(caller) > 0
            || !self.takes_receipt(cx, id, caller.sender.conn);
        if is_refused && has_bytes && !self.log.has_silent_follower(cx) {
            cx.hold_writer(caller, self.open_in_flow(caller));
        }
        is_refused
    }

    fn open_in_flow(&self, caller: Caller) -> usize {
        let flow = |it: &Caller| (it.sender.conn, it.addr.volume());
        self.writes.writers.iter().filter(|it| flow(&it.caller) == flow(&caller)).count()
    }
}
