//! Stands in for `src/host.rs`: the network, the clock and the dice of a simulated machine.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use onecopy_auth::Credential;
use onecopy_cluster::CoordinatorEntry;
use openraft::rt::deterministic_rng::DeterministicRng;
use openraft::{AsyncRuntime, TokioRuntime};
use rand::Rng;
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::machine::Defect;
use super::scheduler::{self, Owner};
use super::world::with;
use crate::consensus::PEER_TIMEOUT;
use crate::framed::Ended;
use crate::node::Node;
use crate::peers::{Request, Sender};

/// How often TCP tries again across a cut.
const RETRANSMIT: Duration = Duration::from_millis(200);

pub fn random() -> u64 {
    with(|world| world.rng.random())
}

pub fn unix_seconds() -> u64 {
    with(|world| world.started.elapsed().as_secs())
}

/// A connection, which ends with the generation that accepted it.
pub struct Line {
    to: u32,
    run: u64,
    firewall_resets: u32,
}

impl Line {
    pub async fn dial(_: &Credential, to: &CoordinatorEntry) -> Result<Self, Ended> {
        let route = scheduler::running().machine().map(|from| (from, to.id));
        let to = route.and_then(|it| with(|world| world.routes.get(&it).copied())).unwrap_or(to.id);
        if matches!(defect_of(to), Some(Defect::ClosedPort | Defect::TakesNoDial)) {
            timeout(PEER_TIMEOUT, std::future::pending::<()>()).await?;
        }
        let run = timeout(PEER_TIMEOUT, visit(to, |node| async move { node.run })).await??;
        Ok(Self { to, run, firewall_resets: with(|world| world.firewall_resets) })
    }

    pub async fn ask<T: DeserializeOwned>(
        &mut self,
        sender: Sender,
        request: Request,
    ) -> Result<T, Ended> {
        if self.firewall_resets != with(|world| world.firewall_resets) || self.drops(&request) {
            return std::future::pending().await;
        }
        let (run, generation) = (self.run, sender.generation);
        let answer = visit(self.to, move |node| async move {
            if node.run != run {
                return Err(hung_up());
            }
            let is_foreign = generation != node.voter_set.generation
                && !matches!(request, Request::Progress(_) | Request::RunIn(_));
            let answer = crate::answering::answer(&node, sender, request).await?;
            if is_foreign && !with(|world| world.may_cross) {
                with(|world| world.broken(format!("crossed: {} served set {generation}", node.id)));
            }
            Ok(postcard::to_stdvec(&(run, answer)).unwrap())
        });
        Ok(postcard::from_bytes(&answer.await??).unwrap())
    }

    /// The map is tiny here, so a real cluster's sizes stand in for its own.
    fn drops(&self, request: &Request) -> bool {
        use Request::*;
        let is_large = matches!(
            request,
            Echo(_)
                | Vet
                | Image
                | ConfirmedImage
                | ShutdownImage(..)
                | Snapshot(..)
                | Positions { .. }
        );
        let mut ends = scheduler::running().machine().into_iter().chain([self.to]);
        defect_of(self.to) == Some(Defect::ClosedPort)
            || is_large && ends.any(|id| defect_of(id) == Some(Defect::DropsLarge))
    }
}

fn defect_of(id: u32) -> Option<Defect> {
    with(|world| world.machines.get(&id)?.defect)
}

/// Carries a request to a coordinator, and its answer back. Either may outlive its sender.
pub fn visit<T: Send + 'static, F: Future<Output = T> + 'static>(
    to: u32,
    serve: impl FnOnce(Arc<Node>) -> F + 'static,
) -> impl Future<Output = Result<T, Ended>> + Send + 'static {
    let from = scheduler::running().machine();
    let answer = scheduler::spawn(Owner::Harness, async move {
        travel(from, Some(to)).await;
        let answer = match with(|world| world.machines[&to].node.clone()) {
            Some(node) => scheduler::spawn(Owner::Generation(to), serve(node)).await.ok(),
            None => None,
        };
        travel(Some(to), from).await;
        answer
    });
    async { answer.await.ok().flatten().ok_or_else(hung_up) }
}

/// Operators have no id, and are never cut off.
async fn travel(from: Option<u32>, to: Option<u32>) {
    while with(|world| world.cuts.iter().any(|&cut| Some(cut) == from.zip(to))) {
        sleep(RETRANSMIT).await;
    }
    let ends = from.into_iter().chain(to);
    sleep(with(|it| {
        it.delay()
            + ends.filter_map(|id| it.machines.get(&id)).map(|it| it.distance).sum::<Duration>()
    }))
    .await;
}

fn hung_up() -> Ended {
    io::Error::other("it hung up").into()
}

/// Gives Raft's tasks to the scheduler, and seeds its election timeouts.
pub type Runtime = DeterministicRng<Scheduled>;

#[derive(Debug)]
pub struct Scheduled;

impl AsyncRuntime for Scheduled {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = <TokioRuntime as AsyncRuntime>::Sleep;
    type Instant = <TokioRuntime as AsyncRuntime>::Instant;
    type TimeoutError = <TokioRuntime as AsyncRuntime>::TimeoutError;
    type Timeout<R, T: Future<Output = R> + Send> = <TokioRuntime as AsyncRuntime>::Timeout<R, T>;
    type ThreadLocalRng = <TokioRuntime as AsyncRuntime>::ThreadLocalRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T: Future<Output: Send> + Send + 'static>(task: T) -> Self::JoinHandle<T::Output> {
        scheduler::spawn(scheduler::running(), task)
    }

    fn sleep(span: Duration) -> Self::Sleep {
        TokioRuntime::sleep(span)
    }

    fn sleep_until(end: Self::Instant) -> Self::Sleep {
        TokioRuntime::sleep_until(end)
    }

    fn timeout<R, F: Future<Output = R> + Send>(span: Duration, work: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(span, work)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        end: Self::Instant,
        work: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(end, work)
    }

    fn is_panic(_: &Self::JoinError) -> bool {
        false
    }

    fn thread_rng() -> Self::ThreadLocalRng {
        unreachable!("the wrapper draws")
    }

    fn new(_: usize) -> Self {
        Self
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, _: F) -> T {
        unreachable!("the scheduler runs everything")
    }
}
