//! The thread for those requests about space that must wait for the volume.

use std::convert::Infallible;

use anyhow::Result;
use crossbeam_channel::Receiver;
use onecopy_postgres_channel::{Channel, Counter, PageId, Reply, Request, Slot};

use super::placement::UNPLACED;
use super::{Full, Space};

/// Why a request is turned down. Any other error ends the agent.
type Refusal = String;

/// Serves letters, and tidies between them. It is sent `None` when spares run short.
pub fn run(
    space: &Space,
    channel: &Channel,
    letters: &Receiver<Option<Slot<'static>>>,
) -> Result<Infallible> {
    loop {
        channel.counters().set(Counter::UsedBytes, space.placement().used_bytes());
        if letters.is_empty() && space.tidy()? {
            continue;
        }
        let Some(slot) = letters.recv()? else { continue };
        let outcome = serve(space, slot.request);
        slot.request.resized_fork().into_iter().for_each(|it| space.placement().note_served(it));
        match outcome {
            Ok(_) if matches!(slot.request, Request::Unlink { .. }) => {}
            Ok(outcome) => slot.reply(outcome.map(|()| Reply::Done)),
            Err(error) if error.is::<Full>() => slot.reply(Err(error)),
            Err(fatal) => {
                // Its process waits until the agent is gone. An error would end a recovery for good.
                std::mem::forget(slot);
                return Err(fatal);
            }
        }
    }
}

fn serve(space: &Space, request: Request) -> Result<Result<(), Refusal>> {
    match request {
        Request::Resize { fork, keep, .. } if space.placement().length(fork) < keep.into() => {
            return Ok(Err(format!("{} {UNPLACED}", PageId { fork, block: keep - 1 })));
        }
        Request::Resize { fork, keep, size } => space.resize(fork, keep, size)?,
        Request::Recover { fork, size } => space.resize(fork, size, size)?,
        Request::Unlink { fork } => space.placement().cut(fork, 0),
        Request::DropDatabase { tablespace, database } => {
            let mut forks = Vec::from_iter(space.placement().lengths().map(|it| it.0));
            forks.retain(|fork| (fork.tablespace, fork.database) == (tablespace, database));
            forks.into_iter().for_each(|fork| space.placement().cut(fork, 0));
        }
        Request::Sync => space.save()?,
        other => unreachable!("{other:?} is not the keeper's"),
    }
    Ok(Ok(()))
}
