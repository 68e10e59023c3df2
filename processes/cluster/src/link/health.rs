//! Carries a server's evidence to the leader, and its judgements back.

use onecopy_wire::health::{Judgement, Report};

use super::{MapLink, Shared};
use crate::messages::FromLink;

pub(super) type OnJudgement = Box<dyn Fn(Judgement) + Send + Sync>;

impl MapLink {
    /// Has the link's threads call `deliver` with each judgement. It must not block.
    pub fn on_judgement(&self, deliver: impl Fn(Judgement) + Send + Sync + 'static) {
        assert!(self.0.on_judgement.set(Box::new(deliver)).is_ok(), "a link has one owner");
    }

    /// Sends it to the leader unless it comes too soon, and never blocks. If none answers, another is asked to lead.
    pub fn report_health(&self, report: Report) {
        let mut state = self.0.state.lock();
        if report.disputes.iter().any(|it| it.has_failed) {
            state.review_stranding(onecopy_os::clock::now());
        }
        let servers = state.servers;
        if state.leader().is_some() && state.reports.lets_pass(&report, servers) {
            state.leader().inspect(|leader| leader.send_or_hang_up(&FromLink::Health(report)));
        }
    }
}

impl Shared {
    pub(super) fn note_judgement(&self, judgement: Judgement) {
        self.on_judgement.get().inspect(|deliver| deliver(judgement));
    }
}
