//! The flows that draw on one budget, and the credit that each has.
//!
//! Only flows that have asked for more, or that had requests open during a shortage, are listed.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_wire::activity::Waits;
use onecopy_wire::credit::{Credit, Direction};
use onecopy_wire::{Time, VolumeId};

use super::budget::{Budget, LEAST, LaneLoad, Pressure};
use super::shares::{Claim, fair_level};
use super::{IN_USE, LIGHT};
use crate::ConnId;

/// The most credit that a lane gives out, for reads of its disk and for writes.
const MOST: [u16; 2] = [4096, 512];
/// How long a flow gets no more credit after one of its writes found no room.
const HOLD: Duration = Duration::from_millis(200);

type Key = (VolumeId, ConnId);

/// What a lane finds at one tick.
pub(super) struct Census<'a> {
    /// The flow of each open request.
    pub open: &'a [Key],
    /// The same of those that wait for no device. They get credit besides their flows' shares.
    pub parked: &'a [Key],
    /// Of all that have ever ended.
    pub waits: &'a Waits,
    pub siblings: LaneLoad,
    pub is_overdue: bool,
    pub wall: Time,
    pub disk_is_loaded: bool,
}

#[derive(Default)]
struct Flow {
    credit: u16,
    open: usize,
    parked: u16,
    /// The demand that its node has told, and when.
    told: (u16, Time),
    /// When it last had any demand.
    used: Time,
    last_turn: Time,
    held_until: Time,
}

impl Flow {
    fn demand(&self) -> f64 {
        self.open.max(self.told.0.saturating_sub(self.parked).into()) as f64
    }

    /// Takes on a new credit and gives it, unless the change is not worth a message.
    fn change_to(&mut self, now: Time, credit: u16, is_exact: bool) -> Option<Credit> {
        let slack = if is_exact { 0 } else { self.credit / 8 };
        let is_held = credit > self.credit.max(1) && now < self.held_until;
        (credit.abs_diff(self.credit) > slack && !is_held).then(|| {
            self.credit = credit;
            Credit::Open(credit)
        })
    }
}

/// How credit is dealt for the length of one tick.
struct Terms {
    standing: u16,
    claims: BTreeMap<VolumeId, Claim>,
    /// The most that one volume gets.
    level: f64,
    is_rationed: bool,
    /// By how much a volume may pass that, rather than have its flows take turns.
    slack: f64,
}

impl Terms {
    fn claim(&self, volume: VolumeId) -> Claim {
        self.claims.get(&volume).copied().unwrap_or_default()
    }

    fn holds_back(&self, claim: Claim) -> bool {
        self.is_rationed && claim.demand > self.level.max(LIGHT)
    }

    fn takes_turns(&self, claim: Claim) -> bool {
        self.holds_back(claim) && self.level + self.slack < claim.flows as f64
    }

    /// One request at a time never waits for credit.
    fn credit(&self, volume: VolumeId, flow: &Flow) -> u16 {
        let claim = self.claim(volume);
        let part = claim.part(self.level, flow.demand()).round() as u16;
        let share = match self.holds_back(claim) {
            true if self.takes_turns(claim) && flow.demand() > 1.0 => return 0,
            true if self.takes_turns(claim) => 1,
            true => part.max(1),
            // It keeps what it has for its next batch.
            false if flow.told.0 == 0 => {
                return flow.credit.min(self.level as u16).max(self.standing);
            }
            false => part.max(self.standing),
        };
        share.saturating_add(flow.parked)
    }
}

pub(super) struct Pool {
    budget: Budget,
    terms: Terms,
    flows: BTreeMap<Key, Flow>,
    /// Until then a light volume counts as waiting behind a heavy one.
    shared_until: Time,
    /// The volumes that have lately been heavy, and when. None, while their calls may time out.
    heavy: BTreeMap<VolumeId, Time>,
    /// The credits that their nodes have yet to be sent.
    news: Vec<(Key, Credit)>,
}

impl Pool {
    pub fn new(direction: Direction) -> Self {
        let (budget, standing) =
            (Budget::new(MOST[direction as usize]), direction.standing_credit());
        let (claims, flows, shared_until, heavy, news) = Default::default();
        let terms =
            Terms { standing, claims, level: budget.credit(), is_rationed: false, slack: LIGHT };
        Self { budget, terms, flows, shared_until, heavy, news }
    }

    pub fn load(&self) -> LaneLoad {
        self.budget.load()
    }

    pub fn is_rationed(&self) -> bool {
        self.budget.is_rationed()
    }

    pub fn may_time_out(&self) -> bool {
        self.budget.may_time_out()
    }

    pub fn heavy(&self) -> impl Iterator<Item = VolumeId> {
        self.heavy.keys().copied()
    }

    pub fn take_news(&mut self) -> impl Iterator<Item = (Key, Credit)> {
        self.news.drain(..)
    }

    pub fn retain(&mut self, is_open: impl Fn(ConnId) -> bool) {
        self.flows.retain(|&(_, conn), _| is_open(conn));
    }

    pub fn is_overdrawn(&self, open: u64) -> bool {
        let half = open / 2;
        half >= self.terms.standing.into() && half as f64 >= self.budget.credit()
    }

