//! Answers a node that has a volume's exclusive attachment, or wants it.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::attachment::{Attend, Attended};
use onecopy_wire::session::ToNode;
use onecopy_wire::version::Since;

use crate::Shards;
use crate::lane::host::Cx;
use crate::sessions::Sender;

/// An attachment's node is taken for gone once it has said goodbye, or been silent for this long.
/// That only decides who is refused. Taking over from a living node is as safe.
pub(super) const GONE: Duration = Duration::from_secs(3);

impl Shards {
    pub(crate) fn on_attend(&mut self, cx: &mut Cx<'_>, sender: Sender, attend: Attend) {
        let Attend { volume, asked, uncleared, takes_offers, shares } = attend;
        if shares.0 {
            cx.host.nodes.note_sharer(cx.now, sender.conn, volume);
        }
        let attachment = cx.host.volumes.attachment(volume);
        let heard = attachment.and_then(|it| cx.host.nodes.last_heard(it.node));
        let is_alive = heard.is_some_and(|at| cx.now - at < GONE);
        // The holder may be about to dial again, or to hear that this lane leads.
        let is_unsure = !is_alive
            && attachment.filter(|it| !cx.host.nodes.reach.has_closed(it.node)).is_some_and(|it| {
                cx.host.nodes.reach.is_yet_to_dial(it.node)
                    || self.primaries().all(|it| cx.now - it.began < GONE)
            });
        let mut answer = Attended {
            asked,
            revision: if is_unsure { Attended::UNSURE } else { cx.host.volumes.revision },
            attachment,
            is_alive,
            is_renewed: false,
            cleared: Vec::new(),
            // Only one that has yet to attach asks that, and it takes a look at each connection.
            is_shared: Since(
                !shares.0
                    && attachment.is_none_or(|it| it.node != sender.node)
                    && cx.host.nodes.has_sharer(cx.now, volume),
            ),
        };
        if attachment.is_some_and(|it| it.node == sender.node) {
            if !uncleared.is_empty() {
                self.by_id.wake_all();
            }
            let most = cx.host.shard_count;
            let as_set = |shards: Vec<_>| BTreeSet::from_iter(shards.into_iter().take(most));
            let (uncleared, takes_offers) = (as_set(uncleared), takes_offers.0.map(as_set));
            for primary in self.primaries() {
                // A newer attachment waits for this shard, or for the fence that outlasts its lease.
                answer.is_renewed |=
                    primary.log.is_leased(cx.now) || !Guard::RenewerIsLeased.holds();
                let is_taker = match &takes_offers {
                    Some(shards) => shards.contains(&primary.shard),
                    None => primary.directory.has_session(sender.node),
                };
                if is_taker {
                    primary.directory.note_taker(volume, sender);
                }
                if uncleared.contains(&primary.shard)
                    && let Some(term) = primary.clear_for(cx, sender.node, volume)
                {
                    answer.cleared.push((primary.shard, term));
                }
            }
        }
        cx.net.to_node(sender.conn, &ToNode::Attended(answer));
    }
}
