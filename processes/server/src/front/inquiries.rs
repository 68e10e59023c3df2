//! Takes each query of a tool to the lanes that it concerns, and gives the tool one answer.
//!
//! While lanes work on a query, the tool's next one waits in its socket. But while a node does, the
//! next one replaces it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use onecopy_access_log::{Caller, Deed, Event, record};
use onecopy_auth::{Holder, Right};
use onecopy_net::LinkId;
use onecopy_os::{clock, work};
use onecopy_wire::Time;
use onecopy_wire::inspect::{
    Answer, AsideQuery, CUT_TOGETHER, FRAME_PAGE, PAGE, Query, Scope, ServerStatus, lanes,
};
use onecopy_wire::proof::Attestation;
use onecopy_wire::snapshot::Fold;

use super::Front;
use super::relay::NoTunnel;
use crate::mail::{Letter, Question};
use crate::rights;

/// For a read of a disk that hangs. Tools give up sooner, and this frees their places.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(10);

struct Inquiry {
    tool: LinkId,
    query: Query,
    deadline: Time,
    /// The lanes that have been asked last.
    lanes: Range<usize>,
    answers: BTreeMap<usize, Answer>,
    is_relayed: bool,
}

/// The queries that have yet to be answered, by number.
pub struct Inquiries {
    open: BTreeMap<u64, Inquiry>,
    asked: u64,
    /// Each lane's latest, so that the server's totals do not fall when one hangs.
    statuses: Vec<ServerStatus>,
    /// Each tool's latest line in the access log.
    logged: BTreeMap<LinkId, Deed>,
}

impl Inquiries {
    pub fn new(statuses: Vec<ServerStatus>) -> Self {
        Self { open: BTreeMap::new(), asked: 0, statuses, logged: BTreeMap::new() }
    }
}

impl Front {
    pub(super) fn on_query(&mut self, tool: LinkId, query: Query) {
        self.withdraw_query(tool);
        if let Query::Tunnel(to) = query {
            let members = self.process.map_link.coordinators();
            let address = members.into_iter().find(|it| it.id == to).map(|it| it.address);
            return self.open_tunnel(tool, address.ok_or(NoTunnel::NoCoordinator(to)));
        }
        if let Err(why) = check_size(&query).and_then(|()| self.check_right(tool, &query)) {
            return self.links.send(tool, &Answer::Unavailable(why));
        }
        if let Query::Revoke(serial, signature) = &query {
            let signed = Attestation { serials: [*serial].into(), signature: signature.clone() };
            self.links.credential().note_revoked(&signed.serials);
            self.links.credential().keep_attestation(signed);
            self.links.dismiss_revoked();
            self.relay.dismiss_revoked(self.links.credential());
        }
        let lanes = match query {
            Query::Digests(shard)
            | Query::PastEnd { shard, .. }
            | Query::Stored { shard, .. }
            | Query::Changed { shard, .. }
            | Query::Damaged { shard, .. }
            | Query::Fold(Fold { shard, .. })
            | Query::Checksums(shard, _)
            | Query::Kept(shard, ..)
            | Query::Replaced(shard, _)
            | Query::Aside(
                AsideQuery::Keep(shard, ..)
                | AsideQuery::Restored(shard, ..)
                | AsideQuery::Read(shard, ..)
                | AsideQuery::Free(shard, _),
            ) => {
                let lane = self.process.table.lane_of(shard).0.into();
                lane..lane + 1
            }
            Query::ClearSuspect => 0..1,
            _ if is_for_node(&query) => 0..1,
            _ => 0..self.process.mailboxes.len(),
        };
        self.links.set_deferred(tool, true);
        self.inquiries.asked += 1;
        let (deadline, answers) = (clock::now() + INQUIRY_TIMEOUT, BTreeMap::new());
        let inquiry = Inquiry { tool, query, deadline, lanes, answers, is_relayed: false };
        self.ask_lanes(self.inquiries.asked, inquiry);
    }

    pub(super) fn on_relayed(&mut self, number: u64) {
        if let Some(inquiry) = self.inquiries.open.get_mut(&number) {
            inquiry.is_relayed = true;
            self.links.set_deferred(inquiry.tool, false);
        }
    }

    pub(super) fn on_answer(&mut self, lane: usize, number: u64, answer: Answer) {
        let Some(mut inquiry) = self.inquiries.open.remove(&number) else { return };
        let count = self.process.mailboxes.len();
        if is_for_node(&inquiry.query) && !inquiry.is_relayed && lane + 1 < count {
            return self.ask_lanes(number, Inquiry { lanes: lane + 1..lane + 2, ..inquiry });
        }
        if matches!(&answer, Answer::Unavailable(why) if why == rights::NO_INSPECTOR) {
            let tool = inquiry.tool;
            let caller = Caller::new(self.links.peer(tool), self.links.remote_address(tool));
            record(Event::Refusal, caller, Deed::new("list-blocks"), rights::NO_INSPECTOR);
        }
        if let Answer::Status(status) = &answer {
            self.inquiries.statuses[lane].clone_from(status);
        }
        inquiry.answers.insert(lane, answer);
        if inquiry.answers.len() < inquiry.lanes.len() {
            return drop(self.inquiries.open.insert(number, inquiry));
        }
        let mut answer = lanes::merge(&inquiry.query, inquiry.answers, count);
        if let Answer::Status(status) = &mut answer {
            self.describe_process(status);
        }
        if let (Query::Revoke(serial, _), Answer::Revoked) = (&inquiry.query, &answer)
            && !self.process.map_ancestry.has_kept(*serial)
        {
            answer = Answer::Unavailable("the revocation is not on its disk yet".into());
        }
        self.reply(inquiry.tool, &answer);
    }

