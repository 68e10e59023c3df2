//! No command says yes, or "all is well", of what it could not see.

use std::collections::HashSet;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use onecopy_client::{Error, Placement, Volume, WriteOptions};
use onecopy_cluster::{ClusterFile, Control, Source, Succession};
use onecopy_launch::{Port, Process, Role};
use onecopy_net::admin::{DEFAULT_TIMEOUT, ServerClient};
use onecopy_store::{Target, damage_block, offsets_of};
use onecopy_wire::inspect::{Answer, Query, ShardStatus};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ServerId, ShardId, Version, ZERO_BLOCK};
use serde_json::{Value, json};

use crate::common::{
    TestCluster, assert_holds, eventually, fill, let_disks_note_their_commits, pattern, server,
};
use crate::{WRITTEN, assert_fails};

/// Most tests here kill a server next, and accept a loss.
fn filled(cluster: &TestCluster) -> Volume {
    let volume = crate::filled(cluster);
    let_disks_note_their_commits();
    volume
}

/// Kills a server, and moves its directory aside.
fn take_disk(cluster: &mut TestCluster, id: u32) -> PathBuf {
    let_disks_note_their_commits();
    cluster.kill(server(id));
    let aside = cluster.dir().join(format!("old-disk-{id}"));
    fs::rename(cluster.data_dir(server(id)), &aside).unwrap();
    aside
}

/// None unless the server answers.
fn shards_on(cluster: &TestCluster, id: u32) -> Vec<ShardStatus> {
    let file = ClusterFile::load(cluster.file_path()).unwrap();
    let (entry, credential) =
        (file.server(ServerId(id)).unwrap(), file.client_credential().unwrap());
    let link =
        ServerClient::connect(entry.address.as_str(), entry.id, &credential, DEFAULT_TIMEOUT);
    match link.and_then(|mut link| link.ask(&Query::Status)) {
        Ok(Answer::Status(status)) => status.shards,
        _ => Vec::new(),
    }
}

fn add_server(cluster: &TestCluster, flags: &str) -> (Process, Port) {
    let port = Port::claim_any(1).unwrap().remove(0);
    let added = cluster.onecopy(&format!("add-server {} {flags}", port.address())).json();
    (
        cluster.start_by_hand("server", added["id"].as_u64().unwrap() as u32, cluster.file_path()),
        port,
    )
}

fn await_state(cluster: &TestCluster, id: usize, state: &str) {
    eventually(state, || cluster.onecopy("status").json()["servers"][id]["state"] == state);
}

#[test]
fn the_outdated_partner_of_an_emptied_server_may_not_be_stopped() {
    let mut cluster = TestCluster::start(2);
    let volume = filled(&cluster);
    cluster.kill(server(1));
    fill(&volume, WRITTEN, 1, Placement::Uncached);
    cluster.onecopy("ok-to-stop 1").ok();
    take_disk(&mut cluster, 0);
    cluster.start_all().unwrap();
    await_state(&cluster, 0, "behind");
    assert!(cluster.onecopy("ok-to-stop 1").fails("do not stop").starts_with("NO"));
}

#[test]
fn a_disk_that_is_being_refilled_is_no_outdated_mirror() {
    let mut cluster = TestCluster::start(2);
    filled(&cluster);
    let old = take_disk(&mut cluster, 1);
    // Only the sender's pace counts.
    let mut slow = cluster.file().clone();
    slow.resync_rate = 64 << 10;
    slow.save(cluster.file_path()).unwrap();
    let is_alone = |it: &ShardStatus| it.entry.mirror.is_none();
    eventually("it goes on alone", || shards_on(&cluster, 0).iter().all(is_alone));
    cluster.terminate(server(0)).unwrap();
    cluster.start_all().unwrap();
    eventually("every shard is begun", || {
        let shards = shards_on(&cluster, 1);
        !shards.is_empty() && shards.iter().all(|it| !it.is_blank)
    });
    cluster.kill(server(0));
    let declare = || cluster.onecopy("declare-lost 0 --accept-data-loss --yes");
    eventually("nobody hears it", || {
        let output = declare().output();
        let is_heard = String::from_utf8_lossy(&output.stderr).contains("is running");
        assert_fails(&output, if is_heard { "" } else { "server 1 shows no copy" });
        !is_heard
    });

    take_disk_back(&mut cluster, old);
    cluster.onecopy("declare-lost 0 --accept-data-loss --yes").ok();
    assert_holds(&cluster.client(0).volume("db").unwrap(), WRITTEN, 0);
}

