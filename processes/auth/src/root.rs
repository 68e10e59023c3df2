//! Tells one authority from another. A cluster's all have the same name.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use onecopy_wire::Serial;

use crate::pass::parse_certificate;

/// An authority's public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Root([u8; 32]);

impl Root {
    /// From the authority's own certificate.
    pub fn of(certificate: &[u8]) -> Option<Self> {
        let parsed = parse_certificate(certificate)?;
        parsed.public_key().subject_public_key.data[..].try_into().ok().map(Self)
    }

    /// What it is retired by, in the list of revoked credentials.
    pub fn serial(self) -> Serial {
        Serial(u64::from_be_bytes(*self.0.first_chunk().expect("it has 32 bytes")))
    }

    pub fn has_signed(self, certificate: &[u8]) -> bool {
        parse_certificate(certificate).is_some_and(|it| {
            let key = UnparsedPublicKey::new(&ED25519, self.0);
            key.verify(it.tbs_certificate.as_ref(), &it.signature_value.data).is_ok()
        })
    }
}
