//! Faults of whole hosts, where `init` puts a coordinator beside each of the first three servers.

use anyhow::Result;

use super::{Injection, between, routes, without};
use crate::kind::Kind::*;
use crate::party::Party::{Coordinator, Server};

impl Injection<'_> {
    pub(super) fn fail_host(&mut self) -> Result<()> {
        let Coordinator(leader) = self.stage.leader else { unreachable!("a coordinator leads") };
        let id = match self.kind {
            KillOtherHost | CutOtherHostInbound => (leader + 1 + self.id().0 % 2) % 3,
            _ => leader,
        };
        let host = [Server(id), Coordinator(id)];
        let others = without(&self.stage.everyone(), &host);
        match self.kind {
            KillHost | KillOtherHost => self.kill(&host, |_| Ok(())),
            EmptyHost => self.empty_disks(&host),
            FreezeHost => self.freeze(&host),
            CutHost => self.cut(&host, between(&host, &others)),
            CutHostInbound | CutOtherHostInbound => self.cut(&host, routes(&others, &host)),
            CutHostOutbound => self.cut(&host, routes(&host, &others)),
            kind => unreachable!("{kind} is no fault of a host"),
        }
    }
}
