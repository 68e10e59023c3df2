//! `nbd`: a volume as a block device for unmodified software.

use std::env;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{self, Stdio};

use anyhow::{Context, Result, bail};
use onecopy_nbd::{Options, kernel};
use sd_notify::NotifyState;
use serde_json::json;

use crate::global::Global;
use crate::output::write_out;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(disable_help_subcommand = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    socket: Option<Options>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Attach a volume as a block device of this host's kernel, and print its path
    Map {
        #[command(flatten)]
        options: kernel::Options,
        /// Stay until the volume is unmapped, and log to standard error
        // For a service manager; no gain was measured. Off, so that a script gets the path and goes
        // on. The systemd unit gives it. See journal/kernel-block-device.md.
        #[arg(long)]
        foreground: bool,
    },
    /// End a volume's block device, and detach the volume. Needs no cluster file
    Unmap {
        /// The volume
        volume: String,
        /// Do it even if the device is in use. What it has not written is lost
        // Frees a host whose requests wait for ever; no gain was measured. Off, as it fails a running
        // database. Give it once another host has the volume. See journal/kernel-block-device.md.
        #[arg(long)]
        force: bool,
    },
}

pub fn run(arguments: Arguments, global: &Global) -> Result<()> {
    match (arguments.command, arguments.socket) {
        (Some(Command::Map { options, foreground: true }), _) => map(&options, global),
        (Some(Command::Map { options, .. }), _) => map_in_background(&options, global),
        (Some(Command::Unmap { volume, force }), _) => {
            let device = kernel::unmap(&volume, force)?;
            global.print(&json!({ "device": device }), format!("Unmapped {}.", device.display()))
        }
        (None, options) => serve(&options.context("name a volume, and give --socket")?, global),
    }
}

fn serve(options: &Options, global: &Global) -> Result<()> {
    let ready = format!("ready: serving {} on {}\n", options.volume, options.socket.display());
    // The gateway is of use even if nobody reads this.
    let announce = || drop(write_out(ready.as_bytes()));
    Ok(onecopy_nbd::run(&global.cluster_file()?, options, announce)?)
}

fn map(options: &kernel::Options, global: &Global) -> Result<()> {
    let announce = |device: &Path| {
        _ = print_device(device, global);
        _ = sd_notify::notify(false, &[NotifyState::Ready]);
    };
    Ok(kernel::map(&global.cluster_file()?, options, announce)?)
}

/// Starts the gateway, and ends once that has its device or has failed.
fn map_in_background(
    kernel::Options { volume, cache }: &kernel::Options,
    global: &Global,
) -> Result<()> {
    let path = kernel::Site::of(volume)?.file("log");
    let log = File::options().append(true).create(true).open(&path);
    let log = log.with_context(|| format!("cannot write {}; run as root", path.display()))?;
    let earlier = log.metadata()?.len();
    let mut command = process::Command::new(env::current_exe()?);
    command.args(["nbd", "map", volume, "--foreground", "--cache", &format!("{cache}B")]);
    command.arg("--cluster").arg(global.cluster_path()?).process_group(0);
    let mut gateway = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log).spawn()?;
    let output = BufReader::new(gateway.stdout.take().expect("it is piped"));
    if let Some(device) = output.lines().next().transpose()? {
        return print_device(device.as_ref(), global);
    }
    let (status, mut log) = (gateway.wait()?, File::open(&path)?);
    log.seek(SeekFrom::Start(earlier))?;
    match io::read_to_string(log.take(1 << 16))?.lines().find_map(|it| it.strip_prefix("error: ")) {
        Some(cause) => bail!("{cause}"),
        None => bail!("the gateway has ended with {status}; see {}", path.display()),
    }
}

fn print_device(device: &Path, global: &Global) -> Result<()> {
    global.print(&json!({ "device": device }), device.display())
}
