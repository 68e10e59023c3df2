//! The highest position that this coordinator has heard of for each shard, and how much of that is on
//! its disk. See [`onecopy_map_rules::witness`].
//!
//! Notes raise positions in memory. A flush writes all that have risen since the last.

pub mod file;
mod writer;

use std::convert::Infallible;

use onecopy_map_rules::witness::Positions;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::Time;
use onecopy_wire::history::{HistoryId, MapMark};
use onecopy_wire::notes::ShardPromise;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use self::file::{Contents, Cursor, Write};
pub use self::writer::{Writer, host_notes};
use crate::Error;
use crate::image::Image;
use crate::node::fatal;

/// It lasts as long as the process.
#[derive(Default)]
pub struct Witness {
    memory: Mutex<Memory>,
    disk: watch::Sender<Disk>,
    requested: Notify,
    /// What its host had noted of the process before it, and how far that one had committed.
    remembered: Option<(MapMark, Positions)>,
}

#[derive(Default)]
struct Memory {
    history: HistoryId,
    positions: Positions,
    unflushed: Positions,
    is_whole_due: bool,
    is_flushing: bool,
    left_since: Option<Time>,
    /// How many flushes have been asked of the writer's own thread.
    requests: u64,
    /// The history in which its host shows it to have had a file that is gone.
    lost: Option<HistoryId>,
    has_stopped: bool,
}

#[derive(Default)]
struct Disk {
    history: HistoryId,
    positions: Positions,
    requests: u64,
    failure: Option<String>,
}

/// All the positions that one process knows of, for another to take over.
#[derive(Clone, Serialize, Deserialize)]
pub struct Testimony {
    history: HistoryId,
    positions: Positions,
    remembered: Option<(MapMark, Positions)>,
}

/// One group commit.
pub struct Flush {
    /// `None` if the disk has it all.
    pub write: Option<Write>,
    history: HistoryId,
    positions: Positions,
    requests: u64,
}

impl Memory {
    fn enter(&mut self, history: HistoryId) {
        if std::mem::replace(&mut self.history, history) != history {
            self.is_whole_due = true;
            if Guard::PositionsOfOwnHistory.holds() {
                (self.positions, self.unflushed) = Default::default();
            }
        }
    }
}

impl Witness {
    /// From its `file`, and from its host's copy of that and `mark` of the last commit.
    pub fn new(file: Contents, hosts: Contents, mark: Option<MapMark>) -> Self {
        // After a reboot the copy may show no more than that there was a file.
        let lost = mark.filter(|_| hosts.is_whole && !file.is_whole).map(|it| it.history);
        let Contents { history, positions, .. } = file;
        Self {
            memory: Mutex::new(Memory { history, positions, lost, ..Memory::default() }),
            remembered: mark.filter(|it| it.history == hosts.history).zip(Some(hosts.positions)),
            ..Self::default()
        }
    }

    /// Whether it had positions of `history` in a file that is gone, and has yet to catch up.
    pub fn has_lost(&self, history: HistoryId) -> bool {
        self.memory.lock().lost == Some(history) && Guard::LostPositionsCountAsEmpty.holds()
    }

    /// Lets `take` raise positions. Only a later flush makes its answer true.
    pub fn take(
        &self,
        history: HistoryId,
        take: impl FnOnce(&mut Positions) -> Vec<ShardPromise>,
    ) -> Vec<ShardPromise> {
        let mut memory = self.memory.lock();
        if memory.has_stopped {
            return Vec::new();
        }
        memory.enter(history);
        let answer = take(&mut memory.positions);
        let disk = self.disk.borrow();
        for part in answer.iter().filter(|&&it| !disk.of(history).covers(&[it])) {
            memory.unflushed.raise(part.taken.shard, part.highest);
        }
        answer
    }

    /// Whether its disk has every position that `answer` says was taken.
    pub fn has_flushed(&self, history: HistoryId, answer: &[ShardPromise]) -> bool {
        self.disk.borrow().of(history).covers(answer)
    }

    /// Lowers them to what its disk has.
    pub fn limit_to_flushed(&self, history: HistoryId, answer: &mut [ShardPromise]) {
        self.disk.borrow().of(history).limit(answer);
    }

