//! The one file that holds a coordinator's vote, snapshot and log.
//!
//! ```text
//! file   = "onecopyC" format:u32 crc32c(both):u32 record* zero*
//! record = length:u32 postcard[length] crc32c(length, postcard):u32
//! ```
//!
//! The first record is an [`Image`], and the rest are edits to it. Each snapshot replaces the
//! file, which bounds it. Any run of whole records from the start is a state that the coordinator
//! once had, so a torn or corrupt record only makes the disk old, which recovery allows for.

mod loading;
mod saving;
pub mod stored;
#[cfg(test)]
mod tests;
mod writer;

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use onecopy_wire::crc32c;
use onecopy_wire::frame::{self, PREFIX};
use serde::Serialize;
use serde::de::DeserializeOwned;

#[cfg(test)]
pub use self::writer::QUEUE;
pub use self::writer::{Change, Done, as_io_error, start_writer, until_there_is_room};
use crate::Error;
use crate::image::{Edit, Image};
use crate::migrate::{self, Format};

pub const NAME: &str = "map.log";
const MAGIC: &[u8; 8] = b"onecopyC";
const FORMAT: u32 = 4;
pub const HEADER: usize = 16;
/// Format 1's has no checksum.
const OLD_HEADER: usize = 12;

/// What a directory holds.
pub enum Found {
    Nothing,
    /// A file, but not even its snapshot can be read.
    Damaged,
    Image(Box<Image>),
}

pub fn read(path: &Path) -> Result<Found, Error> {
    match fs::read(path) {
        Ok(bytes) => parse(&bytes, path),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Found::Nothing),
        Err(cause) => Err(Error::Disk { path: path.into(), cause }),
    }
}

/// Why a file that is whole is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Unreadable {
    #[error("has format {0}, which this release cannot read; run the one that wrote it")]
    Format(u32),
    #[error("has a record that this release cannot read; run the one that wrote it")]
    UnknownRecord,
    #[error(
        "was written by a build between two releases, and could replay to another map than its \
         servers saw; run that build, export its volumes, and import them into a new cluster"
    )]
    Unreleased,
}

/// Only a header that passes its checksum names another release. Under any other, the records'
/// own checksums decide, unless the map depends on a format that the header no longer tells.
pub fn parse(bytes: &[u8], path: &Path) -> Result<Found, Error> {
    let refuse = |why| Error::Log { path: path.into(), why };
    let Some((start, rest)) = bytes.split_first_chunk() else { return Ok(Found::Damaged) };
    let found = format_in(start);
    if !(Format::Two as u32..=FORMAT).contains(&found) && *start == header(found) {
        return Err(refuse(Unreadable::Format(found)));
    }
    let (image, torn) = if let Some(records) = Records::split(rest) {
        (decode(start, &records), records.torn)
    } else if let Some(records) = Records::split(&bytes[OLD_HEADER..]) {
        (migrate::read(&records, Format::One).map(Some), records.torn)
    } else {
        return Ok(Found::Damaged);
    };
    let Some(image) = image.map_err(refuse)? else { return Ok(Found::Damaged) };
    if torn.iter().any(|&byte| byte != 0) {
        tracing::warn!("ignoring {} torn or corrupt bytes at the end of {path:?}", torn.len());
    }
    Ok(Found::Image(image.into()))
}

/// `None` if the header `start` is too damaged to tell what the records mean.
fn decode(start: &[u8; HEADER], records: &Records<'_>) -> Result<Option<Image>, Unreadable> {
    if records.first.starts_with(&header(FORMAT)) {
        let mut image = Image::from(records.first::<stored::Image>()?);
        records.rest::<stored::Edit>()?.into_iter().for_each(|edit| image.edit(edit.into()));
        return Ok(Some(image));
    }
    // Where one half of the header is damaged, the other tells the format.
    let formats = || [Format::Two, Format::Three].into_iter();
    let by_checksum = formats().find(|&it| start[OLD_HEADER..] == header(it as u32)[OLD_HEADER..]);
    if let Some(format) = by_checksum.or(formats().find(|&it| it as u32 == format_in(start))) {
        return migrate::read(records, format).map(Some);
    }
    let as_two = migrate::read(records, Format::Two).ok().map(|it| encode(&it));
    let as_three = migrate::read(records, Format::Three).ok();
    Ok(as_three.filter(|image| as_two.is_none_or(|it| it == encode(image))))
}

pub fn header(format: u32) -> [u8; HEADER] {
    let mut bytes = [MAGIC, &format.to_le_bytes()[..]].concat();
    bytes.extend(crc32c(&bytes).to_le_bytes());
    bytes.try_into().expect("the three parts fill it")
}

fn format_in(header: &[u8; HEADER]) -> u32 {
    u32::from_le_bytes(header[MAGIC.len()..OLD_HEADER].try_into().expect("4 bytes"))
}

/// The bodies of a file's records, up to the first that fails its checksum.
pub struct Records<'a> {
    first: &'a [u8],
    rest: Vec<&'a [u8]>,
    /// What follows them.
    torn: &'a [u8],
}

impl<'a> Records<'a> {
    fn split(mut bytes: &'a [u8]) -> Option<Self> {
        let first = take_body(&mut bytes)?;
        let rest = std::iter::from_fn(|| take_body(&mut bytes)).collect();
        Some(Self { first, rest, torn: bytes })
    }

    pub fn first<T: DeserializeOwned>(&self) -> Result<T, Unreadable> {
        frame::decode(self.first).map_err(|_| Unreadable::UnknownRecord)
    }

    pub fn rest<T: DeserializeOwned>(&self) -> Result<Vec<T>, Unreadable> {
        let decoded = self.rest.iter().map(|body| frame::decode(body));
        decoded.collect::<Result<_, _>>().map_err(|_| Unreadable::UnknownRecord)
    }
}

pub fn take_record<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    frame::decode(take_body(bytes)?).ok()
}

/// That of a record which passes its checksum.
pub fn take_body<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let body = frame::body(bytes, usize::MAX).ok()??;
    let (framed, rest) = bytes.split_at(PREFIX + body.len());
    let (stored, rest) = rest.split_first_chunk()?;
    if u32::from_le_bytes(*stored) != crc32c(framed) {
        return None;
    }
    *bytes = rest;
    Some(body)
}

pub fn record(content: &impl Serialize) -> Vec<u8> {
    let mut bytes = frame::framed(content);
    bytes.extend(crc32c(&bytes).to_le_bytes());
    bytes
}

/// A whole file.
pub fn encode(image: &Image) -> Vec<u8> {
    [&header(FORMAT)[..], &record(&stored::Image::from(image))].concat()
}

/// A record to add to one.
pub fn encode_edit(edit: &Edit) -> Vec<u8> {
    record(&stored::Edit::from(edit))
}
