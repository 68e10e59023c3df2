//! Sizes and times as people type them, in flags and in the cluster file.

use std::time::Duration;

use bytesize::ByteSize;
use onecopy_wire::map::Share;

/// Text that is no size or time.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum UnitError {
    #[error("'{0}' is no size; write it like 512KiB, 64MiB or 1.5GB")]
    Size(String),
    #[error("'{0}' is no time; write it like 250us, 1.5ms, 10s or 2m")]
    Time(String),
    #[error("'{0}' is neither a size like 64MiB nor a share from 0% to 100%")]
    Amount(String),
}

/// A size, or a share of some other size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Amount {
    Bytes(u64),
    Share(Share),
}

impl Amount {
    /// How much it is of `whole` bytes, up to all.
    pub fn share_of(self, whole: u64) -> Share {
        match self {
            Self::Bytes(bytes) => Share::nearest(bytes as f64 / whole.max(1) as f64),
            Self::Share(share) => share,
        }
    }
}

/// Reads a size with its unit, or a percentage. A bare number could be meant as either.
pub fn parse_amount(text: &str) -> Result<Amount, UnitError> {
    let amount = match text.trim().strip_suffix('%') {
        Some(digits) => (digits.trim().parse().ok())
            .filter(|percent: &f64| (0.0..=100.0).contains(percent))
            .map(|percent| Amount::Share(Share::nearest(percent / 100.0))),
        None if text.trim().parse().is_ok_and(|number: f64| number != 0.0) => None,
        None => parse_size(text).ok().map(Amount::Bytes),
    };
    amount.ok_or_else(|| UnitError::Amount(text.to_owned()))
}

/// Reads a size in bytes. `GB` and `G` are decimal and `GiB` is binary, in any letter case.
pub fn parse_size(text: &str) -> Result<u64, UnitError> {
    match text.trim().parse::<ByteSize>() {
        // The parser saturates instead of reporting an overflow.
        Ok(size) if size.as_u64() < u64::MAX => Ok(size.as_u64()),
        _ => Err(UnitError::Size(text.to_owned())),
    }
}

/// Reads a time, in any letter case. Every time but `0` needs a unit.
pub fn parse_time(text: &str) -> Result<Duration, UnitError> {
    humantime::parse_duration(&text.trim().to_ascii_lowercase())
        .map_err(|_| UnitError::Time(text.to_owned()))
}

/// Writes a size exactly, in the largest unit that divides it.
pub fn format_size(bytes: u64) -> String {
    use bytesize::{GB, GIB, KB, KIB, MB, MIB, TB, TIB};
    let binary = [(TIB, "TiB"), (GIB, "GiB"), (MIB, "MiB"), (KIB, "KiB")];
    let decimal = [(TB, "TB"), (GB, "GB"), (MB, "MB"), (KB, "KB")];
    let whole = |(unit, _): &(u64, &str)| bytes > 0 && bytes.is_multiple_of(*unit);
    let (unit, name) = binary.into_iter().chain(decimal).filter(whole).max().unwrap_or((1, "B"));
    format!("{}{name}", bytes / unit)
}

/// Makes a serde adapter for a value that is written as a string.
macro_rules! as_text {
    ($name:ident: $type:ty, $parse:expr, $format:expr) => {
        pub(crate) mod $name {
            use serde::{Deserialize, Deserializer, Serializer, de};

            pub fn serialize<S: Serializer>(value: &$type, out: S) -> Result<S::Ok, S::Error> {
                out.serialize_str(&$format(*value))
            }

            pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<$type, D::Error> {
                let text = match toml::Value::deserialize(input)? {
                    toml::Value::String(text) => text,
                    unquoted => unquoted.to_string(),
                };
                $parse(&text).map_err(de::Error::custom)
            }
        }
    };
}

as_text!(size_text: u64, super::parse_size, super::format_size);
as_text!(own_size_text: Option<u64>, |text| super::parse_size(text).map(Some), |size: Option<u64>| {
    super::format_size(size.expect("a missing size is skipped"))
});
as_text!(time_text: std::time::Duration, super::parse_time, |time| {
    humantime::format_duration(time).to_string()
});
as_text!(cluster_id_text: onecopy_wire::ClusterId, super::parse_cluster_id, |id| format!("{id}"));

fn parse_cluster_id(text: &str) -> Result<onecopy_wire::ClusterId, String> {
    u64::from_str_radix(text.trim(), 16)
        .map(onecopy_wire::ClusterId)
        .map_err(|_| format!("'{text}' is no cluster id; it is up to 16 hexadecimal digits"))
}
