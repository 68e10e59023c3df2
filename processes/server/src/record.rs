//! A value in one of a server's small files: a CRC-32C, and the frame that it covers.

use onecopy_wire::{crc32c, frame};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT: u32 = 1;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_as(FORMAT, value)
}

/// The same, in a later format of its file.
pub fn encode_as(format: u32, value: &impl Serialize) -> Vec<u8> {
    let framed = frame::framed(&(format, value));
    [&crc32c(&framed).to_le_bytes()[..], &framed].concat()
}

/// The record at the start of `bytes`, if it is whole.
pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    parse_as(FORMAT, bytes)
}

/// The same, if it has that format.
pub fn parse_as<T: DeserializeOwned>(wanted: u32, bytes: &[u8]) -> Option<T> {
    let (sum, framed) = bytes.split_first_chunk()?;
    let body = frame::body(framed, framed.len()).ok()??;
    if crc32c(&framed[..frame::PREFIX + body.len()]) != u32::from_le_bytes(*sum) {
        return None;
    }
    let (format, value): (u32, T) = frame::decode(body).ok()?;
    (format == wanted).then_some(value)
}
