//! Admission control: how much work a lane lets in, and whose.
//!
//! A lane keeps no queue of its own. It gives each flow credit, and the rest waits in the nodes. So
//! credit changes only when a request is sent, and no promise rests on it.
//!
//! Its state is [`Admission`]. At each tick it counts the open requests, and reads how long the
//! ended ones took. Only what has a limit for its memory is counted as it comes and goes.

mod budget;
mod cut;
mod pool;
mod shares;
mod users;

use std::sync::Arc;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::activity::Waits;
use onecopy_wire::credit::{Direction, FlowId};
use onecopy_wire::session::ToNode;
use onecopy_wire::{Time, VolumeId};

pub(crate) use self::budget::LaneLoad;
use self::pool::{Census, Pool};
use self::users::Users;
use crate::lane::host::Cx;
use crate::lane::shards::Shards;
use crate::sessions::Caller;
use crate::{ConnId, Server, ServerNet};

/// Volumes whose ids differ by a multiple of this are not told apart as users.
const VOLUME_SLOTS: usize = 256;
/// A volume that wants no more than this at once is never held back.
const LIGHT: f64 = 8.0;
/// For so long after its last request, a volume or a flow counts as in use.
const IN_USE: Duration = Duration::from_secs(1);
/// Once calls have waited for a third of the default timeout, or are bound to wait twice that, a
/// light volume no longer slows them.
const OVERDUE: Duration = Duration::from_secs(10);
/// The most writes that get credit besides their flows' shares.
const MOST_PARKED: usize = 512;
/// The most blocks that open writes keep, whatever credit their nodes think they have.
const MOST_OPEN: usize = 1024;
/// So many more are for light volumes, so that no other volume can keep their writes out.
const KEPT_FOR_LIGHT: usize = 64;
/// Of those, so many may be blocks that no credit covers. The rest is the most credit that a lane gives.
const MOST_UNCREDITED: usize = MOST_OPEN / 2;
/// The most blocks that a lane's mirrors keep for its disk. No single primary's lane has so many open.
const MOST_MIRRORED: usize = MOST_OPEN * 3 / 2;
/// Past this many held writes in a lane, the credential that has the most is pushed back.
const MOST_HELD: usize = 512;
/// A shard may hold so many even then, so that no credential can keep another's writes out of it.
const FEW_HELD: usize = 4;
/// The most reads that wait behind another of their block. The limit on loads counts only the first.
const MOST_JOINED: usize = 8192;

/// Counts a request against a limit, for as long as it lasts.
#[derive(Clone, Default)]
pub(crate) struct Place(Arc<()>);

impl Place {
    /// How many copies of this one there are.
    fn taken(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// Whether a node has spent credit on a block that the primary writes by itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cover {
    /// It is the keep for a write that has a block.
    Credited,
    /// It is the keep for a discard, or belongs to a fold or a flatten.
    Uncredited,
}

impl Cover {
    pub fn of_keep(write_has_bytes: bool) -> Self {
        if write_has_bytes { Self::Credited } else { Self::Uncredited }
    }
}

/// Counts such a block, while it is read or until its write has committed.
pub(crate) struct OwnPlaces {
    _block: [Place; 2],
    _uncredited: Option<Place>,
}

/// What an ordered write waits for. Only the first is load.
pub(crate) enum WriteStage {
    /// A disk, or the link to one.
    Storing,
    /// The witness, or its block's holder.
    Stored,
    /// One of those for long, or a silent mirror.
    Parked,
}

pub(crate) struct Admission {
    /// Of reads that wait for the disk, and of writes.
    pools: [Pool; 2],
    users: Users,
    /// How many writes have been ordered, but for those that ended with no commit.
    ordered: u64,
    /// How long writes took to reach all their disks.
    stored: Waits,
    overdue_until: Time,
    /// The wall clock at this tick.
    wall: Time,
    /// For the writes that have no version yet.
    held: Place,
    /// For the blocks of ordered writes: the lane's, and each volume's.
    blocks: Place,
    blocks_by_volume: Box<[Place; VOLUME_SLOTS]>,
    uncredited: Place,
    /// For the blocks that it mirrors, until they are stored.
    mirrored: Place,
    /// For the reads that wait behind another.
    joined: Place,
}

fn slot_of(volume: VolumeId) -> usize {
    volume.0 as usize % VOLUME_SLOTS
}

impl Admission {
    pub fn new() -> Self {
        Self {
            pools: Direction::ALL.map(Pool::new),
            users: Users::new(),
            ordered: 0,
            stored: Waits::default(),
            overdue_until: Time::ZERO,
            wall: Time::ZERO,
            held: Place::default(),
            blocks: Place::default(),
            uncredited: Place::default(),
            mirrored: Place::default(),
            joined: Place::default(),
            blocks_by_volume: Box::new(std::array::from_fn(|_| Place::default())),
        }
    }

