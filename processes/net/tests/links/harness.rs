//! An event loop over links, which a test turns by hand.

use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_auth::{Authority, Credential, Encryption, Holder, Stream};
use onecopy_net::{Inbox, LinkEvent, LinkId, Links, NetError, Poller};
use onecopy_os::clock;
use onecopy_wire::frame::{self, Caller, Greeting, Hello, PartnerHello, framed};
use onecopy_wire::version::Build;
use onecopy_wire::{ClusterId, Incarnation, Member, NodeId, ServerId};

const CLUSTER: ClusterId = ClusterId(7);
pub const SERVER: Member = Member { server: ServerId(1), incarnation: Incarnation(2) };
pub const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub enum Event {
    Hello,
    Open,
    Frame(Vec<u8>),
    Closed(NetError),
}

/// A loop that lets every caller in and records what it sees. Its messages are `Some(bytes)`.
pub struct Loop {
    pub poller: Poller,
    pub links: Links<()>,
    pub inbox: Inbox,
    pub listener: TcpListener,
    pub credential: Credential,
    pub admin: Credential,
    pub seen: Vec<(LinkId, Event)>,
    /// What it answers to each frame.
    pub answer: Option<Vec<u8>>,
    /// It leaves hellos for the test to answer.
    pub holds_hellos: bool,
}

impl Loop {
    pub fn new() -> Self {
        Self::with(Encryption::Remote)
    }

    pub fn with(encryption: Encryption) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(&dir.path().join("keys"), CLUSTER).unwrap();
        let [credential, admin] =
            [Holder::Server(SERVER.server), Holder::first_admin()].map(|holder| {
                Credential::load(&authority.issue(holder, None).unwrap().0, CLUSTER, encryption)
                    .unwrap()
            });
        let poller = Poller::new(Duration::ZERO).unwrap();
        let links = Links::new(&poller, credential.clone());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        Self {
            poller,
            links,
            inbox: Inbox::default(),
            listener,
            credential,
            admin,
            seen: Vec::new(),
            answer: None,
            holds_hellos: false,
        }
    }

    /// A loop of the same cluster, with its administrator's credential.
    pub fn other_end(&self) -> Self {
        let other = Self::new();
        let (credential, admin) = (self.admin.clone(), self.admin.clone());
        Self { links: Links::new(&other.poller, admin.clone()), credential, admin, ..other }
    }

    pub fn round(&mut self) {
        let soon = clock::now() + Duration::from_millis(1);
        self.links.begin_round(self.poller.wait(self.links.deadline().min(soon)).unwrap());
        while let Some((link, (), event)) = self.links.next_event(&mut self.inbox) {
            let event = match event {
                LinkEvent::Connected(_) => Event::Open,
                LinkEvent::Hello(_) if self.holds_hellos => Event::Hello,
                LinkEvent::Hello(_) => {
                    self.links.welcome(link, SERVER, ());
                    Event::Open
                }
                LinkEvent::Frame(body) => {
                    if self.answer.is_some() {
                        self.links.send(link, &self.answer);
                    }
                    Event::Frame(frame::decode::<Option<_>>(body).unwrap().unwrap())
                }
                LinkEvent::Closed(error) => Event::Closed(error),
            };
            self.seen.push((link, event));
        }
        self.links.flush(clock::now());
    }

    pub fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = clock::now() + PATIENCE;
        while !done(self) {
            assert!(clock::now() < deadline, "gave up after {} events", self.seen.len());
            self.round();
        }
    }

    pub fn next(&mut self) -> (LinkId, Event) {
        self.run_until(|this| !this.seen.is_empty());
        self.seen.remove(0)
    }

    pub fn next_error(&mut self) -> NetError {
        match self.next() {
            (_, Event::Closed(error)) => error,
            other => panic!("expected an end, saw {other:?}"),
        }
    }

    pub fn accept(&mut self) -> LinkId {
        self.links.accept(self.listener.accept().unwrap().0, ())
    }

    /// A plain socket whose hello has been answered, and its link.
    pub fn caller(&mut self) -> (TcpStream, LinkId) {
        let socket = TcpStream::connect(self.listener.local_addr().unwrap()).unwrap();
        let (admin, deadline) = (self.admin.clone(), Instant::now() + PATIENCE);
        let greeted = thread::spawn(move || {
            let stream = Stream::dial(socket, &admin, Holder::Server(SERVER.server), deadline)?;
            let caller = Caller::Node {
                node: NodeId(1),
                dial: 1,
                label: String::new(),
                route: Default::default(),
            };
            stream.send(&framed(&Hello {
                build: Build::THIS,
                cluster: CLUSTER,
                epoch: None,
                caller,
            }))?;
            let mut greeting = Vec::new();
            while greeting != framed(&Greeting::Welcome(SERVER, Build::THIS)) {
                stream.receive(&mut greeting, deadline)?;
            }
            stream.socket().try_clone()
        });
        let link = self.accept();
        assert!(matches!(self.next(), (_, Event::Open)));
        (greeted.join().unwrap().unwrap(), link)
    }

    /// Dials its own listener by `host`, and gives the dialled and the accepted link.
    pub fn dial_self(&mut self, host: &str, server: ServerId) -> [LinkId; 2] {
        let address = format!("{host}:{}", self.listener.local_addr().unwrap().port());
        let dialled =
            self.links.dial(&address, server, Caller::Server(PartnerHello::of(SERVER)), ());
        self.run_until(|this| this.links.remote_address(dialled).is_some());
        [dialled, self.accept()]
    }

    pub fn open_pair(&mut self) -> [LinkId; 2] {
        let pair = self.dial_self("localhost", SERVER.server);
        assert!(matches!([self.next().1, self.next().1], [Event::Open, Event::Open]));
        pair
    }

    pub fn frames(&self) -> Vec<&[u8]> {
        let frames = self.seen.iter().map(|(_, event)| match event {
            Event::Frame(bytes) => &bytes[..],
            other => panic!("expected a frame, saw {other:?}"),
        });
        frames.collect()
    }
}
