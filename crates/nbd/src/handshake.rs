//! NBD's fixed newstyle handshake, in which a client picks an export.

use std::io::{self, Read, Write};

use onecopy_wire::BLOCK_SIZE;

use crate::message::{ALLOCATION_ID, Extensions, MAX_PAYLOAD};

const GREETING: &[u8] = b"NBDMAGIC";
const OPTION_MAGIC: &[u8; 8] = b"IHAVEOPT";
const REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;

const FIXED_NEWSTYLE: u16 = 1;
const NO_ZEROES: u16 = 1 << 1;
/// Has flags, flush, FUA, trim, write-zeroes, multi-conn and fast zeros.
const TRANSMISSION_FLAGS: u16 = 1 | 1 << 2 | 1 << 3 | 1 << 5 | 1 << 6 | 1 << 8 | 1 << 11;
const READ_ONLY: u16 = 1 << 1;

const EXPORT_NAME: u32 = 1;
const ABORT: u32 = 2;
const LIST: u32 = 3;
const INFO: u32 = 6;
const GO: u32 = 7;
const STRUCTURED_REPLY: u32 = 8;
const LIST_CONTEXTS: u32 = 9;
const SET_CONTEXTS: u32 = 10;

const ACK: u32 = 1;
const SERVER: u32 = 2;
const INFORMATION: u32 = 3;
const CONTEXT: u32 = 4;
const UNSUPPORTED: u32 = 1 << 31 | 1;
const INVALID: u32 = 1 << 31 | 3;
const UNKNOWN: u32 = 1 << 31 | 6;
const TOO_BIG: u32 = 1 << 31 | 9;

const INFO_EXPORT: u16 = 0;
const INFO_NAME: u16 = 1;
const INFO_BLOCK_SIZE: u16 = 3;

/// The one context of block status.
const ALLOCATION: &[u8] = b"base:allocation";

/// Room for the longest name that NBD allows, and as much again.
const MAX_OPTION: u64 = 8192;
const MALFORMED: &str = "the option's lengths do not add up";

/// What the gateway offers.
pub struct Export<'a> {
    /// The volume's name.
    pub name: &'a str,
    /// In bytes.
    pub size: u64,
    /// The gateway's credential lets it only read.
    pub read_only: bool,
}

/// Returns what was agreed, if the client goes on to send requests.
pub fn negotiate(
    mut stream: impl Read + Write,
    export: &Export<'_>,
) -> io::Result<Option<Extensions>> {
    let mut agreed = Extensions::default();
    let offered = FIXED_NEWSTYLE | NO_ZEROES;
    stream.write_all(&[GREETING, OPTION_MAGIC, &offered.to_be_bytes()].concat())?;
    let flags = u32::from_be_bytes(take(&mut stream)?);
    if flags & !u32::from(offered) != 0 {
        return Err(io::Error::other("the client does not speak NBD's fixed newstyle handshake"));
    }
    loop {
        let (option, data) = read_option(&mut stream)?;
        if option == EXPORT_NAME {
            // This option has no way to say no, but to hang up.
            export.find(&data.unwrap_or_else(|| b"...".into())).map_err(io::Error::other)?;
            let zeroes = if flags & u32::from(NO_ZEROES) == 0 { &[0; 124][..] } else { &[] };
            stream.write_all(&[&export.size_and_flags(), zeroes].concat())?;
            return Ok(Some(agreed));
        }
        let replies = match data {
            Some(data) => export.answer(option, &data, &mut agreed),
            None => vec![(TOO_BIG, format!("an option is at most {MAX_OPTION} bytes").into())],
        };
        for (kind, body) in &replies {
            let header = [option, *kind, body.len() as u32].map(u32::to_be_bytes);
            stream
                .write_all(&[&REPLY_MAGIC.to_be_bytes(), header.as_flattened(), body].concat())?;
        }
        if matches!((option, replies.last()), (GO | ABORT, Some((ACK, _)))) {
            return Ok((option == GO).then_some(agreed));
        }
    }
}

/// The option and its data, unless there was too much to keep.
fn read_option(stream: &mut impl Read) -> io::Result<(u32, Option<Vec<u8>>)> {
    if take(stream)? != *OPTION_MAGIC {
        return Err(io::Error::other("the client sent something other than an NBD option"));
    }
    let option = u32::from_be_bytes(take(stream)?);
    let length = u64::from(u32::from_be_bytes(take(stream)?));
    if length > MAX_OPTION {
        io::copy(&mut stream.take(length), &mut io::sink())?;
        return Ok((option, None));
    }
    let mut data = vec![0; length as usize];
    stream.read_exact(&mut data)?;
    Ok((option, Some(data)))
}

