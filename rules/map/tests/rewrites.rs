//! Who may touch a closed volume, and which of two paired volumes may overwrite the other.

use onecopy_map_rules::RewriteStep::{Begin, GiveUp, Grow, Open, Receive, Turn};
use onecopy_map_rules::restore::{Findings, rebuild};
use onecopy_map_rules::{
    Action, CloseFor, MapState, Order, Refusal, RewriteEdit, RewriteStep, Seen, SnapshotEdit,
    VolumeEdit, VolumeRef, awaits_older_tool, initial_map,
};
use onecopy_protocol::guard::Guard;
use onecopy_wire::attachment::Attachment;
use onecopy_wire::map::{ClusterMap, Volumes};
use onecopy_wire::rewrite::{Base, Pairing};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ClusterId, NodeId, ServerId, Version, VolumeId};

const VOLUME: VolumeId = VolumeId(1);
const TOOL: NodeId = NodeId(1);
const OTHER: NodeId = NodeId(2);
const OPEN: RewriteStep = Open { blocks: 8, salvage: false, keeps_goal: false };

#[derive(Clone)]
struct Cluster(MapState);

fn volume() -> VolumeRef {
    VolumeRef { id: VOLUME, name: "v".into() }
}

fn pairing(promotions: u64) -> Box<Pairing> {
    let (cluster, volume) = (ClusterId(7), VolumeId(9));
    Pairing { cluster, volume, promotions, taken_at: 0, interval: None, bases: None }.into()
}

fn attached() -> Result<(), Refusal> {
    Err(Refusal::Attached("v".into()))
}

fn taken_over() -> Result<(), Refusal> {
    Err(Refusal::TakenOver("v".into()))
}

impl Cluster {
    fn new(importing: bool) -> Self {
        Self::of_version(ClusterVersion::NEWEST, importing)
    }

    fn of_version(version: ClusterVersion, importing: bool) -> Self {
        let map = initial_map(&[(ServerId(0), 0), (ServerId(1), 1)]).unwrap();
        let mut it = Self(MapState::new(ClusterMap { version, ..map }));
        it.order(Action::CreateVolume { name: "v".into(), blocks: 8, importing }).unwrap();
        it
    }

    /// A tool is rolling it back to the snapshot that this gives.
    fn rolling_back() -> (Self, VolumeId) {
        let mut it = Self::new(false);
        let snapshot = it.take("a").unwrap();
        it.close(CloseFor::Holding).and_then(|()| it.step(Begin(snapshot))).unwrap();
        (it, snapshot)
    }

    /// A tool has given it a whole moment.
    fn replica() -> (Self, VolumeId) {
        let mut it = Self::new(true);
        it.close(CloseFor::Rounds(pairing(0))).unwrap();
        assert_eq!(it.close(CloseFor::Promotion), Err(Refusal::NoWholeMoment("v".into())));
        let moment = it.take(".moment-1").unwrap();
        it.step(Receive { pairing: pairing(0), moment, blocks: 8 }).unwrap();
        (it, moment)
    }

    fn volumes(&self) -> &Volumes {
        &self.0.map().volumes
    }

    fn blocks(&self) -> u64 {
        self.volumes().by_id[&VOLUME].blocks
    }

    fn token(&self) -> Attachment {
        self.volumes().attachment(VOLUME).unwrap()
    }

    fn seen(&self) -> Seen {
        Seen::of(self.volumes(), VOLUME)
    }

    fn order(&mut self, action: Action) -> Result<(), Refusal> {
        self.order_as_of(self.0.basis(&action), action)
    }

    /// By way of the edits that a log would hold.
    fn order_as_of(&mut self, basis: u64, action: Action) -> Result<(), Refusal> {
        let id = (1..).find(|&it| !self.0.has_receipt(it)).unwrap();
        let order = Order { id, basis, action };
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
        self.edit(VolumeEdit::Detach(self.token()))
    }

    fn rewrite(&mut self, edit: RewriteEdit) -> Result<(), Refusal> {
        self.order(Action::Rewrite { volume: volume(), node: TOOL, edit })
    }

    fn close(&mut self, purpose: CloseFor) -> Result<(), Refusal> {
        self.rewrite(RewriteEdit::Close(purpose, self.seen()))
    }

    /// Of the tool that has the volume.
    fn step(&mut self, step: RewriteStep) -> Result<(), Refusal> {
        self.rewrite(RewriteEdit::Step(self.token(), step))
    }

    fn snapshot(&mut self, edit: SnapshotEdit) -> Result<(), Refusal> {
        self.order(Action::Snapshot { volume: volume(), edit })
    }

