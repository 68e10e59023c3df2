//! A snapshot's life in the map, and the steps by which a tool cuts one.

use onecopy_map_rules::{
    Action, Cutting, MAX_ANCESTORS, MapState, Order, Outcome, Progress, Refusal, SnapshotEdit,
    VolumeEdit, VolumeRef, initial_map, stored,
};
use onecopy_wire::clones::Cloned;
use onecopy_wire::frame::PREFIX;
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::snapshot::{CutState, CutStep, SnapshotState};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, ShardId, Term, VolumeId};

const VOLUME: VolumeId = VolumeId(1);

fn with_volume(version: ClusterVersion) -> MapState {
    let map = initial_map(&[(ServerId(0), 0), (ServerId(1), 1)]).unwrap();
    let mut state = MapState::new(ClusterMap { version, ..map });
    order(&mut state, Action::CreateVolume { name: "v".into(), blocks: 8, importing: false })
        .unwrap();
    state
}

/// By way of the edits that a log would hold.
fn order(state: &mut MapState, action: Action) -> Result<(), Refusal> {
    let order = Order { id: state.map().volumes.revision, basis: state.basis(&action), action };
    let (edits, mut outcomes) = state.decide(&[], &[order], None, 0);
    edits.into_iter().for_each(|edit| state.edit(edit));
    outcomes.remove(0).map(drop)
}

fn volume() -> VolumeRef {
    VolumeRef { id: VOLUME, name: "v".into() }
}

fn edit(state: &mut MapState, edit: SnapshotEdit) -> Result<(), Refusal> {
    order(state, Action::Snapshot { volume: volume(), edit })
}

fn begin(state: &mut MapState, name: &str) -> Result<VolumeId, Refusal> {
    order(state, Action::BeginSnapshots(vec![(volume(), name.into())]))?;
    Ok(state.map().volumes.last_id)
}

fn finish(state: &mut MapState, id: VolumeId) -> Result<(), Refusal> {
    order(state, Action::NameSnapshots(vec![(volume(), id)]))
}

fn take(state: &mut MapState, name: &str) -> Result<VolumeId, Refusal> {
    begin(state, name).and_then(|id| finish(state, id).map(|()| id))
}

fn states(state: &MapState) -> Vec<SnapshotState> {
    state.map().volumes.snapshots_of(VOLUME).iter().map(|it| it.state).collect()
}

#[test]
fn none_is_taken_before_the_upgrade_is_finalized() {
    assert_eq!(take(&mut with_volume(ClusterVersion(6)), "a"), Err(Refusal::SnapshotsNeedUpgrade));
}

#[test]
fn the_orders_of_version_7_outlast_the_finalize_but_for_a_replicas_moment() {
    for version in [7, 8] {
        let mut state = with_volume(ClusterVersion(version));
        edit(&mut state, SnapshotEdit::Begin("old".into())).unwrap();
        edit(&mut state, SnapshotEdit::Name(VolumeId(2))).unwrap();
        take(&mut state, "new").unwrap();
    }
    let moment = SnapshotEdit::Begin(format!("{}1", onecopy_wire::snapshot::Snapshot::MOMENT));
    assert_eq!(edit(&mut with_volume(ClusterVersion(8)), moment), Err(Refusal::ToolTooOld));
}

#[test]
fn a_group_is_begun_and_named_whole_or_not_at_all() {
    let mut state = with_volume(ClusterVersion::NEWEST);
    order(&mut state, Action::CreateVolume { name: "w".into(), blocks: 8, importing: false })
        .unwrap();
    let other = VolumeRef { id: VolumeId(2), name: "w".into() };
    let group = Action::BeginSnapshots(vec![(other.clone(), "a".into()), (volume(), "a".into())]);
    let first = begin(&mut state, "first").unwrap();
    assert_eq!(order(&mut state, group.clone()), Err(Refusal::SnapshotUnderWay("v".into())));
    assert!(state.map().volumes.snapshots_of(other.id).is_empty());
    edit(&mut state, SnapshotEdit::GiveUp(first)).unwrap();

    let sent = Order { id: 99, basis: state.basis(&group), action: group };
    let [once, again] = [(); 2].map(|()| state.execute(&sent, 0).unwrap().0);
    assert!(once == again && matches!(once, Outcome::Volume(it) if it.id == VolumeId(4)));
    let late = Action::Volume { volume: volume(), edit: VolumeEdit::VictimCache(false) };
    let late = Order { id: 100, action: late, ..sent };
    assert_eq!(state.execute(&late, 0).err(), Some(Refusal::Stale));

    edit(&mut state, SnapshotEdit::GiveUp(VolumeId(5))).unwrap();
    let name = Action::NameSnapshots(vec![(other.clone(), VolumeId(4)), (volume(), VolumeId(5))]);
    assert_eq!(order(&mut state, name), Err(Refusal::SnapshotGivenUp("v".into())));
    assert_eq!(state.map().volumes.snapshots_of(other.id)[0].state, SnapshotState::Taking);
    assert_eq!(order(&mut state, Action::BeginSnapshots(Vec::new())), Err(Refusal::BadGroup));
}

