//! The one number that names every message and stored format, and which of them a build knows.
//!
//! A connection speaks the newest version that both its ends know. The map holds the cluster's
//! version, which rises only when an operator finalizes an upgrade. Until then nothing is stored or
//! relied on that the previous release lacks. CONTRIBUTING.md has the steps for a new version.

mod since;

use std::fmt;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

pub use self::since::Since;
use crate::ServerId;
use crate::frame::{self, FrameError};

/// A set of messages and stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// That of 0.4.0. Hellos and greetings stay in it for good, and data that names none has it.
    pub const FIRST: Self = Self(5);
    /// The oldest that this build speaks, and runs a cluster in.
    pub const OLDEST: Self = Self(5);
    /// The newest, which a new cluster starts in.
    pub const NEWEST: Self = Self(8);

    /// The oldest that a database or a tool may speak to a cluster in this version. It rises only
    /// with a version that cannot keep the promises beside an older library.
    pub const fn oldest_client(self) -> Self {
        Self::FIRST
    }

    /// Whether it is [`Self::FIRST`].
    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }

    /// [`frame::encode`], for a connection that speaks this version.
    #[inline]
    pub fn encode(self, message: &impl Serialize, out: &mut Vec<u8>) {
        since::speaking(self, || frame::encode(message, out));
    }

    /// [`frame::decode`], for a connection that speaks this version.
    #[inline]
    pub fn decode<'a, M: Deserialize<'a>>(self, body: &'a [u8]) -> Result<M, FrameError> {
        since::speaking(self, || frame::decode(body))
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a program says of itself in a hello, and in the welcome that answers one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    /// The newest version that it speaks. Releases before 0.4.0 have their only one in this place.
    pub newest: ClusterVersion,
    /// The oldest.
    pub oldest: ClusterVersion,
    /// The [`ClusterVersion::oldest_client`] of its newest, which older builds cannot know.
    pub oldest_client: ClusterVersion,
    /// Its release's three numbers, for display only.
    pub release: [u16; 3],
}

/// Why a build cannot take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// The cluster needs this version, which is beyond the build.
    #[error(
        "the cluster has been finalized and needs version {1}, so {0} is too old; \
         install the release that the cluster runs"
    )]
    TooOld(Build, ClusterVersion),
    /// The cluster is in this version, which the build has left behind.
    #[error(
        "the cluster is still at version {1}, so {0} is too new; \
         run the release before it, and then `onecopy upgrade finalize`"
    )]
    TooNew(Build, ClusterVersion),
    /// The other end, with this newest version, shares none with the build.
    #[error(
        "one end speaks version {1}, and the other is {0}; \
         upgrade the older of the two, one release at a time"
    )]
    Apart(Build, ClusterVersion),
}

impl Build {
    /// This one.
    pub const THIS: Self = Self {
        newest: ClusterVersion::NEWEST,
        oldest: ClusterVersion::OLDEST,
        oldest_client: ClusterVersion::NEWEST.oldest_client(),
        release: [
            number(env!("CARGO_PKG_VERSION_MAJOR")),
            number(env!("CARGO_PKG_VERSION_MINOR")),
            number(env!("CARGO_PKG_VERSION_PATCH")),
        ],
    };

    /// The version in which it talks to `other`.
    pub fn agree_with(self, other: Self) -> Result<ClusterVersion, Mismatch> {
        let newest = self.newest.min(other.newest);
        let is_shared = newest >= self.oldest.max(other.oldest);
        is_shared.then_some(newest).ok_or(Mismatch::Apart(self, other.newest))
    }

    /// Fails unless it knows `version`.
    pub fn check(self, version: ClusterVersion) -> Result<(), Mismatch> {
        match version {
            _ if version > self.newest => Err(Mismatch::TooOld(self, version)),
            _ if version < self.oldest => Err(Mismatch::TooNew(self, version)),
            _ => Ok(()),
        }
    }

    /// Such as `0.4.0`.
    pub fn release_name(self) -> String {
        self.release.map(|it| it.to_string()).join(".")
    }
}

const fn number(digits: &str) -> u16 {
    match u16::from_str_radix(digits, 10) {
        Ok(number) => number,
        Err(_) => panic!("a release's numbers are small"),
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (release, Self { oldest, newest, .. }) = (self.release_name(), self);
        match oldest == newest {
            true => write!(f, "onecopy {release} (version {newest})"),
            false => write!(f, "onecopy {release} (versions {oldest} to {newest})"),
        }
    }
}

/// A process, as an operator would look for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Party {
    /// A coordinator.
    Coordinator(u32),
    /// A storage server.
    Server(ServerId),
    /// A database or a tool, by the name of its credential and its host.
    Client(String, IpAddr),
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Coordinator(id) => write!(f, "coordinator {id}"),
            Self::Server(id) => write!(f, "server {id}"),
            // Another process has told us the name.
            Self::Client(name, host) => {
                write!(f, "{} on {host}", name.replace(char::is_control, "?"))
            }
        }
    }
}

/// Who is connected, and with what.
pub type Builds = std::collections::BTreeSet<(Party, Build)>;

#[cfg(test)]
mod tests {
    use super::*;

    fn build(oldest: u16, newest: u16) -> Build {
        Build { oldest: ClusterVersion(oldest), newest: ClusterVersion(newest), ..Build::THIS }
    }

    #[test]
    fn two_builds_speak_the_newest_version_that_both_know() {
        let agreed = |one: Build, other: Build| {
            assert_eq!(one.agree_with(other).ok(), other.agree_with(one).ok());
            one.agree_with(other).ok().map(|it| it.0)
        };
        assert_eq!(agreed(build(5, 5), build(5, 7)), Some(5));
        assert_eq!(agreed(build(5, 7), build(6, 8)), Some(7));
        assert_eq!(agreed(build(5, 6), build(7, 8)), None);
        assert_eq!(agreed(build(5, 8), build(7, 6)), None);
    }

    #[test]
    fn a_build_runs_only_in_its_own_versions() {
        let (own, [before, after]) = (build(6, 7), [5, 8].map(ClusterVersion));
        let refusals = [Mismatch::TooNew(own, before), Mismatch::TooOld(own, after)];
        let found = (5..=8).filter_map(|it| own.check(ClusterVersion(it)).err());
        assert_eq!(Vec::from_iter(found), refusals);
    }
}
