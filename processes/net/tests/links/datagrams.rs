//! Links whose bytes move to datagrams and back. Run them with `ONECOPY_TRIAL_DATAGRAMS=all`.

use onecopy_auth::Encryption;
use onecopy_net::NetError;

use crate::harness::{Event, Loop};

#[test]
fn the_end_of_a_link_comes_after_all_its_frames_whenever_it_is_finished() {
    for (count, encryption) in (0..40).zip([Encryption::Always, Encryption::Never].iter().cycle()) {
        let mut both = Loop::with(*encryption);
        let [dialled, accepted] = both.open_pair();
        let messages = Vec::from_iter((0..count).map(|it| vec![it; 9000 * usize::from(it % 5)]));
        for message in &messages {
            both.links.send(dialled, &Some(message));
            both.round();
        }
        both.links.finish(dialled);
        both.run_until(|it| it.links.tag(accepted).is_none());
        both.seen.retain(|(link, _)| *link == accepted);
        assert!(matches!(both.seen.pop(), Some((_, Event::Closed(NetError::HungUp)))));
        assert!(both.frames() == messages, "{count} frames");
    }
}
