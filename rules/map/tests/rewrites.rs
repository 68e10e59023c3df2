//! Who may touch a closed volume, and which of two paired volumes may overwrite the other.

use onecopy_map_rules::restore::{Findings, rebuild};
use onecopy_map_rules::{
    Action, MapState, Order, Refusal, RewriteEdit, SnapshotEdit, VolumeEdit, VolumeRef, initial_map,
};
use onecopy_protocol::guard::Guard;
use onecopy_wire::map::{ClusterMap, Volumes};
use onecopy_wire::rewrite::Pairing;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ClusterId, NodeId, ServerId, VolumeId};

const VOLUME: VolumeId = VolumeId(1);
const TOOL: NodeId = NodeId(1);
const OTHER: NodeId = NodeId(2);

struct Cluster(MapState);

fn volume() -> VolumeRef {
    VolumeRef { id: VOLUME, name: "v".into() }
}

fn pairing(promotions: u64) -> Pairing {
    let (cluster, volume) = (ClusterId(7), VolumeId(9));
    Pairing { cluster, volume, promotions, taken_at: 0, interval: None, bases: None }
}

fn attached() -> Result<(), Refusal> {
    Err(Refusal::Attached("v".into()))
}

impl Cluster {
    fn new(importing: bool) -> Self {
        let map = initial_map(&[(ServerId(0), 0), (ServerId(1), 1)]).unwrap();
        let mut it = Self(MapState::new(ClusterMap { version: ClusterVersion::NEWEST, ..map }));
        it.order(Action::CreateVolume { name: "v".into(), blocks: 8, importing }).unwrap();
        it
    }

    /// [`TOOL`] is rolling it back to the snapshot that this gives.
    fn rolling_back() -> (Self, VolumeId) {
        let mut it = Self::new(false);
        let snapshot = it.take("a").unwrap();
        assert_eq!(it.step(TOOL, RewriteEdit::RollBack(snapshot)), attached());
        it.attach(TOOL).and_then(|()| it.step(TOOL, RewriteEdit::RollBack(snapshot))).unwrap();
        (it, snapshot)
    }

    /// [`TOOL`] has given it a whole moment.
    fn replica() -> (Self, VolumeId) {
        let mut it = Self::new(true);
        it.step(TOOL, RewriteEdit::Follow(pairing(0).into(), None)).unwrap();
        assert!(it.volumes().attachment(VOLUME).is_some());
        assert_eq!(it.step(OTHER, RewriteEdit::Promote), Err(Refusal::NoWholeMoment("v".into())));
        let moment = it.attach(TOOL).and_then(|()| it.take(".moment-1")).unwrap();
        it.step(TOOL, RewriteEdit::Receive(pairing(0).into(), moment)).unwrap();
        (it, moment)
    }

    fn volumes(&self) -> &Volumes {
        &self.0.map().volumes
    }

    /// By way of the edits that a log would hold.
    fn order(&mut self, action: Action) -> Result<(), Refusal> {
        let order = Order { id: self.volumes().revision, basis: self.0.basis(&action), action };
        let (edits, mut outcomes) = self.0.decide(&[], &[order], None, 0);
        edits.into_iter().for_each(|edit| self.0.edit(edit));
        outcomes.remove(0).map(drop)
    }

    fn edit(&mut self, edit: VolumeEdit) -> Result<(), Refusal> {
        self.order(Action::Volume { volume: volume(), edit })
    }

    fn attach(&mut self, node: NodeId) -> Result<(), Refusal> {
        self.edit(VolumeEdit::Attach { node, replacing: self.volumes().attachment(VOLUME) })
    }

    fn detach(&mut self) -> Result<(), Refusal> {
        self.edit(VolumeEdit::Detach(self.volumes().attachment(VOLUME).unwrap()))
    }

    fn step(&mut self, node: NodeId, edit: RewriteEdit) -> Result<(), Refusal> {
        self.order(Action::Rewrite { volume: volume(), node, edit })
    }

    fn snapshot(&mut self, edit: SnapshotEdit) -> Result<(), Refusal> {
        self.order(Action::Snapshot { volume: volume(), edit })
    }

    fn take(&mut self, name: &str) -> Result<VolumeId, Refusal> {
        self.order(Action::BeginSnapshots(vec![(volume(), name.into())]))?;
        let id = self.volumes().last_id;
        self.order(Action::NameSnapshots(vec![(volume(), id)])).map(|()| id)
    }

