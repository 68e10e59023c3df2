//! What a coordinator answers to another's requests.

use std::sync::atomic::Ordering::Relaxed;

use onecopy_cluster::messages::MAX_REPLY;
use onecopy_protocol::guard::Guard;
use openraft::raft::{AppendError, VoteResponse};

use crate::floors::Report;
use crate::framed::{Ended, Framed};
use crate::lineage::UNRELATED;
use crate::machine::as_snapshot;
use crate::node::Node;
use crate::peers::{Appended, Request, Response, Sender, rejected};
use crate::probes::Fitness;
use crate::recovery::{self, Progress};
use crate::{builds, leading, signs_of_life, vetting};

pub async fn serve(node: &Node, framed: &mut Framed) -> Result<(), Ended> {
    loop {
        let (sender, request) = framed.receive(MAX_REPLY).await?;
        framed.reply((node.run, answer(node, sender, request).await?)).await?;
    }
}

/// Until recovery has ended, Raft's requests are all rejected.
pub async fn answer(node: &Node, sender: Sender, request: Request) -> Result<Response, Ended> {
    if let Request::RunIn(generation) = request {
        return Ok(Response::Run(node.machine.store.founders.own_run(generation)));
    }
    admit(node, sender, &request).await?;
    let raft = || node.raft().map_err(Ended::Rejected);
    Ok(match request {
        Request::Append(request) => {
            Response::Appended(match raft()?.append_entries(request).await.map_err(rejected)? {
                Ok(last) => Appended::UpTo(last),
                Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
                Err(AppendError::Conflict { log_id, hint }) => {
                    Appended::Conflict(log_id, hint.map(|hint| hint.log_ids))
                }
            })
        }
        Request::Vote(request) => Response::Voted(raft()?.vote(request).await.map_err(rejected)?),
        // Raft's timers do not allow for slow syncs or links, and would call off each election before its end.
        Request::PreVote(_) if node.machine.store.is_electing(2 * node.round_trip()) => {
            Response::Voted(VoteResponse::new(node.machine.store.image().vote, None, false))
        }
        Request::PreVote(request) => {
            Response::Voted(raft()?.pre_vote(request).await.map_err(rejected)?)
        }
        Request::Snapshot(vote, ledger) => {
            let installed = raft()?.install_full_snapshot(vote, as_snapshot(*ledger)).await;
            Response::Installed(installed.map_err(rejected)?.vote)
        }
        Request::TakeOver(request) => {
            Response::TakesOver(raft()?.handle_transfer_leader(request).await.map_err(rejected)?)
        }
        Request::Progress(asker) => Response::Progress(Progress::towards(node, asker).into()),
        Request::ShutdownPermit => {
            Response::ShutdownPermit(raft().map(|_| node.shutdown_images.permit(node.run, sender))?)
        }
        Request::ShutdownImage(permit, shutdown_image) => {
            node.shutdown_images.keep(node.run, sender, permit, shutdown_image);
            Response::Kept(())
        }
        Request::Withdraw => Response::Withdrawn(node.shutdown_images.hand_out(sender)),
        Request::PassLead => {
            leading::pass_lead(node, raft()?, sender.id).await;
            Response::Considered(())
        }
        Request::Dismiss(run) => {
            node.vetted.dismiss(run);
            Response::Considered(())
        }
        Request::Introduce(_) if sender.generation != node.voter_set.generation => {
            Response::Vetted(())
        }
        Request::Introduce(theirs) => {
            let own = node.vetted.relatives.lineage.get();
            if !own.ok_or_else(|| rejected("it does not vote yet"))?.is_related_to(&theirs) {
                return Err(rejected(UNRELATED));
            }
            node.vetted.relatives.note(sender.id, sender.run);
            Response::Vetted(())
        }
        Request::RunIn(_) => unreachable!("it has been answered"),
        Request::Vet => {
            node.vetted.relatives.turn_to(sender.id, sender.run);
            Response::Report(Report::of(node).into())
        }
        Request::Positions { is_closed: false } => Response::Report(Report::of(node).into()),
        Request::Positions { is_closed: true } => {
            Response::Report(Report::last_of(node).await.map_err(rejected)?.into())
        }
        Request::Builds => Response::Builds(builds::seen_by(node)),
        Request::Echo(padding) => Response::Echo(padding),
        Request::LastHeard(server, position) => {
            Response::LastHeard(signs_of_life::last_heard(node, server, position).await?)
        }
        Request::Probe => Response::Probed(Fitness::of(node, sender.id)),
        Request::Image => Response::Image(node.machine.store.image().clone().into()),
        Request::ConfirmedImage => {
            Response::Image(recovery::confirmed_image(node).await.map_err(rejected)?.into())
        }
    })
}

/// Rejects a sender of another set, or one that has not been vetted.
async fn admit(node: &Node, sender: Sender, request: &Request) -> Result<(), Ended> {
    let generation = sender.generation;
    // One that has yet to learn of this set cannot vote in it, and comes back under another run.
    if generation == node.voter_set.generation && !matches!(request, Request::Image) {
        node.shutdown_images.note(sender);
    }
    node.is_outdated.fetch_or(generation > node.voter_set.generation, Relaxed);
    let is_foreign = generation != node.voter_set.generation && Guard::RequestsNameSet.holds();
    if is_foreign && !matches!(request, Request::Progress(_)) {
        return Err(rejected("it belongs to another set of coordinators"));
    }
    if generation == node.voter_set.generation
        && !matches!(request, Request::Progress(_) | Request::Image)
    {
        vetting::check(node, sender).await.map_err(rejected)?;
        if request.is_between_voters() && !node.vetted.fellows().contains_key(&sender.run) {
            node.raft().map_err(Ended::Rejected)?;
            return Err(rejected("it has yet to meet this process as a voter"));
        }
    }
    Ok(())
}
