//! Replaces a cluster's authority in three steps, after each of which the files are handed out.
//!
//! Any two files of neighbouring steps accept each other. Each step can be run again after a crash.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use onecopy_os::durable;
use onecopy_wire::Serial;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::authority::{BOTH_FILE, KEY_FILE, new_key};
use crate::credential::{read_private, write_private};
use crate::register::{self, END, Register};
use crate::root::Root;
use crate::{Authority, CredentialError, Holder, Pass};

/// The new authority's key, until it issues.
const NEXT_KEY_FILE: &str = "next-authority.key";

/// The steps, from the authority that issues now.
pub struct Succession(pub Authority);

/// What a step leaves to hand out.
pub struct Files {
    /// The valid credentials' files.
    pub written: Vec<PathBuf>,
    /// Those who have a valid credential, and no valid file with the same rights in the directory.
    pub missing: Vec<Holder>,
}

/// A credential's file in the authority's directory.
struct Held {
    path: PathBuf,
    pass: Pass,
    text: String,
    owner: u32,
}

impl Succession {
    /// Makes the new authority, and has every file trust it too.
    pub fn add_next(self, revoked: &BTreeSet<Serial>) -> Result<Files, CredentialError> {
        let Self(old @ Authority { dir, cluster, owner, .. }) = &self;
        let _lock = old.lock()?;
        if !self.has(NEXT_KEY_FILE) {
            if self.has(BOTH_FILE) {
                return Err(CredentialError::StepNotDue("retire"));
            }
            write_private(&dir.join(NEXT_KEY_FILE), &new_key().serialize_pem(), Some(*owner))?;
        }
        let both =
            old.issuer.pem() + &Authority::open_key(dir, NEXT_KEY_FILE, *cluster)?.issuer.pem();
        write_private(&dir.join(BOTH_FILE), &both, Some(*owner))?;
        self.files(self.have_all_trust(&both)?, revoked)
    }

    /// Has the new authority issue each credential again, unless it is `revoked` or has expired.
    pub fn switch(self, revoked: &BTreeSet<Serial>) -> Result<Files, CredentialError> {
        let Authority { dir, cluster, .. } = &self.0;
        if !self.has(BOTH_FILE) {
            return Err(CredentialError::StepNotDue("add"));
        }
        let (path, root) = (dir.join(KEY_FILE), self.root());
        let mut held = self.held()?;
        held.retain(|it| !it.pass.has_expired());
        if self.has(NEXT_KEY_FILE) {
            // Only what the old authority did issue is renewed, whatever else was put here.
            let is_foreign = |it: &&Held| !register::is_signed_by(root, &it.text);
            if let Some(Held { path, .. }) = held.iter().find(is_foreign) {
                let cause = "this authority did not issue it".into();
                return Err(CredentialError::Damaged { path: path.clone(), cause });
            }
            let _lock = self.0.lock()?;
            durable::rename(&dir.join(NEXT_KEY_FILE), &path)
                .map_err(|cause| CredentialError::Write { path, cause })?;
        }
        let new = Self(Authority::open(dir, *cluster)?);
        held.retain(|it| !revoked.contains(&it.pass.serial));
        let old = held.iter().filter(|it| !register::is_signed_by(new.root(), &it.text));
        new.0.write_owned(&Vec::from_iter(old.map(|it| (it.pass.renewed(), it.owner))))?;
        new.files(held, revoked)
    }

    /// What the old authority is revoked by. It fails unless [`Self::retire`] is due.
    pub fn retiring(&self, revoked: &BTreeSet<Serial>) -> Result<Serial, CredentialError> {
        self.left_behind(revoked)?;
        let both = self.0.trusted()?;
        let roots = CertificateDer::pem_slice_iter(both.as_bytes()).flatten();
        let old = roots.filter_map(|it| Root::of(&it)).find(|&it| it != self.root());
        let (path, cause) = (self.0.dir.join(BOTH_FILE), "it lacks the old authority".into());
        old.map(Root::serial).ok_or(CredentialError::Damaged { path, cause })
    }

