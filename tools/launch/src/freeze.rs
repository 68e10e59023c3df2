//! Pauses processes, and knows when that has taken effect.

use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::process::{Pid, Signal, kill_process};

const FREEZE_TIMEOUT: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_micros(200);

/// Sends SIGSTOP to all at once, and returns when none of their threads runs.
///
/// One thread takes the signal and stops the others, which run on while it waits for a core or a disk.
pub fn freeze(processes: &[Pid]) -> io::Result<()> {
    processes.iter().try_for_each(|&process| kill_process(process, Signal::STOP))?;
    let started = Instant::now();
    while processes.iter().any(has_running_thread) {
        if started.elapsed() > FREEZE_TIMEOUT {
            return Err(io::ErrorKind::TimedOut.into());
        }
        thread::sleep(POLL);
    }
    Ok(())
}

fn has_running_thread(process: &Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let mut stats = threads.flat_map(|thread| fs::read_to_string(thread.path().join("stat")));
    // The state follows the name, which is in brackets. A tracer's stop is `t`.
    stats.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, it)| !it.starts_with(['T', 't', 'Z'])))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::process::{WaitOptions, waitpid};

    use super::*;
    use crate::{Process, spawn_tied};

    #[test]
    fn a_busy_process_has_stopped_when_freeze_returns() {
        let mut shell = Command::new("sh");
        shell.args(["-c", "while :; do :; done"]);
        let busy = Process(spawn_tied(shell).unwrap());
        let pid = Pid::from_child(&busy.0);
        for _ in 0..100 {
            freeze(&[pid]).unwrap();
            let change = waitpid(Some(pid), WaitOptions::UNTRACED | WaitOptions::NOHANG).unwrap();
            assert!(change.is_some_and(|(_, status)| status.stopped()));
            kill_process(pid, Signal::CONT).unwrap();
        }
    }
}