fn take_disk_back(cluster: &mut TestCluster, old: PathBuf) {
    cluster.kill(server(1));
    fs::remove_dir_all(cluster.data_dir(server(1))).unwrap();
    fs::rename(old, cluster.data_dir(server(1))).unwrap();
    cluster.restart(server(1)).unwrap();
    await_state(cluster, 1, "waiting");
}

#[test]
fn recover_waits_for_a_drained_server_that_keeps_the_shard_until_it_is_declared_lost() {
    let mut cluster = TestCluster::start(3);
    let addr = BlockAddr::new(filled(&cluster).id(), 700);
    let home = Control::new(cluster.file()).map().unwrap().locate(addr).home.map(|it| it.0);
    for id in home {
        assert!(damage_block(cluster.data_dir(server(id)), addr).unwrap());
    }
    cluster.onecopy(&format!("drain {} --wait", home[0])).fails("erase no directory");
    assert_eq!(cluster.onecopy("recover db").json()["blocks"][0]["silent_servers"], json!([]));
    cluster.kill(server(home[0]));
    let missed = format!("no answer from server {}", home[0]);
    cluster.onecopy("recover db").fails(&missed);
    cluster.onecopy(&format!("recover db --restore-from {} --yes", home[1])).fails(&missed);
    cluster.onecopy(&format!("declare-lost {} --yes --accept-data-loss", home[0])).ok();
    assert_eq!(cluster.onecopy("recover db").json()["blocks"][0]["silent_servers"], json!([]));
}

#[test]
fn a_deletion_fails_if_the_primaries_are_out_of_reach_and_not_if_one_is_replaced() {
    let mut cluster = TestCluster::start(2);
    filled(&cluster);
    let (mut cut_off, nowhere) = (cluster.file().clone(), Port::claim_any(2).unwrap());
    for (entry, port) in cut_off.servers.iter_mut().zip(&nowhere) {
        entry.address = port.address().into();
    }
    let path = cluster.dir().join("cut-off.toml");
    cut_off.save(&path).unwrap();
    cluster.onecopy("volume delete db --yes").cluster(&path).fails("did not confirm");

    cluster.onecopy("volume create db --size 1MiB").ok();
    cluster.settle();
    cluster.kill(server(0));
    cluster.onecopy("volume delete db --yes").ok();
}

#[test]
fn an_audit_with_an_older_file_and_no_coordinator_misses_no_server() {
    let mut cluster = TestCluster::start(2);
    let older = cluster.dir().join("older.toml");
    fs::copy(cluster.file_path(), &older).unwrap();
    let (_added, _port) = add_server(&cluster, "");
    cluster.settle();
    (0..3).for_each(|id| cluster.kill(Role::Coordinator(id)));
    let audit = cluster.onecopy("audit --json").cluster(&older).fails("unverified");
    assert_eq!(
        serde_json::from_str::<Value>(&audit).unwrap()["unreachable"][0]["node"],
        "server 2"
    );
    cluster.start_all().unwrap();
    cluster.settle();
    assert_eq!(cluster.onecopy("audit").cluster(&older).json()["servers"], 3);
}

#[test]
fn a_block_that_no_server_in_reach_can_read_is_never_passed_over() {
    let mut cluster = TestCluster::start(2);
    let volume = filled(&cluster);
    let damage = |cluster: &TestCluster, id, block| {
        let addr = BlockAddr::new(volume.id(), block);
        assert!(damage_block(cluster.data_dir(server(id)), addr).unwrap());
    };
    let primary = cluster.onecopy("where db 5").json()["primary"].as_u64().unwrap() as u32;
    (0..2).for_each(|id| damage(&cluster, id, 5));
    volume.read(5).unwrap_err();
    let knows = |id| shards_on(&cluster, id).iter().any(|it| it.damage.lost == 1);
    eventually("both know", || (0..2).all(knows));
    cluster.kill(server(primary));
    assert_holds(&volume, 6..WRITTEN.end, 0);
    // This waits for a whole search.
    volume.read(5).unwrap_err();
    assert_eq!(cluster.onecopy("lost-blocks").ok(), "db has lost 1 block: 5\n");
    assert_eq!(cluster.onecopy("status").json()["damage"]["lost_blocks"], 1);

    // The server that is down may have this one.
    damage(&cluster, 1 - primary, 4);
    volume.read(4).unwrap_err();
    cluster.onecopy("lost-blocks").fails("has yet to say");
    cluster.restart(server(primary)).unwrap();
    eventually("it is repaired", || volume.read(4).is_ok_and(|page| page[..] == pattern(4, 0)));
}

