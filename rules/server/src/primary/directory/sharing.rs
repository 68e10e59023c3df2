//! Where a block that several nodes read should live.
//!
//! In a node it is free for that node and two hops away for the rest. In storage RAM it is one hop
//! away for all. So it belongs in a node only while that node makes most of its reads.

use onecopy_wire::NodeId;
use onecopy_wire::block::mix;
use onecopy_wire::session::Demand;

use onecopy_protocol::settings::Sharing;

/// The most reads by others that a holder's past hits can outweigh.
const MAX_CREDIT: i8 = 16;
/// How far one node's reads must outnumber all others' to take a block out of RAM. Among a dozen
/// equal readers that happens by chance once in about 100,000 reads.
const DECISIVE_LEAD: u8 = 6;

/// Tells nodes apart, nearly always, in two bytes. Never zero.
fn tag(node: NodeId) -> u16 {
    (mix(node.0) as u16).max(1)
}

/// How a held block's holder compares with the other nodes that read it.
#[derive(Clone, Copy, Default)]
pub struct Contention {
    /// The holder's hits less the others' reads.
    credit: i8,
    last_contender: u16,
    has_several_contenders: bool,
}

impl Contention {
    /// Notes that `contender` would like the block. Says what to ask of the holder.
    pub fn contest(&mut self, sharing: Sharing, contender: NodeId) -> Option<Demand> {
        self.has_several_contenders |=
            self.last_contender != 0 && self.last_contender != tag(contender);
        self.last_contender = tag(contender);
        self.credit = self.credit.saturating_sub(1);
        match sharing {
            Sharing::Adaptive if self.credit < -1 => Some(Demand::Surrender),
            Sharing::Move | Sharing::Ram => Some(Demand::Surrender),
            _ => sharing.demand_for_scan(),
        }
    }

    /// Notes how often the holder hit the block since it last lent it.
    pub fn note_holder_hits(&mut self, hits: u8) {
        self.credit = self.credit.saturating_add_unsigned(hits).min(MAX_CREDIT);
    }

    /// Whether the block should stay in RAM once its holder lets go.
    pub fn is_shared(self, sharing: Sharing) -> bool {
        match sharing {
            Sharing::Adaptive => self.credit < 0 && self.has_several_contenders,
            Sharing::Ram => self.last_contender != 0,
            Sharing::Move | Sharing::Borrow | Sharing::Flash => false,
        }
    }
}

/// A running majority vote among the readers of a shared block in RAM.
#[derive(Clone, Copy, Default)]
pub struct Readership {
    /// As bytes, which need no padding in a slot of RAM.
    leader: [u8; 2],
    lead: u8,
}

impl Readership {
    /// Counts a read. Returns `None` if the block should move to the reader.
    pub fn vote(self, sharing: Sharing, reader: NodeId) -> Option<Self> {
        let leader = tag(reader).to_le_bytes();
        let next = match self.lead {
            0 => Self { leader, lead: 1 },
            lead if self.leader == leader => Self { lead: lead.saturating_add(1), ..self },
            lead => Self { lead: lead - 1, ..self },
        };
        (sharing == Sharing::Ram || next.lead < DECISIVE_LEAD).then_some(next)
    }
}
