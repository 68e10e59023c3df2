//! The thread that stores the skeleton and `pg_control` when PostgreSQL would flush them. It also
//! claims timelines, and fetches the WAL's backlog, as nothing else frees that.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::sync::Arc;

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};
use onecopy_postgres_channel::{Channel, Reply, Request, Scope, Slot};

use super::blocks::Blocks;
use super::head::Head;
use super::register::Register;
use super::run::{Origin, Progress, Run};
use super::skeleton::{Occasion, Skeleton};
use super::timelines::Timelines;
use super::wal::{Backlog, Chunks};
use crate::attachment::check_no_loss;

pub struct Saver {
    pub(super) channel: &'static Channel,
    pub(super) blocks: Blocks,
    pub(super) head: Head,
    pub(super) skeleton: Skeleton,
    pub(super) chunks: Arc<Chunks>,
    pub(super) backlog: Backlog,
    /// Bytes of WAL whose space is kept for later WAL.
    pub(super) most_recycled: u64,
    pub(super) register: Arc<Register>,
    pub(super) timelines: Timelines,
    pub(super) run: Run,
    pub(super) progress: Progress,
    pub(super) _directory_lock: File,
}

impl Saver {
    pub fn serve(
        mut self,
        requests: &Receiver<Slot<'static>>,
        keeper: &Sender<Option<Slot<'static>>>,
    ) -> Result<Infallible> {
        loop {
            let slot = requests.recv()?;
            let mut reply = Reply::Done;
            let saved = match slot.request {
                Request::SaveControl { length } => {
                    self.save_control(&slot.bytes[..length as usize])
                }
                Request::SaveFiles(scope) => self.save_files(scope).map(|has_freed| {
                    // If its queue is full, it is awake.
                    let _ = has_freed.then(|| keeper.try_send(None));
                }),
                Request::Fetch { segment } => self.backlog.fetch(
                    &mut self.blocks,
                    &self.chunks,
                    &self.register.seals,
                    segment,
                ),
                Request::ClaimTimeline(timeline) => self.timelines.claim(timeline).map(|used| {
                    reply = Reply::UsedTimeline(used);
                }),
                other => unreachable!("{other:?} is not the saver's"),
            };
            match saved {
                Ok(()) => slot.reply(anyhow::Ok(reply)),
                // A local disk that has no room for the backlog fails only its reader.
                Err(error)
                    if matches!(slot.request, Request::Fetch { .. }) && error.is::<io::Error>() =>
                {
                    slot.reply(Err(error));
                }
                Err(error) => {
                    // Its process waits until the agent is gone.
                    std::mem::forget(slot);
                    return Err(error);
                }
            }
        }
    }

    fn save_control(&mut self, control: &[u8]) -> Result<()> {
        let before = self.head.redo();
        self.head.control = control.into();
        self.switch()?;
        // PostgreSQL goes on to remove the WAL that would bring an older volume up to date.
        if self.head.redo() != before {
            self.save_run(
                self.run.clone(),
                Progress { redo: self.head.redo(), ..self.progress.clone() },
            );
        }
        Ok(())
    }

    /// Tells whether it has left garbage for the keeper.
    pub(super) fn save_files(&mut self, scope: Scope) -> Result<bool> {
        let branch = self.channel.branch().get();
        self.await_wal();
        self.skeleton.lineage.iter_mut().for_each(|it| it.follow(branch));
        let (register, log_block) = (&*self.register, self.chunks.last());
        let occasion = Occasion::Running { scope, register, log_block };
        self.head.skeleton = self.skeleton.save(&mut self.blocks, occasion)?;
        if scope == Scope::Slots {
            return self.switch().map(|()| false);
        }
        let oldest = self.skeleton.oldest_wal(self.head.wal.segments);
        self.head.wal.first = self.chunks.first_needed(oldest.min(self.head.redo_segment()));
        self.switch()?;
        let has_freed = self.chunks.trim(&self.blocks, self.head.wal.first, self.most_recycled);
        self.register.seals.trim(oldest);
        self.save_run(
            Run {
                settings: self.skeleton.settings(),
                origin: Origin::default(),
                ..self.run.clone()
            },
            self.progress.clone(),
        );
        Ok(has_freed)
    }

    /// On a full disk, settings only go on counting as edited here, and the last checkpoint counts.
    fn save_run(&mut self, run: Run, progress: Progress) {
        if (&run, &progress) != (&self.run, &self.progress) && run.save_with(&progress).is_ok() {
            (self.run, self.progress) = (run, progress);
        }
    }

    /// Writes the head, once the volume has all WAL that it may rest on.
    fn switch(&mut self) -> Result<()> {
        self.timelines.note(self.head.latest_timeline())?;
        self.await_wal();
        // A later checkpoint would give up WAL that can mend pages which have gone back.
        check_no_loss(&self.blocks.volume)?;
        self.head.write(&self.blocks)?;
        check_no_loss(&self.blocks.volume)
    }

    fn await_wal(&self) {
        let wal = self.channel.wal();
        let written = wal.written.get();
        while !wal.store(written) {}
    }
}
