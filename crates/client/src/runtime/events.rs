//! A lane's turn: what its sockets have brought, and the passing of time.

use std::{io, mem};

use onecopy_net::{LinkEvent, LinkId, NetError, Turns};
use onecopy_node_rules::{Node, NodeNet};
use onecopy_os::clock;
use onecopy_protocol::timing::TICK;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::{Reply, ToNode};

use super::world::World;
use super::{AnyFrames, Asker, Chore, Question, Runtime};

impl Runtime {
    /// Handles what has arrived, lets time pass, and sends what that led to.
    pub fn turn(&mut self) {
        self.world.links.begin_round(&self.ready);
        self.ready.clear();
        loop {
            // A link's turn reads all its bytes first, so one reading of the clock serves them all.
            let World { links, now, .. } = &mut self.world;
            let next = links
                .next_event_previewed(&mut self.inbox, &mut Turns::All, |_, _| *now = clock::now());
            let Some((link, server, event)) = next else { break };
            if !self.world.closed {
                on_event(&mut self.node, &mut self.world, (link, server), event);
                // Before the next message, which may extend a lease.
                self.show_volumes();
            } else if matches!(event, LinkEvent::Closed(_)) && !self.world.probes.note_end(link) {
                self.world.disconnect(server);
            }
        }
        self.drive(Node::expire);
        if self.world.now >= self.next_tick {
            self.tick();
        }
        self.flush();
    }

    fn tick(&mut self) {
        let (now, started) = (self.world.now, self.world.common.started);
        let late = (now - started).as_nanos() % TICK.as_nanos();
        self.next_tick = now + (TICK - std::time::Duration::from_nanos(late as u64));
        if !self.world.closed {
            for server in mem::take(&mut self.world.undialled) {
                self.node.on_disconnected(&mut self.world.io(), server);
            }
            self.node.tick(&mut self.world.io());
            let (lane, is_connected) = (self.index(), self.world.is_connected());
            if self.world.common.refusals.lock().is_shut_out(now, lane, is_connected) {
                self.node.fail_all(&mut self.world.io());
                self.world.common.add_chore(Chore::FailWaiting);
            }
        }
        self.world.links.check_credentials(now);
        let World { common, file, served_by, believes_servers, .. } = &mut self.world;
        let server = served_by.take();
        *believes_servers = common
            .vouching
            .review(now, server.and_then(|(it, hop)| Some((it, file.server(hop).ok()?))));
        if !*believes_servers {
            // It ends every lease, which a revoked server may have made long.
            self.drive(Node::on_clock_jump);
        }
    }
}

fn on_event(
    node: &mut Node<AnyFrames>,
    world: &mut World,
    (link, server): (LinkId, ServerLane),
    event: LinkEvent<'_>,
) {
    let error = match event {
        LinkEvent::Frame(body) => match world.links.version(link).decode(body) {
            Ok(message) if !is_believed(world, (link, server), &message) => {
                io::Error::other("the coordinators do not vouch for it").into()
            }
            Ok(message) => {
                note_message(world, Asker { lane: node.lane().0.into(), link }, &message);
                return node.on_message(&mut world.io(), server, message);
            }
            Err(error) => NetError::from(error),
        },
        LinkEvent::Connected(_) if let Some(way) = world.probes.note_answer(link) => {
            return node.on_probed(&mut world.io(), server, way);
        }
        LinkEvent::Closed(_) if world.probes.note_end(link) => return,
        LinkEvent::Connected(_) => {
            world.common.refusals.lock().note_connected(server.server);
            return node.on_connected(&mut world.io(), server);
        }
        LinkEvent::Closed(error @ NetError::Copy) => {
            world.note_lost(server, &error);
            let rank = node.on_refused_as_copy(&mut world.io(), server);
            return world.common.add_chore(Chore::CheckOriginal(rank));
        }
        LinkEvent::Closed(NetError::OtherLanes(table)) => {
            world.disconnect(server);
            world.common.add_chore(Chore::TellLanes(server.server, table.clone()));
            return node.on_lanes(&mut world.io(), server, table);
        }
        LinkEvent::Closed(error) => error,
        LinkEvent::Hello(_) => unreachable!("a node accepts no connection"),
    };
    world.note_lost(server, &error);
    node.on_disconnected(&mut world.io(), server);
}

/// Notes a message that a true server sends only under the coordinators' lease.
fn is_believed(
    world: &mut World,
    (link, from): (LinkId, ServerLane),
    message: &ToNode<'_>,
) -> bool {
    let serves = match message {
        ToNode::Reply { reply, .. } => !matches!(
            reply,
            Reply::NotPrimary(_) | Reply::Busy | Reply::Failed(_) | Reply::Again | Reply::Skipped
        ),
        ToNode::Renewed { leases, .. } => !leases.is_empty(),
        ToNode::Attended(answer) => answer.is_renewed,
        _ => false,
    };
    if serves {
        world.note_service(link, from);
    }
    !serves || world.believes_servers
}

fn note_message(world: &mut World, asker: Asker, message: &ToNode<'_>) {
    let question = match *message {
        ToNode::Recall { .. } => return world.counters.recalls += 1,
        ToNode::Inspect(id, ref scope) => Question::Inspect(id, scope.clone()),
        ToNode::LastHeard(id, server) => Question::LastHeard(id, server),
        _ => return,
    };
    world.common.add_chore(Chore::Answer(asker, question));
}
