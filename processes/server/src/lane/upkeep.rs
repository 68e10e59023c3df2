//! The work that no caller waits for: the tick, the census, and tools' pages.
//!
//! It comes in steps of some microseconds, and reads are served between them. The longer it has
//! waited, the more steps it takes in a row, so no load starves it. See journal/a-lanes-pauses.md.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_map_rules::link::KEEPALIVE;
use onecopy_net::LinkId;
use onecopy_os::clock;
use onecopy_protocol::slices::Slices;
use onecopy_protocol::timing::TICK;
use onecopy_server_rules::Server;
use onecopy_server_rules::disk::DiskBlocks;
use onecopy_wire::{LaneId, Time};

use super::Lane;
use crate::network::Network;
use crate::process::Process;

/// A round begins steps for at least so long.
const LEAST_SHARE: Duration = Duration::from_micros(4);

/// While reads come, it then rests. An audit would otherwise push their tables out of the core's cache.
const REST: Duration = Duration::from_micros(30);

const TICK_STEPS: [fn(&mut Lane, Time); 5] = [
    Lane::follow_process,
    Lane::tick_server,
    Lane::pass_on_notes_and_ram,
    Lane::tend_links,
    Lane::report_space,
];

#[derive(Default)]
pub struct Upkeep {
    /// When the next step is due.
    pub due: Time,
    pub next_tick: Time,
    /// The next of [`TICK_STEPS`].
    tick_step: usize,
    next_space_report: Time,
    /// By the numbers of their questions, oldest first.
    pub pages: VecDeque<(u64, Slices)>,
}

/// How long a round spends on work that has `waited`.
fn share_after(waited: Duration) -> Duration {
    LEAST_SHARE.max(waited / 4)
}

impl Lane {
    pub(super) fn run_upkeep(&mut self) {
        let began = clock::now();
        if began < self.upkeep.due {
            return;
        }
        let end = began + share_after(began - self.upkeep.due);
        while self.take_step(began) {
            let now = clock::now();
            if now >= end {
                self.upkeep.due = if self.priority.is_reading(now) { now + REST } else { now };
                return;
            }
        }
        self.upkeep.due = self.upkeep.next_tick;
    }

    /// Says whether any was due. `now` is from before this round's steps, so that a pause of the
    /// process among them is not taken for a partner's silence.
    fn take_step(&mut self, now: Time) -> bool {
        let step = self.upkeep.tick_step;
        if step > 0 || now >= self.upkeep.next_tick {
            self.upkeep.tick_step = (step + 1) % TICK_STEPS.len();
            TICK_STEPS[step](self, now);
            return true;
        }
        self.machine.server.continue_census() || self.continue_page()
    }

    fn follow_process(&mut self, now: Time) {
        self.upkeep.next_tick = now + TICK;
        self.process.mailboxes[self.to_front.lane].note_tick(now);
        if self.process.flags.was_dialled.load(Relaxed) {
            self.machine.server.note_dialled();
        }
        if !self.is_evacuating && self.process.map_ancestry.directories.gone().is_some() {
            self.is_evacuating = true;
            self.machine.apply(Server::evacuate);
        }
        self.review_marks(now);
    }

    fn tick_server(&mut self, now: Time) {
        let reports = self.process.mailboxes.iter().filter_map(|it| it.report.load_full());
        reports.for_each(|report| self.machine.server.on_report(report));
        // Each new map is recorded, and then passes the front.
        let Process { map_ancestry, front_pulse, .. } = &*self.process;
        let hold_ups = [map_ancestry.writing_since(), front_pulse.overdue_since(now)];
        let recording_since = hold_ups.into_iter().flatten().min();
        self.machine.server.note_disk(self.machine.store.queueing(), recording_since);
        self.machine.server.note_wall_clock(clock::wall());
        self.machine.apply(Server::tick);
    }

    fn pass_on_notes_and_ram(&mut self, _: Time) {
        self.process.map_link.release_notes(&self.machine.net.note_reader);
        for (shard, list) in self.machine.server.take_ram_lists() {
            self.process.ram_lists.save(shard, &list, !self.machine.store.is_nearly_full());
        }
        if let Some(mut pool) = self.process.ram_pool.try_lock() {
            self.machine.server.share_ram(&mut pool);
        }
    }

    fn tend_links(&mut self, now: Time) {
        while let Some(partner) = self.machine.net.partners.find_silent(now) {
            self.lose_partner(partner, &"it has gone silent");
        }
        let Network { partners, links, .. } = &mut self.machine.net;
        let mut light =
            Vec::from_iter(self.machine.server.light_callers(now).map(|conn| LinkId(conn.0)));
        // Their writes wait for the mirror's turn, and then for that of its answer.
        if !light.is_empty() {
            light.extend(partners.ids().into_iter().filter_map(|it| partners.open_link(it)));
        }
        links.set_light(light.into_iter());
        partners.dial(now, links);
        links.check_credentials(now);
        self.relays.expire(now);
    }

    fn report_space(&mut self, now: Time) {
        if now >= self.upkeep.next_space_report {
            self.upkeep.next_space_report = now + KEEPALIVE;
            let (lane, lanes) = (LaneId(self.to_front.lane as _), self.process.mailboxes.len());
            let mut report = self.machine.store.space_report();
            report.unreached.0 = self.machine.net.partners.unreached(now);
            self.process.map_link.report_space(lane, lanes, report);
        }
    }
}
