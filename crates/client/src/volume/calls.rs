//! Every call that waits, written once as a future. The blocking and async forms differ in who
//! does the I/O meanwhile, and in how much of a long batch the node takes at once.

use std::convert::identity;
use std::future::poll_fn;
use std::mem;
use std::ops::Range;
use std::task::Poll;

use onecopy_node_rules::Operation;
use onecopy_wire::session::Placement;
use onecopy_wire::{BlockAddr, Version};

use super::{Prepared, Volume};
use crate::admission::Remainder;
use crate::hub::{Hub, LaneSet};
use crate::mailbox::{Delivery, Mailbox};
use crate::recipient::Recipient;
use crate::{Completion, Error, Page, Request, Response, Result};

/// What becomes of a batch's operations beyond `max_in_flight`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Excess {
    /// They stay with the caller until others have ended, which takes no memory.
    Kept,
    /// The node copies them at once, as a future may not be polled again before a later call.
    Copied,
}

/// A call's results to come. If it is dropped first, operations that still wait never start.
pub(super) struct Outstanding<'a> {
    hub: &'a Hub,
    mailbox: Option<Mailbox>,
    count: usize,
    /// The lanes in which it may have kept frames under writes.
    written: LaneSet,
}

impl<'a> Outstanding<'a> {
    pub fn new(hub: &'a Hub) -> Self {
        Self { hub, mailbox: Some(Mailbox::spare()), count: 0, written: LaneSet::default() }
    }

    pub fn mailbox(&self) -> &Mailbox {
        self.mailbox.as_ref().expect("only its drop takes it")
    }

    /// For one more result.
    pub fn expect(&mut self) -> Recipient {
        self.count += 1;
        Recipient::of(self.mailbox(), 0)
    }

    pub async fn next(&mut self) -> Delivery {
        let delivery = poll_fn(|context| match self.hub.check_origin() {
            Ok(()) => self.mailbox().poll(context.waker()),
            Err(error) => Poll::Ready(Completion { tag: 0, result: Err(error) }.into()),
        })
        .await;
        self.count -= 1;
        delivery
    }
}

impl Drop for Outstanding<'_> {
    fn drop(&mut self) {
        match self.mailbox.take() {
            Some(mailbox) if self.count == 0 && !self.hub.is_inherited() => mailbox.recycle(),
            mailbox => mailbox.iter().for_each(|it| self.hub.abandon(it, self.written)),
        }
    }
}

impl Volume {
    /// Starts the requests in order, and hands `finish` each result, tagged with its request's
    /// position.
    pub(super) async fn run<'a, R>(
        &self,
        (requests, excess): (impl IntoIterator<Item = R>, Excess),
        prepare: impl Fn(R) -> Prepared<'a>,
        mut finish: impl FnMut(Delivery),
    ) {
        let (hub, deadline) = (self.hub(), self.deadline());
        let (mut outstanding, mut rest) = (Outstanding::new(hub), Vec::new());
        let mut unsent = LaneSet::default();
        let requests = requests.into_iter();
        let is_alone = requests.size_hint().1 == Some(1);
        let submit = if is_alone { Self::submit_alone } else { Self::submit };
        for (tag, request) in (0..).zip(requests) {
            let is_full = outstanding.count == hub.room.max_in_flight;
            let prepared = prepare(request);
            if let Prepared::ForRuntime(addr, Operation::Write { .. }) = prepared {
                outstanding.written.insert(hub.shares.index_of(addr));
            }
            match prepared {
                Prepared::Done(result) => finish(Completion { tag, result }.into()),
                Prepared::ForRuntime(addr, operation) if is_full && excess == Excess::Copied => {
                    rest.push((tag, addr, operation));
                }
                Prepared::ForRuntime(addr, operation) => {
                    if is_full {
                        hub.send(mem::take(&mut unsent));
                        finish(outstanding.next().await);
                        outstanding.count -= outstanding.mailbox().drain(&mut finish);
                    }
                    outstanding.count += 1;
                    let recipient = Recipient::of(outstanding.mailbox(), tag).by(deadline);
                    unsent |= submit(self, addr, operation, recipient);
                }
            }
        }
        if !rest.is_empty() {
            outstanding.count += rest.len();
            let recipient = self.in_history(Recipient::of(outstanding.mailbox(), 0).by(deadline));
            hub.submit_remainder(Remainder::batch(recipient, rest));
        }
        hub.send(unsent);
        while outstanding.count > 0 {
            finish(outstanding.next().await);
        }
    }

    pub(crate) async fn deliver(&self, request: Prepared<'_>) -> Delivery {
        let mut delivery = None;
        self.run(([request], Excess::Kept), identity, |it| delivery = Some(it)).await;
        delivery.expect("every request completes")
    }

    async fn one(&self, request: Request<'_>) -> Result<Response> {
        self.deliver(self.prepare(request)).await.completion.result
    }

    pub(super) async fn fetch(&self, request: Request<'_>) -> Result<Page> {
        self.one(request).await.map(page_of)
    }

    pub(super) async fn store(&self, request: Request<'_>) -> Result<Version> {
        self.one(request).await.map(|response| response.version())
    }

    pub(super) async fn all<'a>(
        &self,
        requests: impl IntoIterator<Item = Request<'a>>,
        excess: Excess,
    ) -> Vec<Result<Response>> {
        let mut completions = Vec::new();
        let finish = |it: Delivery| completions.push(it.completion);
        self.run((requests, excess), |request| self.prepare(request), finish).await;
        completions.sort_unstable_by_key(|completion| completion.tag);
        completions.into_iter().map(|it| self.hub().check_origin().and(it.result)).collect()
    }

    pub(super) async fn fetch_all(
        &self,
        blocks: impl Iterator<Item = u64>,
        excess: Excess,
    ) -> Result<Vec<Page>> {
        let results = self.all(blocks.map(Request::Read), excess).await;
        results.into_iter().map(|result| result.map(page_of)).collect()
    }

    pub(super) async fn store_all<'a>(
        &self,
        writes: impl Iterator<Item = (u64, &'a [u8])>,
        placement: Placement,
        excess: Excess,
    ) -> Result<Vec<Version>> {
        // Collected, because a closure over references would keep the future from being `Send`.
        let write = |(block, bytes)| Request::Write(block, bytes, placement.into());
        let requests: Vec<_> = writes.map(write).collect();
        let mut results = self.all(requests, excess).await;
        // A caller must learn that some write may yet land.
        let is_unknown = |it: &Result<Response>| it.as_ref().is_err_and(Error::is_outcome_unknown);
        if let Some(position) = results.iter().position(is_unknown) {
            results.swap(0, position);
        }
        results.into_iter().map(|result| result.map(|response| response.version())).collect()
    }

    pub(super) async fn discard_all(&self, blocks: Range<u64>) -> Result<()> {
        self.hub().check_origin()?;
        self.refuse_snapshot()?;
        if blocks.end > BlockAddr::MAX_BLOCKS {
            return Err(self.out_of_range(blocks.end - 1));
        } else if blocks.is_empty() {
            return Ok(());
        }
        let mut outstanding = Outstanding::new(self.hub());
        outstanding.count = 1;
        let recipient = Recipient::of_range(outstanding.mailbox()).by(self.deadline());
        let range = Remainder::discards(self.in_history(recipient), self.id, blocks);
        self.hub().submit_remainder(range);
        outstanding.next().await.completion.result.map(drop)
    }
}

fn page_of(response: Response) -> Page {
    response.into_page().expect("a read is answered with a page")
}
