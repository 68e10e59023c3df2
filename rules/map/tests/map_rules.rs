//! Placement, and every way in which the map can change.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_map_rules::{
    Action, LossReport, MapState, NOBODY, Order, Outcome, PlacementError, RECEIPTS, Refusal,
    SHARDS_LED, Source, Succession, VolumeEdit, initial_map,
};
use onecopy_wire::map::{Change, ClusterMap, Proposal, ShardEntry, Volume};
use onecopy_wire::{BlockAddr, Incarnation, Member, ServerId, ShardId, Term, Version};

/// Servers in failure domains of these sizes.
fn servers(domains: &[usize]) -> Vec<(ServerId, usize)> {
    let each = domains.iter().enumerate().flat_map(|(domain, &size)| vec![domain; size]);
    (0..).map(ServerId).zip(each).collect()
}

/// For each server, the mirror of each shard that it leads.
fn mirrors(map: &ClusterMap) -> BTreeMap<ServerId, Vec<ServerId>> {
    let mut mirrors = BTreeMap::<_, Vec<_>>::new();
    for entry in &map.shards {
        mirrors.entry(entry.home[0]).or_default().push(entry.home[1]);
    }
    mirrors
}

#[test]
fn servers_lead_and_mirror_equal_shares_across_domains() {
    let alone = (2..=64).chain([750]).map(|count| vec![1; count]);
    let racks = [vec![18; 2], vec![12; 3], vec![5, 4, 3], vec![6, 3, 3], vec![25; 30]];
    for domains in alone.chain(racks) {
        let servers = servers(&domains);
        let map = initial_map(&servers).unwrap();
        let domain = |server: ServerId| servers[server.0 as usize].1;
        assert!(map.shards.iter().all(|entry| domain(entry.home[0]) != domain(entry.home[1])));
        assert!(map.shards.iter().zip(0..).all(|(entry, index)| entry.shard == ShardId(index)));
        for (server, _) in &servers {
            let held =
                |side: usize| map.shards.iter().filter(|it| it.home[side] == *server).count();
            assert_eq!([held(0), held(1)], [SHARDS_LED; 2], "server {server} of {domains:?}");
        }
    }
}

#[test]
fn a_server_has_about_eight_partners_however_large_the_cluster() {
    let alone = (2..=64).chain([750]).map(|count| vec![1; count]);
    for domains in alone.chain([vec![18; 2], vec![12; 3], vec![25; 30]]) {
        let servers = servers(&domains);
        let possible = SHARDS_LED.min(servers.len() - domains[0]);
        let mirrors = mirrors(&initial_map(&servers).unwrap());
        for (server, own) in &mirrors {
            let partners = own.iter().collect::<BTreeSet<_>>().len();
            assert!((possible - 1..=possible).contains(&partners), "{partners} in {domains:?}");
            assert!(own.iter().all(|partner| mirrors[partner].contains(server)));
        }
    }
}

#[test]
fn a_small_domain_takes_more_rather_than_put_two_copies_in_a_large_one() {
    let mirrors = mirrors(&initial_map(&servers(&[4, 2])).unwrap());
    assert_eq!(mirrors.values().map(Vec::len).collect::<Vec<_>>(), [8, 8, 8, 8, 16, 16]);
}

#[test]
fn placement_ignores_the_order_of_the_list_and_refuses_what_cannot_be_mirrored() {
    let mut list = servers(&[3, 3, 3]);
    let map = initial_map(&list);
    list.reverse();
    assert_eq!(initial_map(&list), map);
    list.push(list[0]);
    assert_eq!(initial_map(&list), Err(PlacementError::DuplicateServer(ServerId(8))));
    assert_eq!(initial_map(&servers(&[1])), Err(PlacementError::TooFewServers(1)));
    assert_eq!(initial_map(&servers(&[4])), Err(PlacementError::OneDomain));
}

const SHARD: ShardId = ShardId(0);

/// A cluster of three, with the two home servers of [`SHARD`].
fn cluster() -> (MapState, Member, Member) {
    let state = MapState::new(initial_map(&servers(&[1; 3])).unwrap());
    let [a, b] = entry(&state).home.map(|server| Member { server, incarnation: Incarnation(1) });
    (state, a, b)
}

fn entry(state: &MapState) -> ShardEntry {
    state.map().shards[0]
}

fn restarted(member: Member) -> Member {
    Member { incarnation: Incarnation(member.incarnation.0 + 1), ..member }
}

