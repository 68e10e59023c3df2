//! All that an NBD client sends: its options, and then its requests.

use std::io::{self, Read, Write};

use onecopy_nbd::parsers::{Export, Inbound, negotiate};

use crate::Target;

pub const TARGET: Target = Target { name: "nbd", samples, parse };

const EXPORT: Export<'_> = Export { name: "db", size: 1 << 20, read_only: false };

/// Says these bytes, and hears nothing.
struct Client<'a>(&'a [u8]);

impl Read for Client<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into)
    }
}

impl Write for Client<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn samples() -> Vec<Vec<u8>> {
    let option = |number: u32, data: &[u8]| {
        [b"IHAVEOPT", &number.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat()
    };
    let request = |command: u32, offset: u32, length: u32| {
        [0x2560_9513, command, 0, 0, 0, offset, length].map(u32::to_be_bytes).concat()
    };
    let requests = [request(1, 8190, 4), b"data".into(), request(0, 0, 512), request(4, 0, 8192)];
    let choices = [
        option(1, b"db"),
        [
            option(3, b""),
            option(8, b""),
            option(10, b"\0\0\0\0\0\0\0\x01\0\0\0\x0fbase:allocation"),
            option(7, b"\0\0\0\x02db\0\0"),
        ]
        .concat(),
    ];
    choices.map(|choice| [vec![0, 0, 0, 3], choice, requests.concat()].concat()).into()
}

fn parse(bytes: &[u8]) -> bool {
    converse(Client(bytes)).unwrap_or(false)
}

fn converse(mut client: Client<'_>) -> io::Result<bool> {
    let (goes_on, mut inbound) = (negotiate(&mut client, &EXPORT)?.is_some(), Inbound::default());
    while goes_on && inbound.fill(&mut client)? > 0 {
        while let Some((header, payload)) = inbound.next(|_| true)? {
            assert!(payload.len() <= header.memory());
            assert!(header.range(EXPORT.size).map_or(true, |range| range.end <= EXPORT.size));
        }
    }
    Ok(goes_on)
}
