//! The log on standard error. A service drops lines rather than wait for a reader that has stalled.

use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{mem, panic};

use crossbeam_channel::{Receiver, Sender, bounded};
use tracing_subscriber::EnvFilter;

/// Lines that may wait.
const QUEUE: usize = 4096;
/// How long an exit or a panic waits for them.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

static ENTRIES: OnceLock<Sender<Entry>> = OnceLock::new();
static DROPPED: AtomicU64 = AtomicU64::new(0);

enum Entry {
    Line(Vec<u8>),
    /// The sender is dropped once the text, and all before it, has been written.
    Awaited {
        text: String,
        written: Sender<()>,
        is_last: bool,
    },
}

/// Logs what `ONECOPY_LOG` asks for, or else `usual_filter`.
pub fn start(usual_filter: &str) {
    let filter = EnvFilter::try_from_env("ONECOPY_LOG").unwrap_or_else(|_| usual_filter.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(io::stderr().is_terminal())
        .with_writer(|| Writer)
        .log_internal_errors(false)
        .init();
}

/// From now on no thread that logs waits for the reader.
pub fn detach() -> io::Result<()> {
    let (sender, entries) = bounded(QUEUE);
    onecopy_os::thread::spawn("log", move || write_entries(&entries))?;
    ENTRIES.get_or_init(|| sender);
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        write_awaited(String::new(), false);
        report(panic);
    }));
    Ok(())
}

/// Takes a line of the access log, unless that would leave too little room for others.
pub fn offer(line: String) -> bool {
    let entries = ENTRIES.get().filter(|it| it.len() < QUEUE / 2);
    entries.is_some_and(|it| it.try_send(Entry::Line(line.into())).is_ok())
}

/// Writes `last_words`. Threads that still run log nothing after them, as a cause is looked for last.
pub fn end(last_words: String) {
    if ENTRIES.get().is_some() {
        onecopy_access_log::finish();
        write_awaited(last_words, true);
    } else {
        let mut stderr = io::stderr().lock();
        let _ = stderr.write_all(last_words.as_bytes());
        mem::forget(stderr);
    }
}

fn write_awaited(text: String, is_last: bool) {
    let ((written, done), give_up) = (bounded(0), Instant::now() + FLUSH_TIMEOUT);
    if let Some(entries) = ENTRIES.get() {
        let _ = entries.send_deadline(Entry::Awaited { text, written, is_last }, give_up);
        let _ = done.recv_deadline(give_up);
    }
}

fn write_entries(entries: &Receiver<Entry>) {
    let write = |bytes: &[u8]| drop(io::stderr().write_all(bytes));
    for entry in entries {
        match entry {
            Entry::Line(line) => write(&line),
            Entry::Awaited { text, written, is_last } => {
                write(text.as_bytes());
                drop(written);
                if is_last {
                    return;
                }
            }
        }
        if entries.is_empty()
            && let count @ 1.. = DROPPED.swap(0, Relaxed)
        {
            write(
                format!("warning: {count} lines were dropped, as the log was not read\n")
                    .as_bytes(),
            );
        }
    }
}

struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Some(entries) = ENTRIES.get() else { return io::stderr().write(line) };
        if entries.try_send(Entry::Line(as_one_line(line))).is_err() {
            DROPPED.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A caller's text in a message must not pass for a line of the access log.
fn as_one_line(entry: &[u8]) -> Vec<u8> {
    let text = entry.trim_ascii_end().iter();
    text.map(|&it| if b"\n\r".contains(&it) { b' ' } else { it }).chain([b'\n']).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_message_starts_no_second_line() {
        assert_eq!(super::as_one_line(b"WARN a\r\n{\"event\"}\n"), b"WARN a  {\"event\"}\n");
    }
}
