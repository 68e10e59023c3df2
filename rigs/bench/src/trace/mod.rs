//! Reads a trace: CSV with the header `node,op,block`.
//!
//! The way a file was saved (line ends, byte-order mark, spaces, letter case, blank lines, quotes,
//! separator, further columns, their order, xz) makes no difference. Anything else is an error
//! that names its line: no line is guessed at, and only a comment is skipped.

mod rows;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, ensure};
use lzma_rust2::XzReader;

use self::rows::{Row, read_rows};
use crate::access::Access;
use crate::options::MAX_NODES;

/// No text starts with this byte, and every xz stream does.
const XZ_FIRST_BYTE: u8 = 0xfd;

/// A whole trace, with its nodes and blocks numbered densely in ascending order.
#[derive(Debug, PartialEq, Eq)]
pub struct Trace {
    /// Each access with its node, in the file's order. Never empty.
    pub accesses: Vec<(u32, Access)>,
    /// How many nodes appear.
    pub nodes: u32,
    /// The block that each page stands for.
    pub blocks: Vec<u64>,
}

/// Why a trace cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    /// Reading or unpacking failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A line is not what it should be.
    #[error("line {line}: expected {expected}, found {found:?}")]
    Malformed {
        /// From 1.
        line: u64,
        /// What belongs there.
        expected: &'static str,
        /// The start of what is there.
        found: String,
    },
    /// Nothing to replay.
    #[error("it has no accesses; expected the header node,op,block and then lines such as 0,R,17")]
    Empty,
}

impl Trace {
    /// Reads a file, or standard input for `-`.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let trace = match path.to_str() {
            Some("-") => Self::read(io::stdin()),
            _ => File::open(path).map_err(Into::into).and_then(Self::read),
        };
        trace.with_context(|| format!("cannot replay {}", path.display()))
    }

    /// How many nodes replay it: those `asked` for, or else its own.
    pub fn replaying_nodes(&self, asked: Option<u32>) -> anyhow::Result<u32> {
        let nodes = asked.unwrap_or(self.nodes);
        ensure!(
            nodes <= MAX_NODES,
            "the trace has {nodes} nodes; fold them onto fewer with --nodes"
        );
        Ok(nodes)
    }

    /// Reads plain or xz-compressed text to its end.
    pub fn read(input: impl Read) -> Result<Self, TraceError> {
        let mut input = BufReader::new(input);
        let rows = if input.fill_buf()?.first() == Some(&XZ_FIRST_BYTE) {
            read_rows(XzReader::new(input, true))?
        } else {
            read_rows(input)?
        };
        if rows.is_empty() {
            return Err(TraceError::Empty);
        }
        let nodes = distinct(rows.iter().map(|row| row.node));
        let blocks = distinct(rows.iter().map(|row| row.block));
        let rank = |sorted: &[u64], value| sorted.partition_point(|&other| other < value) as u32;
        let number =
            |row: Row| (rank(&nodes, row.node), Access::data(row.op, rank(&blocks, row.block)));
        let accesses = rows.into_iter().map(number).collect();
        Ok(Self { accesses, nodes: nodes.len() as u32, blocks })
    }
}

fn distinct(values: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.dedup();
    values.shrink_to_fit();
    values
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::Op;

    const PLAIN: &str = "node,op,block\n7,R,900\n2,W,5\n7,S,5\n";
    const PACKED: &[u8] = include_bytes!("../../samples/small.csv.xz");

    #[test]
    fn nodes_and_blocks_are_numbered_densely() {
        let access = Access::data;
        let accesses =
            vec![(1, access(Op::Read, 1)), (0, access(Op::Write, 0)), (1, access(Op::Scan, 0))];
        let expected = Trace { accesses, nodes: 2, blocks: vec![5, 900] };
        assert_eq!(Trace::read(PLAIN.as_bytes()).unwrap(), expected);
    }

    #[test]
    fn the_way_it_was_saved_makes_no_difference() {
        let marked = format!("\u{feff}{PLAIN}");
        let forms: [Vec<u8>; _] = [
            PLAIN.replace('\n', "\r\n").into(),
            PLAIN.replace(',', " ,\t").into(),
            PLAIN.replace('\n', "\n\n  \n,,\n").into(),
            PLAIN.replace(',', ";").into(),
            PLAIN.replace(',', "\t").into(),
            PLAIN.replace('\n', ",\n").into(),
            "note\tblock\top\tnode\n\t900\tR\t7\na, b\t5\tW\t2\n\t5\tS\t7\n".into(),
            "node,op,block,note\n7,R,900,\"a, \"\"b\"\"\"\n2,W,5,\n7,S,5,c\n".into(),
            format!("# Monday\n{}", PLAIN.replace('\n', "\n  # a, b\n\"# c, d\",,\n")).into(),
            format!("sep=;\r\n{}", PLAIN.replace(',', ";")).into(),
            format!("\"SEP=|\"\n{}", PLAIN.replace(',', "|")).into(),
            PLAIN.to_uppercase().into(),
            PLAIN.to_lowercase().into(),
            PLAIN.trim_end().into(),
            "\"node\",\"op\",\"block\"\n\"7\", \"R\",900\n2,\"W\",5\n7,S,\"5\"\n".into(),
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.into(),
            PACKED.into(),
        ];
        let expected = Trace::read(PLAIN.as_bytes()).unwrap();
        for (index, form) in forms.iter().enumerate() {
            assert_eq!(Trace::read(&form[..]).unwrap(), expected, "form {index}");
        }
    }

    #[test]
    fn anything_else_names_its_line() {
        let long = format!("0,R,{}1", "0".repeat(2000));
        let bad =
            ["0,X,1", "0,R", "0,R,1,2", "-1,R,1", "0,R,1.5", "0,R,\"1", "0,R,1099511627776", &long];
        for line in bad.into_iter().chain(["#N/A,R,1", "\"#REF!\",R,1"]) {
            let text = format!("node,op,block\r\n\r\n0,R,1\r\n{line}\r\n");
            let error = Trace::read(text.as_bytes()).unwrap_err().to_string();
            assert!(error.starts_with("line 4: expected"), "{error}");
        }
        for text in ["0,R,1\n", "node,op,block,block\n0,R,1,2\n"] {
            let error = Trace::read(text.as_bytes()).unwrap_err().to_string();
            assert!(error.starts_with("line 1: expected the header"), "{error}");
        }
    }

    #[test]
    fn an_empty_or_truncated_file_is_refused() {
        assert!(matches!(Trace::read(&b"node,op,block\n"[..]), Err(TraceError::Empty)));
        assert!(matches!(Trace::read(&PACKED[..PACKED.len() - 20]), Err(TraceError::Io(_))));
    }
}
