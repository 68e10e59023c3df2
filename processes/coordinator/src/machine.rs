//! Raft's state machine: applies committed entries to the [`Ledger`], and wakes its watchers.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use onecopy_auth::Credential;
use onecopy_protocol::guard::Guard;
use onecopy_wire::history::Epoch;
use openraft::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{
    EntryPayload, Membership, RaftSnapshotBuilder, Snapshot, SnapshotMeta, StoredMembership,
};
use tokio::sync::{Notify, watch};

use crate::command::Command;
use crate::consensus::{EDITS_PER_SNAPSHOT, LogId, Types, Vote};
use crate::image::Image;
use crate::ledger::{Applied, Ledger};
use crate::store::Store;

#[derive(Clone)]
pub struct Machine {
    pub ledger: watch::Sender<Ledger>,
    /// The ledger's.
    pub epoch: watch::Sender<Epoch>,
    /// Told of every entry that is applied.
    pub applied: Arc<Notify>,
    pub snapshot_due: Arc<Notify>,
    /// Only Raft's own clone counts them.
    pub edits_since_snapshot: usize,
    pub store: Store,
    /// It is told of every revocation in the ledger.
    pub credential: Credential,
    /// What to start again from, once this generation is known to have ended.
    pub successor: watch::Sender<Option<Image>>,
}

impl Machine {
    /// Replaces the whole ledger.
    pub fn adopt(&self, ledger: Ledger) {
        self.credential.note_revoked(&ledger.state.map().revoked);
        self.ledger.send_replace(ledger);
        self.announce_epoch();
    }

    fn announce_epoch(&self) {
        let epoch = self.ledger.borrow().epoch;
        self.epoch.send_if_modified(|old| std::mem::replace(old, epoch) != epoch);
    }
}

/// A ledger is its own snapshot.
pub fn as_snapshot(ledger: Ledger) -> SnapshotOf<Types, Ledger> {
    let last_membership = membership(&ledger);
    let meta = SnapshotMeta { last_log_id: Some(ledger.applied), last_membership };
    Snapshot { meta, snapshot: ledger }
}

fn membership(ledger: &Ledger) -> StoredMembershipOf<Types> {
    let voters = Membership::new_with_defaults(vec![ledger.voters.clone()], []);
    StoredMembership::new(Some(Ledger::origin()), voters)
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Ledger;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let ledger = self.ledger.borrow();
        Ok((Some(ledger.applied), membership(&ledger)))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let command = match entry.payload {
                EntryPayload::Normal(command) => Some(command),
                _ => None,
            };
            if let Some(last) = command.as_ref().filter(|it| it.command.ends_set()) {
                if let Command::HandOver(set, runs) = &last.command {
                    self.store.founders.learn(set.generation, runs);
                }
                let (mut next, leader) = (self.ledger.borrow().clone(), entry.log_id.leader_id);
                next.apply(entry.log_id, command.clone());
                let vote = Vote::new(leader.term, leader.node_id);
                self.successor.send_replace(Some(Image::of(vote, next)));
                // No later entry of this generation may take effect, or confirm a read.
                if Guard::LastEntryEndsSet.holds() {
                    return std::future::pending().await;
                }
            }
            self.edits_since_snapshot += command.as_ref().map_or(0, |it| it.command.edits().len());
            if self.edits_since_snapshot > EDITS_PER_SNAPSHOT {
                self.snapshot_due.notify_one();
            }
            let mut applied = Applied::Void;
            self.ledger.send_if_modified(|ledger| {
                let known = ledger.state.map().revoked.len();
                applied = ledger.apply(entry.log_id, command);
                ledger.history.inspect(|_| self.store.watermarks.note_applied(ledger.mark()));
                if ledger.state.map().revoked.len() > known {
                    self.credential.note_revoked(&ledger.state.map().revoked);
                }
                ledger.changes.last() == ledger.position() || ledger.next_set.is_some()
            });
            self.announce_epoch();
            self.applied.notify_one();
            if let Some(responder) = responder {
                responder.send(applied);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.edits_since_snapshot = 0;
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, new: Ledger) -> io::Result<()> {
        assert!(new.position() >= self.ledger.borrow().position(), "the map never goes back");
        self.store.save_snapshot(new.clone()).await?;
        self.adopt(new);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Ledger>>> {
        Ok(Some(as_snapshot(self.store.image().snapshot.clone())))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Ledger;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Ledger>> {
        let ledger = self.ledger.borrow().clone();
        self.store.save_snapshot(ledger.clone()).await?;
        Ok(as_snapshot(ledger))
    }
}
