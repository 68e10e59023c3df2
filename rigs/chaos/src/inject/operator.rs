//! An operator's routine work through the command line, alone and with a failure in the middle of it.

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onecopy_cluster::{ClusterFile, Role};
use onecopy_launch::Port;
use onecopy_os::clock::now;

use super::{HOLD, Injection};
use crate::cli::within_a_minute;
use crate::kind::Kind::*;
use crate::network::Harm;
use crate::party::Party::{self, Coordinator, Doomed, Heir, Server};

impl Injection<'_> {
    /// Leaves the cluster with all its servers.
    pub(super) fn operate(&mut self) -> Result<()> {
        let (cli, id, server, other) =
            (self.stage.cli.clone(), self.id(), self.server, self.other_server(1));
        match self.kind {
            CheckedRestart => self.stage.servers().into_iter().try_for_each(|server| {
                self.stop_in_order(&[server])?;
                self.stage.revive(&[server])?;
                cli.ok("status --wait 1m")
            }),
            DrainAndErase => {
                cli.ok(&format!("drain {id} --wait"))?;
                self.stop_in_order(&[server])?;
                cli.ok("status --wait 0")?;
                self.stage.empty_disk(server)?;
                self.take_back(server)?;
                self.stage.revive(&[server])
            }
            KillInDrain => {
                cli.ok(&format!("drain {id}"))?;
                self.kill(&[other], |_| Ok(()))?;
                cli.ok(&format!("drain {id} --wait"))?;
                self.take_back(server)
            }
            StayAwayAndKill => {
                self.stage.freeze(&[server])?;
                sleep(HOLD);
                let killed =
                    cli.ok("status --wait 1m").and_then(|()| self.kill(&[other], |_| Ok(())));
                killed.and(self.stage.thaw(&[server]))
            }
            Rotate => self.rotate(),
            Reboot => {
                self.victims = vec![server, self.stage.leader];
                self.stop_in_order(&[server, self.stage.leader])?;
                self.stage.revive(&self.victims)
            }
            NewLeader => self.add_coordinator_for_leader(),
            BadCable => self.harm_server(Harm::Garble, Duration::from_secs(2)),
            kind => unreachable!("{kind} is no work of an operator"),
        }
    }

    /// The one that comes `steps` after the server that was drawn.
    pub(super) fn other_server(&self, steps: u32) -> Party {
        Server((self.id().0 + steps) % self.stage.servers().len() as u32)
    }

    pub(super) fn stop_in_order(&mut self, parties: &[Party]) -> Result<()> {
        for party in parties {
            if let Server(id) = party {
                self.stage.cli.ok(&format!("ok-to-stop {id}"))?;
            }
        }
        self.stage.stop(parties)
    }

    /// Gives a drained server its share again.
    pub(super) fn take_back(&self, server: Party) -> Result<()> {
        let Role::Server(id) = server.member() else { unreachable!("only a server is drained") };
        self.stage.cli.ok(&format!("add-server {}", self.stage.cluster.file().server(id)?.address))
    }

    fn rotate(&self) -> Result<()> {
        let issued = self.stage.cli.json(&format!("credential issue server {}", self.id()));
        let serial = |field: &str| issued[field].as_str().context("no credential was issued");
        let (new, old) = (serial("serial")?, serial("replaces")?);
        let has_new = || self.stage.log(self.server).is_ok_and(|log| log.contains(new));
        ensure!(within_a_minute(has_new), "the server kept its old credential");
        self.stage.cli.ok(&format!("credential revoke {old}"))?;
        sleep(Duration::from_secs(3));
        Ok(())
    }

    fn add_coordinator_for_leader(&mut self) -> Result<()> {
        let (old @ Coordinator(old_id), server) = (self.stage.leader, self.server) else {
            unreachable!("a coordinator leads")
        };
        self.victims = vec![old, server];
        let port = Port::claim_any(1)?.remove(0);
        let line = format!("add-coordinator {} --replaces {old_id}", port.address());
        self.stage.ports.push(port);
        let (cli, draft) =
            (self.stage.cli.clone(), self.stage.cli.file.with_added_extension("next"));
        let change = thread::spawn(move || cli.ok(&line));
        ensure!(within_a_minute(|| draft.exists()), "add-coordinator made no draft");

        let file = ClusterFile::load(draft)?;
        let new = Role::Coordinator(file.coordinators.iter().map(|it| it.id).max().unwrap_or(0));
        for node in [Doomed, Heir] {
            self.stage.network.save_view(&file, node)?;
        }
        self.stage.cluster.provide(new)?;
        self.stage.start_with(&file, new)?;
        sleep(Duration::from_millis(300).mul_f64(self.chance));
        let killed = now();
        self.stage.kill(&[server])?;
        change.join().expect("running a command panicked")?;
        self.stage.stop(&[old])?;
        self.stage.adopt(file)?;
        sleep(killed + HOLD - now());
        self.stage.revive(&[server])
    }
}
