//! The mode in which the engine keeps the buffers.

use std::mem::MaybeUninit;
use std::num::NonZeroU64;
use std::time::Duration;

use onecopy_client::{
    Access, Answer, EngineOptions, EngineVolume, Eviction, Grant, Lease, OnRecall,
};
use onecopy_os::thread::without_cancellation;

use crate::answer::{OnecopyAnswer, report};
use crate::options::{OnecopyOptions, OnecopyWriteOptions, settings, write_options};
use crate::pointers::{OnecopyBuffer, OnecopyBytes, OnecopyContext, OnecopyText, required};
use crate::status::{Fault, OnecopyStatus, Outcome, status_of};

/// Nobody else may use the volume. Refused while another attachment's process is alive.
pub const ONECOPY_EXCLUSIVE: u32 = 0;
/// As `ONECOPY_EXCLUSIVE`, but a living attachment is superseded.
pub const ONECOPY_TAKE_OVER: u32 = 1;
/// Any node may use the volume. Ask `onecopy_engine_holds` before each use of a buffer.
pub const ONECOPY_SHARED: u32 = 2;

/// One volume, on a node of its own whose cache is the engine's buffers.
pub struct OnecopyEngine(pub(crate) EngineVolume);

/// An engine's settings.
#[repr(C)]
pub struct OnecopyEngineOptions {
    /// As for a pool.
    node: OnecopyOptions,
    /// `ONECOPY_EXCLUSIVE`, `ONECOPY_TAKE_OVER` or `ONECOPY_SHARED`.
    access: u32,
    /// Told, on a thread of its own, of a grant that has been recalled. It must not unwind, and is
    /// not called once the engine and its queues have been freed.
    on_recall: Option<extern "C" fn(context: OnecopyContext, block: u64, grant: u64)>,
    /// For `on_recall`.
    context: OnecopyContext,
}

/// Whether an attached engine may trust its buffers.
#[repr(C)]
pub enum OnecopyLease {
    /// Never again. Stop without using or writing any buffer.
    Ended,
    /// Not now. Keep the buffers and wait.
    Lapsed,
    /// Yes.
    Live,
}

/// Connects, and attaches the volume unless access is shared. Attaching takes 1.25 s or more.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_open(
    cluster_file: OnecopyText,
    volume: OnecopyText,
    options: Option<&OnecopyEngineOptions>,
    engine: Option<&mut MaybeUninit<Box<OnecopyEngine>>>,
) -> OnecopyStatus {
    status_of(|| {
        let out = required(engine, "engine")?;
        let (file, node) = settings(cluster_file, options.map(|it| &it.node))?;
        let access = match options.map_or(ONECOPY_EXCLUSIVE, |it| it.access) {
            ONECOPY_EXCLUSIVE => Access::Exclusive,
            ONECOPY_TAKE_OVER => Access::TakeOver,
            ONECOPY_SHARED => Access::Shared,
            other => return Err(Fault::invalid(format!("{other} is not a kind of access"))),
        };
        let on_recall = options.and_then(|it| it.on_recall.zip(Some(it.context)));
        let on_recall = on_recall.map(|(callback, context)| -> OnRecall {
            Box::new(move |block, grant| callback(context, block, grant.0.get()))
        });
        let options = EngineOptions { access, on_recall, node };
        out.write(Box::new(OnecopyEngine(EngineVolume::open(
            &file,
            volume.get("volume")?,
            options,
        )?)));
        Ok(())
    })
}

/// As `onecopy_volume_with_timeout`. The engine ends once all its handles and queues are freed.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_with_timeout(
    engine: Option<&OnecopyEngine>,
    timeout_us: u64,
    handle: Option<&mut MaybeUninit<Box<OnecopyEngine>>>,
) -> OnecopyStatus {
    status_of(|| {
        let timed = required(engine, "engine")?.0.with_timeout(Duration::from_micros(timeout_us));
        required(handle, "handle")?.write(Box::new(OnecopyEngine(timed)));
        Ok(())
    })
}

/// Closes the engine, and opens the volume to other nodes. Every dirty buffer must be written.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_detach(engine: Option<&OnecopyEngine>) -> OnecopyStatus {
    status_of(|| Ok(required(engine, "engine")?.0.detach()?))
}

/// Frees an engine. Unless it was detached, its volume stays attached, as after a crash.
/// If `on_recall` uses a handle, free that one last, after the engine's other handles and queues.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_free(engine: Option<Box<OnecopyEngine>>) {
    without_cancellation(|| drop(engine));
}