/// Server 0 copies its shards to server 2, in place of server 1, and loses its disk before the end.
/// Returns the blocks of round 1, which were written meanwhile, and so are only on server 2.
fn lose_the_disk_during_a_move(cluster: &mut TestCluster) -> (Range<u64>, (Process, Port)) {
    const LATE: Range<u64> = 0..256;
    let volume = filled(cluster);
    let mut slow = cluster.file().clone();
    slow.resync_rate = 64 << 10;
    slow.save(cluster.file_path()).unwrap();
    cluster.terminate(server(0)).unwrap();
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    cluster.kill(server(1));
    fill(&volume, LATE, 0, Placement::Uncached);
    let newcomer = add_server(cluster, "--replaces 1");
    eventually("every shard is begun", || {
        let shards = shards_on(cluster, 2);
        shards.len() == 16 && shards.iter().all(|it| !it.is_blank)
    });
    fill(&volume, LATE, 1, Placement::Uncached);
    eventually("they have arrived", || {
        let disk = fs::read(cluster.dir().join("server-2/blocks")).unwrap();
        let slots = HashSet::<&[u8]>::from_iter(disk.chunks(BLOCK_SIZE));
        LATE.into_iter().all(|block| slots.contains(&pattern(block, 1)[..]))
    });
    take_disk(cluster, 0);
    let mut fast = ClusterFile::load(cluster.file_path()).unwrap();
    fast.resync_rate = cluster.file().resync_rate;
    fast.save(cluster.file_path()).unwrap();
    cluster.restart(server(0)).unwrap();
    await_state(cluster, 0, "behind");
    (LATE, newcomer)
}

fn accept(cluster: &TestCluster, line: &str) {
    cluster.onecopy(line).ok();
    eventually("it serves", || {
        onecopy_inspect::status(cluster.file()).shards.not_serving.is_empty()
    });
}

#[test]
fn an_accepted_loss_keeps_a_newcomers_blocks_though_the_partner_is_gone() {
    let mut cluster = TestCluster::start(2);
    let (late, _newcomer) = lose_the_disk_during_a_move(&mut cluster);
    cluster.onecopy("accept-loss 0 --yes").fails("server 1 may have a better copy");
    accept(&cluster, "accept-loss 0 --yes --force");
    assert_holds(&cluster.client(0).volume("db").unwrap(), late, 1);
}

#[test]
fn an_accepted_loss_merges_the_partners_blocks_and_the_newcomers() {
    let mut cluster = TestCluster::start(2);
    let (late, _newcomer) = lose_the_disk_during_a_move(&mut cluster);
    cluster.restart(server(1)).unwrap();
    eventually("it answers", || !shards_on(&cluster, 1).is_empty());
    accept(&cluster, "accept-loss 0 --yes");
    let volume = cluster.client(0).volume("db").unwrap();
    assert_holds(&volume, late.end..WRITTEN.end, 0);
    assert_holds(&volume, late, 1);
}

#[test]
fn so_does_declaring_the_server_lost() {
    let (mut cluster, declare) = (TestCluster::start(2), "declare-lost 0 --accept-data-loss --yes");
    let (late, (newcomer, _port)) = lose_the_disk_during_a_move(&mut cluster);
    cluster.kill(server(0));
    drop(newcomer);
    cluster.restart(server(1)).unwrap();
    eventually("it answers", || !shards_on(&cluster, 1).is_empty());
    cluster.onecopy(declare).fails("server 2 may have a better copy");
    let _newcomer = cluster.start_by_hand("server", 2, cluster.file_path());
    eventually("it answers", || shards_on(&cluster, 2).len() == 16);
    accept(&cluster, declare);
    let volume = cluster.client(0).volume("db").unwrap();
    assert_holds(&volume, late.end..WRITTEN.end, 0);
    assert_holds(&volume, late.clone(), 1);

    cluster.restart(server(0)).unwrap();
    cluster.onecopy("drain 1 --wait").ok();
    cluster.kill(server(1));
    assert_holds(&volume, late.end..WRITTEN.end, 0);
    assert_holds(&volume, late, 1);
}

