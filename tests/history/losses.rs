//! `accept-loss` and `declare-lost` give up no more than is gone, and say what is.

use std::time::Duration;
use std::time::Instant;
use std::{fs, thread};

use onecopy_client::{Error, Failure};
use onecopy_cluster::{Control, ControlError, Succession};
use onecopy_inspect::{ServerState, status, who_hears};
use onecopy_protocol::timing::{LEASE, LOST_AFTER};
use onecopy_wire::{BlockAddr, ServerId};
use serde_json::json;

use crate::common::{
    Onecopy, TestCluster, eventually, let_disks_note_their_commits, pattern, server,
};
use crate::{BLOCKS, COORDINATORS, copy, expect, filled, kill_all, supervise, swap_disk, write};

fn await_state(cluster: &TestCluster, id: usize, state: ServerState) {
    eventually(&format!("server {id} is {state:?}"), || {
        let status = status(cluster.file());
        status.has_leader() && status.servers[id].state == state
    });
}

/// Server 1 stops with round 2, and server 0 with round 3. A spare disk of server 0 has round 1.
fn stranded() -> TestCluster {
    stranded_after(Duration::ZERO)
}

/// Server 1 runs for `rest` after its last write.
fn stranded_after(rest: Duration) -> TestCluster {
    let mut cluster = filled(TestCluster::start(2));
    cluster.kill(server(0));
    copy(cluster.data_dir(server(0)), &cluster.data_dir(server(0)).with_extension("spare"));
    supervise(&mut cluster);
    write(&cluster, "v", 2);
    thread::sleep(rest);
    cluster.kill(server(1));
    write(&cluster, "v", 3);
    cluster.kill(server(0));
    cluster
}

fn accept_the_loss_of_server_0(mut cluster: TestCluster, is_empty: bool) -> TestCluster {
    swap_disk(&mut cluster, server(0));
    if is_empty {
        fs::remove_dir_all(cluster.data_dir(server(0))).unwrap();
    }
    cluster.restart(server(0)).unwrap();
    await_state(&cluster, 0, ServerState::Behind);
    cluster.onecopy("accept-loss 0 --yes").fails("server 1 may have a better copy");
    cluster.restart(server(1)).unwrap();
    await_state(&cluster, 1, ServerState::Waiting);
    cluster.onecopy("accept-loss 0 --yes").ok();
    cluster
}

/// Each block has `round`, or its read says that it is lost.
fn expect_or_lost(cluster: &TestCluster, round: u32) {
    let volume = cluster.client(0).volume("v").unwrap();
    for block in BLOCKS {
        match volume.read(block) {
            Ok(page) => assert!(page[..] == pattern(block, round), "block {block} is wrong"),
            Err(Error::Failed { cause: Failure::Corrupt, .. }) => {}
            Err(error) => panic!("{error}"),
        }
    }
}

#[test]
fn accepting_the_loss_of_an_old_or_empty_disk_keeps_the_partners_better_copy() {
    for is_empty in [false, true] {
        let mut cluster = accept_the_loss_of_server_0(stranded(), is_empty);
        // Server 1 may have died before it noted its last commits, and a later term has ended unseen.
        eventually("every shard is served", || {
            cluster.reap();
            cluster.start_all().unwrap();
            status(cluster.file()).shards.not_serving.is_empty()
        });
        expect_or_lost(&cluster, 2);
        eventually("its writes in doubt are taken", || {
            cluster.reap();
            cluster.start_all().unwrap();
            cluster.onecopy("recover v --restore-from 1 --accept-data-loss --yes").output();
            status(cluster.file()).settled
        });
        expect(&cluster, "v", 2);
    }
}

#[test]
fn that_copy_needs_no_recover_if_the_partner_had_time_to_note_its_commits() {
    for is_empty in [false, true] {
        let mut cluster =
            accept_the_loss_of_server_0(stranded_after(Duration::from_secs(3)), is_empty);
        supervise(&mut cluster);
        expect(&cluster, "v", 2);
    }
}

#[test]
fn a_shard_whose_two_disks_are_both_old_is_not_said_to_survive() {
    let (mut cluster, old) = (filled(TestCluster::start(3)), [server(0), server(1)]);
    for role in old {
        cluster.kill(role);
        copy(cluster.data_dir(role), &cluster.data_dir(role).with_extension("spare"));
        supervise(&mut cluster);
    }
    cluster.kill(server(2));
    write(&cluster, "v", 2);
    cluster.freeze_together(old).unwrap();
    old.into_iter().for_each(|role| swap_disk(&mut cluster, role));
    old.into_iter().for_each(|role| cluster.restart(role).unwrap());
    eventually("the dry run names them", || {
        let said = cluster.onecopy("accept-loss 0 --dry-run").output().stdout;
        String::from_utf8_lossy(&said).contains("their mirror's disk is no better")
    });
}

