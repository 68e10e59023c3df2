//! `TURNS=-,a,ab` gives each set of switches 268 ms in turn, in all processes at once.
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;

use onecopy_wire::Time;
pub use onecopy_wire::trial::*;

/// The sets.
pub static TURNS: LazyLock<Vec<(String, u64)>> = LazyLock::new(|| {
    let mask = |it: &str| it.bytes().filter(|&it| it >= b'A').fold(0, |m, it| m | 1 << (it - b'A'));
    let turns = std::env::var("TURNS").unwrap_or("-".into());
    turns.split(',').map(|it| (it.into(), mask(it))).collect()
});

static SHIFT: LazyLock<u32> =
    LazyLock::new(|| std::env::var("SHIFT").map_or(28, |it| it.parse().unwrap()));

/// Whose turn it is.
pub fn turn(now: Time) -> usize {
    let (slice, count) = ((now.0 >> *SHIFT) as usize, TURNS.len());
    (slice + onecopy_wire::block::mix((slice / count) as u64) as usize % count) % count
}

/// The same, unless the turn has just begun.
pub fn settled(now: Time) -> Option<usize> {
    (now.0 & ((1 << *SHIFT) - 1) > 50_000_000 >> (28 - *SHIFT)).then(|| turn(now))
}

/// Sets the switches.
pub fn update(now: Time) {
    let mask = TURNS[turn(now)].1;
    if MASK.load(Relaxed) != mask && MASK.swap(mask, Relaxed) != mask {
        use std::io::Write;
        use std::sync::atomic::AtomicU64;
        static LAST: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
        let work = crate::work::total().as_nanos() as u64;
        let (from, before) = (LAST[0].swap(now.0, Relaxed), LAST[1].swap(work, Relaxed));
        let Ok(path) = std::env::var("TURNS_OUT") else { return };
        let mut out =
            std::fs::File::options().append(true).create(true).open(path + ".work").unwrap();
        let is_server = std::env::args().any(|it| it == "server");
        let name = &TURNS[turn(Time(from))].0;
        let line = format!("{name} {is_server} {from} {} {}\n", now.0, work.saturating_sub(before));
        let _ = out.write_all(line.as_bytes());
    }
}
