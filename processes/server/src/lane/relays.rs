//! Follows a tool's question to a database node, which listens on no port itself.
//!
//! The front gets exactly one answer to it, unless it withdraws the question.

use std::time::Duration;

use onecopy_net::LinkId;
use onecopy_wire::Time;
use onecopy_wire::inspect::Answer;

use crate::mail::{News, ToFront};

/// How long a node may take to answer. Tools wait longer than this.
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);

struct Relay {
    number: u64,
    node: LinkId,
    deadline: Time,
}

/// The questions that nodes have yet to answer.
pub struct Relays {
    waiting: Vec<Relay>,
    to_front: ToFront,
}

impl Relays {
    pub fn new(to_front: ToFront) -> Self {
        Self { waiting: Vec::new(), to_front }
    }

    /// A node has been asked, and its answer will carry `number`.
    pub fn begin(&mut self, number: u64, node: LinkId, now: Time) {
        self.waiting.push(Relay { number, node, deadline: now + RELAY_TIMEOUT });
        self.to_front.tell(News::Relayed(number));
    }

    /// Passes a node's answer back, unless it is late or was never asked for.
    pub fn answer(&mut self, node: LinkId, number: u64, answer: Answer) {
        if self.waiting.iter().any(|it| it.number == number && it.node == node) {
            self.withdraw(number);
            self.to_front.answer(number, answer);
        }
    }

    pub fn withdraw(&mut self, number: u64) {
        self.waiting.retain(|it| it.number != number);
    }

    pub fn node_left(&mut self, node: LinkId) {
        self.give_up(|it| it.node == node, "the node disconnected before it answered");
    }

    pub fn expire(&mut self, now: Time) {
        self.give_up(|it| it.deadline <= now, "the node did not answer in time");
    }

    fn give_up(&mut self, on: impl Fn(&Relay) -> bool, why: &str) {
        for relay in self.waiting.extract_if(.., |relay| on(relay)) {
            self.to_front.answer(relay.number, Answer::Unavailable(why.to_owned()));
        }
    }
}
