//! The thread for those requests about space that must wait for the volume.

use std::convert::Infallible;

use anyhow::{Result, ensure};
use crossbeam_channel::Receiver;
use onecopy_postgres_channel::{Channel, Fork, PageId, Reply, Request, Slot};

use super::{Full, Space};

/// Serves letters, and tidies between them. It is sent `None` when spares run short, or there is garbage.
pub fn run(
    space: &Space,
    channel: &Channel,
    letters: &Receiver<Option<Slot<'static>>>,
) -> Result<Infallible> {
    loop {
        space.placement().report(channel.counters());
        if letters.is_empty() && space.tidy()? {
            continue;
        }
        let Some(slot) = letters.recv()? else { continue };
        let outcome = serve(space, slot.request);
        slot.request.resized_fork().into_iter().for_each(|it| space.placement().note_served(it));
        match outcome {
            Ok(_) if matches!(slot.request, Request::Unlink { .. }) => {}
            Ok(reply) => slot.reply(anyhow::Ok(reply)),
            Err(error) if error.is::<Full>() => slot.reply(Err(error)),
            Err(fatal) => {
                // Its process waits until the agent is gone. An error would end a recovery for good.
                std::mem::forget(slot);
                return Err(fatal);
            }
        }
    }
}

fn serve(space: &Space, request: Request) -> Result<Reply> {
    match request {
        Request::Measure { fork } => return Ok(Reply::Length(space.length(fork))),
        Request::Resize { fork, keep, size } => {
            // Whoever extends a file that was cut short must not free the pages that it lacks.
            let length = space.length(fork);
            ensure!(
                keep == length || (keep < length && keep == size),
                "the file of {} has the wrong size, and will be made again from the volume",
                PageId { fork, block: keep }
            );
            space.resize(fork, keep, size)?;
        }
        Request::Unlink { fork } => space.placement().cut(fork, 0),
        Request::DropDatabase { tablespace, database } => {
            let is_inside = |it: Fork| (it.tablespace, it.database) == (tablespace, database);
            let forks = space.placement().in_order(is_inside);
            forks.into_iter().for_each(|fork| space.placement().cut(fork, 0));
        }
        Request::Sync => space.save()?,
        other => unreachable!("{other:?} is not the keeper's"),
    }
    Ok(Reply::Done)
}
