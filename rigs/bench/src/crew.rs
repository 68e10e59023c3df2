//! The node processes of a run. Dropping the crew ends those that it started.

use std::collections::BTreeMap;
use std::io::{BufReader, Read, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use onecopy_launch::{Process, spawn_tied};
use serde::Serialize;

use crate::NODE_COMMAND;
use crate::orders::{Home, Order, Reply, Setup, ToNode, Written, receive, send};
use crate::remote::Line;
use crate::report::NodePart;
use crate::tally::Tally;

/// How often the caller of [`Crew::collect`] gets a turn, even if no node speaks.
const TURN: Duration = Duration::from_millis(100);
/// How long nodes get to hand their grants back before they are killed.
const GRACE: Duration = Duration::from_secs(3);

pub(crate) struct Crew {
    /// Those that the run started.
    processes: Vec<Process>,
    inputs: Vec<Box<dyn Write>>,
    replies: Receiver<(usize, Reply)>,
    sender: SyncSender<(usize, Reply)>,
    /// What has not been passed on yet, and when the last was.
    news: Vec<Written>,
    news_sent: Instant,
}

impl Crew {
    /// Starts a process for each node.
    pub fn start(nodes: u32, home: &Home) -> Result<Self> {
        let mut crew = Self::with_room(nodes as usize);
        for node in 0..nodes as usize {
            crew.spawn().with_context(|| format!("cannot start node {node}; try fewer --nodes"))?;
            crew.tell(node, home)?;
        }
        Ok(crew)
    }

    /// Of nodes on other hosts.
    pub fn joined(lines: Vec<Line>) -> Result<Self> {
        let mut crew = Self::with_room(lines.len());
        lines.into_iter().try_for_each(|line| crew.enlist(line.writer(), line))?;
        Ok(crew)
    }

    /// Gives each node its part. [`Self::collect`] then waits until all are connected.
    pub fn set_up(&mut self, setup: impl Fn(u32) -> Setup) -> Result<()> {
        (0..self.inputs.len()).try_for_each(|node| self.tell(node, &setup(node as u32)))
    }

    pub fn order(&mut self, order: Order) -> Result<()> {
        self.tell_all(&ToNode::Order(order))
    }

    /// Waits until every node is done, and gives the sum of their tallies and each one's part.
    /// Meanwhile `turn` is told the accesses made so far, and can end the wait with an error.
    pub fn collect(
        &mut self,
        mut turn: impl FnMut(u64) -> Result<()>,
    ) -> Result<(Tally, Vec<NodePart>)> {
        let mut accesses = vec![0; self.inputs.len()];
        let (mut sum, mut parts) = (Tally::default(), BTreeMap::new());
        while parts.len() < accesses.len() {
            turn(accesses.iter().sum())?;
            let first = self.replies.recv_timeout(TURN).ok();
            for (node, reply) in first.into_iter().chain(self.replies.try_iter()) {
                match reply {
                    Reply::Progress(count) => accesses[node] = count,
                    Reply::News(news) => self.news.extend(news),
                    Reply::Done(tally) => {
                        accesses[node] = tally.accesses;
                        sum.add(&tally);
                        parts.insert(node, NodePart::of(&tally));
                    }
                    Reply::Failed(cause) => bail!("node {node} stopped: {cause}"),
                }
            }
            self.pass_news_on()?;
        }
        Ok((sum, parts.into_values().collect()))
    }

    fn with_room(nodes: usize) -> Self {
        let (sender, replies) = sync_channel(nodes);
        let (news, news_sent) = (Vec::new(), Instant::now());
        Self { processes: Vec::new(), inputs: Vec::new(), replies, sender, news, news_sent }
    }

    fn spawn(&mut self) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(NODE_COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = spawn_tied(command)?;
        let output = BufReader::new(process.stdout.take().expect("it is piped"));
        let input = process.stdin.take().expect("it is piped");
        self.processes.push(Process(process));
        self.enlist(input, output)
    }

    fn enlist(
        &mut self,
        input: impl Write + 'static,
        mut output: impl Read + Send + 'static,
    ) -> Result<()> {
        let (node, replies) = (self.inputs.len(), self.sender.clone());
        self.inputs.push(Box::new(input));
        thread::Builder::new().spawn(move || {
            while receive(&mut output).is_ok_and(|reply| replies.send((node, reply)).is_ok()) {}
            let cause = "its process ended; if memory ran out, lower --cache or --nodes";
            let _ = replies.send((node, Reply::Failed(cause.into())));
        })?;
        Ok(())
    }

    fn pass_news_on(&mut self) -> Result<()> {
        if self.news.is_empty() || self.news_sent.elapsed() < TURN {
            return Ok(());
        }
        self.news_sent = Instant::now();
        let news = ToNode::News(std::mem::take(&mut self.news));
        self.tell_all(&news)
    }

    fn tell_all(&mut self, message: &ToNode) -> Result<()> {
        (0..self.inputs.len()).try_for_each(|node| self.tell(node, message))
    }

    fn tell(&mut self, node: usize, message: &impl Serialize) -> Result<()> {
        send(&mut self.inputs[node], message).with_context(|| format!("node {node} has stopped"))
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.inputs.clear();
        let deadline = Instant::now() + GRACE;
        for Process(process) in &mut self.processes {
            while matches!(process.try_wait(), Ok(None)) && Instant::now() < deadline {
                thread::sleep(Duration::from_millis(2));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use onecopy_wire::Version;

    use super::*;

    #[test]
    fn one_nodes_news_reaches_another() {
        let mut crew = Crew::with_room(2);
        let [mut writer, mut reader] = [(); 2].map(|()| {
            let (ours, theirs) = UnixStream::pair().unwrap();
            crew.enlist(ours.try_clone().unwrap(), ours).unwrap();
            theirs.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            theirs
        });
        let nodes = thread::spawn(move || {
            let written = Written { page: 3, version: Version(7), write: 101 };
            send(&mut writer, &Reply::News(vec![written])).unwrap();
            let heard = receive(&mut reader).unwrap();
            for node in [&mut writer, &mut reader] {
                send(node, &Reply::Done(Box::default())).unwrap();
            }
            (heard, writer, reader)
        });
        crew.collect(|_| Ok(())).unwrap();
        let (ToNode::News(news), ..) = nodes.join().unwrap() else { panic!("it heard an order") };
        assert!(matches!(news[..], [Written { page: 3, version: Version(7), write: 101 }]));
    }
}
