//! Statements that a server signs, so that any other can believe whoever repeats them.

use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::Signer;

use crate::Pass;
use crate::pass::parse_certificate;

/// Comes before each statement, so that no signature of a handshake passes for one.
const CONTEXT: &[u8] = b"onecopy statement\0";
const SIGNATURE_BYTES: usize = 64;

/// Makes and checks proofs. Each is a signature, followed by its signer's certificate.
pub(crate) struct Notary {
    pub certificate: CertificateDer<'static>,
    pub signer: Box<dyn Signer>,
    pub verifier: Arc<dyn ClientCertVerifier>,
}

impl Notary {
    pub fn prove(&self, statement: &[u8]) -> Vec<u8> {
        let signature = self.signer.sign(&[CONTEXT, statement].concat());
        [&signature.expect("Ed25519 signs anything")[..], &self.certificate].concat()
    }

    pub fn certificate_in(proof: &[u8]) -> Option<&[u8]> {
        proof.get(SIGNATURE_BYTES..)
    }

    /// Who signed `statement`, if the cluster's authority has issued that credential.
    pub fn signer_of(&self, statement: &[u8], proof: &[u8]) -> Option<Pass> {
        let (signature, certificate) = proof.split_at_checked(SIGNATURE_BYTES)?;
        let now = UnixTime::now();
        self.verifier.verify_client_cert(&certificate.into(), &[], now).ok()?;
        let parsed = parse_certificate(certificate)?;
        let key = UnparsedPublicKey::new(&ED25519, &parsed.public_key().subject_public_key.data);
        key.verify(&[CONTEXT, statement].concat(), signature).ok()?;
        Pass::of(certificate)
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::{ClusterId, ServerId};

    use crate::{Access, Authority, Credential, Encryption, Holder};

    #[test]
    fn only_a_server_of_the_cluster_can_prove_a_statement() {
        let (dir, cluster) = (tempfile::tempdir().unwrap(), ClusterId(1));
        let [ours, theirs] =
            ["ours", "theirs"].map(|it| Authority::create(&dir.path().join(it), cluster).unwrap());
        let issue = |authority: &Authority, holder| {
            let (path, _) = authority.issue(holder, None).unwrap();
            Credential::load(&path, cluster, Encryption::Remote).unwrap()
        };
        let [signer, checker] = [0, 1].map(|id| issue(&ours, Holder::Server(ServerId(id))));
        let proof = signer.prove(b"true");
        assert!(checker.proving_server(b"true", &proof).is_some());
        checker.note_revoked(&[signer.serial()].into());
        assert!(checker.proving_server(b"true", &proof).is_some(), "a rotation voided it");

        assert!(checker.proving_server(b"false", &proof).is_none());
        for length in 0..proof.len() {
            assert!(checker.proving_server(b"true", &proof[..length]).is_none());
        }
        let access = Access { volumes: ["db".into()].into(), read_only: false };
        let node = issue(&ours, Holder::Node("app".into(), access));
        for forger in [node, issue(&theirs, Holder::Server(ServerId(0)))] {
            let forged = forger.prove(b"false");
            assert!(checker.proving_server(b"false", &forged).is_none());
            let mixed = [&forged[..64], &proof[64..]].concat();
            assert!(checker.proving_server(b"false", &mixed).is_none());
        }
    }
}
