//! Changes a block with a caller's function.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;

use onecopy_client::{Change, Response};

use crate::answer::{OnecopyAnswer, answer_of, report};
use crate::pointers::required;
use crate::pool::OnecopyVolume;
use crate::status::{OnecopyStatus, status_of};

/// Runs `change` on a block's current bytes, on this thread, and writes what it leaves, with no
/// other write between. If it returns zero, nothing is written. Callers take turns, on this node and
/// across nodes. The answer has the version that was made, or else read.
///
/// `change` may run more than once, and may be shown bytes that never commit. Only its last run
/// counts, and this call returns once what that read and wrote has committed. It must return, and
/// other writers of the block wait for it: 100 ms at most, or up to 1 s when it is run again.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_update(
    volume: Option<&OnecopyVolume>,
    block: u64,
    change: Option<extern "C" fn(context: *mut c_void, bytes: *mut c_void) -> c_int>,
    context: *mut c_void,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
) -> OnecopyStatus {
    status_of(|| {
        let (volume, change) = (&required(volume, "volume")?.0, required(change, "change")?);
        let updated =
            volume.update(block, |bytes| match change(context, bytes.as_mut_ptr().cast()) {
                0 => Change::Decline(()),
                _ => Change::Write(()),
            })?;
        report(&answer_of(Response::Written(updated.version)), answer);
        Ok(())
    })
}
