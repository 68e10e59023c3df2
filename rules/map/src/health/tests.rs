use onecopy_protocol::health::{FIRST_BACK_OFF, PROMPT};
use onecopy_protocol::timing::TICK;
use onecopy_wire::health::{Resource, Shortfall, Verdict};
use onecopy_wire::map::{ServerInfo, Servers, ShardEntry};
use onecopy_wire::{Incarnation, LaneId, Member, ShardId};

use super::*;

const SLOW: Shortfall = Shortfall { resource: Resource::Writes, rate: 1, baseline: 100 };

/// Six servers, two in each domain.
#[derive(Default)]
struct Court {
    judge: Judge,
    now: Time,
    /// The lane that asks, and its nodes.
    lane: LaneId,
    observers: Observations,
    /// No link has failed.
    only_lags: bool,
    /// The link is delayed, with this lag.
    delay: Option<Duration>,
    /// In place of a shard of servers 4 and 0, and one of 4 and 1.
    shards: Option<Vec<ShardEntry>>,
}

impl Court {
    /// With no shortfall, the link has failed.
    fn ask(&mut self, asker: u32, accused: u32, shortfall: Option<Shortfall>) -> Option<Verdict> {
        let member = |id| Member { server: ServerId(id), incarnation: Incarnation(1) };
        let info =
            |id: u32| ServerInfo { domain: Some((id / 2).to_string()), ..Default::default() };
        let by_id = (0..6).map(|id| (ServerId(id), info(id))).collect();
        self.now = self.now + TICK;
        let (lane, answers, has_failed) =
            (self.lane, self.now, shortfall.is_none() && !self.only_lags);
        let dispute = Dispute {
            missed_by: 0,
            narrow: None,
            partner: member(accused),
            lane,
            began: Time::ZERO,
            lag: self.delay.unwrap_or(LATE),
            has_failed,
            is_delayed: Since(self.delay.is_some()),
            fell_silent: Default::default(),
            shortfall,
        };
        let report = Report {
            author: member(asker),
            lane,
            sent: self.now,
            answers,
            disputes: vec![dispute],
            observers: self.observers.clone(),
            least_lags: Vec::new(),
            past_verdicts: Default::default(),
        };
        let shards = self.shards.clone().unwrap_or_else(|| [0, 1].map(shard_with).into());
        let servers = Servers { revision: 1, by_id };
        let map = ClusterMap { shards, servers, ..Default::default() };
        let judgement = self.judge.hear(self.now, &report, &map);
        self.judge.take_probes(self.now, &report, &map);
        judgement.verdicts.first().map(|it| it.1)
    }
}

#[test]
fn only_one_domain_is_out_for_slowness() {
    let mut court = Court::default();
    let verdicts = [0, 1, 2].map(|accused| court.ask(4, accused, Some(SLOW)).is_some());
    assert_eq!(verdicts, [true, true, false]);
}

fn shard_with(id: u32) -> ShardEntry {
    ShardEntry::unformed(ShardId(id), [4, id].map(ServerId))
}

#[test]
fn a_slow_server_that_has_restarted_or_has_no_shard_keeps_no_other_in() {
    let successor = Member { server: ServerId(0), incarnation: Incarnation(2) };
    for shard in [ShardEntry { mirror: Some(successor), ..shard_with(0) }, shard_with(1)] {
        let mut court = Court::default();
        assert!(court.ask(4, 0, Some(SLOW)).is_some() && court.ask(4, 2, Some(SLOW)).is_none());
        court.shards = Some(vec![shard]);
        assert!(court.ask(4, 2, Some(SLOW)).is_some());
    }
}

#[test]
fn each_relapse_doubles_the_back_off_up_to_ten_minutes() {
    let mut court = Court::default();
    let back_offs = [(); 9].map(|()| {
        let Some(Verdict::Out(back_off)) = court.ask(4, 0, Some(SLOW)) else { panic!("it stays") };
        court.now = court.now + back_off + FIRST_BACK_OFF;
        back_off.as_secs()
    });
    assert_eq!(back_offs, [5, 10, 20, 40, 80, 160, 320, 600, 600]);
}

#[test]
fn a_silent_end_is_out_with_no_back_off_but_not_for_a_pause_of_the_leader() {
    let mut court = Court::default();
    assert_eq!(court.ask(0, 2, None), None);
    court.now = court.now + FIRST_BACK_OFF;
    let verdicts = [(); 3].map(|()| court.ask(0, 2, None));
    assert_eq!(verdicts, [None, None, Some(Verdict::Out(Duration::ZERO))]);
}

