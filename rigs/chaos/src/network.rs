//! A TCP proxy between each pair of processes, so that the network can be cut without root.
//!
//! A cut holds bytes and hang-ups back, in one direction, and delivers them when it heals. So does
//! TCP across a real partition, which makes late messages part of the test.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::{fmt, io};

use anyhow::Result;
use onecopy_cluster::{Address, ClusterFile, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{self, Runtime};
use tokio::sync::watch;

/// A process of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// A server or a coordinator.
    Cluster(Role),
    /// The database node with this index.
    Node(usize),
}

impl From<Role> for Party {
    fn from(role: Role) -> Self {
        Self::Cluster(role)
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster(role) => role.fmt(f),
            Self::Node(index) => write!(f, "node {index}"),
        }
    }
}

/// A sender and a receiver.
pub type Route = (Party, Party);

/// The proxies. They end when this is dropped.
pub struct Network {
    runtime: Runtime,
    cuts: watch::Sender<Vec<Route>>,
    /// Holds each process's cluster file.
    dir: PathBuf,
    /// `None` in a run that cuts nothing. A proxy hides a refused connection and costs time.
    proxies: Option<Vec<(Route, Address)>>,
}

impl Network {
    pub fn new(dir: PathBuf, is_proxied: bool) -> io::Result<Self> {
        let runtime = runtime::Builder::new_multi_thread().worker_threads(4).enable_io().build()?;
        Ok(Self {
            runtime,
            cuts: watch::Sender::default(),
            dir,
            proxies: is_proxied.then(Vec::new),
        })
    }

    /// Saves `file` as `party` should see it: with a proxy of its own in front of everyone else.
    pub fn save_view(&mut self, file: &ClusterFile, party: Party) -> Result<PathBuf> {
        let mut view = file.clone();
        let coordinators =
            view.coordinators.iter_mut().map(|it| (Role::Coordinator(it.id), &mut it.address));
        let servers = view.servers.iter_mut().map(|it| (Role::Server(it.id), &mut it.address));
        for (role, address) in coordinators.chain(servers) {
            if party != Party::Cluster(role) {
                *address = self.entrance((party, role.into()), address)?;
            }
        }
        let path = self.view_of(party);
        view.save(&path)?;
        Ok(path)
    }

    /// Where `party`'s cluster file is.
    pub fn view_of(&self, party: Party) -> PathBuf {
        self.dir.join(party.to_string().replace(' ', "-") + ".toml")
    }

    /// What the route's sender dials to reach `target`.
    fn entrance(&mut self, route: Route, target: &Address) -> io::Result<Address> {
        let Some(proxies) = &self.proxies else { return Ok(target.clone()) };
        if let Some((_, proxy)) = proxies.iter().find(|it| it.0 == route) {
            return Ok(proxy.clone());
        }
        let proxy = self.proxy(route, target.resolve()?)?;
        self.proxies.get_or_insert_default().push((route, proxy.clone()));
        Ok(proxy)
    }

    /// Cuts exactly these routes, and heals all others.
    pub fn cut(&self, routes: Vec<Route>) {
        self.cuts.send_replace(routes);
    }

    fn proxy(&self, route: Route, target: SocketAddr) -> io::Result<Address> {
        let listener = self.runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let address = listener.local_addr()?;
        let gate = |route| Gate { route, cuts: self.cuts.subscribe() };
        let gates = [gate(route), gate((route.1, route.0))];
        self.runtime.spawn(async move {
            loop {
                if let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(connect(caller, target, gates.clone()));
                }
            }
        });
        Ok(address.into())
    }
}

#[derive(Clone)]
struct Gate {
    route: Route,
    cuts: watch::Receiver<Vec<Route>>,
}

impl Gate {
    async fn opened(&mut self) {
        let _ = self.cuts.wait_for(|cuts| !cuts.contains(&self.route)).await;
    }

    /// Forwards one direction to its end. Its failure reaches the receiver as a hang-up.
    async fn forward(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let count = from.read(&mut buffer).await.unwrap_or(0);
            self.opened().await;
            if count == 0 || to.write_all(&buffer[..count]).await.is_err() {
                let _ = to.shutdown().await;
                return;
            }
        }
    }
}

async fn connect(mut caller: TcpStream, target: SocketAddr, gates: [Gate; 2]) -> io::Result<()> {
    let [mut there, mut back] = gates;
    there.opened().await;
    back.opened().await;
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((asked, answer), (answered, ask)) = (caller.split(), callee.split());
    tokio::join!(there.forward(asked, ask), back.forward(answered, answer));
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_one_way_cut_holds_bytes_and_the_hang_up_until_it_heals() {
        let (network, route) =
            (Network::new(PathBuf::new(), true).unwrap(), (Party::Node(0), Party::Node(1)));
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let proxy = network.proxy(route, listener.local_addr().unwrap()).unwrap();
        let mut caller = TcpStream::connect(proxy).unwrap();
        let mut callee = listener.accept().unwrap().0;

        network.cut(vec![route]);
        caller.write_all(b"late").unwrap();
        callee.write_all(b"!").unwrap();
        caller.read_exact(&mut [0]).unwrap();
        drop(caller);
        callee.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        assert!(callee.read(&mut [0]).is_err());

        network.cut(Vec::new());
        callee.set_read_timeout(None).unwrap();
        assert_eq!(io::read_to_string(callee).unwrap(), "late");
    }
}
