//! The protection of one record, as in RFC 8446, section 5.2.

use rustls::crypto::cipher::{self, Iv, make_tls13_aad};
use rustls::{ConnectionTrafficSecrets, ContentType, Error};

use super::cipher::{Cipher, Nonce, TAG};
use super::split::{HEADER, MAX_CONTENT};

/// One direction's key, with the number of its next record. No number is used twice.
pub struct Key {
    cipher: Cipher,
    iv: Iv,
    next: u64,
}

impl Key {
    pub fn new((next, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("the settings allow no other cipher");
        };
        Self { cipher: Cipher::new(key.as_ref()), iv, next }
    }

    /// How many records it has been used for.
    pub fn uses(&self) -> u64 {
        self.next
    }

    /// Appends a record to `wire`.
    pub fn seal(&mut self, kind: ContentType, content: &[u8], wire: &mut Vec<u8>) {
        let (nonce, header) = (self.nonce(), make_tls13_aad(content.len() + 1 + TAG));
        wire.extend_from_slice(&header);
        self.cipher.seal(nonce, &header, content, kind.into(), wire);
    }

    /// Opens a whole record into the start of `room`, and returns its kind and content.
    pub fn open<'a>(
        &mut self,
        record: &[u8],
        room: &'a mut [u8],
    ) -> Result<(ContentType, &'a [u8]), Error> {
        let (header, body) = record.split_at(HEADER);
        // By the header, as the longest ones come without their body.
        if usize::from(u16::from_be_bytes([header[3], header[4]])) > MAX_CONTENT + 1 + TAG {
            return Err(Error::PeerSentOversizedRecord);
        }
        let (sealed, tag) = body.split_last_chunk::<TAG>().ok_or(Error::DecryptError)?;
        let (nonce, padded) = (self.nonce(), &mut room[..sealed.len()]);
        if !self.cipher.open(nonce, header, (sealed, tag), padded) {
            return Err(Error::DecryptError);
        }
        match (header[0].into(), padded.iter().rposition(|&byte| byte != 0)) {
            (ContentType::ApplicationData, Some(end)) => Ok((padded[end].into(), &padded[..end])),
            _ => Err(super::out_of_place()),
        }
    }

    fn nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.next);
        self.next += 1;
        nonce.0
    }
}