#[test]
fn a_last_copy_is_not_given_up_for_an_empty_disk_or_one_that_nobody_has_seen() {
    let mut cluster = stranded();
    let declare = "declare-lost 0 --accept-data-loss --yes";
    cluster.onecopy(declare).fails("server 1 shows no copy");
    swap_disk(&mut cluster, server(1));
    cluster.restart(server(1)).unwrap();
    await_state(&cluster, 1, ServerState::Waiting);
    cluster.onecopy(declare).fails("server 1 shows no copy");
    supervise(&mut cluster);
    expect(&cluster, "v", 3);
}

#[test]
fn a_mirror_that_came_back_empty_is_not_called_whole() {
    let mut cluster = filled(TestCluster::start(2));
    kill_all(&mut cluster);
    swap_disk(&mut cluster, server(0));
    for role in cluster.processes().into_iter().filter(|&role| role != server(1)) {
        cluster.restart(role).unwrap();
    }
    crate::expect_warning(&cluster, "server-awaited", "servers 0, 1");
    let report = cluster.onecopy("declare-lost 1 --dry-run").json();
    assert_eq!(report["unproven"].as_array().unwrap().len(), 16, "{report}");

    crate::vouch_from_spare_disk(&mut cluster);
    cluster.restart(server(0)).unwrap();
    await_state(&cluster, 0, ServerState::Waiting);
    let report = cluster.onecopy("declare-lost 1 --dry-run").json();
    assert_eq!(report["at_risk"].as_array().unwrap().len(), 16, "{report}");
    let said = cluster.onecopy("declare-lost 1 --yes").ok();
    assert!(said.contains("keep the disk of server 1"), "{said}");
    // Its disk is still the best, if it turns up.
    cluster.restart(server(1)).unwrap();
    await_state(&cluster, 0, ServerState::Behind);
    await_state(&cluster, 1, ServerState::Waiting);
    assert_eq!(cluster.onecopy("accept-loss 0 --yes").json()["at_risk"], json!([]));
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
}

#[test]
fn only_the_shards_that_a_dropped_mirror_missed_a_write_of_need_a_loss_accepted() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.settle();
    let (control, volume) = (Control::new(cluster.file()), cluster.client(0).volume("v").unwrap());
    let map = control.map().unwrap();
    let entry_of = |block| map.locate(BlockAddr::new(volume.id(), block));
    let is_led = |&block: &u64| entry_of(block).primary.unwrap().server == ServerId(0);
    let missed = BLOCKS.into_iter().find(is_led).unwrap();
    cluster.kill(server(1));
    volume.write(missed, &pattern(missed, 2)).unwrap();
    eventually("it is alone", || {
        control.map().unwrap().shards.iter().all(|it| it.mirror.is_none())
    });
    cluster.kill(server(0));
    cluster.restart(server(1)).unwrap();
    await_state(&cluster, 1, ServerState::Waiting);

    let report = cluster.onecopy("declare-lost 0 --yes").json();
    assert!(report["at_risk"].as_array().unwrap().contains(&json!(entry_of(missed).shard)));
    for block in BLOCKS.filter(is_led).filter(|&it| entry_of(it) != entry_of(missed)) {
        assert!(volume.scan(block).unwrap()[..] == pattern(block, 1));
    }
    let stakes = cluster.onecopy("declare-lost 0 --accept-data-loss --dry-run").ok();
    assert!(stakes.contains("unanswered writes may appear"), "{stakes}");
    cluster.onecopy("declare-lost 0 --accept-data-loss --yes").ok();
    expect(&cluster, "v", 1);
}

/// A known issue: the heir's first mark has taken the floor past that disk.
#[test]
#[should_panic(expected = "no write is lost")]
fn a_disk_that_handed_over_is_whole_until_its_heir_takes_a_write() {
    let mut cluster = filled(TestCluster::start(2));
    let control = Control::new(cluster.file());
    cluster.terminate(server(1)).unwrap();
    expect(&cluster, "v", 1);
    eventually("it is alone", || {
        control.map().unwrap().shards.iter().all(|it| it.mirror.is_none())
    });
    cluster.kill(server(0));
    cluster.restart(server(1)).unwrap();
    await_state(&cluster, 1, ServerState::Waiting);
    let report = cluster.onecopy("declare-lost 0 --dry-run").json();
    assert_eq!(report["at_risk"], json!([]), "no write is lost");
}

