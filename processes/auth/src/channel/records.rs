//! A connection after its handshake: messages, alerts and changes of key.
//!
//! rustls derives every key, and leaves the records to us, so that a block is encrypted and
//! decrypted on its way between two buffers that are there anyway.

use rustls::ContentType::{Alert, ApplicationData, Handshake};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, Error, ExtractedSecrets, PeerMisbehaved};

use super::key::Key;
use super::split::MAX_CONTENT;

/// The records that one key seals. RFC 8446, section 5.5, allows over twenty times as many.
pub const KEY_USES: u64 = 1 << 20;
/// A new key costs far more than its record, so a peer must not send a flood of them. It may send
/// this many at once, and earns one more with each [`RECORDS_FOR_AN_UPDATE`] records.
const UPDATES_AT_ONCE: u64 = 32;
const RECORDS_FOR_AN_UPDATE: u64 = 256;

/// "My next record has a new key", and the same with "change yours too".
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const KEY_UPDATE_REQUEST: &[u8] = &[24, 0, 0, 1, 1];
const CLOSE_NOTIFY: &[u8] = &[1, 0];
const FATAL: u8 = 2;

/// Where the next keys come from.
pub enum Schedule {
    Dialled(KernelConnection<ClientConnectionData>),
    Accepted(KernelConnection<ServerConnectionData>),
}

pub struct Records {
    sending: Key,
    receiving: Key,
    schedule: Schedule,
    update_was_requested: bool,
    updates_allowed: u64,
    has_closed: bool,
    peer_has_closed: bool,
}

impl Records {
    pub fn new(secrets: ExtractedSecrets, schedule: Schedule) -> Self {
        Self {
            sending: Key::new(secrets.tx),
            receiving: Key::new(secrets.rx),
            schedule,
            update_was_requested: false,
            updates_allowed: UPDATES_AT_ONCE,
            has_closed: false,
            peer_has_closed: false,
        }
    }

    pub fn peer_has_closed(&self) -> bool {
        self.peer_has_closed
    }

    /// Appends `clear` to `wire`, in as few records as hold it.
    pub fn seal(&mut self, clear: &[u8], wire: &mut Vec<u8>) {
        for content in clear.chunks(MAX_CONTENT) {
            if self.update_was_requested || self.sending.uses() >= KEY_USES {
                self.update_sending_key(wire);
            }
            self.sending.seal(ApplicationData, content, wire);
        }
    }

    /// Appends our last record to `wire`.
    pub fn close(&mut self, wire: &mut Vec<u8>) {
        self.sending.seal(Alert, CLOSE_NOTIFY, wire);
        self.has_closed = true;
    }

    /// Appends the alert that tells the other end of `error`, unless that came from there.
    pub fn complain(&mut self, error: &Error, wire: &mut Vec<u8>) {
        let alert = match error {
            _ if self.has_closed => return,
            Error::AlertReceived(_) => return,
            Error::DecryptError => AlertDescription::BadRecordMac,
            Error::PeerSentOversizedRecord => AlertDescription::RecordOverflow,
            _ => AlertDescription::UnexpectedMessage,
        };
        self.sending.seal(Alert, &[FATAL, alert.into()], wire);
    }

    /// Opens a whole record, and tells how many bytes of messages it put at the start of `room`.
    pub fn open(&mut self, record: &[u8], room: &mut [u8]) -> Result<usize, Error> {
        match self.receiving.open(record, room)? {
            _ if self.peer_has_closed => return Err(super::out_of_place()),
            (ApplicationData, content) => return Ok(content.len()),
            (Handshake, KEY_UPDATE) => self.update_receiving_key()?,
            (Handshake, KEY_UPDATE_REQUEST) => {
                self.update_receiving_key()?;
                self.update_was_requested = true;
            }
            (Alert, CLOSE_NOTIFY) => self.peer_has_closed = true,
            (Alert, &[_, alert]) => return Err(Error::AlertReceived(alert.into())),
            _ => return Err(super::out_of_place()),
        }
        Ok(0)
    }

    #[cold]
    fn update_sending_key(&mut self, wire: &mut Vec<u8>) {
        self.sending.seal(Handshake, KEY_UPDATE, wire);
        let secrets = match &mut self.schedule {
            Schedule::Dialled(schedule) => schedule.update_tx_secret(),
            Schedule::Accepted(schedule) => schedule.update_tx_secret(),
        };
        self.sending = Key::new(secrets.expect("TLS 1.3 always has a next key"));
        self.update_was_requested = false;
    }

    #[cold]
    fn update_receiving_key(&mut self) -> Result<(), Error> {
        let earned = self.receiving.uses() / RECORDS_FOR_AN_UPDATE;
        let allowed = (self.updates_allowed + earned).min(UPDATES_AT_ONCE);
        self.updates_allowed =
            allowed.checked_sub(1).ok_or(PeerMisbehaved::TooManyKeyUpdateRequests)?;
        self.receiving = Key::new(match &mut self.schedule {
            Schedule::Dialled(schedule) => schedule.update_rx_secret(),
            Schedule::Accepted(schedule) => schedule.update_rx_secret(),
        }?);
        Ok(())
    }
}