    /// Shows its positions in `history` to `look`.
    pub fn read<T>(&self, history: HistoryId, look: impl FnOnce(&Positions) -> T) -> T {
        let mut memory = self.memory.lock();
        memory.enter(history);
        look(&memory.positions)
    }

    /// Call it after a request for a lease. A position that it brings is about to come in a note, which
    /// would wait behind its flush. But that note may be lost.
    pub fn flush_if_left(&self, now: Time) {
        let mut memory = self.memory.lock();
        let is_left = !memory.is_flushing && memory.unflushed != Positions::NONE;
        if is_left
            && now - *memory.left_since.get_or_insert(now) >= HEARTBEAT
            && Guard::LostNoteIsFlushed.holds()
        {
            self.requested.notify_one();
        }
    }

    pub fn testify(&self) -> Testimony {
        let Memory { history, ref positions, .. } = *self.memory.lock();
        Testimony { history, positions: positions.clone(), remembered: self.remembered.clone() }
    }

    /// Takes no note from now on, so the testimony covers every answer of this process.
    pub fn stop(&self) -> Testimony {
        self.memory.lock().has_stopped = true;
        self.testify()
    }

    /// Takes over what belongs to the history of `image`.
    pub fn merge(&self, image: &Image, testimony: &Testimony) {
        let Some((history, _)) = image.founding() else { return };
        let mut memory = self.memory.lock();
        memory.enter(history);
        if testimony.history == history {
            memory.positions.merge(&testimony.positions);
        }
        // A host may also remember a copy of the cluster, whose directory was moved aside.
        if let Some((mark, positions)) = &testimony.remembered
            && image.holds(*mark)
            && Guard::HostRemembersPositions.holds()
        {
            memory.positions.merge(positions);
        }
    }

    /// Returns once all that it has merged is on its disk.
    pub async fn flush_all(&self) {
        self.memory.lock().is_whole_due = true;
        self.flush().await;
        self.memory.lock().lost = None;
    }

    /// Has the writer's thread flush all that has been taken. The future only waits for that.
    pub fn flush(&self) -> impl Future<Output = ()> {
        let mut memory = self.memory.lock();
        memory.requests += 1;
        let due = memory.requests;
        self.requested.notify_one();
        self.until(move |disk| disk.requests >= due)
    }

    /// Returns if its disk has failed.
    pub async fn watch_disk(&self) -> Result<Infallible, Error> {
        self.until(|disk| disk.failure.is_some()).await;
        Err(fatal(self.disk.borrow().failure.as_ref().expect("a failure stays")))
    }

    async fn until(&self, holds: impl FnMut(&Disk) -> bool) {
        self.disk.subscribe().wait_for(holds).await.map(drop).expect("`self` has the sender");
    }

    /// For the writer's thread: returns when a flush has been asked for.
    pub async fn await_request(&self) {
        self.requested.notified().await;
    }

    /// For the writer: places what has risen in the file.
    pub fn begin_flush(&self, cursor: &mut Cursor) -> Flush {
        let (mut memory, disk) = (self.memory.lock(), self.disk.borrow());
        let Memory { history, requests, .. } = *memory;
        (memory.is_flushing, memory.left_since) = (true, None);
        let mut positions = std::mem::take(&mut memory.unflushed);
        let has_news = positions.iter().any(|(shard, it)| it > disk.of(history).of(shard));
        let is_whole = std::mem::take(&mut memory.is_whole_due)
            || has_news && !cursor.has_room_for(&positions);
        if is_whole {
            positions = memory.positions.clone();
        }
        drop((disk, memory));
        let write = (is_whole || has_news).then(|| cursor.place(history, &positions, is_whole));
        Flush { write, history, positions, requests }
    }

    /// For the writer, once `flush` is durable. It wakes only those that have asked for one.
    pub fn finish(&self, Flush { history, positions, requests, .. }: Flush) {
        self.memory.lock().is_flushing = false;
        self.disk.send_if_modified(|disk| {
            if std::mem::replace(&mut disk.history, history) != history {
                disk.positions = Positions::default();
            }
            disk.positions.merge(&positions);
            std::mem::replace(&mut disk.requests, requests) != requests
        });
    }
}

impl Disk {
    fn of(&self, history: HistoryId) -> &Positions {
        if self.history == history { &self.positions } else { const { &Positions::NONE } }
    }
}
