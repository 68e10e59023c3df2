//! How a leader turns proposals and orders into entries: it runs the rules, and logs their result.
//!
//! All of them wait in one queue, and one batch is under way at a time. So each is decided on the map
//! that the last one left, and none can void another. Only a batch that was given up and commits after
//! all, or a change of leader, makes the rules run twice.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_cluster::messages::MAX_PROPOSALS;
use onecopy_map_rules::space::Survey;
use onecopy_map_rules::{Action, MapEdit, Order, Outcome, Refusal};
use onecopy_protocol::guard::Guard;
use onecopy_wire::ServerId;
use onecopy_wire::map::{Change, ClusterMap, Proposal, ShardEntry};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::command::{Command, Decision};
use crate::consensus::PEER_TIMEOUT;
use crate::ledger::Applied;
use crate::node::Node;
use crate::{floors, host, signs_of_life};

/// How many frames of proposals, and orders, may wait. When it is full, the links are not read.
const QUEUE: usize = 1024;
/// After a commit that took this long, the next waits a moment for the rest of a burst, which would
/// otherwise wait for a whole commit more.
const SLOW_COMMIT: Duration = Duration::from_millis(400);
const GATHERING: Duration = Duration::from_millis(70);

type Verdict = Result<Outcome, Refusal>;

enum Submission {
    Proposals(Vec<Proposal>, oneshot::Sender<()>),
    Order(Order, oneshot::Sender<Verdict>),
    Positions(oneshot::Sender<()>),
    Plan(oneshot::Sender<()>),
    Edit(MapEdit, oneshot::Sender<()>),
    Mute(BTreeSet<ServerId>, bool, oneshot::Sender<()>),
}

/// Proposals and orders on their way into the log. Those that arrive during one commit share the next.
pub struct Proposals {
    sender: mpsc::Sender<Submission>,
    queue: Mutex<mpsc::Receiver<Submission>>,
}

impl Default for Proposals {
    fn default() -> Self {
        let (sender, queue) = mpsc::channel(QUEUE);
        Self { sender, queue: Mutex::new(queue) }
    }
}

impl Proposals {
    /// Whether they are known to have been decided, with or without effect.
    pub async fn submit(&self, proposals: Vec<Proposal>) -> bool {
        self.ask(|done| Submission::Proposals(proposals, done)).await.is_some()
    }

    /// What became of `order`, if that is known in time. If not, it may still take effect.
    pub async fn execute(&self, order: Order) -> Option<Verdict> {
        timeout(PEER_TIMEOUT, self.ask(|done| Submission::Order(order, done))).await.ok()?
    }

    /// Whether the map's floors are known to have reached all the positions that it has now.
    pub async fn copy_positions(&self) -> bool {
        self.ask(Submission::Positions).await.is_some()
    }

    /// Tries once to have the planner run, on what the servers have reported by then.
    pub async fn plan(&self) {
        self.ask(Submission::Plan).await;
    }

    /// Whether an edit that rests on no part of the map is known to have been made.
    pub async fn edit(&self, edit: MapEdit) -> bool {
        self.ask(|done| Submission::Edit(edit, done)).await.is_some()
    }

    /// Whether these servers are known to have been muted, or unmuted.
    pub async fn set_muted(&self, servers: BTreeSet<ServerId>, is_muted: bool) -> bool {
        self.ask(|done| Submission::Mute(servers, is_muted, done)).await.is_some()
    }

    async fn ask<T>(&self, submission: impl FnOnce(oneshot::Sender<T>) -> Submission) -> Option<T> {
        let (done, answer) = oneshot::channel();
        self.sender.send(submission(done)).await.ok()?;
        answer.await.ok()
    }

    pub async fn commit_in_batches(&self, node: &Node) -> Infallible {
        let mut queue = self.queue.lock().await;
        let (mut next, mut last_commit) = (VecDeque::new(), Duration::ZERO);
        loop {
            if next.is_empty() {
                next.push_back(queue.recv().await.expect("`self` has a sender"));
            }
            if last_commit > SLOW_COMMIT {
                sleep(GATHERING).await;
            }
            let mut batch = Batch::default();
            while batch.proposals.len() + batch.orders.len() < MAX_PROPOSALS
                && let Some(submission) = next.pop_front().or_else(|| queue.try_recv().ok())
            {
                batch.add(submission);
            }
            let began = Instant::now();
            let Some(verdicts) = batch.commit(node).await else { continue };
            last_commit = began.elapsed();
            let room = QUEUE - next.len();
            next.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(room));
            batch.take_repeats(&mut next);
            batch.answer(verdicts);
        }
    }
}

/// What one entry decides, and who waits for it.
#[derive(Default)]
struct Batch {
    proposals: Vec<Proposal>,
    servers: Vec<oneshot::Sender<()>>,
    orders: Vec<Order>,
    /// One for each order.
    callers: Vec<oneshot::Sender<Verdict>>,
    /// Those that want all the positions copied.
    copiers: Vec<oneshot::Sender<()>>,
    /// Those that want the planner run, whatever else changes.
    planners: Vec<oneshot::Sender<()>>,
    edits: Vec<MapEdit>,
    mutes: Vec<(ServerId, bool)>,
    /// Those that wait for either.
    editors: Vec<oneshot::Sender<()>>,
}

