//! A field that a message has only from some version on.
//!
//! Serde passes a field no context, so the version of the frame at hand is the thread's.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::ClusterVersion;

thread_local! {
    /// Outside a connection's frame it is the first, so no new field can reach a hello or a file.
    static SPOKEN: Cell<ClusterVersion> = const { Cell::new(ClusterVersion::FIRST) };
}

/// A field that came with version `V`, at any depth of a message. On a connection that speaks an
/// earlier one it takes no byte, and arrives as its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Since<const V: u16, T>(pub T);

impl<const V: u16, T> Since<V, T> {
    /// Whether the message at hand has the field.
    pub(crate) fn is_written_to(&self, out: &impl Serializer) -> bool {
        out.is_human_readable() || SPOKEN.get().0 >= V
    }
}

impl<const V: u16, T: Serialize> Serialize for Since<V, T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match self.is_written_to(&out) {
            true => self.0.serialize(out),
            false => out.serialize_unit(),
        }
    }
}

impl<'a, const V: u16, T: Deserialize<'a> + Default> Deserialize<'a> for Since<V, T> {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() || SPOKEN.get().0 >= V {
            true => T::deserialize(from).map(Self),
            false => Ok(Self::default()),
        }
    }
}

#[inline]
pub(super) fn speaking<T>(version: ClusterVersion, code: impl FnOnce() -> T) -> T {
    let outer = SPOKEN.replace(version);
    let result = code();
    SPOKEN.set(outer);
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::{self, PREFIX, framed};

    type Entry = (u8, Since<7, u64>, Since<6, String>, u8);

    fn entries(seventh: u64, sixth: &str) -> Vec<Entry> {
        vec![(1, Since(seventh), Since(sixth.into()), 2); 2]
    }

    #[test]
    fn a_message_has_the_very_bytes_that_an_earlier_version_gave_it() {
        let sent = |version| speaking(ClusterVersion(version), || framed(&entries(9, "new")));
        assert_eq!(sent(5), framed(&vec![(1u8, 2u8); 2]));
        assert_eq!(sent(6), framed(&vec![(1u8, "new", 2u8); 2]));
        assert_eq!(sent(7), framed(&vec![(1u8, 9u64, "new", 2u8); 2]));
        assert_eq!(framed(&entries(9, "new")), sent(5), "a file or a hello");
        for (version, expected) in
            [(5, entries(0, "")), (6, entries(0, "new")), (7, entries(9, "new"))]
        {
            let read = || frame::decode::<Vec<Entry>>(&sent(version)[PREFIX..]).unwrap();
            assert_eq!(speaking(ClusterVersion(version), read), expected);
        }
    }
}
