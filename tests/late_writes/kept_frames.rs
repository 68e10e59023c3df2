//! A node reads a hot block from its old frame while it writes it, but never once the write may
//! land unobserved.

use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::Duration;

use onecopy_client::{Client, ClusterFile, Options, Placement, Queue, Request, Version, Volume};

use crate::common::{PATIENCE, TestCluster, eventually, pattern};
use crate::detour::Detour;
use crate::start;

const BLOCK: u64 = 0;

struct Scene {
    cluster: TestCluster,
    detour: Detour,
    writer: Volume,
}

impl Scene {
    fn new(options: Options) -> Self {
        let cluster = start();
        let detour = Detour::new(&cluster);
        let client = Client::connect(&ClusterFile::load(&detour.file).unwrap(), options).unwrap();
        Self { cluster, detour, writer: client.volume("data").unwrap() }
    }

    /// Has a read wait behind a write, and then holds up what the writer sends.
    fn heat_and_hold(&self) -> Version {
        let mut cached = None;
        eventually("the block is cached", || {
            let bytes = pattern(BLOCK, 1);
            self.writer.evict(BLOCK);
            self.writer.batch([write_of(&bytes), Request::Read(BLOCK)]);
            cached = self.writer.cached(BLOCK);
            cached.is_some()
        });
        self.detour.hold();
        cached.unwrap().version()
    }

    /// Starts a write that is held up, and sees that the old frame answers meanwhile. A lease that
    /// ends on a busy machine hides that too, and then it starts over.
    fn under<T>(&self, mut start_write: impl FnMut() -> T) -> T {
        let mut under_way = None;
        eventually("the old frame answers under a write", || {
            self.detour.release();
            under_way = None;
            let old = self.heat_and_hold();
            under_way = Some(start_write());
            self.writer.cached(BLOCK).is_some_and(|it| it.version() == old)
        });
        under_way.unwrap()
    }

    /// No hit may pass the write now, and the next read is final.
    fn assert_reads_are_final(&self) {
        assert!(self.writer.cached(BLOCK).is_none(), "a hit passes a write that has no caller");
        self.detour.release();
        let read = self.writer.read(BLOCK).unwrap().version();
        let other = self.cluster.client(0).volume("data").unwrap();
        other.settle().unwrap();
        assert_eq!(other.read(BLOCK).unwrap().version(), read);
        self.cluster.assert_audit_is_clean();
    }
}

fn write_of(bytes: &[u8]) -> Request<'_> {
    Request::Write(BLOCK, bytes, Placement::Keep.into())
}

fn started<F: Future>(future: F) -> Pin<Box<F>> {
    let mut future = Box::pin(future);
    assert!(future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    future
}

fn submitted(mut queue: Queue, volume: &Volume) -> Queue {
    queue.submit(volume, 0, write_of(&pattern(BLOCK, 2))).unwrap();
    queue.flush();
    queue
}

#[test]
fn the_old_frame_answers_until_the_write_returns() {
    let scene = Scene::new(Options::default());
    let writer = &scene.writer;
    let mut queue = scene.under(|| submitted(writer.client().queue(1).unwrap(), writer));
    scene.detour.release();
    let version = queue.wait(PATIENCE).unwrap().result.unwrap().version();
    let page = writer.read(BLOCK).unwrap();
    assert!(page.version() == version && page[..] == pattern(BLOCK, 2));
    scene.cluster.assert_audit_is_clean();
}

#[test]
fn it_is_gone_once_the_writes_future_has_been_dropped() {
    let scene = Scene::new(Options::default());
    let (writer, bytes) = (&scene.writer, pattern(BLOCK, 2));
    drop(scene.under(|| started(writer.write_async(BLOCK, &bytes))));
    scene.assert_reads_are_final();
    drop(scene.under(|| started(writer.batch_async([Request::Read(9), write_of(&bytes)]))));
    scene.assert_reads_are_final();
}

#[test]
fn it_is_gone_before_the_caller_hears_that_time_has_run_out() {
    let scene = Scene::new(Options::default());
    let hurried = scene.writer.with_timeout(Duration::from_millis(200));
    let mut queue = scene.under(|| submitted(hurried.client().queue(1).unwrap(), &hurried));
    assert!(queue.wait(PATIENCE).unwrap().result.unwrap_err().is_outcome_unknown());
    scene.assert_reads_are_final();
}

#[test]
fn a_gateway_keeps_none() {
    let scene = Scene::new(Options::default());
    let (client, socket) = UnixStream::pair().unwrap();
    let mut queue = scene.writer.client().queue(1).unwrap();
    queue.tie_to(socket.into());
    scene.heat_and_hold();
    drop((submitted(queue, &scene.writer), client));
    scene.assert_reads_are_final();
}

/// Tasks give up on their writes at any moment, while a thread keeps the blocks hot.
#[test]
fn what_a_node_reads_after_dropping_a_write_stays_under_load() {
    let cluster = start();
    let writer = cluster.client(1 << 20).volume("data").unwrap();
    let other = cluster.client(0).volume("data").unwrap();
    let recalls = writer.client().counters().recalls;
    std::thread::scope(|scope| {
        for block in 0..4 {
            let (writer, other) = (&writer, &other);
            scope.spawn(move || {
                for round in 0..300 {
                    let bytes = pattern(block, round);
                    let mut write = Box::pin(writer.write_async(block, &bytes));
                    let mut context = Context::from_waker(Waker::noop());
                    for _ in 0..=round % 8 {
                        if write.as_mut().poll(&mut context).is_ready() {
                            break;
                        }
                        writer.cached(block);
                    }
                    drop(write);
                    let read = writer.read(block).unwrap().version();
                    other.settle().unwrap();
                    assert_eq!(other.scan(block).unwrap().version(), read, "block {block}");
                }
            });
        }
    });
    assert!(writer.client().counters().recalls > recalls);
    cluster.assert_audit_is_clean();
}
