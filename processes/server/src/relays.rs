//! Passes a tool's question on to a database node, which listens on no port itself.
//!
//! A tool has one question under way at most, and gets exactly one answer to it.

use std::time::Duration;

use onecopy_net::{LinkId, Links};
use onecopy_wire::Time;
use onecopy_wire::inspect::Answer;
use onecopy_wire::session::ToNode;

use crate::network::Remote;

/// How long a node may take to answer. Tools wait longer than this.
const PATIENCE: Duration = Duration::from_secs(2);

struct Relay {
    number: u64,
    tool: LinkId,
    node: LinkId,
    deadline: Time,
}

/// The questions that nodes have yet to answer.
#[derive(Default)]
pub struct Relays {
    waiting: Vec<Relay>,
    asked: u64,
}

impl Relays {
    /// `question` is given the number that the answer will carry.
    pub fn ask(
        &mut self,
        tool: LinkId,
        node: LinkId,
        question: impl FnOnce(u64) -> ToNode<'static>,
        now: Time,
        links: &mut Links<Remote>,
    ) {
        self.asked += 1;
        self.waiting.push(Relay { number: self.asked, tool, node, deadline: now + PATIENCE });
        links.send(node, &question(self.asked));
    }

    /// Passes a node's answer back, unless it is late or was never asked for.
    pub fn answer(&mut self, node: LinkId, number: u64, answer: Answer, links: &mut Links<Remote>) {
        let asked = self.waiting.iter().position(|it| it.number == number && it.node == node);
        if let Some(index) = asked {
            links.send(self.waiting.swap_remove(index).tool, &answer);
        }
    }

    /// Gives up on the question of a tool that has asked another, or has gone.
    pub fn withdraw(&mut self, tool: LinkId, links: &mut Links<Remote>) {
        self.give_up(|it| it.tool == tool, "another query came before the node's answer", links);
    }

    pub fn node_left(&mut self, node: LinkId, links: &mut Links<Remote>) {
        self.give_up(|it| it.node == node, "the node disconnected before it answered", links);
    }

    pub fn expire(&mut self, now: Time, links: &mut Links<Remote>) {
        self.give_up(|it| it.deadline <= now, "the node did not answer in time", links);
    }

    fn give_up(&mut self, on: impl Fn(&Relay) -> bool, why: &str, links: &mut Links<Remote>) {
        for relay in self.waiting.extract_if(.., |relay| on(relay)) {
            links.send(relay.tool, &Answer::Unavailable(why.to_owned()));
        }
    }
}
