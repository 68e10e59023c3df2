//! The list of every certificate that an authority has issued, so that a credential whose file was
//! replaced or lost can still be revoked.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::credential::write_private;
use crate::root::Root;
use crate::{CredentialError, Pass};

const FILE: &str = "issued.crt";
const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
pub const END: &str = "-----END CERTIFICATE-----";

/// The register, with any credentials in its directory that it lacks. Version 0.2.0 did not sync
/// it, so a power cut could tear or lose an entry.
pub struct Register {
    text: String,
}

impl Register {
    pub fn read(dir: &Path) -> Result<Self, CredentialError> {
        let unreadable =
            |path: &Path, cause| CredentialError::Unreadable { path: path.into(), cause };
        let path = dir.join(FILE);
        let mut register = match fs::read(&path) {
            Ok(bytes) => Self { text: String::from_utf8_lossy(&bytes).into() },
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Self { text: String::new() },
            Err(cause) => return Err(unreadable(&path, cause)),
        };
        let mut listed = BTreeSet::from_iter(register.passes().map(|pass| pass.serial));
        let files = fs::read_dir(dir).map_err(|cause| unreadable(dir, cause))?;
        let paths = files.flatten().map(|file| file.path());
        let credentials = paths.filter(|path| path.extension().is_some_and(|it| it == "pem"));
        // One that was given to another user cannot be read, and is no reason to fail.
        for text in credentials.filter_map(|path| fs::read_to_string(path).ok()) {
            let unlisted = certificates(&text).filter(|(pass, _)| listed.insert(pass.serial));
            unlisted.for_each(|(_, certificate)| register.add(&certificate));
        }
        Ok(register)
    }

    /// Oldest first.
    pub fn passes(&self) -> impl Iterator<Item = Pass> {
        certificates(&self.text).map(|(pass, _)| pass)
    }

    /// Forgets what any other authority has issued.
    pub fn keep_only(&mut self, root: Root) {
        let all = certificates(&self.text).map(|(_, certificate)| certificate);
        self.text = all.filter(|it| is_signed_by(root, it)).collect();
    }

    pub fn add(&mut self, certificate: &str) {
        if !(self.text.is_empty() || self.text.ends_with('\n')) {
            self.text.push('\n');
        }
        self.text.push_str(certificate);
    }

    pub fn save(&self, dir: &Path, owner: u32) -> Result<(), CredentialError> {
        write_private(&dir.join(FILE), &self.text, Some(owner))
    }
}

/// Whether that authority has issued the first certificate in `pem`.
pub fn is_signed_by(root: Root, pem: &str) -> bool {
    CertificateDer::from_pem_slice(pem.as_bytes()).is_ok_and(|it| root.has_signed(&it))
}

/// Each is parsed on its own, so that a torn one does not hide the next.
pub fn certificates(text: &str) -> impl Iterator<Item = (Pass, String)> {
    text.split(BEGIN).skip(1).filter_map(|rest| {
        let certificate = format!("{BEGIN}{}{END}\n", rest.split_once(END)?.0);
        let der = CertificateDer::from_pem_slice(certificate.as_bytes()).ok()?;
        Some((Pass::of(&der)?, certificate))
    })
}
