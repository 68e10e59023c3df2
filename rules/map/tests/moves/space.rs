//! The same moves, on disks of a known size.

use onecopy_map_rules::space::{CEILING, Outlook, Reports, Survey};
use onecopy_wire::BLOCK_SIZE;
use onecopy_wire::block::mix;
use onecopy_wire::space::{Space, SpaceReport};

use super::*;

const DISK: u64 = 1 << 40;

impl Cluster {
    /// Disks of `sizes` in hundredths of [`DISK`], which together are this `full`.
    fn on_disks(sizes: &[u64], domains: u32, full: f64) -> Self {
        let mut cluster = Self::new(sizes.len() as u32, domains);
        cluster.disks = sizes.iter().copied().map(disk).collect();
        cluster.replan();
        cluster.fill_to(full);
        cluster
    }

    fn fill_to(&mut self, full: f64) -> usize {
        let bytes = full * self.disks.iter().map(|it| it.capacity).sum::<u64>() as f64;
        self.shard_blocks = bytes as u64 / (2 * self.shards().len() * BLOCK_SIZE) as u64;
        self.replan()
    }

    /// Returns how many shards had to be copied.
    fn replan(&mut self) -> usize {
        let mut copies = self.settle();
        while self.state.has_moves_due(&self.reports()) {
            self.decide(&[], &[]);
            copies += self.settle();
            assert!(copies < 4 * self.shards().len(), "the moves never end");
        }
        copies
    }

    fn reports(&self) -> Reports {
        let report = |&space| SpaceReport { space, ..SpaceReport::default() };
        let mut reports =
            Reports::from_iter((0..).map(ServerId).zip(self.disks.iter().map(report)));
        for entry in self.shards() {
            let left = entry.former.iter().filter(|&id| self.left.contains(&(entry.shard, id)));
            for id in entry.home.into_iter().chain(left) {
                reports.get_mut(&id).map(|it| it.blocks.insert(entry.shard, self.shard_blocks));
            }
        }
        for it in reports.values_mut() {
            it.space.used = it.blocks.values().sum::<u64>() * BLOCK_SIZE as u64;
        }
        for &(by, other) in &self.unreached {
            reports.get_mut(&ServerId(by)).unwrap().unreached.0.insert(ServerId(other));
        }
        reports
    }

    pub fn survey(&self, is_news: bool) -> Option<Survey> {
        (!self.disks.is_empty()).then(|| Survey { reports: self.reports().into(), is_news })
    }

    /// How full a disk is, with all that is on its way there.
    fn peak_of(&self, id: ServerId) -> f64 {
        let shards = self.shards().iter().filter(|it| it.involves(id)).count();
        (shards * BLOCK_SIZE) as f64 * self.shard_blocks as f64
            / self.disks[id.0 as usize].capacity as f64
    }

    fn peak(&self) -> f64 {
        (0..self.disks.len() as u32).map(|id| self.peak_of(ServerId(id))).fold(0.0, f64::max)
    }

    fn lose(&mut self, id: u32) {
        let (gone, shards) = (ServerId(id), 0..self.shards().len());
        let its = Vec::from_iter(shards.filter(|&it| self.shards()[it].has_in_sync(gone)));
        for &shard in &its {
            let entry = self.shards()[shard];
            self.propose(entry, members(entry.partner_of(gone), None));
        }
        self.propose(self.shards()[its[0]], Change::Absent(gone));
    }

    fn outlook(&self) -> Outlook {
        Outlook::of(self.state.map(), &self.reports())
    }

    /// A shard with one copy, though another domain has room for a second.
    fn neglected(&self) -> Option<&ShardEntry> {
        let (servers, reports) = (&self.state.map().servers, self.reports());
        let has_room = |(&id, report): (&ServerId, &SpaceReport)| {
            let used = report.space.used + self.shard_blocks * BLOCK_SIZE as u64;
            let is_open = !servers.is_draining(id) && servers.standing(id) != Standing::Absent;
            // The planner also counts the journal.
            (is_open && Space { used, ..report.space }.fullness() < CEILING - 0.02).then_some(id)
        };
        self.shards().iter().filter(|it| it.mirror.is_none()).find(|entry| {
            let domain = servers.domain(entry.primary.unwrap().server);
            reports.iter().filter_map(has_room).any(|id| servers.domain(id) != domain)
        })
    }

    fn unprotected(&self) -> usize {
        self.shards().iter().filter(|it| it.mirror.is_none()).count()
    }
}

fn disk(hundredths: u64) -> Space {
    let size = DISK / 100 * hundredths;
    Space { size, capacity: size, used: 0 }
}

#[test]
fn like_disks_move_nothing_as_they_fill() {
    for (servers, domains) in [(2, 2), (3, 3), (3, 2), (5, 2), (7, 3), (36, 12)] {
        let mut cluster = Cluster::on_disks(&vec![100; servers], domains, 0.0);
        for full in
            [0.5, 0.85, 0.99].into_iter().take(if servers % domains as usize == 0 { 3 } else { 1 })
        {
            assert_eq!(cluster.fill_to(full), 0);
        }
        assert_eq!(cluster.state.map().servers.revision, 0, "{servers} in {domains}");
    }
}

