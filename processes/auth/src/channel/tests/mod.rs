//! Two channels, and a wire that somebody meddles with.

mod against_rustls;

use std::net::{IpAddr, Ipv4Addr};

use onecopy_wire::{ClusterId, ServerId};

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

/// It ends in a zero for some lengths, which must not be taken for padding.
fn message(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251 * (index % 2)) as u8).collect()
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