    /// A volume that has only RAM hits is a neighbour too.
    #[inline]
    pub fn note_request(&mut self, volume: VolumeId) {
        self.users.note_request(volume);
    }

    pub fn note_queue(&mut self, now: Time, wait: Duration) {
        if wait > OVERDUE {
            self.overdue_until = now + IN_USE;
        }
    }

    pub fn note_ordered(&mut self) {
        self.ordered += 1;
    }

    /// Whether a shard that holds so many writes has room for another.
    pub fn may_hold(&self, in_shard: usize) -> bool {
        in_shard < FEW_HELD || self.held.taken() < MOST_HELD
    }

    pub fn place_for_held(&self) -> Place {
        self.held.clone()
    }

    /// Whether it has memory for the block of another write, even from a flow that has none open.
    pub fn may_keep_block(&self, volume: VolumeId) -> bool {
        self.blocks.taken() < MOST_OPEN + if self.is_light(volume) { KEPT_FOR_LIGHT } else { 0 }
    }

    /// The same for a block that the primary writes by itself.
    pub fn may_keep_own(&self, volume: VolumeId, cover: Cover) -> bool {
        let is_within_share = cover == Cover::Credited
            || self.uncredited.taken() < MOST_UNCREDITED
            || self.is_light(volume);
        is_within_share && self.may_keep_block(volume) || !Guard::OwnWritesAreAdmitted.holds()
    }

    pub fn places_for_own(&self, volume: VolumeId, cover: Cover) -> OwnPlaces {
        OwnPlaces {
            _block: self.places_for_block(volume),
            _uncredited: (cover == Cover::Uncredited).then(|| self.uncredited.clone()),
        }
    }

    /// Each primary has a limit of its own, but a lane may mirror any number of them.
    pub fn may_mirror_block(&self) -> bool {
        self.mirrored.taken() < MOST_MIRRORED || !Guard::MirrorsShareOneLimit.holds()
    }

    pub fn place_for_mirrored(&self) -> Place {
        self.mirrored.clone()
    }

    fn is_light(&self, volume: VolumeId) -> bool {
        (self.blocks_by_volume[slot_of(volume)].taken() as f64) < LIGHT
    }

    pub fn places_for_block(&self, volume: VolumeId) -> [Place; 2] {
        [&self.blocks, &self.blocks_by_volume[slot_of(volume)]].map(Place::clone)
    }

    /// For a read that is to wait behind another of its block, unless too many do.
    pub fn place_for_joined_read(&self) -> Option<Place> {
        (self.joined.taken() < MOST_JOINED).then(|| self.joined.clone())
    }

    pub fn note_stored(&mut self, took: Duration) {
        self.stored.add(took, 1);
    }

    /// Whether callers are held back, so that the disk or the link has nothing to spare.
    pub fn is_rationed(&self) -> bool {
        self.pools.iter().any(Pool::is_rationed)
    }

    /// Whether a write has just been refused for want of room, and many more wait behind it.
    pub fn holds_a_writer(&self, now: Time) -> bool {
        self.pools[Direction::Out as usize].holds_any(now)
    }

    /// For the lanes that share its disk.
    pub fn loads(&self) -> [LaneLoad; 2] {
        self.pools.each_ref().map(Pool::load)
    }

    fn send_credits(&mut self, net: &mut dyn ServerNet, direction: Direction) {
        for ((volume, conn), credit) in self.pools[direction as usize].take_news() {
            net.to_node(conn, &ToNode::Credit(FlowId { volume, direction }, credit));
        }
    }
}

impl Server {
    /// Say so before each tick. It only has all servers drain their queues together.
    pub fn note_wall_clock(&mut self, wall: Time) {
        self.host.admission.wall = wall;
    }

