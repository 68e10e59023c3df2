//! Divides the cores between the tests that run at once.
//!
//! A test owns a core while it holds the lock on that core's file. Other tests share the cores that
//! nobody owns when they start. Owners start first, so no core is taken from under another test.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// How many cores a test runs on.
#[derive(Clone, Copy)]
pub enum Claim {
    Own(usize),
    /// At most so many of those that nobody owns.
    Shared(usize),
}

/// The cores of one test. Those that it owns are free again when this is dropped.
pub struct Cores {
    numbers: Vec<usize>,
    _locks: Vec<File>,
}

impl Cores {
    /// Keeps this thread and its children on them.
    pub fn pin(locks: &Path, claim: Claim) -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let allowed = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        let (cores, mut set) = (Self::choose(locks, &allowed, claim)?, CpuSet::new());
        cores.numbers.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set)?;
        Ok(cores)
    }

    fn choose(locks: &Path, allowed: &[usize], claim: Claim) -> Result<Self> {
        let own = if let Claim::Own(count) = claim { Some(count) } else { None };
        fs::create_dir_all(locks)?;
        // Looking at a core locks it for a moment, so only one test looks at a time.
        let turn = File::open(locks)?;
        turn.lock()?;
        let (mut numbers, mut files) = (Vec::new(), Vec::new());
        for &core in allowed {
            let file = File::create(locks.join(core.to_string()))?;
            if own != Some(files.len()) && file.try_lock().is_ok() {
                numbers.push(core);
                files.push(file);
            }
        }
        ensure!(
            numbers.len() >= own.unwrap_or(1).min(allowed.len()),
            "too few cores are free: another run has them, or a threads-required is too low"
        );
        if let Claim::Shared(most) = claim {
            // Any of them, so that such tests spread out.
            let dice = RandomState::new();
            numbers.sort_by_key(|core| dice.hash_one(core));
            numbers.truncate(most);
            numbers.sort();
            files.clear();
        }
        Ok(Self { numbers, _locks: files })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_gets_a_core_until_its_owner_has_ended() {
        let locks = tempfile::tempdir().unwrap();
        let choose = |claim| Cores::choose(locks.path(), &[2, 3, 4, 5, 6], claim);
        let (first, second) = (choose(Claim::Own(2)).unwrap(), choose(Claim::Own(2)).unwrap());
        assert_eq!([&first.numbers, &second.numbers], [&[2, 3], &[4, 5]]);
        assert!(choose(Claim::Own(2)).is_err());
        let sharer = choose(Claim::Shared(9)).unwrap();
        assert_eq!(sharer.numbers, [6]);
        drop(first);
        assert_eq!(choose(Claim::Shared(9)).unwrap().numbers, [2, 3, 6]);
        let some = choose(Claim::Shared(2)).unwrap().numbers;
        assert!([[2, 3], [2, 6], [3, 6]].iter().any(|it| some == it), "{some:?}");
    }

    #[test]
    fn a_small_machine_gives_all_that_it_has() {
        let locks = tempfile::tempdir().unwrap();
        assert_eq!(Cores::choose(locks.path(), &[0, 1], Claim::Own(4)).unwrap().numbers, [0, 1]);
    }
}
