//! Counts, lists and other processes' text, as people should read them.

use std::fmt::Display;

/// How many of a list are named, before the rest are only counted.
const NAMED: usize = 8;

/// Another process's words, with nothing in them that a terminal would obey.
pub(crate) fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}

/// Such as "1 shard" or "2 shards".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Such as "server 3" or "servers 1, 2 and 40 more". `None` if there are none.
pub fn name_some(noun: &str, names: impl IntoIterator<Item = impl Display>) -> Option<String> {
    let mut names = names.into_iter();
    let first = Vec::from_iter(names.by_ref().take(NAMED).map(|name| name.to_string()));
    match (first.len(), names.count()) {
        (0, _) => None,
        (1, _) => Some(format!("{noun} {}", first[0])),
        (_, 0) => Some(format!("{noun}s {}", first.join(", "))),
        (_, more) => Some(format!("{noun}s {} and {more} more", first.join(", "))),
    }
}
