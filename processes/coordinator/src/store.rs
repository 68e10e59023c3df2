//! Raft's log: an [`Image`] in memory, whose every change goes to the file in the same order.
//!
//! A stored vote also stands for a campaign in the next term: a start takes that to have happened. So a
//! candidate's vote is durable before it is cast, and it can ask the others while its disk syncs.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use onecopy_auth::Credential;
use onecopy_wire::history::MapMark;
use onecopy_wire::version::{Build, ClusterVersion};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::Error;
use crate::consensus::{EDITS_AT_ONCE, Entry, LogId, PEER_TIMEOUT, Types, Vote};
use crate::founders::Founders;
use crate::image::{Edit, Image, highest_version, stamped};
use crate::ledger::Ledger;
use crate::log_file::{Change, Done, Found, encode_edit};
use crate::watermarks::{Extent, Watermarks};
use crate::witness::SharedWitness;

type Editor<'a> = RwLockWriteGuard<'a, Image>;

#[derive(Clone)]
pub struct Store {
    /// Every note reads it, so nothing slow is done under the lock for writing.
    image: Arc<RwLock<Image>>,
    /// The furthest that the log has reached before Raft removed entries from it.
    reached: Arc<Mutex<Option<LogId>>>,
    writer: mpsc::Sender<(Change, Done)>,
    /// Why the cluster must have been founded before, though this may be blank.
    pub earlier_run: Arc<OnceLock<String>>,
    /// How far its host remembers it to have committed.
    pub remembered: Option<MapMark>,
    /// Where its host remembers the last change of the set of coordinators.
    pub set_began: Option<MapMark>,
    pub founders: Arc<Founders>,
    pub witness: Arc<SharedWitness>,
    pub watermarks: Watermarks,
    /// The id that Raft votes under.
    pub voter: Option<u32>,
    credential: Option<Credential>,
    /// When each change that the writer has yet to finish was made.
    unfinished: Arc<Mutex<VecDeque<Instant>>>,
    electing_until: Arc<Mutex<Option<Instant>>>,
    /// Told when its last vote for itself is durable.
    campaign: Arc<Mutex<Option<oneshot::Receiver<io::Result<()>>>>>,
}

impl Store {
    /// Changes nothing on the disk until [`Self::adopt`].
    pub fn new(
        found: Found,
        voters: &BTreeSet<u32>,
        writer: mpsc::Sender<(Change, Done)>,
    ) -> Result<Self, Error> {
        let earlier_run = Arc::new(OnceLock::new());
        if matches!(found, Found::Damaged) {
            earlier_run.get_or_init(|| "its map.log is damaged".into());
        }
        let image = match found {
            Found::Image(image) => Image { vote: after_campaign(&image), ..*image },
            Found::Nothing | Found::Damaged => Image::blank(voters.clone()),
        };
        // Otherwise the disk or the file may be from before a change, and recovery finds out which.
        let is_single = voters.len() == 1 || image.snapshot.voters.len() == 1;
        if is_single && image.snapshot.voters != *voters {
            return Err(Error::OtherVoters {
                formed: image.snapshot.voters,
                listed: voters.clone(),
            });
        }
        let (image, reached) = (Arc::new(RwLock::new(image)), Arc::default());
        let (founders, voter, campaign, electing_until, unfinished) = Default::default();
        Ok(Self {
            image,
            reached,
            writer,
            earlier_run,
            remembered: None,
            set_began: None,
            founders,
            witness: Arc::default(),
            watermarks: Watermarks::default(),
            voter,
            credential: None,
            campaign,
            electing_until,
            unfinished,
        })
    }