    fn take(&mut self, name: &str) -> Result<VolumeId, Refusal> {
        self.order(Action::BeginSnapshots(vec![(volume(), name.into())]))?;
        let id = self.volumes().last_id;
        self.order(Action::NameSnapshots(vec![(volume(), id)])).map(|()| id)
    }

    fn promote(&mut self) {
        self.close(CloseFor::Promotion).and_then(|()| self.step(OPEN)).unwrap();
    }
}

#[test]
fn users_can_neither_attach_nor_change_a_closed_volume_nor_take_its_snapshot_away() {
    for (mut it, snapshot) in [Cluster::rolling_back(), Cluster::replica()] {
        // Anyone can read the tool's node and token in the map.
        assert_eq!([it.attach(OTHER), it.attach(TOOL), it.detach()], [(); 3].map(|()| attached()));
        assert_eq!(it.edit(VolumeEdit::Reattach { node: OTHER, after: TOOL }), attached());
        assert!(it.edit(VolumeEdit::Resize(9)).is_err() && it.take("b").is_err());
        assert!(it.take(".export-1").is_err() && it.step(GiveUp).is_err());
        assert!(it.snapshot(SnapshotEdit::Delete(snapshot)).is_err());
        assert_eq!(Guard::ClosureBarsUsers.without(|| it.attach(OTHER)), Ok(()));
    }
}

#[test]
fn only_the_last_rollback_opens_it_and_leaves_no_outdated_clients() {
    let (mut it, snapshot) = Cluster::rolling_back();
    let first = it.token();
    it.close(CloseFor::Holding).unwrap();
    for step in [Begin(snapshot), Grow(9), OPEN] {
        assert_eq!(it.rewrite(RewriteEdit::Step(first, step)), taken_over());
    }
    it.step(Begin(snapshot)).and_then(|()| it.step(OPEN)).unwrap();
    it.attach(OTHER).unwrap();
    assert!(it.volumes().closure(VOLUME).is_none() && !it.0.has_outdated_clients(VOLUME));
    assert_eq!(it.volumes().rollbacks(VOLUME), 1);
    assert_eq!(it.step(Begin(snapshot)), taken_over(), "an engine's attachment is no token");
}

#[test]
fn a_tool_that_wakes_before_it_has_closed_is_refused_even_after_a_whole_rollback() {
    let mut it = Cluster::new(false);
    let (snapshot, seen) = (it.take("a").unwrap(), it.seen());
    it.close(CloseFor::Holding).and_then(|()| it.step(Begin(snapshot))).unwrap();
    assert_eq!(it.rewrite(RewriteEdit::Close(CloseFor::Holding, seen)), taken_over());
    it.step(OPEN).unwrap();
    assert_eq!(it.rewrite(RewriteEdit::Close(CloseFor::Holding, seen)), taken_over());
}

#[test]
fn a_tool_that_gives_up_has_begun_no_new_history() {
    let mut it = Cluster::new(false);
    it.close(CloseFor::Holding).unwrap();
    assert!(it.step(OPEN).is_err() && it.close(CloseFor::Promotion).is_err());
    it.step(GiveUp).unwrap();
    assert_eq!((it.volumes().rollbacks(VOLUME), it.volumes().attachment(VOLUME)), (0, None));
}

#[test]
fn a_closed_volume_is_never_smaller_than_its_goal() {
    let mut it = Cluster::new(false);
    let small = it.take("small").unwrap();
    let large = it.edit(VolumeEdit::Resize(16)).and_then(|()| it.take("large")).unwrap();
    it.close(CloseFor::Holding).and_then(|()| it.step(Begin(small))).unwrap();
    assert_eq!(it.blocks(), 16);
    it.step(OPEN).unwrap();
    it.close(CloseFor::Holding).unwrap();
    assert_eq!(it.step(Begin(large)), Err(Refusal::StillShrinking("v".into())));
    it.step(GiveUp).unwrap();

    let (mut it, _) = Cluster::replica();
    it.step(Grow(4)).unwrap();
    let moment = it.take(".moment-2").unwrap();
    assert_eq!(it.blocks(), 8);
    it.step(Receive { pairing: pairing(0), moment, blocks: 4 }).unwrap();
    assert_eq!((it.blocks(), it.volumes().blocks_of(moment)), (4, Some(4)));
}

#[test]
fn a_snapshot_that_is_being_taken_is_given_up_when_the_volume_closes() {
    let mut it = Cluster::new(false);
    it.order(Action::BeginSnapshots(vec![(volume(), "b".into())])).unwrap();
    it.close(CloseFor::Holding).unwrap();
    assert!(it.order(Action::NameSnapshots(vec![(volume(), it.volumes().last_id)])).is_err());
}

