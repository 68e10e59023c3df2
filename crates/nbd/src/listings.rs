//! The gateway's one way to the servers' listings. It takes a place for tools at each server, of
//! which there are few, so the connections share it, and it is given up at rest.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{io, thread};

use onecopy_client::Volume;
use onecopy_cluster::ClusterFile;
use onecopy_inspect::{ListError, Lister};
use roaring::RoaringTreemap;

use crate::post::{self, Letterbox, Post};

/// Other requests wait in line meanwhile, so a silent server is left to the block-by-block way.
const LISTING_TIMEOUT: Duration = Duration::from_millis(300);
/// How long the places are kept for a next question.
const LINGER: Duration = Duration::from_secs(1);

/// Those of the blocks that hold data, or `None` if that cannot be told just now.
pub type Answer = Option<RoaringTreemap>;

/// However it ends, its asker is told.
struct Question {
    blocks: Range<u64>,
    answer: Answer,
    asker: Post<Answer>,
}

impl Drop for Question {
    fn drop(&mut self) {
        self.asker.send(self.answer.take());
    }
}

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
}

/// One connection's questions. It never waits for them, and asks one at a time, so connections take turns.
pub struct Inquiries {
    listings: Listings,
    /// Made for the first question, as it takes a file.
    channel: Option<(Post<Answer>, Letterbox<Answer>)>,
    /// Each with its job. The first has been asked, unless there was no file for the channel.
    waiting: VecDeque<(usize, Range<u64>)>,
}

impl Inquiries {
    pub fn new(listings: Listings) -> Self {
        Self { listings, channel: None, waiting: VecDeque::new() }
    }

    pub fn ask(&mut self, job: usize, blocks: Range<u64>) {
        self.waiting.push_back((job, blocks));
        if self.waiting.len() == 1 {
            self.send_first();
        }
    }

    fn send_first(&mut self) {
        let Some((_, blocks)) = self.waiting.front().cloned() else { return };
        self.channel = self.channel.take().or_else(|| post::channel().ok());
        if let Some((post, _)) = &self.channel {
            drop(self.listings.0.send(Question { blocks, answer: None, asker: post.clone() }));
        }
    }

    /// The oldest question with its answer, if that has come. The next is asked even after a
    /// silence, which costs far less than a look at each of its blocks.
    pub fn next_answer(&mut self) -> Option<(usize, Range<u64>, Answer)> {
        let answer = match self.letterbox() {
            Some(letterbox) => letterbox.take()?,
            None => None,
        };
        let (job, blocks) = self.waiting.pop_front()?;
        self.send_first();
        Some((job, blocks, answer))
    }

    /// Where an answer is due.
    pub fn letterbox(&self) -> Option<&Letterbox<Answer>> {
        self.channel.as_ref().filter(|_| !self.waiting.is_empty()).map(|it| &it.1)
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
    while let Some(mut question) = next {
        let listed = lister.with_data(volume.id(), question.blocks.clone())?;
        // A shrink discards what lies past the new end. A look at such a block gets the error.
        let is_within = lister.size_of(volume.id()) >= Some(question.blocks.end);
        question.answer = is_within.then_some(listed);
        drop(question);
        next = questions.recv_timeout(LINGER).ok();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_asks_one_question_at_a_time_and_waits_for_none() {
        let (sender, questions) = mpsc::channel();
        let mut inquiries = Inquiries::new(Listings(sender));
        (0..3).for_each(|job| inquiries.ask(job, 0..job as u64));
        let mut first = questions.try_recv().unwrap();
        assert!(questions.try_recv().is_err() && inquiries.next_answer().is_none());
        first.answer = Some(RoaringTreemap::new());
        drop(first);
        assert_eq!(inquiries.next_answer(), Some((0, 0..0, Some(RoaringTreemap::new()))));

        drop(questions.try_recv().unwrap());
        assert_eq!(inquiries.next_answer(), Some((1, 0..1, None)));
        let last = questions.try_recv().expect("one silence does not end the others' questions");
        assert!(last.blocks == (0..2) && inquiries.next_answer().is_none());
    }
}
