//! Buffers that a lane uses again and again.

use std::sync::Arc;

use crate::device::Buffer;

/// As many as a full commit has. More are freed.
const MOST_SPARE: usize = 256;

#[derive(Default)]
pub struct Buffers {
    spare: Vec<Arc<Buffer>>,
}

impl Buffers {
    /// One that nothing else refers to, with whatever it held last.
    pub fn take(&mut self) -> Arc<Buffer> {
        self.spare.pop().unwrap_or_else(|| Arc::new(Buffer::ZERO))
    }

    pub fn give(&mut self, buffer: Arc<Buffer>) {
        if Arc::strong_count(&buffer) == 1 && self.spare.len() < MOST_SPARE {
            self.spare.push(buffer);
        }
    }
}
