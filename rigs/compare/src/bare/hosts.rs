//! The same run with each process on a host of its own.
//!
//! Every process listens at its address. The nodes and the earlier servers dial each server, and the
//! run dials all. A caller first says which of them it is.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use onecopy_net::socket::raise_open_files_limit;
use onecopy_os::clock;
use serde_json::Value;

use super::{Options, conduct, serve, tuned};

/// How long a caller waits for a process to start.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Hosts {
    /// Start no process, but run those at these addresses: the nodes', then the servers'
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    hosts: Vec<String>,
    /// Be the process at this place in --hosts, from 0. Give all the same other flags
    #[arg(long, requires = "hosts")]
    me: Option<usize>,
}

impl Hosts {
    pub fn are_given(&self) -> bool {
        !self.hosts.is_empty()
    }

    /// Only the run gets a report.
    pub fn run(&self, options: Options) -> Result<Option<Value>> {
        let count = usize::from(options.nodes) + usize::from(options.servers);
        ensure!(self.hosts.len() == count, "--nodes and --servers need {count} --hosts");
        raise_open_files_limit()?;
        let Some(me) = self.me else {
            let processes = self.hosts.iter().map(|host| dial(host, count));
            return conduct(options, processes.collect::<Result<_>>()?).map(Some);
        };
        let own = self.hosts.get(me).context("--me is past the end of --hosts")?;
        let listener = TcpListener::bind(own).with_context(|| format!("cannot listen on {own}"))?;
        let mut sockets = self.connect(&listener, me, options.nodes.into())?;
        let run = sockets.pop().flatten().context("the run has not called")?;
        let sockets = sockets.into_iter().map(|it| it.map(tuned).transpose());
        // Hosts share no clock, so the start is when word of it arrives.
        serve(options, me, sockets.collect::<Result<_>>()?, run, |_| clock::now()).map(|()| None)
    }

    /// The socket to each other process, and then the one to the run.
    fn connect(
        &self,
        listener: &TcpListener,
        me: usize,
        nodes: usize,
    ) -> Result<Vec<Option<TcpStream>>> {
        let mut sockets = Vec::from_iter((0..=self.hosts.len()).map(|_| None));
        for (host, socket) in self.hosts.iter().zip(&mut sockets).skip(nodes.max(me + 1)) {
            *socket = Some(dial(host, me)?);
        }
        for caller in listener.incoming().take(if me < nodes { 1 } else { me + 1 }) {
            let (mut caller, mut place) = (caller?, [0; 4]);
            caller.read_exact(&mut place)?;
            let socket = sockets.get_mut(u32::from_le_bytes(place) as usize);
            *socket.filter(|it| it.is_none()).context("a caller is not of this run")? =
                Some(caller);
        }
        Ok(sockets)
    }
}

fn dial(host: &str, me: usize) -> Result<TcpStream> {
    let give_up = Instant::now() + PATIENCE;
    let mut socket = loop {
        match TcpStream::connect(host) {
            Err(_) if Instant::now() < give_up => std::thread::sleep(RETRY),
            outcome => break outcome.with_context(|| format!("cannot reach {host}"))?,
        }
    };
    socket.write_all(&(me as u32).to_le_bytes())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_but_two_nodes_are_joined_by_the_socket_at_the_others_place() {
        let listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.iter().map(|it| it.local_addr().unwrap().to_string());
        let (hosts, listeners) = (&Hosts { hosts: addresses.collect(), me: None }, &listeners);
        let run = Vec::from_iter(hosts.hosts.iter().map(|host| dial(host, 4).ok()));
        let mut ends = Vec::from(std::thread::scope(|scope| {
            let start = |me: usize| scope.spawn(move || hosts.connect(&listeners[me], me, 2));
            [0, 1, 2, 3].map(start).map(|process| process.join().unwrap().unwrap())
        }));
        ends.push(run);
        for (low, high) in (0..5).flat_map(|high| (0..high).map(move |low| (low, high))) {
            let near = ends[low][high].as_ref().map(|it| it.local_addr().unwrap());
            assert_eq!(near, ends[high][low].as_ref().map(|it| it.peer_addr().unwrap()));
            assert_eq!(near.is_some(), high >= 2, "{low} and {high}");
        }
    }
}
