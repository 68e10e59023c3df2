//! Which shards move when servers join, drain and stay away.

mod space;

use std::collections::BTreeSet;

use onecopy_map_rules::{
    Action, MapState, NewServer, Order, Outcome, Refusal, Source, Succession, initial_map,
};
use onecopy_wire::map::{Change, ClusterMap, Proposal, ServerInfo, ShardEntry, Standing};
use onecopy_wire::space::Space;
use onecopy_wire::{Incarnation, Member, ServerId, ShardId, Version};

/// A formed cluster whose servers do at once whatever the map asks.
#[derive(Default)]
struct Cluster {
    state: MapState,
    domains: u32,
    /// How many shards have been copied.
    copies: usize,
    /// The servers that have left each shard.
    left: BTreeSet<(ShardId, ServerId)>,
    /// Those of the first servers, which have reported. With none, space plays no part.
    disks: Vec<Space>,
    shard_blocks: u64,
    /// The first of each says that it cannot link with the second.
    unreached: Vec<(u32, u32)>,
}

impl Cluster {
    /// With at least so many `shards`.
    fn unformed(servers: u32, domains: u32, shards: usize) -> ClusterMap {
        let placed = Vec::from_iter((0..servers).map(|id| (ServerId(id), id % domains)));
        let mut map = initial_map(&placed).unwrap();
        for NewServer { id, address, domain } in (0..servers).map(|id| new_server(id, domains)) {
            map.servers.by_id.insert(id, ServerInfo { address, domain, ..ServerInfo::default() });
        }
        let homes = Vec::from_iter(map.shards.iter().map(|it| it.home));
        for at in homes.len()..shards {
            map.shards.push(ShardEntry::unformed(ShardId(at as u32), homes[at % homes.len()]));
        }
        map
    }

    fn new(servers: u32, domains: u32) -> Self {
        Self::with_shards(servers, domains, 0)
    }

    fn with_shards(servers: u32, domains: u32, shards: usize) -> Self {
        let map = Self::unformed(servers, domains, shards);
        let mut cluster = Self { state: MapState::new(map), domains, ..Self::default() };
        cluster.settle();
        cluster
    }

    fn shards(&self) -> &[ShardEntry] {
        &self.state.map().shards
    }

    fn order(&mut self, add: Option<NewServer>, drain: &[u32]) -> Result<(), Refusal> {
        let action = Action::Servers { add, drain: drain.iter().copied().map(ServerId).collect() };
        let basis = self.state.basis(&action);
        self.decide(&[], &[Order { id: basis, basis, action }]).remove(0).map(drop)
    }

    /// With neither, it only plans.
    fn decide(
        &mut self,
        proposals: &[Proposal],
        orders: &[Order],
    ) -> Vec<Result<Outcome, Refusal>> {
        let survey = self.survey(proposals.is_empty() && orders.is_empty());
        let (edits, outcomes) = self.state.decide(proposals, orders, survey, 0);
        edits.into_iter().for_each(|edit| self.state.edit(edit));
        outcomes
    }

    fn add(&mut self, id: u32, replaces: &[u32]) {
        self.order(Some(new_server(id, self.domains)), replaces).unwrap();
    }

    fn propose(&mut self, entry: ShardEntry, change: Change) {
        self.decide(&[Proposal { shard: entry.shard, revision: entry.revision, change }], &[]);
        for entry in self.shards() {
            let domain = |id: ServerId| id.0 % self.domains;
            let mut others = entry.peers_of(entry.home[0]);
            assert!(others.all(|it| domain(it) != domain(entry.home[0])), "{entry:?}");
        }
    }

    fn report(&mut self, id: u32, standing: Standing) {
        self.propose(self.shards()[0], Change::Standing(ServerId(id), standing));
    }

    /// Returns how many shards had to be copied.
    fn settle(&mut self) -> usize {
        let is_due =
            |it: &&ShardEntry| it.newcomer.is_some() || it.primary != Some(member(it.home[0]));
        while let Some(&entry) = self.shards().iter().find(is_due) {
            self.copies += usize::from(entry.newcomer.is_some());
            assert!(self.copies < 4 * self.shards().len(), "the moves never end: {entry:?}");
            self.left.extend(entry.newcomer.map(|_| (entry.shard, entry.home[1])));
            let mirror = Some(member(entry.newcomer.unwrap_or(entry.home[1])));
            self.propose(entry, members(entry.home[0], mirror));
        }
        if let Some(&entry) = self.shards().iter().find(|it| it.is_moving()) {
            // The room that this frees may start further moves.
            self.propose(entry, Change::Released);
            return self.settle();
        }
        std::mem::take(&mut self.copies)
    }

