//! The process that holds a volume for one PostgreSQL instance. The extension starts it, with the
//! channel as its standard input and output and the data directory as its working directory.
//!
//! The relay's threads carry pages, one keeps the volume's space, one its stamp, and two more the
//! tablespaces' directories. They keep these true:
//! - A start that is refused has neither attached the volume nor written to it.
//! - A notice names the grant that its buffer had when it was evicted, however late it is sent.
//! - Every block past the end of a fork reads as zeros before the fork grows over it.
//! - No copy of the data directory fits the volume if its WAL lacks a page there, or a commit to one.
//! - No page is freed for a file's size unless its directory is the tablespace's own, and current.
//! - A write that fails ends the agent, and PostgreSQL recovers from its WAL.
//! - Once another instance has the volume, this one is shut down.

mod attachment;
mod directories;
mod gate;
mod place;
mod record;
mod relay;
mod space;
mod stamp;
mod tablespaces;
mod temporary;

use std::convert::Infallible;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io, process, thread};

use anyhow::{Context, Result, bail, ensure};
use crossbeam_channel::{Receiver, Sender};
use onecopy_client::{ClusterFile, EngineVolume, Error, Lease};
use onecopy_cluster::ControlError;
use onecopy_inspect::ListError;
use onecopy_net::socket::raise_open_files_limit;
use onecopy_postgres_channel::{Channel, REFUSED, Reply, Request, SLOTS, Slot};
use rustix::process::{Signal, getppid, kill_process, set_parent_process_death_signal};

use crate::attachment::Occupied;
use crate::gate::Gate;
use crate::relay::Relay;
use crate::space::{Space, keeper};
use crate::stamp::Stamper;

/// PostgreSQL takes 0 and 1 for clean exits, and restarts after any other.
const CRASH: i32 = 2;

const USAGE: &str = "usage: onecopy-postgres-agent adopt DATA_DIRECTORY

Lets a data directory that was moved, or restored with an image of its volume, start again.";

fn main() -> Result<()> {
    match &Vec::from_iter(env::args())[1..] {
        [command, directory] if command == "adopt" => {
            record::adopt(directory.as_ref())?;
            println!("{directory} may now take its volume. Start PostgreSQL there.");
            Ok(())
        }
        [command, path, name] if command == "serve" => serve(path, name),
        [flag] if flag == "--help" || flag == "-h" => {
            println!("{USAGE}");
            Ok(())
        }
        _ => bail!(USAGE),
    }
}

fn serve(path: &str, name: &str) -> Result<()> {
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
    match start_up(channel, path, name) {
        Ok((volume, relay)) => {
            start.reply(anyhow::Ok(Reply::Done));
            let Err(error) = relay.run(0);
            stop(&volume, &error)
        }
        Err(error) => {
            start.reply(Err(&error));
            process::exit(if may_pass(&error) { CRASH } else { REFUSED })
        }
    }
}

/// Whether a start failed for a fault of storage, as opposed to being refused.
fn may_pass(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| match cause.downcast_ref() {
        Some(Error::UnknownVolume(_) | Error::Superseded) => false,
        Some(_) => true,
        None if cause.is::<Occupied>() => true,
        None => cause.is::<ListError>() || cause.is::<ControlError>() || cause.is::<io::Error>(),
    })
}

fn start_up(
    channel: &'static Channel,
    path: &str,
    name: &str,
) -> Result<(EngineVolume, &'static Relay)> {
    ensure!(!path.is_empty(), "set onecopy.cluster to the cluster file's path");
    ensure!(!name.is_empty(), "set onecopy.volume to the name of a volume");
    // It keeps each tablespace's directory open.
    raise_open_files_limit()?;
    let file = ClusterFile::load(path)?;
    channel.set_spin(file.poll, relay::cores() * 3 / 4);
    let in_volume = || format!("volume {name:?}");
    let lock = record::lock()?;
    let (volume, record) =
        attachment::open(&file, name, channel.buffers().len()).with_context(in_volume)?;
    let stamper = Stamper::start(&volume, channel, record, lock).with_context(in_volume)?;
    let space = Space::open(&volume).with_context(in_volume)?;
    let (kept, stamped) = (space.clone(), stamper.stamped.clone());
    let (checker, checkpointer) = (Arc::clone(&stamper), Arc::clone(&stamper));
    let checker = spawn("checker", &volume, move |asked| checker.directories.serve(asked))?;
    let checkpointer = spawn("checkpointer", &volume, move |asked| checkpointer.serve(asked))?;
    let stamper = spawn("stamper", &volume, move |orders| stamper.run(orders))?;
    let keeper = spawn("keeper", &volume, move |letters| keeper::run(&kept, channel, letters))?;
    let route = Box::new(move |slot: Slot<'static>| match slot.request {
        Request::CheckDirectory { tablespace } => {
            checker.send((tablespace, slot)).ok().context("the checker has ended")
        }
        _ => checkpointer.send(slot).ok().context("the checkpointer has ended"),
    });
    let gate = Gate { stamped, stamper };
    let relay = Relay::new(volume.clone(), channel, (space, keeper), gate, route)?;
    let relay = &*Box::leak(Box::new(relay));
    for lane in 1..relay.lanes() {
        spawn::<()>("lane", &volume, move |_| relay.run(lane))?;
    }
    Ok((volume, relay))
}

/// Starts a thread that serves requests, and whose failure ends the agent.
fn spawn<T: Send + 'static>(
    name: &str,
    volume: &EngineVolume,
    run: impl FnOnce(&Receiver<T>) -> Result<Infallible> + Send + 'static,
) -> io::Result<Sender<T>> {
    let (volume, (sender, requests)) = (volume.clone(), crossbeam_channel::bounded(SLOTS));
    thread::Builder::new().name(name.into()).spawn(move || {
        let Err(error) = run(&requests);
        stop(&volume, &error)
    })?;
    Ok(sender)
}

fn stop(volume: &EngineVolume, error: &anyhow::Error) -> ! {
    eprintln!("onecopy: {error:#}");
    if let (Lease::Ended, Some(postmaster)) = (volume.lease(), getppid()) {
        // An immediate shutdown, which writes nothing and is not followed by a restart.
        let _ = kill_process(postmaster, Signal::QUIT);
    }
    process::exit(CRASH)
}
