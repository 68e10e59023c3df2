//! Bounds what a loop's callers can make it hold in its own buffers, and for how long.
//!
//! Hundreds of nodes may fall behind at once. So past a first limit their links only take smaller
//! turns, and none is closed until a second that such nodes do not reach. Both limits are for all
//! callers together, and fall on the credentials that have more than an equal part.

use std::collections::HashMap;
use std::time::Duration;

use onecopy_auth::Holder;
use onecopy_protocol::places;

use super::link::THROTTLED_PAUSE_BYTES;
use super::open::CHECK_GAP;
use super::{LinkId, Links};
use crate::NetError;

/// With more than this in their buffers, callers are throttled.
const THROTTLE_BYTES: usize = 4 << 20;
/// With more than this, and [`CALLER_BYTES`] for each, those that have the most are closed.
const LIMIT_BYTES: usize = 8 << 20;
/// What a throttled node can have: a block that it has yet to take, and what one turn has read.
const CALLER_BYTES: usize = 32 << 10;
/// How long a caller may take from a frame's first byte to its last.
pub const FRAME_PATIENCE: Duration = Duration::from_secs(10);
/// How long a caller may take none of the bytes that wait for it.
const READER_PATIENCE: Duration = Duration::from_secs(30);

/// The index of a holder's account.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Account(usize);

/// The bytes in each holder's buffers. Only the authority can add a name, so none is removed.
#[derive(Default)]
pub(super) struct Accounts {
    by_name: HashMap<String, Account>,
    balances: Vec<usize>,
    total: usize,
    /// How many links have an account.
    callers: usize,
}

impl Accounts {
    /// For one more link.
    pub fn open(&mut self, holder: &Holder) -> Account {
        self.callers += 1;
        *self.by_name.entry(holder.to_string()).or_insert_with(|| {
            self.balances.push(0);
            Account(self.balances.len() - 1)
        })
    }

    pub fn close(&mut self, account: Account, charged: &mut usize) {
        self.callers -= 1;
        self.charge(account, charged, 0);
    }

    pub fn callers(&self) -> usize {
        self.callers
    }

    pub fn is_throttled(&self, account: Account) -> bool {
        self.total > THROTTLE_BYTES
            && self.balances[account.0] > THROTTLE_BYTES / self.balances.len()
    }

    /// Replaces what one link has been `charged`.
    fn charge(&mut self, account: Account, charged: &mut usize, bytes: usize) {
        let before = std::mem::replace(charged, bytes);
        self.balances[account.0] = self.balances[account.0] - before + bytes;
        self.total = self.total - before + bytes;
    }

    fn limit(&self) -> usize {
        LIMIT_BYTES + self.callers * CALLER_BYTES
    }
}

impl<T: Copy> Links<T> {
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

    /// Whether a caller should get no more blocks until it has taken those that wait for it. Ask
    /// before an answer that comes after the turn of its request, as no pause holds that back.
    pub fn is_behind(&mut self, id: LinkId) -> bool {
        if self.table.live(id).is_none_or(|link| link.outbox.len() < THROTTLED_PAUSE_BYTES) {
            return false;
        }
        self.charge(id);
        let Some(link) = self.table.live(id) else { return false };
        let is_throttled = link.account.is_some_and(|it| self.accounts.is_throttled(it));
        if is_throttled && !link.blocked {
            self.transmit(id);
        }
        is_throttled && self.backlog(id) > 0
    }

    /// Counts a caller's buffers, after they may have changed.
    pub(super) fn charge(&mut self, id: LinkId) {
        let Some(link) = self.table.live(id) else { return };
        let Some(account) = link.account else { return };
        if link.counted_bytes() == link.charged {
            return;
        }
        if self.accounts.total > THROTTLE_BYTES / 2 {
            link.outbox.fit(&mut self.spares);
            self.leftovers.fit(&mut link.left);
        }
        let bytes = link.counted_bytes();
        self.accounts.charge(account, &mut link.charged, bytes);
        if self.accounts.total > self.accounts.limit() {
            self.cut_back();
        }
    }

    /// Closes the largest links of the holder that has the most, until there is room to spare.
    #[cold]
    fn cut_back(&mut self) {
        let mut sizes = vec![Vec::new(); self.accounts.balances.len()];
        for (_, link) in &mut self.table.0 {
            let Some(account) = link.account else { continue };
            link.shrink_buffers();
            let bytes = link.counted_bytes();
            self.accounts.charge(account, &mut link.charged, bytes);
            sizes[account.0].push((bytes, link.id));
        }
        sizes.iter_mut().for_each(|links| links.sort_unstable());
        let limit = self.accounts.limit();
        while self.accounts.total > self.accounts.limit() - LIMIT_BYTES / 8 {
            let largest = (0..sizes.len()).max_by_key(|&at| self.accounts.balances[at]);
            let link = largest.and_then(|at| sizes[at].pop());
            let (_, id) = link.expect("an account is the sum of its links");
            self.fail(id, NetError::OverBudget(limit));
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

#[cfg(test)]
mod tests {
    use onecopy_wire::ServerId;

    use super::*;

    #[test]
    fn holders_share_one_total_and_only_those_with_over_an_equal_part_are_throttled() {
        let mut accounts = Accounts::default();
        let [first, second, small] =
            [0, 1, 2].map(|id| accounts.open(&Holder::Server(ServerId(id))));
        let mut charged = 0;
        accounts.charge(first, &mut charged, THROTTLE_BYTES / 2);
        accounts.charge(second, &mut 0, THROTTLE_BYTES / 2);
        assert!(!accounts.is_throttled(first));
        accounts.charge(small, &mut 0, 1);
        assert_eq!([first, second, small].map(|it| accounts.is_throttled(it)), [true, true, false]);
        accounts.close(first, &mut charged);
        assert!(!accounts.is_throttled(second));
    }
}
