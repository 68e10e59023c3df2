//! The functions that `onecopy.c` declares and calls. A `buffer` below zero means none.

use std::cell::RefCell;
use std::ffi::{CStr, CString, OsStr, c_char, c_int};
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::{ptr, slice};

use onecopy_os::clock;
use onecopy_postgres_channel::{Branch, Counter, Fork, PageId, Request, Retention, Scope, Wal};
use onecopy_wire::Block;

use crate::agent::{Agent, GivesUp};
use crate::files::PathChange;
use crate::pages::Destination;
use crate::wal::Segment;

/// Null, or a message that lasts until the next failure.
type Failure = *const c_char;

/// Only C makes these, and lends the bytes for the call.
#[repr(C)]
struct Bytes {
    start: *const u8,
    length: usize,
}

impl Bytes {
    fn get(&self) -> &[u8] {
        // SAFETY: the maker's promise.
        unsafe { slice::from_raw_parts(self.start, self.length) }
    }
}

#[repr(C)]
struct WalRange {
    timeline: u32,
    start: u64,
    end: u64,
}

fn report(outcome: Result<(), impl ToString>) -> Failure {
    thread_local!(static MESSAGE: RefCell<CString> = RefCell::default());
    let Err(error) = outcome else { return ptr::null() };
    MESSAGE.with_borrow_mut(|message| {
        *message = CString::new(error.to_string()).unwrap_or_default();
        message.as_ptr()
    })
}