#[test]
fn a_newcomer_leads_with_what_it_has_if_both_the_others_are_gone() {
    let mut cluster = TestCluster::start(2);
    let (late, _newcomer) = lose_the_disk_during_a_move(&mut cluster);
    cluster.kill(server(0));
    cluster.onecopy("declare-lost 0 --accept-data-loss --yes").fails("or only a part");
    accept(&cluster, "declare-lost 0 --accept-data-loss --yes --force");
    assert_holds(&cluster.client(0).volume("db").unwrap(), late, 1);
}

#[test]
fn an_accepted_loss_waits_for_no_newcomer_that_is_given_up() {
    let mut cluster = TestCluster::start(2);
    drop(lose_the_disk_during_a_move(&mut cluster));
    cluster.restart(server(1)).unwrap();
    eventually("it answers", || !shards_on(&cluster, 1).is_empty());
    cluster.onecopy("accept-loss 0 --yes").fails("server 2 may have a better copy");
    accept(&cluster, "accept-loss 0 --yes --force");
    assert_holds(&cluster.client(0).volume("db").unwrap(), WRITTEN, 0);
}

#[test]
fn an_accepted_loss_keeps_a_former_holders_blocks() {
    let mut cluster = TestCluster::start(2);
    let (late, _newcomer) = lose_the_disk_during_a_move(&mut cluster);
    cluster.restart(server(1)).unwrap();
    eventually("it answers", || !shards_on(&cluster, 1).is_empty());
    let address = &cluster.file().servers[1].address;
    cluster.onecopy(&format!("add-server {address} --replaces 2")).ok();
    let map = Control::new(cluster.file()).map().unwrap();
    assert!(map.shards.iter().all(|it| it.former.contains(ServerId(2))));
    accept(&cluster, "accept-loss 0 --yes");
    assert_holds(&cluster.client(0).volume("db").unwrap(), late, 1);
}

/// Server 2 stays away until that second loss, which is accepted with it as the newcomer.
fn pair_and_lose_the_disk_again(cluster: &mut TestCluster) -> Process {
    let control = Control::new(cluster.file());
    let await_all = |what, is_so: fn(&ShardEntry) -> bool| {
        eventually(what, || control.map().is_ok_and(|map| map.shards.iter().all(is_so)));
    };
    await_all("they pair", |it| it.mirror.is_some());
    cluster.terminate(server(1)).unwrap();
    // Server 1 would otherwise be whole, and nothing be merged.
    fill(&cluster.client(0).volume("db").unwrap(), 1024..WRITTEN.end, 0, Placement::Uncached);
    let_disks_note_their_commits();
    cluster.kill(server(0));
    fs::remove_dir_all(cluster.data_dir(server(0))).unwrap();
    cluster.start_all().unwrap();
    let newcomer = cluster.start_by_hand("server", 2, cluster.file_path());
    await_all("it is the newcomer", |it| it.newcomer == Some(ServerId(2)));
    await_state(cluster, 0, "behind");
    eventually("they answer", || (1..3).all(|id| shards_on(cluster, id).len() == 16));
    accept(cluster, "accept-loss 0 --yes");
    newcomer
}

#[test]
fn a_second_loss_takes_the_newer_blocks_of_a_holder_that_the_first_went_without() {
    let mut cluster = TestCluster::start(2);
    let (late, (newcomer, port)) = lose_the_disk_during_a_move(&mut cluster);
    drop(newcomer);
    cluster.restart(server(1)).unwrap();
    eventually("it answers", || !shards_on(&cluster, 1).is_empty());
    accept(&cluster, "accept-loss 0 --yes --force");
    assert_holds(&cluster.client(0).volume("db").unwrap(), late.clone(), 0);
    // It is given the shards again before it can start and free its old blocks.
    for (address, replaced) in
        [(cluster.file().servers[1].address.to_string(), 2), (port.address().to_string(), 1)]
    {
        cluster.onecopy(&format!("add-server {address} --replaces {replaced}")).ok();
    }
    let _newcomer = pair_and_lose_the_disk_again(&mut cluster);
    let volume = cluster.client(0).volume("db").unwrap();
    assert_holds(&volume, late.end..WRITTEN.end, 0);
    assert_holds(&volume, late, 1);
}

