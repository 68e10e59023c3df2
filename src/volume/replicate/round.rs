//! One round of a replica.
//!
//! A round copies from a snapshot every block that either side has changed since the two were last
//! equal, and then takes a snapshot of the replica. So it may stop anywhere: the next round covers
//! what it has written, and goes on from the last block that it noted. A promotion goes back to the
//! last whole moment.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{Failure, Page};
use onecopy_cluster::Control;
use onecopy_inspect::Lister;
use onecopy_map_rules::{PartialRound, RewriteStep};
use onecopy_wire::Version;
use onecopy_wire::rewrite::{Base, Pairing};
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use roaring::RoaringTreemap;
use serde::Serialize;

use super::pair::{Pair, promotions, take_moment};
use super::{Final, agree, lister, snapshots};
use crate::global::Global;
use crate::output::{remark, size};
use crate::volume::room::{self, Need};
use crate::volume::scan;
use crate::volume::show::date;

/// A round notes how far it has got at most this often, as each note is a change of the map.
const NOTE_AFTER: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct Round {
    name: String,
    /// The moment that the replica now has.
    taken_at: String,
    blocks: u64,
    sent_blocks: u64,
    seconds: f64,
}

/// Why the replica may have writes that its source lacks, and what to do unless they can go.
struct Ahead {
    why: String,
    way_on: &'static str,
}

impl Pair {
    /// `full` is there for a round that sends everything, and says whether the operator has agreed
    /// to lose what only the replica has.
    pub fn round(&mut self, full: Option<&mut bool>, began: Instant) -> Result<Round> {
        let (replica, other) = (self.replica.record.clone(), self.replica.file.clone());
        let control = self.replica.control.clone();
        let (found, volumes) = (control.pairing(replica.id)?, self.replica.volumes()?);
        let (pairing, partial) = found.context("the replica has no source")?;
        let previous = volumes.closure(replica.id).and_then(|it| volumes.snapshot(it.snapshot?));
        let previous = previous.map(|it| it.1);
        let sent = snapshots(&self.file).take_temporary(&self.source, ".replicate-")?;
        let Snapshot { id, blocks, taken_at, .. } = sent.snapshot;
        let (mut here, mut there) = (lister(&self.file)?, lister(&other)?);
        let (base, losses) = (here.base(id)?.ok_or(Failure::Doubtful)?, there.losses());
        let changes = match &pairing.bases {
            Some(bases) => self.changes(bases, &base, previous, &mut here)?.map(Some),
            None => Ok(None),
        };
        let changed = match (changes, full) {
            (Ok(changed), None) => changed,
            (Ok(_), Some(_)) | (Err(_), Some(true)) => None,
            (Err(Ahead { why, way_on }), None) => {
                bail!(Final(format!("{why}; {way_on}, or overwrite it with --full")))
            }
            (Err(Ahead { why, .. }), Some(is_agreed)) => {
                let held = size(there.with_data(replica.id, 0..replica.blocks)?.len());
                agree(&format!("Overwrite all {held} of the replica for good, though {why}?"))?;
                *is_agreed = true;
                None
            }
        };
        if blocks > replica.blocks {
            self.replica.grow(blocks)?;
            there = lister(&other)?;
        }
        // A growth first ends any shrink, so only now are all of the replica's discards listed.
        let changed = match changed.zip(pairing.bases.as_ref()) {
            Some((changed, [own, _])) => there.changed_since(own)?.ok().map(|own| own | changed),
            None => None,
        };
        let is_full = changed.is_none();
        let mut changed = match changed {
            Some(changed) => changed,
            None => here.with_data(id, 0..blocks)? | there.with_data(replica.id, 0..blocks)?,
        };
        let (mut noted, unfinished) = (0, changed.clone());
        if let Some(partial) = partial.filter(|it| it.losses == losses && (it.is_full || !is_full))
            && control.mark(Some(partial.mark))?.is_some()
            && let Ok(since) = here.changed_since(&partial.source)?
        {
            noted = partial.below;
            changed.remove_range(..noted);
            changed |= since;
        }
        changed.remove_range(blocks..);
        changed |= self.replica.lost_blocks(blocks)?;
        if !changed.is_empty() {
            // A promotion sets back what an earlier try has sent, too.
            let mut touched = unfinished | &changed;
            touched.remove_range(blocks..);
            room::check(&other, &replica, &touched, || {
                let mut written = here.with_data(id, 0..blocks)?;
                if let Some(previous) = previous {
                    // It writes each discarded block again, beside the copy that was kept.
                    written |= there.with_data(previous.id, 0..previous.blocks)?;
                }
                let freed = room::unkept(&mut there, &replica, previous)? & &touched;
                Ok(Need { written: written & &touched, freed })
            })?;
        }
        let source = self.client.volume(&sent.name())?;
        let mut due = Instant::now() + NOTE_AFTER;
        let advance = |below| {
            if below >= noted && Instant::now() >= due {
                let mark = control.mark(None)?.context("the other cluster has no map")?;
                let partial = PartialRound { below, source: base.clone(), is_full, mark, losses };
                self.replica.order(RewriteStep::Advance(partial.into()))?;
                due = Instant::now() + NOTE_AFTER.max(began.elapsed() / 10);
            }
            Ok(())
        };
        self.replica.copy(|blocks| read_all(&source, blocks), &changed, advance)?;
        // A loss meanwhile may have taken blocks out of the listing.
        ensure!(here.base(id)?.is_some(), Failure::Doubtful);
        let moment = take_moment(&self.replica, Snapshot::MOMENT)?;
        let own = lister(&other)?.base(moment)?.filter(|it| it.losses == losses);
        let own = own.context("the other cluster has accepted a loss meanwhile")?;
        let counted = promotions(&Control::new(&self.file).volumes()?, self.source.id);
        let (promotions, bases) = (pairing.promotions.max(counted), Some([own, base]));
        let pairing = Pairing { promotions, taken_at, bases, ..pairing }.into();
        self.replica.step(RewriteStep::Receive { pairing, moment, blocks })?;
        if let Some(previous) = previous.filter(|it| it.is_temporary()) {
            // If this fails, the coordinators delete it.
            let _ = snapshots(&other).delete(&replica, previous.id);
        }
        if let Err(error) = self.replica.finish_shrink() {
            remark(format!("the next round will free what lies past the replica's end: {error}"));
        }
        let (taken_at, seconds) = (date(taken_at), began.elapsed().as_secs_f64());
        Ok(Round { name: replica.name, taken_at, blocks, sent_blocks: changed.len(), seconds })
    }

