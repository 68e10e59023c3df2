//! Random histories on real processes, each ended by a disaster and a restore, against a model.
//!
//! `RESTORE_SEEDS=100..200 cargo test --test history random_restores -- --nocapture` runs more.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{env, fs, thread};

use onecopy_client::Placement;
use onecopy_cluster::Control;
use onecopy_server_rules::disk::DiskBlocks;
use onecopy_store::{Target, TierOptions, Tiers, damage, find_damage};
use onecopy_wire::{BlockAddr, Serial, ServerId, Version, VolumeId};
use rand::prelude::*;

use crate::backups::{
    Planning, add_server, apply, backup, begin_to_add_server, lose_coordinators, plan, servers,
};
use crate::common::{TestCluster, pattern, scratch, server};
use crate::restored::back_up;
use crate::{COORDINATORS, copy, kill_all, supervise};

const STEPS: usize = 14;
const LARGEST: u64 = 512;
const NAMES: [&str; 2] = ["v", "w"];

/// What becomes of a server's disk in the disaster.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Whole,
    LosesAPage,
    Emptied,
    LeftOut,
    SetBack,
}

/// A block's acknowledged versions, oldest first, with the round that wrote each. A shrink has none.
type Writes = Vec<(Option<Version>, Option<u32>)>;

struct Run {
    cluster: TestCluster,
    random: StdRng,
    volumes: BTreeMap<String, (VolumeId, u64)>,
    writes: BTreeMap<BlockAddr, Writes>,
    revoked: BTreeSet<Serial>,
    round: u32,
    down: Option<u32>,
    /// If the server that is down has, no volume grows without it.
    missed_a_shrink: bool,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut cluster = TestCluster::start(random.random_range(2..=3));
        cluster.allow_error(" ERROR ");
        let (volumes, writes, revoked, round, down, missed_a_shrink) = Default::default();
        let mut run =
            Self { cluster, random, volumes, writes, revoked, round, down, missed_a_shrink };
        back_up(&run.cluster);
        for name in NAMES {
            run.create(name);
            run.write(name);
        }
        run
    }

    fn step(&mut self) {
        let name = *NAMES.choose(&mut self.random).unwrap();
        let step = self.random.random_range(0..11);
        eprintln!("step {step} on {name}, with {:?} down", self.down);
        match (step, self.down) {
            (0..=2, None) => self.stop_a_server(),
            (0..=1, Some(_)) => self.heal(),
            (3, _) => back_up(&self.cluster),
            (4, _) => self.cold_start(),
            (5, None) => {
                self.cluster.onecopy(&format!("volume delete {name} --yes")).ok();
                self.create(name);
            }
            (6, _) => self.resize(name),
            (7, _) => {
                let serial = Serial(self.random.random());
                Control::new(self.cluster.file()).revoke(serial).unwrap();
                self.revoked.insert(serial);
            }
            (8, None) if servers(&self.cluster).len() < 4 => add_server(&mut self.cluster),
            _ => {}
        }
        self.write(name);
    }

    fn create(&mut self, name: &str) {
        let id = Control::new(self.cluster.file()).create_volume(name, LARGEST).unwrap().id;
        self.volumes.insert(name.into(), (id, LARGEST));
    }

    fn resize(&mut self, name: &str) {
        let (id, blocks) = self.volumes.get_mut(name).unwrap();
        let (id, size) = (*id, self.random.random_range(LARGEST / 4..=LARGEST));
        if size < std::mem::replace(blocks, size) {
            self.missed_a_shrink |= self.down.is_some();
        } else if self.missed_a_shrink {
            self.heal();
        }
        self.cluster.onecopy(&format!("volume resize {name} --size {}KiB --yes", size * 8)).ok();
        let cut_off = BlockAddr::new(id, size)..BlockAddr::new(id, LARGEST);
        self.writes.range_mut(cut_off).for_each(|(_, writes)| writes.push((None, None)));
    }

    fn write(&mut self, name: &str) {
        self.round += 1;
        let (id, size) = self.volumes[name];
        let blocks = Vec::from_iter((0..size).filter(|_| self.random.random_ratio(1, 3)));
        let pages = Vec::from_iter(blocks.iter().map(|&block| pattern(block, self.round)));
        let volume = self.cluster.client(0).volume(name).unwrap();
        let writes = blocks.iter().copied().zip(pages.iter().map(Vec::as_slice));
        let versions = volume.write_many(writes, Placement::Uncached).unwrap();
        for (block, version) in blocks.into_iter().zip(versions) {
            let writes = self.writes.entry(BlockAddr::new(id, block)).or_default();
            writes.push((Some(version), Some(self.round)));
        }
    }

    /// Its disk is backed up meanwhile.
    fn stop_a_server(&mut self) {
        let id = *servers(&self.cluster).choose(&mut self.random).unwrap();
        self.cluster.kill(server(id));
        let _ = fs::remove_dir_all(self.old_disk(id));
        copy(self.cluster.data_dir(server(id)), &self.old_disk(id));
        self.down = Some(id);
        let map = Control::new(self.cluster.file());
        crate::eventually("it is out of sync", || {
            map.map().unwrap().shards.iter().all(|it| !it.has_in_sync(ServerId(id)))
        });
    }

    fn heal(&mut self) {
        supervise(&mut self.cluster);
        (self.down, self.missed_a_shrink) = (None, false);
    }

    fn cold_start(&mut self) {
        kill_all(&mut self.cluster);
        let Some(down) = self.down else { return self.heal() };
        let others = self.cluster.processes().into_iter().filter(|&it| it != server(down));
        others.for_each(|role| self.cluster.restart(role).unwrap());
        crate::give_up_awaited(&self.cluster, down);
    }

    fn old_disk(&self, id: u32) -> PathBuf {
        self.cluster.data_dir(server(id)).with_extension("old")
    }

    fn strike(&mut self, id: u32) -> Fate {
        use Fate::*;
        let dir = self.cluster.data_dir(server(id)).to_owned();
        let fates = [Whole, Whole, Whole, LosesAPage, LosesAPage, Emptied, LeftOut, SetBack];
        let fate = *fates.choose(&mut self.random).unwrap();
        match fate {
            LosesAPage => {
                let page = Target::Page(self.random.random_range(0..6));
                return if damage(&dir, page, 2).unwrap() > 0 { fate } else { Whole };
            }
            SetBack if !self.old_disk(id).exists() => return Whole,
            Whole => return Whole,
            Emptied | LeftOut | SetBack => fs::remove_dir_all(&dir).unwrap(),
        }
        match fate {
            SetBack => copy(&self.old_disk(id), &dir),
            _ => fs::create_dir(&dir).unwrap(),
        }
        fate
    }

    /// For each block, the latest of its writes that the disk has whole.
    fn note_held(&self, dir: &Path, shards: usize, held: &mut BTreeMap<BlockAddr, usize>) {
        let spare = scratch();
        copy(dir, spare.path());
        let open = || Tiers::open(spare.path(), TierOptions::default()).unwrap();
        // A child that another thread has forked keeps the lock until its `exec`.
        let await_lock = || {
            let file = fs::File::open(spare.path().join("blocks")).unwrap();
            file.lock().and_then(|()| file.unlock()).unwrap();
        };
        open().close().unwrap();
        await_lock();
        let damaged = find_damage(spare.path()).unwrap().blocks;
        await_lock();
        let store = open();
        for (&addr, writes) in &self.writes {
            let shard = addr.shard(shards);
            let version = Some(store.version(shard, addr));
            if let Some(at) = writes.iter().position(|it| it.0 == version)
                && !damaged.contains(&addr)
            {
                held.entry(addr).and_modify(|it| *it = at.max(*it)).or_insert(at);
            }
        }
        store.close().unwrap();
    }
}

