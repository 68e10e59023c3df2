//! Lets one process of each server watch the map and propose. See [`onecopy_map_rules::runs`].

use std::collections::{BTreeMap, VecDeque};
use std::io;

use onecopy_auth::Holder;
use onecopy_cluster::messages::ToLink;
use onecopy_map_rules::runs::{CHALLENGE_PATIENCE, Run};
use onecopy_protocol::guard::Guard;
use onecopy_wire::ServerId;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::framed::{Ended, Framed};
use crate::node::Node;

/// Why a link is asked whether its process is alive.
enum Question {
    Challenge { contender: Run, answer: oneshot::Sender<Answer> },
    Probe,
}

/// What became of a live holder, which has this address.
enum Answer {
    Stays(String),
    Displaced(String),
}

/// The link that each server's process holds.
#[derive(Default)]
pub struct Runs(Mutex<BTreeMap<ServerId, mpsc::Sender<Question>>>);

impl Runs {
    /// Has the judge told once the server's process shows that it is alive.
    pub fn probe(&self, server: ServerId) {
        self.0.lock().get(&server).inspect(|link| drop(link.try_send(Question::Probe)));
    }

    /// Challenges the holder, and puts `link` in its place unless it stays.
    async fn contend(&self, run: &Run, link: mpsc::Sender<Question>) -> Option<Answer> {
        let server = run.member.server;
        loop {
            let holder = self.0.lock().get(&server).cloned();
            let challenge = async {
                let (answer, answered) = oneshot::channel();
                let question = Question::Challenge { contender: run.clone(), answer };
                holder.as_ref()?.send(question).await.ok()?;
                answered.await.ok()
            };
            let answer = timeout(CHALLENGE_PATIENCE, challenge).await.ok().flatten();
            if let Some(Answer::Stays(_)) = answer {
                return answer;
            }
            let mut links = self.0.lock();
            let was_challenged = |link| holder.as_ref().is_some_and(|it| it.same_channel(link));
            if links.get(&server).is_none_or(was_challenged) {
                links.insert(server, link);
                return answer;
            }
        }
    }
}

/// One link's hold on the name of its server, if it is a server's.
#[derive(Default)]
pub struct ServerLock {
    /// It closes when another link takes this one's place.
    challenges: Option<mpsc::Receiver<Question>>,
    unanswered: VecDeque<Question>,
}

impl ServerLock {
    /// Makes this link its server's, or tells its process to exit.
    pub async fn seek(&mut self, node: &Node, framed: &mut Framed, run: Run) -> Result<(), Ended> {
        if self.challenges.is_some() {
            return self.check();
        }
        if !Guard::OneRunProposes.holds() {
            return Ok(());
        }
        let (link, challenges) = mpsc::channel(1);
        self.challenges = Some(challenges);
        // A process that dies while it waits must not displace its own successor.
        let answer = tokio::select! {
            biased;
            ended = framed.ended() => return Err(ended),
            answer = node.runs.contend(&run, link) => answer,
        };
        match answer {
            Some(Answer::Stays(address)) => dismiss(framed, &run, address).await,
            Some(Answer::Displaced(address)) => framed.reply(ToLink::CopyRefused(address)).await,
            None => Ok(()),
        }
    }

    /// Returns when the process must be asked whether it is alive. Cancelling this loses nothing.
    pub async fn challenged(&mut self) -> Result<(), Ended> {
        let Some(challenges) = &mut self.challenges else { return std::future::pending().await };
        self.unanswered.push_back(challenges.recv().await.ok_or_else(replaced)?);
        Ok(())
    }

    /// The process has answered the oldest challenge.
    pub async fn defend(
        &mut self,
        node: &Node,
        framed: &mut Framed,
        run: Run,
    ) -> Result<(), Ended> {
        self.check()?;
        let Some(Question::Challenge { contender, answer }) = self.unanswered.pop_front() else {
            if let Holder::Server(server) = framed.peer().holder {
                node.judge.lock().note_answer(node.uptime(), server);
            }
            return Ok(());
        };
        // The contender has died, or has taken this link's place already.
        if answer.is_closed() {
            return self.check();
        }
        if contender.displaces(&run, node.machine.ledger.borrow().state.map()) {
            let _ = answer.send(Answer::Displaced(run.address.clone()));
            return dismiss(framed, &run, contender.address).await;
        }
        match answer.send(Answer::Stays(run.address)) {
            Ok(()) => framed.reply(ToLink::CopyRefused(contender.address)).await,
            Err(_) => Err(replaced()),
        }
    }

    /// Fails if the process did not answer in time. It will dial again, and contend in its turn.
    pub fn check(&self) -> Result<(), Ended> {
        match &self.challenges {
            Some(challenges) if challenges.is_closed() => Err(replaced()),
            _ => Ok(()),
        }
    }
}

fn replaced() -> Ended {
    io::Error::other("another process has become its server").into()
}

/// Tells `loser` that the process with this address stays, and ends its link.
async fn dismiss(framed: &mut Framed, loser: &Run, address: String) -> Result<(), Ended> {
    let reason = format!("server {} already runs, with the address {address}", loser.member.server);
    tracing::warn!("refused a copy with the address {:?}: {reason:?}", loser.address);
    framed.reply(ToLink::Displaced(address)).await?;
    Err(Ended::Rejected(reason))
}
