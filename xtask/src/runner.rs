//! Starts one test for nextest, on the cores and the file system that its group's name asks for.

use std::env;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitCode, ExitStatus};

use anyhow::Result;
use rustix::fs::{StatVfsMountFlags, statvfs};

use crate::cores::{Claim, Cores};
use crate::{TARGET, times};

const TMPFS: &str = "/dev/shm";
/// Containers tend to get 64 MiB.
const LEAST_TMPFS_BYTES: u64 = 8 << 30;
const LOWEST_PRIORITY: i32 = 19;

pub fn run(program: &str, arguments: &[&str]) -> Result<ExitCode> {
    let mut command = Command::new(program);
    command.args(arguments);
    let status = match env::var("NEXTEST_TEST_GROUP") {
        Ok(group) => run_in_group(command, &group)?,
        // Nextest is listing the tests.
        Err(_) => command.status()?,
    };
    let code = status.code().or(status.signal().map(|signal| 128 + signal));
    Ok(ExitCode::from(code.expect("it has ended") as u8))
}

fn run_in_group(mut test: Command, group: &str) -> Result<ExitStatus> {
    let words = Vec::from_iter(group.split('-'));
    let pin = |claim| Cores::pin(&TARGET.join("tmp/cores"), claim).map(Some);
    let _cores = match words[..] {
        ["background"] => rustix::process::nice(LOWEST_PRIORITY).map(|_| None)?,
        ["cores", count, ..] => pin(Claim::Own(count.parse()?))?,
        ["any", count, ..] => pin(Claim::Shared(count.parse()?))?,
        _ => pin(Claim::Shared(usize::MAX))?,
    };
    if !words.contains(&"disk") && tmpfs_is_usable() {
        test.envs([("TMPDIR", TMPFS), ("ONECOPY_TEST_DIR", TMPFS), ("ONECOPY_TRIAL", "1")]);
    }
    // On one core a test would run on the main thread, and so not find its own name.
    test.env("RUST_TEST_THREADS", "2");
    times::record(test, group)
}

fn tmpfs_is_usable() -> bool {
    statvfs(TMPFS).is_ok_and(|it| {
        it.f_bavail * it.f_frsize >= LEAST_TMPFS_BYTES
            && !it.f_flag.contains(StatVfsMountFlags::NOEXEC)
    })
}
