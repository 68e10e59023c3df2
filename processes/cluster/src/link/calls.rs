//! Calls that travel on a link's connection to the leader, and so need no thread or handshake.

use std::sync::{Arc, Weak};
use std::time::Instant;

use super::Shared;
use crate::messages::{Answer, Call, FromLink};

/// A link's way to the leader, for as long as the link lives.
#[derive(Debug)]
pub(crate) struct LinkCalls(pub(super) Weak<Shared>);

impl LinkCalls {
    /// The leader's answer, unless there is no leader or it gives none by `deadline`.
    pub fn call(&self, call: &Call, deadline: Instant) -> Option<Answer> {
        let shared = self.0.upgrade()?;
        let mut state = shared.state.lock();
        let leader = Arc::clone(state.leader()?);
        state.last_call += 1;
        let number = state.last_call;
        state.answers.insert(number, None);
        leader.send_or_hang_up(&FromLink::Call(number, call.clone()));
        let left = deadline.saturating_duration_since(Instant::now());
        let (mut state, _) = shared.changed.wait_timeout_while(state, left, |state| {
            let still_leads = state.leader().is_some_and(|it| Arc::ptr_eq(it, &leader));
            still_leads && state.answers[&number].is_none()
        });
        state.answers.remove(&number)?.filter(|answer| !matches!(answer, Answer::TryAgain(_)))
    }
}

impl Shared {
    pub(super) fn note_answer(&self, number: u64, answer: Answer) {
        if let Some(awaited) = self.state.lock().answers.get_mut(&number) {
            *awaited = Some(answer);
            self.changed.notify_all();
        }
    }
}
