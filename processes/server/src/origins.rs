//! Where the latest links came from, for the log. Their sockets may be gone by then.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use onecopy_net::LinkId;

use crate::connection_limits::MAX_STRANGERS;

#[derive(Default)]
pub struct Origins(BTreeMap<LinkId, SocketAddr>);

impl Origins {
    pub fn note(&mut self, link: LinkId, origin: SocketAddr) {
        self.0.insert(link, origin);
        if self.0.len() > MAX_STRANGERS {
            self.0.pop_first();
        }
    }

    pub fn of(&self, link: LinkId) -> Option<SocketAddr> {
        self.0.get(&link).copied()
    }

    /// " at" and the address, or nothing.
    pub fn at(&self, link: LinkId) -> String {
        self.0.get(&link).map(|it| format!(" at {it}")).unwrap_or_default()
    }
}
