//! The three ways to wait for the lanes: a blocked thread, a future, and a queue's owner.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use onecopy_os::{clock, spin};
use onecopy_wire::Time;

use super::Hub;
use super::signal::Signal;
use super::socket_owner::Attendant;
use crate::Driver;

/// A thread that waits, and does the node's I/O meanwhile.
pub(crate) struct Waiter<'a> {
    hub: &'a Hub,
    signal: Arc<Signal>,
    attendant: Option<Attendant<'a>>,
    back_soon: bool,
}

impl<'a> Waiter<'a> {
    /// A waiter that will be `back_soon` does not hand the sockets back each time that it leaves.
    pub fn new(hub: &'a Hub, back_soon: bool) -> Self {
        Self { hub, signal: Signal::of_this_thread(), attendant: None, back_soon }
    }

    /// Polls `source` whenever it has woken its waker, until it is ready or `deadline` has come.
    pub fn until<T>(
        &mut self,
        deadline: Time,
        mut source: impl FnMut(&Waker) -> Poll<T>,
    ) -> Option<T> {
        let waker = Waker::from(Arc::clone(&self.signal));
        loop {
            if let Poll::Ready(value) = source(&waker) {
                return Some(value);
            }
            if !self.await_signal(deadline) {
                return None;
            }
            // `source` may run the application's code, and nobody would read the sockets meanwhile.
            if !self.back_soon {
                self.attendant = None;
            }
        }
    }

    /// Does the I/O that is due.
    pub fn take_turn(&mut self) {
        if self.attend() {
            self.hub.take_turn(clock::now());
        }
    }

    /// Tells whether callers do the I/O at all.
    fn attend(&mut self) -> bool {
        if self.attendant.is_none() && self.hub.driver == Driver::Caller {
            self.attendant = Some(self.hub.socket_owner.attend(self.back_soon));
        }
        self.attendant.is_some()
    }

    fn await_signal(&mut self, deadline: Time) -> bool {
        let mut now = clock::now();
        if self.hub.driver != Driver::Caller {
            return self.await_others(deadline - now) || self.park(deadline);
        } else if self.attendant.is_none() && !self.hub.socket_owner.wants_poller() {
            // The busier the node, the more of its callers come by, so this scales with the work.
            self.hub.take_turn(now);
            return self.signal.take() || self.park(deadline);
        }
        let poll_until = now + self.hub.poll;
        loop {
            self.attend();
            self.hub.take_turn(now);
            if self.signal.take() {
                return true;
            }
            now = clock::now();
            if now >= deadline {
                return false;
            } else if now >= poll_until || !spin::pays(now) {
                return self.sleep(deadline);
            }
            now = spin::give_way(now);
        }
    }

    /// Polls the signal for a while, unless so many wait that they would take each other's cores.
    fn await_others(&self, limit: Duration) -> bool {
        let _dependant = self.hub.socket_owner.depend();
        let is_raised = || self.signal.take().then_some(());
        !self.hub.socket_owner.is_crowded()
            && spin::until(limit.min(self.hub.poll), is_raised).is_some()
    }

    fn sleep(&mut self, deadline: Time) -> bool {
        while self.sleep_on_sockets(deadline) {
            self.take_turn();
            if self.signal.take() {
                return true;
            } else if clock::now() >= deadline {
                return false;
            }
        }
        self.park(deadline)
    }

    /// The only attendant sleeps where its reply wakes it directly. Others would wake in vain.
    fn sleep_on_sockets(&self, deadline: Time) -> bool {
        let wake_by = deadline.min(self.hub.next_due.get());
        self.attendant.as_ref().is_some_and(Attendant::is_alone)
            && self.hub.sentry.sleep(wake_by, || self.signal.is_raised())
    }

    fn park(&mut self, deadline: Time) -> bool {
        let _dependant = self.hub.socket_owner.depend();
        self.attendant = None;
        while !self.signal.take() {
            let left = deadline - clock::now();
            if left.is_zero() {
                return false;
            }
            // A timeout costs the kernel a timer.
            self.signal.sleep((deadline != Time::NEVER).then_some(left));
        }
        true
    }
}

impl Hub {
    /// Runs a call on this thread.
    pub fn block_on<T>(&self, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        let source = |waker: &Waker| call.as_mut().poll(&mut Context::from_waker(waker));
        Waiter::new(self, false).until(Time::NEVER, source).expect("there is no deadline")
    }

    /// Runs a call on any executor. That must not be held up, so the task polls by taking one turn
    /// and asking to be run again, and then leaves its replies to another thread.
    pub async fn delegate<T>(&self, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        let (mut poll_until, mut dependant) = (None, None);
        let result = poll_fn(|context| {
            let poll = call.as_mut().poll(context);
            if poll.is_pending() && dependant.is_none() {
                let now = clock::now();
                let in_time = now < *poll_until.get_or_insert(now + self.poll);
                if in_time && self.driver == Driver::Caller && spin::pays(now) {
                    let _attendant = self.socket_owner.attend(true);
                    self.take_turn(spin::give_way(now));
                    context.waker().wake_by_ref();
                } else {
                    dependant = Some(self.socket_owner.depend());
                }
            }
            poll
        })
        .await;
        if poll_until.is_none() {
            cooperate().await;
        }
        result
    }
}

/// For a call that did not have to wait. Now and then it lets the executor run other tasks.
pub(crate) async fn cooperate() {
    thread_local!(static CALLS: Cell<u8> = const { Cell::new(0) });
    CALLS.set(CALLS.get().wrapping_add(1));
    let mut is_due = CALLS.get() == 0;
    poll_fn(|context| match std::mem::take(&mut is_due) {
        true => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
        false => Poll::Ready(()),
    })
    .await;
}