#[test]
fn a_replica_opens_only_by_a_promotion_after_which_no_round_counts() {
    let (mut it, moment) = Cluster::replica();
    assert!(it.step(OPEN).is_err() && it.step(Begin(moment)).is_err());
    assert!(it.close(CloseFor::Holding).is_err());
    let strangers = Pairing { volume: VolumeId(10), ..*pairing(0) };
    assert!(it.close(CloseFor::Rounds(strangers.into())).is_err());
    let (next, token) = (it.take(".moment-2").unwrap(), it.token());
    it.close(CloseFor::Promotion).unwrap();
    let receive = Receive { pairing: pairing(0), moment: next, blocks: 8 };
    assert_eq!(it.rewrite(RewriteEdit::Step(token, receive.clone())), taken_over());
    assert!(it.step(receive).is_err() && it.close(CloseFor::Rounds(pairing(0))).is_err());
    assert_eq!(it.volumes().closure(VOLUME).unwrap().snapshot, Some(moment));
    it.promote();
    assert!(it.close(CloseFor::Rounds(pairing(0))).is_err());
    assert_eq!(it.volumes().pairing(VOLUME).unwrap().promotions, 1);
}

#[test]
fn the_list_of_volumes_has_none_of_a_replicas_cuts() {
    let (mut it, _) = Cluster::replica();
    let (mark, cuts) = (Default::default(), vec![Version(1 << 40); 16384]);
    let base = Base { volume: VOLUME, mark, losses: 0, cuts };
    let sent = Pairing { bases: Some([base.clone(), base]), ..*pairing(0) };
    let moment = it.take(".moment-2").unwrap();
    it.step(Receive { pairing: sent.clone().into(), moment, blocks: 8 }).unwrap();
    let listed = it.volumes().pairing(VOLUME).unwrap().bases.as_ref().unwrap();
    assert!(listed.iter().all(|base| base.cuts.is_empty()));
    assert_eq!(it.0.pairing(VOLUME), Some((sent, None)));
}

#[test]
fn a_moment_stays_under_a_lasting_name_if_its_promotion_has_lost_a_block() {
    let (mut it, moment) = Cluster::replica();
    it.close(CloseFor::Promotion).unwrap();
    it.step(Open { blocks: 8, salvage: false, keeps_goal: true }).unwrap();
    assert!(!it.volumes().snapshot(moment).unwrap().1.is_temporary());
}

#[test]
fn a_promoted_volume_follows_only_one_that_was_promoted_later_whoever_its_partner_was() {
    let follows = |cluster, promotions| {
        let (mut it, _) = Cluster::replica();
        it.promote();
        let present = it.close(CloseFor::Holding).and_then(|()| it.take(".moment-2")).unwrap();
        let pairing = Pairing { cluster, ..*pairing(promotions) }.into();
        it.step(Turn { pairing, present, has_diverged: false }).is_ok()
    };
    for cluster in [7, 8].map(ClusterId) {
        assert_eq!([0, 1, 2].map(|it| follows(cluster, it)), [false, false, true]);
    }
    assert!(Guard::OnlyLatestPromotedOverwrites.without(|| follows(ClusterId(7), 0)));
}

#[test]
fn a_restore_leaves_a_closed_volume_attached_and_its_goal_only_to_a_salvage() {
    let mut map = Cluster::rolling_back().0.0.map().clone();
    let last = map.volumes.last_id;
    rebuild(&mut map, &[], last, &[].into(), &mut Findings::default());
    map.volumes.snapshots.0.clear();
    let mut restored = Cluster(MapState::restored(map));
    assert!(restored.volumes().attachment(VOLUME).is_some());
    assert_eq!(restored.attach(OTHER), attached());
    restored.close(CloseFor::Holding).unwrap();
    assert_eq!(restored.step(OPEN), Err(Refusal::GoalDoubtful("v".into())));
    restored.step(Open { blocks: 8, salvage: true, keeps_goal: false }).unwrap();
}

#[test]
fn a_deleted_volume_takes_its_moment_or_its_goal_along_unless_that_has_a_clone() {
    for (mut it, snapshot) in [Cluster::replica(), Cluster::rolling_back()] {
        it.edit(VolumeEdit::Delete).unwrap();
        assert!(it.volumes().is_deleted(snapshot) && it.volumes().rewrites.0.is_empty());
    }
    let (mut it, snapshot) = Cluster::rolling_back();
    it.order(Action::Clone { volume: volume(), snapshot, name: "c".into() }).unwrap();
    assert!(matches!(it.edit(VolumeEdit::Delete), Err(Refusal::HasClone(..))));
}

