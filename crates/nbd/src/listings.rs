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
    /// Each with its job.
    waiting: VecDeque<(usize, Range<u64>)>,
    /// So many of the first get no listing. The one after them has been asked.
    given_up: usize,
}

impl Inquiries {
    pub fn new(listings: Listings) -> Self {
        Self { listings, channel: None, waiting: VecDeque::new(), given_up: 0 }
    }

    pub fn ask(&mut self, job: usize, blocks: Range<u64>) {
        self.waiting.push_back((job, blocks));
        if self.waiting.len() == self.given_up + 1 {
            self.send_next();
        }
    }

    fn send_next(&mut self) {
        let Some((_, blocks)) = self.waiting.get(self.given_up).cloned() else { return };
        self.channel = self.channel.take().or_else(|| post::channel().ok());
        match &self.channel {
            Some((post, _)) => {
                drop(self.listings.0.send(Question { blocks, answer: None, asker: post.clone() }));
            }
            None => self.given_up = self.waiting.len(),
        }
    }

    /// The oldest question with its answer, if that has come.
    pub fn next_answer(&mut self) -> Option<(usize, Range<u64>, Answer)> {
        let answer = match self.given_up {
            0 => self.letterbox()?.take()?,
            _ => None,
        };
        // The others would wait for the same silence, one after the other.
        if answer.is_none() && self.given_up == 0 {
            self.given_up = self.waiting.len();
        }
        let (job, blocks) = self.waiting.pop_front().expect("it has asked");
        match answer {
            Some(_) => self.send_next(),
            None => self.given_up -= 1,
        }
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
        inquiries.ask(3, 0..3);
        assert_eq!(inquiries.next_answer(), Some((2, 0..2, None)));
        let later = questions.try_recv().unwrap();
        assert!(later.blocks == (0..3) && inquiries.next_answer().is_none());
    }
}
