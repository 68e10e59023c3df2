//! Processes other than the cluster's own, and what can be seen of them.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::{env, fs, thread};

use rustix::process::{Pid, Signal, kill_process};

/// A copy of the test binary that runs the calling test, and finds `cluster_file` in the variable
/// `role`. Its input and output are piped.
pub fn this_test_as(role: &str, cluster_file: &Path) -> Command {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", thread::current().name().unwrap(), "--nocapture"]);
    command.env(role, cluster_file).stdin(Stdio::piped()).stdout(Stdio::piped());
    command
}

#[track_caller]
pub fn send_signal(child: &Child, signal: Signal) {
    signal_process(Pid::from_child(child), signal);
}

/// SIGSTOP has taken effect when this returns.
#[track_caller]
pub fn signal_process(process: Pid, signal: Signal) {
    match signal {
        Signal::STOP => onecopy_launch::freeze(&[process]).unwrap(),
        _ => kill_process(process, signal).unwrap(),
    }
}

pub fn peak_memory_kib(pid: u32) -> u64 {
    status_kib(pid, "VmHWM:")
}

pub fn resident_memory_kib(pid: u32) -> u64 {
    status_kib(pid, "VmRSS:")
}

/// Without the program's own file, which the kernel can drop.
pub fn own_memory_kib(pid: u32) -> u64 {
    status_kib(pid, "RssAnon:")
}

/// The same at its peak.
pub fn own_peak_memory_kib(pid: u32) -> u64 {
    peak_memory_kib(pid) - status_kib(pid, "RssFile:")
}

fn status_kib(pid: u32, field: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}
