//! The end of a run in which engines took the first volume from each other and from other nodes.

use onecopy_node_rules::AttachmentState;

use crate::check::{Promise, Verdict, ensure};
use crate::dice::ms;
use crate::model::engine::VOLUME;
use crate::{Fault, Host, Sim};

impl Sim {
    /// Ends the faults and the load. The last engine must get to start, and to register its buffers
    /// again. It then detaches, and the engines come back as nodes with pools.
    pub fn dismiss_engines(&mut self) -> Verdict {
        self.set_load(None);
        self.repair()?;
        self.await_health()?;
        let holder = self.map().volumes.attachment(VOLUME).map(|it| it.node);
        let engines = 0..self.world.config.engines;
        let last = engines.clone().find(|&node| self.nodes[node].id() == holder);
        for host in engines.clone().filter(|&node| Some(node) != last).map(Host::Node) {
            self.inject(&[Fault::Crash(host), Fault::Start(host)])?;
        }
        if last.is_none() {
            self.attach(0)?;
        }
        let last = last.unwrap_or(0);
        let is_trusted = |sim: &mut Sim| {
            let now = sim.world.clock(Host::Node(last));
            matches!(sim.attachment_state(last), Some(AttachmentState::Started(until)) if now < until)
        };
        let has_started = self.run_until(ms(10_000), is_trusted)?;
        ensure(has_started, Promise::Progress, || format!("n{last} never trusts its buffers"))?;
        self.await_idle()?;
        self.await_clean_audit()?;
        self.detach(last)?;
        engines.into_iter().try_for_each(|node| self.apply(Fault::Close(node)))?;
        self.world.config.engines = 0;
        // Every process has heard of the detachment by then.
        self.run_for(ms(4000))
    }
}
