//! Sizes and times as people type them, in flags and in the cluster file.

use std::time::Duration;

use bytesize::ByteSize;

/// Text that is no size or time.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum UnitError {
    #[error("'{0}' is no size; write it like 512KiB, 64MiB or 1.5GB")]
    Size(String),
    #[error("'{0}' is no time; write it like 250us, 1.5ms, 10s or 2m")]
    Time(String),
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
as_text!(time_text: std::time::Duration, super::parse_time, |time| {
    humantime::format_duration(time).to_string()
});
as_text!(cluster_id_text: onecopy_wire::ClusterId, super::parse_cluster_id, |id| format!("{id}"));

fn parse_cluster_id(text: &str) -> Result<onecopy_wire::ClusterId, String> {
    u64::from_str_radix(text.trim(), 16)
        .map(onecopy_wire::ClusterId)
        .map_err(|_| format!("'{text}' is no cluster id; it is up to 16 hexadecimal digits"))
}