#[test]
fn healing_stops_at_the_ceiling_just_where_that_was_foretold() {
    for (servers, full, heals) in
        [(3, 0.55, true), (3, 0.7, false), (6, 0.7, true), (6, 0.85, false), (36, 0.8, true)]
    {
        let mut cluster = Cluster::on_disks(&vec![100; servers], 99, full);
        assert_eq!(cluster.outlook().shortfall.is_none(), heals, "{servers} at {full}");
        cluster.lose(0);
        assert!(cluster.peak() <= CEILING);
        cluster.replan();
        assert!(cluster.peak() <= CEILING);
        assert_eq!(cluster.unprotected() == 0, heals, "{servers} at {full}");
        assert_eq!(cluster.outlook().unplaced, cluster.unprotected());
        cluster.fill_to(0.5);
        assert_eq!(cluster.unprotected(), 0, "freed space is used with no further order");
    }
}

#[test]
fn the_loss_of_a_domain_is_foretold_unless_no_room_could_make_up_for_it() {
    let lost = |domains| Cluster::on_disks(&[100; 12], domains, 0.7).outlook().shortfall;
    assert_eq!(lost(3).map(|it| it.lost.len()), Some(4));
    assert_eq!(lost(2), None);
}

#[test]
fn unlike_disks_fill_alike() {
    for sizes in
        [&[33, 100, 100, 100][..], &[50, 50, 100, 100, 200, 200], &[100, 100, 120, 400, 400, 400]]
    {
        let mut cluster = Cluster::on_disks(sizes, 99, 0.1);
        cluster.fill_to(0.85);
        assert!(cluster.peak() < 0.97, "{sizes:?}: {}", cluster.peak());
    }
}

#[test]
fn shards_leave_a_disk_that_other_files_fill_and_return_once_those_are_gone() {
    let mut cluster = Cluster::on_disks(&[100; 6], 99, 0.5);
    cluster.disks[0].capacity = DISK * 55 / 100;
    assert!(cluster.replan() > 0 && cluster.peak() <= 0.8);
    cluster.disks[0] = disk(100);
    cluster.replan();
    cluster.assert_even(0..6);
}

#[test]
fn a_new_server_keeps_only_the_moves_that_its_disk_turns_out_to_hold() {
    for replaces in [&[][..], &[0]] {
        let mut cluster = Cluster::on_disks(&[100; 3], 99, 0.7);
        cluster.add(3, replaces);
        cluster.disks.push(disk(20));
        assert!(cluster.peak() > 1.0);
        cluster.decide(&[], &[]);
        assert!(cluster.peak() <= CEILING);
        assert!(cluster.replan() > 0 && cluster.peak() <= CEILING);
    }
}

#[test]
fn a_new_leader_moves_nothing_to_or_from_a_server_that_has_yet_to_report() {
    let mut cluster = Cluster::on_disks(&[100, 100, 100, 25, 200], 99, 0.3);
    let [_, before] = cluster.loads(3..5);
    cluster.disks.truncate(3);
    assert_eq!(cluster.replan(), 0);
    cluster.lose(0);
    assert!(cluster.replan() > 0);
    assert_eq!(cluster.loads(3..5)[1], before);
}

#[test]
fn a_suspect_disks_shards_take_no_other_past_three_quarters() {
    let mut cluster = Cluster::on_disks(&[100; 3], 99, 0.6);
    cluster.report(0, Standing::Suspect);
    assert!(cluster.replan() > 0);
    assert!((0.68..0.75).contains(&cluster.peak()), "{}", cluster.peak());
}

#[test]
fn three_servers_grow_to_48_and_shrink_to_6_with_shards_and_leads_within_a_fifth_of_even() {
    let mut cluster = Cluster::with_shards(3, 12, 256);
    (cluster.disks, cluster.shard_blocks) = (vec![disk(100); 3], 1000);
    let settle = |cluster: &mut Cluster, servers: usize| {
        cluster.disks = vec![disk(100); 48];
        cluster.replan();
        for (loads, all) in cluster.loads(0..servers as u32).into_iter().zip([256, 512]) {
            assert!(loads.iter().all(|it| (it * servers).abs_diff(all) <= all / 5), "{loads:?}");
        }
    };
    (3..48).for_each(|id| cluster.add(id, &[]));
    settle(&mut cluster, 48);
    cluster.order(None, &Vec::from_iter(6..48)).unwrap();
    settle(&mut cluster, 6);
}

