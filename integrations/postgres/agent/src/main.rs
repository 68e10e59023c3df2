//! The process that holds a volume for one PostgreSQL instance. The extension starts it, with the
//! channel as its standard input and output and the data directory as its working directory.
//!
//! Its threads carry [pages](relay), keep the volume's [space], and store the rest of the [instance].
//! - A write that fails ends the agent, and PostgreSQL recovers from its WAL.
//! - Once another instance has the volume, this one is shut down.

mod attachment;
mod instance;
mod relay;
mod space;

use std::convert::Infallible;
use std::fmt::Display;
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::process::parent_id;
use std::path::{self, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Once};
use std::time::Duration;
use std::{io, process, thread};

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use clap::{Args, Parser};
use crossbeam_channel::{Receiver, Sender};
use onecopy_client::{ClusterFile, EngineVolume, Error, Lease};
use onecopy_cluster::{ControlError, FileError};
use onecopy_inspect::ListError;
use onecopy_postgres_channel::{Channel, REFUSED, RELEASE, Reply, Request, SLOTS};
use rustix::process::{Signal, getppid, kill_process, set_parent_process_death_signal};
use signal_hook::consts::SIGQUIT;

use crate::attachment::Occupied;
use crate::instance::{Instance, Role, Start, Told, room};
use crate::relay::Relay;
use crate::space::keeper;

/// PostgreSQL takes 0 and 1 for clean exits, and restarts after any other.
const CRASH: i32 = 2;

/// The postmaster has asked it to end, so calls that fail are no news.
static IS_LEAVING: AtomicBool = AtomicBool::new(false);

/// Holds the onecopy volume of a PostgreSQL instance.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Make a data directory from a volume alone. `pg_ctl start` then recovers it
    Rebuild {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        copy: CopyArgs,
    },
    /// Move a stopped instance, or a base backup, onto an empty volume
    Move(Place),
    #[command(hide = true)]
    Serve {
        cluster: String,
        volume: String,
        postmaster: u32,
        /// That of the postmaster's extension. 0.5.0 and earlier name none.
        #[arg(long)]
        release: Option<String>,
    },
}

#[derive(Args)]
struct Place {
    /// The cluster file
    #[arg(long, env = "ONECOPY_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    /// The instance's volume
    #[arg(long, value_name = "NAME")]
    volume: String,
    /// The data directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
}

/// What a copy of an instance's volume becomes.
#[derive(Args)]
struct CopyArgs {
    /// Make the copy an instance with a new identity, as a clone is by default
    // Keeps the original's standbys and backup tools from taking the copy for it. Off for an
    // import, as a new identity cannot be undone. Give it for a staging copy. See
    // journal/postgresql-copies.md.
    #[arg(long, group = "role")]
    separate: bool,
    /// Make the copy a standby of the instance that this connection string leads to
    // Gives a standby with no base backup. Off, as it needs a primary that has kept the WAL. Give
    // it for a host that only reads. See journal/postgresql-copies.md.
    #[arg(long, group = "role", value_name = "CONNINFO")]
    standby_of: Option<String>,
    /// The standby's replication slot on that instance
    #[arg(long, requires = "standby_of", value_name = "NAME")]
    slot: Option<String>,
    /// Let the copy take the original's place, with its archive and its slots
    // Keeps the archive and the slots going. Off while the original may run, as both would archive
    // under the same names. Give it once that is gone. See journal/postgresql-copies.md.
    #[arg(long, group = "role")]
    as_original: bool,
    /// Whether the volume was rolled back, promoted or imported after its instance last ran. It
    /// counts only if 0.6.0 or earlier ran that last, and `rebuild` asks for it
    // `no` keeps logical slots and subscriptions. It is unset, as a wrong `no` makes a subscriber
    // skip commits. See journal/bugs/4103-a-rebuild-after-an-upgrade-costs-the-slots.md.
    #[arg(long, value_name = "yes|no", hide_possible_values = true, value_parser = BoolishValueParser::new())]
    gone_back: Option<bool>,
}

impl CopyArgs {
    fn told(self) -> Told {
        let role = match self.standby_of {
            Some(primary) => Some(Role::Standby { primary, slot: self.slot.unwrap_or_default() }),
            None if self.separate => Some(Role::Separate),
            None => self.as_original.then_some(Role::Original),
        };
        Told { role, has_gone_back: self.gone_back }
    }
}

fn main() -> Result<()> {
    let (place, copy) = match Command::parse() {
        // A postmaster keeps its extension through a crash, but starts whichever agent is installed.
        Command::Serve { release, .. } if release.as_deref() != Some(RELEASE) => {
            eprintln!(
                "onecopy: the agent is of {RELEASE}, and the running PostgreSQL of another release; \
                 if its files were replaced, start it again"
            );
            process::exit(REFUSED)
        }
        Command::Serve { cluster, volume, postmaster, .. } => {
            return serve(&cluster, &volume, postmaster);
        }
        Command::Rebuild { place, copy } => (place, Some(copy)),
        Command::Move(place) => (place, None),
    };
    ensure!(!rustix::process::geteuid().is_root(), "run this as PostgreSQL's user, not as root");
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
    let (cluster, directory) = (path::absolute(place.cluster)?, path::absolute(&place.directory)?);
    let outcome = match copy {
        Some(copy) => instance::rebuild(&cluster, &place.volume, &directory, copy.told()),
        None => instance::move_onto(&cluster, &place.volume, &directory),
    };
    outcome.with_context(|| format!("volume {:?}", place.volume))?;
    println!("Start it with `pg_ctl -D {} start`.", place.directory.display());
    Ok(())
}

