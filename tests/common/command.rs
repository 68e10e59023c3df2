//! Runs the binary as a user would.

use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use onecopy_launch::spawn_tied;
use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_onecopy");

/// One call of the binary, yet to be made.
#[must_use]
pub struct Onecopy {
    pub command: Command,
    input: Vec<u8>,
}

impl Onecopy {
    /// `line` is split at spaces.
    pub fn new(line: &str) -> Self {
        Self::of(Path::new(BINARY), line)
    }

    pub fn of(binary: &Path, line: &str) -> Self {
        let mut command = Command::new(binary);
        command.args(line.split_whitespace()).env_remove("ONECOPY_CLUSTER");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        // Tests that run in the background or under `nohup` would pass on that they ignore these.
        let heed_signals = || {
            for signal in [libc::SIGINT, libc::SIGHUP] {
                // SAFETY: the default action runs no code of ours.
                unsafe { libc::signal(signal, libc::SIG_DFL) };
            }
            Ok(())
        };
        // SAFETY: `heed_signals` neither allocates nor takes a lock.
        unsafe { command.pre_exec(heed_signals) };
        Self { command, input: Vec::new() }
    }

    pub fn arg(mut self, arg: impl AsRef<OsStr>) -> Self {
        self.command.arg(arg);
        self
    }

    pub fn cluster(mut self, file: &Path) -> Self {
        self.command.env("ONECOPY_CLUSTER", file);
        self
    }

    pub fn stdin(self, input: &[u8]) -> Self {
        Self { input: input.into(), ..self }
    }

    /// Starts it with all three streams piped. It cannot outlive the test binary.
    pub fn spawn(self) -> Child {
        let mut child = spawn_tied(self.command).unwrap();
        // A command that fails early does not read its input.
        let _ = child.stdin.take().unwrap().write_all(&self.input);
        child
    }

    /// Runs it to its end, whatever that is, short of a panic.
    #[track_caller]
    pub fn output(self) -> Output {
        let output = self.spawn().wait_with_output().unwrap();
        assert!(matches!(output.status.code(), Some(0..=2)), "{}", describe(&output));
        output
    }

    /// What it prints. It must succeed.
    #[track_caller]
    pub fn bytes(self) -> Vec<u8> {
        let output = self.output();
        assert!(output.status.success(), "{}", describe(&output));
        output.stdout
    }

    /// What it prints. It must succeed.
    #[track_caller]
    pub fn ok(self) -> String {
        String::from_utf8(self.bytes()).unwrap()
    }

    /// What it prints with `--json`. It must succeed.
    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_slice(&self.arg("--json").bytes()).unwrap()
    }

    /// What it prints. It must fail, with a message that contains `cause`.
    #[track_caller]
    pub fn fails(self, cause: &str) -> String {
        let output = self.output();
        let named = String::from_utf8_lossy(&output.stderr).contains(cause);
        assert!(!output.status.success() && named, "expected {cause:?}: {}", describe(&output));
        String::from_utf8_lossy(&output.stdout).into()
    }
}

fn describe(Output { status, stdout, stderr }: &Output) -> String {
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8_lossy(bytes));
    format!("{status}\n{stdout:.4000}\n{stderr}")
}
