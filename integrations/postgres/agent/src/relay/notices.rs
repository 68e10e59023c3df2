//! Sends eviction notices. Tests can have it lose and delay them, except in a release build.

#[cfg(not(debug_assertions))]
pub use self::prompt::Notices;
#[cfg(debug_assertions)]
pub use self::unruly::Notices;

#[cfg(not(debug_assertions))]
mod prompt {
    use onecopy_client::{Block, EngineVolume, Eviction, Grant};

    #[derive(Default)]
    pub struct Notices {}

    impl Notices {
        pub fn send(&mut self, volume: &EngineVolume, grant: Grant, bytes: &Block, kind: Eviction) {
            volume.evict(grant, bytes, kind);
        }
    }
}

#[cfg(debug_assertions)]
mod unruly {
    use std::collections::VecDeque;
    use std::time::{Duration, Instant};

    use onecopy_client::{Block, EngineVolume, Eviction, Grant};

    /// Set, it drops a quarter of the notices, and holds one in twenty back.
    // Shows that no answer depends on a notice; no gain to measure. Off, as it wastes storage RAM.
    // Set it only in tests, on a debug build. See journal/postgresql.md.
    const SWITCH: &str = "ONECOPY_UNRULY_NOTICES";
    const DELAY: Duration = Duration::from_millis(100);
    const MOST_HELD: usize = 4096;

    pub struct Notices {
        is_unruly: bool,
        held: VecDeque<(Instant, Grant, Box<Block>)>,
    }

    impl Default for Notices {
        fn default() -> Self {
            let is_unruly = std::env::var_os(SWITCH).is_some();
            if is_unruly {
                eprintln!("onecopy: {SWITCH} is set");
            }
            Self { is_unruly, held: VecDeque::new() }
        }
    }

    impl Notices {
        pub fn send(&mut self, volume: &EngineVolume, grant: Grant, bytes: &Block, kind: Eviction) {
            match self.is_unruly.then(|| onecopy_os::random::number() % 20) {
                Some(0..5) => {}
                Some(5) if self.held.len() < MOST_HELD => {
                    self.held.push_back((Instant::now(), grant, Box::new(*bytes)));
                }
                _ => drop(volume.evict(grant, bytes, kind)),
            }
            while let Some((_, grant, bytes)) = self.held.pop_front_if(|it| it.0.elapsed() > DELAY)
            {
                volume.evict(grant, &bytes, Eviction::Normal);
            }
        }
    }
}
