//! Callers that say little at a time are light, and have their turns before all other links.

use onecopy_wire::Time;

use super::{Inbox, LinkId, Links};
use crate::Ready;

/// About so many turns count towards a link's [`Load`].
const REMEMBERED_TURNS: usize = 8;
/// A link is heavy if its turns average more frames than this.
const LIGHT_FRAMES: usize = 4;

/// Which links may begin a turn.
pub enum Turns {
    /// All those of the round.
    All,
    /// So many more light ones.
    Light(usize),
}

/// The frames of a link's recent turns.
#[derive(Default)]
pub(super) struct Load(usize);

impl Load {
    pub fn note_turn(&mut self) {
        self.0 -= self.0.div_ceil(REMEMBERED_TURNS);
    }

    pub fn note_frame(&mut self) {
        self.0 += 1;
    }

    pub fn is_heavy(&self) -> bool {
        self.0 > REMEMBERED_TURNS * LIGHT_FRAMES
    }
}

impl<T: Copy> Links<T> {
    /// Whether a link's recent turns have been long.
    pub fn is_heavy(&self, id: LinkId) -> bool {
        self.table.get(id).is_some_and(|link| link.load.is_heavy())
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
        let is_light = self.table.get(LinkId(ready.key)).is_some_and(|link| link.is_light());
        if is_light {
            self.note_ready(ready);
        }
        is_light
    }

    /// Sends what is due to light links.
    pub fn flush_light(&mut self) {
        for index in 0..self.unsent.len() {
            let id = self.unsent[index];
            if self.table.live(id).is_some_and(|it| it.send_by == Time::ZERO && it.is_light()) {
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
