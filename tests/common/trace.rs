//! Finds, in what `strace` saw, the changes to files that a power cut could still undo.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// For `strace`, before `-o FILE`. Every descriptor is shown with its path.
pub const STRACE_OPTIONS: [&str; 7] = [
    "-f",
    "-y",
    "-z",
    "-qq",
    "--seccomp-bpf",
    "-e",
    "trace=/^(p?write|f(data)?sync|ftruncate|fallocate|open|creat|mkdir|rename|unlink|rmdir)",
];

/// What is not on the disk yet.
#[derive(Default)]
pub struct Unsynced {
    contents: BTreeSet<PathBuf>,
    names: BTreeSet<PathBuf>,
    /// Files that were renamed before their contents were synced, which a crash could tear.
    exposed: BTreeSet<PathBuf>,
    /// Every path that was changed at all.
    pub touched: BTreeSet<PathBuf>,
}

impl Unsynced {
    /// Follows a trace up to its end. `resolve` gives the real path for one that a call names.
    pub fn after(trace: &str, resolve: impl Fn(&str) -> PathBuf) -> Self {
        let mut this = Self::default();
        for line in trace.lines() {
            let call = line.trim_start_matches(|c: char| c.is_ascii_digit() || c == ' ');
            let Some((name, rest)) = call.split_once('(') else { continue };
            let mut named = rest.split('"').skip(1).step_by(2).map(&resolve);
            let (arguments, result) = rest.rsplit_once(" = ").unwrap_or((rest, ""));
            match name {
                "fsync" | "fdatasync" => this.sync(&descriptor(arguments)),
                "mkdir" | "mkdirat" => this.name(named.next().unwrap()),
                "open" | "openat" if arguments.contains("O_CREAT") => this.name(descriptor(result)),
                "open" | "openat" => {}
                "unlink" | "unlinkat" | "rmdir" => this.remove(&named.next().unwrap()),
                _ if name.starts_with("rename") => {
                    this.rename(&named.next().unwrap(), named.next().unwrap());
                }
                _ => this.write(descriptor(arguments)),
            }
        }
        this
    }

    /// The files whose bytes or length could be lost or torn.
    pub fn contents(&self) -> impl Iterator<Item = &PathBuf> {
        self.contents.union(&self.exposed)
    }

    /// Those, and the files and directories whose names could be lost.
    pub fn all(&self) -> impl Iterator<Item = &PathBuf> {
        self.contents().chain(&self.names)
    }

    fn write(&mut self, path: PathBuf) {
        self.touched.insert(path.clone());
        self.contents.insert(path);
    }

    fn name(&mut self, path: PathBuf) {
        self.touched.insert(path.clone());
        self.names.insert(path);
    }

    fn sync(&mut self, path: &Path) {
        self.contents.remove(path);
        self.names.retain(|name| name.parent() != Some(path));
    }

    fn remove(&mut self, path: &Path) {
        self.contents.remove(path);
        self.names.remove(path);
    }

    fn rename(&mut self, from: &Path, to: PathBuf) {
        if self.all().any(|path| path != from && path.starts_with(from))
            || self.contents.contains(from)
        {
            self.exposed.insert(to.clone());
        }
        self.remove(from);
        self.name(to);
    }
}

/// The path in `3</path>`.
fn descriptor(text: &str) -> PathBuf {
    text.split(['<', '>']).nth(1).unwrap_or_default().into()
}
