//! What PostgreSQL has put in its data directory, by its own word.
//!
//! A path that differs was changed by someone else. That ends the agent before the volume takes the
//! change, and the restart makes the directory again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use crossbeam_channel::{Receiver, Sender};
use onecopy_postgres_channel::{Change, Channel, Reply, Request, Slot};
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK, checksum};
use parking_lot::Mutex;

use super::layout::{Checked, Kind, WAL, checked, children, inside, kind, unless_missing};
use super::wal::Seals;

const RESTART: &str = "the data directory will be made again from the volume";

/// The checksums of a file's checked parts.
pub type Parts = Vec<u64>;

pub struct Register {
    channel: &'static Channel,
    pub seals: Arc<Seals>,
    /// No change ends while it is held. So if none is under way after a look, none was during it.
    paths: Mutex<BTreeMap<String, Parts>>,
}

impl Register {
    /// Call it once the directory has been made from the volume.
    pub fn take_stock(channel: &'static Channel, seals: Arc<Seals>) -> Result<Self> {
        let (mut paths, mut unseen) = (BTreeMap::new(), children("")?);
        while let Some(path) = unseen.pop() {
            if kind(&path) == Kind::Directory {
                unseen.extend(children(&path)?);
            }
            if checked(&path) != Checked::Nothing
                && let Some(bytes) = look(&path)?
            {
                paths.insert(path.clone(), parts(&path, &bytes));
            }
        }
        Ok(Self { channel, seals, paths: paths.into() })
    }

    /// Takes letters in the order of their posting, so the saver's follow all earlier changes.
    pub fn serve(
        &self,
        letters: &Receiver<Slot<'static>>,
        saver: &Sender<Slot<'static>>,
    ) -> Result<Infallible> {
        loop {
            let mut slot = letters.recv()?;
            match slot.request {
                Request::Changed(change) => self.apply(slot.path(), change),
                Request::Check { part, checksum } => {
                    if let Err(error) = self.check(slot.path(), part, checksum) {
                        // Its process waits until the agent is gone.
                        std::mem::forget(slot);
                        return Err(error);
                    }
                    slot.reply(anyhow::Ok(Reply::Done));
                }
                Request::Seals { timeline, lsn, count } => {
                    let places = &mut slot.bytes.as_chunks_mut().0[..count as usize];
                    for (place, lsn) in places.iter_mut().zip((lsn..).step_by(BLOCK_SIZE)) {
                        *place = self.seals.get(self.channel.wal(), timeline, lsn).to_bytes();
                    }
                    slot.reply(anyhow::Ok(Reply::Done));
                }
                Request::Overwritten => {
                    let error = anyhow!("{} has been overwritten, so {RESTART}", slot.path());
                    std::mem::forget(slot);
                    return Err(error);
                }
                _ => saver.send(slot).ok().context("the saver has ended")?,
            }
        }
    }

    pub fn parts(&self, path: &str) -> Option<Parts> {
        self.paths.lock().get(path).cloned()
    }

    pub fn paths(&self, prefix: &str, mut is_wanted: impl FnMut(&str) -> bool) -> Vec<String> {
        let paths = self.paths.lock();
        let inside = paths.range(prefix.to_owned()..).take_while(|it| it.0.starts_with(prefix));
        inside.map(|it| it.0).filter(|path| is_wanted(path)).cloned().collect()
    }

    /// Whether the WAL is being stored from this segment. Its reader fails if that stays away, but
    /// recovery may have it open, and put it back first.
    pub fn is_followed(&self, path: &str) -> bool {
        let wal = self.channel.wal();
        path == self.seals.segments.path(wal.followed().0, wal.lsn(wal.written.get()))
    }

    /// Fails unless the path is as PostgreSQL has left it. Gives the bytes that it has checked, or
    /// none if the path is rightly missing.
    pub fn confirm(&self, path: &str) -> Result<Option<Vec<u8>>> {
        loop {
            let paths = self.paths.lock();
            let (known, bytes) = (paths.get(path), look(path)?);
            let is_brought = known.is_none() && may_be_brought(path);
            if is_brought || bytes.as_ref().map(|it| parts(path, it)).as_ref() == known {
                return Ok(bytes);
            }
            let damage = if bytes.is_some() { "was not written by PostgreSQL" } else { "is gone" };
            ensure!(self.channel.changes().cover(path), "{path} {damage}, so {RESTART}");
            drop(paths);
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn apply(&self, path: &str, change: Change) {
        let mut paths = self.paths.lock();
        match change {
            Change::None => {}
            Change::Made => _ = paths.entry(path.into()).or_default(),
            Change::Removed => {
                paths.remove(path);
                paths.extract_if(inside(path), |_, _| true).count();
            }
            Change::Wrote { part, checksum: new } => {
                let (parts, part) = (paths.entry(path.into()).or_default(), part as usize);
                parts.resize(parts.len().max(part + 1), checksum(&ZERO_BLOCK).0);
                parts[part] = new;
            }
        }
        self.channel.changes().end(path);
    }

    fn check(&self, path: &str, part: u32, found: u64) -> Result<()> {
        let paths = self.paths.lock();
        let is_brought = !paths.contains_key(path) && may_be_brought(path);
        let known = paths.get(path).and_then(|parts| parts.get(part as usize).copied());
        let known = known.unwrap_or(checksum(&ZERO_BLOCK).0);
        ensure!(
            is_brought || known == found,
            "{path} is not as PostgreSQL has left it, so {RESTART}"
        );
        Ok(())
    }
}

/// People bring WAL and timelines' histories to a standby by hand.
fn may_be_brought(path: &str) -> bool {
    path.starts_with(WAL)
}

/// The bytes that are checked, if the path exists.
fn look(path: &str) -> Result<Option<Vec<u8>>> {
    let bytes = match checked(path) {
        Checked::Nothing | Checked::Existence => fs::metadata(path).map(|_| Vec::new()),
        Checked::Whole | Checked::Pages => fs::read(path),
    };
    unless_missing(bytes).with_context(|| format!("cannot read {path}"))
}

fn parts(path: &str, bytes: &[u8]) -> Parts {
    let padded = |page: &[u8]| checksum(&[page, &ZERO_BLOCK[page.len()..]].concat()).0;
    match checked(path) {
        Checked::Whole => vec![checksum(bytes).0],
        _ => bytes.chunks(BLOCK_SIZE).map(padded).collect(),
    }
}
