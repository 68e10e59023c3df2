//! An operator's routine work under load, alone and with a failure in the middle of it.

use std::thread::{self, sleep};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::faults::{HOLD, between, harm};
use crate::judge::{Excused, Outage, now};
use crate::rig::Process::{Coordinator, Server};
use crate::rig::{Rig, SERVERS, within_a_minute};
use crate::switch::Harm;
use Upkeep::*;

/// Most blocks are on the disk behind flash, and everything that runs in the background is hurried.
pub const SETTINGS: &str = r#"
encryption = "always"
flash_cache = "2MiB"
remirror_after = "8s"
scrub_period = "3s"
"#;

#[derive(Clone, Copy, Debug)]
pub enum Upkeep {
    RollingRestart,
    /// Drains a server, throws its disk away, and takes it back.
    Drain,
    /// Another server is killed as a drain begins.
    KillInDrain,
    /// A server stays away until it is replaced by the others, and then one of those dies too.
    StayAway,
    Rotate,
    /// A server and the coordinators' leader are told to stop at the same moment.
    Reboot,
    /// The coordinators' leader is replaced, and a server is killed about then.
    NewLeader,
    /// Bits change on a server's connections.
    BadCable,
}

impl Upkeep {
    pub const ALL: [Self; 8] =
        [RollingRestart, Drain, KillInDrain, StayAway, Rotate, Reboot, NewLeader, BadCable];

    /// Does the work on server `id`, and leaves the cluster with all its servers.
    pub fn perform(self, rig: &mut Rig, id: usize) -> Outage {
        let (server, other) = (Server(id), Server((id + 1) % SERVERS));
        let take_back = format!("add-server {}", rig.address(server));
        let start = now();
        match self {
            RollingRestart => (0..SERVERS).for_each(|id| {
                stop(rig, id);
                rig.spawn(Server(id));
                rig.cli.ok("status --wait 1m");
            }),
            Drain => {
                rig.cli.ok(&format!("drain {id} --wait"));
                stop(rig, id);
                rig.cli.ok("status --wait 0");
                rig.empty_disk(server);
                rig.cli.ok(&take_back);
                rig.spawn(server);
            }
            KillInDrain => {
                rig.cli.ok(&format!("drain {id}"));
                rig.kill(&[other]);
                sleep(HOLD);
                rig.spawn(other);
                rig.cli.ok(&format!("drain {id} --wait"));
                rig.cli.ok(&take_back);
            }
            StayAway => {
                rig.signal(server, Signal::STOP);
                sleep(HOLD);
                rig.cli.ok("status --wait 1m");
                rig.kill(&[other]);
                sleep(HOLD);
                rig.spawn(other);
                rig.signal(server, Signal::CONT);
            }
            Rotate => {
                let issued = rig.cli.json(&format!("credential issue server {id}"));
                let serial = |field: &Value| field.as_str().expect("a serial").to_owned();
                let new = serial(&issued["serial"]);
                assert!(within_a_minute(|| rig.log(server).contains(&new)), "it kept the old one");
                rig.cli.ok(&format!("credential revoke {}", serial(&issued["replaces"])));
                sleep(Duration::from_secs(3));
            }
            Reboot => {
                let host = [server, rig.leader()];
                rig.cli.ok(&format!("ok-to-stop {id}"));
                host.iter().for_each(|&process| rig.signal(process, Signal::TERM));
                host.iter().for_each(|&process| rig.see_stop(process));
                host.iter().for_each(|&process| rig.spawn(process));
            }
            NewLeader => {
                let old @ Coordinator(old_id) = rig.leader() else { unreachable!() };
                let (new, cli) = (rig.plan_successor(old), rig.cli.clone());
                let line = format!("add-coordinator {} --replaces {old_id}", rig.address(new));
                let change = thread::spawn(move || cli.ok(&line));
                assert!(
                    within_a_minute(|| rig.cli.file.with_added_extension("next").exists()),
                    "it made no draft"
                );
                rig.spawn(new);
                sleep(Duration::from_millis(rand::random_range(0..300)));
                let killed = now();
                rig.kill(&[server]);
                change.join().unwrap();
                rig.stop(old);
                sleep(HOLD.saturating_sub(now() - killed));
                rig.spawn(server);
            }
            BadCable => harm(rig, Harm::Garble, Duration::from_secs(2), between(server, |_| true)),
        }
        let name = format!("{self:?} {server:?}");
        Outage { name, start, end: now(), excused: Excused::Nobody }
    }
}

fn stop(rig: &mut Rig, id: usize) {
    rig.cli.ok(&format!("ok-to-stop {id}"));
    rig.stop(Server(id));
}
