//! The text of `identity.toml`. Its first line has the CRC-32C of the rest.

use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ClusterId, crc32c};
use serde::{Deserialize, Serialize};

use crate::Role;
use crate::units::cluster_id_text;

/// What `identity.toml` says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    #[serde(with = "cluster_id_text")]
    pub(crate) cluster: ClusterId,
    /// The id of the history of the directory's data, once it has had a map.
    #[serde(default, with = "id_text", skip_serializing_if = "Option::is_none")]
    pub history: Option<u64>,
    /// The id of the last epoch that a server ran in.
    #[serde(default, with = "id_text", skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u64>,
    /// A server's last starts here, oldest first. Its block store is labelled with one of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub starts: Vec<i64>,
    /// The version that the directory's files may be in. It rises before any takes a new format.
    #[serde(default, skip_serializing_if = "ClusterVersion::is_first")]
    pub version: ClusterVersion,
    pub(crate) role: Role,
}

impl Identity {
    pub(crate) fn new(cluster: ClusterId, role: Role) -> Self {
        let version = ClusterVersion::FIRST;
        Self { cluster, history: None, epoch: None, starts: Vec::new(), version, role }
    }

    pub(crate) fn encode(&self) -> String {
        let fields = toml::to_string(self).expect("it has a TOML form");
        checksum_line(fields.as_bytes()) + &fields
    }

    /// The version that a whole text names, whatever else a later release has put there.
    pub(crate) fn version_in(text: &[u8]) -> Option<ClusterVersion> {
        let mut fields: toml::Table = toml::from_slice(checked_fields(text)?).ok()?;
        fields.remove("version")?.try_into().ok()
    }

    /// The error says how the text is damaged.
    pub(crate) fn decode(text: &[u8]) -> Result<Self, String> {
        if let Some(fields) = checked_fields(text) {
            return toml::from_slice(fields).map_err(|error| error.message().to_owned());
        }
        // Release 0.2.0 wrote no checksum, and only the cluster and the role.
        let old =
            toml::from_slice(text).ok().filter(|it: &Self| *it == Self::new(it.cluster, it.role));
        old.ok_or_else(|| "it fails its checksum".to_owned())
    }
}

fn checked_fields(text: &[u8]) -> Option<&[u8]> {
    let first_line = text.split_inclusive(|&byte| byte == b'\n').next()?;
    let fields = &text[first_line.len()..];
    (first_line == checksum_line(fields).as_bytes()).then_some(fields)
}

fn checksum_line(fields: &[u8]) -> String {
    format!("checksum = \"{:08x}\"\n", crc32c(fields))
}

/// TOML's integers have 63 bits, so these ids are written as a cluster's is.
mod id_text {
    use serde::{Deserializer, Serializer};

    use super::{ClusterId, cluster_id_text};

    pub fn serialize<S: Serializer>(id: &Option<u64>, out: S) -> Result<S::Ok, S::Error> {
        cluster_id_text::serialize(&ClusterId(id.unwrap_or_default()), out)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(text: D) -> Result<Option<u64>, D::Error> {
        cluster_id_text::deserialize(text).map(|id| Some(id.0))
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::ServerId;

    use super::*;

    #[test]
    fn no_flipped_bit_and_no_cut_passes_for_another_identity() {
        let bare = Identity::new(ClusterId(0x1234_5678_9abc_def0), Role::Server(ServerId(3)));
        let full = Identity {
            history: Some(7),
            epoch: Some(9),
            starts: vec![-5, 6],
            version: ClusterVersion(6),
            ..bare.clone()
        };
        for identity in [bare, full] {
            let text = identity.encode().into_bytes();
            assert_eq!(Identity::decode(&text), Ok(identity.clone()));
            for bit in 0..text.len() * 8 {
                let mut flipped = text.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                for damaged in [&flipped[..], &text[..bit / 8]] {
                    assert!(
                        Identity::decode(damaged).ok().is_none_or(|it| it == identity),
                        "{bit}"
                    );
                }
            }
        }
    }
}
