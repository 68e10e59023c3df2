//! A lane's part of what tools ask.

use onecopy_net::LinkId;
use onecopy_os::clock;
use onecopy_protocol::slices::Slices;
use onecopy_wire::inspect::{Answer, Query, ServerStatus};
use onecopy_wire::session::ToNode;
use onecopy_wire::version::{Build, Party, Since};

use super::Lane;
use crate::connection_limits::MAX_TOOLS;
use crate::mail::Question;
use crate::rights;

impl Lane {
    pub(super) fn on_question(&mut self, Question { number, query, access }: Question) {
        let machine = &mut self.machine;
        if access.is_some_and(|access| !rights::may_ask(&access, &machine.server, &query)) {
            return self.to_front.answer(number, Answer::Unavailable(rights::NO_INSPECTOR.into()));
        }
        let link_of = |node| machine.server.connection_of(node).map(|conn| LinkId(conn.0));
        let (node, question) = match query {
            Query::Frames(node, ref scope) if let Some(node) = link_of(node) => {
                (node, ToNode::Inspect(number, scope.clone()))
            }
            Query::LastHeard { server, by } if let Some(node) = by.and_then(link_of) => {
                (node, ToNode::LastHeard(number, server))
            }
            Query::Kept(shard, addr, wanted) => {
                return match machine.apply(|server, io| server.kept_block(io, shard, addr, wanted))
                {
                    Some((addr, wanted)) => machine.store.read_kept(shard, addr, wanted, number),
                    None => self.to_front.answer(number, Answer::Kept(None)),
                };
            }
            Query::Replaced(shard, addr) => {
                let versions = machine.store.replaced_versions(shard, addr).into_iter().map(Some);
                return self.to_front.answer(number, Answer::Versions(versions.collect()));
            }
            Query::Aside(query) => {
                let answer = machine.store.answer_aside(query, number);
                return answer.into_iter().for_each(|it| self.to_front.answer(number, it));
            }
            _ if Slices::suit(&query) => return self.begin_page(number, query),
            Query::Revoke(..) => {
                machine.net.links.dismiss_revoked();
                return self.to_front.answer(number, Answer::Revoked);
            }
            Query::ClearSuspect => {
                let was_suspect = machine.store.clear_suspect();
                return self.to_front.answer(number, Answer::Cleared { was_suspect });
            }
            Query::Status => {
                let status = self.status();
                return self.to_front.answer(number, Answer::Status(status.into()));
            }
            _ => {
                let mut answer = machine.apply(|server, io| server.on_query(io, &query));
                if let (Query::Fold(fold), Answer::Folded(_, Since(Some(proof)))) =
                    (&query, &mut answer)
                {
                    let credential = machine.net.links.credential();
                    proof.signature = credential.prove(&proof.statement(fold.snapshot));
                }
                return self.to_front.answer(number, answer);
            }
        };
        machine.net.links.send(node, &question);
        self.relays.begin(number, node, clock::now());
    }

    fn begin_page(&mut self, number: u64, query: Query) {
        // Each tool has one question open, so only those of tools that have gone can pile up.
        while self.upkeep.pages.len() >= MAX_TOOLS {
            self.continue_page();
        }
        self.upkeep.pages.push_back((number, Slices::of(query)));
        self.upkeep.due = self.upkeep.due.min(clock::now());
    }

    /// Answers a slice of the oldest page, and says whether there is one.
    pub(super) fn continue_page(&mut self) -> bool {
        let Some((number, slices)) = self.upkeep.pages.front_mut() else { return false };
        let page = slices.step(|query| match query {
            Query::Checksums(shard, from) => {
                Answer::Checksums(self.machine.store.checksums(shard, from))
            }
            _ => self.machine.apply(|server, io| server.inspect(io, &query)),
        });
        if let Some(page) = page {
            self.to_front.answer(*number, page);
            self.upkeep.pages.pop_front();
        }
        true
    }

    pub fn status(&mut self) -> ServerStatus {
        let mut status = self.machine.apply(|server, io| server.status(io));
        status.device = self.machine.store.device_kind().to_owned();
        status.counters.disk_reads = self.machine.store.disk_reads();
        status.counters.bookkeeping_repairs = self.machine.store.bookkeeping_repairs();
        status.set_aside.0 = self.machine.store.volumes_aside().collect();
        status.builds = self.machine.net.links.older_callers();
        status.builds.insert((Party::Server(status.member.server), Build::THIS));
        status
    }
}
