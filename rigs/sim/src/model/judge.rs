//! The way to the leader's production judge and back, on which a verdict may turn into a lie.

use std::time::Duration;

use onecopy_wire::ServerId;
use onecopy_wire::health::{Judgement, Report, Verdict};

use crate::dice::ms;
use crate::timeline::{Event, Host, Input, LaneInput, Process};
use crate::world::World;

impl World {
    pub fn report_health(&mut self, host: Host, report: Report) {
        let servers = self.config.servers + self.config.unseen_servers;
        if !self.machine_mut(host).reports.lets_pass(&report, servers) {
            return;
        }
        self.machine_mut(host).sent += 1;
        let is_cut = self.network.is_cut(host, Host::Coordinators);
        if is_cut && self.config.holds_reports {
            return self.machine_mut(host).held_reports.push(report);
        }
        let is_lost = is_cut || self.mishap();
        if let Some(process) = self.process(host).filter(|_| !is_lost) {
            let delay =
                self.dice.around(self.config.map_delay / 2) + self.work_at_leader(host, &report);
            let held = std::mem::take(&mut self.machine_mut(host).held_reports);
            for report in held.into_iter().chain([report]) {
                self.timeline.after(delay, Event::Report(process, Box::new(report)));
            }
        }
    }

    pub fn judge(&mut self, from: Process, report: &Report) {
        if !self.is_awake(Host::Coordinators) || self.coordinators.is_barred(from.host) {
            return;
        }
        let mut judge = std::mem::take(&mut self.coordinators.judge);
        let mut judgement = judge.hear(self.timeline.now(), report, self.coordinators.map());
        let probed = judge.take_probes(self.timeline.now(), report, self.coordinators.map());
        self.coordinators.judge = judge;
        for host in probed.into_iter().map(Host::from) {
            if self.reaches_map(host) {
                let delay = self.probe_delay(host);
                self.wake(host, delay, Input::Probe);
            }
        }
        self.falsify(from.host, report, &mut judgement);
        self.trace(Host::Coordinators, format_args!("judges {report:?}: {:?}", judgement.verdicts));
        if self.reaches_map(from.host) {
            let delay = self.dice.around(self.config.map_delay / 2)
                + self.work_at_leader(from.host, &judgement);
            let input = Input::Lane(report.lane, LaneInput::Judgement(judgement.into()));
            self.timeline.after(delay, Event::Input(from, input));
        }
    }

    /// Its process does that, whatever its lanes do.
    pub fn answer_probe(&mut self, host: Host) {
        if let Host::Server(id) = host
            && !self.network.is_cut(host, Host::Coordinators)
        {
            let delay = self.probe_delay(host);
            self.timeline.after(delay, Event::ProbeAnswer(ServerId(id as u32)));
        }
    }

    fn probe_delay(&mut self, host: Host) -> Duration {
        self.dice.around(self.config.map_delay / 2) + self.machine(host).card.delay
    }

    /// A server whose detectors lie is lied to as well.
    fn falsify(&mut self, host: Host, report: &Report, judgement: &mut Judgement) {
        let percent = self.machine(host).lies.percent;
        if percent > 0 && self.dice.chance(f64::from(percent) / 100.0) {
            let lie = self.dice.pick(&[None, Some(Verdict::Tie), Some(Verdict::Out(ms(300)))]);
            judgement.verdicts =
                report.disputes.iter().filter_map(|it| Some((it.peer(), lie?))).collect();
        }
    }
}
