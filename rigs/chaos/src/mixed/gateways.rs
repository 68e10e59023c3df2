//! The processes of the NBD gateways.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use onecopy_launch::{Process, spawn_tied};
use rustix::process::Pid;

use super::callers::VOLUME;
use super::nbd::Nbd;
use crate::cli::{Cli, within_a_minute};
use crate::network::Network;
use crate::party::Party::{self, Gateway};

/// Dropping it kills them.
pub struct Gateways {
    network: Network,
    running: HashMap<u32, Process>,
}

impl Gateways {
    pub fn new(network: Network) -> Self {
        Self { network, running: HashMap::new() }
    }

    pub fn spawn(&mut self, id: u32, binary: &Path) -> Result<()> {
        let cli = Cli { binary: binary.into(), file: self.network.view_of(Gateway(id)) };
        let log = File::options().create(true).append(true).open(cli.file.with_extension("log"))?;
        let mut command = cli.command(&format!("nbd {VOLUME} --cache 1MiB --socket"));
        // Up to 0.6.0 a gateway shares by default, and lacks the flag.
        let help = cli.command("nbd --help").output()?.stdout;
        let shared = String::from_utf8_lossy(&help).contains("--shared").then_some("--shared");
        command.arg(self.socket(id)).args(shared).stdout(log.try_clone()?).stderr(log);
        self.running.insert(id, Process(spawn_tied(command)?));
        Ok(())
    }

    /// Gives its socket, once it answers there.
    pub fn start(&mut self, id: u32, binary: &Path) -> Result<PathBuf> {
        self.spawn(id, binary)?;
        let socket = self.socket(id);
        ensure!(within_a_minute(|| Nbd::connect(&socket).is_ok()), "gateway {id} did not start");
        Ok(socket)
    }

    pub fn pid(&self, id: u32) -> Option<Pid> {
        self.running.get(&id).map(|it| Pid::from_child(&it.0))
    }

    pub fn kill(&mut self, id: u32) {
        self.running.remove(&id);
    }

    /// Those that have ended by themselves since the last call.
    pub fn reap(&mut self) -> Vec<Party> {
        let ended = self.running.extract_if(|_, it| !matches!(it.0.try_wait(), Ok(None)));
        ended.map(|(id, _)| Gateway(id)).collect()
    }

    fn socket(&self, id: u32) -> PathBuf {
        self.network.view_of(Gateway(id)).with_extension("socket")
    }
}
