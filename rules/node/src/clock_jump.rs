//! What a node does when its machine may have been paused with its clock standing still.

use super::{Frames, Io, Node};
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::guard::Guard;

impl<F: Frames + ?Sized> Node<F> {
    /// The wall clock has jumped. Every lease ends, also those that are on their way. That only
    /// suspends the frames, so a false alarm costs one renewal.
    pub fn on_clock_jump(&mut self, io: &mut Io<'_, F>) {
        if !Guard::JumpEndsLeases.holds() {
            return;
        }
        self.clock_jumped = io.now;
        for shard in &mut self.shards {
            let key = shard.lease_key();
            if let Some(session) = shard.session.as_mut().filter(|it| it.until > io.now) {
                session.until = io.now;
                self.frames.set_lease(key, io.now);
                io.net.observe(CopyEvent::Lease(key, io.now));
            }
        }
        self.links.values_mut().for_each(|link| link.look_again());
        self.lapse_attachment(io.now);
    }
}
