//! A database engine with buffers of its own, which attaches the first volume exclusively.
//!
//! It keeps every block that it reads or writes, granted or not, for as long as it lives. Its
//! notices may be late or lost, and it goes on calling until its node learns that it is superseded.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_map_rules::{Action, CloseFor, RewriteEdit, RewriteStep, Seen, VolumeEdit, VolumeRef};
use onecopy_node_rules::{AttachmentState, Grant, OpId};
use onecopy_wire::attachment::Attachment;
use onecopy_wire::session::{Placement, Reason};
use onecopy_wire::{BlockAddr, Version, VolumeId};

use super::coordinators::volume_action;
use crate::check::Verdict;
use crate::dice::ms;
use crate::stamp::Stamp;
use crate::{Done, Fault, Host, Op, Sim};

pub const VOLUME: VolumeId = VolumeId(1);
/// The chance in each tick that an engine moves to attach, or to detach. That is every 3 s or so.
const WHIM: f64 = 0.008;

#[derive(Clone, Copy, Debug)]
pub struct Buffer {
    addr: BlockAddr,
    pub version: Version,
    stamp: Stamp,
    grant: Option<Grant>,
}

#[derive(Default)]
pub struct Engine {
    pub attachment: Option<Attachment>,
    pub buffers: BTreeMap<BlockAddr, Buffer>,
    /// The grants of calls that are about to end.
    pub granted: BTreeMap<OpId, Grant>,
    /// Blocks with a call in flight.
    busy: BTreeSet<BlockAddr>,
    /// Evicted buffers whose notices have yet to be sent.
    late: Vec<Buffer>,
}

impl Engine {
    pub fn note_call(&mut self, addr: BlockAddr, op: Op) {
        self.busy.insert(addr);
        if op != Op::Scan {
            self.buffers.remove(&addr);
        }
    }

    /// `stamp` is what the call read or wrote.
    pub fn note_end(&mut self, id: OpId, (addr, op): (BlockAddr, Op), done: Done, stamp: Stamp) {
        self.busy.remove(&addr);
        let grant = self.granted.remove(&id);
        if let Done::Read(version, _) | Done::Written(version) | Done::Claimed(version) = done
            && matches!(op, Op::Read | Op::Claim | Op::Write(Placement::Keep) | Op::WriteIf(_))
        {
            self.buffers.insert(addr, Buffer { addr, version, stamp, grant });
        }
    }
}

impl Sim {
    /// How far an engine has got with its attachment.
    pub fn attachment_state(&self, node: usize) -> Option<AttachmentState> {
        self.nodes[node].attachment_state()
    }

    /// Has an engine find out whether the volume has a living holder.
    pub fn look(&mut self, node: usize) {
        self.nodes[node].drive_all(&mut self.world, |it, io| it.look_at(io, VOLUME, false));
    }

    /// Has a node say from now on that it shares the volume.
    pub fn share(&mut self, node: usize) {
        self.nodes[node].drive_all(&mut self.world, |it, io| it.share(io, VOLUME));
    }

    /// Whether an engine's look has met such a node.
    pub fn has_met_sharer(&mut self, node: usize) -> bool {
        let mut has_met = false;
        self.nodes[node].drive_all(&mut self.world, |it, _| has_met |= it.has_met_sharer());
        has_met
    }

    /// Has the coordinators name an engine as the volume's attachment, whoever has it now.
    pub fn attach(&mut self, node: usize) -> Verdict {
        let id = self.nodes[node].id().expect("it runs");
        let replacing = self.map().volumes.attachment(VOLUME);
        self.order(volume_action(VOLUME.0, VolumeEdit::Attach { node: id, replacing }))?;
        self.take_up_attachment(node)
    }

    /// The same, for an engine that stands for a tool which closes the volume.
    pub fn close_volume(&mut self, node: usize) -> Verdict {
        let seen = Seen::of(&self.map().volumes, VOLUME);
        self.order_rewrite(node, RewriteEdit::Close(CloseFor::Holding, seen))?;
        self.take_up_attachment(node)
    }

    fn take_up_attachment(&mut self, node: usize) -> Verdict {
        let map = self.map().clone();
        let attachment = map.volumes.attachment(VOLUME).expect("it was just made");
        self.engine(node).attachment = Some(attachment);
        self.nodes[node].drive_all(&mut self.world, |it, io| {
            it.attach(io, VOLUME, attachment.generation, map.clone())
        });
        self.after_step(Host::Node(node))
    }

    /// Orders a step of the tool that this engine stands for. It may be refused.
    pub fn rewrite(&mut self, node: usize, step: RewriteStep) -> Verdict {
        let token = self.engine(node).attachment.expect("it has closed the volume");
        let opens = matches!(step, RewriteStep::Open { .. });
        self.order_rewrite(node, RewriteEdit::Step(token, step))?;
        if opens {
            self.retire(node)?;
            self.last_detached = self.last_detached.max(Some(token.generation));
        }
        self.world.catch_watchers_up();
        Ok(())
    }