#[test]
fn a_lane_that_serves_its_nodes_does_not_wait_for_anothers_stalled_connections() {
    let mut court = Court::default();
    let mut ask_by = |lane, lag| {
        (court.lane, court.observers) = (LaneId(lane), vec![(NodeId(1), lag)]);
        court.ask(0, 2, None).is_some()
    };
    let verdicts = [(); 20].map(|()| [ask_by(0, Duration::ZERO), ask_by(1, 2 * LATE)]);
    assert_eq!(verdicts.last(), Some(&[true, false]));
}

#[test]
fn a_leader_judges_only_once_a_majority_has_heard_it_since_the_dispute_began() {
    let mut court = Court::default();
    court.judge.note_heard_by_majority(court.now, court.now);
    assert!((0..1000).all(|_| court.ask(0, 2, None).is_none()));
    court.judge.note_heard_by_majority(court.now, court.now);
    assert_eq!(court.ask(0, 2, None), Some(Verdict::Out(Duration::ZERO)));
}

#[test]
fn a_leader_whose_link_blinks_holds_no_silence_against_a_server() {
    let mut court = Court::default();
    assert!((0..1000).all(|_| {
        court.judge.note_heard_by_majority(court.now, court.now.min(Time::ZERO + LATE / 2));
        // The far end's reports get through, and the leader's answers to them do not.
        let far = ServerLane::first_of(ServerId(2));
        court.judge.lanes.insert(far, Testimony { arrived: court.now, ..Testimony::default() });
        court.ask(0, 2, None).is_none()
    }));
    court.judge.note_heard_by_majority(court.now, court.now);
    assert_eq!(court.ask(0, 2, None), Some(Verdict::Out(Duration::ZERO)));
}

#[test]
fn a_server_that_is_out_for_its_lag_is_out_on_the_links_that_only_lag_too() {
    let mut court = Court::default();
    let mut ask = |asker, accused, lag, only_lags| {
        (court.observers, court.only_lags) = (vec![(NodeId(1), lag)], only_lags);
        court.ask(asker, accused, None).is_some()
    };
    assert!(!ask(0, 2, 2 * LATE, false) && !ask(4, 0, Duration::ZERO, true));
    assert!(ask(2, 0, Duration::ZERO, false));
    assert!(ask(4, 0, Duration::ZERO, true) && !ask(0, 4, 2 * LATE, true));
}

/// Its three nodes have these lags to whoever asks, over a link that is delayed and has not failed.
fn ask_delayed(court: &mut Court, (asker, accused): (u32, u32), lags: [Duration; 3]) -> bool {
    court.observers = (0..).map(NodeId).zip(lags).collect();
    (court.only_lags, court.delay) = (true, court.delay.or(Some(LATE)));
    court.ask(asker, accused, None).is_some()
}

const ALL_PROMPT: [Duration; 3] = [Duration::ZERO; 3];

/// Whether server 4 may go on without server 0, which never answers the leader's probe.
fn wins_within_a_second(court: &mut Court, lags: [Duration; 3]) -> bool {
    (0..40).any(|_| ask_delayed(court, (4, 0), lags))
}

#[test]
fn one_late_node_puts_a_delayed_server_out_only_while_the_link_lags_too() {
    let is_out = |link_lag, late_nodes| {
        let mut court = Court { delay: Some(link_lag), ..Court::default() };
        let lags = [0, 1, 2].map(|node| if node < late_nodes { 2 * LATE } else { Duration::ZERO });
        assert!(!ask_delayed(&mut court, (0, 4), lags));
        ask_delayed(&mut court, (4, 0), ALL_PROMPT)
    };
    let cases = [(PROMPT, 1), (PROMPT, 2), (LATE, 0), (LATE, 1)];
    assert_eq!(cases.map(|(lag, nodes)| is_out(lag, nodes)), [false, true, false, true]);
}

#[test]
fn an_end_that_may_itself_be_the_delayed_one_does_not_win_by_the_leaders_probe() {
    assert!(wins_within_a_second(&mut Court::default(), ALL_PROMPT));
    assert!(!wins_within_a_second(&mut Court::default(), [Duration::ZERO, PROMPT, PROMPT]));

    let mut court = Court::default();
    assert!((0..40).all(|_| {
        court.lane = LaneId(1);
        ask_delayed(&mut court, (4, 1), ALL_PROMPT);
        court.lane = LaneId(0);
        !ask_delayed(&mut court, (4, 0), ALL_PROMPT)
    }));
}

#[test]
fn a_probe_is_late_only_once_a_majority_has_answered_a_later_one() {
    let mut court = Court::default();
    court.judge.note_heard_by_majority(court.now + TICK, court.now + TICK);
    assert!(!wins_within_a_second(&mut court, ALL_PROMPT));
    court.judge.note_heard_by_majority(court.now, court.now);
    assert!(ask_delayed(&mut court, (4, 0), ALL_PROMPT));
}
