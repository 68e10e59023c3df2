//! Does the device's blocking calls: on threads, or at once if the device is memory.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, unbounded};
use onecopy_os::{Bell, spin};

use crate::device::Device;
use crate::journal::Group;
use crate::reads::FinishedRead;
use crate::scrub::Check;
use crate::space::Resize;

/// How many reads can be at a real device at once.
const READERS: usize = 16;

pub enum Job {
    Read(FinishedRead),
    Check(Check),
    Commit(Arc<Group>),
    Resize(Resize),
}

pub enum Done {
    Read(FinishedRead),
    Check(Check),
    Commit(io::Result<()>),
    Resize(io::Result<()>, Resize),
}

impl Job {
    fn run(self, device: &dyn Device) -> Done {
        match self {
            Self::Read(read) => Done::Read(read.load(device)),
            Self::Check(check) => Done::Check(check.run(device)),
            Self::Commit(group) => Done::Commit(group.commit_to(device)),
            Self::Resize(resize) => Done::Resize(resize.apply(device), resize),
        }
    }
}

struct Queues {
    reads: Sender<Job>,
    writes: Sender<Job>,
}

/// The channels need no bound of their own: the store has out at most one commit, one resize, one
/// check and its queue depth of reads.
pub struct Workers {
    device: Arc<dyn Device>,
    /// `None` if jobs run at once.
    queues: Option<Queues>,
    threads: Vec<JoinHandle<()>>,
    finish: Sender<Done>,
    finished: Receiver<Done>,
    bell: Arc<Bell>,
}

impl Workers {
    /// The writer polls for `poll` after each job, as a sleeper would start the next one late.
    pub fn start(device: Arc<dyn Device>, poll: Duration) -> io::Result<Self> {
        let (finish, finished) = unbounded();
        let bell = Arc::new(Bell::new()?);
        let mut workers =
            Self { device, queues: None, threads: Vec::new(), finish, finished, bell };
        if !workers.device.is_memory() {
            let reads = workers.spawn("store-read", READERS, Duration::ZERO)?;
            workers.queues = Some(Queues { reads, writes: workers.spawn("store-write", 1, poll)? });
        }
        Ok(workers)
    }

    fn spawn(&mut self, name: &str, count: usize, poll: Duration) -> io::Result<Sender<Job>> {
        let (queue, jobs) = unbounded::<Job>();
        for _ in 0..count {
            let (jobs, finish) = (jobs.clone(), self.finish.clone());
            let (device, bell) = (self.device.clone(), self.bell.clone());
            self.threads.push(thread::Builder::new().name(name.to_owned()).spawn(move || {
                let next =
                    || spin::until(poll, || jobs.try_recv().ok()).or_else(|| jobs.recv().ok());
                while let Some(job) = next() {
                    finish.send(job.run(&*device)).expect("the store outlives its threads");
                    bell.ring();
                }
            })?);
        }
        Ok(queue)
    }

    pub fn device(&self) -> &dyn Device {
        &*self.device
    }

    pub fn submit(&self, job: Job) {
        let sent = match (&self.queues, &job) {
            (None, _) => self.finish.send(job.run(&*self.device)).is_ok(),
            (Some(queues), Job::Read(_) | Job::Check(_)) => queues.reads.send(job).is_ok(),
            (Some(queues), _) => queues.writes.send(job).is_ok(),
        };
        assert!(sent, "the store's threads have died");
    }

    pub fn finished(&self) -> Option<Done> {
        self.finished.try_recv().ok()
    }

    /// Blocks until a job is done.
    pub fn wait(&self) -> Done {
        self.finished.recv().expect("this holds a sender")
    }
}

impl AsFd for Workers {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }
}

/// Waits, so that no write lands after the file has been opened again.
impl Drop for Workers {
    fn drop(&mut self) {
        self.queues = None;
        for thread in self.threads.drain(..) {
            // A thread that panicked has said why.
            let _ = thread.join();
        }
    }
}
