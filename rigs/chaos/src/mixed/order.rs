//! A narrow node starts many writes of a few blocks, and awaits them in another order.

use std::task::{Context, Poll, Waker};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use onecopy_check::values::Outcome;
use onecopy_client::{Options, Volume};
use onecopy_os::clock::now;
use rand::random_range;
use rand::seq::SliceRandom;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use super::callers::{Caller, ORDERED, VOLUME, block, bytes_of, kind_of, new_value, open_with};
use super::{Call, MixedLoad};
use crate::network::Network;
use crate::party::Party::Heir;

/// Longer than the node's own timeout.
const HANG: Duration = Duration::from_secs(35);

pub fn start(load: &mut MixedLoad, network: &Network) -> Result<()> {
    let options = Options { max_in_flight: 3, ..Options::default() };
    let volume = open_with(&network.view_of(Heir), VOLUME, options)?;
    let runtime = Builder::new_current_thread().enable_time().build()?;
    load.repeat(Heir, move |caller| round(caller, &volume, &runtime));
    Ok(())
}

fn round(caller: &mut Caller, volume: &Volume, runtime: &Runtime) {
    let numbers = [(); 3].map(|()| random_range(ORDERED));
    let writes = [(); 12].map(|()| (numbers[random_range(0..3)], new_value()));
    let (start, mut futures) = (now(), Vec::new());
    for (turn, &(number, value)) in writes.iter().enumerate() {
        let earlier = writes[..turn].iter().filter(|it| it.0 == number).map(|it| it.1);
        caller.record.forerunners.insert(value, earlier.collect());
        let mut future = Box::pin(async move {
            kind_of(volume.write_async(number, &bytes_of(block(number), value)).await)(value)
        });
        let first_poll = future.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        futures.push((block(number), value, first_poll, future));
    }
    futures.shuffle(&mut rand::rng());
    for (register, value, first_poll, future) in futures {
        let outcome = match first_poll {
            Poll::Ready(outcome) => outcome,
            Poll::Pending => runtime
                .block_on(async { timeout(HANG, future).await })
                .unwrap_or(Outcome::MayHaveWritten(value)),
        };
        caller.record.calls.push(Call { node: Heir, register, start, end: now(), outcome });
    }
    caller.read_batch(volume, &numbers);
    sleep(Duration::from_millis(10));
}
