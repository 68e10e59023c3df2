//! TCP relays between the processes. A cut holds bytes back, and delivers them when it heals.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use crate::rig::Process;

type Cut = Box<dyn Fn(Process, Process) -> bool + Send>;

#[derive(Clone, Default)]
pub struct Switch(Arc<Mutex<Option<Cut>>>);

impl Switch {
    /// Stops what goes from one process to another wherever `cut(from, to)` holds.
    pub fn cut(&self, cut: impl Fn(Process, Process) -> bool + Send + 'static) {
        *self.0.lock().unwrap() = Some(Box::new(cut));
    }

    pub fn heal(&self) {
        *self.0.lock().unwrap() = None;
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

    fn wait(&self, from: Process, to: Process) {
        while self.0.lock().unwrap().as_ref().is_some_and(|cut| cut(from, to)) {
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
        let mut buffer = vec![0; 1 << 16];
        loop {
            let length = source.read(&mut buffer).unwrap_or(0);
            self.wait(from, to);
            if length == 0 || sink.write_all(&buffer[..length]).is_err() {
                return sink.shutdown(Shutdown::Both);
            }
        }
    }
}
