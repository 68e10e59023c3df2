//! What a leader has heard of the servers' space. Only the moves that follow from it reach the log.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use onecopy_map_rules::space::{Reports, are_cut_apart};
use onecopy_protocol::timing::LOST_AFTER;
use onecopy_wire::ServerId;
use onecopy_wire::health::{Evidence, Finding, State};
use onecopy_wire::space::SpaceReport;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::node::Node;

/// The reports of this long share one run of the planner.
const GATHERING: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Disks {
    reports: Mutex<Arc<Reports>>,
    changed: Notify,
}

impl Disks {
    pub fn note(&self, server: ServerId, report: SpaceReport) {
        Arc::make_mut(&mut self.reports.lock()).insert(server, report);
        self.changed.notify_one();
    }

    /// Forgets the reports, and only then announces a reign. Servers answer that at once, on other
    /// threads, and one whose disk does not change never reports again.
    pub fn ask_anew(&self, announce: impl FnOnce()) {
        *self.reports.lock() = Arc::default();
        announce();
    }

    pub fn reports(&self) -> Arc<Reports> {
        Arc::clone(&self.reports.lock())
    }
}

/// Whether `server` runs, and is only cut from this `partner`. It is then not absent.
pub fn is_cut_from(node: &Node, server: ServerId, partner: ServerId) -> bool {
    let runs = |id| node.heartbeats.age(id).is_some_and(|age| age < LOST_AFTER);
    are_cut_apart(&node.disks.reports(), server, partner) && runs(server) && runs(partner)
}

/// Adds the cuts that have outlasted the shards of their two servers.
pub fn with_lasting_cuts(node: &Node, mut findings: Vec<Finding>) -> Vec<Finding> {
    for (&server, report) in node.disks.reports().iter() {
        let mut diallers = report.unreached.0.range(..server);
        if let Some(&partner) = diallers.find(|&&it| is_cut_from(node, server, it))
            && findings.iter().all(|it| it.server != server)
        {
            let (state, evidence) = (State::Rejoining, Evidence::Cut);
            findings.push(Finding { server, state, partner, evidence, back_off: Duration::ZERO });
        }
    }
    findings
}

pub async fn plan_while_leading(node: &Node) -> Infallible {
    loop {
        node.disks.changed.notified().await;
        sleep(GATHERING).await;
        let is_due = node.reign.borrow().is_some()
            && node.machine.ledger.borrow().state.has_moves_due(&node.disks.reports());
        if is_due {
            node.proposals.plan().await;
            // That may have failed, or have left moves for the next run.
            node.disks.changed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_reign_keeps_the_report_that_answers_its_announcement_and_no_earlier_one() {
        let disks = Disks::default();
        disks.note(ServerId(0), SpaceReport::default());
        disks.ask_anew(|| disks.note(ServerId(1), SpaceReport::default()));
        assert_eq!(Vec::from_iter(disks.reports().keys().copied()), [ServerId(1)]);
    }
}