#[test]
fn a_mirror_that_has_lost_the_last_write_is_not_called_whole() {
    let (mut cluster, all_clear) = (filled(TestCluster::start(2)), "no acknowledged write is at");
    eventually("a running mirror is whole", || {
        cluster.onecopy("declare-lost 1 --dry-run").ok().contains(all_clear)
    });
    cluster.freeze(server(0)).unwrap();
    copy(cluster.data_dir(server(0)), &cluster.data_dir(server(0)).with_extension("spare"));
    cluster.thaw(server(0)).unwrap();
    cluster.settle();
    let volume = cluster.client(0).volume("v").unwrap();
    volume.write(0, &pattern(0, 2)).unwrap();
    let shard = BlockAddr::new(volume.id(), 0).shard(16);
    drop(volume);
    kill_all(&mut cluster);
    swap_disk(&mut cluster, server(0));
    for role in cluster.processes().into_iter().filter(|&role| role != server(1)) {
        cluster.restart(role).unwrap();
    }
    await_state(&cluster, 0, ServerState::Waiting);
    let said = cluster.onecopy("declare-lost 1 --dry-run").ok();
    assert!(!said.contains(all_clear), "{said}");
    assert_eq!(cluster.onecopy("declare-lost 1 --dry-run").json()["at_risk"], json!([shard]));
}

#[test]
fn a_frozen_server_that_was_declared_lost_rejoins_when_it_wakes() {
    for (is_alone, gives_up_writes, round) in [(true, false, 2), (true, true, 1), (false, false, 1)]
    {
        let mut cluster = filled(TestCluster::start(2));
        if gives_up_writes {
            let_disks_note_their_commits();
        }
        if is_alone {
            cluster.kill(server(1));
            write(&cluster, "v", 2);
        }
        cluster.freeze(server(0)).unwrap();
        Control::new(cluster.file()).declare_lost(ServerId(0), gives_up_writes).unwrap();
        cluster.start_all().unwrap();
        cluster.thaw(server(0)).unwrap();
        cluster.settle();
        expect(&cluster, "v", round);
    }
}

#[test]
fn a_server_that_returns_after_the_check_is_not_declared_lost_on_its_word() {
    let mut cluster = stranded();
    let (control, mut checks) = (Control::new(cluster.file()), 0);
    let declared = control.declare_lost_with(ServerId(0), || {
        checks += 1;
        anyhow::ensure!(checks == 1, "it is running");
        let successions = Succession::all_without(&control.map()?, ServerId(0));
        supervise(&mut cluster);
        Ok(successions)
    });
    assert_eq!(declared.unwrap_err().to_string(), "it is running");
    expect(&cluster, "v", 3);
}

#[test]
fn nor_is_one_that_wakes_after_the_check_and_changes_no_shard() {
    for is_declared in [true, false] {
        let mut cluster = filled(TestCluster::start(2));
        cluster.kill(server(1));
        write(&cluster, "v", 2);
        cluster.freeze(server(0)).unwrap();
        let (control, mut checks) = (Control::new(cluster.file()), 0);
        let choose = || {
            checks += 1;
            anyhow::ensure!(checks == 1, "it is running");
            cluster.thaw(server(0)).unwrap();
            write(&cluster, "v", 3);
            Ok(Succession::all_without(&control.map()?, ServerId(0)))
        };
        let given_up = match is_declared {
            true => control.declare_lost_with(ServerId(0), choose),
            false => control.accept_loss(ServerId(0), choose),
        };
        assert_eq!(given_up.unwrap_err().to_string(), "it is running");
        expect(&cluster, "v", 3);
    }
}

#[test]
fn the_leader_gives_up_no_server_that_it_has_heard_lately_though_nothing_is_at_risk() {
    let mut cluster = filled(TestCluster::start(2));
    let hasty = Control::new(cluster.file()).with_timeout(LEASE);
    hasty.declare_lost(ServerId(0), false).unwrap_err();
    assert_eq!(Control::new(cluster.file()).map().unwrap().servers.lost_in(ServerId(0)), None);

    write(&cluster, "v", 2);
    let began = Instant::now();
    cluster.kill(server(0));
    Control::new(cluster.file()).declare_lost(ServerId(0), true).unwrap();
    assert!(began.elapsed() > LOST_AFTER - LEASE);
}

