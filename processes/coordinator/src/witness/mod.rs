//! Shares a coordinator's [witness](onecopy_map_rules::witness::Witness) between its threads, and
//! joins it to its file and to what other processes know.

pub mod file;
mod writer;

use std::convert::Infallible;

use onecopy_map_rules::witness::{self, Flush, Positions};
use onecopy_protocol::guard::Guard;
use onecopy_wire::history::{HistoryId, MapMark};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use self::file::{Contents, Cursor, Write};
pub use self::writer::{MOST_FLUSHES, Writer, host_notes};
use crate::Error;
use crate::image::Image;
use crate::node::fatal;
use crate::watermarks::Watermarks;

/// It lasts as long as the process.
#[derive(Default)]
pub struct SharedWitness {
    witness: Mutex<witness::Witness>,
    requests: watch::Sender<Requests>,
    requested: Notify,
    /// What its host had noted of the process before it, and how far that one had committed.
    remembered: Option<(MapMark, Positions)>,
    /// The history in which its host shows it to have had a file that is gone.
    lost: Mutex<Option<HistoryId>>,
    watermarks: Watermarks,
}

/// The flushes that are asked of the writer's own thread.
#[derive(Default)]
struct Requests {
    made: u64,
    served: u64,
    failure: Option<String>,
}

/// All the positions that one process knows of, for another to take over.
#[derive(Clone, Serialize, Deserialize)]
pub struct Testimony {
    history: HistoryId,
    positions: Positions,
    remembered: Option<(MapMark, Positions)>,
}

impl SharedWitness {
    /// From its `file`, and from its host's copy of that and `mark` of the last commit.
    pub fn new(
        file: Contents,
        hosts: Contents,
        mark: Option<MapMark>,
        watermarks: Watermarks,
    ) -> Self {
        // After a reboot the copy may show no more than that there was a file.
        let lost = mark.filter(|_| hosts.is_whole && !file.is_whole).map(|it| it.history);
        Self {
            witness: Mutex::new(witness::Witness::new(file.history, file.positions)),
            remembered: mark.filter(|it| it.history == hosts.history).zip(Some(hosts.positions)),
            lost: Mutex::new(lost),
            watermarks,
            ..Self::default()
        }
    }

    /// Take it after the ledger and the log.
    pub fn lock(&self) -> MutexGuard<'_, witness::Witness> {
        self.witness.lock()
    }

    /// Whether it had positions of `history` in a file that is gone, and has yet to catch up.
    pub fn has_lost(&self, history: HistoryId) -> bool {
        *self.lost.lock() == Some(history) && Guard::LostPositionsCountAsEmpty.holds()
    }

    pub fn testify(&self) -> Testimony {
        let witness = self.lock();
        let (history, positions) = witness.known();
        Testimony { history, positions: positions.clone(), remembered: self.remembered.clone() }
    }

    /// Takes no note from now on, so the testimony covers every answer of this process.
    pub fn stop(&self) -> Testimony {
        self.lock().stop();
        self.testify()
    }

    /// Whether [`Self::merge`] may raise a position.
    pub fn lags(&self, testimony: &Testimony) -> bool {
        let witness = self.lock();
        let (own, known) = witness.known();
        let has_news = |history, positions: &Positions| {
            positions.iter().any(|(shard, it)| history != own || it > known.of(shard))
        };
        has_news(testimony.history, &testimony.positions)
            || testimony.remembered.as_ref().is_some_and(|(mark, it)| has_news(mark.history, it))
    }

    /// Takes over what belongs to the history of `image`.
    pub fn merge(&self, image: &Image, testimony: &Testimony) {
        let Some((history, _)) = image.founding() else { return };
        let mut witness = self.lock();
        witness.enter(history);
        if testimony.history == history {
            witness.merge(history, &testimony.positions);
        }
        // A host may also remember a copy of the cluster, whose directory was moved aside.
        if let Some((mark, positions)) = &testimony.remembered
            && image.holds(*mark)
            && Guard::HostRemembersPositions.holds()
        {
            witness.merge(history, positions);
        }
    }

    /// Returns once all that it has merged is on its disk.
    pub async fn flush_all(&self) {
        self.lock().flush_all_next();
        self.flush().await;
        *self.lost.lock() = None;
    }

    /// Has the writer's thread flush all that has been taken. The future only waits for that.
    pub fn flush(&self) -> impl Future<Output = ()> {
        self.requests.send_modify(|it| it.made += 1);
        let due = self.requests.borrow().made;
        self.requested.notify_one();
        self.until(move |it| it.served >= due)
    }

    /// Returns if its disk has failed.
    pub async fn watch_disk(&self) -> Result<Infallible, Error> {
        self.until(|it| it.failure.is_some()).await;
        Err(fatal(self.requests.borrow().failure.as_ref().expect("a failure stays")))
    }

    async fn until(&self, holds: impl FnMut(&Requests) -> bool) {
        self.requests.subscribe().wait_for(holds).await.map(drop).expect("`self` has the sender");
    }

    /// For the writer's thread: returns when a flush has been asked for.
    pub async fn await_request(&self) {
        self.requested.notified().await;
    }

    /// See [`witness::Witness::may_flush_beside`].
    fn may_flush_beside(&self, cursor: &Cursor) -> bool {
        self.lock().may_flush_beside(|risen| cursor.has_room_for(risen))
    }

    /// For the writer: how many requests this serves, and what it must write, if anything.
    pub fn begin_flush(&self, cursor: &mut Cursor) -> (u64, Option<(Flush, Write)>) {
        let requests = self.requests.borrow().made;
        let flush = self.lock().begin_flush(|risen| cursor.has_room_for(risen));
        let write = flush.as_ref().map(|it| cursor.place(it.history, &it.positions, it.is_whole));
        (requests, flush.zip(write))
    }

    /// For the writer, once that is durable. It wakes only those that have asked for a flush.
    pub fn finish(&self, requests: u64, flush: Option<(Flush, Write)>) {
        if let Some((flush, _)) = flush {
            self.watermarks.note_flushed(&flush.positions);
            self.lock().finish_flush(flush);
        }
        self.requests.send_if_modified(|it| {
            let is_news = requests > it.served;
            it.served = it.served.max(requests);
            is_news
        });
    }
}
