//! `volume replicate`: keeps a replica of a volume in another cluster, a round at a time.
//!
//! A round copies from a snapshot every block that either side has changed since the two were last
//! equal, and then takes a snapshot of the replica. So it may stop anywhere: the next round covers
//! what it has written, and a promotion goes back to the last whole moment.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use onecopy_client::{Client, Failure};
use onecopy_cluster::{ClusterFile, Control, Refusal};
use onecopy_inspect::{Lister, Snapshots};
use onecopy_map_rules::{RewriteEdit, check_open};
use onecopy_wire::map::{Volume, Volumes};
use onecopy_wire::rewrite::{Base, Pairing};
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ClusterId, NodeId};
use roaring::RoaringTreemap;
use serde::Serialize;

use super::PRIMARY_TIMEOUT;
use super::rewriter::Rewriter;
use super::show::date;
use crate::global::Global;
use crate::output::{remark, size};

const PERHAPS_PROMOTED: &str = "the other cluster has been restored, and may have forgotten a \
    promotion; if there was one, promote it again with --salvage, and if not, overwrite it with --full";

#[derive(clap::Args)]
pub struct Options {
    /// The volume. Its replica has the same name
    name: String,
    /// The other cluster's file
    #[arg(long, value_name = "CLUSTER_FILE")]
    to: PathBuf,
    /// Begin a round this often, and go on through faults. Without it, there is one round
    // Bounds the lag: 11 s at worst with 10s. Off, as the command then never ends, and each round
    // uses up an id. Give it in a service. See journal/rollback-and-replicas.md.
    #[arg(long, value_name = "T", value_parser = parse_interval)]
    every: Option<Duration>,
    /// Copy every block in the first round, as is needed after a loss or a restore
    // Gets a replica going again; it gains no speed. Off, as the replica may have the only copy of
    // what was lost. Give it once that is saved. See journal/rollback-and-replicas.md.
    #[arg(long)]
    full: bool,
}

/// A refusal that no later try would pass.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Final(String);

#[derive(Serialize)]
struct Round {
    name: String,
    /// The moment that the replica now has.
    taken_at: String,
    blocks: u64,
    sent_blocks: u64,
    seconds: f64,
}

/// A source, and a replica that this process has attached.
struct Pair {
    file: ClusterFile,
    client: Client,
    source: Volume,
    replica: Rewriter,
}

pub fn run(options: &Options, global: &Global) -> Result<()> {
    let mut pair = Some(Pair::connect(options, global, None)?);
    let (mut nodes, mut is_full) = (Vec::from_iter(pair.iter().map(Pair::node)), options.full);
    loop {
        let began = Instant::now();
        let mut round = || {
            let connected = pair.take().map(Ok);
            let mut it =
                connected.unwrap_or_else(|| Pair::connect(options, global, Some(&mut nodes)))?;
            let round = it.round(is_full, began)?;
            (pair, is_full) = (Some(it), false);
            anyhow::Ok(round)
        };
        match (round(), options.every) {
            (Ok(round), _) => round.print(global)?,
            (Err(error), Some(_)) if !error.is::<Final>() => {
                remark(format!("a round failed, and the next will make up for it: {error:#}"));
            }
            (Err(error), _) => return Err(error.context("the replica has no newer moment")),
        }
        let Some(every) = options.every else { return Ok(()) };
        thread::sleep(every.saturating_sub(began.elapsed()));
    }
}