#[test]
fn a_seal_outlasts_the_stored_map_and_none_is_claimed_in_version_7() {
    for (version, is_sealed) in [(7, false), (8, true)] {
        let mut state = with_volume(ClusterVersion(version));
        let snapshot = take(&mut state, "a").unwrap();
        let clone = clone_of(&mut state, snapshot, "c").unwrap();
        flatten(&mut state, &clone, 0).unwrap();
        let cloned = state.map().volumes.cloned(clone.id).unwrap();
        assert_eq!((cloned.parent, cloned.is_sealed.0), (None, is_sealed));
        assert_eq!(Cloned::from(stored::Cloned::from(&cloned)), cloned);
    }
}

#[test]
fn a_resize_gives_up_the_one_that_is_being_taken() {
    let mut state = with_volume(ClusterVersion::NEWEST);
    take(&mut state, "a").unwrap();
    let id = begin(&mut state, "b").unwrap();
    assert_eq!(begin(&mut state, "c"), Err(Refusal::SnapshotUnderWay("v".into())));
    order(&mut state, Action::Volume { volume: volume(), edit: VolumeEdit::Resize(9) }).unwrap();
    assert_eq!(finish(&mut state, id), Err(Refusal::SnapshotGivenUp("v".into())));
    assert_eq!(states(&state), [SnapshotState::Named, SnapshotState::Deleted]);
}

#[test]
fn a_deleted_one_stays_only_behind_a_live_one_and_its_blocks_go_only_with_it() {
    let mut state = with_volume(ClusterVersion::NEWEST);
    let [a, b, c] = ["a", "b", "c"].map(|name| take(&mut state, name).unwrap());
    for harmless in [SnapshotEdit::Drop(b), SnapshotEdit::GiveUp(c), SnapshotEdit::Delete(b)] {
        edit(&mut state, harmless).unwrap();
        assert!([a, b, c].iter().all(|&id| !state.map().volumes.is_deleted(id)));
    }
    edit(&mut state, SnapshotEdit::Delete(a)).unwrap();
    assert_eq!([a, b, c].map(|id| state.map().volumes.is_deleted(id)), [true, true, false]);
}

#[test]
fn they_count_as_volumes_and_outlast_the_stored_map() {
    let mut state = with_volume(ClusterVersion::NEWEST);
    (1..100).for_each(|it| _ = take(&mut state, &it.to_string()).unwrap());
    let mut loaded = MapState::new(stored::ClusterMap::from(state.map()).into());
    state.edits_beyond_map().for_each(|edit| loaded.edit(edit));
    assert!(loaded == state);

    let mut map = state.map().clone();
    let one = map.volumes.by_id[&VOLUME].clone();
    map.volumes.by_id.extend((101..=4096).map(|id| (VolumeId(id), one.clone())));
    assert_eq!(begin(&mut MapState::new(map), "more"), Err(Refusal::TooManyVolumes));
}

#[test]
fn a_cut_counts_only_if_it_commits_in_the_term_that_held() {
    let entry = |term| {
        [ShardEntry { term: Term(term), ..ShardEntry::unformed(ShardId(0), Default::default()) }]
    };
    let run = |steps: &[(u64, CutState)]| {
        let mut cutting = Cutting::default();
        let mut answer = |&(term, state)| {
            cutting.on_answers(&entry(term), &[(ShardId(0), Term(term), state)], 7)
        };
        (steps.iter().map(&mut answer).fold(Progress::Next, |_, last| last), cutting.step())
    };
    let [ready, held, ordered] =
        [CutState::Ready, CutState::Held, CutState::Ordered].map(|it| (1, it));
    let failed = (Progress::Failed(ShardId(0)), CutStep::Look);
    assert_eq!(run(&[ready, ready]), (Progress::Next, CutStep::Release(7)));
    assert_eq!(run(&[ready, held, ready]), failed);
    assert_eq!(run(&[ready, held, (2, CutState::Ordered)]), failed);
    assert_eq!(run(&[ready, held, ordered, (2, CutState::Committed)]), failed);
    assert_eq!(run(&[ready, held, ordered, (1, CutState::Committed)]).0, Progress::Done);
}

