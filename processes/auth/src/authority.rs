//! Issues a cluster's credentials.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use onecopy_os::durable;
use onecopy_wire::ClusterId;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, CustomExtension, DnType, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, date_time_ymd,
};

use crate::credential::{read_private, write_private};
use crate::pass::CLAIMS_OID;
use crate::register::Register;
use crate::{CredentialError, Holder, Pass, tls};

pub(crate) const KEY_FILE: &str = "authority.key";
/// While the authority changes: the certificates of the old one and of the new.
pub(crate) const BOTH_FILE: &str = "authorities.crt";

/// The key that signs a cluster's credentials, and the directory that they are written to.
pub struct Authority {
    pub(crate) dir: PathBuf,
    pub(crate) cluster: ClusterId,
    pub(crate) issuer: CertifiedIssuer<'static, KeyPair>,
    /// Whose the key is. What root issues with it is that user's too.
    pub(crate) owner: u32,
}

impl Authority {
    /// Makes the directory `dir`, which must not exist, with a new authority in it.
    pub fn create(dir: &Path, cluster: ClusterId) -> Result<Self, CredentialError> {
        Self::create_with(dir, cluster, [])
    }

    /// As [`Self::create`], with a credential for each of `holders`. The directory appears whole,
    /// or not at all.
    pub fn create_with(
        dir: &Path,
        cluster: ClusterId,
        holders: impl IntoIterator<Item = Holder>,
    ) -> Result<Self, CredentialError> {
        if dir.symlink_metadata().is_ok() {
            return Err(CredentialError::Exists(dir.into()));
        }
        let failed = |cause| CredentialError::Write { path: dir.into(), cause };
        let draft = dir.with_added_extension(format!("{cluster}.draft"));
        // Nothing that an interrupted run left there was handed out.
        let _ = fs::remove_dir_all(&draft);
        DirBuilder::new().mode(0o700).create(&draft).map_err(failed)?;
        write_private(&draft.join(KEY_FILE), &new_key().serialize_pem(), None)?;
        let authority = Self::open(&draft, cluster)?;
        let passes = holders.into_iter().map(|holder| Pass::new(cluster, holder, None));
        authority.write_credentials(&Vec::from_iter(passes))?;
        durable::rename(&draft, dir).map_err(failed)?;
        Ok(Self { dir: dir.into(), ..authority })
    }

    /// Opens the authority in `dir`.
    pub fn open(dir: &Path, cluster: ClusterId) -> Result<Self, CredentialError> {
        Self::open_key(dir, KEY_FILE, cluster)
    }

    pub(crate) fn open_key(
        dir: &Path,
        key: &str,
        cluster: ClusterId,
    ) -> Result<Self, CredentialError> {
        let path = dir.join(key);
        let (text, owner) = read_private(&path).map_err(|error| match error {
            CredentialError::Missing(path) => CredentialError::NoAuthority(path),
            other => other,
        })?;
        let mut params = params(&format!("onecopy cluster {cluster}"), []);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let issuer = KeyPair::from_pem(&String::from_utf8_lossy(&text))
            .and_then(|key| CertifiedIssuer::self_signed(params, key))
            .map_err(|cause| CredentialError::Damaged { path, cause: cause.to_string() })?;
        Ok(Self { dir: dir.into(), cluster, issuer, owner })
    }

    /// Writes a new credential to its usual file, in place of any that is there. That one stays
    /// valid until it is revoked.
    pub fn issue(
        &self,
        holder: Holder,
        valid_for: Option<Duration>,
    ) -> Result<(PathBuf, Pass), CredentialError> {
        let pass = Pass::new(self.cluster, holder, valid_for);
        self.write_credentials(std::slice::from_ref(&pass))?;
        Ok((self.dir.join(pass.holder.file_name()), pass))
    }

    /// Everything that it has issued, oldest first.
    pub fn issued(&self) -> Result<Vec<Pass>, CredentialError> {
        let register = Register::read(&self.dir)?;
        Ok(register.passes().filter(|pass| pass.cluster == self.cluster).collect())
    }

    pub(crate) fn write_credentials(&self, passes: &[Pass]) -> Result<(), CredentialError> {
        self.write_owned(&Vec::from_iter(passes.iter().map(|it| (it.clone(), self.owner))))
    }

    /// Each with its file's owner. The register comes first, so no credential exists that cannot be
    /// revoked.
    pub(crate) fn write_owned(&self, passes: &[(Pass, u32)]) -> Result<(), CredentialError> {
        let _lock = self.lock()?;
        let trusted = self.trusted()?;
        let signed = Vec::from_iter(passes.iter().map(|(pass, _)| self.sign(pass)));
        let mut register = Register::read(&self.dir)?;
        signed.iter().for_each(|(certificate, _)| register.add(certificate));
        register.save(&self.dir, self.owner)?;
        passes.iter().zip(signed).try_for_each(|((pass, owner), (certificate, key))| {
            let text = certificate + &trusted + &key.serialize_pem();
            write_private(&self.dir.join(pass.holder.file_name()), &text, Some(*owner))
        })
    }

    pub(crate) fn lock(&self) -> Result<File, CredentialError> {
        let path = self.dir.join(KEY_FILE);
        let lock = File::open(&path).and_then(|key| key.lock().map(|()| key));
        lock.map_err(|cause| CredentialError::Unreadable { path, cause })
    }

    /// The certificates of the authorities that a credential's file is to trust.
    pub(crate) fn trusted(&self) -> Result<String, CredentialError> {
        let path = self.dir.join(BOTH_FILE);
        fs::read_to_string(&path).or_else(|cause| match cause.kind() {
            ErrorKind::NotFound => Ok(self.issuer.pem()),
            _ => Err(CredentialError::Unreadable { path, cause }),
        })
    }

    /// A new key, and its certificate as PEM.
    fn sign(&self, pass: &Pass) -> (String, KeyPair) {
        let is_dialled = pass.holder.is_member();
        let mut params = params(&pass.holder.to_string(), is_dialled.then(|| tls::NAME.to_owned()));
        params.extended_key_usages = vec![ClientAuth];
        params.extended_key_usages.extend(is_dialled.then_some(ServerAuth));
        params.serial_number = Some(pass.serial.0.into());
        // A certificate's date cannot hold every `SystemTime`, so compare those.
        let latest = SystemTime::from(params.not_after);
        if let Some(expires) = pass.expires().filter(|&expires| expires < latest) {
            params.not_after = expires.into();
        }
        let claims = postcard::to_stdvec(pass).expect("it serializes into memory");
        params.custom_extensions.push(CustomExtension::from_oid_content(CLAIMS_OID, claims));
        let key = new_key();
        let certificate = params.signed_by(&key, &self.issuer).expect("the parameters are valid");
        (certificate.pem(), key)
    }
}

pub(crate) fn new_key() -> KeyPair {
    KeyPair::generate_for(&PKCS_ED25519).expect("the system has random numbers")
}

/// Valid at any date, so that a machine with a wrong clock can still join.
fn params(name: &str, host_names: impl IntoIterator<Item = String>) -> CertificateParams {
    let mut params = CertificateParams::new(Vec::from_iter(host_names)).expect("they are ASCII");
    params.distinguished_name.push(DnType::CommonName, name);
    (params.not_before, params.not_after) = (date_time_ymd(1970, 1, 1), date_time_ymd(9999, 1, 1));
    params
}
