//! Finds a volume's replica in the other cluster, or makes one, and takes it for this process.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use onecopy_client::{Access, Client};
use onecopy_cluster::{ClusterFile, Control, Refusal};
use onecopy_map_rules::{CloseFor, RewriteStep, check_open, check_rewrites, is_closed_but_whole};
use onecopy_os::random;
use onecopy_wire::map::{ClusterMap, Volume, Volumes};
use onecopy_wire::rewrite::Pairing;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ClusterId, NodeId, VolumeId};
use roaring::RoaringTreemap;

use super::{Final, Options, agree, lister, snapshots};
use crate::global::Global;
use crate::output::{remark, size};
use crate::volume::older_libraries;
use crate::volume::rewriter::{Closer, Rewriter, volumes_to_rewrite};
use crate::volume::room::{self, Need};

/// Begins the name of a replica's moment that no round has brought, as it was a source until then.
pub const OWN_MOMENT: &str = ".moment-own-";

/// A source, and a replica that this process has closed.
pub struct Pair {
    pub(super) file: ClusterFile,
    pub(super) client: Client,
    pub(super) source: Volume,
    pub(super) replica: Rewriter,
}

impl Pair {
    /// Reads both cluster files anew, as a credential may have been renewed. `earlier` has the nodes
    /// by which this process may have had the replica, and gets the new one.
    pub fn connect(
        options: &Options,
        global: &Global,
        earlier: Option<&mut Vec<NodeId>>,
    ) -> Result<Self> {
        let (file, other) = (global.cluster_file()?, ClusterFile::load(&options.to)?);
        ensure!(
            file.id != other.id,
            Final("--to names this very cluster; name another's file".into())
        );
        // The source takes only snapshots, so its upgrade need not have been finalized.
        let ClusterMap { version, volumes, .. } = Control::new(&file).map()?;
        ensure!(version >= ClusterVersion(7), Refusal::SnapshotsNeedUpgrade);
        let others = volumes_to_rewrite(&other).context("the other cluster cannot be used")?;
        let name = &options.name;
        let source = volumes
            .named(name)
            .ok_or_else(|| Final(Refusal::NoSuchVolume(name.clone()).to_string()))?;
        check_open(&volumes, source.id)?;
        let client = crate::block::open(&file, name)?.client().clone();
        let found = others.named(name).filter(|it| !it.importing);
        let holder = found.and_then(|it| others.closure(it.id)).filter(|it| it.is_replica);
        if let Some(earlier) = &earlier {
            let is_own = holder.is_some_and(|it| earlier.contains(&it.node));
            let lost =
                format!("{name} has been promoted, deleted or taken over in the other cluster");
            ensure!(is_own, Final(lost));
        }
        let record = match found {
            Some(found) => found.clone(),
            None => Control::new(&other).begin_import(name, source.blocks)?,
        };
        let closer = Closer::new(&other, &others, &record)?;
        if let Some((earlier, holder)) = earlier.zip(holder) {
            *earlier = vec![holder.node, closer.node()];
        }
        let follows = pairing_of(&others, &record, (file.id, source)).filter(|_| holder.is_some());
        let promoted = pairing_of(&volumes, source, (other.id, &record));
        let pairing = Pairing {
            cluster: file.id,
            volume: source.id,
            promotions: promotions(&volumes, source.id),
            taken_at: SystemTime::UNIX_EPOCH.elapsed()?.as_secs(),
            // A round by hand must not switch the alert off.
            interval: match options.every {
                Some(every) => every.0.map(|it| it.as_secs()),
                None => follows.or(promoted).and_then(|it| it.interval),
            },
            bases: None,
        };
        let replica = if found.is_none() || follows.is_some() {
            closer.close(CloseFor::Rounds(pairing.into()), Access::TakeOver)?
        } else {
            let promoted = promoted.filter(|it| it.promotions > promotions(&others, record.id));
            let promoted = promoted.ok_or_else(|| {
                Final(format!(
                    "the other cluster's {name} is no replica of this one, or has been promoted \
                     since; replicate in the other direction, or delete that volume"
                ))
            })?;
            if !is_closed_but_whole(&others, record.id) {
                check_open(&others, record.id).context("the other cluster cannot be used")?;
            }
            let with_cuts = match check_rewrites(version) {
                Ok(()) => Control::new(&file).pairing(source.id)?.map(|it| it.0),
                // Version 7 keeps them in the list of volumes.
                Err(_) => Some(promoted.clone()),
            };
            let same = with_cuts.filter(|it| it.promotions == promoted.promotions);
            let bases = same.ok_or(Refusal::Stale)?.bases.map(|[own, theirs]| [theirs, own]);
            let mut pairing = Pairing { taken_at: promoted.taken_at, bases, ..pairing };
            let mut is_agreed = options.yes;
            let mut check = |pairing: &mut _| {
                let (changed, own) = changes([&file, &other], pairing)?.unzip();
                check_room([(&file, source), (&other, &record)], changed)?;
                let question = ask_to_overwrite(name, own);
                if let Some(question) = question.as_ref().filter(|_| !is_agreed) {
                    is_agreed = agree(question).map(|()| true)?;
                }
                anyhow::Ok(question.is_some())
            };
            check(&mut pairing)?;
            older_libraries::refuse_rollback(&other, name, options.older)?;
            let mut replica = closer.close(CloseFor::Holding, Access::Exclusive)?;
            // Only now can no more writes come.
            replica.begin_or_give_up(|it| {
                let has_diverged = check(&mut pairing)?;
                turn_round(it, pairing, has_diverged)
            })?;
            replica
        };
        Ok(Self { file, client, source: source.clone(), replica })
    }

