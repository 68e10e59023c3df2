//! The process that holds a volume for one PostgreSQL instance. The extension starts it, with the
//! channel as its standard input and output and the data directory as its working directory.
//!
//! One thread relays pages, and another keeps the volume's space. They keep these true:
//! - A notice names the grant that its buffer had when it was evicted, however late it is sent.
//! - Every block past the end of a fork reads as zeros before the fork grows over it.
//! - A write that fails ends the agent, and PostgreSQL recovers from its WAL.
//! - Once another instance has the volume, this one is shut down.

mod attachment;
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
use onecopy_client::{ClusterFile, EngineVolume, Lease};
use onecopy_postgres_channel::{Channel, Reply, SLOTS};
use rustix::process::{Signal, getppid, kill_process, set_parent_process_death_signal};

use crate::keeper::Keeper;
use crate::relay::Relay;

/// PostgreSQL takes 0 and 1 for clean exits, and restarts after any other.
const CRASH: i32 = 2;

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
    match start_up(channel) {
        Ok((volume, mut relay)) => {
            start.reply(anyhow::Ok(Reply::Done));
            let Err(error) = relay.run(inbox);
            stop(&volume, &error)
        }
        Err(error) => start.reply(Err(error)),
    }
    Ok(())
}

fn start_up(channel: &'static Channel) -> Result<(EngineVolume, Relay)> {
    let [_, path, name] = &Vec::from_iter(env::args())[..] else { unreachable!() };
    ensure!(!path.is_empty(), "set onecopy.cluster to the cluster file's path");
    ensure!(!name.is_empty(), "set onecopy.volume to the name of a volume");
    let file = ClusterFile::load(path)?;
    channel.set_spin(file.poll);
    let in_volume = || format!("volume {name:?}");
    let volume = attachment::open(&file, name, channel.buffers().len()).with_context(in_volume)?;
    let keeper = Keeper::open(&volume, channel).with_context(in_volume)?;
    let placement = keeper.placement();
    let (to_keeper, requests) = crossbeam_channel::bounded(SLOTS);
    let keepers_volume = volume.clone();
    thread::Builder::new().name("keeper".into()).spawn(move || {
        let Err(error) = keeper.run(&requests);
        stop(&keepers_volume, &error)
    })?;
    Ok((volume.clone(), Relay::new(volume, channel, placement, to_keeper)?))
}

fn stop(volume: &EngineVolume, error: &anyhow::Error) -> ! {
    eprintln!("onecopy: {error:#}");
    if let (Lease::Ended, Some(postmaster)) = (volume.lease(), getppid()) {
        // An immediate shutdown, which writes nothing and is not followed by a restart.
        let _ = kill_process(postmaster, Signal::QUIT);
    }
    process::exit(CRASH)
}
