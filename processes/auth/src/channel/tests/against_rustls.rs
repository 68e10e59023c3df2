//! A channel against plain rustls, which has a record layer of its own.

use std::io::{Read, Write};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::ConnectionTrafficSecrets;
use rustls::ContentType::{self, ApplicationData};
use rustls::crypto::cipher;
use rustls::{AlertDescription as Alert, ClientConnection, Connection, Error, ServerConnection};

use super::*;
use crate::channel::key::Key;
use crate::channel::records::KEY_USES;

/// A channel, and rustls at its other end.
struct Mixed(Channel, Connection);

impl Mixed {
    /// One in which the channel dialled, and one in which rustls did.
    fn both() -> [Self; 2] {
        let credential = credential(Encryption::Always);
        let client =
            ClientConnection::new(credential.dialling(HOST), tls::NAME.try_into().unwrap());
        let server = ServerConnection::new(credential.accepting(HOST));
        let mut both = [
            Self(Channel::dial(&credential, HOST, SERVER), server.unwrap().into()),
            Self(Channel::accept(&credential, HOST), client.unwrap().into()),
        ];
        for mixed in &mut both {
            mixed.1.set_buffer_limit(None);
            for _ in 0..2 {
                mixed.send(&[]).unwrap();
                mixed.receive(&[]).unwrap();
            }
        }
        both
    }

    /// What rustls makes of the channel's sending `clear`, and how many bytes that took.
    fn send(&mut self, clear: &[u8]) -> Result<(Vec<u8>, usize), Error> {
        let (wire, mut heard) = (sealed(&mut self.0, clear), Vec::new());
        let mut rest = &wire[..];
        while !rest.is_empty() {
            self.1.read_tls(&mut rest).unwrap();
            let count = self.1.process_new_packets()?.plaintext_bytes_to_read();
            self.1.reader().take(count as u64).read_to_end(&mut heard).unwrap();
        }
        Ok((heard, wire.len()))
    }

    /// What the channel makes of rustls's sending `clear`.
    fn receive(&mut self, clear: &[u8]) -> Result<Vec<u8>, AuthError> {
        let mut wire = Vec::new();
        self.1.writer().write_all(clear).unwrap();
        while self.1.wants_write() {
            self.1.write_tls(&mut wire).unwrap();
        }
        opened(&mut self.0, &wire)
    }

    /// Sends a byte, and says whether the channel changed its key first.
    fn updates(&mut self) -> bool {
        let (heard, length) = self.send(b"x").unwrap();
        assert_eq!(heard, b"x");
        length > HEADER + 18
    }
}

#[test]
fn rustls_understands_records_of_every_size() {
    for mut mixed in Mixed::both() {
        for length in [1, 2, 8230, MAX_CONTENT - 1, MAX_CONTENT, MAX_CONTENT + 1, 1 << 20] {
            assert_eq!(mixed.send(&message(length)).unwrap().0, message(length));
            assert_eq!(mixed.receive(&message(length)).unwrap(), message(length));
        }
    }
}

#[test]
fn a_key_is_changed_when_it_is_used_up() {
    for mut mixed in Mixed::both() {
        let updates = Vec::from_iter((0..2 * KEY_USES + 9).filter(|_| mixed.updates()));
        assert_eq!(updates, [KEY_USES, 2 * KEY_USES]);
    }
}

#[test]
fn a_key_is_changed_when_the_other_end_asks() {
    for mut mixed in Mixed::both() {
        for _ in 0..100 {
            mixed.1.refresh_traffic_keys().unwrap();
            (0..256).for_each(|_| assert_eq!(mixed.receive(b"y").unwrap(), b"y"));
            assert!(mixed.updates() && !mixed.updates());
        }
    }
}

#[test]
fn a_flood_of_new_keys_ends_the_connection() {
    for mut mixed in Mixed::both() {
        let taken = (0..100).take_while(|_| {
            mixed.1.refresh_traffic_keys().unwrap();
            mixed.receive(b"y").is_ok()
        });
        assert_eq!(taken.count(), 32);
        assert_eq!(mixed.send(b"x"), Err(Error::AlertReceived(Alert::UnexpectedMessage)));
    }
}

/// Has the channel open a record that holds `inner` (content, type and padding), with `kind` in
/// its header. Gives the content, or the alert that came back.
fn verdicts_on(kind: ContentType, inner: &[u8]) -> [Result<Vec<u8>, Alert>; 2] {
    Mixed::both().map(|Mixed(mut channel, tls)| {
        let secrets = tls.dangerous_extract_secrets().unwrap();
        let (number, ConnectionTrafficSecrets::Aes128Gcm { key, iv }) = secrets.tx else {
            panic!()
        };
        let [high, low] = (inner.len() as u16 + 16).to_be_bytes();
        let (header, mut body) = ([kind.into(), 3, 3, high, low], inner.to_vec());
        let nonce = Nonce::assume_unique_for_key(cipher::Nonce::new(&iv, number).0);
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).unwrap());
        key.seal_in_place_append_tag(nonce, Aad::from(header), &mut body).unwrap();
        opened(&mut channel, &[&header[..], &body].concat()).map_err(|_| {
            let (wire, mut room) = (sealed(&mut channel, b"more"), [0; 32]);
            match Key::new(secrets.rx).open(&wire, &mut room).unwrap() {
                (ContentType::Alert, &[2, alert]) => alert.into(),
                other => panic!("{other:?} is no fatal alert"),
            }
        })
    })
}

#[test]
fn padding_is_removed_up_to_the_limit_of_a_record() {
    let padded = |length| {
        let mut inner = b"pay\0\x17".to_vec();
        inner.resize(length, 0);
        verdicts_on(ApplicationData, &inner)
    };
    for length in [5, 6, MAX_CONTENT + 1] {
        assert_eq!(padded(length), [0, 1].map(|_| Ok(b"pay\0".to_vec())));
    }
    for length in [MAX_CONTENT + 2, MAX_RECORD] {
        assert_eq!(padded(length), [const { Err(Alert::RecordOverflow) }; 2], "{length}");
    }
}

#[test]
fn an_authentic_record_that_tls_forbids_is_unexpected() {
    let cases: [(_, _, &[u8]); 8] = [
        ("another outer type", ContentType::Handshake, b"pay\x17"),
        ("padding alone", ApplicationData, &[0; 9]),
        ("nothing", ApplicationData, &[]),
        ("an empty handshake message", ApplicationData, &[22]),
        ("a key update with more behind it", ApplicationData, &[24, 0, 0, 1, 0, 24, 22]),
        ("half an alert", ApplicationData, &[1, 21]),
        ("a change of cipher", ApplicationData, &[1, 20]),
        ("an unknown type", ApplicationData, &[1, 99]),
    ];
    let wrong = cases.iter().filter(|(_, kind, inner)| {
        verdicts_on(*kind, inner) != [const { Err(Alert::UnexpectedMessage) }; 2]
    });
    assert_eq!(Vec::from_iter(wrong.map(|case| case.0)), [""; 0]);
}

#[test]
fn closing_tls_does_not_make_an_encrypted_connection_clear() {
    for mut mixed in Mixed::both() {
        mixed.1.send_close_notify();
        mixed.receive(&[]).unwrap();
        assert!(opened(&mut mixed.0, b"a frame in the clear").is_err());
    }
}
