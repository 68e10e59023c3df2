//! Bounds what the callers with one credential's name can make a server hold, and for how long.
//!
//! Many nodes may share a credential and one slow network. So past a first limit their links only
//! take smaller turns, and none is closed until a second that such nodes do not reach. The
//! limits are the process's, however many loops it has.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use onecopy_auth::Holder;
use onecopy_os::sync::Mutex;

use super::open::CHECK_GAP;
use super::{LinkId, Links};
use crate::{NetError, Poller, places};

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

/// The bytes in one holder's buffers.
struct Balance {
    /// In this loop.
    own: usize,
    /// In all loops.
    total: Arc<AtomicUsize>,
}

/// Each holder's balance. Only the authority can add a name, so none is removed.
#[derive(Default)]
pub(super) struct Accounts {
    by_name: HashMap<String, Account>,
    balances: Vec<Balance>,
    /// Shared by the loops. Each looks a name up once.
    totals: Arc<Mutex<HashMap<String, Arc<AtomicUsize>>>>,
}

impl Accounts {
    pub fn of(&mut self, holder: &Holder) -> Account {
        *self.by_name.entry(holder.to_string()).or_insert_with_key(|name| {
            let total = Arc::clone(self.totals.lock().entry(name.clone()).or_default());
            self.balances.push(Balance { own: 0, total });
            Account(self.balances.len() - 1)
        })
    }

    pub fn is_throttled(&self, account: Account) -> bool {
        self.balances[account.0].total.load(Relaxed) > THROTTLE_BYTES
    }

    /// Replaces what one link has been `charged`. A link that keeps up writes nothing shared.
    pub fn charge(&mut self, account: Account, charged: &mut usize, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(charged, bytes));
        if change != 0 {
            let balance = &mut self.balances[account.0];
            balance.own = balance.own.wrapping_add(change);
            balance.total.fetch_add(change, Relaxed);
        }
    }

    /// Whether the total is over `limit`, and this loop has more than its share of what is kept.
    fn is_over(&self, account: Account, limit: usize) -> bool {
        let Balance { own, total } = &self.balances[account.0];
        total.load(Relaxed) > limit && *own > KEPT_BYTES / Arc::strong_count(&self.totals)
    }
}

impl<T: Copy> Links<T> {
    /// No links yet, for another loop of this process. The callers of both share their budgets.
    pub fn sibling(&self, poller: &Poller) -> Self {
        let totals = Arc::clone(&self.accounts.totals);
        let accounts = Accounts { totals, ..Accounts::default() };
        Self { accounts, ..Self::new(poller, self.credential.clone()) }
    }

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
        self.accounts.charge(account, &mut link.charged, bytes);
        if self.accounts.is_over(account, LIMIT_BYTES) {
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
        while self.accounts.is_over(account, KEPT_BYTES) {
            let (_, id) = sizes.pop().expect("the account is the sum of its links");
            self.fail(id, NetError::OverBudget(LIMIT_BYTES));
        }
    }

    /// Ends the callers that have stopped in a frame, or have stopped reading. It counts its own
    /// calls and not the time, so a pause of this process is held against nobody.
    pub(super) fn expire_stalls(&mut self) {
        // Another loop's links may have taken the total over its limit.
        for account in (0..self.accounts.balances.len()).map(Account) {
            if self.accounts.is_over(account, LIMIT_BYTES) {
                self.cut_back(account);
            }
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loops_share_a_total_and_only_one_with_more_than_its_share_cuts_back() {
        let mut first = Accounts::default();
        let mut second = Accounts { totals: Arc::clone(&first.totals), ..Accounts::default() };
        let [large, small] = [&mut first, &mut second].map(|it| it.of(&Holder::first_admin()));
        let mut charged = 0;
        first.charge(large, &mut charged, LIMIT_BYTES);
        assert!(second.is_throttled(small) && !first.is_over(large, LIMIT_BYTES));
        second.charge(small, &mut 0, 1);
        assert!(first.is_over(large, LIMIT_BYTES) && !second.is_over(small, LIMIT_BYTES));
        first.charge(large, &mut charged, 0);
        assert!(!second.is_throttled(small));
    }
}
