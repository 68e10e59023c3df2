//! Buffers that a lane uses again and again.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::device::Buffer;

/// As many as a full commit has, of each kind. More are freed.
const MOST_KEPT: usize = 256;

#[derive(Default)]
pub struct Buffers {
    spare: Vec<Arc<Buffer>>,
    /// Those that something else still refers to, such as a write that has yet to commit.
    lent: VecDeque<Arc<Buffer>>,
}

fn is_unshared(buffer: &mut Arc<Buffer>) -> bool {
    Arc::strong_count(buffer) == 1
}

impl Buffers {
    /// One that nothing else refers to, with whatever it held last.
    pub fn take(&mut self) -> Arc<Buffer> {
        let reused = self.spare.pop().or_else(|| self.lent.pop_front_if(is_unshared));
        reused.unwrap_or_else(|| {
            // One that is held for long must not hide the rest.
            self.lent.pop_front();
            Arc::new(Buffer::ZERO)
        })
    }

    pub fn give(&mut self, mut buffer: Arc<Buffer>) {
        match is_unshared(&mut buffer) {
            true if self.spare.len() < MOST_KEPT => self.spare.push(buffer),
            false if self.lent.len() < MOST_KEPT => self.lent.push_back(buffer),
            _ => {}
        }
    }
}
