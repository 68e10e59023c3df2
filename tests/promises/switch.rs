//! TCP relays between the processes. A cut holds bytes back, and delivers them when it heals.
//! The way to and from [`Process::Far`] is slow, uneven, and delivers bytes in pieces.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use rand::{random_bool, random_range};

use crate::judge::now;
use crate::rig::Process;

type Routes = Box<dyn Fn(Process, Process) -> bool + Send>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    Cut,
    /// Now and then a connection ends at any byte.
    Snap,
    /// Now and then a bit changes.
    Garble,
    /// Some of the connections that were made before this time are cut, one way or both.
    CutSomeOlder(Duration),
    /// Every connection that was made before this time is cut.
    CutOlder(Duration),
}

#[derive(Clone, Default)]
pub struct Switch(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    harm: Option<(Harm, Routes)>,
    /// A process that is cut off whatever the harm, and until when.
    held: Option<(Process, Duration)>,
}

impl Switch {
    /// Harms what goes from one process to another wherever `routes(from, to)` holds.
    pub fn harm(&self, harm: Harm, routes: impl Fn(Process, Process) -> bool + Send + 'static) {
        self.0.lock().unwrap().harm = Some((harm, Box::new(routes)));
    }

    pub fn heal(&self) {
        self.0.lock().unwrap().harm = None;
    }

    pub fn hold(&self, process: Process, until: Duration) {
        self.0.lock().unwrap().held = Some((process, until));
    }

    /// Gives the address at which `from` reaches `to`, which listens on `address`.
    pub fn relay(&self, from: Process, to: Process, address: SocketAddr) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (switch, entrance) = (self.clone(), listener.local_addr().unwrap());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let switch = switch.clone();
                thread::spawn(move || -> io::Result<()> {
                    switch.wait(from, to);
                    let far = TcpStream::connect(address)?;
                    thread::scope(|scope| {
                        scope.spawn(|| switch.pump(from, &near, to, &far));
                        switch.pump(to, &far, from, &near)
                    })
                });
            }
        });
        entrance
    }

    fn harm_on(&self, from: Process, to: Process) -> Option<Harm> {
        let state = self.0.lock().unwrap();
        if state.held.is_some_and(|(held, until)| [from, to].contains(&held) && now() < until) {
            return Some(Harm::Cut);
        }
        state.harm.as_ref().filter(|it| it.1(from, to)).map(|it| it.0)
    }

    fn wait(&self, from: Process, to: Process) {
        while self.harm_on(from, to) == Some(Harm::Cut) {
            thread::sleep(Duration::from_millis(20));
        }
    }

    fn pump(
        &self,
        from: Process,
        mut source: &TcpStream,
        to: Process,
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
                thread::sleep(Duration::from_millis(20));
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
            } else if [from, to].contains(&Process::Far) {
                [&bytes[..at], &bytes[at..]].into_iter().try_for_each(|piece| {
                    thread::sleep(Duration::from_micros(random_range(100..1500)));
                    sink.write_all(piece)
                })
            } else {
                sink.write_all(bytes)
            };
            // What a dead writer has sent is still to be delivered.
            if sent.is_err() && to != Process::Doomed {
                return sink.shutdown(Shutdown::Both);
            }
        }
    }
}
