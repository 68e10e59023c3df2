//! What the store's threads share things with. The model checker has its own.

#[cfg(not(all(test, feature = "shuttle")))]
pub use std::{sync::*, thread};

#[cfg(all(test, feature = "shuttle"))]
pub use shuttle::{sync::*, thread};