impl Pair {
    /// Reads both cluster files anew, as a credential may have been renewed. `earlier` has the nodes
    /// by which this process may have had the replica, and gets the new one.
    fn connect(
        options: &Options,
        global: &Global,
        earlier: Option<&mut Vec<NodeId>>,
    ) -> Result<Self> {
        let (file, other) = (global.cluster_file()?, ClusterFile::load(&options.to)?);
        ensure!(
            file.id != other.id,
            Final("--to names this very cluster; name another's file".into())
        );
        let volumes = volumes_of(&file)?;
        let others = volumes_of(&other).context("the other cluster cannot be used")?;
        let name = &options.name;
        let source = volumes
            .named(name)
            .ok_or_else(|| Final(Refusal::NoSuchVolume(name.clone()).to_string()))?;
        check_open(&volumes, source.id)?;
        let client = crate::block::open(&file, name)?.client().clone();
        let pairing = Pairing {
            cluster: file.id,
            volume: source.id,
            promotions: 0,
            taken_at: SystemTime::UNIX_EPOCH.elapsed()?.as_secs(),
            interval: options.every.map(|it| it.as_secs()),
            bases: None,
        };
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
        let mut replica = Rewriter::new(&other, &record)?;
        if let Some((earlier, holder)) = earlier.zip(holder) {
            *earlier = vec![holder.node, replica.node()];
        }
        let follows = pairing_of(&others, &record, (file.id, source));
        if found.is_none() || holder.is_some() && follows.is_some() {
            replica.take_over(RewriteEdit::Follow(pairing.into(), None))?;
        } else {
            let promoted = pairing_of(&volumes, source, (other.id, &record))
                .filter(|it| it.promotions > follows.map_or(0, |it| it.promotions));
            let promoted = promoted.ok_or_else(|| {
                Final(format!(
                    "the other cluster's {name} is no replica of this one, or has been promoted \
                     since; replicate in the other direction, or delete that volume"
                ))
            })?;
            let bases = promoted.bases.clone().map(|[own, theirs]| [theirs, own]);
            let Pairing { promotions, taken_at, .. } = *promoted;
            turn_round(&file, &mut replica, Pairing { promotions, taken_at, bases, ..pairing })?;
        }
        Ok(Self { file, client, source: source.clone(), replica })
    }

    fn node(&self) -> NodeId {
        self.replica.node()
    }

    fn round(&mut self, is_full: bool, began: Instant) -> Result<Round> {
        let (replica, other) = (self.replica.record.clone(), self.replica.file.clone());
        let volumes = self.replica.control.volumes()?;
        let gone = || Refusal::VolumeDeleted(replica.name.clone());
        let pairing = volumes.pairing(replica.id).ok_or_else(gone)?;
        let previous = volumes.closure(replica.id).and_then(|it| volumes.snapshot(it.snapshot?));
        let (previous, bases) =
            (previous.map(|it| it.1), pairing.bases.as_ref().filter(|_| !is_full));
        if let Some([own, _]) = bases {
            // A restore vouches for the moment only if it had the latest map.
            let is_vouched_for = previous.is_some_and(|it| it.state == SnapshotState::Named);
            let is_known = is_vouched_for || self.replica.control.mark(Some(own.mark))?.is_some();
            ensure!(is_known, Final(PERHAPS_PROMOTED.into()));
        }
        let sent = snapshots(&self.file).take_temporary(&self.source, ".replicate-")?;
        let Snapshot { id, blocks, taken_at, .. } = sent.snapshot;
        let (mut here, mut there) = (lister(&self.file)?, lister(&other)?);
        let (base, losses) = (here.base(id)?.ok_or(Failure::Doubtful)?, there.losses());
        self.replica.fit(blocks)?;
        let changed = bases.map(|it| changes(it, [&mut there, &mut here])).transpose()?;
        let mut changed = match changed.flatten() {
            Some(changed) => changed,
            None => here.with_data(id, 0..blocks)? | there.with_data(replica.id, 0..blocks)?,
        };
        changed |= self.replica.lost_blocks()?;
        self.replica.copy(&self.client.volume(&sent.name())?, &mut changed, false)?;
        // A loss meanwhile may have taken blocks out of the listing.
        ensure!(here.base(id)?.is_some(), Failure::Doubtful);
        let moment = snapshots(&other).take_temporary(&replica, Snapshot::MOMENT)?;
        let own = lister(&other)?.base(moment.snapshot.id)?.filter(|it| it.losses == losses);
        let own = own.context("the other cluster has accepted a loss meanwhile")?;
        let pairing = Pairing { taken_at, bases: Some([own, base]), ..pairing.clone() };
        self.replica.step(RewriteEdit::Receive(pairing.into(), moment.snapshot.id))?;
        if let Some(previous) = previous.filter(|it| it.is_temporary()) {
            // If this fails, the coordinators delete it.
            let _ = snapshots(&other).delete(&replica, previous.id);
        }
        let (taken_at, seconds) = (date(taken_at), began.elapsed().as_secs_f64());
        Ok(Round { name: replica.name, taken_at, blocks, sent_blocks: changed.len(), seconds })
    }
}

