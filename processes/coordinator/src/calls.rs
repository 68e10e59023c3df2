//! Answers operators' and nodes' calls.

use futures_util::FutureExt;
use onecopy_auth::{Holder, Right};
use onecopy_cluster::messages::{Answer, Call, MAX_ADMIN_REQUEST, MAX_REQUEST};
use onecopy_map_rules::space::Outlook;
use onecopy_map_rules::{Action, Refusal};
use onecopy_protocol::guard::Guard;
use onecopy_wire::version::{ClusterVersion, Since};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::commands::{self, Admitted};
use crate::consensus::PEER_TIMEOUT;
use crate::framed::{Ended, Framed, unless_displaced};
use crate::ledger::Ledger;
use crate::node::Node;
use crate::older_tools::{Proofs, Tool};
use crate::permits::Permit;
use crate::{builds, bundles, deciding, floors, folds, signs_of_life, succession, tunnels};

const OWN_CONNECTION: &str = "it needs its own connection";

/// Answers calls until the caller has none. A tunnel needs `another_place`, for its second socket.
pub async fn serve(
    node: &Node,
    framed: &mut Framed,
    another_place: impl FnOnce(&Holder) -> Result<(OwnedSemaphorePermit, Permit), Ended>,
) -> Result<(), Ended> {
    loop {
        let longest = longest_request(&framed.peer().holder);
        let call = timeout(PEER_TIMEOUT, framed.receive(longest)).await??;
        let admitted =
            commands::admit(framed, &call).map_err(|it| Ended::Rejected(it.to_string()))?;
        if let Call::Tunnel(leader) = call {
            let (_socket, permit) = another_place(&framed.peer().holder)?;
            return unless_displaced(Some(&permit), tunnels::serve(node, framed, leader)).await?;
        }
        if let Call::Gather = call {
            return bundles::serve(node, framed).await;
        }
        let answer =
            carry_out(node, Tool::of(framed), call, admitted).await.unwrap_or_else(|reason| {
                tunnels::offer(node, framed).map_or(Answer::TryAgain(reason), Answer::Follows)
            });
        framed.reply(answer).await?;
    }
}

pub fn longest_request(holder: &Holder) -> usize {
    if holder.right() == Some(Right::Administer) { MAX_ADMIN_REQUEST } else { MAX_REQUEST }
}

/// Answers a call that came on a link. One that is forbidden must not end the link, so its caller
/// learns why on a connection of its own.
pub fn answer_on_link<'a>(
    node: &'a Node,
    framed: &Framed,
    call: Call,
) -> impl Future<Output = Answer> + use<'a> {
    // Checked at once, so that a forbidden call takes no memory while it waits for its turn.
    let allowed = match commands::admit(framed, &call) {
        Err(refusal) => Err(refusal.to_string()),
        // It must not stop half-way when the link ends.
        Ok(admitted) if matches!(call, Call::ChangeVoters(_)) => {
            admitted.pass_over();
            Err(OWN_CONNECTION.into())
        }
        Ok(admitted) => Ok((call, admitted)),
    };
    let tool = Tool::of(framed);
    let answered = async move {
        let (call, admitted) = allowed?;
        carry_out(node, tool, call, admitted).await
    };
    answered.map(|it| it.unwrap_or_else(Answer::TryAgain))
}

async fn carry_out(
    node: &Node,
    tool: Tool,
    mut call: Call,
    admitted: Admitted,
) -> Result<Answer, String> {
    // A tool tries every coordinator, and only the leader's line says anything.
    if matches!(call, Call::Execute(_)) && node.reign.borrow().is_none() {
        admitted.pass_over();
        return Err(node.why_not_leading());
    }
    let restricted = tool.restrict(node.machine.ledger.borrow().state.map(), &mut call);
    let allowed = restricted.and_then(|proofs| match (&call, proofs) {
        (Call::Execute(order), Proofs::Needed) => folds::check(node, &order.action),
        _ => Ok(()),
    });
    let answer = match allowed {
        Ok(()) => answer(node, call).await,
        Err(refusal) => Ok(Answer::Executed(Err(refusal))),
    };
    admitted.end(&answer);
    answer.map(|it| tool.readable(it))
}

