//! The agent's process, as the postmaster and its children see it.

use std::ffi::OsStr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;
use std::{io, thread};

use onecopy_postgres_channel::{Channel, Fork, Posted, REFUSED, RELEASE, Reply, Request, Slot};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
};

/// How long to wait before looking for a free slot again.
const BACKOFF: Duration = Duration::from_micros(500);
/// How long the agent has to tell the servers that it ends.
const GOODBYE_TIME: Timespec = Timespec { tv_sec: 2, tv_nsec: 0 };

pub const INTERRUPTED: &str = "interrupted while waiting for the volume";

/// Is asked now and then during a wait.
pub type GivesUp = extern "C" fn() -> bool;

extern "C" fn never() -> bool {
    false
}

pub struct Agent {
    pub channel: Channel,
    child: Child,
    /// Unlike the number, it cannot come to name another process once the postmaster has reaped it.
    process: OwnedFd,
}

impl Agent {
    /// Starts the process. Call [`Self::await_volume`] next.
    pub fn spawn(
        program: &Path,
        cluster: &OsStr,
        volume: &OsStr,
        buffers: u32,
    ) -> io::Result<Self> {
        let channel = Channel::create(buffers as usize)?;
        let [memory, doorbell] = channel.descriptors()?;
        let mut command = Command::new(program);
        // SAFETY: it only calls `signal`, which is safe after a fork.
        let child = unsafe { command.pre_exec(ignore_postgres_signals) }
            .args([OsStr::new("serve"), cluster, volume])
            .arg(std::process::id().to_string())
            .args(["--release", RELEASE])
            .stdin(memory)
            .stdout(doorbell)
            // It must outlast a Ctrl-C, for the shutdown checkpoint.
            .process_group(0)
            .spawn()
            .map_err(|cause| io::Error::other(format!("{}: {cause}", program.display())))?;
        let process = pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?;
        Ok(Self { channel, child, process })
    }

    /// Returns once the volume is attached, or `gives_up`.
    pub fn await_volume(&self, start: Request, gives_up: impl Fn() -> bool) -> Result<(), String> {
        let reply = self.slot(start).post().wait(|| self.is_gone() || gives_up());
        reply.map_or(Err("the agent did not start".into()), |letter| letter.outcome().map(drop))
    }

    /// After a failed start: whether another would fail alike. It waits for the process to end.
    pub fn was_refused(&mut self) -> bool {
        self.child.wait().is_ok_and(|status| status.code() == Some(REFUSED))
    }

    /// Makes a request and waits for its end.
    pub fn call(&self, request: Request) -> Result<(), String> {
        self.exchange(self.slot(request))
    }

    /// A fork's length on the volume.
    pub fn length(&self, fork: Fork, of_file: u32) -> u32 {
        self.channel.confirmed().get(fork, of_file, || {
            match self.wait(self.slot(Request::Measure { fork }).post()).reply {
                Reply::Length(length) => length,
                other => unreachable!("{other:?} is no length"),
            }
        })
    }

    /// Gives the highest timeline that had been used.
    pub fn claim_timeline(&self, timeline: u32) -> u32 {
        match self.wait(self.slot(Request::ClaimTimeline(timeline)).post()).reply {
            Reply::UsedTimeline(used) => used,
            other => unreachable!("{other:?} is no timeline"),
        }
    }

    /// Ends any trace, and starts one unless the path is empty.
    pub fn record(&self, path: &[u8]) -> Result<(), String> {
        let mut slot = self.slot(Request::Record { path_length: path.len() as u32 });
        slot.bytes.get_mut(..path.len()).ok_or("the path is too long")?.copy_from_slice(path);
        self.exchange(slot)
    }

    pub fn save_control(&self, control: &[u8]) -> Result<(), String> {
        let mut slot = self.slot(Request::SaveControl { length: control.len() as u32 });
        slot.bytes[..control.len()].copy_from_slice(control);
        self.exchange(slot)
    }

