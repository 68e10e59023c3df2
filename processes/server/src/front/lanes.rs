//! The lanes' threads, as the front sees them. Dropping this ends them.

use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use onecopy_net::HANDSHAKE_TIMEOUT;
use onecopy_os::clock;
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::Stalls;
use onecopy_wire::Time;
use onecopy_wire::map::MapUpdate;

use crate::ServerError;
use crate::lane::Lane;
use crate::mail::{Letter, News};
use crate::process::Process;
use crate::threads::LaneThread;

/// A lane that has not ticked for this long has hung. Whoever dialled it has given up by then.
const HUNG_AFTER: Duration = HANDSHAKE_TIMEOUT;

#[derive(Default)]
struct Watch {
    /// What its mailbox had no room for.
    unposted: Option<MapUpdate>,
    is_hung: bool,
    has_left: bool,
    has_ended: bool,
}

pub struct Lanes {
    process: Arc<Process>,
    news: Receiver<(usize, News)>,
    watches: Vec<Watch>,
    stalls: Stalls,
}

impl Lanes {
    /// Gives each lane a thread.
    pub fn start(
        process: Arc<Process>,
        lanes: Vec<Lane>,
        news: Receiver<(usize, News)>,
    ) -> io::Result<Self> {
        let mut started = Self { process, news, watches: Vec::new(), stalls: Stalls::default() };
        let to_front = Vec::from_iter(lanes.iter().map(Lane::to_front));
        let Process { poll, ref flags, .. } = *started.process;
        let threads = LaneThread::of_lanes(lanes, poll, &flags.is_ending);
        for (index, (lane, to_front)) in threads.into_iter().zip(to_front).enumerate() {
            let run = move || {
                let ran = panic::catch_unwind(AssertUnwindSafe(|| lane.run()));
                to_front.tell(News::Ended(ran.unwrap_or(Err(ServerError::LanePanicked(index)))));
            };
            thread::Builder::new().name(format!("lane-{index}")).spawn(Guard::inherit(run))?;
            started.watches.push(Watch::default());
        }
        Ok(started)
    }

    pub fn is_hung(&self, lane: usize) -> bool {
        self.watches[lane].is_hung
    }

    /// Whether nothing more is gained by running on. A hung lane hands nothing over.
    pub fn have_left(&self) -> bool {
        let is_asked = self.process.flags.is_leaving.load(Relaxed);
        self.watches.iter().all(|it| it.has_left || is_asked && it.is_hung)
    }

    pub fn next_news(&mut self) -> Option<(usize, News)> {
        let (lane, news) = self.news.try_recv().ok()?;
        self.watches[lane].has_left |= matches!(news, News::Left);
        self.watches[lane].has_ended |= matches!(news, News::Ended(_));
        Some((lane, news))
    }

    /// Every lane gets every update. A hung one gets those that it missed as one.
    pub fn pass_on(&mut self, update: &MapUpdate) {
        for watch in &mut self.watches {
            add_update(watch.unposted.get_or_insert_default(), update);
        }
        self.post_updates();
    }

    pub fn tick(&mut self, now: Time) {
        self.post_updates();
        self.stalls.tick(now);
        for (lane, watch) in self.watches.iter_mut().enumerate() {
            let is_hung = self.stalls.waited(self.process.mailboxes[lane].last_tick()) > HUNG_AFTER;
            match (std::mem::replace(&mut watch.is_hung, is_hung), is_hung) {
                (false, true) => tracing::warn!(
                    "lane {lane} has not run for {HUNG_AFTER:?}; if this lasts, restart the server"
                ),
                (true, false) => tracing::info!("lane {lane} runs again"),
                _ => {}
            }
        }
    }

    /// Has the lanes close the store, and waits for all that have not hung.
    pub fn end(&mut self) -> Result<(), ServerError> {
        // One that has hung may hold a lock of the store.
        let is_any_hung = self.watches.iter().any(|it| it.is_hung);
        self.end_by(if is_any_hung { clock::now() + HUNG_AFTER } else { Time::NEVER })?;
        self.watches
            .iter()
            .position(|it| !it.has_ended)
            .map(ServerError::LaneHung)
            .map_or(Ok(()), Err)
    }

    fn end_by(&mut self, deadline: Time) -> Result<(), ServerError> {
        self.process.flags.is_ending.store(true, Relaxed);
        self.process.wake_lanes();
        let mut result = Ok(());
        while self.watches.iter().any(|it| !it.has_ended && !it.is_hung) {
            match self.news.recv_timeout(deadline - clock::now()) {
                Ok((lane, News::Ended(ended))) => {
                    self.watches[lane].has_ended = true;
                    result = result.and(ended);
                }
                Ok(_) => {}
                Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => break,
            }
        }
        result
    }

    fn post_updates(&mut self) {
        for (watch, mailbox) in self.watches.iter_mut().zip(&self.process.mailboxes) {
            let is_hung = watch.is_hung;
            let post =
                |it: &mut MapUpdate| !is_hung && mailbox.post(Letter::Map(it.clone().into()));
            watch.unposted.take_if(post);
        }
    }
}

impl Drop for Lanes {
    /// After a failure, a disk that hangs must not keep the process.
    fn drop(&mut self) {
        let _ = self.end_by(clock::now() + HUNG_AFTER);
    }
}

/// Keeps the newer of each part.
pub fn add_update(sum: &mut MapUpdate, update: &MapUpdate) {
    let MapUpdate { shards, volumes, servers, revoked, version } = update;
    let earlier = sum.shards.len();
    for entry in shards {
        match sum.shards[..earlier].iter_mut().find(|it| it.shard == entry.shard) {
            Some(known) if known.revision > entry.revision => {}
            Some(known) => *known = *entry,
            None => sum.shards.push(*entry),
        }
    }
    sum.volumes =
        sum.volumes.take().into_iter().chain(volumes.clone()).max_by_key(|it| it.revision);
    sum.servers =
        sum.servers.take().into_iter().chain(servers.clone()).max_by_key(|it| it.revision);
    sum.revoked.extend(revoked);
    sum.version = sum.version.max(*version);
}

#[cfg(test)]
mod tests {
    use onecopy_wire::ShardId;
    use onecopy_wire::map::{ShardEntry, Volumes};

    use super::*;

    fn update(shards: &[(u32, u64)], volumes: Option<u64>) -> MapUpdate {
        let entry = |&(shard, revision): &(u32, u64)| ShardEntry {
            revision,
            ..ShardEntry::unformed(ShardId(shard), Default::default())
        };
        let volumes = volumes.map(|revision| Volumes { revision, ..Volumes::default() });
        MapUpdate { shards: shards.iter().map(entry).collect(), volumes, ..MapUpdate::default() }
    }

    #[test]
    fn missed_updates_add_up_to_the_newest_of_each_part_in_any_order() {
        let mut sum = update(&[(0, 5), (1, 2)], Some(3));
        add_update(&mut sum, &update(&[(0, 4), (1, 3), (2, 1)], Some(2)));
        add_update(&mut sum, &update(&[], None));
        assert_eq!(sum, update(&[(0, 5), (1, 3), (2, 1)], Some(3)));
    }
}
