//! Damage to the heads and journals of real servers' stores, and disks that lose writes.

mod common;

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use common::{TestCluster, assert_holds, eventually, fill, pattern, server};
use onecopy_client::{Placement, Volume};
use onecopy_cluster::Control;
use onecopy_launch::{Role, Spec};
use onecopy_store::{DISK_DIR, Target, damage, find_damage, offsets_of};
use onecopy_wire::{BLOCK_SIZE, BlockAddr, crc32c};

const BLOCKS: Range<u64> = 0..2000;
const SALVAGED: &str = "part of the store's bookkeeping is lost";

/// Two servers, so that each stores every block, and a node that caches nothing.
fn filled_pair(flash_cache: Option<u64>, scrub_period: Duration) -> (TestCluster, Volume) {
    let spec = Spec { servers: Some(2), ram: Some(1 << 20), flash_cache, ..Spec::default() };
    let mut cluster = TestCluster::with(&spec);
    let mut file = cluster.file().clone();
    file.scrub_period = scrub_period;
    cluster.set_file(file).unwrap();
    restart_both(&mut cluster, |_| {});
    cluster.settle();
    cluster.onecopy("volume create db --size 16MiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, BLOCKS, 0, Placement::Uncached);
    cluster.settle();
    (cluster, volume)
}

/// Kills both servers so that the map has both in sync, and does `meanwhile` to each directory.
fn restart_both(cluster: &mut TestCluster, meanwhile: impl Fn(&Path)) {
    cluster.settle();
    let processes = cluster.processes();
    cluster.freeze_together(cluster.processes()).unwrap();
    processes.iter().for_each(|&role| cluster.kill(role));
    [0, 1].iter().for_each(|&id| meanwhile(cluster.data_dir(server(id))));
    processes.iter().for_each(|&role| cluster.restart(role).unwrap());
}

fn flip_a_bit(dir: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(dir.join("blocks")).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
    file.sync_all().unwrap();
}

fn counter(cluster: &TestCluster, id: u32, name: &str) -> u64 {
    cluster.onecopy("status").json()["servers"][id as usize][name].as_u64().unwrap()
}

fn assert_each_serves_alone(cluster: &mut TestCluster, check: impl Fn()) {
    for id in [0, 1] {
        cluster.settle();
        cluster.kill(server(id));
        check();
        cluster.restart(server(id)).unwrap();
    }
}

#[test]
fn a_flipped_bit_in_a_page_and_in_the_newest_head_of_both_mirrors_loses_nothing() {
    let (mut cluster, volume) = filled_pair(None, Duration::ZERO);
    restart_both(&mut cluster, |dir| {
        for target in [Target::Page(1), Target::Head(0)] {
            flip_a_bit(dir, offsets_of(dir, target).unwrap()[0] + 300);
        }
    });
    assert_each_serves_alone(&mut cluster, || assert_holds(&volume, BLOCKS, 0));
}

#[test]
fn the_scrub_mends_and_counts_the_bookkeeping_of_both_tiers() {
    let (mut cluster, volume) = filled_pair(Some(4 << 20), Duration::from_secs(1));
    let tiers = |id| ["", DISK_DIR].map(|tier| cluster.data_dir(server(id)).join(tier));
    let dirs: Vec<PathBuf> = [0, 1].into_iter().flat_map(tiers).collect();
    let paused = |work: &dyn Fn() -> bool| {
        cluster.freeze_together([0, 1].map(server)).unwrap();
        let result = work();
        [0, 1].iter().for_each(|&id| cluster.thaw(server(id)).unwrap());
        result
    };
    eventually("the disks have full pages", || {
        paused(&|| dirs.iter().all(|dir| !offsets_of(dir, Target::Page(1)).unwrap().is_empty()))
    });
    assert!(paused(&|| dirs.iter().all(|dir| damage(dir, Target::Page(1), 2).unwrap() == 2)));
    for id in [0, 1] {
        eventually("it has mended both tiers", || {
            counter(&cluster, id, "bookkeeping_repairs") == 4
        });
    }
    restart_both(&mut cluster, |dir| assert_eq!(find_damage(dir).unwrap(), Default::default()));
    assert_each_serves_alone(&mut cluster, || assert_holds(&volume, BLOCKS, 0));
}

#[test]
fn a_server_that_lost_both_copies_of_a_page_gets_only_the_blocks_that_it_named() {
    let (mut cluster, volume) = filled_pair(None, Duration::ZERO);
    cluster.allow_error(SALVAGED);
    fill(&volume, BLOCKS, 1, Placement::Uncached);
    let damaged = cluster.data_dir(server(0)).to_owned();
    restart_both(&mut cluster, |dir| {
        // Of the second round, so that an old version is all that is left of its blocks.
        let pages = (0..).take_while(|&at| !offsets_of(dir, Target::Page(at)).unwrap().is_empty());
        let page = Target::Page(pages.count() - 2);
        assert!(dir != damaged || damage(dir, page, 2).unwrap() == 2);
    });
    assert_holds(&volume, BLOCKS, 1);
    cluster.settle();
    assert!((1..=250).contains(&counter(&cluster, 1, "resync_copies")));
    assert_each_serves_alone(&mut cluster, || assert_holds(&volume, BLOCKS, 1));
}

#[test]
fn when_both_mirrors_lost_a_page_nothing_is_served_until_that_is_accepted() {
    let (mut cluster, volume) = filled_pair(None, Duration::ZERO);
    cluster.allow_error(SALVAGED);
    restart_both(&mut cluster, |dir| assert_eq!(damage(dir, Target::Page(3), 2).unwrap(), 2));
    let state =
        |cluster: &TestCluster| cluster.onecopy("status").json()["servers"][0]["state"].take();
    eventually("it knows", || state(&cluster) == "behind");
    cluster.onecopy("read db 0").fails("missing acknowledged writes");
    cluster.onecopy("accept-loss 0 --yes").fails("declare-lost");
    cluster.onecopy("accept-loss 0 --dry-run").fails("declare-lost");

    cluster.terminate(server(1)).unwrap();
    cluster.onecopy("declare-lost 1 --yes").ok();
    eventually("it still refuses", || state(&cluster) == "behind");
    cluster.onecopy("accept-loss 0 --yes").fails("server 1 may have a better copy");
    cluster.onecopy("accept-loss 0 --force --yes").ok();
    cluster.restart(server(1)).unwrap();
    assert_each_serves_alone(&mut cluster, || {
        let pages = BLOCKS.zip(volume.read_many(BLOCKS).unwrap());
        let lost = Vec::from_iter(pages.filter(|(block, page)| page[..] != pattern(*block, 0)));
        assert!((1..=250).contains(&lost.len()), "{} blocks are lost", lost.len());
        assert!(lost.iter().all(|(_, page)| page.iter().all(|&byte| byte == 0)));
    });
}

#[test]
fn mirrors_that_lost_different_pages_lose_no_block() {
    let (mut cluster, volume) = filled_pair(None, Duration::ZERO);
    cluster.allow_error(SALVAGED);
    fill(&volume, BLOCKS, 1, Placement::Uncached);
    let first = cluster.data_dir(server(0)).to_owned();
    restart_both(&mut cluster, |dir| {
        // Of the second round, and so far apart that they name other blocks.
        let pages = (0..).take_while(|&at| !offsets_of(dir, Target::Page(at)).unwrap().is_empty());
        let page = Target::Page(pages.count() - if dir == first { 2 } else { 8 });
        assert_eq!(damage(dir, page, 2).unwrap(), 2);
    });
    let status = |cluster: &TestCluster| cluster.onecopy("status").json();
    eventually("it knows", || status(&cluster)["servers"][0]["state"] == "behind");
    cluster.terminate(server(1)).unwrap();
    cluster.onecopy("declare-lost 1 --yes").ok();
    cluster.restart(server(1)).unwrap();
    eventually("both answer", || {
        let servers = status(&cluster)["servers"].take();
        servers[0]["state"] == "behind" && servers[1]["state"] == "waiting"
    });
    cluster.onecopy("accept-loss 0 --yes").ok();
    eventually("it serves", || status(&cluster)["verdict"] != "unavailable");

    // Reads and writes meet the blocks that are still on their way from the partner.
    let (rewritten, left) = (0..BLOCKS.end / 4, BLOCKS.end / 4..BLOCKS.end);
    std::thread::scope(|scope| {
        scope.spawn(|| fill(&volume, rewritten.clone(), 2, Placement::Uncached));
        assert_holds(&volume, left.clone(), 1);
    });
    assert_each_serves_alone(&mut cluster, || {
        assert_holds(&volume, rewritten.clone(), 2);
        assert_holds(&volume, left.clone(), 1);
    });
}

#[test]
fn a_disk_whose_lost_pages_leave_blocks_in_reused_slots_is_not_suspect() {
    let (mut cluster, volume) = filled_pair(None, Duration::ZERO);
    cluster.allow_error(SALVAGED);
    // The second half takes the slots that the first has left.
    fill(&volume, 0..BLOCKS.end / 2, 1, Placement::Uncached);
    common::let_disks_note_their_commits();
    let first = cluster.data_dir(server(0)).to_owned();
    let pages = (0..).take_while(|&at| !offsets_of(&first, Target::Page(at)).unwrap().is_empty());
    let end = pages.count();
    fill(&volume, BLOCKS.end / 2..BLOCKS.end, 1, Placement::Uncached);
    restart_both(&mut cluster, |dir| {
        // All of the first half's last pages, as some have no write.
        let pages = (end - 12..end).filter(|_| dir == first);
        pages.rev().for_each(|at| drop(damage(dir, Target::Page(at), 2)));
    });
    let log = || fs::read_to_string(cluster.log_path(server(0))).unwrap();
    eventually("it is suspect or whole", || {
        log().contains("the disk is suspect") || cluster.onecopy("status").json()["settled"] == true
    });
    assert!(!log().contains("the disk is suspect"), "a sound disk is suspect");
    assert_each_serves_alone(&mut cluster, || assert_holds(&volume, BLOCKS, 1));
}

/// Why the first process of a role exits when it is started on `dir`.
fn refusal(cluster: &TestCluster, role: &str, dir: &Path) -> String {
    let output = cluster.onecopy(&format!("{role} --id 0 --data")).arg(dir).output();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_flipped_bit_in_an_identity_is_named_as_damage_and_its_advice_loses_nothing() {
    let (mut cluster, volume) = filled_pair(Some(4 << 20), Duration::ZERO);
    let cases = [
        (server(0), "server", "", "history"),
        (server(0), "server", "", "starts"),
        (server(0), "server", DISK_DIR, "history"),
        (Role::Coordinator(0), "coordinator", "", "cluster"),
    ];
    for (role, command, tier, field) in cases {
        cluster.kill(role);
        let path = cluster.data_dir(role).join(tier).join("identity.toml");
        let mut text = fs::read(&path).unwrap();
        let line = str::from_utf8(&text).unwrap().find(field).unwrap();
        // One digit becomes another, so that the file still parses.
        *text[line..].iter_mut().find(|byte| byte.is_ascii_digit()).unwrap() ^= 1;
        fs::write(&path, text).unwrap();
        let advice = refusal(&cluster, command, cluster.data_dir(role));
        assert!(advice.contains(&format!("{} is damaged", path.display())), "{advice}");
        assert!(advice.contains("delete this one file"), "{advice}");
        fs::remove_file(&path).unwrap();
        cluster.restart(role).unwrap();
        cluster.settle();
    }
    assert_each_serves_alone(&mut cluster, || assert_holds(&volume, BLOCKS, 0));
}

#[test]
fn a_store_without_heads_is_left_alone_and_its_advice_loses_nothing() {
    let (mut cluster, volume) = filled_pair(None, Duration::ZERO);
    let dir = cluster.data_dir(server(0)).to_owned();
    let processes = cluster.processes();
    cluster.freeze_together(cluster.processes()).unwrap();
    processes.iter().for_each(|&role| cluster.kill(role));
    let file = File::options().write(true).open(dir.join("blocks")).unwrap();
    file.write_all_at(&vec![0; 3 << 20], 0).unwrap();
    let before = fs::read(dir.join("blocks")).unwrap();
    for role in processes.into_iter().filter(|&role| role != server(0)) {
        cluster.restart(role).unwrap();
    }
    let advice = refusal(&cluster, "server", &dir);
    assert!(advice.contains("last copy") && advice.contains("declare-lost K`"), "{advice}");
    assert!(fs::read(dir.join("blocks")).unwrap() == before);

    cluster.wait_until(common::PATIENCE, |status| status.has_leader()).unwrap();
    cluster.onecopy("declare-lost 0 --yes").ok();
    assert_holds(&volume, BLOCKS, 0);
    fs::rename(&dir, dir.with_extension("aside")).unwrap();
    cluster.restart(server(0)).unwrap();
    assert_each_serves_alone(&mut cluster, || assert_holds(&volume, BLOCKS, 0));
}

/// As some engines write them. All have the same CRC-32C.
fn page_with_own_crc(block: u64, round: u32) -> Vec<u8> {
    let mut page = pattern(block, round);
    let (body, trailer) = page.split_at_mut(BLOCK_SIZE - 4);
    trailer.copy_from_slice(&crc32c(body).to_le_bytes());
    page
}

/// The slots that held such a page `before`, and now hold another: their offsets and new bytes.
fn reused_slots(before: &[u8], path: &Path) -> Vec<(usize, Vec<u8>)> {
    let (after, crc) = (fs::read(path).unwrap(), crc32c(&page_with_own_crc(0, 0)));
    let slots = before.chunks(BLOCK_SIZE).zip(after.chunks(BLOCK_SIZE)).enumerate();
    slots
        .filter(|(_, (old, new))| old != new && crc32c(old) == crc && crc32c(new) == crc)
        .map(|(slot, (_, new))| (slot * BLOCK_SIZE, new.to_vec()))
        .collect()
}

#[test]
fn a_disk_that_lost_writes_does_not_show_its_slots_last_tenants() {
    let (mut cluster, volume) = filled_pair(None, Duration::ZERO);
    let write = |round| {
        let pages = Vec::from_iter((0..256).map(|block| page_with_own_crc(block, round)));
        volume.write_many((0..).zip(pages.iter().map(Vec::as_slice)), Placement::Uncached).unwrap();
    };
    (1..4).for_each(write);
    let path = cluster.data_dir(server(0)).join("blocks");
    let map = Control::new(cluster.file()).map().unwrap();
    let is_led = |&block: &u64| map.locate(BlockAddr::new(volume.id(), block)).home[0].0 == 0;
    // Which slots a round uses again depends on when the store lets go of replaced versions, and
    // only a block that the server leads is read from its disk.
    let (mut round, mut before) = (3, Vec::new());
    eventually("a round goes into the slots of earlier ones", || {
        (round, before) = (round + 1, fs::read(&path).unwrap());
        write(round);
        cluster.settle();
        let reused = reused_slots(&before, &path);
        let mut led = (0..256).filter(is_led).map(|block| page_with_own_crc(block, round));
        reused.len() > 50 && led.any(|page| reused.iter().any(|(_, new)| *new == page))
    });
    cluster.terminate(server(0)).unwrap();
    let (file, lost) =
        (File::options().write(true).open(&path).unwrap(), reused_slots(&before, &path));
    for &(offset, _) in &lost {
        file.write_all_at(&before[offset..][..BLOCK_SIZE], offset as u64).unwrap();
    }
    assert!(lost.len() > 50, "only {} writes were lost", lost.len());
    cluster.restart(server(0)).unwrap();
    cluster.clear_and_settle();
    for (block, page) in (0..).zip(volume.read_many(0..256).unwrap()) {
        assert!(page[..] == page_with_own_crc(block, round), "block {block} has other data");
    }
    assert!(counter(&cluster, 0, "repairs") > 0);
}