    fn order_rewrite(&mut self, node: usize, edit: RewriteEdit) -> Verdict {
        let volume = VolumeRef::from(&self.map().volumes.by_id[&VOLUME]);
        let node = self.nodes[node].id().expect("it runs");
        self.order(Action::Rewrite { volume, node, edit })
    }

    /// Shuts an engine that has started down, and opens the volume if it is still its own.
    pub fn detach(&mut self, node: usize) -> Verdict {
        let attachment = self.engine(node).attachment.expect("it has started");
        self.retire(node)?;
        self.order(volume_action(VOLUME.0, VolumeEdit::Detach(attachment)))?;
        if self.map().volumes.attachment(VOLUME).is_none() {
            self.last_detached = self.last_detached.max(Some(attachment.generation));
        }
        Ok(())
    }

    /// An engine's tick. It acts only while the load runs, so that scripts decide for themselves.
    pub(crate) fn tend_engine(&mut self, node: usize) -> Verdict {
        if self.nodes[node].engine().is_none() || !self.callers.is_loaded() {
            return Ok(());
        }
        let (has_whim, hears_map) =
            (self.world.dice.chance(WHIM), self.world.reaches_map(Host::Node(node)));
        match self.attachment_state(node) {
            None if has_whim => self.look(node),
            Some(AttachmentState::Vacant) if hears_map => return self.attach(node),
            Some(AttachmentState::Looking | AttachmentState::Occupied) if has_whim && hears_map => {
                return self.attach(node);
            }
            Some(AttachmentState::Started(_))
                if has_whim && hears_map && self.world.dice.chance(0.3) =>
            {
                return self.detach(node);
            }
            Some(AttachmentState::Superseded) => return self.retire(node),
            _ => {}
        }
        Ok(())
    }

    /// Does what a pool's caller would have done as `op`, or evicts if there is none.
    pub(crate) fn call_as_engine(
        &mut self,
        node: usize,
        addr: BlockAddr,
        op: Option<Op>,
    ) -> Verdict {
        let addr = BlockAddr::new(VOLUME, addr.block());
        let has_started = matches!(self.attachment_state(node), Some(AttachmentState::Started(_)));
        let claims = self.world.dice.chance(0.2);
        let engine = self.engine(node);
        match op {
            _ if !has_started || engine.busy.contains(&addr) => Ok(()),
            // The checks treat every trusted buffer as read at every step.
            Some(Op::Read) if engine.buffers.contains_key(&addr) => Ok(()),
            Some(Op::Read) if claims => self.call(node, addr, Op::Claim).map(drop),
            Some(Op::WriteIf(_)) => {
                self.call(node, addr, Op::WriteIf(self.world.history.latest(addr))).map(drop)
            }
            Some(op) => self.call(node, addr, op).map(drop),
            None => self.evict_buffer(node, addr),
        }
    }

    /// Drops a buffer, and sends its notice, an earlier one, or none.
    fn evict_buffer(&mut self, node: usize, addr: BlockAddr) -> Verdict {
        let engine = self.nodes[node].engine_mut().expect("it is an engine");
        let dice = &mut self.world.dice;
        engine.late.extend(engine.buffers.remove(&addr).filter(|_| dice.chance(0.9)));
        if engine.late.is_empty() || dice.chance(0.2) {
            return Ok(());
        }
        let newest = engine.late.len() - 1;
        let chosen = if dice.chance(0.7) { newest } else { dice.below(newest + 1) };
        let buffer = engine.late.swap_remove(chosen);
        let reason =
            dice.pick(&[Reason::Evicted, Reason::Evicted, Reason::Scanned, Reason::Unwanted]);
        self.give_up(node, buffer, reason)
    }

    pub(crate) fn give_up(&mut self, node: usize, buffer: Buffer, reason: Reason) -> Verdict {
        let Buffer { addr, grant: Some(grant), stamp, .. } = buffer else { return Ok(()) };
        let bytes = (reason != Reason::Unwanted).then(|| stamp.block());
        self.nodes[node].drive(&mut self.world, addr, |it, io| {
            _ = it.give_up(io, grant, reason, bytes.as_ref())
        });
        self.after_step(Host::Node(node))
    }

    fn retire(&mut self, node: usize) -> Verdict {
        self.inject_after(ms(100), Fault::Start(Host::Node(node)));
        self.apply(Fault::Close(node))
    }

    fn engine(&mut self, node: usize) -> &mut Engine {
        self.nodes[node].engine_mut().expect("it is an engine")
    }
}
