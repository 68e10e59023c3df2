//! How the front and the lanes talk. Nobody waits for another thread, which may have hung.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};

use arc_swap::ArcSwapOption;
use onecopy_auth::Access;
use onecopy_net::{Released, Waker};
use onecopy_os::clock;
use onecopy_server_rules::LaneReport;
use onecopy_wire::Time;
use onecopy_wire::frame::Caller;
use onecopy_wire::health::Judgement;
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::MapUpdate;
use onecopy_wire::notes::Promise;

use crate::ServerError;
use crate::network::Remote;

/// The most letters that wait for a lane.
const MAX_LETTERS: usize = 4096;

/// What a lane is sent.
pub enum Letter {
    /// A node or a partner, whose hello has yet to be answered.
    Arrival(Box<(Released<Remote>, Caller)>),
    Map(Box<MapUpdate>),
    Question(Box<Question>),
    /// The question with this number needs no answer any more.
    Withdrawal(u64),
    Promise(Arc<Promise>),
    Judgement(Box<Judgement>),
}

/// A lane's part of a tool's query.
pub struct Question {
    pub number: u64,
    pub query: Query,
    /// What the tool is held to, if it has a database node's credential.
    pub access: Option<Access>,
}

/// What the front is sent. Each follows a question or comes once, so they are bounded.
pub enum News {
    Answer(u64, Box<Answer>),
    /// The question with this number has gone on to a node.
    Relayed(u64),
    /// The lane has nothing left to hand over. It runs on for the others' sake.
    Left,
    Ended(Result<(), ServerError>),
}

/// The way to one lane, and what it shows to the others.
pub struct Mailbox {
    letters: SyncSender<Letter>,
    waker: Waker,
    last_tick: AtomicU64,
    /// Its latest, for the other lanes.
    pub report: ArcSwapOption<LaneReport>,
}

impl Mailbox {
    pub fn new(waker: Waker) -> (Self, Receiver<Letter>) {
        let (letters, received) = mpsc::sync_channel(MAX_LETTERS);
        let (last_tick, report) = (AtomicU64::new(clock::now().0), ArcSwapOption::empty());
        (Self { letters, waker, last_tick, report }, received)
    }

    /// Says whether there was room for the letter. Otherwise it is dropped.
    pub fn post(&self, letter: Letter) -> bool {
        self.letters.try_send(letter).inspect(|()| self.wake()).is_ok()
    }

    /// Leaves a letter for the lane's next round, if there is room. That is a tick away at most.
    pub fn leave(&self, letter: Letter) {
        let _ = self.letters.try_send(letter);
    }

    pub fn wake(&self) {
        self.waker.wake();
    }

    pub fn note_tick(&self, now: Time) {
        self.last_tick.store(now.0, Relaxed);
    }

    /// When its lane last showed that it runs.
    pub fn last_tick(&self) -> Time {
        Time(self.last_tick.load(Relaxed))
    }
}

/// One lane's way to the front.
#[derive(Clone)]
pub struct ToFront {
    pub lane: usize,
    pub news: Sender<(usize, News)>,
    pub waker: Waker,
}

impl ToFront {
    pub fn tell(&self, news: News) {
        // Fails only once the process is ending.
        let _ = self.news.send((self.lane, news));
        self.waker.wake();
    }

    pub fn answer(&self, number: u64, answer: Answer) {
        self.tell(News::Answer(number, answer.into()));
    }
}