fn take<const N: usize>(stream: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

impl Export<'_> {
    /// The kind and body of each reply to an option.
    fn answer(&self, option: u32, data: &[u8], agreed: &mut Extensions) -> Vec<(u32, Vec<u8>)> {
        let name = self.name.as_bytes();
        let ack = (ACK, Vec::new());
        match option {
            ABORT => vec![ack],
            LIST if data.is_empty() => {
                vec![(SERVER, [&(name.len() as u32).to_be_bytes(), name].concat()), ack]
            }
            LIST => vec![(INVALID, b"a list request has no data".into())],
            INFO | GO => match requested_name(data).map(|name| self.find(name)) {
                None => vec![(INVALID, MALFORMED.into())],
                Some(Err(problem)) => vec![(UNKNOWN, problem.into())],
                Some(Ok(())) => self.information().into_iter().chain([ack]).collect(),
            },
            STRUCTURED_REPLY if data.is_empty() => {
                agreed.structured_replies = true;
                vec![ack]
            }
            STRUCTURED_REPLY => vec![(INVALID, b"this option has no data".into())],
            LIST_CONTEXTS | SET_CONTEXTS => {
                let matched = self.matches_allocation(option, data, *agreed);
                if option == SET_CONTEXTS {
                    agreed.block_status = matched == Ok(true);
                }
                let id = if option == SET_CONTEXTS { ALLOCATION_ID } else { 0 };
                match matched {
                    Ok(true) => vec![(CONTEXT, [&id.to_be_bytes(), ALLOCATION].concat()), ack],
                    Ok(false) => vec![ack],
                    Err((kind, problem)) => vec![(kind, problem.into())],
                }
            }
            _ => vec![(UNSUPPORTED, Vec::new())],
        }
    }

    fn matches_allocation(
        &self,
        option: u32,
        data: &[u8],
        agreed: Extensions,
    ) -> Result<bool, (u32, String)> {
        if !agreed.structured_replies {
            return Err((INVALID, "ask for structured replies first".into()));
        }
        let (name, queries) = requested_contexts(data).ok_or((INVALID, MALFORMED.into()))?;
        self.find(name).map_err(|problem| (UNKNOWN, problem))?;
        let lists_all = queries.is_empty() || queries.contains(&&b"base:"[..]);
        Ok(queries.contains(&ALLOCATION) || option == LIST_CONTEXTS && lists_all)
    }

    /// The empty name is the default export.
    fn find(&self, name: &[u8]) -> Result<(), String> {
        if name.is_empty() || name == self.name.as_bytes() {
            return Ok(());
        }
        Err(format!("no such export; this gateway serves the volume {:?}", self.name))
    }

    fn information(&self) -> [(u32, Vec<u8>); 3] {
        let sizes = [1, BLOCK_SIZE as u32, MAX_PAYLOAD].map(u32::to_be_bytes);
        [
            (INFO_EXPORT, &self.size_and_flags()[..]),
            (INFO_NAME, self.name.as_bytes()),
            (INFO_BLOCK_SIZE, sizes.as_flattened()),
        ]
        .map(|(kind, body)| (INFORMATION, [&kind.to_be_bytes(), body].concat()))
    }

    fn size_and_flags(&self) -> Vec<u8> {
        let flags = TRANSMISSION_FLAGS | if self.read_only { READ_ONLY } else { 0 };
        [&self.size.to_be_bytes()[..], &flags.to_be_bytes()].concat()
    }
}

/// The name in an info or go option. The list of wishes after it is checked, but all is sent anyway.
fn requested_name(data: &[u8]) -> Option<&[u8]> {
    let (name, rest) = split_string(data)?;
    let (count, wishes) = rest.split_first_chunk()?;
    (wishes.len() == 2 * usize::from(u16::from_be_bytes(*count))).then_some(name)
}

/// The export's name and the queries, in an option on contexts.
fn requested_contexts(data: &[u8]) -> Option<(&[u8], Vec<&[u8]>)> {
    let (name, rest) = split_string(data)?;
    let (count, mut rest) = rest.split_first_chunk()?;
    let mut queries = Vec::new();
    for _ in 0..u32::from_be_bytes(*count) {
        let (query, after) = split_string(rest)?;
        queries.push(query);
        rest = after;
    }
    rest.is_empty().then_some((name, queries))
}

/// A string that follows its length, and the rest.
fn split_string(data: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = data.split_first_chunk()?;
    rest.split_at_checked(u32::from_be_bytes(*length) as usize)
}
