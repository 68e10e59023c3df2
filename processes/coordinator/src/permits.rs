//! Shares the places for callers between credentials, and bounds the memory that each can pin.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use onecopy_auth::Holder;
use onecopy_protocol::places;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::framed::Ended;

/// The most that the callers with one credential's name may have unfinished or unread.
const BUDGET_BYTES: usize = 64 << 20;

/// The callers that have been let in.
pub struct Permits {
    limit: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next_number: u64,
    /// By number: the holder's name, and how to end the connection.
    taken: BTreeMap<u64, (Arc<str>, Arc<Notify>)>,
    /// By name. Only the authority can add one, so none is removed.
    bytes: HashMap<Arc<str>, usize>,
}

impl Permits {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, state: Mutex::default() })
    }

    /// If none is free, the latest caller of the holder that has the most gives way.
    pub fn take(self: &Arc<Self>, holder: &Holder) -> Result<Permit, Ended> {
        let (name, mut state) = (Arc::<str>::from(holder.to_string()), self.state.lock());
        if state.taken.len() >= self.limit {
            let taken = state.taken.iter().map(|(&number, (name, _))| (name, number));
            let other = places::gives_way(&&name, taken).ok_or_else(|| {
                Ended::Rejected(format!(
                    "it has {} callers already, which is its limit; stop some, or try again",
                    self.limit
                ))
            })?;
            state.taken.remove(&other).expect("it was listed").1.notify_one();
        }
        state.next_number += 1;
        let (number, displaced) = (state.next_number, Arc::<Notify>::default());
        state.taken.insert(number, (Arc::clone(&name), Arc::clone(&displaced)));
        Ok(Permit { permits: Arc::clone(self), number, name, displaced, bytes: 0 })
    }
}

/// One caller's place, until it is dropped.
pub struct Permit {
    permits: Arc<Permits>,
    number: u64,
    name: Arc<str>,
    displaced: Arc<Notify>,
    bytes: usize,
}

impl Permit {
    /// Notes how much memory the caller keeps waiting. One alone may pass the budget, so that a map
    /// of any size can be sent.
    pub fn hold(&mut self, bytes: usize) -> Result<(), Ended> {
        if bytes == self.bytes {
            return Ok(());
        }
        let mut state = self.permits.state.lock();
        let total = state.bytes.entry(Arc::clone(&self.name)).or_default();
        let others = *total - self.bytes;
        if bytes > self.bytes && others > 0 && others + bytes > BUDGET_BYTES {
            return Err(Ended::Crowded);
        }
        (*total, self.bytes) = (others + bytes, bytes);
        Ok(())
    }

    /// Waits until another caller has been given this place.
    pub async fn displaced(&self) {
        self.displaced.notified().await;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.hold(0).expect("less is always allowed");
        self.permits.state.lock().taken.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_budget_is_shared_by_one_name_and_freed_with_its_callers() {
        let permits = Permits::new(8);
        let take = |name: &str| permits.take(&Holder::Admin(name.into())).unwrap();
        let (mut first, mut second, mut other) = (take("a"), take("a"), take("b"));
        first.hold(BUDGET_BYTES - 1).unwrap();
        second.hold(1).unwrap();
        assert!(matches!(second.hold(2), Err(Ended::Crowded)));
        other.hold(BUDGET_BYTES).unwrap();
        drop(first);
        second.hold(2 * BUDGET_BYTES).unwrap();
    }
}
