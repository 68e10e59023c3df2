//! Drives SQLite's shell a line at a time.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread;

use rustix::process::{Pid, Signal};

use crate::common::BINARY;
use crate::common::process::signal_process;

pub fn library() -> String {
    Path::new(BINARY).with_file_name("libonecopy_sqlite").display().to_string()
}

pub const REOPEN: &str = ".open file:db?vfs=onecopy&pool=1MiB\n.timeout 60000";

/// One `sqlite3` process, and so one node.
pub struct Shell {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Shell {
    pub fn start(cluster_file: &Path) -> Self {
        let mut shell = Command::new("sh");
        shell.args(["-c", "exec sqlite3 2>&1"]).env("ONECOPY_CLUSTER", cluster_file);
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { output: BufReader::new(child.stdout.take().unwrap()), child }
    }

    pub fn try_open(cluster_file: &Path, volume: &str) -> (Self, String) {
        let mut shell = Self::start(cluster_file);
        let open = format!(".open file:{volume}?vfs=onecopy&pool=1MiB");
        let said = shell.run(&format!(".load {}\n{open}\n.timeout 60000", library()));
        (shell, said)
    }

    pub fn open(cluster_file: &Path) -> Self {
        let (shell, said) = Self::try_open(cluster_file, "db");
        assert_eq!(said, "");
        shell
    }

    /// As a program must after an error that has ended its connection.
    pub fn reopen(&mut self) {
        self.run(REOPEN);
    }

    /// What it printed, or `None` if it has died.
    pub fn try_run(&mut self, lines: &str) -> Option<String> {
        self.ask(lines).ok()
    }

    pub fn run(&mut self, lines: &str) -> String {
        self.ask(lines).unwrap_or_else(|said| {
            panic!("the shell ended with {:?} at `{lines}`: {said}", self.child.wait())
        })
    }

    /// The error has its last words.
    fn ask(&mut self, lines: &str) -> Result<String, String> {
        let _ = writeln!(self.child.stdin.as_ref().unwrap(), "{lines}\n.print <done>");
        let mut said = Vec::new();
        while self.output.read_until(b'\n', &mut said).unwrap() > 0 {
            if let Some(answer) = said.strip_suffix(b"<done>\n") {
                return Ok(String::from_utf8_lossy(answer).trim().to_owned());
            }
        }
        Err(String::from_utf8_lossy(&said).into())
    }

    pub fn pid(&self) -> i32 {
        self.child.id() as i32
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        // A killed node would hold its lease for a moment, and leave an audit incomplete.
        if thread::panicking() {
            self.child.kill().unwrap();
        }
        self.child.wait().unwrap();
    }
}

pub fn signal(pid: i32, signal: Signal) {
    signal_process(Pid::from_raw(pid).unwrap(), signal);
}
