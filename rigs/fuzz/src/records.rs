//! What somebody on the network can do to an encrypted connection. The input is their script.

use onecopy_auth::Channel;

use crate::Target;
use crate::handshake::{CREDENTIAL, SERVER};

pub const TARGET: Target = Target { name: "records", samples, parse };

const MAX_STEPS: usize = 32;

/// Each step is what to do, and a number.
fn samples() -> Vec<Vec<u8>> {
    let (send, deliver) = (0, 1);
    vec![
        vec![send, 0, 9, deliver, 0, 3, send, 32, 40],
        vec![send, 70, 0, deliver, 64, 0, send, 0, 1],
    ]
}

fn parse(script: &[u8]) -> bool {
    let (mut dialler, mut server) = connect();
    let (mut sent, mut wire, mut heard) = (Vec::new(), Vec::new(), Vec::new());
    let (mut is_whole, mut is_open) = (true, true);
    for &[step, high, low] in script.as_chunks().0.iter().take(MAX_STEPS) {
        let number = usize::from(u16::from_be_bytes([high, low]));
        let (start, at) = (sent.len(), number.min(wire.len()));
        is_whole &= step % 8 < 2;
        match step % 8 {
            0 => {
                sent.extend((start..start + number).map(|index| (index % 251) as u8));
                dialler.seal(&sent[start..], &mut wire);
            }
            1 => is_open &= server.open(wire.drain(..at).as_slice(), &mut heard).is_ok(),
            2 => wire.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= step),
            3 => wire.truncate(at),
            4 => drop(wire.drain(..at)),
            5 => wire.extend_from_within(..at),
            6 => wire.rotate_left(at),
            _ => drop(wire.splice(..0, script.iter().copied().skip(low.into()).take(high.into()))),
        }
    }
    is_open &= server.open(&wire, &mut heard).is_ok();
    assert!(sent.starts_with(&heard), "it let through what was not sent");
    assert!(!is_whole || is_open && heard == sent, "it lost what nobody touched");
    is_open
}

fn connect() -> (Channel, Channel) {
    let remote = [192, 0, 2, 1].into();
    let mut ends =
        [Channel::dial(&CREDENTIAL, remote, SERVER), Channel::accept(&CREDENTIAL, remote)];
    for _ in 0..4 {
        let mut flight = Vec::new();
        ends[0].seal(&[], &mut flight);
        ends[1].open(&flight, &mut Vec::new()).expect("it is valid");
        ends.reverse();
    }
    ends.into()
}
