//! Reads a trace: CSV with the header `node,op,block`.
//!
//! The way a file was saved (line ends, byte-order mark, spaces, letter case, blank lines, quotes,
//! separator, further columns, their order, xz) makes no difference. Anything else is an error
//! that names its line: no line is guessed at or skipped.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, ensure};
use csv_core::{ReaderBuilder, Terminator};
use encoding_rs_io::DecodeReaderBytesBuilder;
use lzma_rust2::XzReader;
use onecopy_wire::BlockAddr;

use crate::access::{Access, Op};
use crate::options::MAX_NODES;

const HEADER: [&str; 3] = ["node", "op", "block"];
const SEPARATORS: [char; 3] = [',', ';', '\t'];
/// No text starts with this byte, and every xz stream does.
const XZ_FIRST_BYTE: u8 = 0xfd;
const MAX_LINE_BYTES: usize = 1024;
/// A trace is held in memory, and this many accesses take up to 8 GB.
const MAX_ACCESSES: usize = 200_000_000;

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

struct Row {
    node: u64,
    op: Op,
    block: u64,
}

fn read_rows(bytes: impl Read) -> Result<Vec<Row>, TraceError> {
    let mut input = BufReader::new(DecodeReaderBytesBuilder::new().strip_bom(true).build(bytes));
    let (mut rows, mut buffer, mut columns) = (Vec::new(), Vec::new(), None);
    for number in 1.. {
        buffer.clear();
        if input.by_ref().take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut buffer)? == 0 {
            break;
        }
        let text = String::from_utf8_lossy(&buffer);
        let line = Line { number, text: text.trim_end_matches(['\r', '\n']) };
        if buffer.len() == MAX_LINE_BYTES {
            return Err(line.expected("a short line that ends in LF or CRLF", line.text));
        } else if line.is_blank() {
            continue;
        } else if rows.len() == MAX_ACCESSES {
            return Err(
                line.expected("the end, as a trace has at most 200 million accesses", line.text)
            );
        } else if let Some(columns) = &mut columns {
            rows.push(line.row(columns)?);
        } else {
            let found = SEPARATORS.into_iter().find_map(|separator| line.columns(separator));
            columns =
                Some(found.ok_or_else(|| line.expected("the header node,op,block", line.text))?);
        }
    }
    Ok(rows)
}

/// What the header says of the lines that follow.
struct Columns {
    splitter: Splitter,
    count: usize,
    /// The place of each of [`HEADER`].
    places: [usize; 3],
}

/// Takes one line at a time, so that errors have the right line and a stray quote swallows no other.
struct Splitter {
    reader: csv_core::Reader,
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Splitter {
    fn new(separator: char) -> Self {
        let reader = ReaderBuilder::new()
            .delimiter(separator as u8)
            .terminator(Terminator::Any(b'\n'))
            .build();
        Self { reader, bytes: Vec::new(), ends: vec![0; MAX_LINE_BYTES + 1] }
    }

    /// A line whose last quote is not closed has none.
    fn fields(&mut self, line: &str) -> impl Iterator<Item = &str> {
        let Self { reader, bytes, ends } = self;
        bytes.resize(line.len() + 1, 0);
        let (_, _, length, count) = reader.read_record(line.as_bytes(), bytes, ends);
        let (_, _, _, last) = reader.read_record(b"\n", &mut bytes[length..], &mut ends[count..]);
        let (bytes, mut start) = (&bytes[..], 0);
        ends[..last * (count + 1)].iter().map(move |&end| {
            let field = &bytes[std::mem::replace(&mut start, end)..end];
            let field = str::from_utf8(field).expect("it was split at ASCII").trim();
            // Quotes after a space are not CSV's, but people type them.
            field.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(field).trim()
        })
    }
}

struct Line<'a> {
    number: u64,
    text: &'a str,
}

impl Line<'_> {
    /// As a spreadsheet saves an empty row, too.
    fn is_blank(&self) -> bool {
        self.text.chars().all(|c| c.is_whitespace() || c == '"' || SEPARATORS.contains(&c))
    }

    /// `None` unless it is a header that names each column once.
    fn columns(&self, separator: char) -> Option<Columns> {
        let mut splitter = Splitter::new(separator);
        let names = Vec::from_iter(splitter.fields(self.text).map(str::to_ascii_lowercase));
        let place = |name| {
            let first = names.iter().position(|it| it == name);
            first.filter(|_| first == names.iter().rposition(|it| it == name))
        };
        let [node, op, block] = HEADER.map(place);
        Some(Columns { splitter, count: names.len(), places: [node?, op?, block?] })
    }

    fn row(&self, columns: &mut Columns) -> Result<Row, TraceError> {
        let (mut wanted, mut count) = ([""; 3], 0);
        for field in columns.splitter.fields(self.text) {
            if let Some(index) = columns.places.iter().position(|&place| place == count) {
                wanted[index] = field;
            }
            count += 1;
        }
        if count != columns.count {
            return Err(self.expected("as many fields as the header has", self.text));
        }
        let [node, op, block] = wanted;
        let node = node.parse().map_err(|_| self.expected("a node number such as 0", node))?;
        let op = match op {
            "R" | "r" => Op::Read,
            "W" | "w" => Op::Write,
            "S" | "s" => Op::Scan,
            _ => return Err(self.expected("the op R, W or S", op)),
        };
        match block.parse() {
            Ok(block) if block < BlockAddr::MAX_BLOCKS => Ok(Row { node, op, block }),
            _ => Err(self.expected("a block number in plain digits, below 2^40", block)),
        }
    }

    fn expected(&self, expected: &'static str, found: &str) -> TraceError {
        let found = found.chars().take(60).collect();
        TraceError::Malformed { line: self.number, expected, found }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &str = "node,op,block\n7,R,900\n2,W,5\n7,S,5\n";
    const PACKED: &[u8] = include_bytes!("../samples/small.csv.xz");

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
        for line in bad {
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