fn check(seed: u64) {
    let mut run = Run::new(seed);
    (0..STEPS).for_each(|_| run.step());
    let is_moving = run.down.is_none() && run.random.random_ratio(2, 3);
    if is_moving {
        begin_to_add_server(&mut run.cluster);
        NAMES.into_iter().for_each(|name| run.write(name));
    }
    let shards = Control::new(run.cluster.file()).map().unwrap().shards.len();
    lose_coordinators(&mut run.cluster);
    let all = servers(&run.cluster);
    let fates = Vec::from_iter(all.iter().map(|&id| run.strike(id)));
    let surveyed =
        Vec::from_iter(all.into_iter().filter(|&id| fates[id as usize] != Fate::LeftOut));
    eprintln!("seed {seed}: {fates:?}, with {:?} down, moving: {is_moving}", run.down);
    if surveyed.is_empty() {
        return;
    }
    let (cluster, mut held) = (&run.cluster, BTreeMap::new());
    surveyed.iter().for_each(|&id| run.note_held(cluster.data_dir(server(id)), shards, &mut held));

    let planned = || plan(cluster, &backup(cluster), &surveyed);
    let is_whole = fates.iter().all(|&it| it == Fate::Whole);
    if is_whole && !is_moving {
        planned().arg("--no-disk-is-a-copy").names_no_risk();
    }
    let findings = planned().arg("--accept-data-loss").arg("--no-disk-is-a-copy").json();
    eprintln!("{findings}");
    let named = ["behind", "doubtful"].map(|it| findings[it].as_array().unwrap().clone()).concat();
    for role in COORDINATORS.into_iter().chain(surveyed.iter().map(|&id| server(id))) {
        apply(cluster, role).ok();
    }
    supervise_damaged(&mut run.cluster);

    // A disk that was set back can only be found out by one that knows better.
    let is_up = |id: usize| Some(id as u32) != run.down;
    let knows =
        |(id, fate): (usize, &Fate)| is_up(id) && matches!(fate, Fate::Whole | Fate::LosesAPage);
    let is_witnessed = !fates.contains(&Fate::SetBack)
        || run.down.is_none() && fates.iter().filter(|&&it| it != Fate::Whole).count() == 1;
    let map = Control::new(run.cluster.file()).map().unwrap();
    if !fates.iter().enumerate().any(knows) {
        return;
    }
    assert!(map.revoked.is_superset(&run.revoked));
    let listed = map.volumes.by_id.values().map(|it| (it.name.clone(), (it.id, it.blocks)));
    assert_eq!(BTreeMap::from_iter(listed), run.volumes);
    for (name, &(id, size)) in &run.volumes {
        let volume = run.cluster.client(0).volume(name).unwrap();
        for (&addr, writes) in run.writes.range(BlockAddr::new(id, 0)..BlockAddr::new(id, size)) {
            let (block, last) = (addr.block(), writes.len() - 1);
            let page = volume.read_many([block]).map(|mut pages| pages.remove(0));
            let is_of = |round: Option<u32>| match (&page, round) {
                (Ok(page), Some(round)) => page[..] == pattern(block, round),
                (Ok(page), None) => page.iter().all(|&byte| byte == 0),
                (Err(_), _) => false,
            };
            if is_of(writes[last].1) {
                continue;
            }
            let story = format!("{addr:?} of {writes:?}, with {:?} held", held.get(&addr));
            let is_named = named.contains(&addr.shard(shards).0.into());
            assert!(is_named || !is_witnessed, "the plan did not name {story}");
            let is_newest = match held.get(&addr) {
                Some(&at) => writes[at..].iter().any(|it| is_of(it.1)),
                None => is_of(None) || writes.iter().any(|it| is_of(it.1)),
            };
            // A lost page leaves older versions listed, whose places have been used again.
            let is_lost = page.is_err()
                && fates.contains(&Fate::LosesAPage)
                && held.get(&addr) != Some(&last);
            assert!(is_newest || is_lost, "{story} reads {:?}", page.map(|it| it[..32].to_vec()));
        }
    }
}

/// Lost blocks keep a cluster from settling.
fn supervise_damaged(cluster: &mut TestCluster) {
    cluster.start_all().unwrap();
    let control = Control::new(cluster.file());
    crate::eventually("every shard has its mirror", || {
        control.map().is_ok_and(|map| map.shards.iter().all(|it| it.mirror.is_some()))
    });
}

#[test]
fn a_restore_keeps_the_newest_copy_of_each_block_and_names_each_shard_that_goes_back() {
    let seeds = env::var("RESTORE_SEEDS").unwrap_or("0..3".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seeds in Vec::from_iter(first.parse().unwrap()..end.parse().unwrap()).chunks(3) {
        thread::scope(|scope| seeds.iter().for_each(|&seed| _ = scope.spawn(move || check(seed))));
    }
}
