//! Whether a server that the tool cannot reach is stopped, or only cut off from the tool.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, Control, ControlError, ServerEntry};
use onecopy_net::NetError;
use onecopy_protocol::timing::LOST_AFTER;
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::{NodeId, ServerId};

use crate::census::dial;
use crate::status::ANSWER_TIMEOUT;
use crate::{name_some, parallel};

/// Time for a node to try an idle connection, after it was first asked.
const PAUSE: Duration = Duration::from_secs(1);

/// Those who have heard from a server lately.
#[derive(Debug, Default)]
struct Hearers {
    coordinators: Vec<u32>,
    partners: Vec<ServerId>,
    nodes: BTreeSet<NodeId>,
    /// Whether most coordinators answered.
    has_majority: bool,
}

/// Names the coordinators, partners and nodes that go on hearing from `server`, if any do. It waits
/// a few seconds, so that the last words of one that has just stopped do not count. One silent round
/// is not enough, as a hearer may only have been slow to answer. Nor does a round count as silent
/// unless most coordinators answer it.
pub fn who_hears(file: &ClusterFile, server: ServerId) -> Result<Option<String>, ControlError> {
    let (control, began) = (Control::new(file), Instant::now());
    let mut was_silent = Hearers::ask(file, &control, server).is_silent();
    loop {
        thread::sleep(PAUSE);
        let is_last = began.elapsed() > LOST_AFTER + PAUSE;
        let hearers = Hearers::ask(file, &control, server);
        let is_certain = if hearers.is_silent() { was_silent } else { is_last };
        if is_certain {
            let unasked = || ControlError::Unavailable(format!("about server {server}"));
            let names = hearers.names();
            return (names.is_some() || hearers.has_majority).then_some(names).ok_or_else(unasked);
        }
        was_silent = hearers.is_silent();
    }
}

/// Why `server` turns the tool away, as one of another release does. Only a process that has shown
/// its credential gets that far.
pub fn refusal_by(file: &ClusterFile, server: &ServerEntry) -> Option<String> {
    match dial(file, server, ANSWER_TIMEOUT) {
        Err(NetError::Refused(reason)) => Some(reason),
        _ => None,
    }
}

impl Hearers {
    fn ask(file: &ClusterFile, control: &Control, server: ServerId) -> Self {
        let answers = control.last_heard(server);
        let mut all = Self { has_majority: answers.is_some(), ..Self::default() };
        let heard = answers.into_iter().flatten().filter(|&(_, ago)| ago < LOST_AFTER);
        all.coordinators.extend(heard.map(|(id, _)| id));
        let others = Vec::from_iter(file.servers.iter().filter(|it| it.id != server));
        let answers = parallel::map(&others, |other| {
            let nodes = match ask(file, other, &Query::Status) {
                Some(Answer::Status(status)) => status.nodes,
                _ => return (false, Vec::new()),
            };
            (is_lately(ask(file, other, &Query::LastHeard { server, by: None })), nodes)
        });
        let mut routes = BTreeMap::<_, Vec<_>>::new();
        for (other, (hears, nodes)) in others.into_iter().zip(answers) {
            all.partners.extend(hears.then_some(other.id));
            for node in nodes.iter().filter(|it| it.connected) {
                routes.entry(node.node).or_default().push(other);
            }
        }
        let nodes = parallel::map(&Vec::from_iter(routes), |(node, routes)| {
            let query = Query::LastHeard { server, by: Some(*node) };
            is_lately(routes.iter().find_map(|route| ask(file, route, &query))).then_some(*node)
        });
        all.nodes.extend(nodes.into_iter().flatten());
        all
    }

    fn is_silent(&self) -> bool {
        self.has_majority && self.names().is_none()
    }

    fn names(&self) -> Option<String> {
        let kinds = [
            name_some("coordinator", &self.coordinators),
            name_some("server", &self.partners),
            name_some("node", &self.nodes),
        ];
        kinds.into_iter().flatten().reduce(|names, more| format!("{names} and {more}"))
    }
}

fn ask(file: &ClusterFile, server: &ServerEntry, query: &Query) -> Option<Answer> {
    let answer = dial(file, server, ANSWER_TIMEOUT).ok()?.ask(query).ok();
    answer.filter(|answer| !matches!(answer, Answer::Unavailable(_)))
}

fn is_lately(answer: Option<Answer>) -> bool {
    matches!(answer, Some(Answer::LastHeard(Some(ago))) if ago < LOST_AFTER)
}