    /// Waits until the WAL is stored up to `end`, as far as it was written. Returns how far it is.
    pub fn await_wal(&self, end: u64) -> u64 {
        if !self.try_await_wal(end) {
            crash();
        }
        let wal = self.channel.wal();
        wal.lsn(wal.stored.get())
    }

    /// The same, but it gives false if the agent is gone.
    pub fn try_await_wal(&self, end: u64) -> bool {
        let wal = self.channel.wal();
        let end = wal.position(end).min(wal.written.get());
        while !wal.store(end) {
            if self.is_gone() {
                return false;
            }
        }
        true
    }

    /// The same, but it gives false after one bounded sleep.
    pub fn store_wal(&self, end: u64) -> bool {
        let wal = self.channel.wal();
        let is_stored = wal.store(wal.position(end).min(wal.written.get()));
        if !is_stored {
            self.crash_if_gone();
        }
        is_stored
    }

    pub fn exchange(&self, slot: Slot<'_>) -> Result<(), String> {
        self.wait(slot.post()).outcome().map(drop)
    }

    /// Waits for a free slot. A caller that holds others could wait for ever.
    pub fn slot(&self, request: Request) -> Slot<'_> {
        self.slot_unless(request, never).expect("it never gives up")
    }

    pub fn slot_unless(&self, request: Request, gives_up: GivesUp) -> Option<Slot<'_>> {
        loop {
            let slot = self.channel.slot(request);
            if slot.is_some() || gives_up() {
                return slot;
            }
            self.crash_if_gone();
            thread::sleep(BACKOFF);
        }
    }

    pub fn wait<'a>(&self, posted: Posted<'a>) -> Slot<'a> {
        self.wait_unless(posted, never).expect("it never gives up")
    }

    pub fn wait_unless<'a>(&self, posted: Posted<'a>, gives_up: GivesUp) -> Option<Slot<'a>> {
        posted.wait(|| {
            self.crash_if_gone();
            gives_up()
        })
    }

    pub fn lease_is_live(&self) -> bool {
        let is_live = self.channel.lease_is_live();
        if !is_live {
            self.crash_if_gone();
        }
        is_live
    }

    fn crash_if_gone(&self) {
        if self.is_gone() {
            crash();
        }
    }

    pub fn is_gone(&self) -> bool {
        let mut process = [PollFd::new(&self.process, PollFlags::IN)];
        poll(&mut process, Some(&Timespec::default())) == Ok(1)
    }
}

impl Drop for Agent {
    /// Nothing is lost: a clean shutdown's checkpoint has waited for its writes, and any other is
    /// followed by recovery. The volume stays attached, which keeps other programs out of it.
    fn drop(&mut self) {
        // These fail if the postmaster has already reaped it.
        let _ = pidfd_send_signal(&self.process, Signal::QUIT);
        let mut process = [PollFd::new(&self.process, PollFlags::IN)];
        let _ = rustix::io::retry_on_intr(|| poll(&mut process, Some(&GOODBYE_TIME)));
        let _ = pidfd_send_signal(&self.process, Signal::KILL);
        let _ = waitid(WaitId::PidFd(self.process.as_fd()), WaitIdOptions::EXITED);
    }
}

/// An init system may send these to every process of an instance. Even a shutdown needs the agent.
fn ignore_postgres_signals() -> io::Result<()> {
    use libc::{SIGALRM, SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
    for signal in [SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM] {
        // SAFETY: it installs no handler.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
    Ok(())
}

/// Writes that the agent had accepted may be lost, so only crash recovery can follow.
fn crash() -> ! {
    eprintln!("onecopy: the agent is gone, so process {} stops", std::process::id());
    // SAFETY: it ends the process. PostgreSQL's exit handlers must not run, or this would pass for
    // a clean exit.
    unsafe { libc::_exit(2) }
}
