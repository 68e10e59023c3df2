//! Every call that waits, written once as a future. The blocking and async forms differ only in
//! who does the I/O meanwhile.

use std::convert::identity;
use std::future::poll_fn;
use std::ops::Range;

use onecopy_wire::session::Placement;
use onecopy_wire::{BlockAddr, Version};
use tokio::task::coop::unconstrained;

use super::{Prepared, Volume};
use crate::engine::Recipient;
use crate::mailbox::{Delivery, Mailbox};
use crate::{Completion, Page, Request, Response, Result};

/// How many blocks of a range are discarded together.
const DISCARD_BATCH: u64 = 1024;

impl Volume {
    /// Starts the requests as fast as there is room, and hands `finish` each result, tagged with
    /// its request's position.
    async fn run<'a, R>(
        &self,
        requests: impl IntoIterator<Item = R>,
        prepare: impl Fn(R) -> Prepared<'a>,
        mut finish: impl FnMut(Delivery),
    ) {
        let hub = self.hub();
        let mailbox = Mailbox::spare();
        let mut started = 0;
        for (tag, request) in (0..).zip(requests) {
            match prepare(request) {
                Prepared::Done(result) => finish(Completion { tag, result }.into()),
                Prepared::ForEngine(addr, operation) => {
                    self.take_permit().await;
                    let mailbox = Some(mailbox.clone());
                    let recipient = Recipient { mailbox, tag, has_permit: true };
                    hub.submit(addr, operation, recipient);
                    started += 1;
                }
            }
        }
        if started > 0 {
            hub.send();
        }
        for _ in 0..started {
            finish(poll_fn(|context| mailbox.poll(context.waker())).await);
        }
        mailbox.recycle();
    }

    /// Waits for room among the operations in flight. The engine gives the permit back.
    async fn take_permit(&self) {
        let hub = self.hub();
        let permit = match hub.permits.try_acquire() {
            Ok(permit) => permit,
            Err(_) => {
                hub.send();
                // A blocking call inside a Tokio task must not wait for that task to yield.
                unconstrained(hub.permits.acquire()).await.expect("it is never closed")
            }
        };
        permit.forget();
    }

    pub(crate) async fn deliver(&self, request: Prepared<'_>) -> Delivery {
        let mut delivery = None;
        self.run([request], identity, |it| delivery = Some(it)).await;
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
    ) -> Vec<Result<Response>> {
        let mut completions = Vec::new();
        self.run(requests, |request| self.prepare(request), |it| completions.push(it.completion))
            .await;
        completions.sort_unstable_by_key(|completion| completion.tag);
        completions.into_iter().map(|completion| completion.result).collect()
    }

    pub(super) async fn fetch_all(&self, blocks: impl Iterator<Item = u64>) -> Result<Vec<Page>> {
        let results = self.all(blocks.map(Request::Read)).await;
        results.into_iter().map(|result| result.map(page_of)).collect()
    }

    pub(super) async fn store_all<'a>(
        &self,
        writes: impl Iterator<Item = (u64, &'a [u8])>,
        placement: Placement,
    ) -> Result<Vec<Version>> {
        // Collected, because a closure over references would keep the future from being `Send`.
        let write = |(block, bytes)| Request::Write(block, bytes, placement.into());
        let requests: Vec<_> = writes.map(write).collect();
        let results = self.all(requests).await;
        results.into_iter().map(|result| result.map(|response| response.version())).collect()
    }

    pub(super) async fn discard_all(&self, mut blocks: Range<u64>) -> Result<()> {
        if blocks.end > BlockAddr::MAX_BLOCKS {
            return Err(self.out_of_range(blocks.end - 1));
        }
        while !blocks.is_empty() {
            let end = blocks.end.min(blocks.start + DISCARD_BATCH);
            let results = self.all((blocks.start..end).map(Request::Discard)).await;
            results.into_iter().try_for_each(|result| result.map(drop))?;
            blocks.start = end;
        }
        Ok(())
    }
}

fn page_of(response: Response) -> Page {
    response.into_page().expect("a read is answered with a page")
}
