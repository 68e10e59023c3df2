//! The nodes that wait for writes in the log, and their answers. Other writes have none.

use std::collections::VecDeque;

use onecopy_wire::session::{Placement, Reply, Write};
use onecopy_wire::{LogicalTime, Time, Version};

use crate::admission::Place;
use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::primary::directory::{Found, Readership};
use crate::primary::log::Pending;
use crate::sessions::Caller;

pub(super) struct Writer {
    pub version: Version,
    /// The latest attempt's request.
    pub caller: Caller,
    /// Of the attempt that was ordered.
    pub arrival: LogicalTime,
    placement: Placement,
    /// Its node reads the block meanwhile, and knows of each later write that it has sent.
    pub keeps_frame: bool,
    /// When all its disks were first found to have it.
    pub stored: Option<Time>,
    /// Conditional writes that lost to this one, and may be told so once it commits.
    pub conflicts: Vec<Caller>,
    /// A discard keeps no block, and has none.
    _places: Option<[Place; 2]>,
}

/// In the order of their versions.
#[derive(Default)]
pub(super) struct Writers(VecDeque<Writer>);

impl Writers {
    pub fn push(
        &mut self,
        version: Version,
        (caller, arrival): (Caller, LogicalTime),
        write: &Write<'_>,
        places: Option<[Place; 2]>,
    ) {
        assert!(self.0.back().is_none_or(|it| it.version < version), "versions rise");
        let (stored, conflicts) = Default::default();
        self.0.push_back(Writer {
            version,
            caller,
            arrival,
            placement: write.placement,
            keeps_frame: write.keeps_frame.0,
            stored,
            conflicts,
            _places: places,
        });
    }

    pub fn iter(&self) -> impl Iterator<Item = &Writer> {
        self.0.iter()
    }

    pub fn get_mut(&mut self, version: Version) -> Option<&mut Writer> {
        self.place_of(version).map(|at| &mut self.0[at])
    }

    pub fn free_slack(&mut self) {
        crate::slack::free_slack(&mut self.0);
    }

    fn place_of(&self, version: Version) -> Option<usize> {
        self.0.binary_search_by_key(&version, |it| it.version).ok()
    }
}

impl Primary {
    /// Every write up to `position` is on all its disks.
    pub(in crate::primary) fn time_stored(&mut self, cx: &mut Cx<'_>, position: Version) {
        let stored = self.writes.writers.0.iter_mut().take_while(|it| it.version <= position);
        for writer in stored.filter(|it| it.stored.is_none()) {
            writer.stored = Some(cx.now);
            cx.host.admission.note_stored(cx.now - writer.caller.arrived);
        }
    }

    /// Answers those who wait for a write that has just committed. `readers` shared its old copy.
    pub(in crate::primary) fn acknowledge(
        &mut self,
        cx: &mut Cx<'_>,
        write @ &Pending { addr, version, .. }: &Pending,
        readers: Option<Readership>,
    ) {
        let super::Writes { writers, held, turns, .. } = &mut self.writes;
        let writer = writers.place_of(version).and_then(|at| writers.0.remove(at));
        let Some(Writer { caller, placement, keeps_frame, stored, conflicts, .. }) = writer else {
            return;
        };
        assert_eq!(caller.addr, addr, "a writer waits for its own block");
        let stored = stored.unwrap_or(cx.now);
        cx.host.counters.count_write(stored - caller.arrived, cx.now - stored);
        cx.host.by_volume.count(addr, |it| it.writes += 1);
        cx.host.activity.write.add(cx.now - caller.arrived, 1);
        cx.host.by_volume.note_wait(addr, cx.now - caller.arrived, |it| &mut it.write);
        let grant = write.content().filter(|_| !held.has(addr)).and_then(|content| {
            // The node whose turn is next would have to fetch it from this one, and recall it.
            let readers = readers.or(turns.bars(caller.sender.conn, addr).then(Default::default));
            let found = Found { addr, version, content };
            self.directory.place(cx, &self.log, (caller, placement, keeps_frame), (found, readers))
        });
        cx.reply(caller, grant, Reply::Written(version));
        conflicts.into_iter().for_each(|loser| cx.reply(loser, None, Reply::Conflict(version)));
    }
}