    /// How many shards each of these servers leads, and stores.
    fn loads(&self, ids: std::ops::Range<u32>) -> [Vec<usize>; 2] {
        [1, 2].map(|places| {
            let count =
                |id| self.shards().iter().filter(|it| it.home[..places].contains(&id)).count();
            ids.clone().map(ServerId).map(count).collect()
        })
    }

    fn assert_even(&self, ids: std::ops::Range<u32>) {
        let spread = |it: &Vec<usize>| it.iter().max().unwrap() - it.iter().min().unwrap();
        let loads = self.loads(ids);
        assert!(spread(&loads[0]) <= 1 && spread(&loads[1]) <= 1, "{loads:?}");
    }
}

fn new_server(id: u32, domains: u32) -> NewServer {
    let domain = Some(format!("rack{}", id % domains));
    NewServer { id: ServerId(id), address: format!("host{id}:7400"), domain }
}

fn member(server: ServerId) -> Member {
    Member { server, incarnation: Incarnation(1) }
}

fn members(primary: ServerId, mirror: Option<Member>) -> Change {
    Change::Members { primary: member(primary), mirror, position: Version::ZERO }
}

#[test]
fn only_the_shards_that_new_servers_end_up_with_are_copied() {
    for (servers, added, domains) in [(2, 1, 99), (3, 1, 99), (6, 6, 3), (36, 1, 99), (36, 12, 4)] {
        let mut cluster = Cluster::new(servers, domains);
        (servers..servers + added).for_each(|id| cluster.add(id, &[]));
        let copies = cluster.settle();
        let [_, stored] = cluster.loads(servers..servers + added);
        println!("{servers} + {added}: {copies} copies, {:?}", cluster.loads(0..servers + added));
        assert_eq!(copies, stored.iter().sum());
        cluster.assert_even(0..servers + added);
    }
}

#[test]
fn only_the_shards_of_a_drained_server_are_copied() {
    for (servers, domains) in [(3, 99), (4, 99), (9, 3), (36, 99), (36, 4)] {
        let mut cluster = Cluster::new(servers, domains);
        cluster.order(None, &[0]).unwrap();
        let copies = cluster.settle();
        println!("{servers} - 1: {copies} copies, {:?}", cluster.loads(0..servers));
        assert_eq!(copies, 16);
        assert!(cluster.state.map().has_retired(ServerId(0)));
        cluster.assert_even(1..servers);
    }
}

#[test]
fn a_replacement_takes_exactly_the_shards_of_the_server_that_it_replaces() {
    for (servers, domains) in [(2, 2), (6, 3), (36, 4)] {
        let mut cluster = Cluster::new(servers, domains);
        cluster.add(servers, &[0]);
        assert_eq!((cluster.settle(), cluster.loads(servers..servers + 1)[1][0]), (16, 16));
    }
}

#[test]
fn an_absent_servers_shards_go_to_many_at_once_and_come_back_when_it_does() {
    let (mut cluster, gone) = (Cluster::new(36, 4), ServerId(7));
    let its_shards = |cluster: &Cluster| {
        Vec::from_iter(cluster.shards().iter().copied().filter(|it| it.involves(gone)))
    };
    cluster.propose(its_shards(&cluster)[0], Change::Absent(gone));
    assert_eq!(cluster.state.map().servers.revision, 0, "a server in sync is not absent");
    for entry in its_shards(&cluster) {
        cluster.propose(entry, members(entry.partner_of(gone), None));
    }
    cluster.propose(its_shards(&cluster)[0], Change::Absent(gone));
    let takers = its_shards(&cluster).into_iter().map(|entry| entry.newcomer.unwrap());
    assert_eq!(BTreeSet::from_iter(takers).len(), 16);
    assert_eq!(cluster.settle(), 16);
    cluster.propose(cluster.shards()[0], Change::Standing(gone, Standing::Expected));
    assert_eq!(cluster.settle(), 16);
    cluster.assert_even(0..36);
}

