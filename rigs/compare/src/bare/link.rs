//! Messages on one connection. Each is a record of a length, a header, perhaps a block, and a tag
//! if it is sealed. A block goes straight from a cold frame to the wire, and from there into one.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use anyhow::{Result, anyhow};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use onecopy_wire::BLOCK_SIZE;

pub const HEADER: usize = 64;
/// A header and a block.
pub const FRAME: usize = HEADER + BLOCK_SIZE;
/// As long as that of a TLS record.
const PREFIX: usize = 5;
const TAG: usize = 16;

pub struct Link {
    pub socket: TcpStream,
    /// For sending and for receiving.
    keys: Option<[Key; 2]>,
    out: Vec<u8>,
    sent: usize,
    /// The start of a record whose rest has yet to come.
    partial: Vec<u8>,
}

struct Key {
    key: LessSafeKey,
    uses: u64,
}

impl Key {
    /// Only the cost matters, so it is no secret.
    fn between(from: usize, to: usize) -> Self {
        let bytes = ((from as u128) << 64 | to as u128).to_le_bytes();
        let key = UnboundKey::new(&AES_128_GCM, &bytes).expect("it has the cipher's length");
        Self { key: LessSafeKey::new(key), uses: 0 }
    }

    fn nonce(&mut self) -> Nonce {
        self.uses += 1;
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.uses.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

impl Link {
    pub fn new(socket: TcpStream, (me, other): (usize, usize), encrypted: bool) -> Self {
        let keys = encrypted.then(|| [Key::between(me, other), Key::between(other, me)]);
        let (out, partial) = (Vec::with_capacity(16 * FRAME), Vec::with_capacity(2 * FRAME));
        Self { socket, keys, out, sent: 0, partial }
    }

    pub fn has_unsent(&self) -> bool {
        !self.out.is_empty()
    }

    pub fn queue(&mut self, message: &[u8]) {
        let [low, high] = (message.len() as u16).to_le_bytes();
        let prefix: [u8; PREFIX] = [low, high, 0, 0, 0];
        self.out.extend_from_slice(&prefix);
        let Some([key, _]) = &mut self.keys else { return self.out.extend_from_slice(message) };
        let nonce = key.nonce();
        key.key
            .seal_out_of_place_append(nonce, Aad::from(prefix), message, &[], &mut self.out)
            .expect("a record is short");
    }

    /// Sends what the socket takes. An end that has closed takes all.
    pub fn flush(&mut self) {
        if self.has_unsent() {
            self.sent += match self.socket.write(&self.out[self.sent..]) {
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                Err(_) => self.out.len() - self.sent,
            };
            if 2 * self.sent >= self.out.len() {
                self.out.drain(..std::mem::take(&mut self.sent));
            }
        }
    }

    /// Reads once. Gives the bytes for [`Self::open`], which fill `room` if more may be waiting.
    pub fn receive<'a>(&mut self, room: &'a mut [u8]) -> &'a [u8] {
        let kept = self.partial.len();
        room[..kept].copy_from_slice(&self.partial);
        self.partial.clear();
        let count = self.socket.read(&mut room[kept..]).unwrap_or(0);
        &room[..kept + count]
    }

    /// Moves the first message of `bytes` to the room for its length, and gives its header.
    /// `None` if there is no whole one, and then it keeps the rest for the next read.
    pub fn open<'a>(
        &mut self,
        bytes: &mut &[u8],
        room: impl FnOnce(usize) -> &'a mut [u8],
    ) -> Result<Option<[u8; HEADER]>> {
        let tag = if self.keys.is_some() { TAG } else { 0 };
        let whole = bytes.split_first_chunk::<PREFIX>().and_then(|(prefix, rest)| {
            let length = usize::from(u16::from_le_bytes([prefix[0], prefix[1]]));
            let (body, rest) = rest.split_at_checked(length + tag)?;
            Some((prefix, body.split_at(length), rest))
        });
        let Some((prefix, (message, tag), rest)) = whole else {
            self.partial.extend_from_slice(bytes);
            return Ok(None);
        };
        let room = room(message.len());
        match &mut self.keys {
            None => room.copy_from_slice(message),
            Some([_, key]) => {
                let nonce = key.nonce();
                let opened =
                    key.key.open_separate_gather(nonce, Aad::from(prefix), message, tag, room);
                opened.map_err(|_| anyhow!("a record does not match its tag"))?;
            }
        }
        *bytes = rest;
        Ok(room.first_chunk().copied())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    fn pair(encrypted: bool) -> [Link; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let dialled = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let accepted = listener.accept().unwrap().0;
        [Link::new(dialled, (0, 1), encrypted), Link::new(accepted, (1, 0), encrypted)]
    }

    #[test]
    fn messages_arrive_whole_however_the_reads_cut_them() {
        for encrypted in [false, true] {
            let [mut sender, mut receiver] = pair(encrypted);
            let sent = [vec![1; FRAME], vec![2; HEADER], vec![3; FRAME]];
            sent.iter().for_each(|message| sender.queue(message));
            assert_eq!(sender.out.windows(HEADER).any(|it| it == sent[1]), !encrypted);
            sender.flush();
            let (mut received, mut message) = (Vec::new(), Vec::new());
            while received.len() < sent.len() {
                let mut room = vec![0; receiver.partial.len() + 3];
                let mut bytes = receiver.receive(&mut room);
                while receiver
                    .open(&mut bytes, |length| resized(&mut message, length))
                    .unwrap()
                    .is_some()
                {
                    received.push(message.clone());
                }
            }
            assert_eq!(received, sent);
        }
    }

    fn resized(message: &mut Vec<u8>, length: usize) -> &mut [u8] {
        message.resize(length, 0);
        message
    }
}