fn proposal(state: &MapState, primary: Member, mirror: Option<Member>, at: u64) -> Proposal {
    let change = Change::Members { primary, mirror, position: Version(at) };
    Proposal { shard: SHARD, revision: entry(state).revision, change }
}

trait Attempt {
    /// The entry, if the proposal changed it.
    fn attempt(&mut self, proposal: &Proposal, unix_seconds: u64) -> Option<ShardEntry>;
}

impl Attempt for MapState {
    fn attempt(&mut self, proposal: &Proposal, unix_seconds: u64) -> Option<ShardEntry> {
        self.propose(&[*proposal], unix_seconds).shards.pop()
    }
}

fn swap(state: &mut MapState, primary: Member, mirror: Option<Member>) -> Option<ShardEntry> {
    state.attempt(&proposal(state, primary, mirror, 0), 0)
}

fn raise_floor(state: &mut MapState, floor: u64) {
    let (revision, change) = (entry(state).revision, Change::Floor(Version(floor)));
    assert_eq!(state.attempt(&Proposal { shard: SHARD, revision, change }, 0), None);
}

#[test]
fn of_two_partners_that_drop_each_other_one_wins() {
    let (mut state, a, b) = cluster();
    swap(&mut state, a, Some(b)).unwrap();
    let (takeover, drop_mirror) = (proposal(&state, b, None, 0), proposal(&state, a, None, 0));
    let won = state.attempt(&takeover, 50).unwrap();
    assert_eq!((won.primary, won.mirror, won.unprotected_since), (Some(b), None, Some(50)));
    assert_eq!([state.attempt(&drop_mirror, 51), state.attempt(&takeover, 52)], [None; 2]);
    assert_eq!(entry(&state), won);
}

#[test]
fn the_term_rises_only_when_another_process_leads() {
    let (mut state, a, b) = cluster();
    let steps =
        [(a, Some(b), 1), (a, None, 1), (a, None, 1), (restarted(a), None, 2), (b, None, 3)];
    for ((primary, mirror, term), membership) in steps.into_iter().zip(1..) {
        let entry = swap(&mut state, primary, mirror).unwrap();
        assert_eq!((entry.term, entry.membership()), (Term(term), membership));
    }
}

#[test]
fn only_a_shards_two_home_servers_can_be_in_sync() {
    let (mut state, a, _) = cluster();
    let stranger = Member { server: ServerId(99), ..a };
    for (primary, mirror) in [(stranger, None), (a, Some(stranger)), (a, Some(restarted(a)))] {
        assert_eq!(swap(&mut state, primary, mirror), None);
    }
    let nowhere = Proposal { shard: ShardId(u32::MAX), ..proposal(&state, a, None, 0) };
    assert_eq!(state.attempt(&nowhere, 0), None);
}

#[test]
fn a_disk_behind_the_floor_cannot_lead() {
    let (mut state, a, _) = cluster();
    swap(&mut state, a, None).unwrap();
    raise_floor(&mut state, 10);
    raise_floor(&mut state, 5);
    assert_eq!(state.attempt(&proposal(&state, restarted(a), None, 9), 0), None);
    assert_eq!(
        state.attempt(&proposal(&state, restarted(a), None, 10), 0).unwrap().membership(),
        2
    );
}

fn order(state: &MapState, action: Action) -> Order {
    let changes = state.map().shards.iter().map(|entry| entry.revision).sum::<u64>();
    Order { id: changes + state.map().volumes.revision, basis: state.basis(&action), action }
}

fn create(state: &mut MapState, name: &str, blocks: u64) -> Result<Volume, Refusal> {
    change(state, Action::CreateVolume { name: name.into(), blocks, importing: false })
}

fn edit(state: &mut MapState, volume: &Volume, edit: VolumeEdit) -> Result<Volume, Refusal> {
    change(state, Action::Volume { volume: volume.into(), edit })
}

fn change(state: &mut MapState, action: Action) -> Result<Volume, Refusal> {
    match state.execute(&order(state, action), 0)? {
        (Outcome::Volume(volume), update) if update.volumes.is_some() => Ok(volume),
        other => panic!("{other:?}"),
    }
}

