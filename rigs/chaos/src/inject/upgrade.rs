//! The steps of a rolling upgrade as the manual gives it, and of the way back.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::Value;

use super::Injection;
use crate::cli::within_a_minute;
use crate::kind::Kind::*;
use crate::party::GATEWAYS;
use crate::party::Party::{self, Coordinator, Gateway, Server};

const FIRST_HALF: [Party; 3] = [Coordinator(0), Server(0), Server(2)];
const SECOND_HALF: [Party; 4] = [Coordinator(1), Server(1), Server(3), Coordinator(2)];

impl Injection<'_> {
    pub(super) fn upgrade(&mut self) -> Result<()> {
        match self.kind {
            UpgradeFirstHalf => self.replace(&FIRST_HALF, true),
            UpgradeSecondHalf => self.replace(&SECOND_HALF, true),
            GoBackFirstHalf => self.replace(&FIRST_HALF, false),
            GoBackSecondHalf => self.replace(&SECOND_HALF, false),
            KillAndSwitch => self.kill_and_switch(),
            Finalize => self.finalize(),
            GoBackTooLate => self.go_back_too_late(),
            kind => unreachable!("{kind} is no step of an upgrade"),
        }?;
        for party in FIRST_HALF.into_iter().chain(SECOND_HALF).chain((0..GATEWAYS).map(Gateway)) {
            let log = self.stage.log(party)?;
            ensure!(!log.contains("malformed"), "{party} misread a message: {log}");
        }
        Ok(())
    }

    fn replace(&mut self, parties: &[Party], is_upgrade: bool) -> Result<()> {
        self.victims = parties.into();
        for &party in parties {
            self.stop_in_order(&[party])?;
            self.start_as(party, is_upgrade)?;
            let cli = &self.stage.cli;
            if let Coordinator(id) = party {
                let votes = |it: &Value| it["state"] == "leader" || it["state"] == "follower";
                let is_back = || votes(&cli.json("status")["coordinators"][id as usize]);
                ensure!(within_a_minute(is_back), "{party} does not vote");
            }
            cli.ok("status --wait 1m")?;
        }
        Ok(())
    }

    fn start_as(&mut self, party: Party, is_next: bool) -> Result<()> {
        let upgraded = &mut self.stage.upgraded;
        _ = if is_next { upgraded.insert(party) } else { upgraded.remove(&party) };
        self.stage.revive(&[party])
    }

    fn kill_and_switch(&mut self) -> Result<()> {
        self.stage.kill(&[self.server])?;
        sleep(Duration::from_secs(2));
        self.start_as(self.server, !self.stage.upgraded.contains(&self.server))
    }

    fn finalize(&self) -> Result<()> {
        let before = self.upgrade_when(|it| it["held_back_by"][0].is_null())?;
        ensure!(before["version"] != before["target"], "there is nothing to finalize: {before}");
        self.stage.cli.ok("upgrade finalize")?;
        let after = self.upgrade_when(|_| true)?;
        ensure!(after["version"] == before["target"], "the version has not risen: {after}");
        let has_version = |server| {
            let identity = fs::read_to_string(self.stage.disk(server).join("identity.toml"));
            identity.is_ok_and(|it| it.contains("version"))
        };
        let all_have_it = || self.stage.servers().into_iter().all(has_version);
        ensure!(within_a_minute(all_have_it), "a server's directory lacks the version");
        Ok(())
    }

    fn go_back_too_late(&mut self) -> Result<()> {
        self.stage.kill(&[self.server])?;
        let mut earlier = self.stage.cli.command(&format!("server --id {} --data", self.id()));
        let output = earlier.arg(self.stage.disk(self.server)).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let is_refused = !output.status.success() && said.contains("is too old; install");
        ensure!(is_refused, "the earlier release ended with {}: {said}", output.status);
        self.stage.revive(&[self.server])
    }

    fn upgrade_when(&self, is_ready: impl Fn(&Value) -> bool) -> Result<Value> {
        let mut upgrade = Value::Null;
        let look = || {
            upgrade = self.stage.cli.json("status")["upgrade"].clone();
            !upgrade.is_null() && is_ready(&upgrade)
        };
        ensure!(within_a_minute(look), "the upgrade is not ready: {upgrade}");
        Ok(upgrade)
    }
}
