//! Attempts to make the file take more space, or less.

use std::io;
use std::time::Duration;

use onecopy_wire::Time;

use crate::space::{Resize, Space, is_no_space};

const GROWTH_RETRY: Duration = Duration::from_millis(100);
/// Leaves the device to commits and reads between two steps of giving space back.
const GIVE_BACK_GAP: Duration = Duration::from_millis(10);
const GIVE_BACK_RETRY: Duration = Duration::from_hours(1);

#[derive(Default)]
pub struct Growth {
    pub is_running: bool,
    /// The whole reserve was not to be had at once, but part of it may be.
    in_steps: bool,
    /// The last step found no space, and that may still be so.
    pub refused: bool,
    pub retry_at: Time,
    pub give_back_at: Time,
}

impl Growth {
    pub fn deadline(&self, space: &Space) -> Option<Time> {
        self.grow_deadline(space).or(self.give_back_deadline(space))
    }

    fn grow_deadline(&self, space: &Space) -> Option<Time> {
        (space.wants_growth() && !self.is_running).then_some(self.retry_at)
    }

    fn give_back_deadline(&self, space: &Space) -> Option<Time> {
        (!self.is_running && self.give_back_at < Time::NEVER && space.can_give_back())
            .then_some(self.give_back_at)
    }

    /// The next step towards a whole reserve, if one is due.
    pub fn grow(&mut self, now: Time, space: &Space, is_memory: bool) -> Option<Resize> {
        // With a whole reserve nothing asks for space again, so an old refusal would never end.
        self.refused &= space.wants_growth() || now < self.retry_at;
        self.grow_deadline(space).filter(|&deadline| deadline <= now)?;
        let resize = space.next_growth(self.in_steps, is_memory);
        self.is_running = resize.is_some();
        if resize.is_none() {
            self.note_refusal(now);
        }
        resize
    }

    pub fn give_back(&mut self, now: Time, space: &mut Space) -> Option<Resize> {
        self.give_back_deadline(space).filter(|&deadline| deadline <= now)?;
        self.is_running = true;
        Some(space.give_back())
    }

    /// Returns what an operator should hear of it. An error is fatal.
    pub fn finish(
        &mut self,
        now: Time,
        space: &mut Space,
        (outcome, resize): (io::Result<()>, Resize),
    ) -> io::Result<Option<String>> {
        self.is_running = false;
        match (outcome, resize) {
            (Ok(()), Resize::GiveBack(_)) => self.give_back_at = now + GIVE_BACK_GAP,
            (Err(cause), Resize::GiveBack(_)) => {
                self.give_back_at = now + GIVE_BACK_RETRY;
                return Ok(Some(format!("cannot give space back: {cause}")));
            }
            (Ok(()), resize) => {
                space.resized(resize);
                self.in_steps &= space.is_short();
                (self.refused, self.retry_at) = (false, Time::ZERO);
            }
            (Err(cause), _) if is_no_space(&cause) => {
                let is_news = self.in_steps && !self.refused;
                self.note_refusal(now);
                return Ok(is_news.then(|| format!("the disk is full: {cause}")));
            }
            (Err(cause), _) if cause.kind() == io::ErrorKind::Interrupted => {}
            (Err(cause), _) => return Err(cause),
        }
        Ok(None)
    }

    fn note_refusal(&mut self, now: Time) {
        if std::mem::replace(&mut self.in_steps, true) {
            (self.refused, self.retry_at) = (true, now + GROWTH_RETRY);
        }
    }
}