fn lose(state: &mut MapState, action: Action) -> LossReport {
    match state.execute(&order(state, action), 0) {
        Ok((Outcome::Loss(report), _)) => report,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_volumes_id_is_never_used_again() {
    let (mut state, ..) = cluster();
    let first = create(&mut state, "v", 1).unwrap();
    edit(&mut state, &first, VolumeEdit::Delete).unwrap();
    assert!(create(&mut state, "v", 1).unwrap().id > first.id);
    assert!(state.map().volumes.is_deleted(first.id));
}

#[test]
fn no_order_for_a_deleted_volume_reaches_the_next_of_its_name() {
    use VolumeEdit::*;
    let (mut state, ..) = cluster();
    let old = create(&mut state, "v", 8).unwrap();
    edit(&mut state, &old, Delete).unwrap();
    let new = create(&mut state, "v", 8).unwrap();
    let before = state.clone();
    let attach = Attach { node: Default::default(), replacing: None };
    let limit = RamLimit(None);
    for it in [FinishImport(1), Resize(1), FinishShrink, VictimCache(false), limit, attach, Delete]
    {
        assert_eq!(edit(&mut state, &old, it), Err(Refusal::VolumeDeleted("v".into())));
    }
    // A credential is checked against the name, so that must be the volume's own.
    assert!(edit(&mut state, &Volume { name: "w".into(), ..new }, attach).is_err());
    assert_eq!(state, before);
}

#[test]
fn only_an_unfinished_import_is_replaced_and_only_by_another() {
    let (mut state, ..) = cluster();
    let import = || Action::CreateVolume { name: "v".into(), blocks: 99, importing: true };
    let first = change(&mut state, import()).unwrap();
    let unfinished = Err(Refusal::Importing("v".into()));
    assert_eq!(create(&mut state, "v", 1), unfinished);
    let attach = VolumeEdit::Attach { node: Default::default(), replacing: None };
    for it in [VolumeEdit::Resize(1), attach] {
        assert_eq!(edit(&mut state, &first, it), unfinished);
    }

    let second = change(&mut state, import()).unwrap();
    assert!(state.map().volumes.is_deleted(first.id));
    let finished = edit(&mut state, &second, VolumeEdit::FinishImport(7)).unwrap();
    assert_eq!((finished.blocks, finished.importing, finished.shrinking), (7, false, false));
    assert!(edit(&mut state, &second, VolumeEdit::FinishImport(1)).is_err());
    assert_eq!(change(&mut state, import()), Err(Refusal::VolumeExists("v".into())));
}

#[test]
fn a_refused_edit_changes_nothing() {
    let (mut state, ..) = cluster();
    let v = create(&mut state, "v", BlockAddr::MAX_BLOCKS).unwrap();
    edit(&mut state, &v, VolumeEdit::Shrink(10)).unwrap();
    let before = state.clone();
    for name in ["", "-v", "a b", "a/b", "é", &"v".repeat(65)] {
        assert_eq!(create(&mut state, name, 1), Err(Refusal::BadName(name.into())));
    }
    for blocks in [0, BlockAddr::MAX_BLOCKS + 1] {
        assert_eq!(create(&mut state, "w", blocks), Err(Refusal::BadSize(blocks)));
    }
    let w = Volume { id: onecopy_wire::VolumeId(9), name: "w".into(), ..v.clone() };
    assert_eq!(edit(&mut state, &w, VolumeEdit::Delete), Err(Refusal::VolumeDeleted("w".into())));
    let early = edit(&mut state, &v, VolumeEdit::Resize(11));
    assert_eq!(early, Err(Refusal::StillShrinking("v".into())));
    assert_eq!(state, before);

    edit(&mut state, &v, VolumeEdit::FinishShrink).unwrap();
    assert_eq!(edit(&mut state, &v, VolumeEdit::Resize(11)).unwrap().blocks, 11);
}

#[test]
fn a_shrink_ends_only_while_every_shard_has_its_mirror() {
    let (mut state, a, b) = cluster();
    let v = create(&mut state, "v", 9).unwrap();
    swap(&mut state, a, None).unwrap();
    edit(&mut state, &v, VolumeEdit::Shrink(1)).unwrap();
    let early = edit(&mut state, &v, VolumeEdit::FinishShrink);
    assert_eq!(early, Err(Refusal::StillShrinking("v".into())));
    swap(&mut state, a, Some(b)).unwrap();
    assert!(!edit(&mut state, &v, VolumeEdit::FinishShrink).unwrap().shrinking);
}

#[test]
fn an_order_is_stale_only_if_its_own_volume_may_have_changed() {
    for (own, others, applies) in [(0, 3, true), (1, 3, false), (0, RECEIPTS + 1, false)] {
        let (mut state, ..) = cluster();
        let [w, v] = ["w", "v"].map(|name| create(&mut state, name, 9).unwrap());
        let grow = Action::Volume { volume: (&v).into(), edit: VolumeEdit::Resize(10) };
        let grow = Order { id: u64::MAX, ..order(&state, grow) };
        for volume in [vec![&v; own], vec![&w; others]].concat() {
            edit(&mut state, volume, VolumeEdit::VictimCache(true)).unwrap();
        }
        assert_eq!(state.execute(&grow, 0).err(), (!applies).then_some(Refusal::Stale));
    }
}

#[test]
fn a_cold_start_awaits_both_of_a_pair_and_only_their_own_shards_wait() {
    let (mut state, a, b) = cluster();
    let changed = (0..3).map(|id| (ServerId(id), Default::default())).collect();
    state.edit(onecopy_map_rules::MapEdit::Servers { revision: 1, changed });
    assert_eq!(state.edits_for_cold_start(), []);
    swap(&mut state, a, Some(b)).unwrap();
    state.edits_for_cold_start().into_iter().for_each(|edit| state.edit(edit));
    assert!(state.holds_others_up(a.server) && state.holds_others_up(b.server));
    assert_eq!(state.awaited().len(), 2);
    assert!(!state.is_in_doubt(&ShardEntry::unformed(ShardId(0), [ServerId(8), ServerId(9)])));
}

#[test]
fn a_server_that_has_seen_a_later_map_stops_even_shards_that_it_never_had() {
    let (mut state, a, b) = cluster();
    swap(&mut state, a, Some(b)).unwrap();
    let other = ShardEntry::unformed(ShardId(0), [ServerId(8), ServerId(9)]);
    state.edit(state.edit_for_refusal(b.server, 1).unwrap());
    assert!(state.is_in_doubt(&other));
    lose(&mut state, Action::DeclareLost { server: b.server, epoch: 1, successions: vec![] });
    assert!(!state.is_in_doubt(&other));
}

#[test]
fn a_repeated_order_applies_once_even_when_its_receipt_is_gone() {
    let (mut state, ..) = cluster();
    let volume = (&create(&mut state, "v", 1).unwrap()).into();
    let delete = order(&state, Action::Volume { volume, edit: VolumeEdit::Delete });
    let (outcome, _) = state.execute(&delete, 0).unwrap();
    let next = create(&mut state, "v", 2).unwrap();
    assert_eq!(state.execute(&delete, 0).unwrap().0, outcome);
    for _ in 0..RECEIPTS {
        edit(&mut state, &next, VolumeEdit::VictimCache(true)).unwrap();
    }
    assert_eq!(state.execute(&delete, 0), Err(Refusal::Stale));
    assert_eq!(state.map().volumes.named("v").unwrap().blocks, 2);
}

#[test]
fn a_lost_server_that_still_runs_may_be_in_sync_again() {
    let (mut state, a, b) = cluster();
    swap(&mut state, a, Some(b)).unwrap();
    let report =
        lose(&mut state, Action::DeclareLost { server: a.server, epoch: 0, successions: vec![] });
    assert_eq!(report, LossReport { survived: vec![SHARD], at_risk: vec![] });
    assert_eq!((entry(&state).primary, entry(&state).mirror), (Some(b), None));
    assert_eq!(swap(&mut state, b, Some(a)).unwrap().mirror, Some(a));
    assert_eq!(LossReport::of(state.map(), ServerId(9)), Err(Refusal::NoSuchServer(ServerId(9))));
}

#[test]
fn the_only_copy_is_given_up_only_when_an_operator_accepts_that() {
    let (mut state, a, b) = cluster();
    swap(&mut state, a, None).unwrap();
    raise_floor(&mut state, 10);
    let (before, mut cautious) = (entry(&state), state.clone());
    let report = lose(
        &mut cautious,
        Action::DeclareLost { server: a.server, epoch: 0, successions: vec![] },
    );
    assert_eq!((report.at_risk, entry(&cautious)), (vec![SHARD], before));

    let (server, source) = (a.server, Source::Merge { without: vec![] });
    let declare = Action::DeclareLost {
        server,
        epoch: 0,
        successions: Succession::all_without(state.map(), server),
    };
    let accept = Action::AcceptLoss {
        server,
        successions: vec![Succession { shard: SHARD, heir: server, source }],
    };
    for (action, heir) in [(declare, b), (accept, restarted(a))] {
        let mut state = state.clone();
        lose(&mut state, action);
        let after = entry(&state);
        assert_eq!(after.primary, Some(Member { incarnation: NOBODY, ..heir }));
        assert_eq!((after.term, after.loss_accepted_below), (Term(2), after.start));
        assert_eq!(swap(&mut state, heir, None).unwrap().term, Term(3));
    }
}