/// The primaries give `unreached` up as a newcomer, and it says again that it is there.
fn give_up_and_return(cluster: &mut Cluster, unreached: ServerId) {
    if let Some(&entry) = cluster.shards().iter().find(|it| it.newcomer == Some(unreached)) {
        cluster.propose(entry, Change::Absent(unreached));
    }
    cluster.report(unreached.0, Standing::Expected);
}

fn lose(cluster: &mut Cluster, gone: ServerId) {
    let its = Vec::from_iter(cluster.shards().iter().filter(|it| it.has_in_sync(gone)).copied());
    let now = |cluster: &Cluster, entry: &ShardEntry| cluster.shards()[entry.shard.0 as usize];
    for entry in &its {
        cluster.propose(now(cluster, entry), members(entry.partner_of(gone), None));
    }
    cluster.propose(now(cluster, &its[0]), Change::Absent(gone));
}

fn newcomers_in_place_of(cluster: &Cluster, leaver: ServerId) -> BTreeSet<ServerId> {
    let its = cluster.shards().iter().filter(|it| it.home.contains(&leaver));
    its.map(|entry| entry.newcomer.expect("it moves")).collect()
}

#[test]
fn no_shard_with_one_copy_waits_for_a_server_that_has_yet_to_take_any() {
    let (mut cluster, gone, unreached) = (Cluster::new(4, 99), ServerId(0), ServerId(4));
    cluster.add(unreached.0, &[]);
    lose(&mut cluster, gone);
    for _ in 0..3 {
        give_up_and_return(&mut cluster, unreached);
        assert!(!newcomers_in_place_of(&cluster, gone).contains(&unreached));
    }
    cluster.settle();
    cluster.assert_even(1..5);
}

#[test]
fn nor_does_a_drain_go_back_to_one() {
    let (mut cluster, drained, unreached) = (Cluster::new(4, 99), ServerId(0), ServerId(4));
    cluster.add(unreached.0, &[drained.0]);
    give_up_and_return(&mut cluster, unreached);
    assert!(!newcomers_in_place_of(&cluster, drained).contains(&unreached));
    cluster.settle();
    cluster.assert_even(1..5);
}

/// Seven servers, and a shard that server 0 leads alone. Its list has left server 5 out.
fn with_an_overflowed_list() -> Cluster {
    let mut map = Cluster::new(7, 99).state.map().clone();
    let unformed = ShardEntry::unformed(ShardId(0), [ServerId(0), ServerId(1)]);
    let mut entry = ShardEntry { primary: Some(member(ServerId(0))), ..unformed };
    (2..7).for_each(|id| entry.former.push_front(ServerId(id)));
    assert!(entry.may_have_left_out(ServerId(5)));
    map.shards = vec![entry];
    Cluster { state: MapState::new(map), domains: 99, ..Cluster::default() }
}

#[test]
fn a_holder_that_the_list_left_out_takes_the_place_of_a_partner_that_is_given_up() {
    let mut cluster = with_an_overflowed_list();
    let (server, without) = (ServerId(0), [1, 2, 3, 4, 6].map(ServerId).into());
    let succession =
        Succession { shard: ShardId(0), heir: server, source: Source::Merge { without } };
    let action = Action::AcceptLoss { server, successions: vec![succession] };
    let basis = cluster.state.basis(&action);
    cluster.state.execute(&Order { id: 0, basis, action }, 0).unwrap();
    let sources = cluster.shards()[0].sources_of(server, &cluster.state.map().servers);
    assert_eq!(Vec::from_iter(sources), [ServerId(5)]);
}

#[test]
fn a_drain_that_is_taken_back_copies_nothing() {
    let mut cluster = Cluster::new(6, 3);
    cluster.order(None, &[2]).unwrap();
    cluster.add(2, &[]);
    assert_eq!(cluster.settle(), 0);
}

