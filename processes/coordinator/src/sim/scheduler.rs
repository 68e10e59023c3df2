//! Runs every task of every process in one thread, in an order that the seed alone decides.
//!
//! tokio supplies the paused clock and the channels. Its own scheduler would not do: it wakes the
//! readers of a `watch` at random, and cannot kill or pause one process's tasks.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::oneshot;

use super::world::with;

/// Whose end a task shares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Owner {
    #[default]
    Harness,
    /// The coordinator with this id.
    Process(u32),
    /// The same, until its set of coordinators ends.
    Generation(u32),
}

impl Owner {
    pub fn machine(self) -> Option<u32> {
        match self {
            Self::Harness => None,
            Self::Process(id) | Self::Generation(id) => Some(id),
        }
    }
}

type Task = Pin<Box<dyn Future<Output = ()>>>;

#[derive(Default)]
struct Scheduler {
    /// The task that is running has no future here.
    tasks: BTreeMap<u64, (Owner, Option<Task>)>,
    spawned: u64,
    running: Owner,
    woken: Arc<Woken>,
}

#[derive(Default)]
struct Woken {
    tasks: Mutex<BTreeSet<u64>>,
    root: AtomicWaker,
}

struct TaskWaker(u64, Arc<Woken>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.1.tasks.lock().insert(self.0);
        self.1.root.wake();
    }
}

thread_local!(static SCHEDULER: RefCell<Scheduler> = RefCell::default());

pub fn running() -> Owner {
    SCHEDULER.with_borrow(|it| it.running)
}

/// The answer is an error if the owner ends first.
pub fn spawn<T: 'static>(
    owner: Owner,
    work: impl Future<Output = T> + 'static,
) -> oneshot::Receiver<T> {
    let (done, result) = oneshot::channel();
    SCHEDULER.with_borrow_mut(|it| {
        it.spawned += 1;
        let task = Box::pin(async move { drop(done.send(work.await)) });
        it.tasks.insert(it.spawned, (owner, Some(task)));
        it.woken.tasks.lock().insert(it.spawned);
    });
    result
}

/// Drops these owners' tasks, wherever they stand.
pub fn end(is_ended: impl Fn(Owner) -> bool) {
    let ended = SCHEDULER
        .with_borrow_mut(|it| Vec::from_iter(it.tasks.extract_if(.., |_, task| is_ended(task.0))));
    drop(ended);
}

/// Runs tasks, and checks the world after each step, until it has a verdict.
pub async fn run() {
    let woken = SCHEDULER.with_borrow(|it| Arc::clone(&it.woken));
    let steps = poll_fn(|cx| {
        woken.root.register(cx.waker());
        while with(|world| world.verdict.is_none()) {
            let Some((id, mut task)) = draw() else { return Poll::Pending };
            let waker = Waker::from(Arc::new(TaskWaker(id, Arc::clone(&woken))));
            let is_done = task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
            SCHEDULER.with_borrow_mut(|it| match it.tasks.get_mut(&id) {
                Some((_, slot)) if !is_done => *slot = Some(task),
                _ => drop(it.tasks.remove(&id)),
            });
            with(|world| world.after_step(id, running()));
        }
        Poll::Ready(())
    });
    tokio::task::unconstrained(steps).await;
    end(|_| true);
}

/// Takes out any woken task whose process is not frozen.
fn draw() -> Option<(u64, Task)> {
    SCHEDULER.with_borrow_mut(|Scheduler { tasks, running, woken, .. }| {
        let mut woken = woken.tasks.lock();
        woken.retain(|id| tasks.contains_key(id));
        let id = with(|world| {
            let is_frozen = |id| tasks[id].0.machine().is_some_and(|it| world.machines[&it].frozen);
            let ready = Vec::from_iter(woken.iter().filter(|id| !is_frozen(id)));
            (!ready.is_empty()).then(|| *ready[world.rng.random_range(0..ready.len())])
        })?;
        woken.remove(&id);
        let (owner, task) = tasks.get_mut(&id)?;
        *running = *owner;
        Some((id, task.take()?))
    })
}
