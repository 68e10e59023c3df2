//! Every kind of call at once through a narrow node, against a model, while servers fail.

use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Waker};
use std::thread;

use onecopy_client::{BLOCK_SIZE, Options, Placement, Request, Volume};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::runtime::Builder;

use crate::common::{PATIENCE, StopOnDrop, eventually, server};
use crate::{Setup, counter, value_of};

/// Each caller has this many blocks to itself.
const SPAN: u64 = 40;
const CALLS_A_ROUND: u64 = 12;

type Call<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

/// Starts calls on overlapping blocks, finishes them in any order, and tells what each block must hold.
fn round(volume: &Volume, first: u64, model: &mut [u64], dice: &mut StdRng) {
    let values = Vec::from_iter((0..CALLS_A_ROUND).map(|_| dice.random_range(1..u64::MAX)));
    let contents = Vec::from_iter(values.iter().map(|&value| counter(value)));
    let (mut queue, mut calls) = (volume.client().queue(16).unwrap(), Vec::new());
    for (&value, bytes) in values.iter().zip(&contents) {
        let (kind, at) = (dice.random_range(0..5), dice.random_range(0..SPAN));
        let end = if kind < 2 { dice.random_range(at..SPAN) + 1 } else { at + 1 };
        model[at as usize..end as usize].fill(if kind == 0 { 0 } else { value });
        let blocks = first + at..first + end;
        let mut call: Call<'_> = match kind {
            0 => Box::pin(async { volume.discard_range_async(blocks).await.unwrap() }),
            1 => Box::pin(async {
                let writes = blocks.map(|block| (block, &bytes[..]));
                volume.write_many_async(writes, Placement::Evict).await.unwrap();
            }),
            2 => Box::pin(async move {
                volume.write_async(blocks.start, bytes).await.unwrap();
            }),
            3 => {
                let write = Request::Write(blocks.start, bytes, Placement::Keep.into());
                queue.submit(volume, 0, write).unwrap();
                continue;
            }
            _ => {
                volume.write(blocks.start, bytes).unwrap();
                continue;
            }
        };
        if call.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            calls.push(call);
        }
    }
    calls.shuffle(dice);
    let runtime = Builder::new_current_thread().build().unwrap();
    calls.into_iter().for_each(|call| runtime.block_on(call));
    while queue.in_flight() > 0 {
        queue.wait(PATIENCE).unwrap().result.unwrap();
    }
}

#[test]
fn writes_commit_in_the_order_started_while_servers_fail() {
    let mut setup = Setup::new();
    let cache = 64 * BLOCK_SIZE as u64;
    let options = Options { cache, max_in_flight: 6, timeout: PATIENCE, ..Options::default() };
    let (volume, witness) = (&setup.node_with(options), &setup.node(0));
    let (stop, rounds) = (&AtomicBool::new(false), &AtomicU64::new(0));
    thread::scope(|scope| {
        let _stop = StopOnDrop(stop);
        for caller in 0..4 {
            scope.spawn(move || {
                let _stop = StopOnDrop(stop);
                let (mut dice, mut model) = (StdRng::seed_from_u64(caller), [0; SPAN as usize]);
                while !stop.load(SeqCst) {
                    round(volume, caller * SPAN, &mut model, &mut dice);
                    for reader in [volume, witness] {
                        let pages = reader.read_many(caller * SPAN..(caller + 1) * SPAN).unwrap();
                        assert_eq!(Vec::from_iter(pages.iter().map(value_of)), model);
                    }
                    rounds.fetch_add(1, SeqCst);
                }
            });
        }
        let await_rounds = || {
            let wanted = rounds.load(SeqCst) + 24;
            eventually("more rounds end", || rounds.load(SeqCst) >= wanted || stop.load(SeqCst));
        };
        await_rounds();
        setup.cluster.kill(server(0));
        await_rounds();
        setup.cluster.restart(server(0)).unwrap();
        setup.cluster.settle();
        setup.cluster.freeze(server(1)).unwrap();
        await_rounds();
        setup.cluster.thaw(server(1)).unwrap();
        setup.cluster.settle();
    });
    setup.cluster.assert_audit_is_clean();
}
