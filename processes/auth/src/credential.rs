//! A process's own credential, and what it knows of revoked ones and of its cluster's epoch and version.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use onecopy_os::durable;
use onecopy_os::sync::{Mutex, RwLock};
use onecopy_wire::history::Epoch;
use onecopy_wire::proof::Attestation;
use onecopy_wire::version::{Build, ClusterVersion, Mismatch};
use onecopy_wire::{ClusterId, Serial};
use rustls::{ClientConfig, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::proof::Notary;
use crate::revocations::{Attested, Revocations};
use crate::root::Root;
use crate::tls::Settings;
use crate::{AuthError, CredentialError, Holder, Pass};

/// What a server or a coordinator must speak, whatever the cluster's version: the previous release's
/// newest. Only databases and tools may be older.
const OLDEST_MEMBER: ClusterVersion = ClusterVersion(6);

/// How often a running process looks whether its credential's file was replaced.
const RELOAD: Duration = Duration::from_secs(1);
const MAX_FILE: u64 = 64 << 10;

/// Which connections stay encrypted after their handshake. One does if either end says so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Encryption {
    /// All but those on loopback.
    #[default]
    Remote,
    /// All.
    // Also hides loopback traffic. Off, as that never leaves the host, and a hit takes about 20%
    // longer. Use it if a tunnel or proxy carries it further. See journal/authentication.md.
    Always,
    /// None, for a network on which nobody can read or change packets.
    // Saves the cipher, which adds about 20% to a hit on loopback. Off, as blocks then travel in
    // the clear. Use it only on such a network. See journal/authentication.md.
    Never,
}

/// What a process proves itself with. Clones share it.
#[derive(Clone)]
pub struct Credential(Arc<Shared>);

/// A file's inode, and when it last changed.
type Stamp = (u64, i64, i64);

struct Shared {
    path: PathBuf,
    cluster: ClusterId,
    encryption: Encryption,
    settings: RwLock<Settings>,
    /// Of the file that was last read.
    stamp: Mutex<Option<Stamp>>,
    /// Every authority that it has ever trusted, as a handshake may outlast its settings.
    roots: RwLock<Vec<Root>>,
    revoked: RwLock<Revocations>,
    epoch: RwLock<Option<Epoch>>,
    version: AtomicU16,
}

impl Credential {
    /// Reads the file at `path`, which must hold a current credential of `cluster`.
    pub fn load(
        path: &Path,
        cluster: ClusterId,
        encryption: Encryption,
    ) -> Result<Self, CredentialError> {
        let stamp = Mutex::new(stamp_of(path));
        let (settings, revoked) = (read_current(path, cluster)?, RwLock::default());
        let (roots, settings) = (settings.roots.clone().into(), settings.into());
        let (epoch, version) = (RwLock::default(), ClusterVersion::FIRST.0.into());
        // It is read again later, when the process may have changed its directory.
        let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
        let shared =
            Shared { path, cluster, encryption, settings, stamp, roots, revoked, epoch, version };
        Ok(Self(shared.into()))
    }

    /// From now on, new connections use whatever credential of the same name the file holds.
    pub fn follow_file(&self) -> io::Result<()> {
        let shared = Arc::downgrade(&self.0);
        let follow = move || {
            while let Some(shared) = shared.upgrade() {
                Self(shared).refresh();
                thread::sleep(RELOAD);
            }
        };
        onecopy_os::thread::spawn("credential", follow).map(drop)
    }

    /// Takes up its file's credential now, if that was replaced.
    pub fn refresh(&self) {
        let mut seen = self.0.stamp.lock();
        let stamp = stamp_of(&self.0.path);
        if std::mem::replace(&mut *seen, stamp) != stamp
            && let Err(error) = self.0.reload()
        {
            tracing::warn!("the old credential stays in use: {error}");
        }
    }

    /// The cluster that issued it.
    pub fn cluster(&self) -> ClusterId {
        self.0.cluster
    }

    /// Whose it is.
    pub fn holder(&self) -> Holder {
        self.0.settings.read().pass.holder.clone()
    }

    /// What it would be revoked by.
    pub fn serial(&self) -> Serial {
        self.0.settings.read().pass.serial
    }

    /// What the authority that issued it would be retired by.
    pub fn authority(&self) -> Option<Serial> {
        let certificate = self.0.settings.read().notary.certificate.clone();
        self.root_of(&certificate).map(Root::serial)
    }

    /// Refuses these credentials too, but neither stores nor attests that.
    pub fn note_listed(&self, serials: &BTreeSet<Serial>) {
        self.0.revoked.write().listed.extend(serials);
    }

    /// Takes these credentials as revoked from now on.
    pub fn note_revoked(&self, serials: &BTreeSet<Serial>) {
        self.0.revoked.write().certain.extend(serials);
    }