pub async fn answer(node: &Node, call: Call) -> Result<Answer, String> {
    match call {
        Call::Status => {
            let (state, problem) = node.shown_state();
            let leads = node.reign.borrow().is_some();
            let judged = leads.then(|| {
                let ledger = node.machine.ledger.borrow();
                let map = ledger.state.map();
                let findings = node.judge.lock().findings(node.uptime(), map);
                (
                    crate::space::with_lasting_cuts(node, findings),
                    Outlook::of(map, &node.disks.reports()),
                )
            });
            let (findings, outlook) = judged.unwrap_or_default();
            let awaited = {
                let state = &node.machine.ledger.borrow().state;
                state.awaited().keys().copied().filter(|&id| state.holds_others_up(id)).collect()
            };
            Ok(Answer::Status {
                pid: std::process::id(),
                state,
                problem,
                refusers: node.refusers.list(),
                awaited: Since(awaited),
                expiring: Since(node.expiries.list(&node.credential)),
                findings,
                outlook,
                lags: node.lags().unwrap_or_default(),
            })
        }
        Call::Builds => Ok(Answer::Builds(builds::seen_by(node))),
        Call::LastHeard(server) => Ok(Answer::LastHeard(node.heartbeats.age(server))),
        Call::Refuse(serial) => {
            let is_logged = node.machine.ledger.borrow().state.map().revoked.contains(&serial);
            Ok(Answer::Refusing { is_logged })
        }
        Call::Map => read(node, |ledger| Answer::Map(ledger.state.map().clone())).await,
        Call::WitnessedMap => {
            node.confirm().await?;
            ask_witnesses(node).await?;
            Ok(Answer::Map(floors::raised_map(node, &node.machine.ledger.borrow())))
        }
        Call::Volumes | Call::Open(_) => {
            read(node, |ledger| Answer::Volumes(ledger.state.map().volumes.clone())).await
        }
        Call::Basis(action) => {
            read(node, |ledger| Answer::Basis(ledger.state.basis(&action))).await
        }
        Call::Ahead => read(node, |ledger| Answer::Ahead(ledger.state.ahead().collect())).await,
        Call::OutdatedClients(id) => {
            read(node, |it| Answer::OutdatedClients(it.state.has_outdated_clients(id))).await
        }
        Call::Pairing(id) => {
            read(node, |it| Answer::Pairing(it.state.pairing(id).map(Box::new))).await
        }
        Call::Mark(earlier) => {
            let has_passed = |it: &Ledger| earlier.is_none_or(|mark| it.has_passed(mark));
            read(node, |it| Answer::Mark(has_passed(it).then(|| it.mark()))).await
        }
        Call::StillReading(snapshot) => {
            node.readers.note(snapshot, node.uptime());
            read(node, |_| Answer::StillReading).await
        }
        Call::Folded(id, proofs) => {
            node.confirm().await?;
            folds::note(node, id, proofs);
            Ok(Answer::Folded)
        }
        Call::HighestId => read(node, |ledger| Answer::HighestId(ledger.highest_id)).await,
        Call::Tunnel(_) | Call::Gather => Err(OWN_CONNECTION.into()),
        Call::ChangeVoters(next) => succession::change(node, next).await,
        // Without a reign the map may not be formed yet.
        Call::Execute(_) if node.reign.borrow().is_none() => Err(node.why_not_leading()),
        Call::Execute(order) => {
            // The tool then looks again, and says who runs.
            if !signs_of_life::mute(node, &order).await? {
                return Ok(Answer::Executed(Err(Refusal::Stale)));
            }
            if deciding::judges_disks(&order) {
                ask_witnesses(node).await?;
            }
            if let Action::Finalize(version) = order.action {
                let holdouts = builds::holdouts(node, version).await;
                // An earlier try may have committed, or still be in the queue.
                if !holdouts.is_empty() && !has_reached(node, version).await? {
                    return Ok(Answer::Executed(Err(Refusal::HeldBack(holdouts))));
                }
            }
            let verdict = node.proposals.execute(order).await;
            verdict.map(Answer::Executed).ok_or_else(|| node.why_not_leading())
        }
    }
}

/// Whether the map has `version`, once all that was queued before has been decided.
async fn has_reached(node: &Node, version: ClusterVersion) -> Result<bool, String> {
    match node.proposals.copy_positions().await {
        true => Ok(node.machine.ledger.borrow().version() >= Some(version)),
        false => Err(node.why_not_leading()),
    }
}

/// The leader need not be among the witnesses of a write.
async fn ask_witnesses(node: &Node) -> Result<(), String> {
    if Guard::CommandAsksMajority.holds() { floors::ask_majority(node).await } else { Ok(()) }
}

async fn read(node: &Node, look: impl FnOnce(&Ledger) -> Answer) -> Result<Answer, String> {
    node.confirm().await?;
    Ok(look(&node.machine.ledger.borrow()))
}
