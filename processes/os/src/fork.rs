//! Tells a forked child what it has only inherited, and takes its parent's connections from it.
//!
//! A child has one of its parent's threads, and shares its sockets and epoll sets. Whatever it
//! inherited may be locked for good or half changed, so it must be neither used nor dropped.
//!
//! A program's own fork handlers may run between ours, and call us or wait for a thread that does.
//! So nothing waits long for a fork to end.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;
use std::{io, process, thread};

use memmap2::MmapMut;
use onecopy_wire::Time;
use rustix::event::{EventfdFlags, eventfd};

use crate::clock;
use crate::slots::Slots;
use crate::sync::RwLock;

/// A file's device and inode.
type FileId = [u64; 2];

/// A fork that takes longer may be waiting for the caller.
const FORK_WAIT: Duration = Duration::from_millis(250);
const PAUSE: Duration = Duration::from_micros(200);

/// By descriptor plus one, the [`FileId`] of the connection that it last stood for.
static CONNECTIONS: Slots<[AtomicU64; 2]> = Slots::new();
/// A fork holds this for writing.
static GATE: RwLock<()> = RwLock::new(());
/// The pid that is forking, or zero. A child sees its parent's until it has taken over.
static FORKING: AtomicU32 = AtomicU32::new(0);
/// Stands for that pid once one of the child's threads has begun to.
const TAKING_OVER: u32 = u32::MAX;
/// The thread that began the last fork.
static FORKER: AtomicUsize = AtomicUsize::new(0);
static FORK_BEGAN: AtomicU64 = AtomicU64::new(0);
/// Points to this process's number, which is zero until it is asked for.
static MARK: AtomicPtr<AtomicU64> = AtomicPtr::new((&raw const PLAIN_MARK).cast_mut());
static PLAIN_MARK: AtomicU64 = AtomicU64::new(0);
/// A child counts on from here, so its number is none of its ancestors'. A pid could be.
static LAST_NUMBER: AtomicU64 = AtomicU64::new(0);
/// Set in a child, which must not install them twice if the fork interrupted that.
static HAS_HANDLERS: AtomicBool = AtomicBool::new(false);

/// The process that made something.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    mark: &'static AtomicU64,
    number: u64,
}

impl Origin {
    /// This process. Outside a fork, only the first call takes a lock or makes a system call.
    pub fn here() -> Self {
        watch_forks();
        let mark = mark();
        if mark.load(Relaxed) == 0 {
            let _ =
                mark.compare_exchange(0, LAST_NUMBER.fetch_add(1, Relaxed) + 1, Relaxed, Relaxed);
        }
        Self { mark, number: mark.load(Relaxed) }
    }

    /// Differs from that of each ancestor, and is never zero.
    pub fn number(self) -> u64 {
        self.number
    }

    /// Whether this is another process, forked since. No lock and no system call.
    #[inline]
    pub fn is_inherited(self) -> bool {
        self.mark.load(Relaxed) != self.number
    }
}

/// Holds forks up during brief `work`, unless one has long been under way.
fn without_forks<T>(work: impl FnOnce() -> T) -> T {
    watch_forks();
    let is_overdue =
        || FORKING.load(SeqCst) != 0 && Time(FORK_BEGAN.load(SeqCst)) + FORK_WAIT < clock::now();
    let _no_forks = loop {
        match GATE.try_read() {
            None if !is_overdue() => thread::sleep(PAUSE),
            guard => break guard,
        }
    };
    work()
}

/// Opens a socket that no child will have. So the other end sees it close when this process dies.
pub fn private_socket(open: impl FnOnce() -> io::Result<OwnedFd>) -> io::Result<OwnedFd> {
    without_forks(|| {
        let socket = open()?;
        let noted = &CONNECTIONS.find_or_take(socket.as_raw_fd() as usize + 1).value;
        for (place, number) in noted.iter().zip(file_id(socket.as_raw_fd()).unwrap_or_default()) {
            place.store(number, SeqCst);
        }
        Ok(socket)
    })
}

