//! Gathers what a server needs, with the checks that can fail quickly first.

mod lanes;
pub mod last_commit;
mod map_feed;

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, ControlError, Interest, MapLink, OwnRun, Role};
use onecopy_copy_log::{CopyLog, Owner};
use onecopy_map_rules::runs::Run;
use onecopy_net::{Links, Poller, socket};
use onecopy_os::random;
use onecopy_protocol::guard::Guard;
use onecopy_server_rules::Arena;
use onecopy_server_rules::disk::DiskRepair;
use onecopy_store::{StoreOptions, TierOptions, Tiers};
use onecopy_wire::lanes::LaneTable;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{BLOCK_SIZE, Incarnation, Member, ServerId};
use rustix::event::{PollFd, PollFlags, Timespec};

use self::lanes::{Parts, Site};
use self::map_feed::follow_map;
use crate::connection_limits::Places;
use crate::directories::Directories;
use crate::front::{Front, Relay};
use crate::health_files::HealthFiles;
use crate::mail::Mailbox;
use crate::map_ancestry::MapAncestry;
use crate::memory::{self, Need};
use crate::migrate::{barriers, converted};
use crate::process::{Flags, Process};
use crate::ram_lists::RamLists;
use crate::running_copy::{self, Search};
use crate::throttled_log::Complaints;
use crate::{ServerError, arena, floors, known_map, labels, orderly_stop, restore};

/// How often a server that has no map yet looks whether it should stop.
const STOP_CHECK: Duration = Duration::from_millis(100);
/// Such a server says what it waits for after a second, and then once in this many checks.
const CHECKS_PER_WARNING: u64 = 100;
const FIRST_WARNING: u64 = 10;
/// How many reads the disk behind a flash cache serves at once.
const DISK_QUEUE: usize = 32;

