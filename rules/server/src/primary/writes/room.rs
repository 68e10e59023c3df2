//! What a primary has open, and the refusal of a write that credit has not kept away.

use onecopy_protocol::timing::{HEARTBEAT, TICK};
use onecopy_wire::Version;
use onecopy_wire::receipts::WriteId;

use crate::admission::WriteStage;
use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::sessions::Caller;

impl Primary {
    /// Those that wait for the disk or a holder.
    pub fn open_reads(&self) -> impl Iterator<Item = Caller> {
        self.transits.readers()
    }

    /// Those that are ordered and have not committed.
    pub fn open_writes(&self, cx: &Cx<'_>) -> impl Iterator<Item = (Caller, WriteStage)> {
        let is_stalled = self.has_silent_follower(cx);
        self.log.pending().map(move |write| {
            let stage = match write.stored {
                _ if is_stalled => WriteStage::Parked,
                Some(at) if cx.now - at > HEARTBEAT => WriteStage::Parked,
                Some(_) => WriteStage::Stored,
                None => WriteStage::Storing,
            };
            (write.caller, stage)
        })
    }

    /// Every write up to `position` is on all its disks.
    pub(in crate::primary) fn time_stored(&mut self, cx: &mut Cx<'_>, position: Version) {
        let stored = self.log.pending_mut().take_while(|it| it.version <= position);
        for write in stored.filter(|it| it.stored.is_none()) {
            write.stored = Some(cx.now);
            cx.host.admission.note_stored(cx.now - write.caller.arrived);
        }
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
            || has_bytes && !self.has_room_for_block(cx)
            || has_bytes && cx.is_overdrawn() && self.open_in_flow(caller) > 0
            || !self.takes_receipt(cx, id, caller.sender.conn);
        if is_refused && has_bytes && !self.has_silent_follower(cx) {
            cx.hold_writer(caller, self.open_in_flow(caller));
        }
        is_refused
    }

    fn has_silent_follower(&self, cx: &Cx<'_>) -> bool {
        let heard = |server| cx.host.partners.of(self.shard, server).heard;
        let mut awaited = self.followers.iter().filter(|it| it.takes_writes());
        awaited.any(|it| cx.now - heard(it.member.server) > HEARTBEAT + 2 * TICK)
    }

    fn open_in_flow(&self, caller: Caller) -> usize {
        let flow = |it: &Caller| (it.sender.conn, it.addr.volume());
        self.log.pending().filter(|it| flow(&it.caller) == flow(&caller)).count()
    }

    /// A follower that is full is about to be dropped, or to be in sync.
    fn has_room_for_block(&self, cx: &Cx<'_>) -> bool {
        cx.disk.has_room()
            && !self.followers.iter().any(|it| it.is_full(cx, self.shard))
            && !self.is_backed_up(cx)
    }
}
