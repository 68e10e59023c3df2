//! Reads of a snapshot. Each is a loan from the disk, which leaves every cache as it is.

use onecopy_wire::session::{Failure, Reply, SnapshotRead, Source};
use onecopy_wire::snapshot::SnapshotState;
use onecopy_wire::{BlockAddr, Version};

use super::Stored;
use crate::lane::disk_work::ZEROS;
use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::repair::search::LoadFailure;
use crate::sessions::Caller;

impl Primary {
    /// `revision` is that of the volumes which the node knows.
    pub(in crate::primary) fn read_at(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        read: SnapshotRead,
        revision: u64,
    ) {
        if !self.log.is_open() || cx.host.work.is_swamped() {
            return cx.turn_away(caller, Reply::Busy);
        }
        let (source, cut) = match self.source(cx, caller.addr, read) {
            Ok(found) => found,
            Err(_) if cx.host.volumes.revision < revision => {
                return cx.turn_away(caller, Reply::Busy);
            }
            Err(failure) => return cx.reply(caller, None, Reply::Failed(failure)),
        };
        // A keep need not have committed: its bytes are from before the cut, which has.
        let place = match self.in_memory(cx, source, self.log.last_version(cx, source)) {
            Ok(found) => return answer(cx, caller, cut, Ok(found)),
            Err(place) => place,
        };
        let readers = &mut self.load_for_snapshot(cx, place).readers;
        // A node waits for a block once, so asking again and again takes no memory.
        let is_same = |(it, _): &mut (Caller, _)| {
            (it.sender.conn, it.addr) == (caller.sender.conn, caller.addr)
        };
        let earlier = readers.extract_if(.., is_same).next();
        readers.push((caller, cut));
        earlier.into_iter().for_each(|(it, _)| cx.reply(it, None, Reply::Busy));
    }

    /// Where the snapshot's bytes of a block are, and its cut.
    fn source(
        &self,
        cx: &Cx<'_>,
        addr: BlockAddr,
        SnapshotRead { snapshot, is_salvage }: SnapshotRead,
    ) -> Result<(BlockAddr, Version), Failure> {
        let all = cx.host.volumes.snapshots_of(addr.volume());
        let from_it = &all[all.partition_point(|it| it.id < snapshot)..];
        let it = from_it.first().filter(|it| it.id == snapshot && it.is_readable());
        let it = it.ok_or(Failure::UnknownVolume)?;
        if it.state == SnapshotState::Doubtful && !is_salvage {
            return Err(Failure::Doubtful);
        } else if addr.block() >= it.blocks {
            return Err(Failure::OutOfRange { blocks: it.blocks });
        }
        let cut = self.cut_of(cx, snapshot).ok_or(Failure::Corrupt)?;
        let source = match self.log.last_version(cx, addr) < cut {
            true => Some(addr),
            false => self.first_kept(cx, from_it, addr.block()),
        };
        Ok((source.ok_or(Failure::Corrupt)?, cut))
    }
}

/// A block with bytes shows at the cut's version, wherever they have been moved to.
pub(super) fn answer(
    cx: &mut Cx<'_>,
    caller: Caller,
    cut: Version,
    found: Result<Stored<'_>, LoadFailure>,
) {
    let block = |version, content| Reply::Block { version, source: Source::Flash, content };
    let reply = match found {
        _ if cx.net.is_behind(caller.sender.conn) => return cx.turn_away(caller, Reply::Busy),
        Ok(Stored::Bytes(content)) => block(cut, content),
        Ok(Stored::Zeros) => block(Version::ZERO, *ZEROS),
        Ok(Stored::Lost) | Err(LoadFailure::Lost | LoadFailure::Unreadable) => {
            Reply::Failed(Failure::Corrupt)
        }
        Err(LoadFailure::HolderAway) => Reply::Failed(Failure::HolderAway),
        Err(LoadFailure::NoAnswer) => return cx.turn_away(caller, Reply::Busy),
    };
    cx.reply(caller, None, reply);
}
