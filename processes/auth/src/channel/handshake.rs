//! Drives rustls through a handshake, one record at a time, so that it never takes bytes that
//! come after.

use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, Error, InvalidMessage, ServerConfig};

use super::records::{Records, Schedule};
use crate::tls;

/// What the other end may send before it has proved itself. The longest credential takes 17 KiB,
/// and a handshake about seven records.
const MAX_BYTES: usize = 24 << 10;
const MAX_RECORDS: usize = 32;

enum Side {
    Dialled(UnbufferedClientConnection),
    Accepted(UnbufferedServerConnection),
}

pub struct Handshake {
    side: Side,
    /// The records that rustls has not finished with.
    received: Vec<u8>,
    bytes: usize,
    records: usize,
}

impl Handshake {
    /// Appends its first flight to `wire`.
    pub fn dial(config: Arc<ClientConfig>, wire: &mut Vec<u8>) -> Self {
        let name = ServerName::try_from(tls::NAME).expect("it is a host name");
        let tls = UnbufferedClientConnection::new(config, name).expect("the settings are valid");
        let mut handshake = Self::new(Side::Dialled(tls));
        handshake.take(&[], wire).expect("nothing has been received");
        handshake
    }

    pub fn accept(config: Arc<ServerConfig>) -> Self {
        let tls = UnbufferedServerConnection::new(config).expect("the settings are valid");
        Self::new(Side::Accepted(tls))
    }

    fn new(side: Side) -> Self {
        Self { side, received: Vec::new(), bytes: 0, records: 0 }
    }

    pub fn state(&self) -> &CommonState {
        match &self.side {
            Side::Dialled(tls) => tls,
            Side::Accepted(tls) => tls,
        }
    }

    /// Takes a whole record, and appends the answer to `wire`. If it fails, that may be an alert.
    pub fn take(&mut self, record: &[u8], wire: &mut Vec<u8>) -> Result<(), Error> {
        self.bytes += record.len();
        self.records += 1;
        if self.bytes > MAX_BYTES || self.records > MAX_RECORDS {
            return Err(InvalidMessage::HandshakePayloadTooLarge.into());
        }
        self.received.reserve_exact(record.len());
        self.received.extend_from_slice(record);
        loop {
            match self.step(wire) {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => {
                    while self.state().wants_write() && self.step(wire) == Ok(true) {}
                    return Err(error);
                }
            }
        }
    }

    /// Once rustls says that the handshake is over.
    pub fn finish(self) -> Result<Records, Error> {
        match self.side {
            _ if !self.received.is_empty() => Err(super::out_of_place()),
            Side::Dialled(tls) => (tls.dangerous_into_kernel_connection())
                .map(|(secrets, schedule)| Records::new(secrets, Schedule::Dialled(schedule))),
            Side::Accepted(tls) => (tls.dangerous_into_kernel_connection())
                .map(|(secrets, schedule)| Records::new(secrets, Schedule::Accepted(schedule))),
        }
    }

    /// Says whether there may be more to do without another record.
    fn step(&mut self, wire: &mut Vec<u8>) -> Result<bool, Error> {
        let (used, outcome) = match &mut self.side {
            Side::Dialled(tls) => follow(tls.process_tls_records(&mut self.received), wire),
            Side::Accepted(tls) => follow(tls.process_tls_records(&mut self.received), wire),
        };
        self.received.drain(..used);
        outcome
    }
}

fn follow<T>(status: UnbufferedStatus<T>, wire: &mut Vec<u8>) -> (usize, Result<bool, Error>) {
    let outcome = status.state.and_then(|state| match state {
        ConnectionState::EncodeTlsData(mut record) => {
            let start = wire.len();
            while let Err(EncodeError::InsufficientSize(it)) = record.encode(&mut wire[start..]) {
                wire.resize(start + it.required_size, 0);
            }
            Ok(true)
        }
        ConnectionState::TransmitTlsData(flight) => {
            flight.done();
            Ok(true)
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
        _ => Err(super::out_of_place()),
    });
    (status.discard, outcome)
}
