//! One connection's TLS, without its I/O.

use std::io::{BufRead, Write};
use std::net::IpAddr;

use rustls::pki_types::ServerName;
use rustls::{ClientConnection, Connection, ServerConnection};

use crate::{AuthError, Credential, Holder, Pass, tls};

/// [`Channel::open`] yields at most this much more than it is given: the rest of one record.
pub const MAX_RECORD: usize = 17 << 10;
/// A record's header, whose last two bytes are the length of what follows.
const HEADER: usize = 5;

/// Stands between a connection's messages and its socket.
///
/// If both ends allow it, each closes its half of TLS right after the handshake, and what it sends
/// from then on is in the clear.
pub struct Channel {
    tls: Connection,
    credential: Credential,
    /// Who must answer, if we dialled.
    wanted: Option<Holder>,
    peer: Option<Pass>,
    sends_clear: bool,
    receives_clear: bool,
    /// What has come of the current record's header, and how much of its body has yet to.
    header: Vec<u8>,
    body_left: usize,
}

impl Channel {
    /// For a connection that we make to `wanted`, at `remote`.
    pub fn dial(credential: &Credential, remote: IpAddr, wanted: Holder) -> Self {
        let name = ServerName::try_from(tls::NAME).expect("it is a host name");
        let tls = ClientConnection::new(credential.dialling(remote), name);
        Self::new(tls.expect("the settings are valid").into(), credential, Some(wanted))
    }

    /// For a connection from `remote`. The caller may hold a revoked credential: look with
    /// [`Self::check_peer`] at its first message, so that it can be told.
    pub fn accept(credential: &Credential, remote: IpAddr) -> Self {
        let tls = ServerConnection::new(credential.accepting(remote));
        Self::new(tls.expect("the settings are valid").into(), credential, None)
    }

    fn new(mut tls: Connection, credential: &Credential, wanted: Option<Holder>) -> Self {
        // `seal` empties it at once.
        tls.set_buffer_limit(None);
        Self {
            tls,
            credential: credential.clone(),
            wanted,
            peer: None,
            sends_clear: false,
            receives_clear: false,
            header: Vec::new(),
            body_left: 0,
        }
    }

    /// Who is at the other end, once the handshake is done.
    pub fn peer(&self) -> Option<&Pass> {
        self.peer.as_ref()
    }

    /// Fails if the other end's credential is revoked or has expired by now.
    pub fn check_peer(&self) -> Result<(), AuthError> {
        self.peer.as_ref().map_or(Ok(()), |pass| self.credential.check(pass))
    }

    /// Whether it has nothing left to do but to copy bytes.
    pub fn is_spent(&self) -> bool {
        self.receives_clear && !self.tls.wants_write()
    }

    /// Takes bytes from the socket, and writes those of messages to `clear`. Afterwards, even if
    /// it failed, [`Self::seal`] may have something to send.
    pub fn open(&mut self, mut wire: &[u8], mut clear: impl Write) -> Result<(), AuthError> {
        let mut deliver = |bytes: &[u8]| clear.write_all(bytes).expect("the caller leaves room");
        while !wire.is_empty() && !self.receives_clear {
            let mut piece = self.split_off_piece(&mut wire);
            while !piece.is_empty() {
                if !matches!(self.tls.read_tls(&mut piece), Ok(1..)) {
                    return Err(rustls::Error::General("a record is out of place".into()).into());
                }
                let state = self.tls.process_new_packets()?;
                if self.peer.is_none() && !self.tls.is_handshaking() {
                    self.end_handshake()?;
                }
                self.receives_clear = self.sends_clear && state.peer_has_closed();
                let mut reader = self.tls.reader();
                while let Ok(bytes @ [_, ..]) = reader.fill_buf() {
                    let count = bytes.len();
                    deliver(bytes);
                    reader.consume(count);
                }
            }
        }
        deliver(wire);
        Ok(())
    }

    /// Appends to `wire` what TLS has to say and, once the handshake is done, all of `clear`.
    /// Says whether it took `clear`.
    pub fn seal(&mut self, clear: &[u8], wire: &mut Vec<u8>) -> bool {
        if self.peer.is_some() && !self.sends_clear {
            self.tls.writer().write_all(clear).expect("its buffer has no limit");
        }
        while self.tls.wants_write() {
            self.tls.write_tls(wire).expect("memory takes every byte");
        }
        if self.sends_clear {
            wire.extend_from_slice(clear);
        }
        self.peer.is_some()
    }

    /// The next bytes for TLS. They stay within one record, as the clear may begin after it.
    fn split_off_piece<'a>(&mut self, wire: &mut &'a [u8]) -> &'a [u8] {
        let for_header = (HEADER - self.header.len()).min(wire.len());
        self.header.extend_from_slice(&wire[..for_header]);
        if let (1.., &[_, _, _, high, low]) = (for_header, &self.header[..]) {
            self.body_left = u16::from_be_bytes([high, low]).into();
        }
        let for_body = self.body_left.min(wire.len() - for_header);
        self.body_left -= for_body;
        if self.header.len() == HEADER && self.body_left == 0 {
            self.header.clear();
        }
        wire.split_off(..for_header + for_body).expect("it has that many")
    }

    fn end_handshake(&mut self) -> Result<(), AuthError> {
        let certificate = self.tls.peer_certificates().and_then(<[_]>::first);
        let pass = certificate.and_then(|it| Pass::of(it)).ok_or(AuthError::Anonymous)?;
        if let Some(wanted) = self.wanted.take() {
            if pass.holder != wanted {
                return Err(AuthError::WrongPeer { wanted, actual: pass.holder });
            }
            self.credential.check(&pass)?;
        }
        self.peer = Some(pass);
        if self.tls.alpn_protocol() == Some(tls::CLEAR) {
            self.tls.send_close_notify();
            self.sends_clear = true;
        }
        Ok(())
    }
}