/// The volume's size in blocks, or 0 once it has been deleted.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_blocks(engine: Option<&OnecopyEngine>) -> u64 {
    engine.map_or(0, |engine| engine.0.blocks())
}

/// Reads a block into a buffer that the engine will keep, and takes it out of storage RAM.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_take(
    engine: Option<&OnecopyEngine>,
    block: u64,
    mut buffer: OnecopyBuffer,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
) -> OnecopyStatus {
    call(engine, answer, |engine| Ok(engine.take(block, buffer.get()?)?))
}

/// As `onecopy_engine_take` without the bytes, for a buffer that the engine fills itself.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_claim(
    engine: Option<&OnecopyEngine>,
    block: u64,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
) -> OnecopyStatus {
    call(engine, answer, |engine| Ok(engine.claim(block)?))
}

/// Reads a block for one use, and leaves its copy in storage RAM where it is.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_read_uncached(
    engine: Option<&OnecopyEngine>,
    block: u64,
    mut buffer: OnecopyBuffer,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
) -> OnecopyStatus {
    call(engine, answer, |engine| Ok(engine.read_uncached(block, buffer.get()?)?))
}

/// Writes a block durably, and ends its grant. `ONECOPY_KEEP` gives a new one.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_write(
    engine: Option<&OnecopyEngine>,
    block: u64,
    bytes: OnecopyBytes,
    options: Option<&OnecopyWriteOptions>,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
) -> OnecopyStatus {
    call(engine, answer, |engine| Ok(engine.write(block, bytes.get()?, write_options(options)?)?))
}

/// Makes the blocks from `first` up to `end`, which is left alone, read as zeros.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_discard(
    engine: Option<&OnecopyEngine>,
    first: u64,
    end: u64,
) -> OnecopyStatus {
    status_of(|| Ok(required(engine, "engine")?.0.discard_range(first..end)?))
}

/// As `onecopy_settle`. A write that commits meanwhile ends its block's grant, as any does.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_settle(engine: Option<&OnecopyEngine>) -> OnecopyStatus {
    status_of(|| Ok(required(engine, "engine")?.0.settle()?))
}

/// Gives a clean buffer up, so that it lands in storage RAM. One from a scan's ring takes only a
/// free slot there. Never waits. Tells whether the grant was current; if not, nothing happens.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_evict(
    engine: Option<&OnecopyEngine>,
    grant: u64,
    bytes: OnecopyBytes,
    from_ring: bool,
) -> bool {
    let eviction = if from_ring { Eviction::Ring } else { Eviction::Normal };
    with_grant(engine, grant, |it, grant| {
        bytes.get().is_ok_and(|bytes| it.evict(grant, bytes, eviction))
    })
}

/// As `onecopy_engine_evict`, but nothing lands in storage RAM.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_release(engine: Option<&OnecopyEngine>, grant: u64) -> bool {
    with_grant(engine, grant, EngineVolume::release)
}

/// With shared access: whether the grant's buffer may answer a read. If not, take the block again.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_holds(engine: Option<&OnecopyEngine>, grant: u64) -> bool {
    with_grant(engine, grant, EngineVolume::holds)
}

/// When attached: whether any buffer may be trusted. A live lease ends at `until_ns` on
/// `CLOCK_BOOTTIME`, which may be null.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_engine_lease(
    engine: Option<&OnecopyEngine>,
    until_ns: Option<&mut MaybeUninit<u64>>,
) -> OnecopyLease {
    match engine.map_or(Lease::Ended, |engine| without_cancellation(|| engine.0.lease())) {
        Lease::Live(until) => {
            until_ns.map(|out| out.write(until.as_nanos() as u64));
            OnecopyLease::Live
        }
        Lease::Lapsed => OnecopyLease::Lapsed,
        Lease::Ended => OnecopyLease::Ended,
    }
}

fn call(
    engine: Option<&OnecopyEngine>,
    answer: Option<&mut MaybeUninit<OnecopyAnswer>>,
    request: impl FnOnce(&EngineVolume) -> Outcome<Answer>,
) -> OnecopyStatus {
    status_of(|| request(&required(engine, "engine")?.0).map(|got| report(&got, answer)))
}

fn with_grant(
    engine: Option<&OnecopyEngine>,
    grant: u64,
    call: impl FnOnce(&EngineVolume, Grant) -> bool,
) -> bool {
    engine
        .zip(NonZeroU64::new(grant))
        .is_some_and(|(engine, grant)| without_cancellation(|| call(&engine.0, Grant(grant))))
}
