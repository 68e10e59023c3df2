//! A channel against plain rustls, which has a record layer of its own, and against a wire that
//! somebody meddles with.

use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use onecopy_wire::{ClusterId, ServerId};
use rustls::ConnectionTrafficSecrets;
use rustls::ContentType::{self, ApplicationData};
use rustls::crypto::cipher;
use rustls::{AlertDescription as Alert, ClientConnection, Connection, Error, ServerConnection};

use super::key::Key;
use super::records::KEY_USES;
use super::split::{HEADER, MAX_CONTENT};
use super::*;
use crate::{Access, Authority, Encryption};

const SERVER: Holder = Holder::Server(ServerId(0));
const HOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

fn credentials<const N: usize>(holders: [Holder; N], encryption: Encryption) -> [Credential; N] {
    let (dir, cluster) = (tempfile::tempdir().unwrap(), ClusterId(7));
    let authority = Authority::create(&dir.path().join("keys"), cluster).unwrap();
    let files = holders.map(|holder| authority.issue(holder, None).unwrap().0);
    files.map(|file| Credential::load(&file, cluster, encryption).unwrap())
}

fn credential(encryption: Encryption) -> Credential {
    let [credential] = credentials([SERVER], encryption);
    credential
}

fn sealed(channel: &mut Channel, clear: &[u8]) -> Vec<u8> {
    let mut wire = Vec::new();
    channel.seal(clear, &mut wire);
    wire
}

fn opened(channel: &mut Channel, wire: &[u8]) -> Result<Vec<u8>, AuthError> {
    let mut clear = Vec::new();
    channel.open(wire, &mut clear).map(|()| clear)
}

fn pair(credential: &Credential) -> (Channel, Channel) {
    pair_of(credential, credential)
}

fn pair_of(dialling: &Credential, accepting: &Credential) -> (Channel, Channel) {
    let mut dialler = Channel::dial(dialling, HOST, SERVER);
    let mut server = Channel::accept(accepting, HOST);
    for _ in 0..2 {
        opened(&mut server, &sealed(&mut dialler, &[])).unwrap();
        opened(&mut dialler, &sealed(&mut server, &[])).unwrap();
    }
    (dialler, server)
}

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

/// It ends in a zero for some lengths, which must not be taken for padding.
fn message(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251 * (index % 2)) as u8).collect()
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

#[test]
fn bytes_may_arrive_in_pieces_of_any_size() {
    for encryption in [Encryption::Always, Encryption::Never] {
        let (credential, message) = (credential(encryption), message(40_000));
        for piece in [1, 2, 4, 5, 6, 1448, MAX_RECORD, 100_000] {
            let mut ends =
                [Channel::dial(&credential, HOST, SERVER), Channel::accept(&credential, HOST)];
            for turn in 0..4 {
                let (mut wire, mut heard) = (Vec::new(), Vec::new());
                assert_eq!(ends[0].seal(&message, &mut wire), turn >= 2);
                wire.chunks(piece).for_each(|piece| ends[1].open(piece, &mut heard).unwrap());
                assert_eq!(heard, if turn >= 2 { &message[..] } else { &[] });
                ends.reverse();
            }
            assert!(ends.iter().all(|end| end.is_spent() == (encryption == Encryption::Never)));
        }
    }
}

#[test]
fn no_changed_bit_gets_through() {
    let credential = credential(Encryption::Always);
    for bit in 0..8 * (HEADER + 20) {
        let (mut dialler, mut server) = pair(&credential);
        // Enough follows for any length that the header may now give.
        let mut wire =
            [sealed(&mut dialler, b"pay"), sealed(&mut dialler, &message(1 << 15))].concat();
        wire[bit / 8] ^= 1 << (bit % 8);
        assert!(opened(&mut server, &wire).is_err(), "bit {bit}");
    }
}

#[test]
fn a_record_out_of_its_place_ends_the_connection_for_good() {
    let credential = credential(Encryption::Always);
    for case in ["replayed", "reordered", "truncated", "reflected", "foreign", "plain alert"] {
        let (mut dialler, mut server) = pair(&credential);
        let [first, second, third] = [b"1", b"2", b"3"].map(|it| sealed(&mut dialler, it));
        let second_of = |end: &mut Channel| [b"1", b"2"].map(|it| sealed(end, it));
        assert_eq!(opened(&mut server, &first).unwrap(), b"1");
        let wrong = match case {
            "replayed" => first,
            "reordered" => third,
            "truncated" => [&second[..HEADER + 1], &third].concat(),
            "reflected" => {
                let own = second_of(&mut server);
                assert_eq!(opened(&mut dialler, &own.concat()).unwrap(), b"12");
                own[1].clone()
            }
            "foreign" => second_of(&mut pair(&credential).0)[1].clone(),
            _ => vec![21, 3, 3, 0, 2, 1, 0],
        };
        let error = opened(&mut server, &wrong).unwrap_err();
        assert!(matches!(error, AuthError::Tampered), "{case}: {error}");
        assert!(opened(&mut server, &second).is_err(), "{case}");

        let mut wire = Vec::new();
        assert!(!server.seal(b"more", &mut wire), "{case}");
        assert!(matches!(opened(&mut dialler, &wire), Err(AuthError::Tampered)), "{case}");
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

#[test]
fn a_handshake_is_limited_in_records_and_in_bytes() {
    let credential = credential(Encryption::Always);
    let endless_hello = [&[1, 0, 0xff, 0xff], &[0; 0xfffe][..]].concat();
    for (size, allowed) in [(1u16, 32), (8000, 3)] {
        let mut server = Channel::accept(&credential, HOST);
        let taken = endless_hello.chunks(size.into()).take_while(|part| {
            opened(&mut server, &[&[22, 3, 1], &size.to_be_bytes()[..], part].concat()).is_ok()
        });
        assert_eq!(taken.count(), allowed);
    }
}

#[test]
fn the_longest_credential_fits_a_handshake() {
    let volumes = (0..Access::MAX_VOLUMES).map(|number| format!("{number:064}")).collect();
    let node = Holder::Node("n".repeat(64), Access { volumes, read_only: false });
    let [dialling, accepting] = credentials([node.clone(), SERVER], Encryption::Always);
    assert_eq!(pair_of(&dialling, &accepting).1.peer().unwrap().holder, node);
}
