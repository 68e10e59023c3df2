//! Answers operators' and nodes' calls.

use onecopy_auth::{AuthError, Holder};
use onecopy_cluster::messages::{Answer, Call, MAX_REQUEST};
use tokio::time::timeout;

use crate::consensus::PATIENCE;
use crate::framed::{Ended, Framed};
use crate::ledger::{Command, Ledger};
use crate::node::Node;
use crate::{rights, succession};

/// Answers calls until the caller has none.
pub async fn serve(node: &Node, framed: &mut Framed) -> Result<(), Ended> {
    loop {
        let call = timeout(PATIENCE, framed.receive(MAX_REQUEST)).await??;
        check(&framed.peer().holder, &call)?;
        framed.reply(answer(node, call).await.unwrap_or_else(Answer::TryAgain)).await?;
    }
}

/// Answers a call that came on a link. One that is forbidden must not end the link, so its caller
/// learns why on a connection of its own.
pub async fn answer_on_link(node: &Node, holder: Holder, call: Call) -> Answer {
    match (check(&holder, &call), call) {
        (Err(refusal), _) => Answer::TryAgain(refusal.to_string()),
        // It must not stop half-way when the link ends.
        (_, Call::ChangeVoters(_)) => Answer::TryAgain("it needs its own connection".into()),
        (_, call) => answer(node, call).await.unwrap_or_else(Answer::TryAgain),
    }
}

fn check(holder: &Holder, call: &Call) -> Result<(), AuthError> {
    match call {
        Call::Execute(order) => rights::check_action(holder, &order.action),
        Call::ChangeVoters(_) => rights::check_admin(holder),
        _ => Ok(()),
    }
}

pub async fn answer(node: &Node, call: Call) -> Result<Answer, String> {
    match call {
        Call::Status => {
            let (state, problem) = node.state();
            Ok(Answer::Status {
                pid: std::process::id(),
                state,
                problem,
                refusers: node.refusers.list(),
            })
        }
        Call::LastHeard(server) => Ok(Answer::LastHeard(node.heartbeats.age(server))),
        Call::Map => read(node, |ledger| Answer::Map(ledger.state.map().clone())).await,
        Call::Volumes => {
            read(node, |ledger| Answer::Volumes(ledger.state.map().volumes.clone())).await
        }
        Call::Basis(action) => {
            read(node, |ledger| Answer::Basis(ledger.state.basis(&action))).await
        }
        Call::ChangeVoters(next) => succession::change(node, next).await,
        // Without a reign the map may not be formed yet.
        Call::Execute(_) if node.reign.borrow().is_none() => Err(node.why_not_leading()),
        Call::Execute(order) => {
            let applied = node.commit(Command::Execute(order)).await?;
            Ok(Answer::Executed(applied.expect("an order has an outcome")))
        }
    }
}

async fn read(node: &Node, look: impl FnOnce(&Ledger) -> Answer) -> Result<Answer, String> {
    node.confirm().await?;
    Ok(look(&node.machine.ledger.borrow()))
}
