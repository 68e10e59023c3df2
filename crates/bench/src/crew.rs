//! The node processes of a run. Dropping the crew ends them all.

use std::io::BufReader;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::Serialize;

use crate::NODE_COMMAND;
use crate::orders::{Order, Reply, Setup, receive, send};
use crate::tally::Tally;

/// How often the caller of [`Crew::collect`] gets a turn, even if no node speaks.
const TURN: Duration = Duration::from_millis(100);
/// How long nodes get to hand their grants back before they are killed.
const GRACE: Duration = Duration::from_secs(3);

pub(crate) struct Crew {
    processes: Vec<Child>,
    inputs: Vec<ChildStdin>,
    replies: Receiver<(usize, Reply)>,
}

impl Crew {
    /// Starts a process for each setup. [`Self::collect`] then waits until all are connected.
    pub fn start(setups: impl ExactSizeIterator<Item = Setup>) -> Result<Self> {
        let (sender, replies) = sync_channel(setups.len());
        let mut crew = Self { processes: Vec::new(), inputs: Vec::new(), replies };
        for (node, setup) in setups.enumerate() {
            crew.spawn(node, sender.clone())
                .with_context(|| format!("cannot start node {node}; try fewer --nodes"))?;
            crew.tell(node, &setup)?;
        }
        Ok(crew)
    }

    pub fn order(&mut self, order: Order) -> Result<()> {
        (0..self.inputs.len()).try_for_each(|node| self.tell(node, &order))
    }

    /// Waits until every node is done, and adds their tallies up. Meanwhile `turn` is told the
    /// accesses made so far, and can end the wait with an error.
    pub fn collect(&mut self, mut turn: impl FnMut(u64) -> Result<()>) -> Result<Tally> {
        let mut accesses = vec![0; self.processes.len()];
        let (mut sum, mut busy) = (Tally::default(), accesses.len());
        while busy > 0 {
            turn(accesses.iter().sum())?;
            let first = self.replies.recv_timeout(TURN).ok();
            for (node, reply) in first.into_iter().chain(self.replies.try_iter()) {
                match reply {
                    Reply::Progress(count) => accesses[node] = count,
                    Reply::Done(tally) => {
                        accesses[node] = tally.accesses;
                        sum.add(&tally);
                        busy -= 1;
                    }
                    Reply::Failed(cause) => bail!("node {node} stopped: {cause}"),
                }
            }
        }
        Ok(sum)
    }

    fn spawn(&mut self, node: usize, replies: SyncSender<(usize, Reply)>) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(NODE_COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = onecopy_launch::spawn_tied(command)?;
        let mut output = BufReader::new(process.stdout.take().expect("it is piped"));
        self.inputs.push(process.stdin.take().expect("it is piped"));
        self.processes.push(process);
        thread::Builder::new().spawn(move || {
            while receive(&mut output).is_ok_and(|reply| replies.send((node, reply)).is_ok()) {}
            let cause = "its process ended; if memory ran out, lower --cache or --nodes";
            let _ = replies.send((node, Reply::Failed(cause.into())));
        })?;
        Ok(())
    }

    fn tell(&mut self, node: usize, message: &impl Serialize) -> Result<()> {
        send(&mut self.inputs[node], message).with_context(|| format!("node {node} has stopped"))
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.inputs.clear();
        let deadline = Instant::now() + GRACE;
        for process in &mut self.processes {
            while matches!(process.try_wait(), Ok(None)) && Instant::now() < deadline {
                thread::sleep(Duration::from_millis(2));
            }
            let _ = process.kill();
            let _ = process.wait();
        }
    }
}
