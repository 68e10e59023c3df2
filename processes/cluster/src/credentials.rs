//! Where a cluster file's credentials are.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

#[cfg(feature = "authority")]
use onecopy_auth::{Authority, Succession};
use onecopy_auth::{Credential, CredentialError, Holder, TokenDigest};

use onecopy_os::durable;
use onecopy_wire::Serial;

use crate::{ClusterFile, Role};

/// The usual directory of credentials, beside the cluster file.
pub const CREDENTIALS_DIR: &str = "credentials";
/// Names the credential of a tool or a database node.
const CREDENTIAL_VAR: &str = "ONECOPY_CREDENTIAL";
/// Among the credentials, the serials that are known to be revoked, one to a line.
const REVOKED_FILE: &str = "revoked.txt";

impl From<Role> for Holder {
    fn from(role: Role) -> Self {
        match role {
            Role::Server(id) => Self::Server(id),
            Role::Coordinator(id) => Self::Coordinator(id),
        }
    }
}

impl ClusterFile {
    /// Makes the directory of credentials, which must not exist, with a new authority and a
    /// credential for each process and for an administrator.
    #[cfg(feature = "authority")]
    pub fn create_credentials(&self) -> Result<(), CredentialError> {
        let holders = self.roles().map(Holder::from).chain([Holder::first_admin()]);
        Authority::create_with(&self.credentials, self.id, holders).map(drop)
    }

    /// Makes a token for `/metrics` among the credentials, in place of the last. Returns its file,
    /// and what to list in [`Self::metrics_tokens`].
    pub fn issue_metrics_token(&self) -> Result<(PathBuf, TokenDigest), CredentialError> {
        let path = self.credentials.join("metrics.token");
        TokenDigest::issue(&path).map(|digest| (path, digest))
    }

    /// The authority, on the machine that has its key.
    #[cfg(feature = "authority")]
    pub fn authority(&self) -> Result<Authority, CredentialError> {
        Authority::open(&self.credentials, self.id)
    }

    /// The change of that authority.
    #[cfg(feature = "authority")]
    pub fn succession(&self) -> Result<Succession, CredentialError> {
        self.authority().map(Succession)
    }

    /// The credential of a server or a coordinator.
    pub fn credential_of(&self, role: Role) -> Result<Credential, CredentialError> {
        let wanted = Holder::from(role);
        let path = self.credentials.join(wanted.file_name());
        let credential = self.load_credential(&path)?;
        match credential.holder() {
            found if found == wanted => Ok(credential),
            found => Err(CredentialError::OtherHolder { path, found, wanted: wanted.to_string() }),
        }
    }

    /// The credential of a tool or a database node: the one that the file or `ONECOPY_CREDENTIAL`
    /// names, or else the first administrator's. If both name one, it must be the same.
    pub fn client_credential(&self) -> Result<Credential, CredentialError> {
        let from_env = env::var_os(CREDENTIAL_VAR).filter(|it| !it.is_empty()).map(PathBuf::from);
        let named = self.credential.as_ref().map(|name| self.credentials.join(name));
        let real = |path: &PathBuf| path.canonicalize().unwrap_or_else(|_| path.clone());
        let path = match (named, from_env) {
            (Some(in_file), Some(in_variable)) if real(&in_file) != real(&in_variable) => {
                return Err(CredentialError::TwoNamed { in_file, in_variable });
            }
            (Some(path), _) | (None, Some(path)) => path,
            (None, None) => self.credentials.join(Holder::first_admin().file_name()),
        };
        let credential = self.load_credential(&path)?;
        match credential.holder() {
            holder if !holder.is_member() => Ok(credential),
            found => {
                let wanted = "an administrator or a database node".into();
                Err(CredentialError::OtherHolder { path, found, wanted })
            }
        }
    }

    /// Lists `revoked` among the credentials, so that the processes that start with this directory
    /// refuse them before any coordinator has answered.
    pub fn list_revocations(&self, revoked: &BTreeSet<Serial>) -> io::Result<()> {
        let lock = fs::File::open(&self.credentials)?;
        lock.lock()?;
        let all = self.listed_revocations();
        let text = String::from_iter(all.union(revoked).map(|serial| format!("{serial}\n")));
        durable::replace(&self.credentials.join(REVOKED_FILE), text.as_bytes(), 0o644)
    }

    /// The list only adds to what the coordinators say, so it may be missing or damaged.
    pub fn listed_revocations(&self) -> BTreeSet<Serial> {
        let text = fs::read(self.credentials.join(REVOKED_FILE)).unwrap_or_default();
        let text = String::from_utf8_lossy(&text);
        let words = text.split(|c: char| !c.is_ascii_hexdigit());
        words.filter_map(|word| u64::from_str_radix(word, 16).ok().map(Serial)).collect()
    }

    fn load_credential(&self, path: &Path) -> Result<Credential, CredentialError> {
        let credential = Credential::load(path, self.id, self.encryption)?;
        credential.note_revoked(&self.revoked);
        credential.note_listed(&self.listed_revocations());
        Ok(credential)
    }
}
