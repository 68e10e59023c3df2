//! How a call ended, as a code and a message.

use std::cell::RefCell;
use std::ffi::{CString, c_char};

use onecopy_client::{Error, Failure};
use onecopy_os::fork::Origin;
use onecopy_os::thread::without_cancellation;

thread_local!(static LAST_ERROR: RefCell<CString> = RefCell::default());

/// How a call ended. A failed write changed nothing, unless its outcome is unknown.
#[repr(C)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnecopyStatus {
    /// It succeeded.
    Ok,
    /// An argument or the cluster file is wrong.
    Invalid,
    /// The volume does not exist.
    UnknownVolume,
    /// The block is past the volume's end.
    OutOfRange,
    /// A conditional write met another version.
    Conflict,
    /// The servers or the coordinators did not answer in time.
    Unavailable,
    /// The write may have been applied, or may be later, once at most.
    OutcomeUnknown,
    /// A storage server's disk is full.
    DiskFull,
    /// Storage has no intact copy of the block.
    Corrupt,
    /// Another engine has attached the volume.
    Attached,
    /// Another engine has taken the volume over, or it has been rolled back. Use nothing that was read.
    Superseded,
    /// The queue holds as many requests as its depth allows.
    QueueFull,
    /// The queue has no completion.
    Empty,
    /// The client or engine was closed, or this process only inherited it through `fork`.
    Closed,
    /// Anything else. The message says what.
    Failed,
}

pub struct Fault(OnecopyStatus, String);

pub type Outcome<T = ()> = Result<T, Fault>;

impl Fault {
    pub fn invalid(message: impl ToString) -> Self {
        Self(OnecopyStatus::Invalid, message.to_string())
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        use OnecopyStatus as Status;
        let status = match &error {
            Error::InvalidOption { .. } => Status::Invalid,
            Error::UnknownVolume(_) | Error::UnknownSnapshot(_) | Error::Importing(_) => {
                Status::UnknownVolume
            }
            Error::NoRoomToKeep { .. } => Status::DiskFull,
            Error::Conflict { .. } => Status::Conflict,
            Error::Coordinators(_) | Error::ShardUnavailable => Status::Unavailable,
            Error::Attached(_) => Status::Attached,
            Error::Superseded | Error::RolledBack(_) => Status::Superseded,
            Error::QueueFull => Status::QueueFull,
            Error::Closed | Error::Inherited | Error::Cloned => Status::Closed,
            Error::Failed { cause, .. } => match cause {
                Failure::UnknownVolume => Status::UnknownVolume,
                Failure::OutOfRange { .. } => Status::OutOfRange,
                Failure::Unavailable => Status::Unavailable,
                Failure::OutcomeUnknown => Status::OutcomeUnknown,
                Failure::DiskFull => Status::DiskFull,
                Failure::Corrupt
                | Failure::HolderAway
                | Failure::DiskBehind
                | Failure::Doubtful => Status::Corrupt,
                Failure::Attached => Status::Attached,
                _ => Status::Failed,
            },
            _ => Status::Failed,
        };
        Self(status, error.to_string())
    }
}

/// For a handle that a forked child must not use.
pub fn check_origin(origin: Origin) -> Outcome {
    if origin.is_inherited() { Err(Error::Inherited.into()) } else { Ok(()) }
}

/// Runs a call, and keeps its message if it fails.
pub fn status_of(call: impl FnOnce() -> Outcome) -> OnecopyStatus {
    let Err(Fault(status, message)) = without_cancellation(call) else { return OnecopyStatus::Ok };
    let message = CString::new(message.replace('\0', " ")).unwrap_or_default();
    // Fails only while the thread is ending.
    let _ = LAST_ERROR.try_with(|last| last.replace(message));
    status
}

/// Why this thread's last failed call failed, and what to do. Valid until its next failure.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_last_error() -> *const c_char {
    LAST_ERROR.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}