#[test]
fn a_forced_loss_names_a_holder_that_runs_out_of_the_tools_reach() {
    let mut cluster = stranded();
    swap_disk(&mut cluster, server(0));
    // It reaches the coordinators, and listens where nobody dials.
    let (mut file, path) = (cluster.file().clone(), cluster.dir().join("elsewhere.toml"));
    let port = file.servers[1].address.to_string().rsplit_once(':').unwrap().1.to_owned();
    file.servers[1].address = format!("127.255.0.1:{port}").parse().unwrap();
    file.save(&path).unwrap();
    cluster.set_cluster_file(server(1), path);
    cluster.start_all().unwrap();
    await_state(&cluster, 0, ServerState::Behind);
    eventually("it is heard", || who_hears(cluster.file(), ServerId(1)).unwrap().is_some());
    cluster.onecopy("accept-loss 0 --yes --force").fails("server 1 is running");
}

#[test]
fn coordinators_that_do_not_answer_are_no_sign_that_a_server_has_stopped() {
    let mut cluster = TestCluster::start(2);
    COORDINATORS.into_iter().chain([server(1)]).for_each(|role| cluster.kill(role));
    let heard = who_hears(cluster.file(), ServerId(0));
    assert!(matches!(heard, Err(ControlError::Unavailable(_))), "{heard:?}");
}

#[test]
fn a_mirror_that_does_not_answer_is_not_called_whole() {
    let (mut cluster, risk) = (filled(TestCluster::start(2)), "NOT PROVEN");
    cluster.freeze_together(vec![server(0), server(1)]).unwrap();
    assert!(cluster.onecopy("declare-lost 0 --dry-run").ok().contains(risk));
    cluster.onecopy("declare-lost 0").fails(risk);
    cluster.kill(server(0));
    cluster.thaw(server(1)).unwrap();
    eventually("no such risk is named", || {
        !cluster.onecopy("declare-lost 0 --dry-run").ok().contains(risk)
    });
}

#[test]
fn a_wrong_address_in_the_file_does_not_make_a_running_server_lost() {
    let cluster = filled(TestCluster::start(2));
    let [first, second] = [0, 1].map(|id| cluster.file().servers[id].address.to_string());
    let text = fs::read_to_string(cluster.file_path()).unwrap();
    let swapped = text.replace(&first, "@").replace(&second, &first).replace('@', &second);
    let path = cluster.file_path().with_extension("old");
    fs::write(&path, swapped).unwrap();
    Onecopy::new("declare-lost 0 --yes").cluster(&path).fails("server 0 is running");
}

#[test]
fn a_volume_grows_only_once_the_mirror_that_missed_its_shrink_is_back() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.kill(server(1));
    cluster.onecopy("volume resize v --size 8MiB").ok();
    cluster.onecopy("volume resize v --size 8KiB --yes").ok();
    cluster.onecopy("volume resize v --size 4MiB").fails("until every shard has its mirror");
    supervise(&mut cluster);
    cluster.onecopy("volume resize v --size 4MiB").ok();
    let bytes = cluster.onecopy("volume export v - --raw").bytes();
    let (kept, gained) = bytes.split_at(onecopy_wire::BLOCK_SIZE);
    assert!(kept == pattern(0, 1) && gained.iter().all(|&byte| byte == 0));
}

#[test]
fn a_volume_gains_zeros_though_the_discards_of_its_shrink_were_lost() {
    let mut cluster = filled(TestCluster::start(2));
    let_disks_note_their_commits();
    cluster.kill(server(1));
    cluster.onecopy("volume resize v --size 8KiB --yes").ok();
    swap_disk(&mut cluster, server(0));
    cluster.start_all().unwrap();
    await_state(&cluster, 0, ServerState::Behind);
    eventually("both disks answer, and the loss is accepted", || {
        cluster.onecopy("accept-loss 0 --yes").output().status.success()
    });
    supervise(&mut cluster);
    cluster.onecopy("volume resize v --size 4MiB").ok();
    let bytes = cluster.onecopy("volume export v - --raw").bytes();
    let (kept, gained) = bytes.split_at(onecopy_wire::BLOCK_SIZE);
    assert!(kept == pattern(0, 1) && gained.iter().all(|&byte| byte == 0));
}