#[test]
fn a_second_loss_puts_no_such_block_over_a_later_write() {
    let mut cluster = TestCluster::start(2);
    let (late, (newcomer, _port)) = lose_the_disk_during_a_move(&mut cluster);
    drop(newcomer);
    accept(&cluster, "accept-loss 0 --yes --force");
    let (volume, since) = (cluster.client(0).volume("db").unwrap(), late.end - 64..late.end + 64);
    assert!(late.clone().all(|block| volume.read(block).unwrap()[..] == ZERO_BLOCK));
    fill(&volume, since.clone(), 2, Placement::Uncached);
    cluster.restart(server(1)).unwrap();
    let _newcomer = pair_and_lose_the_disk_again(&mut cluster);
    let volume = cluster.client(0).volume("db").unwrap();
    assert_holds(&volume, late.start..since.start, 1);
    assert_holds(&volume, since, 2);
}

#[test]
fn a_disk_that_went_on_alone_with_part_of_its_blocks_erases_none_of_its_partners_at_a_second_loss()
{
    const MIRRORED: Range<u64> = 0..1024;
    let mut cluster = TestCluster::start(2);
    cluster.allow_error("part of the store's bookkeeping is lost");
    let volume = filled(&cluster);
    fill(&volume, MIRRORED, 1, Placement::Uncached);
    cluster.kill(server(1));
    fill(&volume, 0..256, 1, Placement::Uncached);
    let lose_journal_page = |cluster: &mut TestCluster, page| {
        cluster.terminate(server(0)).unwrap();
        let copies = onecopy_store::damage(cluster.data_dir(server(0)), Target::Page(page), 2);
        assert_eq!(copies.unwrap(), 2);
        cluster.restart(server(0)).unwrap();
        await_state(cluster, 0, "behind");
    };
    lose_journal_page(&mut cluster, 1);
    accept(&cluster, "accept-loss 0 --yes --force");
    lose_journal_page(&mut cluster, 2);
    cluster.restart(server(1)).unwrap();
    eventually("it answers", || shards_on(&cluster, 1).len() == 16);
    accept(&cluster, "accept-loss 0 --yes");
    assert_holds(&cluster.client(0).volume("db").unwrap(), MIRRORED, 1);
}

#[test]
fn a_merge_outlasts_its_sources_and_a_repeated_force_gives_up_only_the_silent() {
    let mut cluster = TestCluster::start(2);
    let (late, (newcomer, _port)) = lose_the_disk_during_a_move(&mut cluster);
    // The order that the command gives just before a source dies.
    drop(newcomer);
    let (heir, source) = (ServerId(0), Source::Merge { without: Vec::new() });
    let of_all = (0..16).map(|id| Succession { shard: ShardId(id), heir, source: source.clone() });
    Control::new(cluster.file())
        .accept_loss(heir, || anyhow::Ok(of_all.clone().collect()))
        .unwrap();
    cluster.restart(server(1)).unwrap();
    eventually("it answers", || !shards_on(&cluster, 1).is_empty());
    await_state(&cluster, 0, "behind");
    cluster.onecopy("accept-loss 0 --yes").fails("server 2 may have a better copy");
    cluster.kill(server(1));
    let _newcomer = cluster.start_by_hand("server", 2, cluster.file_path());
    eventually("it answers", || shards_on(&cluster, 2).len() == 16);
    await_state(&cluster, 0, "behind");
    accept(&cluster, "accept-loss 0 --yes --force");
    cluster.onecopy("accept-loss 0 --yes --force").fails("no loss to accept");
    assert_holds(&cluster.client(0).volume("db").unwrap(), late, 1);
}

#[test]
fn no_command_gives_up_a_holder_that_a_full_list_left_out() {
    let mut cluster = TestCluster::start(2);
    let (_, newcomer) = lose_the_disk_during_a_move(&mut cluster);
    cluster.restart(server(1)).unwrap();
    let mut added = vec![newcomer];
    for replaced in 2..7 {
        added.push(add_server(&cluster, &format!("--replaces {replaced}")));
    }
    let map = Control::new(cluster.file()).map().unwrap();
    assert!(map.shards.iter().all(|it| it.former.has_overflowed));
    assert!(map.shards.iter().all(|it| it.may_have_left_out(ServerId(5))));
    added.remove(3);
    eventually("every other holder answers", || {
        let output = cluster.onecopy("accept-loss 0 --yes").output();
        assert_fails(&output, "does not answer");
        String::from_utf8_lossy(&output.stderr).contains("server 5 may have a better copy")
    });

    // Draining a server lists it again, and the next takes its place.
    let drain = cluster.onecopy("drain 5 --wait").spawn();
    let is_listed = || {
        let map = Control::new(cluster.file()).map().unwrap();
        map.shards.iter().any(|it| it.former.contains(ServerId(5)))
    };
    eventually("it is listed", is_listed);
    cluster.onecopy("drain 6").ok();
    assert!(!is_listed());
    assert_fails(&drain.wait_with_output().unwrap(), "erase no directory");
}

