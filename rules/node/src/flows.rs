//! The requests that one link has open, and the calls that wait for credit or for its window.
//!
//! Each volume has a line each way, in the order of the calls, and an equal claim to the window.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_wire::credit::{Credit, Direction, FlowId};
use onecopy_wire::{BlockAddr, Time};

use super::window::Window;

/// How often a server hears of a demand that lasts.
const TELL_GAP: Duration = Duration::from_millis(100);

struct Flow {
    id: FlowId,
    in_flight: usize,
    credit: Credit,
    /// The demand that the server last heard of, and when.
    told: (u16, Time),
    /// By their places, with since when. An entry whose call no longer waits counts for nothing.
    line: BTreeMap<u64, (BlockAddr, Time)>,
}

impl Flow {
    fn new(id: FlowId) -> Self {
        let (in_flight, told, line) = Default::default();
        Self { id, in_flight, credit: standing(id), told, line }
    }

    fn demand(&self) -> u16 {
        (self.in_flight + self.line.len()).try_into().unwrap_or(u16::MAX)
    }

    fn has_credit(&self) -> bool {
        match self.credit {
            Credit::Open(most) => self.in_flight < most.into(),
            Credit::Once => true,
        }
    }

    fn tell(&mut self, demand: u16, now: Time) -> u16 {
        self.told = (demand, now);
        demand
    }
}

fn standing(id: FlowId) -> Credit {
    Credit::Open(id.direction.standing_credit())
}

#[derive(Default)]
pub(super) struct Flows {
    flows: Vec<Flow>,
    /// Of all volumes, each way.
    in_flight: [usize; 2],
    /// How many entries all the lines have.
    waiting: usize,
    pub window: Window,
}

impl Flows {
    pub fn note_sent(&mut self, id: FlowId) {
        self.in_flight[id.direction as usize] += 1;
        let at = self.find(id);
        let flow = &mut self.flows[at];
        flow.in_flight += 1;
        if flow.credit == Credit::Once {
            flow.credit = Credit::Open(0);
        }
    }

    pub fn note_ended(&mut self, id: FlowId) {
        self.in_flight[id.direction as usize] -= 1;
        let at = self.find(id);
        self.flows[at].in_flight -= 1;
    }

    pub fn note_credit(&mut self, id: FlowId, credit: Credit) {
        let at = self.find(id);
        self.flows[at].credit = credit;
    }

    pub fn note_renewal(&mut self, asked: Time, now: Time) {
        let [reads, writes] = self.in_flight;
        self.window.note_renewal(asked, now, (reads.max(writes), self.waiting));
    }

    /// Credit belongs to a connection.
    pub fn note_connected(&mut self) {
        for flow in &mut self.flows {
            (flow.credit, flow.told) = (standing(flow.id), Default::default());
        }
    }

    pub fn has_waiters(&self) -> bool {
        self.waiting > 0
    }

    /// The longest that the first of any line has waited.
    pub fn longest_wait(&self, now: Time) -> Option<Duration> {
        let firsts = self.flows.iter().filter_map(|flow| flow.line.values().next());
        firsts.map(|&(_, since)| now - since).max()
    }

    /// Reads ahead leave a quarter to those that are waited for, and never wait themselves.
    pub fn has_room_ahead(&mut self, addr: BlockAddr) -> bool {
        let at = self.find(FlowId { volume: addr.volume(), direction: Direction::In });
        let flow = &self.flows[at];
        matches!(flow.credit, Credit::Open(most) if 4 * flow.in_flight < 3 * usize::from(most))
            && flow.line.is_empty()
            && 4 * self.in_flight[Direction::In as usize] < 3 * self.window.size()
    }

    /// Whether there is room for a call, and no earlier one waits. If not, it is put in line.
    pub fn admit(&mut self, id: FlowId, (place, addr): (u64, BlockAddr), now: Time) -> bool {
        let at = self.find(id);
        let is_first = self.flows[at].line.keys().next().is_none_or(|&first| place <= first);
        let may_go = is_first && self.has_room(&self.flows[at], &OnceCell::new());
        let line = &mut self.flows[at].line;
        self.waiting -= line.len();
        if may_go {
            line.remove(&place);
        } else {
            line.entry(place).or_insert((addr, now));
        }
        self.waiting += line.len();
        may_go
    }

    /// Takes the oldest call that there is room for out of its line.
    pub fn pop(&mut self) -> Option<(Direction, BlockAddr)> {
        let rivals = OnceCell::new();
        let firsts = self.flows.iter().enumerate().filter_map(|(at, flow)| {
            flow.line
                .keys()
                .next()
                .filter(|_| self.has_room(flow, &rivals))
                .map(|&place| (place, at))
        });
        let (_, at) = firsts.min()?;
        let (_, (addr, _)) = self.flows[at].line.pop_first()?;
        self.waiting -= 1;
        Some((self.flows[at].id.direction, addr))
    }

    /// The demand to tell at once, if a flow lacks credit and wants far more than the server knows.
    pub fn sudden_demand(&mut self, id: FlowId, now: Time) -> Option<u16> {
        let at = self.find(id);
        let flow = &mut self.flows[at];
        (!flow.has_credit() && flow.demand() > flow.told.0.saturating_mul(2))
            .then(|| flow.tell(flow.demand(), now))
    }

    /// The demands to tell in this tick: those that last, and those that have ended.
    pub fn due_demands(&mut self, now: Time) -> impl Iterator<Item = (FlowId, u16)> {
        self.flows.iter_mut().filter_map(move |flow| {
            let is_short = !flow.has_credit() && !flow.line.is_empty();
            let demand =
                if flow.line.is_empty() && flow.in_flight <= 1 { 0 } else { flow.demand() };
            let is_due = demand == 0 || now - flow.told.1 >= TELL_GAP;
            (is_due && (is_short || flow.told.0 > 0)).then(|| (flow.id, flow.tell(demand, now)))
        })
    }

    /// Whether a tick has nothing to do here.
    pub fn is_calm(&self) -> bool {
        self.flows.iter().all(|flow| flow.line.is_empty() && flow.told.0 == 0)
    }

    /// `rivals` keeps how many flows have demand each way, as it takes a look at all of them.
    fn has_room(&self, flow: &Flow, rivals: &OnceCell<[usize; 2]>) -> bool {
        let (direction, window) = (flow.id.direction as usize, self.window.size());
        let count = || {
            let mut rivals = [0; 2];
            for it in self.flows.iter().filter(|it| it.demand() > 0) {
                rivals[it.id.direction as usize] += 1;
            }
            rivals
        };
        flow.has_credit()
            && (self.in_flight[direction] < window
                || flow.in_flight * rivals.get_or_init(count)[direction] < window)
    }

    #[inline]
    fn find(&mut self, id: FlowId) -> usize {
        self.flows.iter().position(|flow| flow.id == id).unwrap_or_else(|| self.add(id))
    }

    /// Reuses an idle flow, so that a search passes only those that are in use at once.
    fn add(&mut self, id: FlowId) -> usize {
        let is_idle =
            |it: &Flow| it.demand() == 0 && it.told.0 == 0 && it.credit == standing(it.id);
        self.flows.retain(|flow| flow.id.direction != id.direction || !is_idle(flow));
        self.flows.push(Flow::new(id));
        self.flows.len() - 1
    }
}