    /// Gives up on the query of a tool that has asked another, or has gone.
    pub(super) fn withdraw_query(&mut self, tool: LinkId) {
        self.give_up(|it| it.tool == tool, "another query came before the node's answer");
    }

    pub(super) fn review_queries(&mut self, now: Time) {
        self.give_up(|it| it.deadline <= now, "the server did not finish it in time");
        let mut hung = Vec::new();
        for (&number, inquiry) in &self.inquiries.open {
            let awaited = inquiry.lanes.clone().filter(|it| !inquiry.answers.contains_key(it));
            hung.extend(awaited.filter(|&it| self.lanes.is_hung(it)).map(|lane| (lane, number)));
        }
        hung.into_iter().for_each(|(lane, number)| self.answer_for_hung(lane, number));
    }

    /// Holds a query to the tool's credential, and logs it unless it is a mere question.
    fn check_right(&mut self, tool: LinkId, query: &Query) -> Result<(), String> {
        let (needed, deed) = rights::demand(query);
        let pass = self.links.peer(tool).ok_or("the connection has ended")?;
        let allowed = match &pass.holder {
            // The lane knows the volume's name.
            Holder::Node(..) if rights::is_listing(query) => Ok(()),
            Holder::Node(..) => Err(rights::NO_INSPECTOR.into()),
            // Only this very server is let in, for its metrics.
            Holder::Server(_) if needed == Right::Watch => Ok(()),
            holder => {
                let what = deed.as_ref().map_or("asking about blocks", Deed::action);
                holder.check_right(needed, what).map_err(|it| it.to_string())
            }
        };
        let caller = || Caller::new(Some(pass), self.links.remote_address(tool));
        match (&allowed, deed) {
            (Err(why), deed) => {
                record(Event::Refusal, caller(), deed.unwrap_or(Deed::new("inspect")), why);
            }
            // The steps and the pages of one command share a line.
            (Ok(()), Some(deed)) if self.inquiries.logged.get(&tool) != Some(&deed) => {
                record(Event::Command, caller(), deed.clone(), "begun");
                self.inquiries.logged.retain(|&it, _| self.links.tag(it).is_some());
                self.inquiries.logged.insert(tool, deed);
            }
            (Ok(()), _) => {}
        }
        allowed
    }

    fn ask_lanes(&mut self, number: u64, inquiry: Inquiry) {
        let is_asked = |lane| {
            let query = lanes::part_of(&inquiry.query, lane);
            let access = rights::limits(&self.links, inquiry.tool).cloned();
            let letter = Letter::Question(Question { number, query, access }.into());
            !self.lanes.is_hung(lane) && self.process.mailboxes[lane].post(letter)
        };
        let hung = Vec::from_iter(inquiry.lanes.clone().filter(|&lane| !is_asked(lane)));
        self.inquiries.open.insert(number, inquiry);
        hung.into_iter().for_each(|lane| self.answer_for_hung(lane, number));
    }

    fn answer_for_hung(&mut self, lane: usize, number: u64) {
        let answer = match self.inquiries.open.get(&number).map(|it| &it.query) {
            Some(Query::Status) => {
                Answer::Status(self.inquiries.statuses[lane].of_hung_lane().into())
            }
            _ => Answer::Unavailable(format!("its lane {lane} has hung; restart the server")),
        };
        self.on_answer(lane, number, answer);
    }

    fn give_up(&mut self, on: impl Fn(&Inquiry) -> bool, why: &str) {
        let ended = Vec::from_iter(self.inquiries.open.extract_if(.., |_, it| on(it)));
        for (number, inquiry) in ended {
            if is_for_node(&inquiry.query) {
                self.process.mailboxes[inquiry.lanes.start].post(Letter::Withdrawal(number));
            }
            self.reply(inquiry.tool, &Answer::Unavailable(why.into()));
        }
    }

    fn reply(&mut self, tool: LinkId, answer: &Answer) {
        self.links.send(tool, answer);
        self.links.set_deferred(tool, false);
    }

    fn describe_process(&self, status: &mut ServerStatus) {
        let process = &self.process;
        status.pid = std::process::id();
        status.files_gone = process.map_ancestry.directories.gone().map(ToString::to_string);
        status.refused_map = process.map_link.refusal().map(|it| it.to_string());
        status.refused_copy = process.own_run.last_copy().map(|(at, ago)| (at, ago.as_secs()));
        status.revoked.0 = self.links.credential().attested_beyond(0).unwrap_or_default().1;
        status.cpu_micros = clock::cpu_used().as_micros() as u64;
        status.work_micros = work::total().as_micros() as u64;
    }
}

fn check_size(query: &Query) -> Result<(), String> {
    let too_many = |most| Err(format!("a query may name {most} blocks at most"));
    match query {
        Query::Ram(Scope::Blocks(blocks))
        | Query::Frames(_, Scope::Blocks(blocks))
        | Query::Directory(Scope::Blocks(blocks))
            if blocks.len() > FRAME_PAGE =>
        {
            too_many(FRAME_PAGE)
        }
        Query::Versions(blocks) if blocks.len() > PAGE => too_many(PAGE),
        Query::Cut(snapshots, _) if snapshots.len() > CUT_TOGETHER => {
            Err(format!("{CUT_TOGETHER} snapshots at most can share a moment"))
        }
        _ => Ok(()),
    }
}

/// Such a query goes from lane to lane, until one has a connection to the node.
fn is_for_node(query: &Query) -> bool {
    matches!(query, Query::Frames(..) | Query::LastHeard { by: Some(_), .. })
}
