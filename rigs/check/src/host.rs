//! What one host recorded, before it is put on the reference clock.

use std::fs;
use std::path::{Path, PathBuf};

use onecopy_wire::Time;
use rustc_hash::FxHashSet;

use crate::clocks::Clock;
use crate::record::{self, Entry, Header, Subject, Value};
use crate::{Error, Event, Fault, Sample};

pub struct Record {
    pub header: Header,
    pub events: Vec<Event>,
    pub settles: Vec<(Time, Time)>,
    pub finished: bool,
    pub pid: Option<u32>,
}

/// The records in one directory, on their own clock. There is at least one.
#[derive(Default)]
pub struct Host {
    pub dir: PathBuf,
    pub records: Vec<Record>,
    samples: Vec<Sample>,
    pub is_reference: bool,
    pub faults: Vec<Fault>,
    pub kills: Vec<(u32, Time)>,
    reaped: Vec<(u32, Time)>,
    pub made_from: Vec<(Value, Value)>,
}

impl Host {
    pub fn read(dir: &Path) -> Result<Self, Error> {
        let mut host = Self { dir: dir.to_owned(), ..Self::default() };
        for entry in fs::read_dir(dir).map_err(Error::io(dir))? {
            let path = entry.map_err(Error::io(dir))?.path();
            if path.extension().is_some_and(|extension| extension == record::EXTENSION) {
                host.read_record(&path)?;
            }
        }
        let boots: FxHashSet<_> = host.records.iter().map(|record| &record.header.boot).collect();
        match boots.len() {
            0 => Err(Error::invalid(dir, "it holds no record; name the --dir of `chaos record`")),
            1 => Ok(host),
            _ => Err(Error::invalid(dir, "it mixes hosts or boots; give each its own directory")),
        }
    }

    fn read_record(&mut self, path: &Path) -> Result<(), Error> {
        let (mut events, mut settles, mut finished) = (Vec::new(), Vec::new(), false);
        let header = record::read(path, |entry| match entry {
            Entry::Done { block, call, nanos, outcome } => {
                let done = Time(call.0.saturating_add(nanos));
                events.push(Event { call, done, block, node: 0, outcome });
            }
            Entry::Clock(sample) => self.samples.push(sample),
            Entry::Reference => self.is_reference = true,
            Entry::Fault(fault) => self.faults.push(fault),
            Entry::Killed { pid, at } => self.kills.push((pid, at)),
            Entry::Finished => finished = true,
            Entry::Settled { call, done } => settles.push((call, done)),
            Entry::Made { value, from } => self.made_from.push((value, from)),
            Entry::Reaped { pid, at } => self.reaped.push((pid, at)),
        })?;
        self.records.push(Record { header, events, settles, finished, pid: record::pid_of(path) });
        Ok(())
    }

    /// Whether the node that had `pid` at `time` left its record unfinished.
    pub fn died(&self, pid: u32, time: Time) -> bool {
        let nodes = self.records.iter().filter(|it| it.header.subject.is_some());
        let begun = nodes.filter(|it| it.pid == Some(pid) && it.header.started <= time);
        begun.max_by_key(|it| it.header.started).is_some_and(|it| !it.finished)
    }

    /// A time by which the record's process had ended, if one is known. Process ids are reused.
    pub fn death_of(&self, record: &Record) -> Option<Time> {
        let is_its = |&&(pid, at): &&(_, _)| Some(pid) == record.pid && at >= record.header.started;
        self.reaped.iter().filter(is_its).map(|&(_, at)| at).min()
    }

    /// How this host's clock relates to the one that wrote `anchor`.
    pub fn clock(&self, anchor: &Header) -> Result<Clock, Error> {
        if self.samples.is_empty() && self.records[0].header.boot != anchor.boot {
            let problem = "its clock was not measured; record with --clock-from on every host \
                           but one, and with --serve-clock on that one";
            return Err(Error::invalid(&self.dir, problem));
        }
        Clock::measured(self.samples.clone()).ok_or_else(|| {
            Error::invalid(&self.dir, "its clock or the reference jumped; record again")
        })
    }
}

pub fn only_subject(hosts: &[Host]) -> Result<Subject, Error> {
    let mut subject = None;
    for host in hosts {
        for named in host.records.iter().filter_map(|record| record.header.subject) {
            if *subject.get_or_insert(named) != named {
                let problem = "its records are of another volume; check each run by itself";
                return Err(Error::invalid(&host.dir, problem));
            }
        }
    }
    subject.ok_or(Error::NoOperations)
}