#[test]
fn a_rollback_of_version_7_goes_on_until_the_finalize_and_is_then_finished_with_a_token() {
    let mut it = Cluster::of_version(ClusterVersion(7), false);
    let snapshot = it.take("a").unwrap();
    assert_eq!(it.close(CloseFor::Holding), Err(Refusal::RewritesNeedUpgrade));
    it.attach(TOOL).and_then(|()| it.rewrite(RewriteEdit::RollBack(snapshot))).unwrap();
    it.rewrite(RewriteEdit::Refit(4)).unwrap();
    assert_eq!(it.clone().detach(), Ok(()));
    it.order(Action::Finalize(ClusterVersion(8))).unwrap();
    assert_eq!(it.rewrite(RewriteEdit::RollBack(snapshot)), Err(Refusal::ToolTooOld));
    assert_eq!(it.detach(), attached());
    it.close(CloseFor::Holding).and_then(|()| it.edit(VolumeEdit::FinishShrink)).unwrap();
    it.step(Begin(snapshot)).and_then(|()| it.step(OPEN)).unwrap();
    assert_eq!(it.blocks(), 8);
}

fn replica_of_version_7() -> Cluster {
    let mut it = Cluster::of_version(ClusterVersion(7), true);
    it.rewrite(RewriteEdit::Follow(pairing(0), None)).and_then(|()| it.attach(TOOL)).unwrap();
    let moment = it.take(".moment-1").unwrap();
    it.rewrite(RewriteEdit::Receive(pairing(0), moment)).unwrap();
    it
}

#[test]
fn a_finalize_takes_a_replica_from_its_service_of_version_7_and_from_no_later_one() {
    let mut it = replica_of_version_7();
    let before = it.volumes().closure(VOLUME).unwrap();
    it.order(Action::Finalize(ClusterVersion(8))).unwrap();
    let after = it.volumes().closure(VOLUME).unwrap();
    assert!(after.node != TOOL && after.is_replica && after.snapshot == before.snapshot);
    it.close(CloseFor::Rounds(pairing(0))).unwrap();
    it.order(Action::Finalize(ClusterVersion(8))).unwrap();
    assert_eq!(it.volumes().closure(VOLUME), Some(before));
}

#[test]
fn the_finalize_waits_while_a_service_of_version_7_is_yet_to_attach() {
    let (mut it, next) = (replica_of_version_7(), NodeId(TOOL.0 + 1));
    assert!(!awaits_older_tool(it.volumes(), VOLUME));
    let edit = RewriteEdit::Follow(pairing(0), None);
    it.order(Action::Rewrite { volume: volume(), node: next, edit }).unwrap();
    let finalize = || Action::Finalize(ClusterVersion(8));
    assert!(awaits_older_tool(it.volumes(), VOLUME));
    assert_eq!(it.order(finalize()).err(), Some(Refusal::OlderRoundBegun("v".into())));
    it.attach(next).unwrap();
    it.order(finalize()).unwrap();
    assert!(!awaits_older_tool(it.volumes(), VOLUME));
}

#[test]
fn a_promotion_with_a_token_needs_no_finalize_and_leaves_what_one_of_version_7_does() {
    let (mut new, mut old) = (replica_of_version_7(), replica_of_version_7());
    assert_eq!(new.close(CloseFor::Rounds(pairing(0))), Err(Refusal::RewritesNeedUpgrade));
    new.close(CloseFor::Promotion).unwrap();
    old.rewrite(RewriteEdit::Promote).unwrap();
    assert_eq!(new.volumes().rewrites, old.volumes().rewrites);
    new.step(Grow(8)).and_then(|()| new.step(OPEN)).and_then(|()| old.detach()).unwrap();
    assert_eq!(new.volumes().rewrites, old.volumes().rewrites);
    assert_eq!(new.volumes().by_id, old.volumes().by_id);
}

#[test]
fn a_sweep_outlasts_snapshots_but_not_another_shrink_to_the_same_size() {
    let finishes = |meanwhile: fn(&mut Cluster)| {
        let mut it = Cluster::new(false);
        assert!(it.edit(VolumeEdit::Resize(4)).is_err(), "an operator may order that");
        it.edit(VolumeEdit::Shrink(4)).unwrap();
        let basis = it.volumes().revision;
        meanwhile(&mut it);
        let finish = Action::Volume { volume: volume(), edit: VolumeEdit::FinishShrink };
        it.order_as_of(basis, finish) != Err(Refusal::Stale)
    };
    assert!(finishes(|it| _ = it.take(".replicate-1").unwrap()));
    assert!(!finishes(|it| it.edit(VolumeEdit::Shrink(2)).unwrap()));
    assert!(!finishes(|it| {
        let again = [VolumeEdit::FinishShrink, VolumeEdit::Resize(8), VolumeEdit::Shrink(4)];
        again.into_iter().try_for_each(|edit| it.edit(edit)).unwrap();
    }));
}