fn clone_of(state: &mut MapState, snapshot: VolumeId, name: &str) -> Result<VolumeRef, Refusal> {
    let volume = state.map().volumes.origin(snapshot).map_or(volume(), Into::into);
    order(state, Action::Clone { volume, snapshot, name: name.into() })?;
    Ok(state.map().volumes.named(name).unwrap().into())
}

fn flatten(state: &mut MapState, volume: &VolumeRef, losses: u64) -> Result<(), Refusal> {
    order(state, Action::Volume { volume: volume.clone(), edit: VolumeEdit::FinishFlatten(losses) })
}

#[test]
fn a_clone_and_the_deletion_of_its_parent_exclude_each_other_in_either_order() {
    let mut state = with_volume(ClusterVersion::NEWEST);
    let [_, first, second] = ["old", "a", "b"].map(|name| take(&mut state, name).unwrap());
    edit(&mut state, SnapshotEdit::Delete(first)).unwrap();
    assert_eq!(clone_of(&mut state, first, "c"), Err(Refusal::SnapshotDeleted("v".into())));
    let clone = clone_of(&mut state, second, "c").unwrap();
    let refusal = Err(Refusal::HasClone("v@b".into(), "c".into()));
    assert_eq!(edit(&mut state, SnapshotEdit::Delete(second)), refusal);
    assert_eq!(flatten(&mut state, &clone, 1), Err(Refusal::FlattenUnmirrored("c".into())));
    flatten(&mut state, &clone, 0).unwrap();
    edit(&mut state, SnapshotEdit::Delete(second)).unwrap();

    let base = Cloned::base(clone.id);
    assert!(!state.map().volumes.is_deleted(base));
    order(&mut state, Action::Volume { volume: clone, edit: VolumeEdit::Delete }).unwrap();
    assert!(state.map().volumes.is_deleted(base) && state.map().volumes.clones.0.is_empty());
}

#[test]
fn neither_an_unfinished_snapshot_nor_a_temporary_one_is_cloned() {
    let mut state = with_volume(ClusterVersion::NEWEST);
    let ids = [take(&mut state, ".export").unwrap(), begin(&mut state, "a").unwrap()];
    assert!(ids.iter().all(|&id| clone_of(&mut state, id, "c").is_err()));
}

#[test]
fn a_chain_of_clones_ends_with_a_refusal_that_a_flatten_lifts() {
    let mut state = with_volume(ClusterVersion::NEWEST);
    let (mut last, mut snapshot) = (volume(), take(&mut state, "s").unwrap());
    for depth in 0..MAX_ANCESTORS {
        last = clone_of(&mut state, snapshot, &format!("c{depth}")).unwrap();
        snapshot = VolumeId(state.map().volumes.last_id.0 + 1);
        order(&mut state, Action::BeginSnapshots(vec![(last.clone(), "s".into())])).unwrap();
        order(&mut state, Action::NameSnapshots(vec![(last.clone(), snapshot)])).unwrap();
    }
    let refusal = Err(Refusal::TooManyAncestors(last.name.clone()));
    assert_eq!(clone_of(&mut state, snapshot, "deep"), refusal);
    flatten(&mut state, &last, 0).unwrap();
    let deep = clone_of(&mut state, snapshot, "deep").unwrap();
    assert_eq!(state.map().volumes.root_of(deep.id), VOLUME);
}

#[test]
fn a_library_before_version_7_hears_of_no_clone() {
    let mut state = with_volume(ClusterVersion::NEWEST);
    let snapshot = take(&mut state, "a").unwrap();
    clone_of(&mut state, snapshot, "c").unwrap();
    let heard = |version| {
        let mut frame = Vec::new();
        ClusterVersion(version).encode(state.map(), &mut frame);
        ClusterVersion(version).decode::<ClusterMap>(&frame[PREFIX..]).unwrap().volumes
    };
    assert_eq!(heard(7), state.map().volumes);
    assert_eq!([5, 6].map(|it| Vec::from_iter(heard(it).by_id.into_keys())), [[VOLUME]; 2]);
}
