//! Issues a cluster's credentials.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use onecopy_wire::ClusterId;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, CustomExtension, DnType, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, date_time_ymd,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::credential::read_private;
use crate::pass::CLAIMS_OID;
use crate::{CredentialError, Holder, Pass, tls, write_whole};

const KEY_FILE: &str = "authority.key";
/// Every certificate that was issued, so that a replaced or lost one can still be revoked.
const REGISTER: &str = "issued.crt";

/// The key that signs a cluster's credentials, and the directory that they are written to.
pub struct Authority {
    dir: PathBuf,
    cluster: ClusterId,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    /// Makes the directory `dir`, which must not exist, with a new authority in it.
    pub fn create(dir: &Path, cluster: ClusterId) -> Result<Self, CredentialError> {
        DirBuilder::new().mode(0o700).create(dir).map_err(|cause| match cause.kind() {
            io::ErrorKind::AlreadyExists => CredentialError::Exists(dir.into()),
            _ => CredentialError::Write { path: dir.into(), cause },
        })?;
        write_private(&dir.join(KEY_FILE), &new_key().serialize_pem())?;
        Self::open(dir, cluster)
    }

    /// Opens the authority in `dir`.
    pub fn open(dir: &Path, cluster: ClusterId) -> Result<Self, CredentialError> {
        let path = dir.join(KEY_FILE);
        let text = read_private(&path).map_err(|error| match error {
            CredentialError::Missing(path) => CredentialError::NoAuthority(path),
            other => other,
        })?;
        let mut params = params(&format!("onecopy cluster {cluster}"), []);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let issuer = KeyPair::from_pem(&String::from_utf8_lossy(&text))
            .and_then(|key| CertifiedIssuer::self_signed(params, key))
            .map_err(|cause| CredentialError::Damaged { path, cause: cause.to_string() })?;
        Ok(Self { dir: dir.into(), cluster, issuer })
    }

    /// Writes a new credential to its usual file, in place of any that is there. That one stays
    /// valid until it is revoked.
    pub fn issue(
        &self,
        holder: Holder,
        valid_for: Option<Duration>,
    ) -> Result<(PathBuf, Pass), CredentialError> {
        let is_dialled = matches!(holder, Holder::Server(_) | Holder::Coordinator(_));
        let mut params = params(&holder.to_string(), is_dialled.then(|| tls::NAME.to_owned()));
        params.extended_key_usages = vec![ClientAuth];
        params.extended_key_usages.extend(is_dialled.then_some(ServerAuth));
        let pass = Pass::new(self.cluster, holder, valid_for);
        params.serial_number = Some(pass.serial.0.into());
        if let Some(expires) = pass.expires().filter(|&expires| expires < params.not_after) {
            params.not_after = expires.into();
        }
        let claims = postcard::to_stdvec(&pass).expect("it serializes into memory");
        params.custom_extensions.push(CustomExtension::from_oid_content(CLAIMS_OID, claims));

        let key = new_key();
        let certificate = params.signed_by(&key, &self.issuer).expect("the parameters are valid");
        self.register(&certificate.pem())?;
        let path = self.dir.join(pass.holder.file_name());
        write_private(&path, &(certificate.pem() + &self.issuer.pem() + &key.serialize_pem()))?;
        Ok((path, pass))
    }

    /// Everything that it has issued, oldest first.
    pub fn issued(&self) -> Result<Vec<Pass>, CredentialError> {
        let path = self.dir.join(REGISTER);
        let register =
            fs::read(&path).map_err(|cause| CredentialError::Unreadable { path, cause })?;
        // An entry that a crash tore was never handed out.
        let certificates = CertificateDer::pem_slice_iter(&register).flatten();
        Ok(certificates.filter_map(|certificate| Pass::of(&certificate)).collect())
    }

    fn register(&self, certificate: &str) -> Result<(), CredentialError> {
        let path = self.dir.join(REGISTER);
        let file = OpenOptions::new().append(true).create(true).mode(0o600).open(&path);
        let written = file.and_then(|mut file| file.write_all(certificate.as_bytes()));
        written.map_err(|cause| CredentialError::Write { path, cause })
    }
}

fn new_key() -> KeyPair {
    KeyPair::generate_for(&PKCS_ED25519).expect("the system has random numbers")
}

/// Valid at any date, so that a machine with a wrong clock can still join.
fn params(name: &str, host_names: impl IntoIterator<Item = String>) -> CertificateParams {
    let mut params = CertificateParams::new(Vec::from_iter(host_names)).expect("they are ASCII");
    params.distinguished_name.push(DnType::CommonName, name);
    (params.not_before, params.not_after) = (date_time_ymd(1970, 1, 1), date_time_ymd(9999, 1, 1));
    params
}

/// Replaces a file in one step. At no moment can another user read it.
pub(crate) fn write_private(path: &Path, text: &str) -> Result<(), CredentialError> {
    write_whole(path, text.as_bytes(), 0o600)
        .map_err(|cause| CredentialError::Write { path: path.into(), cause })
}
