//! Admits a node's request: refuses it, turns it away for now, or passes it to its handler.

use std::time::Duration;

use onecopy_protocol::ahead::Hint;
use onecopy_protocol::guard::Guard;
use onecopy_wire::session::{Action, Failure, Reply, Request};
use onecopy_wire::{LogicalTime, Version};

use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::primary::directory::{self, Use};
use crate::sessions::Caller;

impl Primary {
    pub fn on_request(&mut self, cx: &mut Cx<'_>, caller: Caller, request: Request<'_>) {
        if self.directory.note_request(cx, caller, request.action) {
            self.commit_block(cx, caller.addr);
        }
        self.admit(cx, caller, request, None);
    }

    /// `held` is the arrival of a write that was held, and whose turn has come.
    pub(super) fn admit(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        request: Request<'_>,
        held: Option<LogicalTime>,
    ) {
        if self.log.is_behind() {
            return cx.reply(caller, None, Reply::Failed(Failure::DiskBehind));
        }
        if !self.log.may_answer(cx.now, caller.sender.listed) || !self.log.has_stored_term() {
            return cx.turn_away(caller, Reply::Busy);
        }
        // Neither the volume's present size nor its attachment concerns a snapshot.
        if let Action::ReadAt(read) = request.action {
            return self.read_at(cx, caller, read, request.volumes_revision);
        }
        let refusal = refusal(cx, &request)
            .or_else(|| refusal_of_older(cx, caller, &request))
            .or_else(|| self.admit_attached(cx, caller, &request));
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
            (Action::Fetch { .. }, None) if self.writes.holds(caller.addr) => {
                cx.reply(caller, None, Reply::Skipped)
            }
            (Action::Fetch { is_scan }, None) => {
                self.directory.fetch(cx, &self.log, caller, is_scan)
            }
            (Action::Stage { blocks }, None) => {
                let addrs = Hint { first: caller.addr, blocks, is_scan: false }.addrs();
                self.directory.stage(cx, &self.log, addrs.filter(|&it| !self.writes.holds(it)));
            }
            (Action::Warm, None) => self.directory.on_cleared(cx, caller.addr),
            (Action::Read, None) => self.directory.read(cx, &self.log, caller, Use::Cache),
            (Action::Scan | Action::Glance, None) => {
                self.directory.read(cx, &self.log, caller, Use::Scan)
            }
            (Action::Borrow { .. } | Action::ReadAt(_), None) => unreachable!("it has its answer"),
            (Action::Check, None) => directory::check(cx, caller),
            (Action::Claim, None) => self.directory.claim(cx, &self.log, caller),
            (Action::Reclaim { version, checksum }, None) => {
                self.directory.reclaim(cx, &self.log, caller, version, checksum)
            }
        }
    }
}

/// What to answer if the request's block is in no volume, or it may be of an earlier history.
fn refusal(cx: &Cx<'_>, request: &Request<'_>) -> Option<Reply<'static>> {
    // Its node has been sent the volumes by now, and sends it again only if it is of this history.
    if cx.host.nodes.histories.may_be_earlier(request.addr.volume(), request.volumes_revision) {
        return Some(Reply::Busy);
    }
    let volumes = &cx.host.volumes;
    // A shrink discards the blocks that it has cut off.
    let is_discard = matches!(request.action, Action::Write(write) if write.content.is_none());
    let is_as_lost =
        matches!(request.action, Action::Write(it) if it.if_version == Some(Version::AS_LOST));
    let may_pass_end = is_discard || matches!(request.action, Action::Settle);
    let is_behind = volumes.revision < request.volumes_revision;
    let failure = match volumes.by_id.get(&request.addr.volume()) {
        // The import may have finished, and a restore that goes by this server would undo that.
        Some(volume) if volume.importing && is_behind && Guard::ImportEndsAtServer.holds() => {
            return Some(Reply::Busy);
        }
        // The volume may have been closed since.
        Some(_) if is_behind && is_as_lost => return Some(Reply::Busy),
        Some(volume) if request.addr.block() < volume.blocks || may_pass_end => return None,
        Some(volume) => Failure::OutOfRange { blocks: volume.blocks },
        None => Failure::UnknownVolume,
    };
    Some(if is_behind { Reply::Busy } else { Reply::Failed(failure) })
}

/// An older library would go on from its caches after a rollback, so for it the volume is gone.
/// An attached one has been shut out, or is the tool that rolls back.
fn refusal_of_older(
    cx: &mut Cx<'_>,
    caller: Caller,
    request: &Request<'_>,
) -> Option<Reply<'static>> {
    let (sender, known) = (caller.sender, (request.addr.volume(), request.volumes_revision));
    let has_outlived = request.generation.is_none()
        && cx.net.ignores_rollbacks(sender.conn)
        && cx.host.nodes.histories.has_outlived(sender.node, known, &cx.host.volumes);
    has_outlived.then_some(Reply::Failed(Failure::UnknownVolume))
}
