//! A way to the servers on which a node's bytes can be held up, and outlive it.
#![allow(dead_code, reason = "each test binary uses a part of it")]

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{env, thread};

use onecopy_client::{Client, ClusterFile, Options, Placement, Request};
use onecopy_launch::{Process, spawn_tied};
use onecopy_wire::BLOCK_SIZE;

use crate::common::process::this_test_as;
use crate::common::{TestCluster, eventually, pattern};

/// Set, to a cluster file, in the copy of the test binary that plays the writer.
const WRITER: &str = "ONECOPY_TEST_DOOMED_WRITER";
/// What that writes, in the volume `data`.
pub const BLOCKS: Range<u64> = 0..96;
pub const LATE_ROUND: u32 = 7;

#[derive(Default)]
struct State {
    is_holding: bool,
    loses_answers: bool,
    held_bytes: usize,
    connections: usize,
    /// The bytes a second that nodes may send in all, and when those under way will have gone.
    narrow_link: Option<(u32, Instant)>,
}

impl State {
    /// How long it is until so many more bytes have been sent.
    fn queue(&mut self, bytes: usize) -> Duration {
        let Some((rate, free)) = &mut self.narrow_link else { return Duration::ZERO };
        *free = Instant::now().max(*free) + Duration::from_secs(bytes as u64) / *rate;
        free.saturating_duration_since(Instant::now())
    }
}

type Shared = Arc<(Mutex<State>, Condvar)>;

pub struct Detour {
    /// The cluster file of a node that takes it.
    pub file: PathBuf,
    shared: Shared,
}

impl Detour {
    pub fn new(cluster: &TestCluster) -> Self {
        let (mut file, shared) = (cluster.file().clone(), Shared::default());
        for server in &mut file.servers {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let (target, shared) = (server.address.resolve().unwrap(), shared.clone());
            server.address = listener.local_addr().unwrap().into();
            thread::spawn(move || {
                // A node that dialled again would end the connection that is being held up.
                for node in listener.incoming().filter(|_| !shared.0.lock().unwrap().is_holding) {
                    let shared = shared.clone();
                    thread::spawn(move || relay(&node?, target, &shared));
                }
            });
        }
        let path = cluster.dir().join("detour.toml");
        file.save(&path).unwrap();
        Self { file: path, shared }
    }

    /// Holds up what nodes send from now on.
    pub fn hold(&self) {
        let mut state = self.shared.0.lock().unwrap();
        (state.is_holding, state.held_bytes) = (true, 0);
    }

    pub fn narrow(&self, bytes_a_second: u32) {
        self.shared.0.lock().unwrap().narrow_link = Some((bytes_a_second, Instant::now()));
    }

    /// Drops what servers send from now on.
    pub fn lose_answers(&self) {
        self.shared.0.lock().unwrap().loses_answers = true;
    }

    pub fn await_blocks(&self, count: u64) {
        let has_them = || self.shared.0.lock().unwrap().held_bytes >= count as usize * BLOCK_SIZE;
        eventually("the writes are on their way", has_them);
    }

    pub fn release(&self) {
        let mut state = self.shared.0.lock().unwrap();
        (state.is_holding, state.loses_answers) = (false, false);
        self.shared.1.notify_all();
    }

    /// Lets a dead node's bytes through, and waits until the servers have read them all.
    pub fn deliver(&self) {
        self.release();
        eventually("the servers hang up", || self.shared.0.lock().unwrap().connections == 0);
    }
}

fn relay(node: &TcpStream, target: SocketAddr, shared: &Shared) -> io::Result<()> {
    let (server, (state, released)) = (&TcpStream::connect(target)?, &**shared);
    node.set_nodelay(true).and(server.set_nodelay(true))?;
    state.lock().unwrap().connections += 1;
    let (sender, chunks) = mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(count @ 1..) = (&*node).read(&mut buffer) {
                state.lock().unwrap().held_bytes += count;
                sender.send(buffer[..count].to_vec()).unwrap();
            }
        });
        scope.spawn(move || {
            let wait = || drop(released.wait_while(state.lock().unwrap(), |it| it.is_holding));
            for chunk in chunks {
                wait();
                let delay = state.lock().unwrap().queue(chunk.len());
                thread::sleep(delay);
                let _ = (&*server).write_all(&chunk);
            }
            wait();
            server.shutdown(Shutdown::Write)
        });
        // A dead node's answers are dropped, and the server is not told.
        let (mut buffer, mut is_cut) = (vec![0; 1 << 16], false);
        while let Ok(count @ 1..) = (&*server).read(&mut buffer) {
            is_cut |= state.lock().unwrap().loses_answers;
            is_cut = is_cut || (&*node).write_all(&buffer[..count]).is_err();
        }
        let _ = node.shutdown(Shutdown::Both);
    });
    state.lock().unwrap().connections -= 1;
    Ok(())
}

/// A process that is connected to every server, and writes [`BLOCKS`] when it is told to.
pub struct DoomedWriter(Process);

impl DoomedWriter {
    /// Call it first. In the writer's process it never returns.
    pub fn play_if_asked() {
        let Ok(file) = env::var(WRITER) else { return };
        let client = Client::connect(&ClusterFile::load(file).unwrap(), Options::default());
        let volume = client.unwrap().volume("data").unwrap();
        let mut queue = volume.client().queue(BLOCKS.end as usize).unwrap();
        volume.settle().unwrap();
        println!("\ndone");
        io::stdin().read_line(&mut String::new()).unwrap();
        for block in BLOCKS {
            let bytes = pattern(block, LATE_ROUND);
            queue
                .submit(&volume, 0, Request::Write(block, &bytes, Placement::Keep.into()))
                .unwrap();
        }
        queue.flush();
        println!("done");
        loop {
            thread::park();
        }
    }

    pub fn start(file: &Path) -> Self {
        let mut writer = Self(Process(spawn_tied(this_test_as(WRITER, file)).unwrap()));
        writer.await_step();
        writer
    }

    /// Has it send its writes, and kills and reaps it once `sent` returns.
    pub fn write_and_die(mut self, sent: impl FnOnce()) {
        writeln!(self.0.0.stdin.as_mut().unwrap()).unwrap();
        self.await_step();
        sent();
        self.0.0.kill().and_then(|()| self.0.0.wait()).unwrap();
    }

    /// The same, with all the writes held up on `detour`.
    pub fn die_on(self, detour: &Detour) {
        detour.hold();
        self.write_and_die(|| detour.await_blocks(BLOCKS.end));
    }

    fn await_step(&mut self) {
        let mut lines = BufReader::new(self.0.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap() == "done"));
    }
}