fn mark() -> &'static AtomicU64 {
    // SAFETY: it points to a static, or to a page that is never unmapped.
    unsafe { &*MARK.load(Acquire) }
}

fn watch_forks() {
    static mut ONCE: libc::pthread_once_t = libc::PTHREAD_ONCE_INIT;
    // SAFETY: only this call touches `ONCE`. Unlike Rust's, it recovers from a fork in its midst.
    unsafe { libc::pthread_once(&raw mut ONCE, install) };
    take_over_early();
}

/// A program's handler may run before ours in the child, and call us or fork.
fn take_over_early() {
    let forking = FORKING.load(SeqCst);
    if forking != 0 && forking != process::id() {
        take_over_from(forking);
    }
}

extern "C" fn install() {
    if HAS_HANDLERS.load(Relaxed) {
        return;
    }
    // The kernel wipes this page even for a bare `clone`, which runs no handler.
    if let Ok(mut page) = MmapMut::map_anon(size_of::<AtomicU64>()) {
        // SAFETY: the page is ours, and zeros are a valid mark.
        unsafe { libc::madvise(page.as_mut_ptr().cast(), page.len(), libc::MADV_WIPEONFORK) };
        MARK.store(page.as_mut_ptr().cast(), Release);
        std::mem::forget(page);
    }
    // SAFETY: the handlers allocate nothing, and take no lock but their own.
    unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) };
}

extern "C" fn before_fork() {
    take_over_early();
    std::mem::forget(GATE.write());
    FORKER.store(this_thread(), SeqCst);
    FORK_BEGAN.store(clock::now().0, SeqCst);
    FORKING.store(process::id(), SeqCst);
}

extern "C" fn in_parent() {
    FORKING.store(0, SeqCst);
    // SAFETY: this thread locked it as the fork began.
    unsafe { GATE.force_unlock_write() };
}

extern "C" fn in_child() {
    // Another thread may have taken over, and be forking in its turn. The pid would not show
    // that, as a child in a new namespace can have its parent's.
    let forking = FORKING.load(SeqCst);
    if forking != 0 && FORKER.load(SeqCst) == this_thread() {
        take_over_from(forking);
    }
}

fn this_thread() -> usize {
    // SAFETY: it cannot fail, and a fork does not change it.
    unsafe { libc::pthread_self() as usize }
}

/// A program's handler may have started threads, and each comes here at its first call.
fn take_over_from(parent: u32) {
    if parent == TAKING_OVER
        || FORKING.compare_exchange(parent, TAKING_OVER, SeqCst, SeqCst).is_err()
    {
        // Not for the next fork as well, which may wait for this thread.
        while FORKING.load(SeqCst) == TAKING_OVER {
            thread::sleep(PAUSE);
        }
        return;
    }
    mark().store(0, Relaxed);
    HAS_HANDLERS.store(true, Relaxed);
    // The numbers stay taken, so that whatever still names one cannot reach another file.
    let stand_in = eventfd(0, EventfdFlags::CLOEXEC);
    for connection in CONNECTIONS.taken() {
        let id = connection.value.each_ref().map(|it| it.swap(0, SeqCst));
        let descriptor = (connection.key() - 1) as RawFd;
        if file_id(descriptor) == Some(id) {
            // SAFETY: it is still the parent's connection, whose owner never runs here.
            unsafe {
                match &stand_in {
                    Ok(stand_in) => libc::dup3(stand_in.as_raw_fd(), descriptor, libc::O_CLOEXEC),
                    Err(_) => libc::close(descriptor),
                }
            };
        }
    }
    in_parent();
}

fn file_id(descriptor: RawFd) -> Option<FileId> {
    let mut status = std::mem::MaybeUninit::<libc::stat>::uninit();
    // SAFETY: any number may be asked about, and success fills `status`.
    let status = unsafe {
        (libc::fstat(descriptor, status.as_mut_ptr()) == 0).then(|| status.assume_init())?
    };
    Some([status.st_dev, status.st_ino])
}
