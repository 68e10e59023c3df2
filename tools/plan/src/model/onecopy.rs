//! onecopy's directory, reduced to where each page's one copy is.

use onecopy_policy::Lookup;
use onecopy_protocol::settings::Sharing;
use onecopy_server_rules::{Contention, Readership};
use onecopy_wire::NodeId;
use onecopy_wire::session::{Demand, Source};

use super::tiers::{Frames, Ram};
use super::{Layout, Model};

const SHARING: Sharing = Sharing::Adaptive;

#[derive(Clone, Copy)]
enum Place {
    Nowhere,
    Node { holder: usize, frame: u32, contention: Contention },
    Ram { slot: u32, readership: Option<Readership> },
}

pub(crate) struct Onecopy<'a> {
    layout: &'a Layout<'a>,
    places: Vec<Place>,
    nodes: Vec<Frames>,
    servers: Vec<Ram>,
}

impl<'a> Onecopy<'a> {
    pub fn new(layout: &'a Layout<'a>) -> Self {
        let pages = layout.blocks.len();
        let mut pages_at = vec![0; layout.servers];
        (0..pages as u32).for_each(|page| pages_at[layout.server_of(page)] += 1);
        // Room beyond all the pages that could come would stay empty.
        let frames = |_| Frames::new(layout.cache_blocks.min(pages) as u32);
        let ram = |pages| Ram::new(layout.ram_blocks.min(pages) as u32);
        Self {
            layout,
            places: vec![Place::Nowhere; pages],
            nodes: (0..layout.nodes).map(frames).collect(),
            servers: pages_at.into_iter().map(ram).collect(),
        }
    }

    fn ram(&mut self, page: u32) -> &mut Ram {
        &mut self.servers[self.layout.server_of(page)]
    }

    fn drop_copy(&mut self, page: u32) {
        match std::mem::replace(&mut self.places[page as usize], Place::Nowhere) {
            Place::Nowhere => {}
            Place::Node { holder, frame, .. } => self.nodes[holder].remove(frame),
            Place::Ram { slot, .. } => self.ram(page).vacant.push(slot),
        }
    }

    /// Moves the page's copy to a node.
    fn grant(&mut self, holder: usize, page: u32) {
        self.drop_copy(page);
        let addr = self.layout.addr(page);
        let is_proven = self.ram(page).policy.note_grant(addr);
        let (frame, evicted) = self.nodes[holder].install(page, is_proven);
        self.places[page as usize] =
            Place::Node { holder, frame, contention: Contention::default() };
        if let Some(it) = evicted {
            let place = std::mem::replace(&mut self.places[it.page as usize], Place::Nowhere);
            let is_shared =
                matches!(place, Place::Node { contention, .. } if contention.is_shared(SHARING));
            self.demote(it.page, it.hits, is_shared.then(Readership::default));
        }
    }

    fn demote(&mut self, page: u32, hits: u8, readership: Option<Readership>) {
        let addr = self.layout.addr(page);
        self.ram(page).policy.note_eviction(addr, hits);
        self.populate(page, readership);
    }

    /// Moves the page's copy to RAM, or renews its rank there.
    fn populate(&mut self, page: u32, readership: Option<Readership>) {
        self.drop_copy(page);
        let addr = self.layout.addr(page);
        let Some((slot, displaced)) = self.ram(page).insert(page, addr) else { return };
        self.places[page as usize] = Place::Ram { slot, readership };
        if let Some(displaced) = displaced {
            self.places[displaced as usize] = Place::Nowhere;
        }
    }

    fn ask_holder(&mut self, node: usize, page: u32, keep: bool) {
        let Place::Node { holder, frame, contention } = &mut self.places[page as usize] else {
            return;
        };
        if !keep || contention.contest(SHARING, NodeId(node as u64 + 1)) != Some(Demand::Surrender)
        {
            let frame = &mut self.nodes[*holder].frames[*frame as usize];
            contention.note_holder_hits(std::mem::take(&mut frame.recent_hits));
        } else if contention.is_shared(SHARING) && self.layout.ram_blocks > 0 {
            self.populate(page, Some(Readership::default()));
        } else {
            self.grant(node, page);
        }
    }
}

impl Model for Onecopy<'_> {
    fn read(&mut self, node: usize, page: u32, keep: bool) -> Source {
        let place = self.places[page as usize];
        if let Place::Node { holder, frame, .. } = place
            && holder == node
        {
            self.nodes[node].hit(frame);
            return Source::Local;
        }
        // A node without a cache only borrows.
        let keep = keep && self.layout.cache_blocks > 0;
        if keep {
            let addr = self.layout.addr(page);
            let lookup =
                if matches!(place, Place::Ram { .. }) { Lookup::Hit } else { Lookup::Miss };
            self.ram(page).policy.note_read(addr, lookup);
        }
        match place {
            Place::Node { .. } => self.ask_holder(node, page, keep),
            _ if !keep => {}
            Place::Nowhere => self.grant(node, page),
            Place::Ram { readership, .. } => {
                match readership.and_then(|votes| votes.vote(SHARING, NodeId(node as u64 + 1))) {
                    None => self.grant(node, page),
                    shared => self.populate(page, shared),
                }
            }
        }
        match place {
            Place::Nowhere => Source::Flash,
            Place::Node { .. } => Source::Peer,
            Place::Ram { .. } => Source::Ram,
        }
    }

    fn write(&mut self, node: usize, page: u32) {
        match self.places[page as usize] {
            _ if self.layout.cache_blocks == 0 => self.demote(page, 0, None),
            Place::Ram { readership: shared @ Some(_), .. } => self.populate(page, shared),
            _ => self.grant(node, page),
        }
    }
}
