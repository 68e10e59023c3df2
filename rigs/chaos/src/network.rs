//! A TCP proxy between each pair of parties, so that the network can be harmed without root.
//!
//! A cut holds bytes and hang-ups back, in one direction, and delivers them when it heals. So does
//! TCP across a real partition, which makes late messages part of the test.
//! The way to and from [`Party::Far`] is slow, uneven, and delivers bytes in pieces.

use std::collections::hash_map::{Entry, HashMap};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use onecopy_cluster::{Address, ClusterFile};
use onecopy_os::clock::now;
use onecopy_wire::Time;
use parking_lot::Mutex;
use rand::{random_bool, random_range};

use crate::party::Party;

const POLL: Duration = Duration::from_millis(20);

/// A sender and a receiver.
pub type Route = (Party, Party);
type Routes = Box<dyn Fn(Party, Party) -> bool + Send>;

/// What is done to the bytes on a route.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    /// They are held back.
    Cut,
    /// Now and then a connection ends at any byte.
    Snap,
    /// Now and then a bit changes.
    Garble,
    /// Some of the connections that were made before this time are cut, one way or both.
    CutSomeOlder(Time),
    /// Every connection that was made before this time is cut.
    CutOlder(Time),
}

/// The proxies. They last as long as this process.
#[derive(Clone)]
pub struct Network {
    /// Holds each party's cluster file.
    dir: PathBuf,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// `None` in a run that harms nothing. A proxy hides a refused connection and costs time.
    proxies: Option<HashMap<Route, Address>>,
    harm: Option<(Harm, Routes)>,
    /// A party that is cut off whatever the harm, and until when.
    held: Option<(Party, Time)>,
}

impl Network {
    pub(crate) fn new(dir: PathBuf, is_proxied: bool) -> Self {
        let state = State { proxies: is_proxied.then(HashMap::new), ..State::default() };
        Self { dir, state: Arc::new(Mutex::new(state)) }
    }

    /// Saves `file` as `party` should see it: with a proxy of its own in front of everyone else.
    pub(crate) fn save_view(&self, file: &ClusterFile, party: Party) -> Result<PathBuf> {
        let mut view = file.clone();
        for (role, (address, _)) in file.roles().zip(view.addresses_mut()) {
            if party != role.into() {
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

    /// Harms what goes from one party to another wherever `routes(from, to)` holds, and heals the rest.
    pub fn harm(&self, harm: Harm, routes: impl Fn(Party, Party) -> bool + Send + 'static) {
        self.state.lock().harm = Some((harm, Box::new(routes)));
    }

    pub(crate) fn cut(&self, routes: Vec<Route>) {
        self.harm(Harm::Cut, move |from, to| routes.contains(&(from, to)));
    }

    /// Ends the harm.
    pub fn heal(&self) {
        self.state.lock().harm = None;
    }

    pub(crate) fn hold(&self, party: Party, until: Time) {
        self.state.lock().held = Some((party, until));
    }

    /// What the route's sender dials to reach `target`.
    fn entrance(&self, route: Route, target: &Address) -> io::Result<Address> {
        let Some(proxies) = &mut self.state.lock().proxies else { return Ok(target.clone()) };
        if let Entry::Vacant(place) = proxies.entry(route) {
            place.insert(self.proxy(route, target.resolve()?)?);
        }
        Ok(proxies[&route].clone())
    }

    fn proxy(&self, (from, to): Route, target: SocketAddr) -> io::Result<Address> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (network, entrance) = (self.clone(), listener.local_addr()?);
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let network = network.clone();
                thread::spawn(move || -> io::Result<()> {
                    network.wait(from, to);
                    let far = TcpStream::connect(target)?;
                    thread::scope(|scope| {
                        scope.spawn(|| network.pump(from, &near, to, &far));
                        network.pump(to, &far, from, &near)
                    })
                });
            }
        });
        Ok(entrance.into())
    }

    fn harm_on(&self, from: Party, to: Party) -> Option<Harm> {
        let state = self.state.lock();
        if state.held.is_some_and(|(held, until)| [from, to].contains(&held) && now() < until) {
            return Some(Harm::Cut);
        }
        state.harm.as_ref().filter(|it| it.1(from, to)).map(|it| it.0)
    }

    fn wait(&self, from: Party, to: Party) {
        while self.harm_on(from, to) == Some(Harm::Cut) {
            thread::sleep(POLL);
        }
    }

    fn pump(
        &self,
        from: Party,
        mut source: &TcpStream,
        to: Party,
        mut sink: &TcpStream,
    ) -> io::Result<()> {
        sink.set_nodelay(true)?;
        let (mut buffer, is_unlucky) = (vec![0; 1 << 16], random_bool(0.2));
        let made = now();
        let is_held = || match self.harm_on(from, to) {
            Some(Harm::CutOlder(since)) => made < since,
            Some(Harm::CutSomeOlder(since)) => is_unlucky && made < since,
            _ => false,
        };
        loop {
            let length = source.read(&mut buffer).unwrap_or(0);
            self.wait(from, to);
            while is_held() {
                thread::sleep(POLL);
            }
            if length == 0 {
                return sink.shutdown(Shutdown::Both);
            }
            let (bytes, at) = (&mut buffer[..length], random_range(0..length));
            let harm = self.harm_on(from, to).filter(|_| random_bool(0.002));
            if harm == Some(Harm::Garble) {
                bytes[at] ^= 1 << random_range(0..8);
            }
            let sent = if harm == Some(Harm::Snap) {
                sink.write_all(&bytes[..at]).and(Err(io::ErrorKind::ConnectionReset.into()))
            } else if [from, to].contains(&Party::Far) {
                [&bytes[..at], &bytes[at..]].into_iter().try_for_each(|piece| {
                    thread::sleep(Duration::from_micros(random_range(100..1500)));
                    sink.write_all(piece)
                })
            } else {
                sink.write_all(bytes)
            };
            // What a dead writer has sent is still to be delivered.
            if sent.is_err() && to != Party::Doomed {
                return sink.shutdown(Shutdown::Both);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_one_way_cut_holds_bytes_and_the_hang_up_until_it_heals() {
        let (network, route) =
            (Network::new(PathBuf::new(), true), (Party::Node(0), Party::Node(1)));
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

        network.heal();
        callee.set_read_timeout(None).unwrap();
        assert_eq!(io::read_to_string(callee).unwrap(), "late");
    }
}