    pub fn node(&self) -> NodeId {
        self.replica.node()
    }
}

/// The blocks that either volume has changed since their last common moment, and how many the other
/// cluster's has, if that is known. It drops bases that this cluster cannot go on from.
fn changes(
    [file, other]: [&ClusterFile; 2],
    pairing: &mut Pairing,
) -> Result<Option<(RoaringTreemap, u64)>> {
    let Some([own, sources]) = &pairing.bases else { return Ok(None) };
    let Ok(here) = lister(file)?.changed_since(sources)? else {
        pairing.bases = None;
        return Ok(None);
    };
    Ok(lister(other)?.changed_since(own)?.ok().map(|there| (here | &there, there.len())))
}

/// Refuses to make a replica whose first round would not fit. Its moment will keep every block, so
/// that round frees none. With no `changed`, it sends everything.
fn check_room(
    [(file, source), (other, replica)]: [(&ClusterFile, &Volume); 2],
    changed: Option<RoaringTreemap>,
) -> Result<()> {
    let with_data = || {
        let here = lister(file)?.with_data(source.id, 0..source.blocks)?;
        anyhow::Ok(here | lister(other)?.with_data(replica.id, 0..replica.blocks)?)
    };
    let mut changed = changed.map_or_else(with_data, Ok)?;
    changed.remove_range(source.blocks..);
    room::check(other, replica, &changed, || {
        Ok(Need { written: with_data()? & &changed, freed: RoaringTreemap::new() })
    })
}

/// What to ask, unless the other cluster's volume is known to have no blocks of its own.
fn ask_to_overwrite(name: &str, own_blocks: Option<u64>) -> Option<String> {
    let has = match own_blocks {
        Some(0) => return None,
        Some(blocks) => format!("has {} of writes", size(blocks)),
        None => "may have any amount of writes".into(),
    };
    Some(format!(
        "The other cluster's {name} {has} that never came here. Overwrite it, and keep those only in \
         a snapshot?"
    ))
}

/// Makes a replica of the volume that the source was promoted in place of. What that has written
/// since their last common moment is nowhere else, so a snapshot keeps it.
fn turn_round(replica: &mut Rewriter, pairing: Pairing, has_diverged: bool) -> Result<()> {
    let present = take_moment(replica, OWN_MOMENT)?;
    replica.step(RewriteStep::Turn { pairing: pairing.into(), present, has_diverged })?;
    if let Some(name) = replica.volumes()?.name_of(present).filter(|_| has_diverged) {
        remark(format!(
            "the other cluster's volume may have writes that never came here; its snapshot {name} \
             keeps them, and takes space until you delete it"
        ));
    }
    Ok(())
}

/// If no step takes it up, the coordinators delete it. This process must not: a step whose answer
/// was lost may have applied, and the snapshot may have a lasting name by now.
pub(super) fn take_moment(replica: &Rewriter, prefix: &str) -> Result<VolumeId> {
    let name = format!("{prefix}{:016x}", random::number());
    Ok(snapshots(&replica.file).take(&[(replica.record.clone(), name)])?[0].id)
}

/// How often the volume has changed sites, with whichever partner.
pub(super) fn promotions(volumes: &Volumes, id: VolumeId) -> u64 {
    volumes.pairing(id).map_or(0, |it| it.promotions)
}

/// What `volume` has in common with that one of another cluster.
fn pairing_of<'a>(
    volumes: &'a Volumes,
    volume: &Volume,
    (cluster, other): (ClusterId, &Volume),
) -> Option<&'a Pairing> {
    volumes.pairing(volume.id).filter(|it| (it.cluster, it.volume) == (cluster, other.id))
}
