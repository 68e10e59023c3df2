//! Why a credential cannot be used, or is not accepted.

use std::io;
use std::path::PathBuf;

use onecopy_wire::{ClusterId, Serial};
use rustls::{AlertDescription as Alert, CertificateError as Flaw};

use crate::Holder;

/// Why a credential's file cannot be used or made.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum CredentialError {
    #[error(
        "there is no credential at {0}; copy it from where `onecopy init` ran, or make one there \
         with `onecopy credential issue` (a tool or a database node uses the file that \
         ONECOPY_CREDENTIAL names)"
    )]
    Missing(PathBuf),
    #[error(
        "the cluster file names the credential {in_file}, and ONECOPY_CREDENTIAL names \
         {in_variable}; remove one of the two settings"
    )]
    TwoNamed { in_file: PathBuf, in_variable: PathBuf },
    #[error(
        "cannot read {path}: {cause}; run as the file's owner, or get a credential of your own"
    )]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("every user of this machine can use the key in {0}; run `chmod 600` on it")]
    Exposed(PathBuf),
    #[error("{path} is no onecopy credential ({cause}); copy it again, or issue a new one")]
    Damaged { path: PathBuf, cause: String },
    #[error(
        "the credential {path} belongs to cluster {found}, not {wanted}; \
         use one that this cluster issued"
    )]
    OtherCluster { path: PathBuf, found: ClusterId, wanted: ClusterId },
    #[error("{path} is the credential of {found}, not of {wanted}; copy the right file")]
    OtherHolder { path: PathBuf, found: Holder, wanted: String },
    #[error("the credential {0} has expired; replace it with `onecopy credential issue`")]
    Expired(PathBuf),
    #[error("there is no authority at {0}; issue credentials where `onecopy init` ran")]
    NoAuthority(PathBuf),
    #[error("{0} exists; move it away first, and keep it until the new credentials are in use")]
    Exists(PathBuf),
    #[error("that step is not due; run `onecopy credential authority {0}` first")]
    StepNotDue(&'static str),
    #[error("cannot write {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
}

/// Why two ends of a connection do not accept each other.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum AuthError {
    #[error(
        "the two sides have credentials of different clusters or authorities; \
         use that cluster's file and credentials, or correct the address"
    )]
    Foreign,
    #[error("the caller showed no credential; `onecopy credential issue` makes one")]
    Anonymous,
    #[error(
        "the credential has expired; replace it with `onecopy credential issue`, \
         or correct the clock and restart the process that refuses it"
    )]
    Expired,
    #[error(
        "credential {serial} of {holder} is revoked; replace it with `onecopy credential issue`"
    )]
    Revoked { serial: Serial, holder: Holder },
    #[error("the credential of {0} is from a retired authority; copy its new file over it")]
    Retired(Holder),
    #[error("{actual} answers at the address of {wanted}; check the cluster file")]
    WrongPeer { wanted: Holder, actual: Holder },
    #[error("the credential of {holder} does not allow {what}")]
    Forbidden { holder: Holder, what: String },
    #[error("encrypted bytes were changed on their way; check the network between the two hosts")]
    Tampered,
    #[error("TLS failed ({0}); is the other side a onecopy process of this version?")]
    Tls(rustls::Error),
}

impl From<rustls::Error> for AuthError {
    fn from(error: rustls::Error) -> Self {
        use rustls::Error::{
            AlertReceived, DecryptError, InvalidCertificate, NoCertificatesPresented,
            PeerSentOversizedRecord,
        };
        match error {
            InvalidCertificate(Flaw::UnknownIssuer | Flaw::BadSignature)
            | AlertReceived(Alert::UnknownCA | Alert::DecryptError) => Self::Foreign,
            InvalidCertificate(Flaw::Expired | Flaw::ExpiredContext { .. })
            | AlertReceived(Alert::CertificateExpired) => Self::Expired,
            NoCertificatesPresented | AlertReceived(Alert::CertificateRequired) => Self::Anonymous,
            DecryptError
            | PeerSentOversizedRecord
            | AlertReceived(Alert::BadRecordMac | Alert::RecordOverflow) => Self::Tampered,
            other => Self::Tls(other),
        }
    }
}

/// [`io::Error::downcast`] gets it back.
impl From<AuthError> for io::Error {
    fn from(error: AuthError) -> Self {
        Self::other(error)
    }
}
