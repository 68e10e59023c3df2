//! Records the reads and writes that pass `shared_buffers`, for `onecopy plan`.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result};
use onecopy_client::Recording;
use onecopy_postgres_channel::{Reply, Request, Slot};

use crate::space::Placement;

#[derive(Default)]
pub struct Trace(Option<Recording>);

impl Trace {
    /// Notes a letter and gives it back, unless it was about the trace itself.
    pub fn see<'a>(&mut self, slot: Slot<'a>, placement: &Placement) -> Option<Slot<'a>> {
        let (op, page) = match slot.request {
            Request::Record { path_length } => {
                let outcome =
                    self.switch_to(OsStr::from_bytes(&slot.bytes[..path_length as usize]));
                slot.reply(outcome.map(|()| Reply::Done));
                return None;
            }
            Request::Read { page, buffer: Some(_) } => ('R', page),
            Request::Read { page, buffer: None } => ('S', page),
            Request::Write { page, .. } => ('W', page),
            _ => return Some(slot),
        };
        if let Some(recording) = &self.0
            && let Some(run) = placement.locate(page)
        {
            recording.note(op, run.start);
        }
        Some(slot)
    }

    fn switch_to(&mut self, path: &OsStr) -> Result<()> {
        let start = || File::create_new(path).and_then(Recording::new);
        let next = (!path.is_empty()).then(start).transpose();
        let next = next.with_context(|| format!("cannot start a trace in {}", path.display()))?;
        let last = std::mem::replace(&mut self.0, next);
        last.map_or(Ok(()), Recording::finish).context("the last trace is not complete")
    }
}
