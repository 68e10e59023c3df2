//! `update`: changes a block with a caller's function, which runs on the caller's thread under no lock.

use std::time::Duration;

use onecopy_node_rules::{Operation, Update};
use onecopy_os::clock;
use onecopy_wire::{Block, BlockAddr, Time, Version};

use super::Volume;
use super::calls::Outstanding;
use crate::admission::Place;
use crate::hub::{Hub, LaneSet, is_attending};
use crate::recipient::Recipient;
use crate::{Error, Page, Request, Result, WriteOptions};

/// What an update's function decides, with a value for its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change<T = ()> {
    /// Write the bytes as the function has left them.
    Write(T),
    /// Write nothing.
    Decline(T),
}

/// How an update ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Updated<T = ()> {
    /// From the run of the function that counted, which is its last.
    pub value: T,
    /// The version that it made, or that it read if it declined.
    pub version: Version,
    /// Whether it wrote.
    pub is_written: bool,
}

/// A function's hold on its block. If the function panics, the next need not wait.
struct Running<'a> {
    hub: &'a Hub,
    addr: BlockAddr,
    update: Option<Update>,
}

impl Running<'_> {
    fn finish(mut self, bytes: Option<&Block>, recipient: Recipient) -> Result<()> {
        // The function may have forked.
        self.hub.check_origin()?;
        let update = (self.addr, self.update.take().expect("it finishes once"));
        self.with_lane(|runtime| runtime.finish_update(update, bytes, recipient));
        Ok(())
    }

    fn with_lane(&self, work: impl FnOnce(&mut crate::runtime::Runtime)) {
        let lane = self.hub.shares.index_of(self.addr);
        self.hub.with_lane(lane, work);
        self.hub.send(LaneSet::of(lane));
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if let Some(update) = self.update.filter(|_| !self.hub.is_inherited()) {
            self.with_lane(|runtime| {
                runtime.drive(|node, io| node.give_up_update(io, self.addr, update));
            });
        }
    }
}

impl Volume {
    /// Runs `change` on a block's current bytes, and writes what it leaves, with no other write
    /// between. Callers take turns, on this node and across nodes, so none is starved.
    ///
    /// **`change` may run more than once**, such as after a failover, and may be shown bytes that
    /// never commit. Only its last run counts. The call returns once what that run read and wrote has
    /// committed, so act on the returned value, not inside the function.
    ///
    /// Other writers of the block wait for the function: 100 ms at most, or up to 1 s when it is
    /// run again after taking longer.
    pub fn update<T>(
        &self,
        block: u64,
        change: impl FnMut(&mut Block) -> Change<T>,
    ) -> Result<Updated<T>> {
        self.hub().block_on(self.try_until_done(block, change))
    }

    /// See [`Self::update`]. The function runs while the future is polled, so this call goes on
    /// only if it is.
    pub async fn update_async<T>(
        &self,
        block: u64,
        change: impl FnMut(&mut Block) -> Change<T>,
    ) -> Result<Updated<T>> {
        self.hub().delegate(self.try_until_done(block, change)).await
    }

    async fn try_until_done<T>(
        &self,
        block: u64,
        mut change: impl FnMut(&mut Block) -> Change<T>,
    ) -> Result<Updated<T>> {
        let hub = self.hub();
        hub.check_origin()?;
        self.refuse_snapshot()?;
        let addr = self.addr(block).ok_or_else(|| self.out_of_range(block))?;
        let deadline = self.deadline().unwrap_or_else(|| clock::now() + hub.common.timeout);
        self.record(Request::Read(block));
        let (mut outstanding, mut last_try) = (Outstanding::new(hub), None);
        loop {
            let (page, running) =
                self.await_turn(&mut outstanding, (addr, deadline), last_try).await?;
            let began = clock::now();
            let recipient = self.in_history(outstanding.expect().by(Some(deadline)));
            let decision = run(&mut change, &page, running, recipient)?;
            let version = match outstanding.next().await.completion.result {
                Err(Error::Conflict { .. }) => {
                    last_try = Some(clock::now() - began);
                    continue;
                }
                result => result?.version(),
            };
            let is_written = matches!(decision, Change::Write(_));
            if is_written {
                self.record(Request::Write(block, &[], WriteOptions::default()));
            }
            let (Change::Write(value) | Change::Decline(value)) = decision;
            return Ok(Updated { value, version, is_written });
        }
    }

    async fn await_turn(
        &self,
        outstanding: &mut Outstanding<'_>,
        (addr, deadline): (BlockAddr, Time),
        last_try: Option<Duration>,
    ) -> Result<(Page, Running<'_>)> {
        // Callers who wait for a slow function must leave the room to reads.
        let recipient =
            Recipient { place: Place::OfQueue, ..outstanding.expect().by(Some(deadline)) };
        self.hub().send(self.submit(addr, Operation::Turn { last_try }, recipient));
        let delivery = outstanding.next().await;
        let page = delivery.completion.result?.into_page().expect("a turn comes with the bytes");
        Ok((page, Running { hub: self.hub(), addr, update: outstanding.mailbox().take_update() }))
    }
}

/// Apart from the future, which would otherwise hold a block.
fn run<T>(
    change: &mut impl FnMut(&mut Block) -> Change<T>,
    page: &Block,
    running: Running<'_>,
    recipient: Recipient,
) -> Result<Change<T>> {
    debug_assert!(!is_attending(), "other calls' replies would wait for the function");
    let mut bytes = *page;
    let decision = change(&mut bytes);
    running.finish(matches!(decision, Change::Write(_)).then_some(&bytes), recipient)?;
    Ok(decision)
}
