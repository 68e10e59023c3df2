//! The `onecopy` command line: one binary for every role and tool.
//!
//! Results go to standard output, as tables or as JSON, and everything else to standard error. A
//! failure exits non-zero with its cause and the next step.

mod authority;
mod bench;
mod block;
mod chaos;
mod coordinators;
mod copies;
mod credential;
mod demo;
mod file_lock;
mod global;
mod host;
mod init;
mod log;
mod loss;
mod lost_blocks;
mod manual;
mod nbd;
mod output;
mod plan;
mod recover;
mod restore;
mod servers;
mod snapshot;
mod status;
mod suspect;

mod top;
mod up;
mod upgrade;
mod volume;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use onecopy_cluster::{ClusterFile, Role};
use onecopy_wire::ServerId;
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::global::Global;

/// Extends a database's buffer cache into the RAM of its mirrored storage servers.
#[derive(Parser)]
#[command(version, after_help = "New here? Run `onecopy demo`.")]
struct Cli {
    #[command(flatten)]
    global: Global,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Compare the victim cache off and on, on a throwaway cluster
    Demo,
    /// Run a whole cluster on this machine, until SIGINT or SIGTERM
    Up(up::Options),
    /// Write the cluster file and the credentials for a list of hosts
    Init(init::Options),
    /// Run one storage server, until SIGINT or SIGTERM
    Server(Process),
    /// Run one coordinator, until SIGINT or SIGTERM
    Coordinator(Process),
    /// Make, resize, clone, back up, replicate and delete volumes
    #[command(subcommand)]
    Volume(volume::Command),
    /// Take, list and delete snapshots, and roll a volume back to one
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Issue, list and revoke credentials
    #[command(subcommand)]
    Credential(credential::Command),
    /// Copy one block to standard output
    Read(block::Target),
    /// Write one block of 8192 bytes from standard input
    Write(block::WriteFlags),
    /// Serve a volume over NBD until SIGINT or SIGTERM, or map it as a block device
    Nbd(nbd::Arguments),
    /// Show the cluster's health, and what to do about it
    Status(status::Options),
    /// Watch hits, waits, evictions, hot blocks and resyncs, live
    Top,
    /// Show a block's servers, its version and its cached copy
    Where(block::Target),
    /// Check that every cached copy is the only one and current, and that mirrors agree
    Audit,
    /// List the blocks that are damaged on every disk in service, by volume
    LostBlocks,
    /// Show, save or restore the older or disputed bytes that the disks keep of lost blocks
    Recover(recover::Options),
    /// Put load on the cluster, check every answer and time every wait
    Bench(onecopy_bench::Options),
    #[command(name = onecopy_bench::NODE_COMMAND, hide = true)]
    BenchNode,
    /// Work out from a trace or a workload how much storage RAM pays. Needs no cluster
    Plan(onecopy_plan::Options),
    /// Inject faults into a throwaway cluster under load, and check every promise
    Chaos(onecopy_chaos::Options),
    /// Give a new server its share of the shards, or take a drained one back
    AddServer(servers::AddOptions),
    /// Move every shard off some servers, so that they can be stopped for good
    Drain(servers::DrainOptions),
    /// Put the cluster file's addresses and domains into the map, and move copies apart
    UpdateServers(servers::UpdateOptions),
    /// Go from three coordinators to five, or put a new one in another's place
    AddCoordinator(coordinators::AddOptions),
    /// Go from five coordinators to three
    DrainCoordinator(coordinators::DrainOptions),
    /// Fail if stopping these servers now would take down a shard's last copy
    OkToStop(servers::Servers),
    /// End a rolling upgrade. `status` shows how far it has come
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Trust a suspect disk again, if its failed reads were not its own fault
    ///
    /// The server reads every block again before the disk counts as a copy. Eight more failed reads
    /// make it suspect again.
    ClearSuspect(suspect::Options),
    /// Stop waiting for a server that will never return
    ///
    /// A failed server is normally replaced by its mirrors unaided. This is for the rest: shards that
    /// wait for it after a restart of both their servers, or of which it had the only current copy.
    DeclareLost(loss::DeclareOptions),
    /// Go on though a server that had the only current copy is back on an old or empty disk
    ///
    /// A shard loses nothing if another disk has every acknowledged write. Otherwise each block gets
    /// its newest version on any disk, and unanswered writes may appear.
    AcceptLoss(loss::Options),
    /// Go on from a backup of the coordinators and from the servers' disks, with everything stopped
    ///
    /// It also brings back servers that have lost their map.seen. Then any coordinator's own
    /// directory serves as the backup.
    #[command(subcommand)]
    Restore(restore::Command),
    /// Print a script that lets a shell complete these commands
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Write a man page for each command into a directory
    #[command(hide = true)]
    ManPages { dir: PathBuf },
}

