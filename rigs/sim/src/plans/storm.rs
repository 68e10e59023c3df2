//! Faults that overlap. Each storm draws its own mix, so that rare kinds get to meet.

use onecopy_wire::map::Share;
use onecopy_wire::session::Failure;

use super::wear;
use crate::check::Verdict;
use crate::dice::{Dice, ms};
use crate::model::witnesses::{Ailment, WITNESSES};
use crate::{Fault, Host, Load, Sim};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Restart,
    Blackout,
    Pause,
    OneWayCut,
    Isolation,
    Split,
    BrokenConnection,
    NarrowLink,
    HungDisk,
    FullDisk,
    Damage,
    WornDisk,
    TornWrite,
    DiskSwap,
    DeclaredLost,
    MapTrouble,
    SickCoordinator,
    VolumeDeletion,
    CacheSwitch,
    Drain,
    Leave,
    Garbling,
    Cloning,
    Unlink,
    LaneTrouble,
    OutdatedStart,
    Shrink,
    NoRoom,
    SlowDisk,
    HangUp,
    Replacement,
    RamLimit,
    CompressionSwitch,
}

/// Each kind, its weight in a storm that has it, and the failure that it lets callers see.
const KINDS: [(Kind, u32, Option<Failure>); 21] = [
    (Kind::Restart, 10, None),
    (Kind::Blackout, 2, None),
    (Kind::Pause, 8, None),
    (Kind::OneWayCut, 8, None),
    (Kind::Isolation, 4, None),
    (Kind::Split, 4, None),
    (Kind::BrokenConnection, 8, None),
    (Kind::NarrowLink, 2, None),
    (Kind::HungDisk, 4, None),
    (Kind::FullDisk, 2, Some(Failure::DiskFull)),
    (Kind::Damage, 4, Some(Failure::Corrupt)),
    (Kind::WornDisk, 12, Some(Failure::Corrupt)),
    (Kind::TornWrite, 4, Some(Failure::Corrupt)),
    (Kind::DiskSwap, 6, Some(Failure::DiskBehind)),
    (Kind::Cloning, 4, Some(Failure::DiskBehind)),
    (Kind::DeclaredLost, 2, None),
    (Kind::MapTrouble, 4, None),
    (Kind::SickCoordinator, 10, None),
    (Kind::VolumeDeletion, 1, Some(Failure::UnknownVolume)),
    (Kind::CacheSwitch, 1, None),
    (Kind::Garbling, 3, Some(Failure::DamagedInTransit)),
];

/// What a storm with moves always has.
pub const MOVES: [(Kind, u32, Option<Failure>); 2] =
    [(Kind::Drain, 20, None), (Kind::Leave, 6, None)];

pub const UNLINK: (Kind, u32, Option<Failure>) = (Kind::Unlink, 15, Some(Failure::DiskBehind));

/// What a wide storm always has.
pub const WIDE: [(Kind, u32, Option<Failure>); 8] = [
    (Kind::OutdatedStart, 15, None),
    (Kind::Shrink, 10, None),
    (Kind::NoRoom, 4, None),
    (Kind::SlowDisk, 4, None),
    (Kind::HangUp, 4, None),
    (Kind::Replacement, 4, None),
    (Kind::RamLimit, 2, None),
    (Kind::CompressionSwitch, 2, None),
];

/// What a storm may have if servers have several lanes.
const LANE_TROUBLE: (Kind, u32, Option<Failure>) = (Kind::LaneTrouble, 12, None);

pub fn run(
    sim: &mut Sim,
    dice: &mut Dice,
    load: &Load,
    extra: &[(Kind, u32, Option<Failure>)],
) -> Verdict {
    let always = dice.pick(&[Kind::Restart, Kind::Pause, Kind::OneWayCut]);
    let possible = KINDS.iter().chain((sim.world.config.most_lanes > 1).then_some(&LANE_TROUBLE));
    let kinds: Vec<_> =
        possible.filter(|it| it.0 == always || dice.chance(0.4)).chain(extra).collect();
    let weights: Vec<_> = kinds.iter().map(|it| it.1).collect();
    let mut excused = vec![Failure::Unavailable, Failure::OutcomeUnknown];
    sim.excuse(&excused);
    sim.set_load(Some(load.clone()));
    if dice.chance(0.9) {
        sim.await_health()?;
    }
    let (calm, longest) = (dice.pick(&[ms(300), ms(2000), ms(4000)]), dice.pick(&[2000, 12_000]));
    let stranding = dice.pick(&[0.0, 0.2, 0.7]);
    for _ in 0..dice.pick(&[3, 8, 16]) {
        sim.await_tender_moment(dice, calm)?;
        if dice.chance(stranding) {
            super::late_writes::strand(sim, dice)?;
        }
        let (kind, _, failure) = *kinds[dice.weighted(&weights)];
        excused.extend(failure);
        sim.excuse(&excused);
        let (faults, ends) = draw(sim, dice, load, kind);
        sim.inject(&faults)?;
        for end in ends {
            let shortest = dice.pick(&[ms(1), ms(500)]);
            sim.inject_after(dice.any_scale(shortest..=ms(longest)), end);
        }
    }
    sim.run_for(dice.up_to(ms(4000)))
}

