//! Many requests in flight from one thread, in either mode.

use std::ffi::c_int;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::time::Duration;

use onecopy_client::{EngineCompletion, EngineQueue, EngineRequest, Queue, Request, Volume};
use onecopy_os::fork::Origin;
use onecopy_os::sync::{Mutex, MutexGuard};
use onecopy_os::thread::without_cancellation;

use crate::answer::{OnecopyAnswer, OnecopyPage, answer_of, pinned};
use crate::engine::OnecopyEngine;
use crate::options::{OnecopyWriteOptions, write_options};
use crate::pointers::{OnecopyBytes, required};
use crate::pool::OnecopyVolume;
use crate::status::{Fault, OnecopyStatus, Outcome, check_origin, status_of};

/// A pool's read, or an engine's take.
pub const ONECOPY_READ: u32 = 0;
/// A pool's scan, or an engine's uncached read.
pub const ONECOPY_SCAN: u32 = 1;
/// A write.
pub const ONECOPY_WRITE: u32 = 2;
/// A discard of one block.
pub const ONECOPY_DISCARD: u32 = 3;
/// An engine's claim.
pub const ONECOPY_CLAIM: u32 = 4;

/// Takes requests without blocking. The thread that collects their completions does the I/O.
pub struct OnecopyQueue(Mutex<Mode>, Origin);

/// Refuses a second thread, which would otherwise corrupt the queue.
fn enter(queue: Option<&OnecopyQueue>) -> Outcome<MutexGuard<'_, Mode>> {
    let OnecopyQueue(mode, origin) = required(queue, "queue")?;
    check_origin(*origin)?;
    mode.try_lock()
        .ok_or_else(|| Fault::invalid("another thread is using the queue; give each its own"))
}

enum Mode {
    Pool(Queue, Volume),
    Engine(EngineQueue),
}

/// One operation on one block.
#[repr(C)]
pub struct OnecopyRequest {
    /// Comes back in the completion.
    tag: u64,
    /// `ONECOPY_READ`, `ONECOPY_SCAN`, `ONECOPY_WRITE`, `ONECOPY_DISCARD` or `ONECOPY_CLAIM`.
    operation: u32,
    /// The block's number.
    block: u64,
    /// For a write. They are copied when it is submitted.
    bytes: OnecopyBytes,
    /// For a write. A discard obeys its condition too.
    options: OnecopyWriteOptions,
}

/// The end of a request.
#[repr(C)]
pub struct OnecopyCompletion {
    /// The request's.
    tag: u64,
    /// How it ended. `onecopy_last_error` has the message of a failure.
    status: OnecopyStatus,
    /// What it got.
    answer: OnecopyAnswer,
    /// The bytes of a read or scan, to be released. Otherwise null.
    page: Option<Box<OnecopyPage>>,
}

/// Makes a queue for up to `depth` requests (1 to 16,384) to a pool's volume.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_volume_queue(
    volume: Option<&OnecopyVolume>,
    depth: usize,
    queue: Option<&mut MaybeUninit<Box<OnecopyQueue>>>,
) -> OnecopyStatus {
    status_of(|| {
        let volume = &required(volume, "volume")?.0;
        give(Mode::Pool(volume.client().queue(depth)?, volume.clone()), queue)
    })
}

/// Makes a queue for up to `depth` requests (1 to 16,384) of an engine.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_queue(
    engine: Option<&OnecopyEngine>,
    depth: usize,
    queue: Option<&mut MaybeUninit<Box<OnecopyQueue>>>,
) -> OnecopyStatus {
    status_of(|| give(Mode::Engine(required(engine, "engine")?.0.queue(depth)?), queue))
}

/// Frees a queue, once its writes have ended. What was submitted runs to its end unobserved.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_queue_free(queue: Option<Box<OnecopyQueue>>) {
    // A thread that the fork left behind may have been changing it.
    match queue {
        Some(queue) if queue.1.is_inherited() => std::mem::forget(queue),
        queue => without_cancellation(|| drop(queue)),
    }
}

/// Starts a request. It is sent, together with others, by the next `onecopy_queue_next`.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_queue_submit(
    queue: Option<&OnecopyQueue>,
    request: Option<&OnecopyRequest>,
) -> OnecopyStatus {
    submit(queue, request, None)
}

/// The same, with a timeout of its own.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_queue_submit_within(
    queue: Option<&OnecopyQueue>,
    request: Option<&OnecopyRequest>,
    timeout_us: u64,
) -> OnecopyStatus {
    submit(queue, request, Some(Duration::from_micros(timeout_us)))
}

