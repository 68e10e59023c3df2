//! Short forms of the things that would swamp a trace.

use std::fmt;

use onecopy_wire::Member;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{PeerMessage, SyncReply, ToPrimary};

pub struct Short<T>(pub T);

impl fmt::Debug for Short<Option<Member>> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(member) => write!(f, "s{}/{:04x}", member.server, member.incarnation.0 >> 48),
            None => f.write_str("-"),
        }
    }
}

impl fmt::Debug for Short<&ShardEntry> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ShardEntry { shard, revision, term, primary, mirror, floor, .. } = *self.0;
        let (primary, mirror) = (Short(primary), Short(mirror));
        write!(f, "[shard {shard} r{revision} t{term} {primary:?} {mirror:?} floor {floor}]")
    }
}

impl fmt::Debug for Short<&PeerMessage<'_>> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            PeerMessage::Beat(beat) => {
                write!(f, "Beat hears {} fit {}", beat.nodes_heard, beat.fit_to_lead)?;
                beat.shards.iter().try_for_each(|shard| {
                    write!(f, " {:?} {:?}", Short(&shard.entry), shard.reported_role)
                })
            }
            PeerMessage::ToPrimary(shard, _, ToPrimary::Sync(attempt, SyncReply::Digests(..))) => {
                write!(f, "Digests of shard {shard}, attempt {attempt}")
            }
            message => message.fmt(f),
        }
    }
}
