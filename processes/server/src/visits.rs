//! Gives the access log one line for each volume that a node uses, or is refused.
//!
//! A node opens a volume without asking anybody, so its first request stands for that.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use onecopy_access_log::{Caller, Deed, Event, record};
use onecopy_net::{LinkId, Links};
use onecopy_os::clock;
use onecopy_wire::map::Volumes;
use onecopy_wire::session::{Action, Request};
use onecopy_wire::{NodeId, Time, VolumeId};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::network::Remote;

/// A node dials every lane. For so long those share one line, and so many lines are known.
const SHARED_FOR: Duration = Duration::from_secs(60);
const MAX_SHARED: usize = 1 << 14;

/// A volume, and the action that was refused on it, if any.
type Visit = (VolumeId, Option<&'static str>);
type Logged = BTreeSet<(Caller, NodeId, Visit)>;

/// The process's latest lines, and when it began to collect them.
static LOGGED: LazyLock<Mutex<(Time, Logged)>> = LazyLock::new(Mutex::default);

/// What one lane's nodes have been logged for.
#[derive(Default)]
pub struct Visits {
    by_link: FxHashMap<LinkId, Visitor>,
    /// The latest use, which spares most requests a search.
    last: Option<(LinkId, VolumeId)>,
}

struct Visitor {
    node: NodeId,
    label: Box<str>,
    visits: FxHashSet<Visit>,
}

impl Visits {
    pub fn welcome(&mut self, link: LinkId, (node, label): (NodeId, &str), links: &Links<Remote>) {
        if self.by_link.len().is_power_of_two() {
            self.by_link.retain(|&it, _| links.tag(it).is_some());
        }
        let label = String::from_iter(label.chars().take(128)).into();
        self.by_link.insert(link, Visitor { node, label, visits: FxHashSet::default() });
    }

    #[inline]
    pub fn note_use(
        &mut self,
        link: LinkId,
        request: &Request<'_>,
        known: (&Links<Remote>, &Volumes),
    ) {
        let mut id = request.addr.volume();
        if let Action::ReadAt(read) = &request.action
            && known.1.snapshots_of(id).binary_search_by_key(&read.snapshot, |it| it.id).is_ok()
        {
            id = read.snapshot;
        }
        if self.last != Some((link, id)) && self.note(link, (id, None), known) {
            self.last = Some((link, id));
        }
    }

    /// Says whether the visit has its line now. A volume that is unknown here is not served either.
    pub fn note(
        &mut self,
        link: LinkId,
        visit @ (id, refused): Visit,
        (links, volumes): (&Links<Remote>, &Volumes),
    ) -> bool {
        let Some(visitor) = self.by_link.get_mut(&link) else { return false };
        if visitor.visits.contains(&visit) {
            return true;
        }
        let Some(name) = volumes.name_of(id) else { return false };
        visitor.visits.insert(visit);
        let caller = Caller::new(links.peer(link), links.remote_address(link));
        if is_first((caller.clone(), visitor.node, visit)) {
            let detail = format!("node {} ({})", visitor.node, visitor.label);
            let deed = Deed::new(refused.unwrap_or("open")).on(&name).with(detail);
            match refused {
                None => record(Event::Open, caller, deed, "done"),
                Some(_) => record(Event::Refusal, caller, deed, "the credential does not allow it"),
            }
        }
        true
    }
}

fn is_first(line: (Caller, NodeId, Visit)) -> bool {
    let ((since, logged), now) = (&mut *LOGGED.lock(), clock::now());
    if now - *since > SHARED_FOR || logged.len() >= MAX_SHARED {
        (*since, *logged) = (now, Logged::new());
    }
    logged.insert(line)
}