    /// Answers at once if the flow can have more. The others make way at the next tick.
    pub fn note_demand(&mut self, now: Time, key: Key, demand: u16) {
        let flow = listed(&mut self.flows, key, (self.terms.standing, now));
        let before = flow.demand();
        flow.told = (demand, now);
        let claim = self.terms.claims.entry(key.0).or_default();
        claim.demand += flow.demand() - before;
        claim.flows += usize::from(before == 0.0 && demand > 0);
        let credit = self.terms.credit(key.0, flow).max(flow.credit);
        self.news.extend(flow.change_to(now, credit, false).map(|it| (key, it)));
    }

    pub fn hold(&mut self, now: Time, key: Key, open: usize) {
        let flow = listed(&mut self.flows, key, (self.terms.standing, now));
        let credit = flow.credit.min(open.max(1) as u16);
        flow.held_until = now + HOLD;
        self.news.extend(flow.change_to(now, credit, true).map(|it| (key, it)));
    }

    pub fn holds_any(&self, now: Time) -> bool {
        self.flows.values().any(|flow| now < flow.held_until && flow.demand() > LIGHT)
    }

    /// `has_other_user` says whether any volume besides the given ones is in use.
    pub fn tick(
        &mut self,
        now: Time,
        Census { open, parked, waits, siblings, is_overdue, wall, disk_is_loaded }: Census<'_>,
        has_other_user: impl Fn(&[VolumeId]) -> bool,
    ) {
        let is_calm = self.flows.is_empty() && open.len() as f64 <= LIGHT;
        self.count(now, if is_calm { &[] } else { open }, parked);
        let claims = || self.terms.claims.values();
        let busiest = claims().map(|it| it.open).max().unwrap_or_default();
        let heavy = self.terms.claims.iter().filter(|(_, claim)| claim.is_heavy(busiest));
        let heavy = Vec::from_iter(heavy.map(|(&volume, _)| volume));
        if !heavy.is_empty() && has_other_user(&heavy) {
            self.shared_until = now + IN_USE;
        }
        let pressure = Pressure {
            demand: claims().map(|it| it.demand).sum(),
            flows: claims().map(|it| it.flows).sum(),
            has_light_volume: now < self.shared_until,
            siblings,
            is_overdue,
            wall,
            disk_is_loaded,
        };
        self.budget.observe(now, waits, open.len(), &pressure);
        self.budget.revise(now, &pressure);
        let (credit, slack) =
            if self.budget.is_draining() { (LEAST, 0.0) } else { (self.budget.credit(), LIGHT) };
        self.terms.level = fair_level(credit, claims().map(|it| it.demand));
        (self.terms.is_rationed, self.terms.slack) = (self.budget.is_rationed(), slack);
        self.deal(now);
        self.heavy.extend(heavy.iter().map(|&volume| (volume, now)));
        self.heavy.retain(|_, at| now - *at < IN_USE && !self.budget.may_time_out());
        heavy.into_iter().for_each(|volume| self.give_turns(now, volume));
    }

    fn count(&mut self, now: Time, open: &[Key], parked: &[Key]) {
        self.flows.values_mut().for_each(|flow| (flow.open, flow.parked) = (0, 0));
        for run in open.chunk_by(Key::eq) {
            listed(&mut self.flows, run[0], (self.terms.standing, now)).open += run.len();
        }
        for &key in parked {
            self.flows.entry(key).and_modify(|flow| flow.parked = flow.parked.saturating_add(1));
        }
        self.terms.claims.clear();
        for (&(volume, _), flow) in &mut self.flows {
            // Its node may be frozen.
            if now - flow.told.1 >= IN_USE {
                flow.told.0 = 0;
            }
            if flow.demand() > 0.0 {
                let claim = self.terms.claims.entry(volume).or_default();
                (claim.demand, claim.flows) = (claim.demand + flow.demand(), claim.flows + 1);
                claim.open += flow.open;
                flow.used = now;
            }
        }
    }

    fn deal(&mut self, now: Time) {
        let Self { terms, flows, news, .. } = self;
        flows.retain(|&key, flow| {
            let is_in_use = now - flow.used < IN_USE || now < flow.held_until;
            let credit = if is_in_use { terms.credit(key.0, flow) } else { terms.standing };
            news.extend(flow.change_to(now, credit, credit == terms.standing).map(|it| (key, it)));
            is_in_use
        });
    }

    /// Fills a volume's share from the flows that have no credit, those first that have waited longest.
    fn give_turns(&mut self, now: Time, volume: VolumeId) {
        if !self.terms.takes_turns(self.terms.claim(volume)) {
            return;
        }
        let flows = self.flows.range_mut((volume, ConnId(0))..=(volume, ConnId(u64::MAX)));
        let mut line = Vec::from_iter(flows.filter(|(_, flow)| flow.credit == 0));
        let open: usize = line.iter().map(|(_, flow)| flow.open).sum();
        line.retain(|(_, flow)| flow.demand() > flow.open as f64);
        let overdue = |flow: &Flow| (now - flow.last_turn).saturating_mul(flow.told.0.into());
        line.sort_by_key(|(_, flow)| std::cmp::Reverse(overdue(flow)));
        for (&key, flow) in
            line.into_iter().take((self.terms.level.ceil() as usize).saturating_sub(open))
        {
            flow.last_turn = now;
            self.news.push((key, Credit::Once));
        }
    }
}

fn listed(flows: &mut BTreeMap<Key, Flow>, key: Key, (credit, used): (u16, Time)) -> &mut Flow {
    flows.entry(key).or_insert_with(|| Flow { credit, used, ..Flow::default() })
}
