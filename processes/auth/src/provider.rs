//! The algorithms that TLS uses: AWS-LC's, with every random byte drawn from the kernel.
//!
//! AWS-LC's own generator takes tens of milliseconds to seed, which would triple a command's time,
//! and its state would be copied with a virtual machine.

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey};
use rustls::crypto::{
    ActiveKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom, SharedSecret,
    SupportedKxGroup, aws_lc_rs as library,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};

use onecopy_os::random;

pub fn provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![library::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![&X25519],
        secure_random: &Kernel,
        ..library::default_provider()
    }
}

#[derive(Debug)]
struct Kernel;

impl SecureRandom for Kernel {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        random::fill(bytes);
        Ok(())
    }
}

#[derive(Debug)]
struct X25519;

impl SupportedKxGroup for X25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        // Any 32 bytes are a private key (RFC 7748, section 6.1).
        let private = PrivateKey::from_private_key(&agreement::X25519, &random::bytes::<32>())
            .map_err(|_| GetRandomFailed)?;
        let public = private.compute_public_key().map_err(|_| GetRandomFailed)?;
        Ok(Box::new(KeyPair { private, public }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

/// Used for one handshake.
struct KeyPair {
    private: PrivateKey,
    public: PublicKey,
}

impl ActiveKeyExchange for KeyPair {
    fn complete(self: Box<Self>, peer: &[u8]) -> Result<SharedSecret, Error> {
        let peer = UnparsedPublicKey::new(&agreement::X25519, peer);
        let invalid = PeerMisbehaved::InvalidKeyShare.into();
        agreement::agree(&self.private, peer, invalid, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_key_exchange_agrees_with_the_librarys() {
        let (ours, theirs) = (X25519.start().unwrap(), library::kx_group::X25519.start().unwrap());
        let (our_key, their_key) = (ours.pub_key().to_vec(), theirs.pub_key().to_vec());
        let secrets = [ours.complete(&their_key).unwrap(), theirs.complete(&our_key).unwrap()];
        assert_eq!(secrets[0].secret_bytes(), secrets[1].secret_bytes());
        assert_ne!(X25519.start().unwrap().pub_key(), our_key);
    }

    #[test]
    fn a_key_of_low_order_or_the_wrong_length_is_refused() {
        for peer in [&[0; 32][..], &[9; 31]] {
            assert!(X25519.start().unwrap().complete(peer).is_err());
        }
    }
}
