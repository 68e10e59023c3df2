//! Lets one thread watch several event loops, without holding any of them.

use std::io;

use onecopy_wire::Time;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use smallvec::SmallVec;

use crate::Waker;

/// Watches up to `N` loops with one system call and no allocation. It takes none of their news.
pub struct LoopSet<'a, const N: usize> {
    loops: SmallVec<[&'a Waker; N]>,
    descriptors: SmallVec<[PollFd<'a>; N]>,
}

impl<'a, const N: usize> LoopSet<'a, N> {
    /// For the loops of these wakers.
    pub fn new(loops: impl Iterator<Item = &'a Waker>) -> Self {
        let loops = SmallVec::from_iter(loops);
        Self {
            descriptors: loops.iter().map(|&it| PollFd::new(it, PollFlags::IN)).collect(),
            loops,
        }
    }

    /// For each loop, whether a source is ready or it was woken.
    pub fn look(&mut self) -> io::Result<impl Iterator<Item = bool>> {
        retry_on_intr(|| poll(&mut self.descriptors, Some(&Timespec::default())))?;
        let both = self.descriptors.iter().zip(&self.loops);
        Ok(both.map(|(descriptor, it)| !descriptor.revents().is_empty() || it.is_woken()))
    }

    /// None of the loops has anything to do.
    pub fn note_idle(&self, now: Time) {
        self.loops.iter().for_each(|it| it.note_idle(now));
    }
}
