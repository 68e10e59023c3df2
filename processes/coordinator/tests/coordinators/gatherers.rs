//! A gatherer carries other servers' notes, and can make up none.

use onecopy_auth::Credential;
use onecopy_cluster::bundles::{Bundle, GatheredAnswer, GatheredNote, Parcel, Tunnel};
use onecopy_cluster::messages::{Call, MapMark, Purpose};
use onecopy_cluster::{Interest, Role};
use onecopy_map_rules::witness::NoteKind;
use onecopy_net::Connection;
use onecopy_os::clock::now;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::notes::{Note, ShardNote};
use onecopy_wire::{ServerId, ShardId, Version};

use crate::harness::{Cluster, Watcher, eventually, receive, takeover};

/// One coordinator, the primary of its first shard, and a gatherer that has no part in that shard.
struct Scene {
    cluster: Cluster,
    entry: ShardEntry,
    seen: MapMark,
    gatherer: Credential,
    trunk: Connection,
    tunnels: u32,
}

impl Scene {
    fn new() -> Self {
        let cluster = Cluster::running(1, 4);
        let watcher = Watcher::new(&cluster.file, Interest::Everything);
        let entry = watcher.swap(takeover(&watcher.first_entry(ShardId(0)), 1));
        let outsider = (0..4).map(ServerId).find(|&id| !entry.involves(id)).unwrap();
        let gatherer = cluster.file.credential_of(Role::Server(outsider)).unwrap();
        let trunk = cluster.connect(&gatherer, Purpose::Call);
        trunk.send(&Call::Gather).unwrap();
        Self { seen: watcher.link.mark(), cluster, entry, gatherer, trunk, tunnels: 0 }
    }

    fn primary(&self) -> Credential {
        self.cluster.file.credential_of(Role::Server(self.entry.primary.unwrap().server)).unwrap()
    }

    /// What comes back in the bundle that answers it.
    fn carry(&self, parcel: Parcel) -> Vec<u8> {
        self.trunk.send(&Bundle { sent: now(), parcels: vec![(7, parcel)] }).unwrap();
        let answer: Bundle = receive(&self.trunk);
        answer.parcels.into_iter().flat_map(|(_, it)| it.bytes).collect()
    }

    fn open(&mut self, credential: &Credential) -> Tunnel {
        self.tunnels += 1;
        let mut tunnel = Tunnel::dial(self.tunnels, credential, 0);
        while let Some(parcel) = tunnel.pending() {
            tunnel.receive::<GatheredAnswer>(&self.carry(parcel)).unwrap();
        }
        tunnel
    }

    /// A request for a lease is answered in the same bundle, and its position counts too.
    fn note(&self, tunnel: &mut Tunnel, step: u64) -> Parcel {
        let ShardEntry { shard, term, start, .. } = self.entry;
        let shards = vec![ShardNote { shard, term, position: Some(Version(start.0 + step)) }];
        let (author, epoch) = (self.entry.primary.unwrap(), self.seen.epoch);
        let note = Note { author, epoch, asked: now(), shards };
        tunnel.seal(&GatheredNote(NoteKind::Lease, self.seen, note))
    }

    /// How far past the term's start the coordinator's position is, once it has taken this note.
    fn highest_after(&self, tunnel: &mut Tunnel, step: u64) -> Option<u64> {
        let bytes = self.carry(self.note(tunnel, step));
        let GatheredAnswer(_, promise) = tunnel.receive(&bytes).unwrap().pop()?;
        Some(promise?.shards[0].highest.0 - self.entry.start.0)
    }
}

#[test]
fn a_gatherer_can_neither_write_a_members_note_nor_change_or_repeat_one() {
    let mut scene = Scene::new();
    let mut own = scene.open(&scene.gatherer.clone());
    assert_eq!(scene.highest_after(&mut own, 9), None);

    let mut members = scene.open(&scene.primary());
    let mut changed = scene.note(&mut members, 8);
    changed.bytes[20] ^= 1;
    assert_eq!(scene.carry(changed), b"");

    let mut members = scene.open(&scene.primary());
    let Parcel { tunnel, bytes } = scene.note(&mut members, 1);
    assert_ne!(scene.carry(Parcel { tunnel, bytes: bytes.clone() }), b"");
    assert_eq!(scene.carry(Parcel { tunnel, bytes }), b"");

    let mut members = scene.open(&scene.primary());
    assert_eq!(scene.highest_after(&mut members, 2), Some(2));
}

#[test]
fn nor_can_it_change_an_answer() {
    let mut scene = Scene::new();
    let mut tunnel = scene.open(&scene.primary());
    let mut answer = scene.carry(scene.note(&mut tunnel, 1));
    answer[20] ^= 1;
    assert!(tunnel.receive::<GatheredAnswer>(&answer).is_err());
}

#[test]
fn a_revoked_author_is_refused_behind_a_sound_gatherer() {
    let mut scene = Scene::new();
    let mut tunnel = scene.open(&scene.primary());
    assert_eq!(scene.highest_after(&mut tunnel, 1), Some(1));
    scene.cluster.control.revoke(scene.primary().serial()).unwrap();
    eventually("a refusal", || scene.highest_after(&mut tunnel, 1).is_none().then_some(()));
    assert!(scene.open(&scene.primary()).peer().is_none());
    assert!(scene.open(&scene.gatherer.clone()).peer().is_some());
}
