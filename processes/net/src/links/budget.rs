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
use onecopy_os::heap;
use onecopy_os::sync::Mutex;
use onecopy_protocol::places;

use super::open::CHECK_GAP;
use super::{LinkId, Links};
use crate::{NetError, Poller};

/// With more than this in their buffers, a holder's links are throttled.
const THROTTLE_BYTES: usize = 32 << 20;
/// With more than this, those that have the most are closed.
const LIMIT_BYTES: usize = 128 << 20;
/// What is then left: the first limit, and an answer to every read that can be waiting for flash.
const KEPT_BYTES: usize = 96 << 20;
/// The most that they may have sent of long frames that are unfinished. A node sends one only for a
/// tool, so the link that passes this is closed at once, whatever the other loops have.
const LONG_FRAMES_BYTES: usize = 32 << 20;
/// A loop that has freed this much of a throttled holder's buffers gives the pages back. Each thread
/// has its own heap, so every loop would otherwise keep the most that it ever had.
const FREED_BYTES: usize = 8 << 20;
/// How long a caller may take from a frame's first byte to its last.
pub const FRAME_PATIENCE: Duration = Duration::from_secs(10);
/// How long a caller may take none of the bytes that wait for it.
const READER_PATIENCE: Duration = Duration::from_secs(30);

/// The index of a holder's account.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Account(usize);

/// What one holder has in all loops.
#[derive(Default)]
struct Totals {
    buffers: AtomicUsize,
    long_frames: AtomicUsize,
}

/// The bytes in one holder's buffers.
struct Balance {
    /// In this loop.
    own: usize,
    /// The most that `own` has been while throttled, since pages were last given back.
    peak: usize,
    totals: Arc<Totals>,
}

/// Each holder's balance. Only the authority can add a name, so none is removed.
#[derive(Default)]
pub(super) struct Accounts {
    by_name: HashMap<String, Account>,
    balances: Vec<Balance>,
    /// Shared by the loops. Each looks a name up once.
    totals: Arc<Mutex<HashMap<String, Arc<Totals>>>>,
}

impl Accounts {
    pub fn of(&mut self, holder: &Holder) -> Account {
        *self.by_name.entry(holder.to_string()).or_insert_with_key(|name| {
            let totals = Arc::clone(self.totals.lock().entry(name.clone()).or_default());
            self.balances.push(Balance { own: 0, peak: 0, totals });
            Account(self.balances.len() - 1)
        })
    }

    pub fn is_throttled(&self, account: Account) -> bool {
        self.balances[account.0].totals.buffers.load(Relaxed) > THROTTLE_BYTES
    }

    /// Replaces what one link has been `charged`. A link that keeps up writes nothing shared.
    pub fn charge(&mut self, account: Account, charged: &mut usize, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(charged, bytes));
        if change != 0 {
            let balance = &mut self.balances[account.0];
            balance.own = balance.own.wrapping_add(change);
            let total = balance.totals.buffers.fetch_add(change, Relaxed).wrapping_add(change);
            if total > THROTTLE_BYTES {
                balance.peak = balance.peak.max(balance.own);
            }
        }
    }

    /// The same for what it has `gathered` of a long frame. Says whether that has passed the limit.
    pub fn charge_frame(&self, account: Account, gathered: &mut usize, bytes: usize) -> bool {
        let (before, total) =
            (std::mem::replace(gathered, bytes), &self.balances[account.0].totals.long_frames);
        let change = bytes.wrapping_sub(before);
        change != 0
            && total.fetch_add(change, Relaxed).wrapping_add(change) > LONG_FRAMES_BYTES
            && bytes > before
    }

    /// Whether this loop has freed so much that its pages should go back. It says so once.
    fn take_freed(&mut self, account: Account) -> bool {
        let Balance { own, peak, .. } = &mut self.balances[account.0];
        let has_freed = *peak > *own + FREED_BYTES;
        if has_freed {
            *peak = 0;
        }
        has_freed
    }

    /// Whether the total is over `limit`, and this loop has more than its share of what is kept.
    fn is_over(&self, account: Account, limit: usize) -> bool {
        let Balance { own, totals, .. } = &self.balances[account.0];
        totals.buffers.load(Relaxed) > limit && *own > KEPT_BYTES / Arc::strong_count(&self.totals)
    }
}

impl<T: Copy> Links<T> {
    /// No links yet, for another loop of this process. The callers of both share their budgets.
    pub fn sibling(&self, poller: &Poller) -> Self {
        let totals = Arc::clone(&self.accounts.totals);
        let accounts = Accounts { totals, ..Accounts::default() };
        Self { accounts, ..Self::new(poller, self.credential.clone()) }
    }

    /// A number that this loop's callers share if their credentials have one name.
    pub fn credential_of(&self, id: LinkId) -> Option<usize> {
        Some(self.table.get(id)?.account?.0)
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
        let unfinished = link.long_frame_bytes();
        if self.accounts.charge_frame(account, &mut link.gathered, unfinished) {
            self.fail(id, NetError::OverBudget(LONG_FRAMES_BYTES));
        }
        self.keep_within_limit(account);
    }

    fn keep_within_limit(&mut self, account: Account) {
        if self.accounts.is_over(account, LIMIT_BYTES) {
            self.cut_back(account);
        }
        if self.accounts.take_freed(account) {
            heap::return_free_pages();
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
            self.keep_within_limit(account);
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

    #[test]
    fn whichever_loop_passes_the_limit_on_long_frames_is_told_at_once() {
        let mut first = Accounts::default();
        let mut second = Accounts { totals: Arc::clone(&first.totals), ..Accounts::default() };
        let [large, small] = [&mut first, &mut second].map(|it| it.of(&Holder::first_admin()));
        let mut gathered = 0;
        assert!(!first.charge_frame(large, &mut gathered, LONG_FRAMES_BYTES));
        assert!(second.charge_frame(small, &mut 0, 1));
        assert!(!first.charge_frame(large, &mut gathered, LONG_FRAMES_BYTES), "it added nothing");
        assert!(!first.charge_frame(large, &mut gathered, 0));
        assert!(!second.charge_frame(small, &mut 0, 1));
    }

    #[test]
    fn pages_go_back_once_and_only_after_a_holder_was_throttled() {
        let (mut accounts, mut charged) = (Accounts::default(), 0);
        let account = accounts.of(&Holder::first_admin());
        for (most, is_throttled) in [(THROTTLE_BYTES, false), (LIMIT_BYTES, true)] {
            accounts.charge(account, &mut charged, most);
            assert!(!accounts.take_freed(account));
            accounts.charge(account, &mut charged, 0);
            assert_eq!([0, 1].map(|_| accounts.take_freed(account)), [is_throttled, false]);
        }
    }
}
