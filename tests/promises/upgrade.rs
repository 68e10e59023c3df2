//! A rolling upgrade as the manual gives it, to the release that `cargo xtask next` invents.

use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;

use crate::judge::{Excused, Outage, now};
use crate::rig::Process::{self, Coordinator, Gateway, Server};
use crate::rig::{GATEWAYS, Rig, SERVERS, within_a_minute};
use Step::*;

const NEXT: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/../next/debug/onecopy");
const FIRST_HALF: [Process; 3] = [Coordinator(0), Server(0), Server(2)];
const SECOND_HALF: [Process; 4] = [Coordinator(1), Server(1), Server(3), Coordinator(2)];

/// With `PROMISES_BINARY`, this tries two real releases.
pub fn next_binary() -> String {
    std::env::var("PROMISES_NEXT").unwrap_or(NEXT.into())
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Upgrade(&'static [Process]),
    GoBack(&'static [Process]),
    /// A server is killed, and comes back as the other release.
    Crash,
    Finalize,
    /// A server is killed, and the old release is started in its place.
    GoBackTooLate,
}

impl Step {
    pub const ALL: [Self; 10] = [
        Upgrade(&FIRST_HALF),
        Crash,
        Upgrade(&SECOND_HALF),
        Crash,
        GoBack(&FIRST_HALF),
        GoBack(&SECOND_HALF),
        Upgrade(&SECOND_HALF),
        Upgrade(&FIRST_HALF),
        Finalize,
        GoBackTooLate,
    ];

    pub fn take(self, rig: &mut Rig, id: usize) -> Outage {
        let (start, server) = (now(), Server(id));
        match self {
            Upgrade(processes) => processes.iter().for_each(|&it| replace(rig, it, true)),
            GoBack(processes) => processes.iter().for_each(|&it| replace(rig, it, false)),
            Crash => {
                rig.kill(&[server]);
                sleep(Duration::from_secs(2));
                _ = rig.upgraded.remove(&server) || rig.upgraded.insert(server);
                rig.spawn(server);
            }
            Finalize => {
                let before = upgrade_when(rig, |it| it["held_back_by"][0].is_null());
                assert_ne!(before["version"], before["target"]);
                rig.cli.ok("upgrade finalize");
                assert_eq!(upgrade_when(rig, |_| true)["version"], before["target"]);
                let identity = |id| {
                    std::fs::read_to_string(rig.path(Server(id), "data").join("identity.toml"))
                };
                assert!(within_a_minute(
                    || (0..SERVERS).all(|id| identity(id).unwrap().contains("version"))
                ));
            }
            GoBackTooLate => {
                rig.kill(&[server]);
                let line =
                    format!("server --id {id} --data {}", rig.path(server, "data").display());
                let refusal = rig.cli.run(&line).unwrap_err();
                assert!(refusal.contains("is too old; install"), "{refusal}");
                rig.spawn(server);
            }
        }
        for process in FIRST_HALF.into_iter().chain(SECOND_HALF).chain((0..GATEWAYS).map(Gateway)) {
            let log = rig.log(process);
            assert!(!log.contains("malformed"), "{process:?} misread a message: {log}");
        }
        Outage { name: format!("{self:?}"), start, end: now(), excused: Excused::Nobody }
    }
}

fn replace(rig: &mut Rig, process: Process, is_upgrade: bool) {
    if let Server(id) = process {
        rig.cli.ok(&format!("ok-to-stop {id}"));
    }
    rig.stop(process);
    _ = if is_upgrade { rig.upgraded.insert(process) } else { rig.upgraded.remove(&process) };
    rig.spawn(process);
    let is_back = |it: &Value| it["state"] == "leader" || it["state"] == "follower";
    if let Coordinator(id) = process {
        assert!(within_a_minute(|| is_back(&rig.cli.json("status")["coordinators"][id])));
    }
    rig.cli.ok("status --wait 1m");
}

fn upgrade_when(rig: &Rig, is_ready: impl Fn(&Value) -> bool) -> Value {
    let mut upgrade = Value::Null;
    let look = || {
        upgrade = rig.cli.json("status")["upgrade"].clone();
        !upgrade.is_null() && is_ready(&upgrade)
    };
    assert!(within_a_minute(look), "{upgrade}");
    upgrade
}