#[test]
fn changes_that_cannot_work_are_refused() {
    let mut cluster = Cluster::new(4, 2);
    let before = cluster.state.clone();
    let new = new_server(4, 2);
    for (add, drain, refusal) in [
        (None, &[0, 2][..], Refusal::TooFewDomains),
        (None, &[9], Refusal::NoSuchServer(ServerId(9))),
        (Some(new_server(1, 2)), &[], Refusal::ServerExists(ServerId(1))),
        (Some(NewServer { domain: None, ..new.clone() }), &[], Refusal::DomainMismatch),
        (
            Some(NewServer { address: "host3:7400".into(), ..new }),
            &[],
            Refusal::AddressTaken(ServerId(3)),
        ),
    ] {
        assert_eq!(cluster.order(add, drain), Err(refusal));
    }
    assert_eq!(cluster.state, before);
}

#[test]
fn shards_move_apart_when_a_server_joins_a_partners_domain() {
    for (servers, domains) in [(3, 3), (4, 4), (9, 3), (36, 4)] {
        let mut cluster = Cluster::new(servers, domains);
        let moved = NewServer { domain: new_server(0, domains).domain, ..new_server(1, domains) };
        let action = Action::Relocate(vec![moved]);
        let basis = cluster.state.basis(&action);
        cluster.state.execute(&Order { id: u64::MAX, basis, action }, 0).unwrap();
        // With as many domains as servers, the check in `propose` allows any pair.
        cluster.domains = servers;
        assert!(cluster.settle() > 0);
        let domain = |id| cluster.state.map().servers.by_id[&id].domain.clone();
        assert!(cluster.shards().iter().all(|it| domain(it.home[0]) != domain(it.home[1])));
    }
}

#[test]
fn a_suspect_disk_is_emptied_and_gets_its_share_back_when_it_is_sound() {
    for (servers, domains) in [(3, 99), (4, 99), (9, 3), (36, 99), (36, 4)] {
        let mut cluster = Cluster::new(servers, domains);
        let [_, held] = cluster.loads(0..1);
        cluster.report(0, Standing::Suspect);
        let copies = cluster.settle();
        println!("{servers} servers in {domains} domains: {copies} copies for {held:?}");
        // A quick server takes more than its share, and passes some on.
        assert!(copies <= held[0] * 3 / 2);
        assert_eq!(cluster.loads(0..1), [[0], [0]]);
        cluster.assert_even(1..servers);
        cluster.report(0, Standing::Expected);
        cluster.settle();
        cluster.assert_even(0..servers);
    }
}

#[test]
fn many_suspect_disks_give_no_server_more_than_half_again_its_share() {
    let mut cluster = Cluster::new(12, 99);
    for suspects in 1..=12 {
        cluster.report(suspects - 1, Standing::Suspect);
        let copies = cluster.settle();
        let [_, stored] = cluster.loads(0..12);
        assert!(stored.iter().all(|&it| it <= 24), "{stored:?}");
        assert!(if suspects <= 4 { copies >= 16 } else { copies <= 1 }, "{suspects}: {stored:?}");
    }
}

#[test]
fn a_shard_that_has_nowhere_else_to_go_is_given_to_a_suspect_disk() {
    let mut cluster = Cluster::new(3, 99);
    (0..3).for_each(|id| cluster.report(id, Standing::Suspect));
    assert_eq!(cluster.settle(), 0);
    cluster.order(None, &[2]).unwrap();
    cluster.settle();
    assert_eq!(cluster.loads(0..3)[1], [24, 24, 0]);
}

#[test]
fn no_host_gets_servers_in_two_domains() {
    let mut cluster = Cluster::new(3, 3);
    let on_host_0 = |id| NewServer { address: format!("host0:740{id}"), ..new_server(id, 3) };
    assert_eq!(cluster.order(Some(on_host_0(4)), &[]), Err(Refusal::DomainMismatch));
    assert_eq!(cluster.order(Some(on_host_0(3)), &[]), Ok(()));
    let mut relocate = |moved: &[NewServer]| {
        let action = Action::Relocate(moved.to_vec());
        let basis = cluster.state.basis(&action);
        let id = u64::MAX - u64::from(moved[0].id.0);
        cluster.decide(&[], &[Order { id, basis, action }]).remove(0).map(drop)
    };
    let in_rack_9 = |id| NewServer { domain: Some("rack9".into()), ..on_host_0(id) };
    assert_eq!(relocate(&[on_host_0(1)]), Err(Refusal::DomainMismatch));
    assert_eq!(relocate(&[in_rack_9(3)]), Err(Refusal::DomainMismatch));
    assert_eq!(relocate(&[0, 3].map(in_rack_9)), Ok(()));
}
