//! One coordinator's machine: its disk, its cluster file, and the process that runs there.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use onecopy_cluster::ClusterFile;
use onecopy_wire::history::MapMark;
use rand::Rng;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::host::{self, Runtime};
use super::scheduler::{self, Owner};
use super::world::with;
use crate::log_file::{self, Change, Done, Found};
use crate::node::Node;
use crate::store::Store;
use crate::watermarks::{Watermarks, Words};
use crate::witness::file::{Contents, Cursor};
use crate::witness::{self, SharedWitness};
use crate::{Error, consensus, leading, shutdown_images};

const KERNEL_WORDS: usize = 2048;

/// The files of a directory.
#[derive(Clone, Default)]
pub struct Disk {
    pub log: Option<Vec<u8>>,
    pub positions: Arc<Vec<u8>>,
}

/// What a machine's link does to other coordinators, while small messages pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// No block passes, nor an image, nor a list of positions.
    DropsLarge,
    /// Nothing passes on the connections that others have dialled.
    ClosedPort,
    /// Those that it has already go on.
    TakesNoDial,
}

pub struct Machine {
    /// What its next process starts with.
    pub file: ClusterFile,
    pub disk: Option<Disk>,
    /// The coordinator that it is a copy of.
    pub plays: Option<u32>,
    /// Something outside its disk shows that it ran before.
    pub has_run: bool,
    /// How far its host remembers it to have committed.
    pub remembered: Option<MapMark>,
    /// Its host's copy of the positions.
    pub witnessed: Vec<u8>,
    pub set_began: Option<MapMark>,
    /// What its kernel keeps for the next process.
    pub kernel: Option<Words>,
    /// Earlier states of the disk.
    pub backups: Vec<Disk>,
    /// Its disk was set back, and it has not voted since.
    pub has_forgotten: bool,
    /// The operator has no more use for it. A fault may still start it.
    pub is_retired: bool,
    pub is_running: bool,
    pub frozen: bool,
    /// How much longer each sync takes.
    pub slow: Duration,
    /// How much longer each message to or from it takes.
    pub distance: Duration,
    pub defect: Option<Defect>,
    pub node: Option<Arc<Node>>,
    /// The generation that it was in after its last step, and whether it voted.
    pub phase: Option<(u64, bool)>,
}

impl Machine {
    pub fn new(file: ClusterFile) -> Self {
        Self {
            file,
            disk: None,
            plays: None,
            has_run: false,
            remembered: None,
            witnessed: Vec::new(),
            set_began: None,
            kernel: None,
            backups: Vec::new(),
            has_forgotten: false,
            is_retired: false,
            is_running: false,
            frozen: false,
            slow: Duration::ZERO,
            distance: Duration::ZERO,
            defect: None,
            node: None,
            phase: None,
        }
    }

    fn back_up(&mut self) {
        self.backups.extend(self.disk.clone());
    }

    pub fn read_disk(&self) -> Found {
        let parse = |bytes: &Vec<u8>| log_file::parse(bytes, Path::new(log_file::NAME)).unwrap();
        self.disk.as_ref().and_then(|it| it.log.as_ref()).map_or(Found::Nothing, parse)
    }

    pub fn read_positions(&self) -> Contents {
        self.disk
            .as_ref()
            .map(|it| witness::file::parse(&it.positions).unwrap())
            .unwrap_or_default()
    }

    /// The generation that it would start in.
    pub fn stored_generation(&self) -> u64 {
        match self.read_disk() {
            Found::Image(image) => image.snapshot.voter_set.generation,
            Found::Nothing | Found::Damaged => 0,
        }
    }
}

pub fn start(id: u32) {
    if !with(|world| std::mem::replace(&mut world.machine(id).is_running, true)) {
        scheduler::spawn(Owner::Process(id), async move {
            let Err(error) = process(id).await;
            // Without a second process in its place, this would shut a sound coordinator out.
            let has_twin = with(|world| {
                let played = world.machines[&id].plays.unwrap_or(id);
                world.machines.values().any(|it| it.plays == Some(played))
            });
            if matches!(error, Error::Replaced) && has_twin {
                scheduler::spawn(Owner::Harness, async move { crash(id) });
                return;
            }
            with(|world| world.broken(format!("coordinator {id} stopped by itself: {error}")));
        });
    }
}

/// A power cut, unless the world's crashes are kills.
pub fn crash(id: u32) {
    scheduler::end(|owner| owner.machine() == Some(id));
    with(|world| {
        let is_kill = world.kills > 0.0 && world.rng.random_bool(world.kills);
        let machine = world.machine(id);
        machine.kernel.take_if(|_| !is_kill);
        (machine.is_running, machine.frozen, machine.node) = (false, false, None);
    });
}

