//! An operator's routine work under load, alone and with a failure in the middle of it.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::faults::HOLD;
use crate::judge::{Excused, Outage, now};
use crate::rig::Process::Server;
use crate::rig::{Rig, SERVERS, within_a_minute};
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
}

impl Upkeep {
    pub const ALL: [Self; 5] = [RollingRestart, Drain, KillInDrain, StayAway, Rotate];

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
        }
        let name = format!("{self:?} {server:?}");
        Outage { name, start, end: now(), excused: Excused::Nobody }
    }
}

fn stop(rig: &mut Rig, id: usize) {
    rig.cli.ok(&format!("ok-to-stop {id}"));
    rig.stop(Server(id));
}
