//! A bulk load or a scan makes rounds long. Between the long pieces of such a round, the lane serves
//! the nodes of other, light volumes, and its partners. See journal/neighbours.md.

use onecopy_net::{Inbox, Turns};

use super::Lane;

/// So that a crowd of light links cannot starve the round.
const TURNS_PER_INTERLUDE: usize = 4;

impl Lane {
    /// Does nothing while there are none, or a link is in its turn.
    pub(super) fn interlude(&mut self, inbox: &mut Inbox) -> std::io::Result<()> {
        let links = &mut self.machine.net.links;
        if !links.has_light() || !links.end_spent_turn(inbox) {
            return Ok(());
        }
        let others = self.poller.glance()?.iter().filter(|it| !links.queue_if_light(it));
        self.postponed.extend(others);
        let mut turns = Turns::Light(TURNS_PER_INTERLUDE);
        while let Some((link, remote, event)) = self.next_event(inbox, &mut turns) {
            self.on_event(link, remote, event);
        }
        self.answer_held_hellos();
        self.machine.net.links.flush_light();
        Ok(())
    }
}
