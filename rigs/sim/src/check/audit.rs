//! What the processes show of themselves, compared with the ledger and with each other.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_server_rules::disk::DiskHealth;
use onecopy_wire::inspect::{Answer, DirectoryRow, Duty, FramePage, FrameRow, Query, Scope};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, NodeId, ServerId, Time, Token};

use super::{Promise, Verdict, ensure};
use crate::Sim;
use crate::dice::ms;
use crate::timeline::Host;

/// How long a frame may stay hidden, and a healthy cluster's directory wrong.
const TIDY_WITHIN: Duration = Duration::from_secs(10);
/// How long resync and hand-back may take once all faults have ended.
const HEALTHY_WITHIN: Duration = Duration::from_secs(30);

type Placed = BTreeSet<(BlockAddr, Token, Option<NodeId>)>;

impl Sim {
    /// Every occupied frame or slot of a running process, which must be as many as it counts.
    pub fn frames_of(&mut self, host: Host) -> Verdict<Vec<FrameRow>> {
        let (mut rows, mut cursor) = (Vec::new(), 0);
        loop {
            let FramePage { rows: page, next, counted } = self.frame_page(host, cursor);
            rows.extend(page);
            let Some(next) = next else {
                return ensure(counted == rows.len() as u64, Promise::Counted, || {
                    format!("{host:?} counts {counted} but holds {rows:?}")
                })
                .map(|()| rows);
            };
            cursor = next;
        }
    }

    pub(crate) fn check_ledger(&mut self, host: Host) -> Verdict {
        let rows = self.frames_of(host)?;
        self.world.ledger.compare(host, &rows, self.now())?;
        match host {
            Host::Node(node) if self.nodes[node].engine().is_none() => {
                self.world.ledger.check_hidden(host, self.now(), TIDY_WITHIN)
            }
            _ => Ok(()),
        }
    }

    /// Whether every shard is served by its home primary, with its mirror in sync.
    pub fn is_healthy(&mut self) -> bool {
        let member = |server: ServerId| self.servers[server.0 as usize].member();
        let at_home = |entry: &ShardEntry| {
            !entry.is_moving()
                && entry.in_sync().count() == 2
                && [entry.primary, entry.mirror] == entry.home.map(member)
        };
        self.map().shards.iter().all(at_home)
            && self.map().servers.by_id.values().all(|info| !info.standing.is_given_up())
            && self.servers.iter().all(|server| !server.is_leaving && !server.is_fileless)
            && (0..self.servers.len()).all(|server| {
                self.status(server).is_some_and(|status| {
                    status.shards.iter().all(|shard| {
                        let known = self.map().shards[shard.entry.shard.0 as usize].revision;
                        matches!(shard.duty, Duty::Serving | Duty::Mirroring)
                            && shard.entry.revision == known
                    })
                })
            })
    }

    /// Runs until the cluster is healthy.
    pub fn await_health(&mut self) -> Verdict {
        self.await_health_from(self.now())
    }

    /// The same after a repair. A disk is slow until it has ended the reads that queued before, and
    /// may yet be put out for that, so health counts only from then on. The limit runs meanwhile.
    pub(crate) fn await_lasting_health(&mut self) -> Verdict {
        let ends = self.servers.iter().map(|server| server.disk.queue_ends_at());
        self.await_health_from(ends.fold(self.now(), Time::max))
    }

    fn await_health_from(&mut self, earliest: Time) -> Verdict {
        let verdict = self.eventually(HEALTHY_WITHIN, |sim| {
            let healthy = sim.is_healthy() && sim.now() >= earliest;
            ensure(healthy, Promise::Progress, || "the cluster does not become healthy".into())
        });
        verdict.inspect_err(|_| self.trace_state())
    }

    fn trace_state(&mut self) {
        for entry in &self.map().shards {
            self.world.trace(Host::Coordinators, format_args!("STATE {entry:?}"));
        }
        for server in 0..self.servers.len() {
            let status = self.status(server);
            self.world.trace(Host::Server(server), format_args!("STATE {status:?}"));
        }
    }

    /// Runs until every call has ended.
    pub fn await_idle(&mut self) -> Verdict {
        self.eventually(self.world.config.node.timeout + TIDY_WITHIN, |sim| sim.check_idle())
    }

    /// Runs until nothing is outstanding or hidden, and directories and mirrors are exact.
    pub fn await_clean_audit(&mut self) -> Verdict {
        self.eventually(TIDY_WITHIN, |sim| {
            sim.check_idle()?;
            sim.check_directories()?;
            sim.map().shards.iter().try_for_each(|entry| sim.check_mirrors(entry))
        })
    }