    /// A server calls these credentials revoked. Its word counts only as far as it is attested,
    /// while no leader is heard, and until its own credential is revoked. Against a coordinator it
    /// needs another server's too.
    pub fn note_hearsay(&self, teller: &Pass, serials: &BTreeSet<Serial>, signed: &Attestation) {
        if serials.is_subset(&self.0.revoked.read().certain) {
            return;
        }
        if let Some(signer) = self.attester(signed) {
            self.0.revoked.write().note_hearsay(teller, signer.serial, serials & &signed.serials);
        }
    }

    /// Signs that these credentials are revoked, or as many of them as fit.
    pub fn attest(&self, serials: &BTreeSet<Serial>) -> Attestation {
        let serials = serials.iter().copied().take(Attestation::MAX_SERIALS).collect();
        Attestation { signature: self.prove(&Attestation::statement(&serials)), serials }
    }

    /// Keeps it for [`Self::attested_beyond`]. That makes nothing revoked.
    pub fn keep_attestation(&self, signed: Attestation) {
        if let Some(signer) = self.attester(&signed) {
            self.0.revoked.write().keep_attestation(signer, signed);
        }
    }

    /// The revocations that it is sure of, by what attests them, and a count that rises when those
    /// change. `None` unless the count is past `told`.
    pub fn attested_beyond(&self, told: usize) -> Option<(usize, Vec<Attested>)> {
        let known = self.0.revoked.read();
        (known.changes() > told).then(|| (known.changes(), known.attested()))
    }

    /// Who has signed it, if that one may revoke.
    fn attester(&self, signed: &Attestation) -> Option<Pass> {
        let statement = Attestation::statement(&signed.serials);
        let signer = self.signer_of(&statement, &signed.signature)?;
        let may_revoke = matches!(signer.holder, Holder::Coordinator(_) | Holder::Admin(_));
        (may_revoke && signed.serials.len() <= Attestation::MAX_SERIALS).then_some(signer)
    }

    /// The leading coordinator has just spoken, and so has told of every revocation.
    pub fn note_leader_heard(&self) {
        self.0.revoked.write().leader_heard = Some(Instant::now());
    }

    /// Every revocation that it is sure of, if that is more than `known` of them. None is ever forgotten.
    pub fn revoked_beyond(&self, known: usize) -> Option<BTreeSet<Serial>> {
        let revoked = &self.0.revoked.read().certain;
        (revoked.len() > known).then(|| revoked.clone())
    }

    /// The epoch of the map that the process follows. A copy of the cluster has the same
    /// credentials, and only this tells its processes from ours.
    pub fn epoch(&self) -> Option<Epoch> {
        *self.0.epoch.read()
    }

    /// The process follows a map of this epoch from now on.
    pub fn note_epoch(&self, epoch: Epoch) {
        *self.0.epoch.write() = Some(epoch);
    }

    /// The version that the process knows its cluster to have reached.
    pub fn version(&self) -> ClusterVersion {
        ClusterVersion(self.0.version.load(Ordering::Acquire))
    }

    /// The cluster has reached this version, or is about to.
    pub fn note_version(&self, version: ClusterVersion) {
        self.0.version.fetch_max(version.0, Ordering::AcqRel);
    }

    /// Whether the `build` at a connection's other end is still new enough for the cluster.
    pub fn check_build(&self, peer: &Holder, build: Build) -> Result<(), Mismatch> {
        let needed = match peer {
            Holder::Server(_) | Holder::Coordinator(_) => {
                Build { oldest: OLDEST_MEMBER, ..Build::THIS }.agree_with(build)?;
                self.version()
            }
            _ => self.version().oldest_client(),
        };
        if build.newest < needed { Err(Mismatch::TooOld(build, needed)) } else { Ok(()) }
    }

    /// Whether a pass that was shown in a handshake still holds.
    pub fn check(&self, pass: &Pass) -> Result<(), AuthError> {
        let known = self.0.revoked.read();
        if known.has_retired_root(pass) {
            return Err(AuthError::Retired(pass.holder.clone()));
        }
        if known.covers(pass) {
            return Err(AuthError::Revoked { serial: pass.serial, holder: pass.holder.clone() });
        }
        if pass.has_expired() { Err(AuthError::Expired) } else { Ok(()) }
    }

    /// Signs a statement, in a form that names the signer.
    pub fn prove(&self, statement: &[u8]) -> Vec<u8> {
        self.0.settings.read().notary.prove(statement)
    }

    /// Whether a server of the cluster has signed this, with a credential that is not revoked.
    pub fn is_proved_by_a_trusted_server(&self, statement: &[u8], proof: &[u8]) -> bool {
        self.proving_server(statement, proof).is_some_and(|pass| self.check(&pass).is_ok())
    }

