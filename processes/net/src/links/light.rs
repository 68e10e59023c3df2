//! The owner may call some links light. They have their turns before all other links.

use onecopy_wire::Time;

use super::{Inbox, LinkId, Links};
use crate::Ready;

/// While any link is light, turns have at most so many frames, and read so many bytes.
pub(super) const SHORT_TURN: (usize, usize) = (24, 68 << 10);

/// Which links may begin a turn.
pub enum Turns {
    /// All those of the round.
    All,
    /// So many more light ones.
    Light(usize),
}

impl<T: Copy> Links<T> {
    /// Makes these open links the light ones.
    pub fn set_light(&mut self, light: impl Iterator<Item = LinkId>) {
        for id in self.light.drain(..) {
            self.table.live(id).into_iter().for_each(|link| link.is_light = false);
        }
        self.light.extend(light);
        for &id in &self.light {
            self.table.live(id).into_iter().for_each(|link| link.is_light = true);
        }
    }

    /// Whether there are any.
    pub fn has_light(&self) -> bool {
        !self.light.is_empty()
    }

    /// Whether this is one.
    pub fn is_light(&self, id: LinkId) -> bool {
        self.table.get(id).is_some_and(|link| link.is_light)
    }

    /// Ends the present turn if it has nothing more to deliver. Says whether `inbox` is now free.
    pub fn end_spent_turn(&mut self, inbox: &mut Inbox) -> bool {
        if let Some((id, _)) = inbox.turn
            && (inbox.frames().next().is_none()
                || self.table.get(id).is_some_and(|link| link.is_paused()))
        {
            self.end_turn(id, inbox);
        }
        inbox.turn.is_none()
    }

    /// Adds a source to the present round if it is a light link, and says whether it is.
    pub fn queue_if_light(&mut self, ready: &Ready) -> bool {
        let is_light = self.is_light(LinkId(ready.key));
        if is_light {
            self.note_ready(ready);
        }
        is_light
    }

    /// Sends what is due to light links.
    pub fn flush_light(&mut self) {
        for index in 0..self.unsent.len() {
            let id = self.unsent[index];
            if self.table.live(id).is_some_and(|it| it.send_by == Time::ZERO && it.is_light) {
                self.transmit(id);
            }
        }
    }

    pub(super) fn next_turn(&mut self, turns: &mut Turns) -> Option<LinkId> {
        match turns {
            Turns::All => self.light_turns.pop_front().or_else(|| self.turns.pop_front()),
            Turns::Light(left) => {
                *left = left.checked_sub(1)?;
                self.light_turns.pop_front()
            }
        }
    }
}
