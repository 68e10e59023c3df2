//! One connection's TLS, without its I/O.

mod cipher;
mod handshake;
mod key;
mod records;
mod split;
#[cfg(test)]
mod tests;

use std::mem;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use handshake::Handshake;
use records::Records;
use rustls::CommonState;
pub use split::MAX_RECORD;
use split::Splitter;

use crate::{AuthError, Credential, Holder, Pass, tls};

enum Stage {
    /// With who must answer, if we dialled.
    Handshake(Box<Handshake>, Option<Holder>),
    Sealed(Records),
    /// We have closed our half of TLS, and the other end has yet to.
    SendsClear(Records),
    Clear,
    /// Nothing more passes, either way.
    Failed(AuthError),
}

/// Stands between a connection's messages and its socket.
///
/// If both ends allow it, each closes its half of TLS right after the handshake, and what it sends
/// from then on is in the clear.
pub struct Channel {
    stage: Stage,
    splitter: Splitter,
    /// What TLS itself has to say, ahead of any message.
    unsent: Vec<u8>,
    credential: Credential,
    peer: Option<Pass>,
}

impl Channel {
    /// For a connection that we make to `wanted`, at `remote`.
    pub fn dial(credential: &Credential, remote: IpAddr, wanted: Holder) -> Self {
        let mut config = credential.dialling(remote);
        Arc::make_mut(&mut config).alpn_protocols.push(crate::tls::URGENT.to_vec());
        Self::dial_with(config, credential, wanted)
    }

    /// The same for a database node, which [claims no urgency](Self::claims_urgency).
    pub fn dial_as_node(credential: &Credential, remote: IpAddr, wanted: Holder) -> Self {
        Self::dial_with(credential.dialling(remote), credential, wanted)
    }

    fn dial_with(
        config: Arc<rustls::ClientConfig>,
        credential: &Credential,
        wanted: Holder,
    ) -> Self {
        let mut unsent = Vec::new();
        let handshake = Handshake::dial(config, &mut unsent);
        Self { unsent, ..Self::new(handshake, credential, Some(wanted)) }
    }

    /// The same, through a relay. Even one on this host is a third party, and so counts as remote.
    pub fn dial_relayed(credential: &Credential, wanted: Holder) -> Self {
        Self::dial_as_node(credential, Ipv4Addr::UNSPECIFIED.into(), wanted)
    }

    /// For a connection from `remote`. The caller may hold a revoked credential: look with
    /// [`Self::check_peer`] at its first message, so that it can be told.
    pub fn accept(credential: &Credential, remote: IpAddr) -> Self {
        Self::new(Handshake::accept(credential.accepting(remote)), credential, None)
    }

    /// The same, for one that comes through a relay.
    pub fn accept_relayed(credential: &Credential) -> Self {
        Self::accept(credential, Ipv4Addr::UNSPECIFIED.into())
    }

    /// Whether a caller's first bytes say that it is no database node. Anyone can send that.
    pub fn claims_urgency(first_bytes: &[u8]) -> bool {
        first_bytes.windows(crate::tls::URGENT.len()).any(|it| it == crate::tls::URGENT)
    }

    fn new(handshake: Handshake, credential: &Credential, wanted: Option<Holder>) -> Self {
        Self {
            stage: Stage::Handshake(handshake.into(), wanted),
            splitter: Splitter::default(),
            unsent: Vec::new(),
            credential: credential.clone(),
            peer: None,
        }
    }

    /// What this end shows.
    pub fn credential(&self) -> &Credential {
        &self.credential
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
        matches!(self.stage, Stage::Clear) && self.unsent.is_empty()
    }

