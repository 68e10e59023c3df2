//! Keeps a running instance to the tablespaces' directories that it started with.
//!
//! A copy from after the last checkpoint has the right [stamp](crate::tablespaces), and lacks only
//! what the WAL has. So it may be taken at a start, where recovery makes it whole, but not later.

use std::collections::btree_map::{BTreeMap, Entry};
use std::convert::Infallible;
use std::fs::File;
use std::io::ErrorKind::NotFound;

use anyhow::{Context, Result, ensure};
use crossbeam_channel::Receiver;
use onecopy_postgres_channel::directory::{self, CONTENTS, Identity};
use onecopy_postgres_channel::{Channel, Reply, Slot};
use parking_lot::Mutex;

use crate::tablespaces::{self, Stamps};

pub struct Directories {
    channel: &'static Channel,
    /// Never held across a call on a tablespace's disk, which may hang.
    known: Mutex<Known>,
}

struct Known {
    /// The record's.
    stamps: Stamps,
    /// These stay open, so that not even a snapshot of a disk can come to have their identity.
    held: BTreeMap<u32, (Identity, File)>,
}

impl Directories {
    pub fn new(channel: &'static Channel, stamps: Stamps) -> Self {
        Self { channel, known: Mutex::new(Known { stamps, held: BTreeMap::new() }) }
    }

    pub fn stamps(&self) -> Stamps {
        self.known.lock().stamps.clone()
    }

    /// From now on, only these stamps pass.
    pub fn expect(&self, stamps: Stamps) {
        let mut known = self.known.lock();
        for (&tablespace, stamps) in &stamps {
            self.approve(&known, tablespace, &stamps[0]);
        }
        known.stamps = stamps;
    }

    /// The stamp in a tablespace's directory, unless that is the wrong one.
    pub fn checked_stamp(&self, tablespace: u32, expected: &Stamps) -> Result<String> {
        let found = tablespaces::checked_stamp(tablespace, expected)?;
        let path = tablespaces::location(tablespace);
        let contents = match File::open(directory::link(tablespace).join(CONTENTS)) {
            Err(cause) if cause.kind() == NotFound && !tablespaces::is_recorded(tablespace)? => {
                return Ok(found);
            }
            opened => opened.with_context(|| format!("cannot open {CONTENTS} in {path:?}"))?,
        };
        let identity = directory::identity(&contents.metadata()?);
        let mut known = self.known.lock();
        let held = match known.held.entry(tablespace) {
            Entry::Occupied(held) => held.into_mut(),
            Entry::Vacant(place) => place.insert((identity, contents)),
        };
        ensure!(
            held.0 == identity,
            "{path:?}, the directory of tablespace {tablespace}, was exchanged while PostgreSQL \
             ran; put the original back, or restart PostgreSQL to recover into this one"
        );
        if known.stamps == *expected {
            self.approve(&known, tablespace, &found);
        }
        Ok(found)
    }

    /// Answers the backends that found a directory without approval.
    pub fn serve(&self, asked: &Receiver<(u32, Slot<'static>)>) -> Result<Infallible> {
        loop {
            let (tablespace, slot) = asked.recv()?;
            let outcome = self.check(tablespace);
            slot.reply(outcome.map(|()| Reply::Done));
        }
    }

    /// Lets the disks of dropped tablespaces be unmounted.
    pub fn release_dropped(&self) {
        let has_link = |tablespace| match directory::link(tablespace).symlink_metadata() {
            Ok(_) => true,
            Err(cause) => cause.kind() != NotFound,
        };
        let mut dropped = Vec::from_iter(self.known.lock().held.keys().copied());
        dropped.retain(|&tablespace| !has_link(tablespace));
        for tablespace in dropped {
            // A link is also away for a moment while someone points it elsewhere.
            if tablespaces::is_recorded(tablespace).is_ok_and(|is_recorded| !is_recorded) {
                let _closed_unlocked = self.known.lock().held.remove(&tablespace);
            }
        }
    }

    fn check(&self, tablespace: u32) -> Result<()> {
        loop {
            let expected = self.stamps();
            let step = || self.checked_stamp(tablespace, &expected);
            match tablespaces::unless_dropped(tablespace, &expected, step) {
                // A checkpoint has changed the stamp meanwhile.
                Err(_) if self.stamps() != expected => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    fn approve(&self, known: &Known, tablespace: u32, stamp: &str) {
        if let Some(&(contents, _)) = known.held.get(&tablespace) {
            self.channel.approve(tablespace, directory::fingerprint(tablespace, contents, stamp));
        }
    }
}