impl Batch {
    fn add(&mut self, submission: Submission) {
        match submission {
            Submission::Proposals(proposals, done) => {
                self.proposals.extend(proposals);
                self.servers.push(done);
            }
            Submission::Positions(done) => self.copiers.push(done),
            Submission::Plan(done) => self.planners.push(done),
            Submission::Edit(edit, done) => {
                self.edits.push(edit);
                self.editors.push(done);
            }
            Submission::Mute(servers, is_muted, done) => {
                self.mutes.extend(servers.into_iter().map(|id| (id, is_muted)));
                self.editors.push(done);
            }
            Submission::Order(_, done) if done.is_closed() => {}
            Submission::Order(order, done) => {
                self.orders.push(order);
                self.callers.push(done);
            }
        }
    }

    /// It takes an entry even if it changes nothing: only that shows that the map it read was current.
    async fn commit(&self, node: &Node) -> Option<Vec<Verdict>> {
        loop {
            let (decision, verdicts) = self.decide(node);
            if node.commit_patiently(Command::Decide(decision)).await.ok()? == Applied::InEffect {
                return Some(verdicts);
            }
        }
    }

    fn decide(&self, node: &Node) -> (Decision, Vec<Verdict>) {
        let (ledger, now) = (node.machine.ledger.borrow(), host::unix_seconds());
        let mut proposals =
            floors::raises(node, &ledger, self.to_raise(ledger.state.map()).into_iter());
        proposals.extend(&self.proposals);
        let space = Survey { reports: node.disks.reports(), is_news: !self.planners.is_empty() };
        let mut orders = self.orders.clone();
        let is_void = |&at: &usize| !signs_of_life::stay_muted(node, &ledger, &orders[at]);
        let void = Vec::from_iter((0..orders.len()).filter(is_void));
        void.iter().rev().for_each(|&at| drop(orders.remove(at)));
        let (decided, mut verdicts) = ledger.state.decide(&proposals, &orders, Some(space), now);
        void.iter().for_each(|&at| verdicts.insert(at, Err(Refusal::Stale)));
        // These come first, so that none replaces a graver doubt.
        let mutes = self.mutes.iter().flat_map(|&(id, is)| ledger.state.edit_to_mute(id, is));
        let edits = mutes.chain(self.edits.iter().cloned()).chain(decided).collect();
        let has_proposals = !self.servers.is_empty() || node.has_witnessed.load(Relaxed);
        (Decision { read_at: ledger.position(), has_proposals, edits }, verdicts)
    }

    /// The shards whose floors must first rise to the leader's positions.
    fn to_raise<'a>(&self, map: &'a ClusterMap) -> Vec<&'a ShardEntry> {
        if !self.copiers.is_empty() || self.orders.iter().any(judges_disks) {
            return map.shards.iter().collect();
        }
        let judged = |proposal: &Proposal| {
            let Change::Members { primary, .. } = proposal.change else { return None };
            map.shards.get(proposal.shard.0 as usize).filter(|it| it.primary != Some(primary))
        };
        let judged = self.proposals.iter().filter_map(judged);
        judged.filter(|_| Guard::LeaderJudgesByPositions.holds()).collect()
    }

    /// Servers repeat what has no answer yet. On slow disks, committing that again would hold their
    /// next step up for a whole sync.
    fn take_repeats(&mut self, waiting: &mut VecDeque<Submission>) {
        self.proposals.sort_unstable_by_key(|it| it.shard);
        for submission in std::mem::take(waiting) {
            match submission {
                Submission::Proposals(proposals, done)
                    if proposals.iter().all(|it| is_among(it, &self.proposals)) =>
                {
                    self.servers.push(done);
                }
                other => waiting.push_back(other),
            }
        }
    }

    fn answer(self, verdicts: Vec<Verdict>) {
        assert_eq!(verdicts.len(), self.callers.len(), "each order has a verdict");
        let editors = self.editors.into_iter();
        for done in editors.chain(self.servers).chain(self.copiers).chain(self.planners) {
            let _ = done.send(());
        }
        for (done, verdict) in self.callers.into_iter().zip(verdicts) {
            let _ = done.send(verdict);
        }
    }
}

/// Whether it chooses a disk to lead by the floors.
pub fn judges_disks(order: &Order) -> bool {
    matches!(order.action, Action::DeclareLost { .. } | Action::AcceptLoss { .. })
}

fn is_among(proposal: &Proposal, by_shard: &[Proposal]) -> bool {
    let from = by_shard.partition_point(|it| it.shard < proposal.shard);
    by_shard[from..].iter().take_while(|it| it.shard == proposal.shard).any(|it| it == proposal)
}
