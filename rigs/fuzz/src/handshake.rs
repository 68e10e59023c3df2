//! What a stranger sends to a port, before it has shown a credential.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::LazyLock;

use onecopy_auth::{Authority, Channel, Credential, Encryption, Holder};
use onecopy_wire::{ClusterId, ServerId};

use crate::Target;

pub const TARGET: Target = Target { name: "handshake", samples, parse };

pub const SERVER: Holder = Holder::Server(ServerId(0));
const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

pub static CREDENTIAL: LazyLock<Credential> = LazyLock::new(|| {
    let (dir, cluster) = (tempfile::tempdir().expect("a temporary directory"), ClusterId(7));
    Authority::create(&dir.path().join("keys"), cluster)
        .and_then(|authority| authority.issue(SERVER, None))
        .and_then(|(path, _)| Credential::load(&path, cluster, Encryption::Remote))
        .expect("a credential")
});

/// A dialler's first flight, the same in several records, and all that it sent in a handshake that succeeded.
fn samples() -> Vec<Vec<u8>> {
    let mut dialler = Channel::dial(&CREDENTIAL, LOOPBACK, SERVER);
    let mut server = Channel::accept(&CREDENTIAL, LOOPBACK);
    let (mut first, mut answer) = (Vec::new(), Vec::new());
    dialler.seal(&[], &mut first);
    server.open(&first, &mut Vec::new()).expect("it is valid");
    server.seal(&[], &mut answer);
    dialler.open(&answer, &mut Vec::new()).expect("it is valid");
    let mut whole = first.clone();
    dialler.seal(b"a message", &mut whole);
    let record = |part: &[u8]| [&[22, 3, 1, 0, part.len() as u8], part].concat();
    vec![first[5..].chunks(50).flat_map(record).collect(), first, whole]
}

fn parse(bytes: &[u8]) -> bool {
    let (mut server, mut let_through) = (Channel::accept(&CREDENTIAL, LOOPBACK), Vec::new());
    let piece = 1 + bytes.len() % 97;
    let opened = bytes.chunks(piece).try_for_each(|piece| server.open(piece, &mut let_through));
    assert!(!server.seal(b"a message", &mut Vec::new()), "it would speak to a stranger");
    assert!(server.peer().is_none() && let_through.is_empty(), "it was let in without a key");
    opened.is_ok()
}
