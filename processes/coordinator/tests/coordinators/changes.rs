//! Changes of the set of coordinators, with crashes, old disks and old cluster files.

use std::time::Duration;
use std::{fs, thread};

use onecopy_cluster::{Control, ControlError, CoordinatorState, Interest, Role, VoterSet};
use onecopy_wire::{ServerId, ShardId};

use crate::harness::{Cluster, Watcher, eventually, takeover};

const NEXT: &str = "next.toml";

/// Starts those of `ids` that are new, and returns the set to change to.
pub fn prepare(cluster: &mut Cluster, ids: &[u32]) -> VoterSet {
    let (first_new, generation) =
        (cluster.ids().end, cluster.control.voter_set().unwrap().generation);
    let members = cluster.draft(NEXT, ids);
    for entry in members.iter().filter(|it| it.id >= first_new) {
        cluster.start_with(entry.id, NEXT);
        eventually("it to answer", || cluster.control.status_of(entry).pid);
    }
    VoterSet { generation: generation + 1, members }
}

fn change(cluster: &mut Cluster, ids: &[u32]) {
    let next = prepare(cluster, ids);
    cluster.control.change_coordinators(next).unwrap();
    assert_members(cluster, ids);
}

fn assert_members(cluster: &Cluster, ids: &[u32]) {
    eventually("the set to be at work", || {
        let mut settled = cluster.settle();
        settled.sort_unstable();
        (settled == ids).then_some(())
    });
}

fn await_problem(cluster: &mut Cluster, id: u32, words: &str) {
    let entry = cluster.draft("one.toml", &[id]).remove(0);
    eventually(words, || cluster.control.status_of(&entry).problem?.contains(words).then_some(()));
}

fn assert_unavailable(control: Control) {
    let answer = control.with_timeout(Duration::from_secs(3)).create_volume("never", 1);
    assert!(matches!(answer, Err(ControlError::Unavailable(_))), "{answer:?}");
}

#[test]
fn a_link_follows_the_coordinators_until_none_of_its_file_is_left() {
    let mut cluster = Cluster::running(3, 2);
    let watcher = Watcher::new(&cluster.file, Interest::Everything);
    let mut entry = watcher.first_entry(ShardId(0));
    for (ids, drained) in
        [(&[0, 1, 2, 3, 4][..], &[][..]), (&[2, 3, 4], &[0, 1]), (&[3, 4, 5], &[2])]
    {
        change(&mut cluster, ids);
        drained.iter().for_each(|&id| cluster.kill(id));
        entry = watcher.swap(takeover(&entry, 1));
    }
    cluster.kill(cluster.settle()[0]);
    entry = watcher.swap(takeover(&entry, 1));
    assert_eq!(watcher.link.control().map().unwrap().shards[0], entry);
}

#[test]
fn new_coordinators_form_no_map_of_their_own() {
    let mut cluster = Cluster::running(3, 2);
    cluster.control.create_volume("kept", 1).unwrap();
    cluster.ids().for_each(|id| cluster.kill(id));
    cluster.wipe(2);
    let mut file = cluster.file.clone();
    file.coordinators = cluster.draft(NEXT, &[0, 1, 2, 3, 4]);
    (2..5).for_each(|id| cluster.start_with(id, NEXT));
    assert_unavailable(Control::new(&file));
    // A file alone changes nothing.
    (0..2).for_each(|id| cluster.start_with(id, NEXT));
    assert_eq!(cluster.volume_names(), ["kept"]);
    assert_members(&cluster, &[0, 1, 2]);
    await_problem(&mut cluster, 3, "yet to be added");
}

