//! Results on standard output, and remarks and questions on standard error.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use comfy_table::{CellAlignment, Table, presets};
use onecopy_wire::{BLOCK_SIZE, Version};

/// Writes to standard output. A reader that has had enough, as `head` does, is no failure.
pub fn write_out(bytes: &[u8]) -> Result<()> {
    let mut out = io::stdout().lock();
    match out.write_all(bytes).and_then(|()| out.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Writes a line to standard error, if anyone still listens there.
pub fn remark(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Whether a person is there to answer a question.
fn is_interactive() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

/// Fails unless the user answers yes.
pub fn confirm(question: &str) -> Result<()> {
    ensure!(
        is_interactive(),
        "there is no terminal to ask \"{question}\", so nothing was changed; to go ahead, repeat \
         the command with --yes"
    );
    write!(io::stderr(), "{question} [y/N] ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "nothing was changed");
    Ok(())
}

/// Lines up columns. The first `words` columns go to the left, and the figures to the right.
pub fn table<const N: usize>(
    header: [&str; N],
    words: usize,
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        let alignment = if index < words { CellAlignment::Left } else { CellAlignment::Right };
        column.set_padding((0, 2)).set_cell_alignment(alignment);
    }
    table.trim_fmt()
}

/// The size of so many blocks, rounded for people.
pub fn size(blocks: u64) -> String {
    ByteSize(blocks * BLOCK_SIZE as u64).to_string()
}

/// A version as the number that `--if-version` takes.
pub fn version(version: Version) -> String {
    match version {
        Version::ZERO => "0 (never written)".into(),
        Version::INHERITED => "1 (inherited from a snapshot)".into(),
        _ => version.to_string(),
    }
}

/// A value, or a dash for none.
pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

/// Rising numbers, such as "3, 7-9".
pub fn runs(numbers: &[u64]) -> String {
    let runs = numbers.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    Vec::from_iter(runs).join(", ")
}

pub fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}