    /// Takes bytes from the socket, puts those of messages at the start of `room`, and counts them.
    /// `room` must also hold a record that began earlier, so [`MAX_RECORD`] more than `wire` is enough.
    ///
    /// A failure is final. Afterwards, failed or not, [`Self::seal`] may have something to send.
    pub fn open_into(&mut self, wire: &[u8], room: &mut [u8]) -> Result<usize, AuthError> {
        self.open_records(wire, room).inspect_err(|error| {
            self.stage = Stage::Failed(error.clone());
        })
    }

    /// As [`Self::open_into`], appending to `clear`.
    pub fn open(&mut self, wire: &[u8], clear: &mut Vec<u8>) -> Result<(), AuthError> {
        let mut room = vec![0; self.splitter.kept() + wire.len()];
        let count = self.open_into(wire, &mut room)?;
        clear.extend_from_slice(&room[..count]);
        Ok(())
    }

    /// Appends to `wire` what TLS has to say and, once the handshake is done, all of `clear`.
    /// Says whether it took `clear`.
    pub fn seal(&mut self, clear: &[u8], wire: &mut Vec<u8>) -> bool {
        wire.extend_from_slice(&mem::take(&mut self.unsent));
        match &mut self.stage {
            Stage::Sealed(records) => records.seal(clear, wire),
            Stage::SendsClear(_) | Stage::Clear => wire.extend_from_slice(clear),
            Stage::Handshake(..) | Stage::Failed(_) => return false,
        }
        true
    }

    fn open_records(&mut self, mut wire: &[u8], room: &mut [u8]) -> Result<usize, AuthError> {
        let mut count = 0;
        loop {
            match &mut self.stage {
                Stage::Handshake(handshake, _) => {
                    let Some(record) = self.splitter.next(&mut wire) else { return Ok(count) };
                    handshake.take(&record, &mut self.unsent)?;
                    if !handshake.state().is_handshaking() {
                        self.end_handshake()?;
                    }
                }
                Stage::SendsClear(records) if records.peer_has_closed() => {
                    self.stage = Stage::Clear
                }
                Stage::Sealed(records) | Stage::SendsClear(records) => {
                    let Some(record) = self.splitter.next(&mut wire) else { return Ok(count) };
                    let opened = records.open(&record, &mut room[count..]);
                    count +=
                        opened.inspect_err(|error| records.complain(error, &mut self.unsent))?;
                }
                Stage::Clear => {
                    room[count..][..wire.len()].copy_from_slice(wire);
                    return Ok(count + wire.len());
                }
                Stage::Failed(error) => return Err(error.clone()),
            }
        }
    }

    #[cold]
    fn end_handshake(&mut self) -> Result<(), AuthError> {
        let meanwhile = Stage::Failed(AuthError::Anonymous);
        let Stage::Handshake(handshake, wanted) = mem::replace(&mut self.stage, meanwhile) else {
            unreachable!("a handshake ends once");
        };
        let pass = self.identify(handshake.state(), wanted)?;
        let goes_clear = handshake.state().alpn_protocol() == Some(tls::CLEAR);
        let mut records = handshake.finish()?;
        self.peer = Some(pass);
        self.stage = if goes_clear {
            records.close(&mut self.unsent);
            Stage::SendsClear(records)
        } else {
            Stage::Sealed(records)
        };
        Ok(())
    }

    fn identify(&self, tls: &CommonState, wanted: Option<Holder>) -> Result<Pass, AuthError> {
        let certificate = tls.peer_certificates().and_then(<[_]>::first);
        let mut pass = certificate.and_then(|it| Pass::of(it)).ok_or(AuthError::Anonymous)?;
        let root = certificate.and_then(|it| self.credential.root_of(it));
        pass.root = Some(root.ok_or(AuthError::Foreign)?);
        if let Some(wanted) = wanted {
            if pass.holder != wanted {
                return Err(AuthError::WrongPeer { wanted, actual: pass.holder });
            }
            self.credential.check(&pass)?;
        }
        Ok(pass)
    }
}

fn out_of_place() -> rustls::Error {
    rustls::Error::General("a record is out of place".into())
}