/// What either has changed since their bases. `None` if the replica cannot tell.
fn changes(
    [own, sources]: &[Base; 2],
    [replica, source]: [&mut Lister; 2],
) -> Result<Option<RoaringTreemap>> {
    let changed = source.changed_since(sources)?.map_err(|why| {
        Final(format!(
            "{why} the last round, so the replica may have writes that this cluster lacks; \
             promote it, or overwrite it with --full"
        ))
    })?;
    Ok(replica.changed_since(own)?.ok().map(|own| own | changed))
}

/// Makes a replica of the volume that the source was promoted in place of. What that has written
/// since their last common moment is nowhere else, so a snapshot keeps it.
fn turn_round(file: &ClusterFile, replica: &mut Rewriter, mut pairing: Pairing) -> Result<()> {
    let mut kept = None;
    replica.close(|Rewriter { file: other, record, .. }| {
        let mut has_own_writes = true;
        if let Some([own, sources]) = &pairing.bases {
            has_own_writes = !lister(other)?.changed_since(own)?.is_ok_and(|it| it.is_empty());
            let is_outdated = lister(file)?.changed_since(sources)?.is_err();
            has_own_writes |= is_outdated;
            pairing.bases.take_if(|_| is_outdated);
        }
        if !has_own_writes {
            let present = snapshots(other).take_temporary(record, Snapshot::MOMENT)?;
            return Ok((
                RewriteEdit::Follow(pairing.into(), Some(present.snapshot.id)),
                Some(present),
            ));
        }
        let name = format!("diverged-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
        let present = snapshots(other).take(&[(record.clone(), name.clone())])?;
        kept = Some(format!("{}@{name}", record.name));
        Ok((RewriteEdit::Follow(pairing.into(), Some(present[0].id)), None))
    })?;
    if let Some(name) = kept {
        remark(format!(
            "the other cluster's volume may have writes that never came here; its snapshot {name} \
             keeps them, and takes space until you delete it"
        ));
    }
    Ok(())
}

/// What `volume` has in common with that one of another cluster.
fn pairing_of<'a>(
    volumes: &'a Volumes,
    volume: &Volume,
    (cluster, other): (ClusterId, &Volume),
) -> Option<&'a Pairing> {
    volumes.pairing(volume.id).filter(|it| (it.cluster, it.volume) == (cluster, other.id))
}

fn volumes_of(file: &ClusterFile) -> Result<Volumes> {
    let map = Control::new(file).map()?;
    ensure!(map.version >= ClusterVersion(7), Refusal::SnapshotsNeedUpgrade);
    Ok(map.volumes)
}

fn snapshots(file: &ClusterFile) -> Snapshots {
    Snapshots::new(file, PRIMARY_TIMEOUT)
}

fn lister(file: &ClusterFile) -> Result<Lister> {
    Ok(Lister::new(file, PRIMARY_TIMEOUT)?)
}

impl Round {
    fn print(&self, global: &Global) -> Result<()> {
        let Self { name, taken_at, sent_blocks, seconds, .. } = self;
        let sent = size(*sent_blocks);
        global.print(self, format!("replicated {name} as of {taken_at}: {sent} in {seconds:.1} s"))
    }
}

fn parse_interval(text: &str) -> Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    ensure!(interval >= Duration::from_secs(1), "rounds are at least 1s apart");
    Ok(interval)
}