    pub fn image(&self) -> RwLockReadGuard<'_, Image> {
        self.image.read()
    }

    /// The image, if its entries after `applied` are all that it has acknowledged since. Raft may
    /// remove some before the snapshot that replaces them has been applied.
    pub fn whole_after(&self, applied: LogId) -> Option<RwLockReadGuard<'_, Image>> {
        let image = self.image();
        let mut later = image.entries.range(applied.index + 1..).map(|(_, entry)| entry.log_id);
        let has_gap = later.clone().next().is_some_and(|first| first.index > applied.index + 1);
        let last = later.next_back().unwrap_or(applied);
        (!has_gap && Some(last) >= *self.reached.lock()).then_some(image)
    }

    /// How long the oldest change has waited for the disk.
    pub fn lag(&self) -> Duration {
        self.unfinished.lock().front().map(Instant::elapsed).unwrap_or_default()
    }

    /// Whether an election that it has voted in may still wait for disks as slow as its own, and then
    /// for messages that take this `travel` in all.
    pub fn is_electing(&self, travel: Duration) -> bool {
        self.electing_until.lock().is_some_and(|end| Instant::now() < end + travel)
    }

    fn after_vote(&self, done: oneshot::Sender<io::Result<()>>) -> Done {
        let (began, until) = (Instant::now(), Arc::clone(&self.electing_until));
        *until.lock() = Some(began + PEER_TIMEOUT);
        Box::new(move |result| {
            *until.lock() = Some(began + (began.elapsed() * 2).min(PEER_TIMEOUT * 2));
            drop(done.send(result));
        })
    }

    fn note_reach(&self) {
        let last = Some(self.image().last());
        let mut reached = self.reached.lock();
        *reached = last.max(*reached);
    }

    /// Replaces everything, before Raft starts.
    pub async fn adopt(&self, mut adopted: Image) -> io::Result<()> {
        self.admit_version(adopted.version())?;
        adopted.purge(adopted.snapshot.position());
        *self.reached.lock() = None;
        self.change_durably(|mut image| {
            *image = adopted;
            Change::replace(&image)
        })
        .await
    }

    pub async fn save_snapshot(&self, snapshot: Ledger) -> io::Result<()> {
        self.admit_version(snapshot.version())?;
        self.change_durably(|mut image| {
            // One that was being built may finish after a newer one has been installed.
            if snapshot.position() > image.snapshot.position() {
                image.snapshot = snapshot;
            }
            Change::replace(&RwLockWriteGuard::downgrade(image))
        })
        .await
    }

    pub fn tell_versions_to(&mut self, credential: Credential) {
        self.image().version().inspect(|&version| credential.note_version(version));
        self.credential = Some(credential);
    }

    /// Older builds are shut out as soon as the log names a version, committed or not. The entries
    /// after that one may have fields that a connection to such a build would drop.
    fn admit_version(&self, version: Option<ClusterVersion>) -> io::Result<()> {
        let Some(version) = version else { return Ok(()) };
        Build::THIS.check(version).map_err(io::Error::other)?;
        self.credential.iter().for_each(|it| it.note_version(version));
        Ok(())
    }

    /// Only one thread makes changes at a time, so they reach the writer in their order.
    async fn change(&self, make: impl FnOnce(Editor<'_>) -> Change, done: Done) -> io::Result<()> {
        let slot = self.writer.reserve().await.map_err(|_| writer_stopped())?;
        let (unfinished, watermarks) = (Arc::clone(&self.unfinished), self.watermarks.clone());
        unfinished.lock().push_back(Instant::now());
        let change = make(self.image.write());
        // Nothing is promised on a note.
        let extent = (!matches!(change, Change::Note(_))).then(|| Extent::of(&self.image()));
        let done: Done = Box::new(move |result| {
            unfinished.lock().pop_front();
            extent.filter(|_| result.is_ok()).into_iter().for_each(|it| watermarks.note_stored(it));
            done(result);
        });
        slot.send((change, done));
        Ok(())
    }

    async fn change_durably(&self, make: impl FnOnce(Editor<'_>) -> Change) -> io::Result<()> {
        let (done, result) = oneshot::channel();
        self.change(make, Box::new(|result| drop(done.send(result)))).await?;
        result.await.map_err(|_| writer_stopped())?
    }
}

/// No less than any vote that a process can have cast while its disk held `image`. It names no
/// coordinator, as Raft stops a leader that hears of a vote for itself that it never cast.
fn after_campaign(image: &Image) -> Vote {
    Vote::new(image.vote.leader_id().term + 1, u32::MAX)
}

fn writer_stopped() -> io::Error {
    io::Error::other("an earlier write to the disk failed")
}

fn editing(edit: Edit) -> impl FnOnce(Editor<'_>) -> Change {
    editing_by(Change::Add, edit)
}

fn editing_unsynced(edit: Edit) -> impl FnOnce(Editor<'_>) -> Change {
    editing_by(Change::Note, edit)
}

fn editing_by(kind: fn(Vec<u8>) -> Change, edit: Edit) -> impl FnOnce(Editor<'_>) -> Change {
    let change = kind(encode_edit(&edit));
    move |mut image| {
        image.edit(edit);
        change
    }
}

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.image().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut edits) = (Vec::new(), 0);
        for (_, entry) in self.image().entries.range(start..end) {
            edits += stamped(entry).map_or(0, |it| it.command.edits().len());
            if edits > EDITS_AT_ONCE && !entries.is_empty() {
                break;
            }
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.image().vote))
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Self;

    /// Raft asks only when it starts, just after [`Store::adopt`] has purged up to the snapshot.
    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let image = self.image();
        let last_purged_log_id = Some(image.snapshot.applied);
        Ok(LogState { last_purged_log_id, last_log_id: Some(image.last()) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (last, next) = (*self.image().vote.leader_id(), *vote.leader_id());
        assert!(next >= last, "no vote is taken back");
        let campaign = self.campaign.lock().take();
        let is_own = self.voter == Some(next.node_id);
        if let Some(stored) = campaign.filter(|_| is_own) {
            stored.await.map_err(|_| writer_stopped())??;
        }
        // The file does not say that the candidate has won.
        if next == last {
            self.image.write().vote = *vote;
            return Ok(());
        }
        let (done, stored) = oneshot::channel();
        self.change(editing(Edit::Vote(*vote)), self.after_vote(done)).await?;
        // The last vote stands for this one. If it waited, another would have time to stand too.
        if is_own && next.term == last.term + 1 {
            *self.campaign.lock() = Some(stored);
            return Ok(());
        }
        stored.await.map_err(|_| writer_stopped())?
    }

    /// Only recovery reads it, to tell the entries that must never be overwritten.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let is_here = |id: &LogId| {
            self.image().entries.get(&id.index).is_some_and(|entry| entry.log_id == *id)
        };
        let Some(id) = committed.filter(is_here) else { return Ok(()) };
        self.change(editing_unsynced(Edit::Committed(id.index)), Box::new(drop)).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = Vec::from_iter(entries);
        self.admit_version(highest_version(&entries))?;
        let edit = Edit::Append(entries);
        self.change(editing(edit), Box::new(|result| flushed.io_completed(result))).await
    }

    async fn truncate_after(&mut self, last_kept: Option<LogId>) -> io::Result<()> {
        let snapshot = self.image().snapshot.position();
        assert!(last_kept.next_index() > snapshot, "a snapshot holds only committed entries");
        self.note_reach();
        self.change_durably(editing(Edit::Truncate(last_kept.next_index()))).await
    }

    /// The file sheds them at the next snapshot.
    async fn purge(&mut self, last_purged: LogId) -> io::Result<()> {
        self.note_reach();
        let purged = self.image.write().purge(last_purged.index);
        drop(purged);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use onecopy_map_rules::MapEdit;
    use openraft::EntryPayload;
    use tokio::time::timeout;

    use super::*;

    fn at(index: u64) -> LogId {
        LogId { index, ..Ledger::origin() }
    }

    /// It has acknowledged the entries 1 to 4.
    fn store() -> Store {
        let (writer, mut changes) = mpsc::channel::<(Change, Done)>(1);
        tokio::spawn(async move {
            while let Some((_, done)) = changes.recv().await {
                done(Ok(()));
            }
        });
        let store = Store::new(Found::Nothing, &[0, 1, 2].into(), writer).unwrap();
        let entries =
            (1..=4).map(|index| Entry { log_id: at(index), payload: EntryPayload::Blank });
        store.image.write().edit(Edit::Append(entries.collect()));
        assert!(store.whole_after(at(1)).is_some());
        store
    }

    #[tokio::test(start_paused = true)]
    async fn a_start_knows_of_every_vote_that_was_reported_as_saved() {
        let on_disk =
            || Found::Image(Image::of(Vote::new(5, 0), Ledger::blank([0, 1, 2].into())).into());
        // A campaign and another, one that skips a term, and a vote for another.
        for (votes, saved) in [(&[(6, 2), (7, 2)][..], 1), (&[(7, 2)], 0), (&[(6, 1)], 0)] {
            let (writer, _hung_disk) = mpsc::channel(8);
            let start = || Store::new(on_disk(), &[0, 1, 2].into(), writer.clone()).unwrap();
            let mut store = Store { voter: Some(2), ..start() };
            store.image.write().vote = Vote::new(5, 0);
            for (count, &(term, id)) in votes.iter().enumerate() {
                let vote = Vote::new(term, id);
                let is_saved = timeout(PEER_TIMEOUT, store.save_vote(&vote)).await.is_ok();
                assert!(!is_saved || start().image().vote >= vote, "{vote} is forgotten");
                assert_eq!(is_saved, count < saved);
            }
        }
    }

    #[tokio::test]
    async fn nothing_of_a_version_beyond_the_build_is_stored() {
        let (store, mut later) = (store(), Ledger::blank([0, 1, 2].into()));
        (later.applied, later.history) = (at(9), Some(Default::default()));
        later.state.edit(MapEdit::Version(ClusterVersion(ClusterVersion::NEWEST.0 + 1)));
        let image = Image::of(Vote::new(0, 0), later.clone());
        for stored in [store.save_snapshot(later).await, store.adopt(image).await] {
            assert!(stored.unwrap_err().to_string().contains("is too old"));
        }
        assert_eq!(store.image().last(), at(4));
    }

    #[tokio::test]
    async fn the_log_is_not_whole_until_the_snapshot_that_replaces_its_entries_is_applied() {
        for purged in [2, 4, 9] {
            let mut store = store();
            store.purge(at(purged)).await.unwrap();
            assert!(store.whole_after(at(1)).is_none());
            assert!(store.whole_after(at(purged)).is_some());
        }
        let mut store = store();
        store.truncate_after(Some(at(1))).await.unwrap();
        assert!(store.whole_after(at(1)).is_none());
        assert!(store.whole_after(at(9)).is_some());
    }
}