    /// What the source has changed since its base.
    fn changes(
        &self,
        [own, sources]: &[Base; 2],
        present: &Base,
        previous: Option<&Snapshot>,
        source: &mut Lister,
    ) -> Result<Result<RoaringTreemap, Ahead>> {
        // A restore vouches for the moment only if it had the latest map.
        let is_vouched_for = previous.is_some_and(|it| it.state == SnapshotState::Named);
        if !is_vouched_for && self.replica.control.mark(Some(own.mark))?.is_none() {
            return Ok(Err(Ahead {
                why: "the other cluster has been restored, and may have forgotten a promotion"
                    .into(),
                way_on: "if there was one, promote it again with --salvage",
            }));
        }
        // A restore of the other cluster has dropped both bases' cuts. The rest of the source's still
        // tells whether that has gone back.
        let mut sources = sources.clone();
        if sources.cuts.is_empty() {
            sources.cuts = vec![Version(u64::MAX); present.cuts.len()];
        }
        Ok(source.changed_since(&sources)?.map_err(|why| Ahead {
            why: format!(
                "{why} the last round, so the replica may have writes that this cluster lacks"
            ),
            way_on: "promote it",
        }))
    }
}

/// The replica may have the last good copy of a block that its source has lost.
fn read_all(source: &onecopy_client::Volume, blocks: &[u64]) -> Result<Vec<(u64, Option<Page>)>> {
    let pages = scan(source, blocks)?;
    if let Some((block, _)) = pages.iter().find(|it| it.1.is_none()) {
        bail!("block {block} is damaged on every disk in service; see `onecopy status`");
    }
    Ok(pages)
}

impl Round {
    pub fn print(&self, global: &Global) -> Result<()> {
        let Self { name, taken_at, sent_blocks, seconds, .. } = self;
        let sent = size(*sent_blocks);
        global.print(self, format!("replicated {name} as of {taken_at}: {sent} in {seconds:.1} s"))
    }
}
