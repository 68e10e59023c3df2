//! Blocking calls to many processes at once.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// Each thread has one socket open, so this stays well inside the usual `ulimit -n` of 1,024.
const THREADS: usize = 256;

/// Applies `call` to every item, and returns the results in the items' order.
pub fn map<T: Sync, R: Send>(items: &[T], call: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let next = AtomicUsize::new(0);
    let work = || {
        let indexes = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(indexes.map_while(|index| Some((index, call(items.get(index)?)))))
    };
    let mut results: Vec<(usize, R)> = thread::scope(|scope| {
        let workers = Vec::from_iter((0..items.len().min(THREADS)).map(|_| scope.spawn(work)));
        workers.into_iter().flat_map(|worker| worker.join().expect("a call panicked")).collect()
    });
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}
