//! The faults that change who the servers and the coordinators are.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use onecopy_cluster::Control;
use onecopy_os::clock;

use super::{Injection, without};
use crate::party::Party;

/// More than a change of the coordinators takes on one machine.
const A_CHANGE: Duration = Duration::from_millis(100);

impl Injection<'_> {
    pub(super) fn add_server(&mut self) -> Result<()> {
        self.victims = vec![self.server];
        self.stage.add_server(&[])?;
        Control::new(self.stage.cluster.file()).change_servers(None, &[self.id()])?;
        self.stage.retire_server(self.id())
    }

    pub(super) fn replace_server(&mut self) -> Result<()> {
        self.stage.kill(&[self.server])?;
        self.endure(&[self.server])?;
        self.stage.add_server(&[self.id()])?;
        self.stage.retire_server(self.id())
    }

    /// The leader of the five is dead when it is drained, together with their oldest.
    pub(super) fn add_coordinators(&mut self) -> Result<()> {
        let growth = self.stage.begin_succession(2, &[])?;
        self.stage.end_succession(growth)?;
        self.stage.settle()?;
        let leader = self.stage.leader;
        self.stage.kill(&[leader])?;
        let drained = [leader, without(&self.stage.coordinators(), &[leader])[0]];
        let shrinkage = self.stage.begin_succession(0, &drained)?;
        self.endure(&drained)?;
        self.stage.end_succession(shrinkage)
    }

    /// `fault` comes at any step of the change, and more often at the early ones, which are short.
    pub(super) fn replace_leader(
        &mut self,
        fault: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let change = self.stage.begin_succession(1, &[self.stage.leader])?;
        sleep(A_CHANGE.mul_f64(self.chance.powi(2)));
        self.start = clock::now();
        fault(self)?;
        self.stage.end_succession(change)
    }

    /// The new set cannot start without this member, so it returns at once.
    pub(super) fn empty_member(&mut self, member: Party) -> Result<()> {
        let victims = [self.server, member];
        self.stage.kill(&victims)?;
        self.stage.empty_disk(member)?;
        self.stage.revive(&[member])?;
        self.endure(&victims).and(self.stage.revive(&[self.server]))
    }
}
