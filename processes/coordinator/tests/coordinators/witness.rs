//! Positions on real disks. The leader is frozen for each write, so that the map never has it.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use onecopy_cluster::{Interest, MapLink, NoteReader};
use onecopy_coordinator::restore::{self, Survey};
use onecopy_map_rules::restore::ShardCopy;
use onecopy_map_rules::witness::Tally;
use onecopy_net::Poller;
use onecopy_os::clock::now;
use onecopy_protocol::timing::TICK;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::notes::{Note, ShardNote};
use onecopy_wire::{ShardId, Time, Version};

use crate::changes::prepare;
use crate::harness::{Cluster, Watcher, eventually, takeover};

fn note_of(link: &MapLink, entry: &ShardEntry, asked: Time, position: Version) -> Note {
    let part = ShardNote { shard: entry.shard, term: entry.term, position: Some(position) };
    Note { author: entry.primary.unwrap(), epoch: link.mark().epoch, asked, shards: vec![part] }
}

/// That of the first shard.
pub struct Primary {
    pub entry: ShardEntry,
    link: MapLink,
    poller: Poller,
    reader: Arc<NoteReader>,
}

impl Primary {
    pub fn take_over(cluster: &Cluster) -> Self {
        let server = Watcher::new(&cluster.file, Interest::Everything);
        server.link.on_promise(|_, _| {});
        let entry = server.swap(takeover(&server.first_entry(ShardId(0)), 1));
        let poller = Poller::new(Duration::ZERO).unwrap();
        let reader = Arc::new(NoteReader { poller: poller.waker(), first_key: 0 });
        Self { entry, link: server.link, poller, reader }
    }

    /// The highest answer of a majority.
    pub fn note(&mut self, position: Version) -> Version {
        let Self { entry, link, poller, reader } = self;
        let (began, mut tally, mut is_late) = (now(), Tally::default(), false);
        eventually("a witness", || {
            let asked = now();
            link.gather_note(note_of(link, entry, asked, position));
            // A link sends notes only to those that have answered a request for a lease.
            if std::mem::replace(&mut is_late, true) {
                link.ask_lease(note_of(link, entry, asked, Version::ZERO));
            }
            while now() < asked + TICK {
                link.release_notes(reader);
                let ready = poller.wait(asked + TICK).unwrap();
                let answers = ready.iter().flat_map(|it| link.read_answers(reader, it));
                let mut counted = answers.filter_map(|it| {
                    tally.count(now(), &it, &it.shards[0]).filter(|_| it.asked >= began)
                });
                if let Some(witnessed) = counted.find(|it| it.position == Some(position)) {
                    return Some(witnessed.highest);
                }
            }
            None
        })
    }
}

/// All three are killed just after two, which it returns, have witnessed the start of the term.
fn killed_after_a_write() -> (Cluster, Primary, [u32; 2]) {
    let mut cluster = Cluster::running(3, 2);
    let mut primary = Primary::take_over(&cluster);
    let [leader, one, other] = cluster.settle()[..] else { unreachable!() };
    // Each follower must have applied the term.
    for frozen in [one, other] {
        cluster.freeze(frozen);
        primary.note(Version::ZERO);
        cluster.thaw(frozen);
    }
    cluster.freeze(leader);
    primary.note(primary.entry.start);
    cluster.ids().for_each(|id| cluster.kill(id));
    (cluster, primary, [one, other])
}

#[test]
fn a_position_outlasts_a_crash_of_all_and_then_a_change_of_the_set() {
    let (mut cluster, mut primary, _) = killed_after_a_write();
    fs::remove_dir_all(cluster.file.credentials.join("state")).unwrap();
    cluster.ids().for_each(|id| cluster.start(id));
    // A lone primary has no witness until its partner has spoken.
    let (entry, partner) = (primary.entry, primary.entry.home[1]);
    let Watcher { link, .. } = Watcher::of(partner, &cluster.file, Interest::Everything);
    link.on_promise(|_, _| {});
    let author = onecopy_wire::Member { server: partner, ..entry.primary.unwrap() };
    link.ask_lease(Note { author, shards: vec![], ..note_of(&link, &entry, now(), Version::ZERO) });
    assert_eq!(primary.note(Version::ZERO), primary.entry.start);
    let next = prepare(&mut cluster, &[0, 1, 3]);
    let written = primary.note(primary.entry.start.next());
    cluster.control.change_coordinators(next).unwrap();
    assert_eq!(cluster.control.map().unwrap().shards[0].floor, written);
}

#[test]
fn hosts_give_back_the_positions_of_directories_that_are_empty() {
    let (mut cluster, primary, witnesses) = killed_after_a_write();
    witnesses.into_iter().for_each(|id| cluster.wipe(id));
    cluster.ids().for_each(|id| cluster.start(id));
    assert_eq!(cluster.control.witnessed_map().unwrap().shards[0].floor, primary.entry.start);
}

#[test]
fn a_restore_judges_disks_by_the_positions_in_the_backup() {
    let (mut cluster, Primary { entry, link, .. }, [id, _]) = killed_after_a_write();
    let plan = |cluster: &Cluster, position| {
        let copy = ShardCopy { term: entry.term, position, complete: true, ..Default::default() };
        let survey = Survey {
            server: entry.home[0],
            history: Some(link.mark().history),
            mark: Some(link.mark()),
            shards: [(entry.shard, copy)].into(),
            ..Survey::default()
        };
        restore::plan(&cluster.file, id, &cluster.data(id), vec![survey], true).unwrap()
    };
    let old = Version(entry.start.0 - 1);
    assert_eq!(plan(&cluster, old).findings.behind, [entry.shard]);
    let whole = plan(&cluster, entry.start);
    assert_eq!(whole.findings.behind, []);

    // The restored coordinator writes over its file, and a second plan reads what was set aside.
    for id in cluster.ids() {
        restore::apply(&cluster.file, id, &cluster.data(id), &whole).unwrap();
        cluster.start(id);
    }
    cluster.settle();
    cluster.kill(id);
    assert_eq!(plan(&cluster, old).findings.behind, [entry.shard]);
}
