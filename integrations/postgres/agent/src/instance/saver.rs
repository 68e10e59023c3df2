//! The thread that stores the skeleton and `pg_control` when PostgreSQL would flush them.

use std::convert::Infallible;
use std::fs::File;
use std::sync::Arc;

use anyhow::Result;
use crossbeam_channel::Receiver;
use onecopy_postgres_channel::{Channel, Reply, Request, Slot};

use super::blocks::Blocks;
use super::head::Head;
use super::register::Register;
use super::run::{Progress, Run};
use super::skeleton::{Occasion, Skeleton};
use super::wal::Chunks;
use crate::attachment::check_no_loss;

pub struct Saver {
    pub(super) channel: &'static Channel,
    pub(super) blocks: Blocks,
    pub(super) head: Head,
    pub(super) skeleton: Skeleton,
    pub(super) chunks: Arc<Chunks>,
    pub(super) register: Arc<Register>,
    pub(super) run: Run,
    pub(super) progress: Progress,
    pub(super) _directory_lock: File,
}

impl Saver {
    pub fn serve(mut self, requests: &Receiver<Slot<'static>>) -> Result<Infallible> {
        loop {
            let slot = requests.recv()?;
            let saved = match slot.request {
                Request::SaveControl { length } => {
                    self.save_control(&slot.bytes[..length as usize])
                }
                Request::SaveFiles { with_relations } => self.save_files(with_relations),
                other => unreachable!("{other:?} is not the saver's"),
            };
            if let Err(error) = saved {
                // Its process waits until the agent is gone.
                std::mem::forget(slot);
                return Err(error);
            }
            slot.reply(anyhow::Ok(Reply::Done));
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

    pub(super) fn save_files(&mut self, with_relations: bool) -> Result<()> {
        self.await_wal();
        let (register, log_block) = (&*self.register, self.chunks.last());
        let occasion = Occasion::Running { with_relations, register, log_block };
        self.head.skeleton = self.skeleton.save(&mut self.blocks, occasion)?;
        let oldest = self.skeleton.oldest_wal(self.head.wal.segments);
        self.head.wal.first = self.chunks.first_needed(oldest.min(self.head.redo_segment()));
        self.switch()?;
        self.chunks.trim(&self.blocks, self.head.wal.first)?;
        self.register.seals.trim(oldest);
        self.save_run(
            Run { settings: self.skeleton.settings(), ..self.run.clone() },
            self.progress.clone(),
        );
        Ok(())
    }

    /// On a full disk, settings only go on counting as edited here, and the last checkpoint counts.
    fn save_run(&mut self, run: Run, progress: Progress) {
        if (&run, &progress) != (&self.run, &self.progress) && run.save_with(&progress).is_ok() {
            (self.run, self.progress) = (run, progress);
        }
    }

    /// Writes the head, once the volume has all WAL that it may rest on.
    fn switch(&mut self) -> Result<()> {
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
