//! Memory that outlives a killed process, and that no backup or reboot brings back.
//!
//! It is a System V segment. One process at a time has it, as the kernel counts who is attached.

use std::ffi::c_int;
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant, SystemTime};
use std::{io, ptr, slice, thread};

/// A page costs nothing until it is written.
const WORDS: usize = 32_749;
/// With the first word, which is [`MAGIC`].
const BYTES: usize = (1 + WORDS) * size_of::<u64>();
const MAGIC: u64 = u64::from_le_bytes(*b"onecopyK");
const MODE: c_int = 0o600;
/// A segment that no process has taken up for this long is removed.
const LONGEST_ORPHANED: Duration = Duration::from_secs(24 * 3600);
/// So are all but so many of the newest, as a host allows only 4,096 segments for all programs.
const MOST_ORPHANS: usize = 256;
/// How long a start waits for another holder to go.
const LONGEST_EXIT: Duration = Duration::from_secs(2);
/// The commands of `shmctl` that list segments.
const SHM_STAT: c_int = 13;
const SHM_INFO: c_int = 14;

/// Words that are zero at first, and that the next process with the same key finds as they were left.
pub struct Segment {
    id: c_int,
    start: *const AtomicU64,
}

// SAFETY: the memory is only reached as atomics, and stays attached until the drop.
unsafe impl Send for Segment {}
// SAFETY: as above.
unsafe impl Sync for Segment {}

impl Segment {
    /// Fails if another process keeps it. Also removes this user's old orphans.
    pub fn claim(key: u32) -> io::Result<Self> {
        // Zero asks for a segment that no key leads to.
        let key = key.max(1) as libc::key_t;
        // SAFETY: it takes no pointer.
        let get = |flags| checked(unsafe { libc::shmget(key, BYTES, flags) });
        let made = get(libc::IPC_CREAT | libc::IPC_EXCL | MODE);
        let is_new = made.is_ok();
        let id = match made {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => get(0)?,
            made => made?,
        };
        let segment = Self::await_alone(id)?;
        if is_new {
            segment.magic().store(MAGIC, SeqCst);
        }
        remove_orphans(LONGEST_ORPHANED, MOST_ORPHANS);
        segment.is_marked().then_some(segment).ok_or_else(foreign)
    }

    /// No later process finds it, and the kernel frees it when this one lets go.
    pub fn remove(&self) {
        // SAFETY: this command reads no buffer.
        unsafe { libc::shmctl(self.id, libc::IPC_RMID, ptr::null_mut()) };
    }

    /// The kernel may free a dead process's memory a moment after it has reported the death.
    fn await_alone(id: c_int) -> io::Result<Self> {
        let deadline = Instant::now() + LONGEST_EXIT;
        loop {
            match Self::attach_alone(id) {
                Err(it)
                    if it.kind() == io::ErrorKind::ResourceBusy && Instant::now() < deadline =>
                {
                    thread::sleep(Duration::from_millis(10));
                }
                outcome => return outcome,
            }
        }
    }

    fn attach_alone(id: c_int) -> io::Result<Self> {
        if !looks_like_ours(&describe(id, libc::IPC_STAT)?.1) {
            return Err(foreign());
        }
        // SAFETY: the kernel chooses an unused address.
        let start = unsafe { libc::shmat(id, ptr::null(), 0) };
        if start as isize == -1 {
            return Err(io::Error::last_os_error());
        }
        let segment = Self { id, start: start.cast() };
        // Of two that attach at once, at least one sees the other.
        let is_alone = describe(id, libc::IPC_STAT)?.1.shm_nattch == 1;
        is_alone
            .then_some(segment)
            .ok_or_else(|| io::Error::new(io::ErrorKind::ResourceBusy, "another process has it"))
    }

    fn is_marked(&self) -> bool {
        self.magic().load(SeqCst) == MAGIC
    }

    fn magic(&self) -> &AtomicU64 {
        // SAFETY: it is the first of the attached words.
        unsafe { &*self.start }
    }
}

impl Deref for Segment {
    type Target = [AtomicU64];

    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: its size was checked before it was attached, and any bytes are valid.
        unsafe { slice::from_raw_parts(self.start.add(1), WORDS) }
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        // SAFETY: no reference to its words outlives it.
        unsafe { libc::shmdt(self.start.cast()) };
    }
}

