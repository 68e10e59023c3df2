//! Turns a trace's text into rows, a line at a time.

use std::io::{BufRead, BufReader, Read};

use csv_core::{ReaderBuilder, Terminator};
use encoding_rs_io::DecodeReaderBytesBuilder;
use onecopy_wire::BlockAddr;

use super::TraceError;
use crate::access::Op;

const HEADER: [&str; 3] = ["node", "op", "block"];
const SEPARATORS: [char; 3] = [',', ';', '\t'];
/// What a spreadsheet saves for a cell whose formula has failed.
const ERROR_CELLS: [&str; 7] = ["#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!"];
const MAX_LINE_BYTES: usize = 1024;
/// A trace is held in memory, and this many accesses take up to 8 GB.
const MAX_ACCESSES: usize = 200_000_000;

pub struct Row {
    pub node: u64,
    pub op: Op,
    pub block: u64,
}

pub fn read_rows(bytes: impl Read) -> Result<Vec<Row>, TraceError> {
    let mut input = BufReader::new(DecodeReaderBytesBuilder::new().strip_bom(true).build(bytes));
    let (mut rows, mut buffer, mut columns) = (Vec::new(), Vec::new(), None);
    let mut separators = SEPARATORS.to_vec();
    for number in 1.. {
        buffer.clear();
        if input.by_ref().take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut buffer)? == 0 {
            break;
        }
        let text = String::from_utf8_lossy(&buffer);
        let line = Line { number, text: text.trim_end_matches(['\r', '\n']) };
        if buffer.len() == MAX_LINE_BYTES {
            return Err(line.expected("a short line that ends in LF or CRLF", line.text));
        } else if line.is_blank() || line.is_comment() {
            continue;
        } else if rows.len() == MAX_ACCESSES {
            return Err(
                line.expected("the end, as a trace has at most 200 million accesses", line.text)
            );
        } else if let Some(columns) = &mut columns {
            rows.push(line.row(columns)?);
        } else if let Some(separator) = line.named_separator() {
            separators = vec![separator];
        } else {
            let found = separators.iter().copied().find_map(|separator| line.columns(separator));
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

    /// A spreadsheet puts quotes around one that has its separator in it.
    fn is_comment(&self) -> bool {
        let text = self.text.trim_start().trim_start_matches('"');
        text.starts_with('#') && !ERROR_CELLS.iter().any(|it| text.starts_with(it))
    }

    /// As in Excel's first line `sep=;`.
    fn named_separator(&self) -> Option<char> {
        let (key, value) = self.text.trim_matches('"').split_once('=')?;
        value.parse().ok().filter(|it: &char| it.is_ascii() && key.eq_ignore_ascii_case("sep"))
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
