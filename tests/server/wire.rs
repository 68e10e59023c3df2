//! A connection that speaks the wire format, rightly or wrongly.

use std::io;
use std::net::TcpStream;
use std::time::Instant;

use onecopy_auth::{Credential, Holder, Stream};
use onecopy_cluster::{ClusterFile, Role};
use onecopy_wire::frame::{self, Caller, Greeting, Hello, PartnerHello};
use onecopy_wire::lanes::LaneTable;
use onecopy_wire::version::{Build, ClusterVersion};
use onecopy_wire::{LaneId, NodeId, ServerId, ShardId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::common::PATIENCE;

pub struct Wire {
    pub stream: Stream,
    received: Vec<u8>,
}

impl Wire {
    pub fn new(stream: Stream) -> Self {
        Self { stream, received: Vec::new() }
    }

    /// Connects, and says nothing yet.
    pub fn knock(file: &ClusterFile, server: ServerId) -> TcpStream {
        let socket = TcpStream::connect(&file.server(server).unwrap().address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket
    }

    /// Connects and shows a credential, but says no hello yet.
    pub fn dial(file: &ClusterFile, server: ServerId, credential: &Credential) -> Self {
        let (socket, deadline) = (Self::knock(file, server), Instant::now() + PATIENCE);
        Self::new(Stream::dial(socket, credential, Holder::Server(server), deadline).unwrap())
    }

    /// Connects with a credential that fits `caller`, and says hello to the server's first lane.
    pub fn greet(file: &ClusterFile, server: ServerId, caller: Caller) -> Self {
        Self::greet_lane(file, server, caller, |_| LaneId(0))
    }

    fn greet_lane(
        file: &ClusterFile,
        server: ServerId,
        mut caller: Caller,
        lane: impl Fn(&LaneTable) -> LaneId,
    ) -> Self {
        if let Caller::Node { route, .. } | Caller::Server(PartnerHello { route, .. }) = &mut caller
        {
            let table = Self::lanes_of(file, server);
            *route = table.route_to(lane(&table));
        }
        Self::say_hello(file, server, caller)
    }

    /// A server tells its table to whoever asks for a lane that it lacks.
    pub fn lanes_of(file: &ClusterFile, server: ServerId) -> LaneTable {
        let mut lost = node(0, 0);
        if let Caller::Node { route, .. } = &mut lost {
            route.lane = LaneId(u8::MAX);
        }
        match Self::say_hello(file, server, lost).receive() {
            Greeting::Lanes(table) => table,
            other => panic!("{other:?}"),
        }
    }

    fn say_hello(file: &ClusterFile, server: ServerId, caller: Caller) -> Self {
        let credential = match &caller {
            Caller::Server(it) => file.credential_of(Role::Server(it.member.server)),
            _ => file.client_credential(),
        };
        let mut wire = Self::dial(file, server, &credential.unwrap());
        wire.send(&Hello { build: Build::THIS, cluster: file.id, epoch: None, caller });
        wire
    }

    /// Connects, and is let in.
    #[track_caller]
    pub fn open(file: &ClusterFile, server: ServerId, caller: Caller) -> Self {
        Self::greet(file, server, caller).expect_welcome(server)
    }

    /// Connects, and is let in by the lane that has `shard`.
    #[track_caller]
    pub fn open_for(file: &ClusterFile, server: ServerId, shard: ShardId, caller: Caller) -> Self {
        Self::greet_lane(file, server, caller, |it| it.lane_of(shard)).expect_welcome(server)
    }

    /// Connects to each of a server's lanes, and is let in.
    #[track_caller]
    pub fn open_all(file: &ClusterFile, server: ServerId, caller: &Caller) -> Vec<Self> {
        let greet = |lane| Self::greet_lane(file, server, caller.clone(), |_| lane);
        Self::lanes_of(file, server)
            .lanes()
            .map(|lane| greet(lane).expect_welcome(server))
            .collect()
    }

    #[track_caller]
    fn expect_welcome(mut self, server: ServerId) -> Self {
        match self.receive() {
            Greeting::Welcome(member, _) => assert_eq!(member.server, server),
            refusal => panic!("{refusal:?}"),
        }
        self
    }

    pub fn send(&mut self, message: &impl Serialize) {
        self.send_bytes(&framed(message));
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.stream.send(bytes).unwrap();
    }

    pub fn next_body(&mut self) -> io::Result<Vec<u8>> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            if let Some(body) = frame::body(&self.received, frame::MAX_FRAME).unwrap() {
                let body = body.to_vec();
                self.received.drain(..frame::PREFIX + body.len());
                return Ok(body);
            }
            self.stream.receive(&mut self.received, deadline)?;
        }
    }

    #[track_caller]
    pub fn receive<M: DeserializeOwned>(&mut self) -> M {
        ClusterVersion::NEWEST.decode(&self.next_body().unwrap()).unwrap()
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
                Err(error) if error.kind() == io::ErrorKind::TimedOut => panic!("still open"),
                Err(_) => return last,
            }
        }
    }
}

pub fn node(id: u64, dial: u64) -> Caller {
    Caller::Node { node: NodeId(id), dial, label: "a test".to_owned(), route: Default::default() }
}

/// In the version that these connections offer.
pub fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    ClusterVersion::NEWEST.encode(message, &mut bytes);
    bytes
}