    fn eventually(&mut self, limit: Duration, check: impl Fn(&mut Self) -> Verdict) -> Verdict {
        let deadline = self.now() + limit;
        loop {
            match check(self) {
                Err(_) if self.now() < deadline => self.run_for(ms(100))?,
                verdict => return verdict,
            }
        }
    }

    fn frame_page(&mut self, host: Host, cursor: u64) -> FramePage {
        let scope = Scope::Page(cursor);
        match host {
            Host::Server(server) => match self.ask(server, &Query::Ram(scope)) {
                Some(Answer::Frames(page)) => page,
                _ => FramePage::default(),
            },
            Host::Node(node) => self.nodes[node].inspect(self.world.clock(host), scope),
            Host::Coordinators | Host::Clone => FramePage::default(),
        }
    }

    fn check_directories(&mut self) -> Verdict {
        let (mut held, mut listed) = (Placed::new(), Placed::new());
        for host in self.hosts() {
            let holder = match host {
                Host::Node(node) => self.nodes[node].id(),
                _ => None,
            };
            let resting = match host {
                Host::Node(node) => Vec::from_iter(self.nodes[node].resting_leases()),
                _ => Vec::new(),
            };
            for row in self.frames_of(host)? {
                let is_fine =
                    row.readable || resting.contains(&self.world.ledger.lease_of(host, &row));
                ensure(is_fine, Promise::Progress, || format!("{host:?} hides {row:?}"))?;
                held.insert((row.addr, row.token, holder));
            }
        }
        for server in 0..self.servers.len() {
            let mut cursor = Some(0);
            while let Some(Answer::Directory { rows, next }) =
                cursor.and_then(|at| self.ask(server, &Query::Directory(Scope::Page(at))))
            {
                let placed = |row: DirectoryRow| (row.addr, row.token, row.holder);
                listed.extend(rows.into_iter().map(placed));
                cursor = next;
            }
        }
        ensure(held == listed, Promise::Counted, || {
            let (unlisted, missing) = (&held - &listed, &listed - &held);
            format!("no directory shows {unlisted:?}, and nobody holds {missing:?}")
        })
    }

    fn check_mirrors(&self, entry: &ShardEntry) -> Verdict {
        let (shard, lost) = (entry.shard, self.lost_in(entry));
        let disks = entry.home.map(|server| &self.servers[server.0 as usize].disk);
        for (id, server) in (0..).map(ServerId).zip(&self.servers) {
            let is_free = || {
                server
                    .disk
                    .durable
                    .shard(shard)
                    .blocks()
                    .keys()
                    .all(|it| self.map().volumes.is_deleted(it.volume()))
            };
            let is_kept = entry.former.contains(id) && !lost.is_empty()
                || entry.may_be_on(id) && disks.iter().any(|disk| disk.is_suspect());
            ensure(entry.involves(id) || is_kept || is_free(), Promise::Progress, || {
                format!("s{id} has not freed the space of shard {shard}")
            })?;
        }
        let unsettled = disks.map(|disk| disk.unsynced() + disk.unpublished());
        ensure(unsettled == [0, 0], Promise::Progress, || {
            format!("the disks of shard {shard} have {unsettled:?} records unsynced or unpublished")
        })?;
        for (&addr, &cell) in disks.iter().flat_map(|disk| disk.durable.shard(shard).blocks()) {
            let is_fine = self.may_remain(cell)
                || lost.contains(&addr)
                || self.map().volumes.is_deleted(addr.volume());
            ensure(is_fine, Promise::Saved, || format!("{addr:?} stays {cell:?} on one disk"))?;
        }
        let [first, second] = disks.map(|disk| {
            let image = disk.durable.shard(shard);
            let blocks = image.blocks().iter();
            let live = blocks.filter(|(addr, _)| !self.map().volumes.is_deleted(addr.volume()));
            let live = live.map(|(&addr, cell)| {
                (addr, cell.version, cell.stamp.filter(|_| !lost.contains(&addr)))
            });
            // Only the primary notes them.
            let mut state = image.state.clone();
            state.receipts.nominees = Default::default();
            (state, live.collect::<Vec<_>>())
        });
        ensure(first == second, Promise::Saved, || {
            format!("the mirrors of shard {shard} differ: {first:?} against {second:?}")
        })
    }
}
