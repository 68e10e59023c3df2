//! A lane's probes, from their dial until the node says hello on one.

use onecopy_net::LinkId;
use onecopy_node_rules::Way;
use onecopy_wire::lanes::ServerLane;

struct Probe {
    link: LinkId,
    server: ServerLane,
    way: Way,
    is_back: bool,
}

/// Each ends within a handshake's time, so they are few.
#[derive(Default)]
pub(super) struct Probes(Vec<Probe>);

impl Probes {
    pub fn add(&mut self, link: LinkId, server: ServerLane, way: Way) {
        self.0.push(Probe { link, server, way, is_back: false });
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// A link has been answered. Gives its way, if it is a probe.
    pub fn note_answer(&mut self, link: LinkId) -> Option<Way> {
        let probe = self.0.iter_mut().find(|it| it.link == link)?;
        probe.is_back = true;
        Some(probe.way)
    }

    /// A link has ended. Says whether it was a probe.
    pub fn note_end(&mut self, link: LinkId) -> bool {
        self.0.extract_if(.., |it| it.link == link).count() > 0
    }

    /// The latest that has come back this way.
    pub fn take(&mut self, server: ServerLane, way: Way) -> Option<LinkId> {
        let at =
            self.0.iter().rposition(|it| (it.server, it.way) == (server, way) && it.is_back)?;
        Some(self.0.remove(at).link)
    }

    pub fn take_all(&mut self, server: ServerLane) -> impl Iterator<Item = LinkId> {
        self.0.extract_if(.., move |it| it.server == server).map(|it| it.link)
    }
}