/// Some faults, and what ends them.
fn draw(sim: &Sim, dice: &mut Dice, load: &Load, kind: Kind) -> (Vec<Fault>, Vec<Fault>) {
    use Fault::*;
    let everyone: Vec<_> = sim.hosts().chain([Host::Coordinators]).collect();
    let at = dice.below(sim.servers.len());
    let (server, anyone) = (Host::Server(at), dice.pick(&everyone));
    let host = dice.pick(&[server, anyone]);
    let one = |fault, end| (vec![fault], vec![end]);
    match kind {
        Kind::Restart => match host {
            Host::Node(node) if dice.chance(0.3) => one(Close(node), Start(host)),
            _ => one(dice.pick(&[Crash(host), PowerCut(host)]), Start(host)),
        },
        Kind::Blackout => {
            let spare_nodes = dice.chance(0.5);
            let hit = everyone.iter().filter(|it| !(spare_nodes && matches!(it, Host::Node(_))));
            hit.map(|&host| (PowerCut(host), Start(host))).unzip()
        }
        Kind::Pause => one(Freeze(host), dice.pick(&[Thaw(host), ThawBehind(host)])),
        Kind::LaneTrouble => {
            let pause = PauseLane(at, dice.below(4));
            one(dice.pick(&[pause, pause, MuteLanes(at)]), ResumeLanes(at))
        }
        Kind::OneWayCut => {
            one(dice.pick(&[Cut(server, anyone), Cut(anyone, server)]), Rejoin(host))
        }
        Kind::Isolation => one(Isolate(host), Rejoin(host)),
        Kind::Split => {
            let (with, apart): (Vec<_>, Vec<_>) =
                everyone.iter().partition(|&&it| it == server || dice.chance(0.3));
            let across = |a: Host| apart.iter().flat_map(move |&b| [Cut(a, b), Cut(b, a)]);
            (
                with.iter().copied().flat_map(across).collect(),
                with.into_iter().map(Rejoin).collect(),
            )
        }
        Kind::BrokenConnection => (vec![dice.pick(&[Reset(host), Silence(host)])], vec![]),
        Kind::NarrowLink => {
            one(Narrow(host, Some(dice.pick(&[200_000, 2_000_000]))), Narrow(host, None))
        }
        Kind::HungDisk => one(dice.pick(&[StallReads(at), StallSyncs(at)]), ResumeDisk(at)),
        Kind::FullDisk => one(DiskFull(at, true), DiskFull(at, false)),
        Kind::Damage => {
            let addr = load.addr(dice.below(load.blocks.min(8)), sim.world.config.volumes.len());
            (vec![Damage(at, addr)], vec![])
        }
        Kind::WornDisk => wear::draw(sim, dice, at),
        Kind::TornWrite => wear::tear(sim, dice),
        Kind::DiskSwap if sim.can_spare_disk(at) && dice.chance(0.7) => {
            let lost_index = Wear(at, crate::Wear::LoseIndex(30));
            one(dice.pick(&[OldDisk(at), OldDisk(at), EmptyDisk(at), lost_index]), Start(server))
        }
        Kind::DeclaredLost if sim.can_spare_disk(at) => one(DeclareLost(at), Start(server)),
        Kind::Cloning if sim.can_spare_disk(at) => {
            let (away, back) = dice.pick(&[
                (Thaw(server), Thaw(server)),
                (Freeze(server), Thaw(server)),
                (Crash(server), Start(server)),
                (Isolate(server), Rejoin(server)),
                (Cut(server, Host::Coordinators), Rejoin(server)),
            ]);
            (vec![away, CloneDisk(at, dice.chance(0.5))], vec![back])
        }
        Kind::Unlink if sim.can_spare_disk(at) => one(Unlink(at), Start(server)),
        Kind::DiskSwap | Kind::DeclaredLost | Kind::Cloning | Kind::Unlink => {
            (vec![BackUp(at)], vec![])
        }
        Kind::MapTrouble => one(MapMishaps(dice.pick(&[10, 50])), MapMishaps(5)),
        Kind::SickCoordinator => {
            let giver = dice.below(WITNESSES);
            one(Afflict(giver, dice.pick(&Ailment::ALL)), Cure(giver))
        }
        Kind::Garbling => one(Garble(host, dice.pick(&[5, 50])), Garble(host, 0)),
        Kind::CacheSwitch => one(VictimCache(1, false), VictimCache(1, true)),
        Kind::OutdatedStart => {
            (vec![dice.pick(&[Crash(server), PowerCut(server)]), HoldMap(at)], vec![Start(server)])
        }
        Kind::Shrink => one(Shrink(1 + dice.below(load.blocks) as u64 * load.stride / 2), Grow),
        Kind::NoRoom => one(SmallReserve(at), AmpleReserve(at)),
        Kind::SlowDisk => one(SlowDisk(at), ResumeDisk(at)),
        Kind::HangUp => {
            let other = dice.pick(&Vec::from_iter(sim.hosts().filter(|&it| it != server)));
            (vec![dice.pick(&[HangUp(server, other), HangUp(other, server)])], vec![])
        }
        Kind::Replacement => one(Replace(at, dice.below(sim.servers.len())), Add(at)),
        Kind::RamLimit => {
            one(RamLimit(Some(Share(dice.pick(&[0, 100_000, 500_000])))), RamLimit(None))
        }
        Kind::CompressionSwitch => one(Compression(false), Compression(true)),
        Kind::Drain => one(Drain(at), Add(at)),
        Kind::Leave => one(Leave(at), Start(server)),
        Kind::VolumeDeletion => (vec![DeleteVolume(2)], vec![]),
    }
}
