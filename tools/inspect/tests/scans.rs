//! The whole of each tool, against servers in which a test has planted damage.

mod fake;

use fake::{COMMITTED, Fake, Place, block};
use onecopy_cluster::Role;
use onecopy_inspect::{
    Audit, Holder, ServerState, Tier, Verdict, Watch, audit, last_copies, locate, lost_blocks,
    status,
};
use onecopy_wire::{NodeId, ServerId, ShardId, Version};

fn damage(audit: &Audit) -> [u64; 4] {
    [audit.duplicates, audit.stale, audit.miscounted, audit.diverged]
}

#[test]
fn a_sound_cluster_is_counted_exactly() {
    let fake = Fake::start(3, 2, 1000);
    fake.change(|world| world.frame(block(1)).readable = false);
    let audit = audit(&fake.file);
    assert!(audit.is_clean(), "{audit:?}");
    assert_eq!([audit.copies, audit.ram_copies, audit.hidden], [999, 500, 1]);
    assert_eq!([audit.servers, audit.database_nodes, audit.shards_compared], [3, 2, 24]);
}

#[test]
fn blocks_that_move_after_every_question_raise_no_alarm() {
    let fake = Fake::start(3, 2, 1000);
    fake.change(|world| world.restless = (0..1000).step_by(3).map(block).collect());
    for _ in 0..10 {
        let audit = audit(&fake.file);
        assert!(audit.is_clean() && audit.cleared > 0, "{audit:?}");
        assert!(locate(&fake.file, block(3)).copies.len() <= 1);
    }
}

#[test]
fn each_kind_of_damage_is_found_among_moving_blocks() {
    let fake = Fake::start(3, 2, 1000);
    fake.change(|world| {
        world.restless = (100..1000).step_by(3).map(block).collect();
        // A second copy, which also leaves the first unlisted.
        world.put(block(1), true);
        world.frame(block(2)).version = Version(COMMITTED.0 - 1);
        world.frame(block(3)).intact = false;
        let holder = world.place_of(block(5));
        world.caches.get_mut(&holder).unwrap().remove(&block(5));
        world.outdated_disk = Some((world.map.shards[4].home[1], ShardId(4)));
    });
    let audit = audit(&fake.file);
    assert_eq!(damage(&audit), [1, 2, 2, 1], "{audit:?}");
    assert_eq!(audit.findings.len(), 6);
    let tiers = Vec::from_iter(locate(&fake.file, block(1)).copies.iter().map(|copy| copy.tier));
    assert_eq!(tiers, [Tier::Ram, Tier::Database]);
}

#[test]
fn a_mirror_that_is_dropped_during_the_audit_has_not_diverged() {
    let fake = Fake::start(3, 2, 1000);
    fake.change(|world| {
        world.outdated_disk = Some((world.map.shards[4].home[1], ShardId(4)));
        world.drops_outdated_disk = true;
    });
    let audit = audit(&fake.file);
    assert_eq!((damage(&audit), audit.shards_compared), ([0; 4], 23), "{audit:?}");
}

#[test]
fn disks_that_differ_are_not_clean_for_a_primary_that_then_falls_silent() {
    let fake = Fake::start(3, 2, 1000);
    let primary = fake.change(|world| {
        let [primary, mirror] = world.map.shards[4].home;
        world.outdated_disk = Some((mirror, ShardId(4)));
        world.gives_one_status = Some(primary);
        primary
    });
    let audit = audit(&fake.file);
    let missed = Vec::from_iter(audit.unreachable.iter().map(|it| it.node.clone()));
    assert!(!audit.is_clean() && missed == [format!("server {primary}")], "{audit:?}");
}

