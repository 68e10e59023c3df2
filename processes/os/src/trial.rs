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

/// Whose turn it is.
pub fn turn(now: Time) -> usize {
    let (slice, count) = ((now.0 >> 28) as usize, TURNS.len());
    if slice / count % 2 == 0 { slice % count } else { (2 * count - 2 - slice % count) % count }
}

/// The same, unless the turn has just begun.
pub fn settled(now: Time) -> Option<usize> {
    (now.0 & ((1 << 28) - 1) > 50_000_000).then(|| turn(now))
}

/// Sets the switches.
pub fn update(now: Time) {
    let mask = TURNS[turn(now)].1;
    if MASK.load(Relaxed) != mask {
        MASK.store(mask, Relaxed);
    }
}

/// Moves this thread to another of its cores.
pub fn hop(now: Time) {
    // SAFETY: the sets are plain bits.
    unsafe {
        let (mut all, mut one): (libc::cpu_set_t, libc::cpu_set_t) = std::mem::zeroed();
        libc::sched_getaffinity(0, size_of_val(&all), &raw mut all);
        let cores = Vec::from_iter((0..256).filter(|&it| libc::CPU_ISSET(it, &all)));
        libc::CPU_SET(cores[onecopy_wire::block::mix(now.0) as usize % cores.len()], &mut one);
        libc::sched_setaffinity(0, size_of_val(&all), &raw const one);
        libc::sched_setaffinity(0, size_of_val(&all), &raw const all);
    }
}

/// Sets this thread's time slice.
pub fn slice(nanos: u64) {
    thread_local!(static SET: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
    if SET.replace(nanos) != nanos {
        let attr: [u64; 6] = [48, 0, 0, nanos, 0, 0];
        // SAFETY: it has the kernel's layout.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, attr.as_ptr(), 0) };
    }
}