    /// The server that has signed this. A revoked credential counts, since what was signed before a
    /// rotation is still true.
    pub fn proving_server(&self, statement: &[u8], proof: &[u8]) -> Option<Pass> {
        self.signer_of(statement, proof).filter(|pass| matches!(pass.holder, Holder::Server(_)))
    }

    /// The file may still trust an authority that the cluster has retired.
    fn signer_of(&self, statement: &[u8], proof: &[u8]) -> Option<Pass> {
        let mut signer = self.0.settings.read().notary.signer_of(statement, proof)?;
        signer.root = Some(self.root_of(Notary::certificate_in(proof)?)?);
        (!self.0.revoked.read().has_retired_root(&signer)).then_some(signer)
    }

    /// The authority behind a certificate that a handshake has accepted.
    pub(crate) fn root_of(&self, certificate: &[u8]) -> Option<Root> {
        match &self.0.roots.read()[..] {
            &[only] => Some(only),
            all => all.iter().copied().rfind(|it| it.has_signed(certificate)),
        }
    }

    pub(crate) fn dialling(&self, remote: IpAddr) -> Arc<ClientConfig> {
        self.0.settings.read().dialling[usize::from(self.allows_clear(remote))].clone()
    }

    pub(crate) fn accepting(&self, remote: IpAddr) -> Arc<ServerConfig> {
        self.0.settings.read().accepting[usize::from(self.allows_clear(remote))].clone()
    }

    fn allows_clear(&self, remote: IpAddr) -> bool {
        match self.0.encryption {
            Encryption::Remote => remote.to_canonical().is_loopback(),
            Encryption::Always => false,
            Encryption::Never => true,
        }
    }
}

impl Shared {
    fn reload(&self) -> Result<(), CredentialError> {
        let new = read_current(&self.path, self.cluster)?;
        let old = self.settings.read().pass.clone();
        let wanted = old.holder.to_string();
        if new.pass.holder.to_string() != wanted {
            let (path, found) = (self.path.clone(), new.pass.holder);
            return Err(CredentialError::OtherHolder { path, found, wanted });
        }
        if new.pass != old {
            tracing::info!("new connections use credential {}", new.pass.serial);
        }
        let retired = self.learn_roots(&new.roots);
        if new.roots != self.settings.read().roots {
            tracing::info!("the number of authorities that it trusts is now {}", new.roots.len());
        }
        let signer_of = |it: &Attestation| {
            new.notary.signer_of(&Attestation::statement(&it.serials), &it.signature)
        };
        self.revoked.write().retire(retired, |it| signer_of(it).is_some());
        *self.settings.write() = new;
        Ok(())
    }

    /// Returns those that it trusts no longer.
    fn learn_roots(&self, trusted: &[Root]) -> Vec<Root> {
        let mut all = self.roots.write();
        all.retain(|it| !trusted.contains(it));
        let retired = all.clone();
        all.extend(trusted);
        retired
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Credential({})", self.0.path.display())
    }
}

fn stamp_of(path: &Path) -> Option<Stamp> {
    fs::metadata(path).ok().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
}

fn read_current(path: &Path, wanted: ClusterId) -> Result<Settings, CredentialError> {
    let (text, _) = read_private(path)?;
    let settings =
        Settings::parse(text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text)).map_err(
            |cause| CredentialError::Damaged { path: path.into(), cause: cause.to_string() },
        )?;
    let found = settings.pass.cluster;
    if found != wanted {
        return Err(CredentialError::OtherCluster { path: path.into(), found, wanted });
    }
    if settings.pass.has_expired() {
        return Err(CredentialError::Expired(path.into()));
    }
    Ok(settings)
}

/// Reads a file that holds a key. Its owner may share it with a group, but not with everyone.
/// Also returns that owner.
pub(crate) fn read_private(path: &Path) -> Result<(Vec<u8>, u32), CredentialError> {
    let failed = |cause: io::Error| match cause.kind() {
        io::ErrorKind::NotFound => CredentialError::Missing(path.into()),
        _ => CredentialError::Unreadable { path: path.into(), cause },
    };
    let (file, mut text) = (File::open(path).map_err(failed)?, Vec::new());
    (&file).take(MAX_FILE).read_to_end(&mut text).map_err(failed)?;
    let metadata = file.metadata().map_err(failed)?;
    match metadata.mode() & 0o006 {
        0 => Ok((text, metadata.uid())),
        _ => Err(CredentialError::Exposed(path.into())),
    }
}

/// Replaces a file in one step. At no moment can anyone read it but the caller, `owner`, and a
/// group that could before.
pub(crate) fn write_private(
    path: &Path,
    text: &str,
    owner: Option<u32>,
) -> Result<(), CredentialError> {
    durable::replace_private(path, text.as_bytes(), owner)
        .map_err(|cause| CredentialError::Write { path: path.into(), cause })
}
