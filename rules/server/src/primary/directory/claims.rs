//! Claims: an engine asks for a block's one copy without its bytes.

use onecopy_protocol::timing::LEASE;
use onecopy_wire::session::{Demand, Reply};
use onecopy_wire::{BlockAddr, Time, Token, UNREAD};
use rustc_hash::FxHashMap;

use super::Directory;
use crate::ConnId;
use crate::lane::host::Cx;
use crate::primary::log::Log;
use crate::sessions::Caller;

/// Past this many, a shared claim waits for no holder.
const MAX_WAITING: usize = 4096;

/// The grant that each shared claim was turned away for, and when it last asked.
#[derive(Default)]
pub(super) struct Claims(FxHashMap<(ConnId, BlockAddr), (Token, Time)>);

impl Claims {
    pub fn forget_given_up(&mut self, now: Time) {
        self.0.retain(|_, (_, asked)| now - *asked < LEASE);
    }
}

impl Directory {
    /// Grants the block once its other copy is gone. A shared claim waits for one holder only, and
    /// for no write, as others could keep it waiting for good. Like a read, it then gets no grant.
    pub fn claim(&mut self, cx: &mut Cx<'_>, log: &Log, caller: Caller) {
        let addr = caller.addr;
        let version = cx.version(self.shard, addr);
        let is_shared = cx.host.volumes.attachment(addr.volume()).is_none();
        if is_shared && log.may_show(cx.now, version) && self.is_outrun(cx.now, log, caller) {
            return cx.reply(caller, None, Reply::Claimed(version));
        }
        self.recall(cx, addr, Demand::Drop);
        if self.holdings.get(addr).is_some()
            || !self.may_grant_now(cx, log, caller.sender.node, addr)
        {
            return cx.turn_away(caller, Reply::Busy);
        }
        cx.drop_from_ram(addr);
        let grant = self.grant(cx, log, caller, (version, UNREAD));
        cx.reply(caller, grant, Reply::Claimed(version));
    }

    /// Whether a write or a second holder is in the claim's way. Remembers the first holder.
    fn is_outrun(&mut self, now: Time, log: &Log, Caller { sender, addr, .. }: Caller) -> bool {
        let awaited = self.claims.0.remove(&(sender.conn, addr));
        if log.is_writing(addr) {
            return true;
        }
        let Some(token) = self.holdings.get(addr).map(|it| it.token) else { return false };
        let waits = awaited.is_none_or(|it| it.0 == token) && self.claims.0.len() < MAX_WAITING;
        if waits {
            self.claims.0.insert((sender.conn, addr), (token, now));
        }
        !waits
    }
}
