//! Bounds what the callers with one credential's name can make a server hold, and for how long.
//!
//! Many nodes may share a credential and one slow network. So past a first limit their links only
//! take smaller turns, and none is closed until a second that such nodes do not reach.

use std::collections::HashMap;
use std::time::Duration;

use onecopy_auth::Holder;

use super::open::CHECK_GAP;
use super::{LinkId, Links};
use crate::{NetError, places};

/// With more than this in their buffers, a holder's links are throttled.
const THROTTLE_BYTES: usize = 32 << 20;
/// With more than this, those that have the most are closed.
const LIMIT_BYTES: usize = 128 << 20;
/// What is then left: the first limit, and an answer to every read that can be waiting for flash.
const KEPT_BYTES: usize = 96 << 20;
/// How long a caller may take from a frame's first byte to its last.
pub const FRAME_PATIENCE: Duration = Duration::from_secs(10);
/// How long a caller may take none of the bytes that wait for it.
const READER_PATIENCE: Duration = Duration::from_secs(30);

/// The index of a holder's account.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Account(usize);

/// The bytes in each holder's buffers. Only the authority can add a name, so none is removed.
#[derive(Default)]
pub(super) struct Accounts {
    by_name: HashMap<String, Account>,
    bytes: Vec<usize>,
}

impl Accounts {
    pub fn of(&mut self, holder: &Holder) -> Account {
        *self.by_name.entry(holder.to_string()).or_insert_with(|| {
            self.bytes.push(0);
            Account(self.bytes.len() - 1)
        })
    }

    pub fn is_throttled(&self, account: Account) -> bool {
        self.bytes[account.0] > THROTTLE_BYTES
    }

    /// Replaces what one link has been `charged`, and returns the account's total.
    pub fn charge(&mut self, account: Account, charged: &mut usize, bytes: usize) -> usize {
        let total = &mut self.bytes[account.0];
        *total = *total - std::mem::replace(charged, bytes) + bytes;
        *total
    }
}

impl<T: Copy> Links<T> {
    /// When the links with `tag` have no place left, the one that gives way to the caller on `id`.
    pub fn gives_way(&self, id: LinkId, tag: T) -> Option<LinkId>
    where
        T: PartialEq,
    {
        let taken = self.table.0.iter().filter(|(_, link)| link.tag == tag);
        let taken = taken.filter_map(|(_, link)| Some((link.account?, link.id)));
        places::gives_way(&self.table.get(id)?.account?, taken)
    }

    /// Counts a caller's buffers, after they may have changed.
    pub(super) fn charge(&mut self, id: LinkId) {
        let Some(link) = self.table.live(id) else { return };
        let (Some(account), bytes) = (link.account, link.buffer_bytes()) else { return };
        if self.accounts.charge(account, &mut link.charged, bytes) > LIMIT_BYTES {
            self.cut_back(account);
        }
    }

    #[cold]
    fn cut_back(&mut self, account: Account) {
        let mut sizes = Vec::new();
        for (_, link) in self.table.0.iter_mut().filter(|(_, it)| it.account == Some(account)) {
            link.shrink_buffers();
            let bytes = link.buffer_bytes();
            self.accounts.charge(account, &mut link.charged, bytes);
            sizes.push((bytes, link.id));
        }
        sizes.sort_unstable();
        while self.accounts.bytes[account.0] > KEPT_BYTES {
            let (_, id) = sizes.pop().expect("the account is the sum of its links");
            self.fail(id, NetError::OverBudget(LIMIT_BYTES));
        }
    }

    /// Ends the callers that have stopped in a frame, or have stopped reading. It counts its own
    /// calls and not the time, so a pause of this process is held against nobody.
    pub(super) fn expire_stalls(&mut self) {
        let mut stalled = Vec::new();
        for (_, link) in self.table.0.iter_mut().filter(|(_, link)| link.account.is_some()) {
            let wait = |waited: &mut Duration, goes_on: bool| {
                *waited = if goes_on { *waited + CHECK_GAP } else { Duration::ZERO };
                *waited
            };
            let is_in_frame = !link.left.is_empty() && !link.is_paused();
            if wait(&mut link.frame_wait, is_in_frame) > FRAME_PATIENCE {
                stalled.push((link.id, NetError::UnfinishedFrame));
            } else if wait(&mut link.reader_wait, link.blocked) > READER_PATIENCE {
                stalled.push((link.id, NetError::Stalled(link.outbox.len())));
            }
        }
        stalled.into_iter().for_each(|(id, error)| self.reject(id, error));
    }
}
