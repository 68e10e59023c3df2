//! Gives each link its turn, and turns what it received into events.

use std::ops::Range;
use std::time::Duration;

use super::light::SHORT_TURN;
use super::link::Phase;
use super::{Inbox, LinkEvent, LinkId, Links, Turns, revocations};
use crate::{NetError, Ready, handshake};

/// An event that does not borrow the inbox yet.
enum Step {
    Frame(Range<usize>),
    Handshake(LinkEvent<'static>),
    /// The frame was not for the owner.
    Taken,
}

impl<T: Copy> Links<T> {
    /// Starts a round with what the poller found. Keys that are no link's are ignored.
    pub fn begin_round(&mut self, ready: &[Ready]) {
        self.connect_resolved();
        self.shares.begin_round();
        self.turns.extend(self.missed_turns.drain(..));
        ready.iter().for_each(|ready| self.note_ready(ready));
        self.turns.extend(self.next_turns.drain(..));
        self.handshake_turns.deal(&mut self.turns, |id| self.table.live(id).is_some());
    }

    pub(super) fn note_ready(&mut self, ready: &Ready) {
        let id = LinkId(ready.key);
        if ready.writable {
            self.transmit(id);
        }
        let Some(link) = self.table.live(id).filter(|_| ready.readable) else { return };
        link.socket.iter_mut().for_each(|socket| socket.note_readable(ready.has_ended));
        match std::mem::replace(&mut link.queued, true) {
            true => {}
            false if link.is_light => self.light_turns.push_back(id),
            false if link.is_open() => self.turns.push_back(id),
            false => self.handshake_turns.push(link.handshake_queue(), id),
        }
    }

    /// The round's next event, with its link and that link's tag. Call it until it gives `None`,
    /// always with the same inbox. A clock read after it returns is later than the bytes' arrival.
    pub fn next_event<'a>(&mut self, inbox: &'a mut Inbox) -> Option<(LinkId, T, LinkEvent<'a>)> {
        self.next_event_previewed(inbox, &mut Turns::All, |_, _| {})
    }

    /// As [`Self::next_event`], for those `turns`. When one begins, `preview` sees what its link has sent.
    pub fn next_event_previewed<'a>(
        &mut self,
        inbox: &'a mut Inbox,
        turns: &mut Turns,
        mut preview: impl FnMut(T, &Inbox),
    ) -> Option<(LinkId, T, LinkEvent<'a>)> {
        loop {
            if let Some((id, _)) = inbox.turn {
                match self.step(id, inbox) {
                    Ok(Some((tag, Step::Handshake(event)))) => {
                        // The owner may move the link, so none of its bytes stay in the inbox.
                        if let LinkEvent::Hello(_) = event {
                            self.end_turn(id, inbox);
                        }
                        return Some((id, tag, event));
                    }
                    Ok(Some((tag, Step::Frame(at)))) => {
                        self.received_bytes += at.len() as u64;
                        return Some((id, tag, LinkEvent::Frame(inbox.body(at))));
                    }
                    Ok(Some((_, Step::Taken))) => {}
                    Ok(None) => self.end_turn(id, inbox),
                    Err(error) => self.reject(id, error),
                }
            } else if let Some(id) = self.failed.pop_front() {
                if let Some(link) = self.table.remove(id)
                    && let Phase::Failed(error) = link.phase
                {
                    // A link has no channel once it goes on in the clear, and no peer before its hello.
                    let unwelcomed = link.channel.as_ref().and_then(|it| it.peer());
                    self.closed_peer = link.peer.as_deref().or(unwelcomed).cloned();
                    return Some((id, link.tag, LinkEvent::Closed(error)));
                }
            } else {
                let id = self.next_turn(turns)?;
                if self.table.get(id).is_some_and(|link| !self.shares.begin_turn(link)) {
                    self.missed_turns.push(id);
                } else if let Err(error) = self.begin_turn(id, inbox) {
                    self.reject(id, error);
                } else if let Some(link) = self.table.get(id) {
                    preview(link.tag, inbox);
                }
            }
        }
    }

    fn begin_turn(&mut self, id: LinkId, inbox: &mut Inbox) -> Result<(), NetError> {
        let Some(link) = self.table.live(id) else { return Ok(()) };
        (link.queued, link.was_served) = (false, true);
        link.is_throttled = link.account.is_some_and(|it| self.accounts.is_throttled(it));
        let (limit, mut frames, mut most) =
            (link.frame_limit(), link.turn_frames, link.read_limit());
        if !self.light.is_empty() {
            (frames, most) = (frames.min(SHORT_TURN.0), most.min(SHORT_TURN.1));
        }
        if let Some(socket) = &mut link.socket {
            let channel = link.channel.as_deref_mut();
            inbox.fill(socket, channel, &mut link.left, limit, most, &mut self.leftovers)?;
            inbox.turn = Some((id, frames));
        }
        Ok(())
    }

    /// The turn's next frame, or `None` when the turn is over.
    fn step(&mut self, id: LinkId, inbox: &mut Inbox) -> Result<Option<(T, Step)>, NetError> {
        let Some(link) = self.table.live(id) else { return Ok(None) };
        match &mut inbox.turn {
            Some((_, allowed @ 1..)) if !link.is_paused() => {
                *allowed = if self.shares.is_spent() { 0 } else { *allowed - 1 }
            }
            _ => return Ok(None),
        }
        let Some(at) = inbox.next_frame(link.frame_limit())? else { return Ok(None) };
        link.frame_wait = Duration::ZERO;
        let step = match link.phase {
            Phase::Open => {
                let body = inbox.body(at.clone());
                handshake::check_not_dismissed(body)?;
                match revocations::take(body, link.version, link.peer.as_deref(), &self.credential)?
                {
                    true => Step::Taken,
                    false => Step::Frame(at),
                }
            }
            _ => {
                let (credential, accounts) = (&self.credential, &mut self.accounts);
                let event = Self::shake_hands(link, credential, accounts, inbox.body(at))?;
                if link.onward.is_some() {
                    let tag = link.tag;
                    // Anything more that the relay has said would pass for the server's words.
                    inbox.discard();
                    self.enter_tunnel(id);
                    return Ok(Some((tag, Step::Taken)));
                }
                event.map_or(Step::Taken, Step::Handshake)
            }
        };
        Ok(Some((link.tag, step)))
    }

    pub(super) fn end_turn(&mut self, id: LinkId, inbox: &mut Inbox) {
        inbox.turn = None;
        self.shares.end_turn();
        let Some(link) = self.table.live(id) else { return };
        inbox.leave(&mut link.left, &mut self.leftovers);
        // Other links' turns rarely add to a caller's answers, so these need not wait for them.
        if link.is_caller && link.outbox.len() > 0 || !link.is_open() {
            self.transmit(id);
        } else if let Err(errno) = link.update_watch(&self.waker) {
            self.fail(id, errno.into());
        } else {
            self.queue_if_frames_left(id);
            self.charge(id);
        }
    }

    pub(super) fn queue_if_frames_left(&mut self, id: LinkId) {
        if let Some(link) = self.table.live(id).filter(|l| !l.queued && l.has_frames_left()) {
            link.queued = true;
            self.next_turns.push(id);
        }
    }
}