#[test]
fn whatever_becomes_of_the_disks_the_moves_end_and_none_passes_the_ceiling() {
    for seed in 0..200 {
        let mut draws = (seed << 32..).map(mix);
        let mut draw = |below: u64| draws.next().unwrap() % below;
        let servers = 4 + draw(6);
        let mut cluster =
            Cluster::with_shards(servers as u32, 2 + draw(6) as u32, draw(120) as usize);
        cluster.disks = Vec::from_iter((0..servers).map(|_| disk(20 + draw(200))));
        let mut may_lose = true;
        for _ in 0..8 {
            let id = draw(servers) as usize;
            match draw(5) {
                0 => cluster.disks[id].capacity = cluster.disks[id].size / 100 * (1 + draw(100)),
                1 => _ = cluster.order(None, &[id as u32]),
                2 if may_lose && cluster.loads(id as u32..id as u32 + 1)[1] != [0] => {
                    cluster.lose(id as u32);
                    may_lose = false;
                }
                _ => _ = cluster.fill_to(draw(100) as f64 / 100.0),
            }
            let runs = (0..20).take_while(|_| {
                let is_due = cluster.state.has_moves_due(&cluster.reports());
                cluster.decide(&[], &[]);
                is_due
            });
            assert!(runs.count() < 20, "seed {seed}: the plan never stands");
            for newcomer in cluster.shards().iter().filter_map(|it| it.newcomer) {
                assert!(cluster.peak_of(newcomer) <= CEILING, "seed {seed}");
            }
            cluster.replan();
            assert_eq!(cluster.neglected(), None, "seed {seed}");
        }
    }
}

mod timings {
    use super::*;

    #[test]
    #[ignore = "a measurement"]
    #[allow(clippy::disallowed_types, reason = "it times the rules")]
    fn the_planner_at_full_size() {
        for (servers, shards) in [(36, 2880), (100, 4096), (750, 6000)] {
            let mut map = Cluster::unformed(servers, 20, shards);
            for entry in &mut map.shards {
                [entry.primary, entry.mirror] = entry.home.map(member).map(Some);
            }
            map.servers.revision = 1;
            let disks = vec![disk(100); servers as usize];
            let shard_blocks =
                DISK * u64::from(servers) * 6 / 10 / (2 * shards * BLOCK_SIZE) as u64;
            let time = |what: &str, change: &dyn Fn(&mut ClusterMap, &mut Vec<Space>)| {
                let (mut map, mut disks) = (map.clone(), disks.clone());
                change(&mut map, &mut disks);
                let mut cluster = Cluster {
                    state: MapState::new(map),
                    disks,
                    shard_blocks,
                    ..Cluster::default()
                };
                let (survey, began) = (cluster.survey(true), std::time::Instant::now());
                let (edits, _) = cluster.state.decide(&[], &[], survey, 0);
                let (took, moves) = (began.elapsed(), edits.len());
                edits.into_iter().for_each(|edit| cluster.state.edit(edit));
                let pairs = cluster
                    .shards()
                    .iter()
                    .map(|it| BTreeSet::from([it.home[0], it.newcomer.unwrap_or(it.home[1])]));
                let partners = 2.0 * BTreeSet::from_iter(pairs).len() as f64 / f64::from(servers);
                let (reports, began) = (cluster.reports(), std::time::Instant::now());
                Outlook::of(cluster.state.map(), &reports);
                println!(
                    "{servers}, {what}: {moves} moves in {took:.1?}, {partners:.1} partners, outlook in {:.1?}",
                    began.elapsed()
                );
            };
            time("nothing", &|_, _| {});
            time("a new server", &|map, _| {
                let info = ServerInfo { domain: Some("new".into()), ..ServerInfo::default() };
                map.servers.by_id.insert(ServerId(servers), info);
            });
            time("unlike disks", &|_, disks| {
                disks.iter_mut().step_by(2).for_each(|it| *it = disk(200))
            });
            time("a lost domain", &|map, _| lose_a_domain(map));
            time("that with no room", &|map, disks| {
                lose_a_domain(map);
                disks.fill(disk(68));
            });
        }
    }

    fn lose_a_domain(map: &mut ClusterMap) {
        map.servers.by_id.values_mut().step_by(20).for_each(|it| it.standing = Standing::Absent);
        for entry in &mut map.shards {
            if let Some(gone) = entry.home.into_iter().find(|id| id.0 % 20 == 0) {
                (entry.primary, entry.mirror) = (Some(member(entry.partner_of(gone))), None);
            }
        }
    }
}

#[test]
fn two_servers_that_are_cut_apart_share_no_shard_until_either_says_otherwise() {
    let mut cluster = Cluster::on_disks(&[100; 4], 4, 0.1);
    let is_shared = |it: &&ShardEntry| it.involves(ServerId(0)) && it.involves(ServerId(1));
    let shared = |it: &Cluster| Vec::from_iter(it.shards().iter().filter(is_shared).copied());
    for entry in shared(&cluster) {
        cluster.propose(entry, members(entry.home[0], None));
    }
    cluster.unreached = vec![(0, 1)];
    assert_eq!(cluster.replan(), 0);
    cluster.unreached.push((1, 0));
    cluster.replan();
    assert_eq!((cluster.unprotected(), shared(&cluster)), (0, vec![]));
    cluster.order(None, &[3]).unwrap();
    cluster.replan();
    assert!(cluster.state.map().has_retired(ServerId(3)) && shared(&cluster).is_empty());
    cluster.unreached.remove(0);
    cluster.replan();
    cluster.assert_even(0..3);
}
