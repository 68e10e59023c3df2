//! The TLS settings that a credential's file gives.

use std::error::Error;
use std::sync::Arc;

use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SignatureScheme};

use crate::Pass;
use crate::proof::Notary;
use crate::provider::provider;
use crate::root::Root;

/// The host name in the certificate of every server and coordinator. Addresses change, so a
/// dialler goes by the holder instead.
pub const NAME: &str = "onecopy";
/// The application protocol in which TLS ends after the handshake.
pub const CLEAR: &[u8] = b"onecopy-clear";
const SEALED: &[u8] = b"onecopy";
/// All but database nodes also offer this, so that their handshakes go first. It is never chosen.
pub const URGENT: &[u8] = b"onecopy-urgent";

/// Each pair is indexed by whether the connection may go on in the clear.
pub struct Settings {
    pub pass: Pass,
    /// The authorities that it trusts: two while the cluster changes over.
    pub roots: Vec<Root>,
    pub notary: Notary,
    pub dialling: [Arc<ClientConfig>; 2],
    pub accepting: [Arc<ServerConfig>; 2],
}

impl Settings {
    /// From a holder's certificate, its authority's and its key.
    pub fn parse(pem: &[u8]) -> Result<Self, Box<dyn Error>> {
        let mut chain = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
        let pass = chain.first().and_then(|own| Pass::of(own)).ok_or("it names no holder")?;
        let key = PrivateKeyDer::from_pem_slice(pem).map_err(|_| "it holds no key")?;
        let keys = chain[1..].iter().filter_map(|it| Root::of(it)).collect();
        let mut roots = RootCertStore::empty();
        chain.drain(1..).try_for_each(|authority| roots.add(authority))?;
        let roots = Arc::new(roots);
        let provider = Arc::new(provider());

        let mut dialling = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        dialling.resumption = Resumption::disabled();
        dialling.enable_secret_extraction = true;
        let callers =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let own = provider.key_provider.load_private_key(key.clone_key())?;
        let signer =
            own.choose_scheme(&[SignatureScheme::ED25519]).ok_or("its key is not Ed25519")?;
        let notary = Notary { certificate: chain[0].clone(), signer, verifier: callers.clone() };
        let mut accepting = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(callers)
            .with_single_cert(chain, key)?;
        accepting.send_tls13_tickets = 0;
        accepting.enable_secret_extraction = true;

        let offers = [vec![SEALED.to_vec()], vec![CLEAR.to_vec(), SEALED.to_vec()]];
        let dialling = offers.clone().map(|offer| {
            let mut config = dialling.clone();
            config.alpn_protocols = offer;
            Arc::new(config)
        });
        let accepting = offers.map(|offer| {
            let mut config = accepting.clone();
            config.alpn_protocols = offer;
            Arc::new(config)
        });
        Ok(Self { pass, roots: keys, notary, dialling, accepting })
    }
}