fn submit(
    queue: Option<&OnecopyQueue>,
    request: Option<&OnecopyRequest>,
    timeout: Option<Duration>,
) -> OnecopyStatus {
    status_of(|| {
        let &OnecopyRequest { tag, operation, block, ref bytes, ref options } =
            required(request, "request")?;
        let request = match operation {
            ONECOPY_READ => EngineRequest::Take(block),
            ONECOPY_SCAN => EngineRequest::ReadUncached(block),
            ONECOPY_WRITE => {
                EngineRequest::Write(block, bytes.get()?, write_options(Some(options))?)
            }
            ONECOPY_DISCARD => match options.condition() {
                Some(version) => EngineRequest::DiscardIf(block, version),
                None => EngineRequest::Discard(block),
            },
            ONECOPY_CLAIM => EngineRequest::Claim(block),
            other => return Err(Fault::invalid(format!("{other} is not an operation"))),
        };
        Ok(match (&mut *enter(queue)?, timeout) {
            (Mode::Pool(queue, volume), None) => queue.submit(volume, tag, for_pool(request)?),
            (Mode::Pool(queue, volume), Some(timeout)) => {
                queue.submit(&volume.with_timeout(timeout), tag, for_pool(request)?)
            }
            (Mode::Engine(queue), None) => queue.submit(tag, request),
            (Mode::Engine(queue), Some(timeout)) => queue.submit_within(tag, request, timeout),
        }?)
    })
}

/// Collects a completion, waiting for up to `timeout_us`, or gives `ONECOPY_STATUS_EMPTY`.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_queue_next(
    queue: Option<&OnecopyQueue>,
    timeout_us: u32,
    completion: Option<&mut MaybeUninit<OnecopyCompletion>>,
) -> OnecopyStatus {
    let mut is_empty = false;
    let status = status_of(|| {
        let out = required(completion, "completion")?;
        let next = enter(queue)?.next(Duration::from_micros(timeout_us.into()));
        is_empty = next.map(|it| out.write(translate(it))).is_none();
        Ok(())
    });
    if is_empty { OnecopyStatus::Empty } else { status }
}

/// A descriptor for poll(2) or epoll, owned by the queue. Call `onecopy_queue_next` with no timeout
/// until the queue is empty, and then sleep until this is readable.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_queue_descriptor(
    queue: Option<&OnecopyQueue>,
    descriptor: Option<&mut MaybeUninit<c_int>>,
) -> OnecopyStatus {
    status_of(|| {
        let mut mode = enter(queue)?;
        let borrowed = match &mut *mode {
            Mode::Pool(queue, _) => queue.descriptor(),
            Mode::Engine(queue) => queue.descriptor(),
        };
        required(descriptor, "descriptor")?.write(borrowed?.as_raw_fd());
        Ok(())
    })
}

impl Mode {
    fn next(&mut self, timeout: Duration) -> Option<EngineCompletion> {
        match self {
            Self::Engine(queue) if timeout.is_zero() => queue.poll(),
            Self::Engine(queue) => queue.wait(timeout),
            Self::Pool(queue, _) => {
                let it = if timeout.is_zero() { queue.poll() } else { queue.wait(timeout) }?;
                Some(EngineCompletion { tag: it.tag, result: it.result.map(answer_of) })
            }
        }
    }
}

fn give(mode: Mode, queue: Option<&mut MaybeUninit<Box<OnecopyQueue>>>) -> Outcome {
    required(queue, "queue")?.write(Box::new(OnecopyQueue(Mutex::new(mode), Origin::here())));
    Ok(())
}

fn for_pool(request: EngineRequest<'_>) -> Outcome<Request<'_>> {
    match request {
        EngineRequest::Take(block) => Ok(Request::Read(block)),
        EngineRequest::ReadUncached(block) => Ok(Request::Scan(block)),
        EngineRequest::Write(block, bytes, options) => Ok(Request::Write(block, bytes, options)),
        EngineRequest::Discard(block) => Ok(Request::Discard(block)),
        EngineRequest::DiscardIf(block, version) => Ok(Request::DiscardIf(block, version)),
        EngineRequest::Claim(_) => Err(Fault::invalid("only an engine can claim a block")),
    }
}

fn translate(EngineCompletion { tag, result }: EngineCompletion) -> OnecopyCompletion {
    let (mut answer, mut page) = (OnecopyAnswer::default(), None);
    let status = status_of(|| {
        let got = result?;
        (answer, page) = (OnecopyAnswer::of(&got), pinned(got.page));
        Ok(())
    });
    OnecopyCompletion { tag, status, answer, page }
}