#[test]
fn two_copies_in_different_slices_are_found_even_if_no_primary_answers() {
    let fake = Fake::start(6, 1, 60_000);
    // The node gives a slice the same number of frames as each server, and holds six times as many.
    fake.change(|world| [30_001, 59_999].map(|number| world.put(block(number), true)));
    let leased = audit(&fake.file);
    assert_eq!((damage(&leased), leased.copies), ([2, 0, 2, 0], 60_002), "{leased:?}");
    fake.change(|world| world.is_fenced = true);
    assert_eq!(damage(&audit(&fake.file)), [2, 0, 0, 0]);
}

#[test]
fn a_counter_that_disagrees_with_the_slots_is_found() {
    let fake = Fake::start(2, 1, 30_000);
    fake.change(|world| world.overcounting = Some(Place::Node(NodeId(0))));
    assert_eq!(damage(&audit(&fake.file)), [0, 0, 1, 0]);
}

#[test]
fn silent_processes_are_named_and_not_taken_for_empty() {
    let fake = Fake::start(3, 2, 1000);
    fake.change(|world| world.frozen = [Place::Ram(ServerId(1)), Place::Node(NodeId(1))].into());
    let audit = audit(&fake.file);
    assert!(!audit.is_clean() && !audit.found_damage(), "{audit:?}");
    let names = Vec::from_iter(audit.unreachable.iter().map(|it| it.node.as_str()));
    assert_eq!(names, ["server 1", r"database node 0000000000000001 (db\u{1b}[2J)"]);

    let status = status(&fake.file);
    assert_eq!((status.verdict, status.healthy), (Verdict::Unavailable, false));
    assert_eq!(status.servers[1].state, ServerState::Silent);
    let codes = Vec::from_iter(status.warnings.iter().map(|warning| warning.code));
    assert_eq!(codes, ["no-leader", "not-serving", "unprotected", "server-silent"]);
}

#[test]
fn one_stale_copy_is_found_among_a_thousand_processes() {
    let fake = Fake::start(750, 250, 200_000);
    fake.change(|world| world.frame(block(123_457)).version = Version(1));
    let audit = audit(&fake.file);
    assert_eq!((damage(&audit), audit.copies), ([0, 1, 0, 0], 200_000), "{audit:?}");
    assert_eq!([audit.servers, audit.database_nodes], [750, 250]);

    let location = locate(&fake.file, block(4));
    assert_eq!(location.version, Some(COMMITTED));
    assert_eq!(location.copies[0].node, Holder::Server(location.primary.unwrap()));
}

#[test]
fn every_lost_block_is_listed_once_and_a_repairable_one_is_only_counted() {
    let fake = Fake::start(2, 1, 0);
    let lost = 0..40_000;
    fake.change(|world| {
        for server in [0, 1].map(ServerId) {
            world.damaged.extend(lost.clone().map(|number| ((server, block(number)), true)));
        }
        world.damaged.insert((ServerId(1), block(50_000)), false);
    });
    let found = lost_blocks(&fake.file);
    assert!(found.unknown.is_empty() && found.by_volume[&block(0).volume()].iter().eq(lost));
    let (status, audit) = (status(&fake.file), audit(&fake.file));
    assert!(status.reported == Verdict::Degraded && !audit.is_clean());
    for damage in [status.damage, audit.damage] {
        assert_eq!((damage.lost_blocks, damage.damaged_copies), (40_000, 80_001));
    }

    fake.change(|world| world.frozen.insert(Place::Ram(ServerId(0))));
    assert_eq!(lost_blocks(&fake.file).unknown.len(), 8);
}

/// No server reads such a block without its partner.
#[test]
fn blocks_that_are_yet_to_be_compared_are_no_sound_copy() {
    let fake = Fake::start(3, 2, 10);
    assert_eq!(status(&fake.file).reported, Verdict::Healthy);
    fake.change(|world| world.unconfirmed = 1);
    let status = status(&fake.file);
    assert!(
        status.reported == Verdict::Degraded
            && status.damage.summary().unwrap().contains("comparing")
    );
    assert!(status.warnings.iter().any(|it| it.code == "blocks-uncompared"));
}