#[test]
fn old_and_empty_disks_with_old_files_do_not_bring_the_old_set_back() {
    let mut cluster = Cluster::running(3, 2);
    let old = [0, 2].map(|id| (id, fs::read(cluster.log(id)).unwrap()));
    cluster.kill(2);
    change(&mut cluster, &[0, 1, 3]);
    cluster.control.create_volume("kept", 1).unwrap();
    // The other two disks will be lost, and they alone may have been its majority.
    eventually("the surviving disk to hold it", || {
        fs::read(cluster.log(1)).unwrap().windows(4).position(|it| it == b"kept")
    });
    for is_empty in [false, true] {
        [0, 1, 3].into_iter().for_each(|id| cluster.kill(id));
        for (id, log) in &old {
            if is_empty {
                cluster.wipe(*id)
            } else {
                fs::write(cluster.log(*id), log).unwrap()
            }
            cluster.start(*id);
        }
        // They are a majority of the old set.
        assert_unavailable(Control::new(&cluster.file));
        cluster.start(1);
        await_problem(&mut cluster, 2, "was drained");
        assert_unavailable(Control::new(&cluster.file));
        cluster.wipe(3);
        cluster.start_with(3, NEXT);
        assert_members(&cluster, &[0, 1, 3]);
        assert_eq!(cluster.volume_names(), ["kept"]);
        cluster.kill(2);
    }
}

#[test]
fn a_drained_coordinator_that_slept_through_the_change_votes_no_more() {
    let mut cluster = Cluster::running(5, 2);
    [3, 4].into_iter().for_each(|id| cluster.freeze(id));
    change(&mut cluster, &[0, 1, 2]);
    [1, 2].into_iter().for_each(|id| cluster.freeze(id));
    [3, 4].into_iter().for_each(|id| cluster.thaw(id));
    assert_unavailable(Control::new(&cluster.file));
    [1, 2].into_iter().for_each(|id| cluster.thaw(id));
    await_problem(&mut cluster, 3, "was drained");
    assert_members(&cluster, &[0, 1, 2]);
}

/// Each round replaces the leader, and kills some processes at one step of that.
#[test]
fn a_crash_at_any_step_loses_nothing() {
    use CoordinatorState::{Follower, Leader, Recovering};
    let mut cluster = Cluster::running(3, 2);
    let mut made = Vec::new();
    for (step, victims) in (0..4).flat_map(|step| [0..1, 1..2, 3..4, 0..4].map(|it| (step, it))) {
        made.push(format!("v{}", made.len()));
        cluster.control.create_volume(made.last().unwrap(), 1).unwrap();
        let mut all = cluster.settle();
        let before = cluster.draft("before.toml", &all);
        all.push(cluster.ids().end);
        let mut ids = all[1..].to_vec();
        ids.sort_unstable();
        let (next, control) = (prepare(&mut cluster, &ids), cluster.control.clone());
        let length = |cluster: &Cluster| fs::metadata(cluster.log(all[0])).unwrap().len();
        let (logged, state) = (length(&cluster), |entry| control.status_of(entry).state);
        thread::scope(|scope| {
            let changing = scope.spawn(|| {
                eventually("the change", || control.change_coordinators(next.clone()).ok());
            });
            // Asked for; in the leader's log; known to the leader; and at work.
            while !changing.is_finished()
                && match step {
                    0 => false,
                    1 => length(&cluster) == logged,
                    2 => state(&before[0]) != Recovering,
                    _ => !matches!(state(&next.members[2]), Leader | Follower),
                }
            {}
            all[victims.clone()].iter().for_each(|&id| cluster.kill(id));
            for &id in &all[victims] {
                cluster.start_with(id, if id == all[3] { NEXT } else { "before.toml" });
            }
        });
        cluster.kill(all[0]);
        assert_members(&cluster, &ids);
        assert_eq!(cluster.volume_names(), made);
    }
}

#[test]
fn unsafe_changes_are_refused() {
    let mut cluster = Cluster::running(5, 2);
    change(&mut cluster, &[0, 1, 2]);
    for (generation, ids, words) in [
        (2, &[0][..], "3 or 5"),
        (2, &[0, 5, 6], "may not be a majority"),
        (2, &[0, 1, 4], "an id above 4"),
        (2, &[0, 1, 5], "coordinator 5 at"),
        (1, &[0, 1, 5], "changed meanwhile"),
    ] {
        let next = VoterSet { generation, members: cluster.draft(NEXT, ids) };
        let refusal = cluster.control.change_coordinators(next).unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
    }
    let server = cluster.file.credential_of(Role::Server(ServerId(0))).unwrap();
    let control = Control::with_credential(&cluster.file, server);
    let refusal = control.change_coordinators(VoterSet::default()).unwrap_err().to_string();
    assert!(refusal.contains("administrator"), "{refusal}");
    assert_eq!(cluster.control.voter_set().unwrap().generation, 1);
}