    /// The connections whose volume is in use beside a heavy one. So nodes that share a volume never
    /// pass each other.
    pub fn light_callers(&self, now: Time) -> impl Iterator<Item = ConnId> {
        let Admission { pools, users, .. } = &self.host.admission;
        let crowds_core = users.is_crowded(now) && !pools.iter().any(Pool::may_time_out);
        let at_disk = || pools.iter().flat_map(Pool::heavy);
        let is_heavy = move |volume| {
            at_disk().any(|it| it == volume) || crowds_core && users.crowds(now, volume)
        };
        let has_heavy = crowds_core || at_disk().next().is_some();
        let callers = has_heavy.then(|| self.host.nodes.last_requests()).into_iter().flatten();
        let light = callers.filter(move |&(_, at, volume)| now - at < IN_USE && !is_heavy(volume));
        light.map(|(conn, ..)| conn)
    }
}

impl Cx<'_> {
    /// A node says how many of a flow's requests are open or wait.
    pub fn on_demand(&mut self, conn: ConnId, FlowId { volume, direction }: FlowId, demand: u16) {
        if self.host.volumes.by_id.contains_key(&volume) {
            let admission = &mut self.host.admission;
            admission.pools[direction as usize].note_demand(self.now, (volume, conn), demand);
            admission.send_credits(self.net, direction);
        }
    }

    /// Whether far more writes have come than it would give credit for, as when a crowd of nodes
    /// spend their standing credit at once.
    pub fn is_overdrawn(&self) -> bool {
        let Admission { pools, ordered, .. } = &self.host.admission;
        let open = ordered.saturating_sub(self.host.counters.writes);
        pools[Direction::Out as usize].is_overdrawn(open)
    }

    /// A write is refused for want of room. Its flow is held to the `open` ones that found some.
    pub fn hold_writer(&mut self, caller: Caller, open: usize) {
        let (admission, key) =
            (&mut self.host.admission, (caller.addr.volume(), caller.sender.conn));
        admission.pools[Direction::Out as usize].hold(self.now, key, open);
        admission.send_credits(self.net, Direction::Out);
    }
}

impl Shards {
    /// Call it at each tick.
    pub(crate) fn deal_credits(&mut self, cx: &mut Cx<'_>) {
        let key = |caller: Caller| (caller.addr.volume(), caller.sender.conn);
        let (mut reads, mut writes, mut parked) = (Vec::new(), Vec::new(), Vec::new());
        let mut others = 0;
        for primary in self.by_id.active().filter_map(|shard| shard.primary()) {
            reads.extend(primary.directory.readers().map(key));
            for (caller, stage) in primary.open_writes(cx) {
                match stage {
                    WriteStage::Storing => writes.push(key(caller)),
                    WriteStage::Parked if parked.len() < MOST_PARKED => parked.push(key(caller)),
                    WriteStage::Parked | WriteStage::Stored => others += 1,
                }
            }
        }
        let (is_saturated, now, host) = (cx.is_saturated(), cx.now, &mut *cx.host);
        host.admission.ordered = host.counters.writes + writes.len() as u64 + others;
        host.admission.users.tick(now, is_saturated);
        let (stored, disk_is_loaded) = (host.admission.stored, host.disk_is_loaded());
        let kinds = [(reads, Vec::new(), &host.activity.flash), (writes, parked, &stored)];
        for (direction, (open, parked, waits)) in Direction::ALL.into_iter().zip(kinds) {
            let Admission { pools, users, overdue_until, wall, .. } = &mut host.admission;
            let has_other_user = |volumes: &[VolumeId]| users.has_other(now, volumes);
            let loads = host.siblings.fresh().map(|it| it.loads[direction as usize]);
            let census = Census {
                open: &open,
                parked: &parked,
                waits,
                wall: *wall,
                disk_is_loaded: disk_is_loaded[direction as usize],
                is_overdue: now < *overdue_until,
                siblings: loads.fold(LaneLoad::default(), LaneLoad::and),
            };
            let pool = &mut pools[direction as usize];
            pool.retain(|conn| host.nodes.is_open(conn));
            pool.tick(now, census, has_other_user);
            host.admission.send_credits(cx.net, direction);
        }
    }
}
