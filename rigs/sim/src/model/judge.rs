//! The way to the leader's production judge and back, on which a verdict may turn into a lie.

use onecopy_wire::health::{Judgement, Report, Verdict};

use crate::dice::ms;
use crate::timeline::{Event, Host, Input, LaneInput, Process};
use crate::world::World;

impl World {
    pub fn report_health(&mut self, host: Host, report: Report) {
        self.machine_mut(host).sent += 1;
        let is_lost = self.network.is_cut(host, Host::Coordinators) || self.mishap();
        if let Some(process) = self.process(host).filter(|_| !is_lost) {
            let delay =
                self.dice.around(self.config.map_delay / 2) + self.work_at_leader(host, &report);
            self.timeline.after(delay, Event::Report(process, Box::new(report)));
        }
    }

    pub fn judge(&mut self, from: Process, report: &Report) {
        if !self.is_awake(Host::Coordinators) || self.coordinators.is_barred(from.host) {
            return;
        }
        let mut judge = std::mem::take(&mut self.coordinators.judge);
        let mut judgement = judge.hear(self.timeline.now(), report, self.coordinators.map());
        self.coordinators.judge = judge;
        self.falsify(from.host, report, &mut judgement);
        self.trace(Host::Coordinators, format_args!("judges {report:?}: {:?}", judgement.verdicts));
        if self.reaches_map(from.host) {
            let delay = self.dice.around(self.config.map_delay / 2)
                + self.work_at_leader(from.host, &judgement);
            let input = Input::Lane(report.lane, LaneInput::Judgement(judgement.into()));
            self.timeline.after(delay, Event::Input(from, input));
        }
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
