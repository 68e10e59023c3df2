//! The two ends of an open link tell each other their ports. The dialler goes first.

use std::net::SocketAddr;
use std::sync::LazyLock;

use onecopy_wire::frame;
use serde::{Deserialize, Serialize};

use super::flow::Flow;
use super::port::Port;
use super::stream::{Stream, TRAIN_BYTES};
use crate::{LinkId, Links, NetError};

/// Starts an offer's frame. Every message starts with the number of its variant, and none has this
/// many.
const OFFER: u8 = 0x7d;
const LEAST_PACKET: usize = 1200;

/// Off while it is a trial. See journal/datagrams.md.
pub(super) static TRIAL: LazyLock<String> =
    LazyLock::new(|| std::env::var("ONECOPY_TRIAL_DATAGRAMS").unwrap_or_default());

#[derive(Serialize, Deserialize)]
struct Offer {
    port: u16,
    link: u64,
    /// The TCP connection as its sender sees it, own end first.
    ends: [SocketAddr; 2],
    packet_bytes: usize,
}

impl<T: Copy> Links<T> {
    /// For a link that was dialled, and has just opened.
    pub(in crate::links) fn offer_datagrams(&mut self, id: LinkId) {
        if TRIAL.contains("all") || *TRIAL == "nodes" && self.asks() {
            self.offer(id);
        }
    }

    /// Says whether `body` held an offer instead of a message.
    pub(in crate::links) fn take_offer(
        &mut self,
        id: LinkId,
        body: &[u8],
    ) -> Result<bool, NetError> {
        let [OFFER, offer @ ..] = body else { return Ok(false) };
        self.accept_offer(id, frame::decode(offer)?);
        Ok(true)
    }

    fn accept_offer(&mut self, id: LinkId, theirs: Offer) -> Option<()> {
        let [own, other] = self.table.live(id)?.socket.as_ref()?.ends().ok()?;
        // Datagrams must not go round a proxy.
        if theirs.ends != [other, own] || theirs.packet_bytes < LEAST_PACKET {
            return None;
        }
        let (port, packet_bytes) = self.offer(id)?;
        let link = self.table.live(id)?;
        let keys = link.packet_keys.take()?;
        let stream = Stream::new(keys, theirs.link, packet_bytes.min(theirs.packet_bytes));
        link.flow = Some(Flow::new(stream, port, SocketAddr::new(other.ip(), theirs.port)).into());
        self.transmit(id);
        Some(())
    }

    /// Sends our offer, once. Gives its port and the size of its packets.
    fn offer(&mut self, id: LinkId) -> Option<(usize, usize)> {
        let link = self.table.live(id)?;
        let (tcp, is_caller) = (link.socket.as_ref()?, link.is_caller);
        let packet_bytes = tcp.datagram_bytes().ok().filter(|&it| it >= LEAST_PACKET)?;
        let (ends, packet_bytes) = (tcp.ends().ok()?, packet_bytes.min(TRAIN_BYTES));
        let ports = &mut self.datagrams.ports;
        let fits = |it: &Port| it.address.ip() == ends[0].ip() && it.is_for_callers == is_caller;
        if !ports.iter().any(fits) {
            let key = LinkId::new(LinkId::next_serial(self.group), 0).0;
            ports.push(Port::open(ends[0].ip(), is_caller, key, &self.waker).ok()?);
        }
        let index = ports.iter().position(fits)?;
        if !std::mem::replace(&mut link.has_offered, true) {
            let port = ports[index].address.port();
            self.send(id, &(OFFER, Offer { port, link: id.0, ends, packet_bytes }));
        }
        Some((index, packet_bytes))
    }
}
