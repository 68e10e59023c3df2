//! Starts child processes that cannot outlive this one.
//!
//! The kernel sends the parent-death signal when the *thread* that forked ends. So one thread, which
//! lasts as long as the process, does all the forking.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::{io, thread};

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

type Order = (Command, SyncSender<io::Result<Child>>);

static SPAWNER: LazyLock<SyncSender<Order>> = LazyLock::new(|| {
    let (orders, queue) = sync_channel::<Order>(0);
    thread::spawn(move || {
        for (mut command, reply) in queue {
            let _ = reply.send(command.spawn());
        }
    });
    orders
});

/// Starts `command` as a child that is killed when this process ends, however it ends.
///
/// The child has its own process group, so a terminal's Ctrl-C reaches only the parent, which
/// decides in what order its children stop.
pub fn spawn_tied(mut command: Command) -> io::Result<Child> {
    let parent = getpid();
    let tie = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // A parent that died before the line above sends no signal.
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: `tie` makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.process_group(0).pre_exec(tie) };
    let (reply, child) = sync_channel(1);
    SPAWNER.send((command, reply)).expect("the spawner never ends");
    child.recv().expect("the spawner answers every order")
}

/// A child that is killed, and waited for, when this is dropped.
#[derive(Debug)]
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::process::Stdio;

    use super::*;

    #[test]
    fn a_child_outlives_the_thread_that_asked_for_it() {
        let mut cat = Command::new("cat");
        cat.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = thread::spawn(|| spawn_tied(cat)).join().unwrap().unwrap();
        child.stdin.take().unwrap().write_all(b"alive").unwrap();
        let mut echoed = String::new();
        child.stdout.take().unwrap().read_to_string(&mut echoed).unwrap();
        assert!(child.wait().unwrap().success());
        assert_eq!(echoed, "alive");
    }
}