#[test]
fn an_accepted_loss_keeps_the_blocks_of_a_holder_that_a_full_list_left_out() {
    let mut cluster = TestCluster::start(2);
    let (late, (_holder, port)) = lose_the_disk_during_a_move(&mut cluster);
    cluster.restart(server(1)).unwrap();
    let replace = |id| add_server(&cluster, &format!("--replaces {id}"));
    let mut added = Vec::from_iter((2..6).map(replace));
    // It returns and leaves again as the fourth, whose place the fifth takes.
    cluster.onecopy(&format!("add-server {} --replaces 6", port.address())).ok();
    added.extend([2, 7].map(replace));
    let map = Control::new(cluster.file()).map().unwrap();
    assert!(map.shards.iter().all(|it| it.may_have_left_out(ServerId(2))));
    eventually("every holder answers", || {
        let output = cluster.onecopy("accept-loss 0 --yes").output();
        output.status.success() || {
            assert_fails(&output, "does not answer");
            false
        }
    });
    eventually("it serves", || {
        onecopy_inspect::status(cluster.file()).shards.not_serving.is_empty()
    });
    assert_holds(&cluster.client(0).volume("db").unwrap(), late, 1);
}

/// `recover` writes on this condition, since a repair may land after its last read.
#[test]
fn a_write_that_is_meant_for_a_lost_block_spares_one_that_was_repaired() {
    let cluster = TestCluster::start(2);
    let volume = filled(&cluster);
    let version = volume.write_with(5, &pattern(5, 1), Placement::Uncached).unwrap();
    let page = pattern(5, 1);
    let set_first_byte = |id, byte| {
        let (dir, addr) = (cluster.data_dir(server(id)), BlockAddr::new(volume.id(), 5));
        let offset = offsets_of(dir, Target::Block(addr)).unwrap()[0];
        let file = File::options().write(true).open(dir.join("blocks")).unwrap();
        file.write_all_at(&[byte], offset).unwrap();
    };
    let lose = || {
        (0..2).for_each(|id| set_first_byte(id, !page[0]));
        volume.scan(5).unwrap_err();
        eventually("it is lost", || onecopy_inspect::status(cluster.file()).damage.lost_blocks > 0);
    };
    let restore = |version: Version| {
        let if_version = Some(version.while_lost());
        volume.write_with(5, &pattern(5, 0), WriteOptions { if_version, ..WriteOptions::default() })
    };
    lose();
    assert!(matches!(restore(version.next()), Err(Error::Conflict { .. })));
    let mirror = 1 - cluster.onecopy("where db 5").json()["primary"].as_u64().unwrap() as u32;
    set_first_byte(mirror, page[0]);
    eventually("it reads again", || volume.scan(5).is_ok());
    assert!(matches!(restore(version), Err(Error::Conflict { .. })));
    assert!(volume.scan(5).unwrap()[..] == pattern(5, 1));

    eventually("both are whole", || onecopy_inspect::status(cluster.file()).damage.is_empty());
    // A later write of the shard is acknowledged only once the repair before it is sealed.
    volume.write_with(6, &pattern(6, 1), Placement::Uncached).unwrap();
    lose();
    restore(version).unwrap();
}

#[test]
fn a_new_server_may_not_split_a_rack_by_its_spelling() {
    let cluster = TestCluster::start(2);
    let mut file = cluster.file().clone();
    (1..).zip(&mut file.servers).for_each(|(rack, it)| it.domain = Some(format!("rack{rack}")));
    file.save(cluster.file_path()).unwrap();
    cluster.onecopy("update-servers --yes").ok();
    let port = Port::claim_any(1).unwrap().remove(0);
    let add = |domain| cluster.onecopy(&format!("add-server {} --domain {domain}", port.address()));
    add("Rack-01").fails("look like one");
    assert_eq!(add("rack1").json()["id"], 2);
}