fn serve(path: &str, name: &str, postmaster: u32) -> Result<()> {
    tracing_subscriber::fmt()
        .with_env_filter("warn")
        .with_ansi(false)
        .log_internal_errors(false)
        .with_writer(io::stderr)
        .init();
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // Its default action would dump core.
    let is_starting = Arc::new(AtomicBool::new(true));
    signal_hook::flag::register_conditional_shutdown(SIGQUIT, CRASH, Arc::clone(&is_starting))?;
    onecopy_os::thread::unblock_signal(SIGQUIT);
    // An orphan would hold the volume for ever.
    ensure!(parent_id() == postmaster, "the postmaster has ended");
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
    let Request::Start { is_restart, retention } = start.request else {
        unreachable!("it is first")
    };
    match start_up(channel, path, name, Start { is_restart, retention }) {
        Ok((volume, relay)) => {
            is_starting.store(false, SeqCst);
            start.reply(anyhow::Ok(Reply::Done));
            let Err(error) = relay.run();
            stop(&volume, channel, error)
        }
        Err(error) => {
            let error = room::note_if_full(error);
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
        None if matches!(cause.downcast_ref(), Some(FileError::Read { .. })) => true,
        None => cause.is::<ListError>() || cause.is::<ControlError>() || cause.is::<io::Error>(),
    })
}

fn start_up(
    channel: &'static Channel,
    path: &str,
    name: &str,
    start: Start,
) -> Result<(EngineVolume, &'static Relay)> {
    ensure!(!path.is_empty(), "set onecopy.cluster to the cluster file's path");
    ensure!(!name.is_empty(), "set onecopy.volume to the name of a volume");
    let file = ClusterFile::load(path)?;
    channel.set_spin(file.poll, relay::cores() * 3 / 4);
    let Instance { volume, space, saver, register, shipper } =
        Instance::start(&file, name, channel, start).with_context(|| format!("volume {name:?}"))?;
    leave_on_signal(volume.clone())?;
    let kept = space.clone();
    let keeper =
        spawn("keeper", &volume, channel, move |letters| keeper::run(&kept, channel, letters))?;
    let woken = keeper.clone();
    let saver = spawn("saver", &volume, channel, move |letters| saver.serve(letters, &woken))?;
    let register =
        spawn("register", &volume, channel, move |letters| register.serve(letters, &saver))?;
    let relay = Relay::new(volume.clone(), channel, (space, keeper), register)?;
    let relay = &*Box::leak(Box::new(relay));
    spawn::<()>("wal", &volume, channel, move |_| {
        shipper
            .run(channel.wal(), &relay.groups, relay.queue.clone())
            .context("cannot store the WAL")
    })?;
    for _ in 1..relay::lanes() {
        spawn::<()>("lane", &volume, channel, move |_| relay.run())?;
    }
    Ok((volume, relay))
}

/// Starts a thread that serves requests, and whose failure ends the agent.
fn spawn<T: Send + 'static>(
    name: &str,
    volume: &EngineVolume,
    channel: &'static Channel,
    run: impl FnOnce(&Receiver<T>) -> Result<Infallible> + Send + 'static,
) -> io::Result<Sender<T>> {
    let (volume, (sender, requests)) = (volume.clone(), crossbeam_channel::bounded(SLOTS));
    thread::Builder::new().name(name.into()).spawn(move || {
        let Err(error) = run(&requests);
        stop(&volume, channel, error)
    })?;
    Ok(sender)
}

/// Without a goodbye, the next start would wait until the servers have missed this agent.
/// The signal ends PostgreSQL too, so it means the same if someone sends it to every process.
fn leave_on_signal(volume: EngineVolume) -> io::Result<()> {
    let mut signals = signal_hook::iterator::Signals::new([SIGQUIT])?;
    let leave = move || {
        signals.forever().next();
        IS_LEAVING.store(true, SeqCst);
        volume.close();
        process::exit(CRASH)
    };
    thread::Builder::new().name("leave".into()).spawn(leave).map(drop)
}

/// A log that is full or closed must not end the agent.
fn log(message: impl Display) {
    let _ = writeln!(io::stderr(), "onecopy: {message}");
}

fn stop(volume: &EngineVolume, channel: &Channel, error: anyhow::Error) -> ! {
    static FIRST: Once = Once::new();
    while IS_LEAVING.load(SeqCst) {
        thread::park();
    }
    let error = room::note_if_full(error);
    FIRST.call_once(|| channel.last_words().set(&format!("{error:#}")));
    log(format_args!("{error:#}"));
    if let (Lease::Ended, Some(postmaster)) = (volume.lease(), getppid()) {
        // A write that was on its way says only that its outcome is unknown. A new call names the cause.
        if let Err(cause) = volume.read_uncached(0, &mut [0; onecopy_client::BLOCK_SIZE]) {
            log(format_args!("stopping PostgreSQL: {cause}"));
        }
        // An immediate shutdown, which writes nothing and is not followed by a restart.
        let _ = kill_process(postmaster, Signal::QUIT);
    }
    process::exit(CRASH)
}