/// Sets `is_refused` if trying again is of no use.
///
/// # Safety
/// The three strings end in a zero.
#[unsafe(no_mangle)]
unsafe extern "C" fn onecopy_start(
    agent: &mut Option<Box<Agent>>,
    program: *const c_char,
    cluster: *const c_char,
    volume: *const c_char,
    buffers: u32,
    is_restart: bool,
    retention: &Retention,
    gives_up: extern "C" fn() -> bool,
    is_refused: &mut bool,
) -> Failure {
    let [program, cluster, volume] = [program, cluster, volume]
        // SAFETY: the caller's promise.
        .map(|text| OsStr::from_bytes(unsafe { CStr::from_ptr(text) }.to_bytes()));
    let mut started = match Agent::spawn(program.as_ref(), cluster, volume, buffers) {
        Ok(started) => started,
        Err(error) => return report(Err(error)),
    };
    let start = Request::Start { is_restart, retention: *retention };
    let outcome = started.await_volume(start, || gives_up());
    *is_refused = outcome.is_err() && !gives_up() && started.was_refused();
    report(outcome.map(|()| *agent = Some(Box::new(started))))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_is_gone(agent: &Agent) -> bool {
    agent.is_gone()
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_last_words(agent: &Agent) -> Failure {
    report(agent.channel.last_words().get().map_or(Ok(()), Err))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_branch(agent: &Agent) -> Branch {
    agent.channel.branch().get()
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_waive_branch(agent: &Agent) {
    agent.channel.branch().waive();
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_claim_timeline(agent: &Agent, timeline: u32) -> u32 {
    agent.claim_timeline(timeline)
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_stop(agent: &mut Option<Box<Agent>>) {
    *agent = None;
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_lease_is_live(agent: &Agent) -> bool {
    agent.lease_is_live()
}

/// # Safety
/// `pages` points to `count` pointers to pages, which nobody else uses meanwhile.
#[unsafe(no_mangle)]
unsafe extern "C" fn onecopy_read(
    agent: &Agent,
    first: PageId,
    pages: *const *mut Block,
    count: u32,
    shared_buffers: *const Block,
    gives_up: GivesUp,
) -> Failure {
    // SAFETY: the caller's promise.
    let pages = unsafe { slice::from_raw_parts(pages, count as usize) };
    let destinations = pages.iter().map(|&page| {
        let index = page.addr().wrapping_sub(shared_buffers.addr()) / size_of::<Block>();
        let buffer = (index < agent.channel.buffers().len()).then_some(index as u32);
        // SAFETY: the caller's promise.
        Destination { bytes: unsafe { &mut *page }, buffer }
    });
    report(agent.read(first, destinations, gives_up))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_prefetch(agent: &Agent, first: PageId, count: u32) {
    agent.prefetch(first, count);
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_unlink(agent: &Agent, fork: Fork) {
    agent.slot(Request::Unlink { fork }).post();
}

/// # Safety
/// The path ends in a zero.
#[unsafe(no_mangle)]
unsafe extern "C" fn onecopy_trace(agent: &Agent, path: *const c_char) -> Failure {
    // SAFETY: the caller's promise.
    report(agent.record(unsafe { CStr::from_ptr(path) }.to_bytes()))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_write(agent: &Agent, page: PageId, bytes: &Block, buffer: i32) {
    agent.write(page, bytes, buffer.try_into().ok());
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_claim(agent: &Agent, page: PageId, buffer: u32) {
    agent.claim(page, buffer);
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_forget(agent: &Agent, buffer: u32) -> bool {
    agent.forget(buffer)
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_evict(agent: &Agent, buffer: u32, bytes: &Block, from_ring: bool) {
    agent.evict(buffer, bytes, from_ring);
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_resize(agent: &Agent, fork: Fork, keep: u32, size: u32) -> Failure {
    let resized = agent.call(Request::Resize { fork, keep, size });
    report(resized.map(|()| agent.channel.confirmed().note(fork, size)))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_length(agent: &Agent, fork: Fork, of_file: u32) -> u32 {
    agent.length(fork, of_file)
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_drop_database(agent: &Agent, tablespace: u32, database: u32) -> Failure {
    report(agent.call(Request::DropDatabase { tablespace, database }))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_sync(agent: &Agent) -> Failure {
    report(agent.call(Request::Sync))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_had_wal(agent: &Agent, timeline: u32, end: u64) -> bool {
    agent.channel.wal().was_found(timeline, end)
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_continues_wal(agent: &Agent, timeline: u32, origin: u64) -> bool {
    agent.channel.wal().continues_found(timeline, origin)
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_hurry_wal(agent: &Agent) {
    let wal = agent.channel.wal();
    wal.wanted.raise(wal.written.get());
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_follow_wal(agent: &Agent, timeline: u32, origin: u64) {
    agent.channel.wal().follow(timeline, origin);
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_found_wal(agent: &Agent, end: u64) {
    agent.channel.wal().extend(end);
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_seal_wal(agent: &Agent, start: u64, pages: Bytes) {
    agent.await_wal((start + pages.length as u64).saturating_sub(Wal::MOST_AHEAD));
    agent.channel.wal().put_seals(start, pages.get());
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_volatile_wal(agent: &Agent) -> WalRange {
    let (range, timeline) = (agent.channel.wal().volatile(), agent.channel.wal().followed().0);
    WalRange { timeline, start: range.start, end: range.end }
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_synced_wal(agent: &Agent, end: u64) {
    let wal = agent.channel.wal();
    wal.synced.raise(wal.position(end));
}

/// Tells whether [`onecopy_await_wal`] would return at once, after one bounded sleep if not.
#[unsafe(no_mangle)]
extern "C" fn onecopy_store_wal(agent: &Agent, end: u64) -> bool {
    agent.store_wal(end)
}

/// Waits as [`onecopy_await_wal`] does, but gives false if the agent is gone.
#[unsafe(no_mangle)]
extern "C" fn onecopy_try_await_wal(agent: &Agent, end: u64) -> bool {
    agent.try_await_wal(end)
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_await_wal(agent: &Agent, end: u64) -> u64 {
    agent.await_wal(end)
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_commit(agent: &Agent, end: u64) {
    let (started, counters) = (clock::now(), agent.channel.counters());
    assert!(agent.await_wal(end) >= end, "a commit is written before it is waited for");
    counters.add(Counter::Commits, 1);
    counters.add(Counter::CommitWaitNs, (clock::now() - started).as_nanos() as u64);
}

/// # Safety
/// `control` points to `size` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn onecopy_save_control(
    agent: &Agent,
    control: *const u8,
    size: usize,
) -> Failure {
    // SAFETY: the caller's promise.
    report(agent.save_control(unsafe { slice::from_raw_parts(control, size) }))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_save_files(agent: &Agent, scope: Scope) -> Failure {
    report(agent.call(Request::SaveFiles(scope)))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_fetch_wal(agent: &Agent, segment: u64) -> Failure {
    report(agent.call(Request::Fetch { segment }))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_first_lost_wal(agent: &Agent, timeline: u32, start: u64, end: u64) -> u64 {
    agent.first_lost(timeline, start..end).unwrap_or(end)
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_only_keeps_wal(agent: &Agent, segment: u64) -> bool {
    segment < agent.channel.wal().backlog.get()
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_begin_change(agent: &Agent, path: Bytes) {
    agent.begin_change(path.get());
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_end_change(agent: &Agent, path: Bytes, change: PathChange) {
    agent.end_change(path.get(), change);
}

/// Gives an `errno`, or zero. Nobody may change the page meanwhile.
#[unsafe(no_mangle)]
extern "C" fn onecopy_write_page(
    agent: &Agent,
    path: Bytes,
    file: BorrowedFd<'_>,
    bytes: Bytes,
    offset: u64,
) -> c_int {
    let written = agent.write_page(path.get(), file, bytes.get(), offset);
    written.map_or_else(|it| it.raw_os_error(), |()| 0)
}

/// The bytes were read at `offset` of the file that begins at `start`.
#[unsafe(no_mangle)]
extern "C" fn onecopy_compare_wal(
    agent: &Agent,
    path: Bytes,
    timeline: u32,
    start: u64,
    offset: u64,
    bytes: Bytes,
    agrees: &mut bool,
) -> Failure {
    let path = &String::from_utf8_lossy(path.get());
    let outcome = agent.agrees(&Segment { path, timeline, start }, offset, bytes.get());
    report(outcome.map(|it| *agrees = it).map_err(|it| format!("cannot read {path}: {it}")))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_report_overwritten(agent: &Agent, path: Bytes) -> ! {
    agent.report_overwritten(&String::from_utf8_lossy(path.get()))
}

#[unsafe(no_mangle)]
extern "C" fn onecopy_check_part(agent: &Agent, path: Bytes, part: u32, bytes: Bytes) {
    agent.check_part(path.get(), part, bytes.get());
}

/// Gives the row's name and sets its value, or gives null after the last row.
#[unsafe(no_mangle)]
extern "C" fn onecopy_counter(agent: &Agent, row: u32, value: &mut u64) -> *const c_char {
    agent.channel.counters().row(row as usize).map_or(ptr::null(), |(name, found)| {
        *value = found;
        name.as_ptr()
    })
}
