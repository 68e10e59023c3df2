//! Threads that leave signals to the application, and that a forked child can always start.
//!
//! The standard library's take a global lock as they begin and end, which a fork can leave held.

use std::ffi::{CString, c_int, c_void};
use std::mem::{ManuallyDrop, MaybeUninit};
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, ptr};

/// A thread raises these itself, so no other could take them.
const OWN_FAULTS: [c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSYS, libc::SIGTRAP];
/// The application's default may be far smaller.
const MIN_STACK: usize = 2 << 20;

type Work = (CString, Box<dyn FnOnce() + Send>);

/// A thread, which runs on if this is dropped. A child must forget one that it inherits.
pub struct Thread(libc::pthread_t);

// SAFETY: any thread may join or detach another, and with some C libraries the id is a pointer.
unsafe impl Send for Thread {}

/// Starts a thread on which no signal that is sent to the process is ever delivered. The system
/// shows a `name` of up to 15 bytes.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<Thread> {
    stay_loaded();
    let work: *mut Work = Box::into_raw(Box::new((CString::new(name)?, Box::new(work))));
    let (mut id, mut attributes, mut stack) = (MaybeUninit::uninit(), MaybeUninit::uninit(), 0);
    let attributes = attributes.as_mut_ptr();
    // SAFETY: the first call fills `attributes`. `run` takes the box over, and only if the thread
    // starts, which also fills `id`.
    unsafe {
        libc::pthread_attr_init(attributes);
        libc::pthread_attr_getstacksize(attributes, &raw mut stack);
        libc::pthread_attr_setstacksize(attributes, stack.max(MIN_STACK));
        let status =
            without_signals(|| libc::pthread_create(id.as_mut_ptr(), attributes, run, work.cast()));
        libc::pthread_attr_destroy(attributes);
        match status {
            0 => Ok(Thread(id.assume_init())),
            errno => {
                drop(Box::from_raw(work));
                Err(io::Error::from_raw_os_error(errno))
            }
        }
    }
}

impl Thread {
    /// Whether it is the caller's own.
    pub fn is_current(&self) -> bool {
        // SAFETY: the id is valid until the thread is joined or detached.
        unsafe { libc::pthread_equal(self.0, libc::pthread_self()) != 0 }
    }

    /// Waits for its end, unless it is the caller's own.
    pub fn join(self) {
        if !self.is_current() {
            // SAFETY: it has been neither joined nor detached, and now never will be again.
            unsafe { libc::pthread_join(ManuallyDrop::new(self).0, ptr::null_mut()) };
        }
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        // SAFETY: it has been neither joined nor detached.
        unsafe { libc::pthread_detach(self.0) };
    }
}

/// Puts off a `pthread_cancel` of this thread until after `work`. It would unwind from any system
/// call, and leave locks held.
pub fn without_cancellation<T>(work: impl FnOnce() -> T) -> T {
    const DISABLE: c_int = 1;
    unsafe extern "C" {
        safe fn pthread_setcancelstate(state: c_int, before: &mut c_int) -> c_int;
    }

    let mut before = 0;
    pthread_setcancelstate(DISABLE, &mut before);
    let result = work();
    pthread_setcancelstate(before, &mut 0);
    result
}

/// Threads outlive their handles, so `dlclose` must not unmap whatever this is linked into.
fn stay_loaded() {
    static IS_PINNED: AtomicBool = AtomicBool::new(false);
    let mut object = MaybeUninit::<libc::Dl_info>::uninit();
    // SAFETY: success fills `object`. With `RTLD_NOLOAD` nothing is loaded or run. The main program
    // is not found that way, and needs no pin.
    unsafe {
        if !IS_PINNED.swap(true, Relaxed)
            && libc::dladdr(run as *const c_void, object.as_mut_ptr()) != 0
        {
            let flags = libc::RTLD_LAZY | libc::RTLD_NOLOAD | libc::RTLD_NODELETE;
            libc::dlopen(object.assume_init().dli_fname, flags);
        }
    }
}

extern "C" fn run(work: *mut c_void) -> *mut c_void {
    // SAFETY: `spawn` gave this box up, and the name ends in a zero.
    let work = unsafe {
        let (name, work) = *Box::from_raw(work.cast::<Work>());
        libc::pthread_setname_np(libc::pthread_self(), name.as_ptr());
        work
    };
    // The panic has been reported, and ends only this thread.
    let _ = panic::catch_unwind(AssertUnwindSafe(work));
    ptr::null_mut()
}

/// Lets this thread and its later ones take a signal that the parent process had blocked.
pub fn unblock_signal(signal: i32) {
    let mut signals = MaybeUninit::uninit();
    // SAFETY: the first call fills `signals`.
    unsafe {
        libc::sigemptyset(signals.as_mut_ptr());
        libc::sigaddset(signals.as_mut_ptr(), signal);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, signals.as_ptr(), ptr::null_mut());
    }
}

/// A thread that `start` makes inherits the mask, so there is no moment at which it lacks it.
fn without_signals<T>(start: impl FnOnce() -> T) -> T {
    let (mut blocked, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: the first call fills `blocked`, and the last `before`. With these arguments none fails.
    unsafe {
        libc::sigfillset(blocked.as_mut_ptr());
        for fault in OWN_FAULTS {
            libc::sigdelset(blocked.as_mut_ptr(), fault);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, blocked.as_ptr(), before.as_mut_ptr());
    }
    let started = start();
    // SAFETY: `before` was filled above.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), ptr::null_mut()) };
    started
}
