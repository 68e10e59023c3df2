//! Adding and draining coordinators and servers, as `docs/growing.md` tells an operator to.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use onecopy_check::record::Entry;
use onecopy_cluster::{
    ClusterFile, Control, ControlError, CoordinatorEntry, Role, ServerEntry, VoterSet,
};
use onecopy_os::clock;
use onecopy_wire::ServerId;

use crate::node_process::NodeProcess;
use crate::party::Party;
use crate::stage::{SETTLE_PATIENCE, Stage};

const PAUSE: Duration = Duration::from_millis(20);

/// A change of the coordinators that has been asked for.
pub struct Succession {
    file: ClusterFile,
    asking: JoinHandle<Result<(), ControlError>>,
}

impl Stage {
    /// Starts `added` new coordinators, and asks for them to join and for `drained` to leave.
    pub(crate) fn begin_succession(&mut self, added: u32, drained: &[Party]) -> Result<Succession> {
        let control = Control::new(self.cluster.file()).with_timeout(SETTLE_PATIENCE);
        let (generation, mut file) =
            (control.voter_set()?.generation + 1, self.cluster.file().clone());
        file.coordinators.retain(|it| !drained.contains(&Role::Coordinator(it.id).into()));
        let kept = file.coordinators.len();
        for _ in 0..added {
            let id = self.new_id();
            let address = self.cluster.provide(Role::Coordinator(id))?;
            file.coordinators.push(CoordinatorEntry { id, address, metrics: None });
        }
        for entry in &file.coordinators[kept..] {
            self.start_with(&file, Role::Coordinator(entry.id))?;
            persist(|| control.status_of(entry).pid.context("a new coordinator does not answer"))?;
        }
        let next = VoterSet { generation, members: file.coordinators.clone() };
        // It is refused while a member of the new set is away.
        let asking = thread::spawn(move || persist(|| control.change_coordinators(next.clone())));
        Ok(Succession { file, asking })
    }

    /// Waits until the new set is at work, and stops those that have left it.
    pub(crate) fn end_succession(&mut self, Succession { file, asking }: Succession) -> Result<()> {
        asking.join().map_err(|_| anyhow!("asking for the change panicked"))??;
        self.adopt(file)
    }

    /// Adds a new server, which takes the place of `replaced` if there is one.
    pub(crate) fn add_server(&mut self, replaced: &[ServerId]) -> Result<()> {
        let (id, mut file) = (ServerId(self.new_id()), self.cluster.file().clone());
        let address = self.cluster.provide(Role::Server(id))?;
        file.servers.push(ServerEntry::new(id, address));
        Control::new(&file).change_servers(file.servers.last(), replaced)?;
        self.start_with(&file, Role::Server(id))?;
        self.adopt(file)?;
        self.await_status(|it| {
            it.settled && it.servers.iter().any(|it| it.id == id && it.leads > 0)
        })
    }

    /// Waits until a draining server is empty, and stops it for good.
    pub(crate) fn retire_server(&mut self, id: ServerId) -> Result<()> {
        self.await_status(|status| status.settled && status.draining.is_empty())?;
        self.kill(&[Role::Server(id).into()])?;
        let mut file = self.cluster.file().clone();
        file.servers.retain(|it| it.id != id);
        self.adopt(file)
    }

    /// Restarts every process in turn. Until then each reaches the newcomers at the addresses that
    /// the coordinators gave it, past the proxies, where no cut would hold.
    pub(crate) fn restart_on_new_files(&mut self) -> Result<()> {
        for coordinator in self.coordinators() {
            self.revive(&[coordinator])?;
            self.settle()?;
        }
        self.restart_in_turn()?;
        for index in 0..self.nodes.len() {
            let successor = NodeProcess::start(self.nodes[index].task.clone())?;
            let ended = std::mem::replace(&mut self.nodes[index], successor);
            let pid = ended.pid();
            NodeProcess::finish(vec![ended])?;
            // Or it would seem to take answers from its last primaries for ever.
            self.recorder.append(&Entry::Killed { pid, at: clock::now() })?;
        }
        self.has_old_files = false;
        self.settle()
    }

    fn new_id(&mut self) -> u32 {
        self.highest_id += 1;
        self.highest_id
    }

    pub(crate) fn start_with(&mut self, file: &ClusterFile, role: Role) -> Result<()> {
        let path = self.network.save_view(file, role.into())?;
        self.cluster.set_cluster_file(role, path);
        Ok(self.cluster.restart(role)?)
    }

    /// Gives everyone `file` for their next start.
    pub(crate) fn adopt(&mut self, file: ClusterFile) -> Result<()> {
        for party in file.roles().map(Party::from).chain(self.database_nodes()) {
            self.network.save_view(&file, party)?;
        }
        // The mixed load's nodes cannot start anew.
        self.has_old_files = !self.is_mixed;
        Ok(self.cluster.set_file(file)?)
    }
}

/// Tries again for as long as a cluster may take to settle.
pub fn persist<T, E>(mut attempt: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    let started = Instant::now();
    loop {
        match attempt() {
            Err(_) if started.elapsed() < SETTLE_PATIENCE => thread::sleep(PAUSE),
            result => return result,
        }
    }
}