    fn promote(&mut self, node: NodeId) {
        self.step(node, RewriteEdit::Promote).and_then(|()| self.attach(node)).unwrap();
        self.detach().unwrap();
    }
}

#[test]
fn users_can_neither_attach_nor_change_a_closed_volume_nor_take_its_snapshot_away() {
    for (mut it, snapshot) in [Cluster::rolling_back(), Cluster::replica()] {
        assert_eq!(it.attach(OTHER), attached());
        assert_eq!(it.edit(VolumeEdit::Reattach { node: OTHER, after: TOOL }), attached());
        assert!(it.edit(VolumeEdit::Resize(9)).is_err() && it.take("b").is_err());
        assert!(it.take(".export-1").is_err());
        assert!(it.snapshot(SnapshotEdit::Delete(snapshot)).is_err());
        assert_eq!(Guard::ClosureBarsUsers.without(|| it.attach(OTHER)), Ok(()));
    }
}

#[test]
fn only_the_last_rollback_opens_it_and_leaves_no_outdated_clients() {
    let (mut it, snapshot) = Cluster::rolling_back();
    it.step(OTHER, RewriteEdit::RollBack(snapshot)).unwrap();
    assert_eq!([it.step(TOOL, RewriteEdit::Refit(4)), it.detach()], [attached(), attached()]);
    it.attach(OTHER).and_then(|()| it.step(OTHER, RewriteEdit::Refit(4))).unwrap();
    it.detach().and_then(|()| it.attach(NodeId(3))).unwrap();
    assert!(it.volumes().closure(VOLUME).is_none() && !it.0.has_outdated_clients(VOLUME));
    assert_eq!(it.volumes().rollbacks(VOLUME), 2);
}

#[test]
fn a_snapshot_that_is_being_taken_is_given_up_when_the_volume_closes() {
    let mut it = Cluster::new(false);
    let earlier = it.take("a").unwrap();
    it.order(Action::BeginSnapshots(vec![(volume(), "b".into())])).unwrap();
    it.attach(TOOL).and_then(|()| it.step(TOOL, RewriteEdit::RollBack(earlier))).unwrap();
    assert!(it.order(Action::NameSnapshots(vec![(volume(), it.volumes().last_id)])).is_err());
}

#[test]
fn a_replica_opens_only_by_a_promotion_after_which_no_round_counts() {
    let (mut it, moment) = Cluster::replica();
    assert!(it.detach().is_err() && it.step(TOOL, RewriteEdit::RollBack(moment)).is_err());
    let strangers = Pairing { volume: VolumeId(10), ..pairing(0) };
    assert!(it.step(OTHER, RewriteEdit::Follow(strangers.into(), None)).is_err());
    let next = it.take(".moment-2").unwrap();
    it.step(OTHER, RewriteEdit::Promote).unwrap();
    assert!(it.step(TOOL, RewriteEdit::Receive(pairing(0).into(), next)).is_err());
    assert!(it.step(TOOL, RewriteEdit::Follow(pairing(0).into(), None)).is_err());
    assert_eq!(it.volumes().closure(VOLUME).unwrap().snapshot, Some(moment));
    it.promote(NodeId(3));
    assert_eq!(it.volumes().pairing(VOLUME).unwrap().promotions, 1);
}

#[test]
fn a_promoted_volume_follows_only_one_that_was_promoted_later() {
    let follows = |promotions| {
        let (mut it, _) = Cluster::replica();
        it.promote(OTHER);
        let present = it.attach(TOOL).and_then(|()| it.take("present")).unwrap();
        it.step(TOOL, RewriteEdit::Follow(pairing(promotions).into(), Some(present))).is_ok()
    };
    assert_eq!([0, 1, 2].map(follows), [false, false, true]);
    assert!(Guard::OnlyLatestPromotedOverwrites.without(|| follows(0)));
}

#[test]
fn a_restore_leaves_a_closed_volume_attached() {
    let mut map = Cluster::rolling_back().0.0.map().clone();
    let last = map.volumes.last_id;
    rebuild(&mut map, &[], last, &[].into(), &mut Findings::default());
    let mut restored = Cluster(MapState::restored(map));
    assert!(restored.volumes().attachment(VOLUME).is_some());
    assert_eq!(restored.attach(OTHER), attached());
}

#[test]
fn a_deleted_replica_takes_its_moments_along() {
    let (mut it, moment) = Cluster::replica();
    it.edit(VolumeEdit::Delete).unwrap();
    assert!(it.volumes().is_deleted(moment) && it.volumes().rewrites.0.is_empty());
}