#[test]
fn a_server_is_up_while_a_move_to_it_waits_for_the_shards_first_server_to_lead() {
    let fake = Fake::start(3, 2, 0);
    fake.change(|world| {
        let entry = &mut world.map.shards[0];
        entry.newcomer = (0..3).map(ServerId).find(|it| !entry.home.contains(it));
        (entry.primary, entry.mirror) = (entry.mirror, entry.primary);
    });
    let status = status(&fake.file);
    assert!(status.servers.iter().all(|it| it.state == ServerState::Up), "{:?}", status.warnings);
    assert!(status.reported == Verdict::Healthy && !status.settled);
    assert_eq!((status.verdict, status.healthy), (Verdict::Unverified, false));
}

#[test]
fn status_asks_again_if_a_server_answered_before_its_shards_moved_to_it() {
    let fake = Fake::start(3, 1, 0);
    fake.change(|world| world.early_statuses = 2);
    assert_eq!(status(&fake.file).reported, Verdict::Healthy);
    fake.change(|world| world.early_statuses = usize::MAX);
    assert_eq!(status(&fake.file).verdict, Verdict::Unavailable);
}

#[test]
fn so_it_does_if_one_answered_before_the_lead_passed_to_it() {
    let fake = Fake::start(3, 1, 0);
    fake.change(|world| world.map.shards.iter_mut().for_each(|entry| entry.mirror = None));
    fake.change(|world| world.mirrors_statuses = 2);
    assert_eq!(status(&fake.file).reported, Verdict::Degraded);
    fake.change(|world| world.mirrors_statuses = usize::MAX);
    assert_eq!(status(&fake.file).verdict, Verdict::Unavailable);
}

#[test]
fn ok_to_stop_asks_again_if_a_partner_answered_before_its_shards_moved_to_it() {
    let fake = Fake::with_coordinator(2);
    fake.change(|world| world.early_statuses = 1);
    assert_eq!(last_copies(&fake.file, &[ServerId(1)]).unwrap(), []);
}

#[test]
fn a_mirrored_shard_that_does_not_serve_makes_the_cluster_unavailable() {
    let fake = Fake::with_coordinator(2);
    assert!(status(&fake.file).healthy);
    fake.change(|world| world.stopped_statuses = usize::MAX);
    let status = status(&fake.file);
    assert_eq!((status.verdict, status.healthy), (Verdict::Unavailable, false));
    assert_eq!((status.shards.not_serving.len(), status.shards.unprotected.len()), (1, 0));
}

#[test]
fn status_waits_for_the_end_of_a_hand_over() {
    let fake = Fake::with_coordinator(2);
    fake.change(|world| world.stopped_statuses = 2);
    let status = status(&fake.file);
    assert!(status.healthy && status.shards.not_serving.is_empty(), "{:?}", status.warnings);
}

#[test]
fn a_long_audit_dials_no_more_than_it_asks_at_once() {
    let fake = Fake::start(3, 2, 60_000);
    assert!(audit(&fake.file).is_clean());
    // Its widest step compares the disks of 3 pairs, in 4 streams each. A slow dial is also
    // tried through both other servers.
    assert!(fake.change(|world| world.dials) <= 24 * 3);
}

#[test]
fn a_watch_dials_once_and_believes_no_server_that_has_been_revoked_since() {
    let (mut fake, watch) = (Fake::start(3, 1, 0), Watch::default());
    let answering = |fake: &Fake| watch.servers(&fake.file).iter().flat_map(|it| it.pid).count();
    assert_eq!([(); 10].map(|()| answering(&fake)), [3; 10]);
    assert!(fake.change(|world| world.dials) <= 3 * 3, "one dial each, by three ways at most");

    let credential = fake.file.credential_of(Role::Server(ServerId(1))).unwrap();
    fake.file.revoked.insert(credential.serial());
    assert_eq!(answering(&fake), 2);
}
