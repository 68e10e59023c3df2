//! The process that holds a volume for one PostgreSQL instance. The extension starts it, with the
//! channel as its standard input and output and the data directory as its working directory.
//!
//! One thread relays pages, and another keeps the volume's space. They keep these true:
//! - A notice names the grant that its buffer had when it was evicted, however late it is sent.
//! - Every block past the end of a fork reads as zeros before the fork grows over it.
//! - A write that fails ends the agent, and PostgreSQL recovers from its WAL.
//! - Once another instance has the volume, this one is shut down.

mod extents;
mod keeper;
mod notices;
mod placement;
mod relay;
mod stamp;

use std::os::fd::AsFd;
use std::time::Duration;
use std::{env, io, process, thread};

use anyhow::{Context, Result, ensure};
use onecopy_client::{BLOCK_SIZE, ClusterFile, EngineOptions, EngineVolume, Lease, Options};
use onecopy_postgres_channel::{Channel, Reply, SLOTS};
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};

use crate::keeper::Keeper;
use crate::relay::Relay;

/// PostgreSQL takes 0 and 1 for clean exits, and restarts after any other.
const CRASH: i32 = 2;
/// Storage that does not answer is waited for, as a disk would be.
const PATIENCE: Duration = Duration::from_hours(365 * 24);

fn main() -> Result<()> {
    tracing_subscriber::fmt()
        .with_env_filter("warn")
        .with_ansi(false)
        .with_writer(io::stderr)
        .init();
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let ends =
        [io::stdin().as_fd().try_clone_to_owned()?, io::stdout().as_fd().try_clone_to_owned()?];
    let channel = Channel::open(ends).context("only PostgreSQL starts this program")?;
    let channel = &*Box::leak(Box::new(channel));

    let mut inbox = channel.inbox();
    let start = loop {
        match inbox.receive() {
            Some(start) => break start,
            None => thread::sleep(Duration::from_millis(1)),
        }
    };
    match attach(channel) {
        Ok((volume, relay)) => {
            start.reply(anyhow::Ok(Reply::Done));
            let Err(error) = relay.run(inbox);
            stop(&volume, &error)
        }
        Err(error) => start.reply(Err(error)),
    }
    Ok(())
}

fn attach(channel: &'static Channel) -> Result<(EngineVolume, Relay)> {
    let [_, path, name] = &Vec::from_iter(env::args())[..] else { unreachable!() };
    ensure!(!path.is_empty(), "set onecopy.cluster to the cluster file's path");
    ensure!(!name.is_empty(), "set onecopy.volume to the name of a volume");
    let file = ClusterFile::load(path)?;
    channel.set_spin(file.poll);
    let node = Options {
        cache: ((channel.buffers().len() + SLOTS) * BLOCK_SIZE) as u64,
        label: format!("postgres {}", postmaster()?.as_raw_nonzero()),
        timeout: PATIENCE,
        ..Options::default()
    };
    let volume = EngineVolume::open(&file, name, EngineOptions { node, ..Default::default() })?;
    let keeper = Keeper::open(&volume, channel).with_context(|| format!("volume {name:?}"))?;
    let placement = keeper.placement();
    let (to_keeper, requests) = crossbeam_channel::bounded(SLOTS);
    let keepers_volume = volume.clone();
    thread::Builder::new().name("keeper".into()).spawn(move || {
        let Err(error) = keeper.run(&requests);
        stop(&keepers_volume, &error)
    })?;
    Ok((volume.clone(), Relay::new(volume, channel, placement, to_keeper)?))
}

fn postmaster() -> Result<Pid> {
    getppid().context("the postmaster is gone")
}

fn stop(volume: &EngineVolume, error: &anyhow::Error) -> ! {
    eprintln!("onecopy: {error:#}");
    if let (Lease::Ended, Ok(postmaster)) = (volume.lease(), postmaster()) {
        // An immediate shutdown, which writes nothing and is not followed by a restart.
        let _ = kill_process(postmaster, Signal::QUIT);
    }
    process::exit(CRASH)
}
