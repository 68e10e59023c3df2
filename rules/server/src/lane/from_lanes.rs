//! What a lane tells the other lanes of its server, and takes from them.

use std::sync::Arc;

use crate::Server;
use crate::lane::host::Cx;
use crate::lane::shards::Shards;
use crate::lane::siblings::LaneReport;

impl Server {
    /// The latest report of another lane. Pass each on before a tick.
    pub fn on_report(&mut self, report: Arc<LaneReport>) {
        self.host.was_dialled |= report.was_dialled;
        self.host.siblings.note(report);
    }
}

impl Shards {
    pub(crate) fn report(&self, cx: &mut Cx<'_>) {
        let host = &*cx.host;
        if host.siblings.is_empty() {
            return;
        }
        let report = LaneReport {
            lane: host.lane,
            made: cx.now,
            was_dialled: host.was_dialled,
            nodes_heard: host.nodes.heard_lately(),
            nodes_heard_until: host.nodes.heard_until(),
            has_dispute: host.health.has_dispute(),
            traffic: host.health.traffic(),
            speakers: host
                .partners
                .links
                .values()
                .filter_map(|it| it.speaker(&host.stalls))
                .collect(),
            disk: host.health.disk().health(),
            rereading: host.rereading.progress(),
            is_catching_up: self.by_id.unsteady().any(|shard| shard.is_catching_up(cx)),
            loads: host.admission.loads(),
            ceiling_use: host.pacer.ceiling_use(cx.now),
            hot_block: host.ram.hottest.shown(),
            notes: self.routine_notes().collect(),
        };
        cx.net.report(Arc::new(report));
    }
}
