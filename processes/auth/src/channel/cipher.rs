//! AES-128-GCM, by the library that is quicker on this processor. Both give the same bytes.
//!
//! AWS-LC has wide AES only with AVX-512. Ring has it with AVX2, but works only in place, which
//! costs a copy. See journal/copies-and-the-cipher.md.

use aws_lc_rs::aead as aws_lc;
use onecopy_wire::copy;
use ring::aead as ring;

pub const TAG: usize = 16;
pub type Nonce = [u8; 12];

pub enum Cipher {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

#[cfg(target_arch = "x86_64")]
fn is_ring_quicker() -> bool {
    is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f")
}

#[cfg(not(target_arch = "x86_64"))]
fn is_ring_quicker() -> bool {
    false
}

impl Cipher {
    pub fn new(key: &[u8]) -> Self {
        if is_ring_quicker() { Self::ring(key) } else { Self::aws_lc(key) }
    }

    fn aws_lc(key: &[u8]) -> Self {
        let key = aws_lc::UnboundKey::new(&aws_lc::AES_128_GCM, key);
        Self::AwsLc(aws_lc::LessSafeKey::new(key.expect("it is this cipher's key")))
    }

    fn ring(key: &[u8]) -> Self {
        let key = ring::UnboundKey::new(&ring::AES_128_GCM, key);
        Self::Ring(ring::LessSafeKey::new(key.expect("it is this cipher's key")).into())
    }

    /// Appends `content` and one `last` byte to `wire`, encrypted, and then the tag.
    pub fn seal(&self, nonce: Nonce, header: &[u8], content: &[u8], last: u8, wire: &mut Vec<u8>) {
        match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                let header = aws_lc::Aad::from(header);
                key.seal_out_of_place_append(nonce, header, content, &[last], wire)
                    .expect("a record is short");
            }
            Self::Ring(key) => {
                let (nonce, start) = (ring::Nonce::assume_unique_for_key(nonce), wire.len());
                wire.reserve(content.len() + 1 + TAG);
                copy::append(wire, content);
                wire.push(last);
                let header = ring::Aad::from(header);
                let tag = key.seal_in_place_separate_tag(nonce, header, &mut wire[start..]);
                wire.extend_from_slice(tag.expect("a record is short").as_ref());
            }
        }
    }

    /// Decrypts `sealed` into `clear`, which is as long. Says whether the tag was right.
    #[must_use]
    pub fn open(
        &self,
        nonce: Nonce,
        header: &[u8],
        (sealed, tag): (&[u8], &[u8; TAG]),
        clear: &mut [u8],
    ) -> bool {
        match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                let header = aws_lc::Aad::from(header);
                key.open_separate_gather(nonce, header, sealed, tag, clear).is_ok()
            }
            Self::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce);
                let header = ring::Aad::from(header);
                copy::fill(clear, sealed);
                key.open_in_place_separate_tag(nonce, header, (*tag).into(), clear, 0..).is_ok()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_libraries_seal_alike_and_refuse_any_change() {
        let ciphers = [Cipher::aws_lc, Cipher::ring].map(|new| new(&[9; 16]));
        for length in [0, 15, 60, 8250, 1 << 14] {
            let content = Vec::from_iter((0..length).map(|it| (it % 251) as u8));
            let [wire, other] = ciphers.each_ref().map(|cipher| {
                let mut wire = b"head".to_vec();
                cipher.seal([1; 12], b"head", &content, 23, &mut wire);
                wire
            });
            assert_eq!(wire, other);
            for cipher in &ciphers {
                let open = |nonce, wire: &[u8]| {
                    let (body, mut clear) = (wire[4..].split_last_chunk()?, vec![0; length + 1]);
                    cipher.open([nonce; 12], &wire[..4], body, &mut clear).then_some(clear)
                };
                assert_eq!(open(1, &wire), Some([&content[..], &[23]].concat()));
                assert_eq!(open(2, &wire), None);
                for place in [0, 4, 4 + length, wire.len() - 1] {
                    let mut changed = wire.clone();
                    changed[place] ^= 1;
                    assert_eq!(open(1, &changed), None);
                }
            }
        }
    }
}
