//! Takes what partners say to the shard that it concerns.

use onecopy_wire::lanes::ServerLane;
use onecopy_wire::peer::{MergeStep, PeerMessage, Record, ToMirror, ToPrimary};
use onecopy_wire::{Member, ShardId};

use crate::lane::host::Cx;
use crate::repair::cursor::Cursor;
use crate::repair::merge;
use crate::replication::witness::Way;
use crate::shard::Role;
use crate::{Server, ServerIo, Shards};

impl Server {
    /// A partner sent a message.
    pub fn on_peer_message(
        &mut self,
        io: &mut ServerIo<'_>,
        peer: ServerLane,
        message: PeerMessage<'_>,
    ) {
        let is_for_one_shard = matches!(
            message,
            PeerMessage::ToPrimary(..) | PeerMessage::ToMirror(..) | PeerMessage::Merge(..)
        );
        self.handle_as(io, is_for_one_shard, |shards, cx| {
            let Some(partner) = cx.host.partners.links.get_mut(&peer) else { return };
            partner.heard = cx.now;
            if let Some(sender) = partner.link.filter(|_| !cx.host.health.disk().is_hung()) {
                shards.on_peer_message(cx, peer, sender, message);
            } else {
                // It may have withdrawn some.
                partner.leases.held.clear();
            }
        });
    }
}

impl Shards {
    fn on_peer_message(
        &mut self,
        cx: &mut Cx<'_>,
        peer: ServerLane,
        sender: Member,
        message: PeerMessage<'_>,
    ) {
        match message {
            PeerMessage::Beat(beat) => self.on_beat(cx, peer, sender, beat),
            PeerMessage::Leased(leased) => {
                cx.host.note_answered(leased.asked);
                self.on_leased(cx, peer, sender, leased);
            }
            // Only the process around these rules knows the map's history.
            PeerMessage::Seen(_) | PeerMessage::Ballast(_) => {}
            PeerMessage::Volumes(volumes) => cx.on_volumes(peer, volumes),
            PeerMessage::Note(note) => self.relay_note(cx, sender, note),
            PeerMessage::Promise(promise) => self.on_promise(cx, &promise, Way::ByPartner),
            PeerMessage::ToMirror(shard, term, message) => {
                // The link's later resyncs go by them, even if this one has been called off.
                if let ToMirror::SyncEnd(volumes) = &message {
                    cx.on_sync_volumes(peer, volumes);
                }
                if let ToMirror::SyncBegin { entry, .. } = message {
                    self.adopt(cx, entry);
                }
                let is_routine = matches!(
                    message,
                    ToMirror::Append { record: Record::Write { .. }, .. } | ToMirror::Sealed(_)
                );
                let Some(it) = self.by_id.get_for(&shard, is_routine) else { return };
                it.on_primary_message(cx, sender, term, message);
                // A review asks again for a write that found no room.
                if matches!(&it.role, Role::Mirror(mirror) if !mirror.is_settled()) {
                    self.by_id.get_mut(&shard);
                }
            }
            PeerMessage::Merge(shard, revision, step) => {
                self.on_merge(cx, sender, shard, revision, step);
            }
            PeerMessage::Want(addr, version, shard) => {
                if let Some(entry) = self.entry(shard.0.unwrap_or(self.id_of(addr))) {
                    cx.on_want(&entry, sender.server, (addr, version));
                }
            }
            PeerMessage::Supply(addr, version, supply, shard) => {
                if let Some(shard) = self.by_id.get_mut(&shard.0.unwrap_or(self.id_of(addr))) {
                    shard.on_supply(cx, sender.server, (addr, version), supply);
                }
            }
            PeerMessage::ToPrimary(shard, term, message) => {
                let is_routine = matches!(message, ToPrimary::Durable(_) | ToPrimary::Flushed(_));
                let shard = self.by_id.get_for(&shard, is_routine);
                if let Some(it) = shard.and_then(|it| it.led(sender, term)) {
                    it.on_mirror_message(cx, sender, message);
                }
            }
        }
    }

    /// A former holder is asked too, and has only the shard's entry.
    fn on_merge(
        &mut self,
        cx: &mut Cx<'_>,
        sender: Member,
        shard: ShardId,
        revision: u64,
        step: MergeStep,
    ) {
        let entry = self.entry(shard).filter(|_| cx.host.has_shard(shard));
        let Some(entry) = entry.as_ref().filter(|it| it.awaits_merge && it.revision == revision)
        else {
            return;
        };
        match (step, self.by_id.get_mut(&shard).map(|it| &mut it.role)) {
            (MergeStep::List { region, from, digest }, _) if entry.has_in_sync(sender.server) => {
                let at = Cursor { region: region.into(), from };
                merge::list(cx, entry, sender.server, at, digest);
            }
            (MergeStep::Listed(listing), Some(Role::Outside(heir))) => {
                heir.merge.on_listed(cx, entry, sender, listing);
            }
            _ => {}
        }
    }
}