/// One process of the cluster file.
#[derive(clap::Args)]
struct Process {
    /// Its id in the cluster file
    #[arg(long, value_name = "K")]
    id: u32,
    /// Its data directory. One that is empty or old is brought up to date from the others
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

fn run(command: Command, global: &Global) -> Result<()> {
    match command {
        Command::Demo => demo::run(global),
        Command::Up(options) => up::run(options),
        Command::Init(options) => init::run(options, global),
        Command::Server(Process { id, data }) => {
            let file = prepare(Role::Server(ServerId(id)), &data, global)?;
            Ok(onecopy_server::run(&file, ServerId(id), &data)?)
        }
        Command::Coordinator(Process { id, data }) => {
            let file = prepare(Role::Coordinator(id), &data, global)?;
            Ok(onecopy_coordinator::run(&file, id, &data)?)
        }
        Command::Volume(command) => volume::run(command, global),
        Command::Snapshot(command) => snapshot::run(command, global),
        Command::Credential(command) => credential::run(command, global),
        Command::Read(target) => block::read(target, global),
        Command::Write(flags) => block::write(flags, global),
        Command::Nbd(arguments) => nbd::run(arguments, global),
        Command::Status(options) => status::run(options, global),
        Command::Top => top::run(global),
        Command::Where(target) => copies::locate(target, global),
        Command::Audit => copies::audit(global),
        Command::LostBlocks => lost_blocks::run(global),
        Command::Recover(options) => recover::run(&options, global),
        Command::Bench(options) => bench::run(&options, global),
        Command::BenchNode => onecopy_bench::serve_node(),
        Command::Plan(options) => plan::run(&options, global),
        Command::Chaos(options) => chaos::run(options, global),
        Command::AddServer(options) => servers::add(options, global),
        Command::Drain(options) => servers::drain(options, global),
        Command::UpdateServers(options) => servers::update(options, global),
        Command::AddCoordinator(options) => coordinators::add(options, global),
        Command::DrainCoordinator(options) => coordinators::drain(options, global),
        Command::OkToStop(servers) => servers::ok_to_stop(servers, global),
        Command::Upgrade(command) => upgrade::run(command, global),
        Command::ClearSuspect(options) => suspect::clear(options, global),
        Command::DeclareLost(options) => loss::declare_lost(options, global),
        Command::AcceptLoss(options) => loss::accept_loss(options, global),
        Command::Restore(command) => restore::run(command, global),
        Command::Completions { shell } => manual::completions(shell),
        Command::ManPages { dir } => manual::man_pages(&dir),
    }
}

/// What a server and a coordinator both do first.
fn prepare(role: Role, data: &Path, global: &Global) -> Result<ClusterFile> {
    let file = global.cluster_file()?;
    file.check_durable(data)?;
    onecopy_os::flush::slow_down(file.sync_latency);
    onecopy_access_log::start(role.to_string(), log::offer).context("cannot start a thread")?;
    onecopy_monitor::start(&file, role);
    Ok(file)
}

#[global_allocator]
static HEAP: onecopy_os::heap::Heap = onecopy_os::heap::Heap::new();

fn main() -> ExitCode {
    let Cli { global, command } = Cli::parse();
    forbid_core_dumps();
    let is_service = matches!(command, Command::Server(_) | Command::Coordinator(_));
    log::start(if is_service { "warn,onecopy=info,openraft=off" } else { "warn" });
    if is_service || matches!(command, Command::Nbd(_) | Command::BenchNode) {
        onecopy_os::code::use_huge_pages();
    }
    let detached =
        if is_service || matches!(command, Command::Nbd(_)) { log::detach() } else { Ok(()) };
    match detached.context("cannot start a thread").and_then(|()| run(command, &global)) {
        Ok(()) => {
            log::end(String::new());
            ExitCode::SUCCESS
        }
        Err(error) => {
            log::end(format!("error: {error:#}\n"));
            ExitCode::FAILURE
        }
    }
}

/// Blocks pass through socket buffers, the heap and the stack, so no memory may be dumped.
fn forbid_core_dumps() {
    let none = Rlimit { current: Some(0), maximum: Some(0) };
    setrlimit(Resource::Core, none).expect("a limit can always be lowered");
    // The kernel ignores that limit if it pipes dumps to a program. Without /proc it is all we have.
    let _ = std::fs::write("/proc/self/coredump_filter", "0");
}
