//! The gateway's one way to the servers' listings. It takes a place for tools at each server, of
//! which there are few, so the connections share it, and it is given up at rest.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::Duration;
use std::{io, thread};

use onecopy_client::Volume;
use onecopy_cluster::ClusterFile;
use onecopy_inspect::{ListError, Lister};
use roaring::RoaringTreemap;

/// A connection waits meanwhile, so a silent server is left to the block-by-block way.
const LISTING_TIMEOUT: Duration = Duration::from_millis(300);
/// How long the places are kept for a next question.
const LINGER: Duration = Duration::from_secs(1);

type Question = (Range<u64>, SyncSender<Option<RoaringTreemap>>);

/// Each connection has at most one question waiting.
#[derive(Clone)]
pub struct Listings(Sender<Question>);

impl Listings {
    pub fn start(file: ClusterFile, volume: Volume) -> io::Result<Self> {
        let (sender, questions) = mpsc::channel();
        thread::Builder::new().name("listings".into()).spawn(move || {
            for first in &questions {
                if answer_until_rest(&file, &volume, first, &questions).is_err() {
                    // They have waited for the same silence.
                    questions.try_iter().for_each(drop);
                }
            }
        })?;
        Ok(Self(sender))
    }

    /// Those of `blocks` that hold data, or `None` if that cannot be told just now.
    pub fn with_data(&self, blocks: Range<u64>) -> Option<RoaringTreemap> {
        let (sender, answer) = mpsc::sync_channel(1);
        self.0.send((blocks, sender)).ok()?;
        answer.recv().ok()?
    }
}

fn answer_until_rest(
    file: &ClusterFile,
    volume: &Volume,
    first: Question,
    questions: &Receiver<Question>,
) -> Result<(), ListError> {
    let mut lister = Lister::new(&volume.client().with_coordinators(file), LISTING_TIMEOUT)?;
    let mut next = Some(first);
    while let Some((blocks, asker)) = next {
        let (end, listed) = (blocks.end, lister.with_data(volume.id(), blocks)?);
        // A shrink discards what lies past the new end. A look at such a block gets the error.
        let is_within = lister.size_of(volume.id()) >= Some(end);
        let _ = asker.send(is_within.then_some(listed));
        next = questions.recv_timeout(LINGER).ok();
    }
    Ok(())
}
