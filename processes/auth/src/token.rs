//! The token that Prometheus shows for `/metrics`. Hosts know only its digest, which is no secret.

use std::fmt;
use std::path::Path;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use crate::CredentialError;
use crate::credential::write_private;

/// The SHA-256 of a token, as `sha256sum` prints it for the token's file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct TokenDigest(String);

impl TokenDigest {
    /// Writes a new token to `path`.
    pub fn issue(path: &Path) -> Result<Self, CredentialError> {
        let token = hex(&onecopy_os::random::bytes::<24>());
        write_private(path, &token, None).map(|()| Self::of(token.as_bytes()))
    }

    /// The digest of a token that was shown.
    pub fn of(token: &[u8]) -> Self {
        Self(hex(digest(&SHA256, token).as_ref()))
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

impl TryFrom<String> for TokenDigest {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let text = text.trim().to_ascii_lowercase();
        let is_digest = text.len() == 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let rule = "expected the 64 digits that `onecopy credential issue metrics` prints";
        is_digest.then_some(Self(text)).ok_or(rule)
    }
}

impl fmt::Display for TokenDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