fn remove_orphans(longest: Duration, most: usize) {
    let Ok((last_index, _)) = describe(0, SHM_INFO) else { return };
    let all = (0..=last_index).flat_map(|index| describe(index, SHM_STAT));
    let orphans = all.filter(|(_, it)| it.shm_nattch == 0 && looks_like_ours(it));
    let mut orphans = Vec::from_iter(orphans.map(|(id, it)| (it.shm_dtime.max(it.shm_ctime), id)));
    orphans.sort_unstable();
    let oldest = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(longest);
    let expired = orphans.partition_point(|&(left, _)| (left as u64) < oldest.as_secs());
    let removed = &orphans[..expired.max(orphans.len().saturating_sub(most))];
    let segments = removed.iter().flat_map(|&(_, id)| Segment::attach_alone(id));
    segments.filter(Segment::is_marked).for_each(|it| it.remove());
}

/// Another user could have written anything into one of theirs.
fn looks_like_ours(it: &libc::shmid_ds) -> bool {
    // SAFETY: it takes no pointer.
    let user = unsafe { libc::geteuid() };
    let libc::ipc_perm { uid, cuid, mode, .. } = it.shm_perm;
    (uid, cuid, c_int::from(mode) & 0o777, it.shm_segsz) == (user, user, MODE, BYTES)
}

fn describe(id: c_int, command: c_int) -> io::Result<(c_int, libc::shmid_ds)> {
    let mut found = MaybeUninit::<libc::shmid_ds>::zeroed();
    // SAFETY: none of these commands writes more than that, and any bytes are valid.
    unsafe { Ok((checked(libc::shmctl(id, command, found.as_mut_ptr()))?, found.assume_init())) }
}

fn checked(result: c_int) -> io::Result<c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn foreign() -> io::Error {
    io::Error::other("another program or user has its key")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn any_key() -> u32 {
        crate::random::number() as u32
    }

    #[test]
    fn one_holder_at_a_time_finds_what_the_last_left_until_it_is_removed() {
        let key = any_key();
        let first = Segment::claim(key).unwrap();
        first[WORDS - 1].store(7, SeqCst);
        assert!(Segment::claim(key).is_err());
        drop(first);
        for left in [7, 0] {
            let next = Segment::claim(key).unwrap();
            next.remove();
            assert_eq!(next[WORDS - 1].load(SeqCst), left);
        }
    }

    #[test]
    fn a_holder_that_is_about_to_go_is_waited_for() {
        let key = any_key();
        let first = Segment::claim(key).unwrap();
        first[0].store(7, SeqCst);
        thread::spawn(move || {
            thread::sleep(Duration::from_millis(50));
            drop(first);
        });
        let next = Segment::claim(key).unwrap();
        next.remove();
        assert_eq!(next[0].load(SeqCst), 7);
    }

    #[test]
    #[ignore = "needs root"]
    fn only_its_own_old_or_surplus_orphans_are_removed() {
        let in_own_namespace = || {
            // SAFETY: it takes no pointer, and moves only this thread.
            assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWIPC) }, 0);
            // SAFETY: it takes no pointer.
            let alike = unsafe { libc::shmget(1, BYTES, libc::IPC_CREAT | MODE) };
            assert!(Segment::claim(1).is_err());
            let held = Segment::claim(2).unwrap();
            let orphans = [3, 4, 5].map(|key| Segment::claim(key).unwrap().id);
            let exists = |id: &c_int| describe(*id, libc::IPC_STAT).is_ok();
            let left = |longest, most| {
                remove_orphans(longest, most);
                orphans.iter().filter(|id| exists(id)).count()
            };
            assert_eq!(left(LONGEST_ORPHANED, MOST_ORPHANS), 3);
            assert!((1..3).contains(&left(LONGEST_ORPHANED, 2)));
            std::thread::sleep(Duration::from_secs(2));
            assert_eq!(left(Duration::ZERO, MOST_ORPHANS), 0);
            assert!(exists(&alike) && exists(&held.id));
        };
        std::thread::spawn(in_own_namespace).join().unwrap();
    }
}