/// A server that is ready to run, or `None` if it was stopped while it waited for the map.
pub fn start(
    file: &ClusterFile,
    id: ServerId,
    address: SocketAddr,
    directories: Arc<Directories>,
    stop: BorrowedFd<'_>,
) -> Result<Option<Front>, ServerError> {
    let credential = file.credential_of(Role::Server(id))?;
    credential.follow_file()?;
    // Before it dials anyone, as a revoked key may answer.
    credential.note_revoked(&known_map::read(directories.data.path())?.unwrap_or_default().revoked);
    credential.note_version(directories.version());
    let cannot_listen = |cause| ServerError::Listen { address, cause };
    let port = socket::ClosedPort::claim(address).map_err(cannot_listen)?;
    let open_files = socket::raise_open_files_limit()?;
    let me = Member { server: id, incarnation: Incarnation(random::number()) };
    let own_address = file.server(id)?.address.as_str();
    let search = Search::start(own_address, me, &credential)?;
    let count = count_lanes(file, id, open_files)?;
    let need = Need { ram: file.ram_of(file.server(id)?), lanes: count };
    let no_memory = |cause| ServerError::Ram { bytes: need.ram, lanes: count, cause };
    let most_nodes = need.check().map_err(io::Error::other).map_err(no_memory)?;
    let (ram_pool, arenas) = arena::allocate(need, memory::available_bytes).map_err(no_memory)?;
    let (mailboxes, parts) = prepare_lanes(file, me, arenas)?;
    search.finish()?;
    // Opening the store writes to it, so directories that do not belong together are refused first.
    let map_ancestry = MapAncestry::read(directories)?;
    restore::note_undone_as_torn(file, id, &map_ancestry.directories)?;
    let (interest, seen) = (Interest::Server(id), map_ancestry.seen);
    let link = || MapLink::resume(file, credential.clone(), interest, seen, None, |_, _| {});
    let Some(flushed) = last_commit::last_flushed(id, &map_ancestry.directories, link, stop)?
    else {
        return Ok(None);
    };
    let mut options = tier_options(file, id, &map_ancestry.directories)?;
    options.flash.flushed_commit = flushed;
    let closed_files = orderly_stop::take(&map_ancestry.directories);
    let mut store = Tiers::open(map_ancestry.directories.data.path(), options)?;
    // The start mends what it finds, so nothing later would show that the disk has changed since.
    let closed_files = closed_files.filter(|_| !store.has_found_damage());
    if closed_files.is_none() && store.last_volume().is_some() && Guard::OldDiskIsReread.holds() {
        store.set_needs_rereading(true);
    }
    map_ancestry.directories.hold_store(&store)?;
    store.health().set_may_keep_barriers(barriers::may_be_kept(&map_ancestry.directories, &store)?);

    let poller = Poller::new(Duration::ZERO)?;
    let own_run = OwnRun::new(Run::starting(me, own_address.into()));
    let (floors, floor_writer) = floors::floor_channel();
    let (map_link, map_updates) = follow_map(
        file,
        credential.clone(),
        &own_run,
        &map_ancestry,
        floors.clone(),
        poller.waker(),
    )?;
    let map = match wait_for_map(&map_link, &own_run, &map_ancestry, &store, stop) {
        Ok(Some(map)) => map,
        stopped_or_refused => {
            drop(map_updates);
            store.close()?;
            orderly_stop::note(&map_ancestry.directories);
            return stopped_or_refused.map(|_| None);
        }
    };
    if let Some(info) = map.servers.by_id.get(&id).filter(|info| info.address != own_address) {
        Search::start(&info.address, me, &credential)?.finish()?;
    }
    check_domain(file, id, &map)?;
    let converted = converted::shards(&map_ancestry.directories.data, &store, &map, id)?;
    store.health().set_converted(converted);
    // This comes first, as the new map replaces the only record of whose the dropped snapshots were.
    if let Some(known) =
        known_map::read(map_ancestry.directories.data.path())?.and_then(|it| it.volumes)
    {
        store.note_missed_folds(&known, &map.volumes);
    }
    map_ancestry.begin(|| map_link.mark(), parts.iter().map(|it| it.poller.waker()).collect())?;
    map_ancestry.directories.raise_version(credential.version())?;
    let history = map_link.mark().history;
    let unwitnessed = floors::unwitnessed(&map_ancestry.directories, history)?;
    floor_writer.start(&map_ancestry.directories, history, &map.shards)?;
    if !map.servers.by_id.contains_key(&id) {
        tracing::warn!("server {id} gets no shards until you run `onecopy add-server` for it");
    }

    let directories = Arc::clone(&map_ancestry.directories);
    let process = Arc::new(Process {
        me,
        ram_lists: RamLists::open(&map_ancestry.directories)?,
        health_files: HealthFiles::open(directories, &store, file.scrub_period, closed_files)?,
        table: LaneTable::deal(id, &map.shards, count),
        poll: file.poll,
        own_run,
        map_ancestry,
        map_link,
        floors,
        places: Places::new(open_files, count, most_nodes),
        complaints: Complaints::default(),
        ram_pool: ram_pool.into(),
        mailboxes,
        flags: Flags::default(),
        front_pulse: Default::default(),
    });
    let (links, (sender, news)) = (Links::new(&poller, credential), mpsc::channel());
    let to_front = (sender, poller.waker());
    let site =
        Site { process: &process, file, map: &map, credential: links.credential(), to_front };
    let lanes = site.build(parts, store, &unwitnessed)?;
    let listener = port.listen().map_err(cannot_listen)?;
    tracing::info!(
        "server {id} listens on {address} with {count} lanes, as incarnation {}",
        me.incarnation
    );
    let relay = Relay::new(id, file, &map.servers, process.places.tunnels);
    Ok(Some(Front::new(
        process,
        lanes,
        news,
        (poller, links),
        (listener, relay),
        map_updates,
        stop,
    )?))
}

fn count_lanes(file: &ClusterFile, id: ServerId, open_files: u64) -> Result<usize, ServerError> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let lanes = file.threads_of(file.server(id)?, cores, Places::ample_lanes(open_files));
    if lanes > 1 && !Places::has_room_for(open_files, lanes) {
        return Err(ServerError::TooFewFiles { lanes, open_files });
    }
    Ok(lanes)
}

