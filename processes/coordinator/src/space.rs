//! What a leader has heard of the servers' space. Only the moves that follow from it reach the log.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use onecopy_map_rules::space::Reports;
use onecopy_wire::ServerId;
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
