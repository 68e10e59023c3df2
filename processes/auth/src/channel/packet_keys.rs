//! Keys for the headers of datagrams that carry a connection's records.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};

/// One for each direction, derived from the connection's first traffic keys.
pub struct PacketKeys {
    sending: LessSafeKey,
    receiving: LessSafeKey,
}

impl PacketKeys {
    pub(super) fn of(secrets: &ExtractedSecrets) -> Self {
        let [sending, receiving] = [&secrets.tx.1, &secrets.rx.1].map(|secrets| match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, .. } => key.as_ref(),
            _ => unreachable!("the settings allow no other cipher"),
        });
        Self::derive(sending, receiving)
    }

    /// From a secret for each direction.
    pub fn derive(sending: &[u8], receiving: &[u8]) -> Self {
        let [sending, receiving] = [sending, receiving].map(|secret| {
            let secret = Salt::new(HKDF_SHA256, b"onecopy").extract(secret);
            let key = secret.expand(&[b"datagram headers"], &AES_128_GCM).expect("a key is short");
            LessSafeKey::new(UnboundKey::from(key))
        });
        Self { sending, receiving }
    }

    /// No `number` may be given twice.
    pub fn sign(&self, number: u64, header: &[u8]) -> [u8; 16] {
        let tag =
            self.sending.seal_in_place_separate_tag(nonce(number), Aad::from(header), &mut []);
        tag.expect("a header is short").as_ref().try_into().expect("it is this cipher's tag")
    }

    /// Whether the other end made `tag`.
    pub fn verify(&self, number: u64, header: &[u8], mut tag: [u8; 16]) -> bool {
        self.receiving.open_in_place(nonce(number), Aad::from(header), &mut tag).is_ok()
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
