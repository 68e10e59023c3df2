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
use super::run::Run;
use super::skeleton::{Occasion, Skeleton};
use super::wal::Chunks;

pub struct Saver {
    pub(super) channel: &'static Channel,
    pub(super) blocks: Blocks,
    pub(super) head: Head,
    pub(super) skeleton: Skeleton,
    pub(super) chunks: Arc<Chunks>,
    pub(super) register: Arc<Register>,
    pub(super) run: Run,
    pub(super) _directory_lock: File,
}

impl Saver {
    pub fn serve(mut self, requests: &Receiver<Slot<'static>>) -> Result<Infallible> {
        loop {
            let slot = requests.recv()?;
            let saved = match slot.request {
                Request::SaveControl { length } => {
                    self.head.control = slot.bytes[..length as usize].into();
                    self.switch()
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

        let run = Run { settings: self.skeleton.settings(), ..self.run.clone() };
        // On a full disk, these settings only go on counting as edited here.
        if run.settings != self.run.settings && run.save().is_ok() {
            self.run = run;
        }
        Ok(())
    }

    /// Writes the head, once the volume has all WAL that it may rest on.
    fn switch(&mut self) -> Result<()> {
        self.await_wal();
        self.head.write(&self.blocks)
    }

    fn await_wal(&self) {
        let wal = self.channel.wal();
        let written = wal.written.get();
        while !wal.store(written) {}
    }
}
