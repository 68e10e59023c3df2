//! Exclusive attachment: a trusted buffer is its block's only copy and is current, and once an
//! attachment has started, no call of another node gets through.

use onecopy_node_rules::AttachmentState;
use onecopy_wire::BlockAddr;
use onecopy_wire::session::Failure;

use super::{Promise, Verdict, ensure};
use crate::model::engine::{Engine, VOLUME};
use crate::{Done, Host, Sim};

impl Sim {
    pub(crate) fn check_engines(&mut self) -> Verdict {
        let mut trusted = None;
        for node in 0..self.world.config.engines {
            let (Some(AttachmentState::Started(until)), Some(engine)) =
                (self.attachment_state(node), self.nodes[node].engine())
            else {
                continue;
            };
            self.last_started = self.last_started.max(self.generation_of(node));
            if self.world.clock(Host::Node(node)) < until {
                let other = trusted.replace(node);
                ensure(other.is_none(), Promise::Exclusive, || {
                    format!("n{node} trusts its buffers, and so does node {other:?}")
                })?;
                self.check_buffers(node, engine)?;
            }
        }
        Ok(())
    }

    /// `started` is the newest generation that had started when the call began.
    pub(crate) fn check_access(
        &self,
        node: usize,
        addr: BlockAddr,
        started: Option<u64>,
        done: Done,
    ) -> Verdict {
        let (own, in_map) = (
            self.generation_of(node),
            self.map().volumes.attachment(VOLUME).map(|it| it.generation),
        );
        let is_right = match done {
            Done::Failed(Failure::Attached) => own.is_none() || own != in_map,
            Done::Failed(_) => true,
            _ if addr.volume() != VOLUME || started.is_none() => true,
            _ if own.is_some() => own >= started,
            _ => self.last_detached >= started,
        };
        ensure(is_right, Promise::Exclusive, || {
            format!("n{node} of generation {own:?} got {done:?} after {started:?} had started")
        })
    }

    fn generation_of(&self, node: usize) -> Option<u64> {
        Some(self.nodes[node].engine()?.attachment?.generation)
    }

    fn check_buffers(&self, node: usize, engine: &Engine) -> Verdict {
        engine.buffers.iter().try_for_each(|(&addr, buffer)| {
            let latest = self.world.history.latest(addr);
            ensure(buffer.version >= latest, Promise::Fresh, || {
                format!("n{node} trusts {buffer:?} for {addr:?}, but a caller has seen {latest:?}")
            })?;
            let other =
                self.world.ledger.holders_of(addr, self.now()).find(|&it| it != Host::Node(node));
            ensure(other.is_none(), Promise::OneCopy, || {
                format!("n{node} trusts {buffer:?} for {addr:?}, and {other:?} has a copy")
            })
        })
    }
}