    /// The files that `switch` has not renewed, none of which is valid.
    fn left_behind(&self, revoked: &BTreeSet<Serial>) -> Result<Vec<Held>, CredentialError> {
        // The last act of `retire` is to remove that file. Without one, it would retire nothing.
        if !self.has(BOTH_FILE) {
            return Err(CredentialError::StepNotDue("add"));
        }
        let is_new = |it: &Held| register::is_signed_by(self.root(), &it.text);
        let left = Vec::from_iter(self.held()?.into_iter().filter(|it| !is_new(it)));
        if self.has(NEXT_KEY_FILE) || left.iter().any(|it| is_valid(&it.pass, revoked)) {
            return Err(CredentialError::StepNotDue("switch"));
        }
        Ok(left)
    }

    /// Has every file of the new authority trust that alone.
    pub fn retire(self, revoked: &BTreeSet<Serial>) -> Result<Files, CredentialError> {
        let Self(new @ Authority { dir, owner, .. }) = &self;
        let _lock = new.lock()?;
        let left = self.left_behind(revoked)?;
        // They would come back into the register.
        let retired = |path: &PathBuf| fs::rename(path, path.with_added_extension("retired"));
        for Held { path, .. } in left {
            retired(&path).map_err(|cause| CredentialError::Write { path, cause })?;
        }
        // The register is about to forget those that were not renewed.
        let files = self.files(self.have_all_trust(&new.issuer.pem())?, revoked)?;
        let mut register = Register::read(dir)?;
        register.keep_only(self.root());
        register.save(dir, *owner)?;
        let path = dir.join(BOTH_FILE);
        fs::remove_file(&path).map_err(|cause| CredentialError::Write { path, cause })?;
        Ok(files)
    }

    fn has(&self, file: &str) -> bool {
        self.0.dir.join(file).exists()
    }

    fn root(&self) -> Root {
        Root::of(self.0.issuer.der()).expect("its key is Ed25519")
    }

    fn have_all_trust(&self, authorities: &str) -> Result<Vec<Held>, CredentialError> {
        let held = self.held()?;
        for Held { path, text, owner, .. } in &held {
            let (own, rest) = text.split_once(END).expect("it has a certificate");
            let key = rest.rsplit(END).next().unwrap_or(rest).trim_start();
            write_private(path, &format!("{own}{END}\n{authorities}{key}"), Some(*owner))?;
        }
        Ok(held)
    }

    /// The files that have their holders' usual names.
    fn held(&self) -> Result<Vec<Held>, CredentialError> {
        let mut all = Vec::new();
        for name in BTreeSet::from_iter(self.0.issued()?.iter().map(|it| it.holder.file_name())) {
            let path = self.0.dir.join(&name);
            let (text, owner) = match read_private(&path) {
                Ok((bytes, owner)) => (String::from_utf8_lossy(&bytes).into_owned(), owner),
                Err(CredentialError::Missing(_)) => continue,
                Err(error) => return Err(error),
            };
            let pass = register::certificates(&text).next().map(|(pass, _)| pass);
            let pass =
                pass.filter(|it| it.holder.file_name() == name && it.cluster == self.0.cluster);
            let cause = "it is not the one that its name says".into();
            let pass = pass.ok_or(CredentialError::Damaged { path: path.clone(), cause })?;
            all.push(Held { path, pass, text, owner });
        }
        Ok(all)
    }

    /// A name's file may be a revoked mistake, while an earlier credential of that name is in use.
    fn files(
        &self,
        mut held: Vec<Held>,
        revoked: &BTreeSet<Serial>,
    ) -> Result<Files, CredentialError> {
        held.retain(|it| is_valid(&it.pass, revoked));
        let mut missing = Vec::new();
        for Pass { holder, .. } in self.0.issued()?.into_iter().filter(|it| is_valid(it, revoked)) {
            if !missing.contains(&holder) && held.iter().all(|it| it.pass.holder != holder) {
                missing.push(holder);
            }
        }
        Ok(Files { written: held.into_iter().map(|it| it.path).collect(), missing })
    }
}

fn is_valid(pass: &Pass, revoked: &BTreeSet<Serial>) -> bool {
    !pass.has_expired() && !revoked.contains(&pass.serial)
}
