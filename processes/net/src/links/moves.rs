//! Moves an open link to another loop, which may be on another thread.

use onecopy_wire::Time;

use super::link::Link;
use super::{LinkId, Links};
use crate::socket::Room;

/// An open link that belongs to no loop, with its keys and its unread and unsent bytes. Dropping it
/// closes the connection.
pub struct Released<T>(Box<Link<T>>);

impl<T: Copy> Links<T> {
    /// Takes out a link whose [`super::LinkEvent::Hello`] has yet to be answered, unless it has
    /// failed since. It reports nothing more here.
    pub fn release(&mut self, id: LinkId) -> Option<Released<T>> {
        self.table.live(id).filter(|link| link.is_open() && link.awaits_greeting)?;
        let mut link = self.table.remove(id)?;
        link.close_account(&mut self.accounts);
        link.socket.as_ref()?.unwatch(&self.waker);
        Some(Released(link.into()))
    }

    /// Takes in a released link. Answer its hello with [`Self::welcome`] or [`Self::refuse`]. Its
    /// new id sorts among the others as its old one did.
    pub fn adopt(&mut self, Released(mut link): Released<T>, tag: T) -> LinkId {
        let entry = self.table.0.vacant_entry();
        let id = LinkId::new(link.id.serial(), entry.key());
        (link.id, link.tag, link.queued, link.send_by) = (id, tag, false, Time::NEVER);
        let caller = link.peer.as_ref().filter(|_| link.is_caller);
        link.account = caller.map(|pass| self.accounts.open(&pass.holder));
        let mut socket = link.socket.take().expect("an open link has a socket");
        if link.is_caller {
            socket.allot(Room::for_one_of(self.accounts.callers()));
        }
        match entry.insert(*link).attach(socket, &self.waker) {
            Ok(()) => self.transmit(id),
            Err(errno) => self.fail(id, errno.into()),
        }
        id
    }
}
