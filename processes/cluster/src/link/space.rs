//! Keeps the leader told of a server's space.

use onecopy_wire::LaneId;
use onecopy_wire::space::SpaceReport;

use super::MapLink;
use crate::messages::FromLink;

impl MapLink {
    /// Takes the part of one of a server's `lanes`, and never blocks.
    pub fn report_space(&self, lane: LaneId, lanes: usize, part: SpaceReport) {
        let mut state = self.0.state.lock();
        if let Some(news) = state.space.note(lane, lanes, part).cloned() {
            state.leader().inspect(|leader| leader.send_or_hang_up(&FromLink::Space(news)));
        }
    }
}
