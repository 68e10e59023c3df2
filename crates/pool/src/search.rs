//! One lane's search for a victim, in queues of which the other lanes have parts.
//!
//! By chance alone, some other lane nearly always has a slightly older head. So a lane that
//! installs looks at just one other now and then, and gives way only to a head that is far older.

use std::sync::atomic::Ordering::Relaxed;

use onecopy_node_rules::Frame;
use onecopy_policy::{Cache, FramePolicy, FrameQueue};
use slab::Slab;

use crate::Page;
use crate::budget::Account;

/// After a look at another lane that finds nothing older, so many searches at most make none.
const LONGEST_REST: usize = 4;

pub(crate) struct Entry {
    pub frame: Frame,
    pub page: Page,
    /// When it joined the back of its queue, by the budget's clock.
    pub stamp: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Seeker {
    /// It needs room, and may overdraw.
    Installer,
    /// It goes on with another lane's search.
    Debtor,
    /// It takes a frame of its own.
    Alone,
}

pub(crate) struct Search<'a> {
    account: &'a mut Account,
    frames: &'a mut Slab<Entry>,
    seeker: Seeker,
}

impl<'a> Search<'a> {
    pub fn new(account: &'a mut Account, frames: &'a mut Slab<Entry>, seeker: Seeker) -> Self {
        let is_alone = seeker == Seeker::Installer && !account.may_overdraw();
        Self { account, frames, seeker: if is_alone { Seeker::Alone } else { seeker } }
    }

    /// The victim, unless the search has been left to another lane.
    pub fn run(mut self, policy: &mut FramePolicy) -> Option<u32> {
        let is_debtor = self.seeker == Seeker::Debtor;
        let budget = self.account.budget();
        let mains_turn = &budget.search().mains_turn;
        if !is_debtor && mains_turn.load(Relaxed) == 1 && mains_turn.swap(0, Relaxed) == 1 {
            policy.begin_mains_turn();
        }
        let look = if is_debtor { budget.look() } else { policy.first_look(&self) };
        let found = policy.search(look, &mut self);
        let budget = self.account.budget();
        match found {
            Err(look) => budget.leave_search_at(look),
            Ok(_) if is_debtor => {
                budget.search().spared.store(0, Relaxed);
                budget.search().mains_turn.store(policy.take_mains_turn().into(), Relaxed);
            }
            Ok(_) => {}
        }
        found.ok()
    }

    fn sees_far_older(&mut self, queue: FrameQueue, own: u64) -> bool {
        let (lanes, Account { now, step, fair, .. }) = (self.account.lanes(), &*self.account);
        let (now, blur, fair) = (*now, (step * lanes) as u64, *fair);
        let mut rival = self.account.rivals[queue as usize];
        let is_older = rival.rest == 0 && {
            // An eighth, and twice what chance makes of the age of so many frames.
            let frames = if queue == FrameQueue::Main { fair } else { fair / 16 } as u64;
            let age = now.saturating_sub(own) + blur;
            let limit = age + age / 8 + 2 * age / frames.isqrt().max(1);
            let head = self.account.budget().head(rival.lane, queue);
            head.is_some_and(|stamp| now.saturating_sub(stamp) > limit)
        };
        if rival.rest > 0 {
            rival.rest -= 1;
        } else if !is_older {
            (rival.lane, rival.rest) = ((rival.lane + 1) % lanes, (fair / 64).min(LONGEST_REST));
        }
        self.account.rivals[queue as usize] = rival;
        is_older
    }
}

impl Cache for Search<'_> {
    fn lengths(&self, own: [usize; 2]) -> [usize; 2] {
        if self.seeker == Seeker::Alone {
            return own;
        }
        // As they were before the overdraft, so that a new frame is not its own victim.
        let capacity = self.account.capacity();
        let overdraft = self.account.budget().occupied().saturating_sub(capacity);
        let probation = self.account.on_probation(own[0]).saturating_sub(overdraft).min(capacity);
        [probation, capacity - probation]
    }

    fn is_elsewhere(&mut self, queue: FrameQueue, own: Option<u32>) -> bool {
        let own = own.map(|index| self.frames[index as usize].stamp);
        let (budget, lane) = (self.account.budget(), self.account.lane);
        let others = (0..self.account.lanes()).filter(|&other| other != lane);
        let mut heads = others.filter_map(|other| budget.head(other, queue));
        match (self.seeker, own) {
            (Seeker::Alone, _) => false,
            (Seeker::Installer, Some(own)) => self.sees_far_older(queue, own),
            (_, own) => heads.any(|stamp| own.is_none_or(|own| stamp < own)),
        }
    }

    fn spend(&mut self, frame: u32) -> bool {
        let spared = &self.account.budget().search().spared;
        let entry = &mut self.frames[frame as usize];
        entry.stamp = self.account.now;
        entry.page.header().spend_credit()
            && (self.seeker != Seeker::Debtor
                || spared.fetch_add(1, Relaxed) < FramePolicy::SECOND_CHANCES)
    }
}
