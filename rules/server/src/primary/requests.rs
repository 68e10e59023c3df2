//! Admits a node's request: refuses it, turns it away for now, or passes it to its handler.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::LogicalTime;
use onecopy_wire::session::{Action, Failure, Reply, Request};

use crate::lane::host::Cx;
use crate::primary::directory::holdings::Holding;
use crate::primary::directory::reads;
use crate::primary::directory::transits::Use;
use crate::primary::{Phase, Primary};
use crate::sessions::Caller;

impl Primary {
    pub fn on_request(&mut self, cx: &mut Cx<'_>, caller: Caller, request: Request<'_>) {
        self.warming.note_request(caller.addr);
        // A node never asks for a block whose grant it still uses. But a check may cross a grant.
        let is_holder = |it: &Holding| it.node == caller.sender.node;
        let is_check = matches!(request.action, Action::Check | Action::Glance)
            && Guard::CheckFreesNoGrant.holds();
        let keeps_frame =
            matches!(request.action, Action::Settle | Action::Turn { .. } | Action::Confirm(_));
        let is_hint =
            matches!(request.action, Action::Fetch { .. } | Action::Stage { .. } | Action::Warm)
                && Guard::HintFreesNoGrant.holds();
        if !is_check
            && !is_hint
            && !keeps_frame
            && self.holdings.get(caller.addr).is_some_and(is_holder)
        {
            self.release(cx, caller.addr);
        }
        self.admit(cx, caller, request, None);
    }

    /// `held` is the arrival of a write that was held, and whose turn has come.
    pub(in crate::primary) fn admit(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        request: Request<'_>,
        held: Option<LogicalTime>,
    ) {
        if let Phase::Behind(_) = self.phase {
            return cx.reply(caller, None, Reply::Failed(Failure::DiskBehind));
        }
        if !self.may_answer(cx.now, caller.sender) || !self.has_stored_term() {
            return cx.turn_away(caller, Reply::Busy);
        }
        let refusal = refusal(cx, &request).or_else(|| self.admit_attached(cx, caller, &request));
        match (request.action, refusal) {
            // Not even a receipt answers a write that has to wait.
            (_, Some(Reply::Busy)) => cx.turn_away(caller, Reply::Busy),
            (Action::Write(write), refusal) => {
                self.write(cx, caller, (&request, write), held, refusal)
            }
            (_, Some(refusal)) => cx.reply(caller, None, refusal),
            (Action::Settle, None) => self.settle(cx, caller),
            (Action::Turn { purpose, millis }, None) => {
                self.request_turn(cx, caller, purpose, Duration::from_millis(millis.into()))
            }
            (Action::Confirm(follows), None) => self.confirm(cx, caller, follows),
            (Action::Read | Action::Scan | Action::Glance | Action::Claim, None)
                if self.awaits_old_write(caller) =>
            {
                cx.turn_away(caller, Reply::Busy);
            }
            (Action::Fetch { is_scan }, None) => self.fetch(cx, caller, is_scan),
            (Action::Stage { blocks }, None) => self.stage(cx, caller.addr, blocks),
            (Action::Warm, None) => self.on_cleared(cx, caller.addr),
            (Action::Read, None) => self.read(cx, caller, Use::Cache),
            (Action::Scan | Action::Glance, None) => self.read(cx, caller, Use::Scan),
            (Action::Borrow { .. }, None) => unreachable!("the lane answers it"),
            (Action::Check, None) => reads::check(cx, caller),
            (Action::Claim, None) => self.claim(cx, caller),
            (Action::Reclaim { version, checksum }, None) => {
                self.reclaim(cx, caller, version, checksum)
            }
        }
    }
}

/// What to answer if the request's block is in no volume.
fn refusal(cx: &Cx<'_>, request: &Request<'_>) -> Option<Reply<'static>> {
    let volumes = &cx.host.volumes;
    // A shrink discards the blocks that it has cut off.
    let is_discard = matches!(request.action, Action::Write(write) if write.content.is_none());
    let may_pass_end = is_discard || matches!(request.action, Action::Settle);
    let is_behind = volumes.revision < request.volumes_revision;
    let failure = match volumes.by_id.get(&request.addr.volume()) {
        // The import may have finished, and a restore that goes by this server would undo that.
        Some(volume) if volume.importing && is_behind && Guard::ImportEndsAtServer.holds() => {
            return Some(Reply::Busy);
        }
        Some(volume) if request.addr.block() < volume.blocks || may_pass_end => return None,
        Some(volume) => Failure::OutOfRange { blocks: volume.blocks },
        None => Failure::UnknownVolume,
    };
    Some(if is_behind { Reply::Busy } else { Reply::Failed(failure) })
}
