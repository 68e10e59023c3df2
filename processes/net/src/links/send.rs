//! Gathers each link's messages, and sends them together.

use std::cmp::Reverse;
use std::time::Duration;

use onecopy_auth::Holder;
use onecopy_os::clock;
use onecopy_wire::Time;
use serde::Serialize;

use super::link::Link;
use super::{LinkId, Links};
use crate::NetError;

/// Messages wait for company no more once they come to this much.
const HELD_BYTES: usize = 64 << 10;
/// A server sends so much without waiting for the round's end. A crowd's round can bring megabytes.
const BATCH_BYTES: usize = 480 << 10;
/// No smaller backlog counts, whatever the link's rate.
const LEAST_BACKLOG: usize = 512 << 10;

impl<T: Copy> Links<T> {
    /// Queues a message for the next [`Self::flush`]. On a link that is gone, it is dropped.
    pub fn send(&mut self, id: LinkId, message: &impl Serialize) {
        self.send_within(id, message, Duration::ZERO);
    }

    /// As [`Self::send`] and in order with it, but the message may wait for others to go with it.
    pub fn send_within(&mut self, id: LinkId, message: &impl Serialize, patience: Duration) {
        let Some(link) = self.table.live(id) else { return };
        let before = link.outbox.len();
        link.push(message, &mut self.spares);
        self.queued_bytes += (link.outbox.len() - before) as u64;
        let is_blocked = link.blocked;
        if link.is_stalled() {
            let waiting = link.outbox.len();
            self.fail(id, NetError::Stalled(waiting));
        } else if link.blocked && !link.is_paused() {
            // The poller reports when the socket has room.
        } else if link.outbox.len() >= BATCH_BYTES && matches!(self.holder, Holder::Server(_)) {
            self.transmit(id);
        } else if !patience.is_zero() && link.outbox.len() < HELD_BYTES {
            let due = clock::now() + patience;
            if due < link.send_by {
                link.send_by = due;
                self.held.push(Reverse((due, id)));
            }
        } else if link.send_by != Time::ZERO {
            link.send_by = Time::ZERO;
            self.unsent.push(id);
        }
        if is_blocked {
            self.charge(id);
        }
    }

    /// Sends the messages that wait for company on a link, if any still do.
    pub fn send_held(&mut self, id: LinkId) {
        if self.table.get(id).is_some_and(|link| link.send_by != Time::NEVER) {
            self.transmit(id);
        }
    }

    /// How many bytes wait because the link's socket is full. Zero while it keeps up.
    pub fn backlog(&self, id: LinkId) -> usize {
        self.table.get(id).filter(|link| link.blocked).map_or(0, |link| link.outbox.len())
    }

    /// Whether its backlog would take about a tenth of a second or more, at its recent rate.
    pub fn is_backed_up(&self, id: LinkId) -> bool {
        let most = |link: &Link<T>| LEAST_BACKLOG.max(link.sent_lately / 4);
        self.table.get(id).is_some_and(|link| link.blocked && link.outbox.len() > most(link))
    }

    /// Makes one send on each link that has messages due, and fails overdue handshakes. It may be
    /// called at any time; with [`Time::NEVER`], every held message is due.
    pub fn flush(&mut self, now: Time) {
        while let Some(&Reverse((due, id))) = self.held.peek() {
            if self.table.live(id).is_some_and(|link| link.send_by == due) {
                if now < due {
                    break;
                }
                self.transmit(id);
            }
            self.held.pop();
        }
        for index in 0..self.unsent.len() {
            let id = self.unsent[index];
            if self.table.live(id).is_some_and(|link| link.send_by == Time::ZERO) {
                self.transmit(id);
            }
        }
        self.unsent.clear();
        self.expire_handshakes();
    }

    /// Hands the kernel as much of a link's outbox as it takes.
    pub(super) fn transmit(&mut self, id: LinkId) {
        let Some(link) = self.table.live(id) else { return };
        link.send_by = Time::NEVER;
        let Some(socket) = &link.socket else { return };
        if let Some(channel) = &mut link.channel {
            link.outbox.seal(channel, &mut self.spares);
            if channel.is_spent() && link.is_open() {
                link.channel = None;
            }
        }
        let waiting = link.outbox.ready();
        let sent = link.outbox.send(socket, &mut self.spares);
        link.blocked = link.outbox.ready() > 0;
        if link.outbox.ready() < waiting {
            link.reader_wait = Duration::ZERO;
            link.sent_lately += waiting - link.outbox.ready();
        }
        match sent.and_then(|()| link.update_watch(&self.waker)) {
            Ok(()) => self.queue_if_frames_left(id),
            Err(errno) => self.fail(id, errno.into()),
        }
        self.charge(id);
    }
}
