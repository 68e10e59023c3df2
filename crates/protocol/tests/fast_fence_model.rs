//! An exhaustive check of the fast fence: one block, two nodes, an old primary that never learns
//! that it was deposed, and its mirror.
//!
//! Time is two events. `SelfLeaseEnds` ends the lease that the primary gave itself before it had a
//! mirror, and `LeasesEnd` is the timed fence. Every other order of events is explored.

use stateright::{Checker, Model, Property};

const NODES: [usize; 2] = [0, 1];
/// How often each node may connect.
const DIALS: [u8; 2] = [2, 1];
/// The most heartbeats and answers in flight.
const IN_FLIGHT: usize = 2;

/// One rule left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    RosterDropsLiveSession,
    RestartKeepsIdentity,
    CachesBeforeTimedFence,
    AnswersUnvouchedNode,
    ForgetsSelfLease,
    HearsOnlyOneNode,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Read {
    #[default]
    None,
    Asked {
        after_commit: bool,
    },
    Answered {
        after_commit: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    has_frame: bool,
    /// Under which the frame, or the grant on its way, is readable.
    self_leased: bool,
    refuses_old_term: bool,
    is_dead: bool,
    read: Read,
    // What the old primary believes of it.
    connected: bool,
    has_session: bool,
    /// The roster revision that listed it.
    listed: Option<u8>,
    dials: u8,
    // What the mirror believes of it.
    on_mirrors_roster: bool,
    witnessed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; 2],
    revision: u8,
    vouched: u8,
    /// The primary has proposed the mirror, and no longer leases itself.
    paired: bool,
    self_lease_over: bool,
    mirror_lease: bool,
    beats: Vec<(u8, [bool; 2])>,
    leases: Vec<u8>,
    taken_over: bool,
    leases_over: bool,
    committed: bool,
    new_copy: bool,
    stale_read: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Event {
    Connect(usize),
    /// The primary sees the connection end. The node may not.
    Break(usize),
    SessionEnds(usize),
    Unlist(usize),
    Ask(usize),
    Answer(usize),
    Receive(usize),
    Hit(usize),
    Adopt(usize),
    Witness(usize),
    Restart(usize),
    Pair,
    Beat,
    GiveLease,
    TakeLease,
    TakeOver,
    SelfLeaseEnds,
    LeasesEnd,
    Commit,
    Cache,
}

impl Node {
    fn drop_everything(&mut self, refuses_old_term: bool) {
        (self.has_frame, self.self_leased, self.read) = (false, false, Read::None);
        self.refuses_old_term = refuses_old_term;
    }
}

impl State {
    fn old_primary_is_leased(&self) -> bool {
        !self.self_lease_over || self.mirror_lease && !self.leases_over
    }

    fn frame_is_readable(&self, node: &Node) -> bool {
        node.has_frame && if node.self_leased { !self.self_lease_over } else { !self.leases_over }
    }
}

struct FastFence(Option<Flaw>);

impl FastFence {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn is_enabled(&self, state: &State, event: Event) -> bool {
        let node = |n: usize| &state.nodes[n];
        match event {
            Event::Connect(n) => !node(n).connected && !node(n).is_dead && node(n).dials < DIALS[n],
            Event::Break(n) => node(n).connected,
            Event::SessionEnds(n) => node(n).has_session,
            Event::Unlist(n) => {
                node(n).listed.is_some()
                    && !node(n).connected
                    && (!node(n).has_session || self.has(Flaw::RosterDropsLiveSession))
            }
            Event::Ask(n) => {
                node(n).read == Read::None && !node(n).refuses_old_term && !node(n).is_dead
            }
            Event::Answer(n) => {
                let is_vouched = !state.paired || node(n).listed <= Some(state.vouched);
                matches!(node(n).read, Read::Asked { .. })
                    && node(n).connected
                    && state.old_primary_is_leased()
                    && (is_vouched || self.has(Flaw::AnswersUnvouchedNode))
            }
            Event::Receive(n) => matches!(node(n).read, Read::Answered { .. }),
            Event::Hit(n) => state.frame_is_readable(node(n)),
            Event::Adopt(n) => state.taken_over && !node(n).is_dead,
            Event::Witness(n) => node(n).refuses_old_term,
            Event::Restart(n) => !node(n).is_dead,
            Event::Pair => !state.paired,
            // A lease asked for before the pairing ends within the primary's own, and adds nothing.
            Event::Beat => {
                state.paired
                    && !state.taken_over
                    && state.beats.len() + state.leases.len() < IN_FLIGHT
            }
            Event::GiveLease => !state.beats.is_empty() && !state.taken_over,
            Event::TakeLease => !state.leases.is_empty(),
            Event::TakeOver | Event::SelfLeaseEnds => state.paired,
            Event::LeasesEnd => state.taken_over && state.self_lease_over,
            Event::Commit => state.taken_over && (state.leases_over || self.heard_all(state)),
            Event::Cache => {
                state.committed && (state.leases_over || self.has(Flaw::CachesBeforeTimedFence))
            }
        }
    }

    fn heard_all(&self, state: &State) -> bool {
        let mut listed = state.nodes.iter().filter(|node| node.on_mirrors_roster);
        let heard = match self.has(Flaw::HearsOnlyOneNode) {
            true => listed.any(|node| node.witnessed),
            false => listed.all(|node| node.witnessed),
        };
        heard && (state.self_lease_over || self.has(Flaw::ForgetsSelfLease))
    }

    fn apply(&self, state: &mut State, event: Event) {
        match event {
            Event::Connect(n) => {
                let node = &mut state.nodes[n];
                (node.connected, node.dials) = (true, node.dials + 1);
                if node.listed.is_none() {
                    state.revision += 1;
                    node.listed = Some(state.revision);
                }
            }
            Event::Break(n) => state.nodes[n].connected = false,
            Event::SessionEnds(n) => {
                // It has expired or the node has left it, so its grants are void.
                let node = &mut state.nodes[n];
                node.has_session = false;
                node.drop_everything(node.refuses_old_term);
            }
            Event::Unlist(n) => state.nodes[n].listed = None,
            Event::Ask(n) => state.nodes[n].read = Read::Asked { after_commit: state.committed },
            Event::Answer(n) => {
                let node = &mut state.nodes[n];
                let Read::Asked { after_commit } = node.read else { unreachable!() };
                node.read = Read::Answered { after_commit };
                (node.has_session, node.self_leased) = (true, !state.mirror_lease);
            }
            Event::Receive(n) => {
                let node = &mut state.nodes[n];
                state.stale_read |= node.read == Read::Answered { after_commit: true };
                (node.read, node.has_frame) = (Read::None, true);
            }
            Event::Hit(_) => state.stale_read |= state.committed,
            Event::Adopt(n) => {
                let node = &mut state.nodes[n];
                node.drop_everything(true);
            }
            Event::Witness(n) => state.nodes[n].witnessed = true,
            Event::Restart(n) => {
                // With a new identity it comes back as the other node, which may join at any time.
                let node = &mut state.nodes[n];
                node.drop_everything(false);
                node.is_dead = !self.has(Flaw::RestartKeepsIdentity);
            }
            Event::Pair => (state.paired, state.vouched) = (true, state.revision),
            Event::Beat => {
                state.beats.push((state.revision, NODES.map(|n| state.nodes[n].listed.is_some())));
                state.beats.dedup();
            }
            Event::GiveLease => {
                let (revision, roster) = state.beats.remove(0);
                NODES.into_iter().for_each(|n| state.nodes[n].on_mirrors_roster = roster[n]);
                state.leases.push(revision);
                state.leases.dedup();
            }
            Event::TakeLease => {
                (state.mirror_lease, state.vouched) = (true, state.leases.remove(0));
            }
            Event::TakeOver => (state.taken_over, state.beats) = (true, Vec::new()),
            Event::SelfLeaseEnds => state.self_lease_over = true,
            Event::LeasesEnd => state.leases_over = true,
            Event::Commit => state.committed = true,
            Event::Cache => state.new_copy = true,
        }
    }
}

impl Model for FastFence {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, events: &mut Vec<Event>) {
        use Event::*;
        let of_node = [Connect, Break, SessionEnds, Unlist, Ask, Answer, Receive, Hit, Adopt];
        let of_nodes = of_node.into_iter().chain([Witness, Restart]).flat_map(|it| NODES.map(it));
        let others =
            [Pair, Beat, GiveLease, TakeLease, TakeOver, SelfLeaseEnds, LeasesEnd, Commit, Cache];
        events.extend(of_nodes.chain(others).filter(|&event| self.is_enabled(state, event)));
    }

    fn next_state(&self, state: &State, event: Event) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, event);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no stale read and no second copy", |_, state: &State| {
            // The old primary may hold the block in RAM for as long as it is leased.
            let has_old_copy = state.old_primary_is_leased()
                || state.nodes.iter().any(|node| state.frame_is_readable(node));
            !(state.stale_read || state.new_copy && has_old_copy)
        })]
    }
}

fn check(flaw: Option<Flaw>) -> impl Checker<FastFence> {
    FastFence(flaw).checker().spawn_bfs().join()
}

#[test]
fn the_fast_fence_is_safe_in_every_order() {
    let checked = check(None);
    checked.assert_properties();
    println!("{} states", checked.unique_state_count());
}

#[test]
fn each_of_its_rules_is_needed() {
    use Flaw::*;
    for flaw in [
        RosterDropsLiveSession,
        RestartKeepsIdentity,
        CachesBeforeTimedFence,
        AnswersUnvouchedNode,
        ForgetsSelfLease,
        HearsOnlyOneNode,
    ] {
        let steps = check(Some(flaw)).discoveries().into_values().next();
        let steps = steps.unwrap_or_else(|| panic!("{flaw:?} goes unnoticed")).into_actions();
        println!("{flaw:?}: {steps:?}");
    }
}
