//! A plain socket that speaks the wire format, rightly or wrongly.

use std::io::{self, Read, Write};
use std::net::TcpStream;

use onecopy_cluster::ClusterFile;
use onecopy_wire::frame::{self, Caller, Greeting, Hello, WIRE_VERSION};
use onecopy_wire::{NodeId, ServerId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::common::PATIENCE;

pub struct Wire(pub TcpStream);

impl Wire {
    pub fn new(socket: TcpStream) -> Self {
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Self(socket)
    }

    /// Connects, and says nothing yet.
    pub fn dial(file: &ClusterFile, server: ServerId) -> Self {
        Self::new(TcpStream::connect(&file.server(server).unwrap().address).unwrap())
    }

    /// Connects, and says hello.
    pub fn greet(file: &ClusterFile, server: ServerId, caller: Caller) -> Self {
        let mut wire = Self::dial(file, server);
        wire.send(&Hello { version: WIRE_VERSION, cluster: file.id, caller });
        wire
    }

    /// Connects, and is let in.
    #[track_caller]
    pub fn open(file: &ClusterFile, server: ServerId, caller: Caller) -> Self {
        let mut wire = Self::greet(file, server, caller);
        match wire.receive() {
            Greeting::Welcome(member) => assert_eq!(member.server, server),
            Greeting::Refused(reason) => panic!("refused: {reason}"),
        }
        wire
    }

    pub fn send(&mut self, message: &impl Serialize) {
        self.send_bytes(&framed(message));
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).unwrap();
    }

    pub fn next_body(&mut self) -> io::Result<Vec<u8>> {
        let mut prefix = [0; frame::PREFIX];
        self.0.read_exact(&mut prefix)?;
        let mut body = vec![0; u32::from_le_bytes(prefix) as usize];
        self.0.read_exact(&mut body)?;
        Ok(body)
    }

    #[track_caller]
    pub fn receive<M: DeserializeOwned>(&mut self) -> M {
        frame::decode(&self.next_body().unwrap()).unwrap()
    }

    /// The greeting must be a refusal that names `cause`, and the last frame.
    #[track_caller]
    pub fn expect_refusal(mut self, cause: &str) {
        let greeting = self.receive();
        assert!(matches!(&greeting, Greeting::Refused(why) if why.contains(cause)), "{greeting:?}");
        assert_eq!(self.last_body(), None);
    }

    /// The open link must end, with a last frame that names `cause`.
    #[track_caller]
    pub fn expect_dismissal(mut self, cause: &str) {
        let last = self.last_body().expect("a reason");
        let (mark, why): (u8, &str) = frame::decode(&last).unwrap();
        assert!(mark == 0x7f && why.contains(cause), "{why}");
    }

    /// Reads until the other side hangs up.
    #[track_caller]
    pub fn last_body(&mut self) -> Option<Vec<u8>> {
        let mut last = None;
        loop {
            match self.next_body() {
                Ok(body) => last = Some(body),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => panic!("still open"),
                Err(_) => return last,
            }
        }
    }
}

pub fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    bytes
}

pub fn node(id: u64, dial: u64) -> Caller {
    Caller::Node { node: NodeId(id), dial, label: "a test".to_owned() }
}