/// As at SIGTERM.
pub async fn stop(id: u32) {
    let Some(node) = with(|world| world.machine(id).node.clone()) else { return crash(id) };
    let resigning = Arc::clone(&node);
    let resignation = async move { leading::resign(&resigning).await };
    let has_lived = scheduler::spawn(Owner::Generation(id), resignation).await.is_ok();
    crash(id);
    if has_lived {
        let _ = scheduler::spawn(
            Owner::Process(id),
            async move { shutdown_images::leave(&node).await },
        )
        .await;
    }
}

/// Does what [`crate::run`] does with real threads.
async fn process(id: u32) -> Result<std::convert::Infallible, Error> {
    let (file, found, credential) = with(|world| {
        let machine = &world.machines[&id];
        (machine.file.clone(), machine.read_disk(), world.credential.clone())
    });
    let (writer, changes) = mpsc::channel(log_file::QUEUE);
    scheduler::spawn(Owner::Process(id), write(id, changes));
    let mut store = Store::new(found, &consensus::voters(&file), writer)?;
    store.remembered = with(|world| world.machines[&id].remembered);
    store.set_began = with(|world| world.machines[&id].set_began);
    let own = with(|world| world.machines[&id].read_positions());
    let hosts = with(|world| witness::file::parse(&world.machines[&id].witnessed).unwrap());
    let cursor = own.cursor;
    let zeros = || Arc::new(Vec::from_iter((0..KERNEL_WORDS).map(|_| AtomicU64::new(0)))) as Words;
    let kernel = with(|world| world.machine(id).kernel.get_or_insert_with(zeros).clone());
    store.watermarks = Watermarks::new(kernel);
    let witness = SharedWitness::new(own, hosts, store.remembered, store.watermarks.clone());
    store.witness = Arc::new(witness);
    scheduler::spawn(Owner::Process(id), flush_positions(id, store.witness.clone(), cursor));
    let (plays, has_run) = with(|world| (world.machines[&id].plays, world.machines[&id].has_run));
    has_run.then(|| store.earlier_run.set("its host remembers".into()));
    loop {
        let node = Arc::new(Node::new(
            file.clone(),
            plays.unwrap_or(id),
            credential.clone(),
            store.clone(),
        ));
        with(|world| world.machine(id).node = Some(Arc::clone(&node)));
        let life = Runtime::scope(host::random(), async move { node.live().await });
        let image = scheduler::spawn(Owner::Generation(id), life).await.unwrap()?;
        scheduler::end(|owner| owner == Owner::Generation(id));
        with(|world| world.machine(id).node = None);
        let mark = image.mark();
        store.adopt(image).await?;
        with(|world| world.machine(id).set_began = mark.or(world.machines[&id].set_began));
    }
}

/// A crash is a power cut, which may tear a record.
async fn flush_positions(id: u32, witness: Arc<SharedWitness>, mut cursor: Cursor) {
    loop {
        witness.await_request().await;
        let (requests, flush) = witness.begin_flush(&mut cursor);
        if let Some((_, write)) = &flush {
            sleep(with(|world| world.machine(id).slow)).await;
            for count in [host::random() as usize % 32, write.bytes.len()] {
                with(|world| {
                    let file = &mut world.machine(id).disk.get_or_insert_default().positions;
                    write.apply(Arc::make_mut(file), count);
                });
                sleep(with(|world| world.delay())).await;
            }
            with(|it| write.apply(&mut it.machine(id).witnessed, write.bytes.len()));
        }
        witness.finish(requests, flush);
    }
}

/// A crash may come before a change, in the middle of a record, or before its sync has returned.
async fn write(id: u32, mut changes: mpsc::Receiver<(Change, Done)>) {
    let pause = || sleep(with(|world| world.delay()));
    let append = |bytes: &[u8]| {
        with(|it| it.machine(id).disk.as_mut().unwrap().log.as_mut().unwrap().extend(bytes))
    };
    let mut batch = 0;
    while let Some((change, done)) = changes.recv().await {
        // As in the real writer, all that wait share one sync.
        let slow = with(|world| world.machine(id).slow);
        if batch > 0 {
            batch -= 1;
        } else if !slow.is_zero() && !matches!(change, Change::Note(_)) {
            batch = changes.len();
            sleep(slow).await;
        }
        match change {
            Change::Add(bytes) | Change::Note(bytes) => {
                let (head, tail) = bytes.split_at(host::random() as usize % bytes.len());
                append(head);
                pause().await;
                append(tail);
            }
            Change::Replace(bytes) => {
                pause().await;
                with(|world| world.machine(id).disk.get_or_insert_default().log = Some(bytes));
            }
        }
        if host::random().is_multiple_of(4) {
            with(|world| world.machine(id).back_up());
        }
        pause().await;
        done(Ok(()));
    }
}
