//! Why the agent has ended. Its own standard error may be one that PostgreSQL's log has left.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

/// Text, and zeros after it.
#[repr(C)]
pub struct LastWords([AtomicU8; 1024]);

impl LastWords {
    /// Call it once.
    pub fn set(&self, text: &str) {
        self.0.iter().zip(text.bytes()).for_each(|(place, byte)| place.store(byte, SeqCst));
    }

    /// Gives none if the agent has left none.
    pub fn get(&self) -> Option<String> {
        let bytes =
            Vec::from_iter(self.0.iter().map(|it| it.load(SeqCst)).take_while(|it| *it > 0));
        (!bytes.is_empty()).then(|| String::from_utf8_lossy(&bytes).into())
    }
}