fn prepare_lanes(
    file: &ClusterFile,
    me: Member,
    arenas: Vec<Arena>,
) -> io::Result<(Vec<Mailbox>, Vec<Parts>)> {
    let lanes = arenas.len();
    let prepare = |(lane, arena)| {
        // Each gets only its part of the requests, and should stay awake at the load that one would.
        let poller = Poller::new(file.poll.saturating_mul(lanes as u32))?;
        let (mailbox, letters) = Mailbox::new(poller.waker());
        let copy_log = CopyLog::lane_from_env(Owner::Server(me), lane, lanes)?;
        Ok((mailbox, Parts { poller, letters, arena, copy_log }))
    };
    arenas.into_iter().enumerate().map(prepare).collect()
}

/// A server that has moved to a partner's rack must not pass for a second copy.
fn check_domain(file: &ClusterFile, id: ServerId, map: &ClusterMap) -> Result<(), ServerError> {
    let Some(own) = file.relocated(map).find(|entry| entry.id == id) else { return Ok(()) };
    let has_moved = map.servers.by_id[&id].domain != own.plain_domain();
    let mut current = file.clone();
    current.learn_servers(&map.servers);
    let mut pairs = map.shards.iter().filter(|entry| entry.home.contains(&id));
    if let Some(entry) = pairs.find(|entry| has_moved && current.share_a_domain(entry.home)) {
        return Err(ServerError::SameDomain { id, partner: entry.partner_of(id) });
    }
    tracing::warn!(
        "the cluster file gives server {id} another address or domain than the map; \
         if the file is right, run `onecopy update-servers`"
    );
    Ok(())
}

pub fn tier_options(
    file: &ClusterFile,
    id: ServerId,
    directories: &Directories,
) -> Result<TierOptions, ServerError> {
    converted::note_before_opening(&directories.data)?;
    barriers::review_before_opening(directories)?;
    let label = |dir| labels::renew(dir, file.id, id);
    Ok(TierOptions {
        flash: StoreOptions {
            label: Some(label(&directories.data)?),
            read_latency: file.flash_latency,
            scrub_period: file.scrub_period,
            ..StoreOptions::default()
        },
        disk: StoreOptions {
            label: directories.disk.as_ref().map(label).transpose()?,
            read_latency: file.disk_latency,
            queue_depth: DISK_QUEUE,
            scrub_period: file.scrub_period,
            ..StoreOptions::default()
        },
        flash_blocks: (file.flash_cache > 0).then_some(file.flash_cache as usize / BLOCK_SIZE),
    })
}

fn wait_for_map(
    link: &MapLink,
    own_run: &OwnRun,
    map_ancestry: &MapAncestry,
    store: &Tiers,
    stop: BorrowedFd<'_>,
) -> Result<Option<ClusterMap>, ServerError> {
    let mut checks = 0u64;
    while !is_readable(stop)? {
        running_copy::check_not_displaced(own_run)?;
        map_ancestry
            .directories
            .gone()
            .cloned()
            .map_or(Ok(()), |gone| Err(ServerError::Gone(gone)))?;
        checks += 1;
        let began = Instant::now();
        match link.first_map(STOP_CHECK) {
            Ok(map) => {
                return map_ancestry.check(&map, link.mark().epoch, store).map(|()| Some(map));
            }
            Err(ControlError::SetBack) => return Err(ServerError::MapLost),
            Err(ControlError::OtherHistory) => return Err(ServerError::OtherHistory),
            Err(error) if checks % CHECKS_PER_WARNING == FIRST_WARNING => {
                tracing::warn!("still waiting for the map: {error}");
            }
            Err(_) => {}
        }
        // A refusal comes at once, and a new credential or release may end it.
        thread::sleep(STOP_CHECK.saturating_sub(began.elapsed()));
    }
    Ok(None)
}

fn is_readable(source: BorrowedFd<'_>) -> io::Result<bool> {
    let mut watched = [PollFd::new(&source, PollFlags::IN)];
    let poll = || rustix::event::poll(&mut watched, Some(&Timespec::default()));
    Ok(rustix::io::retry_on_intr(poll)? > 0)
}
