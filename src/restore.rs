//! `restore`: going on from a backup of the coordinators, whatever the servers have done since.

mod owner;

use std::fs;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use onecopy_cluster::{ClusterFile, replace_file};
use onecopy_coordinator::restore::{Findings, Plan, Survey};
use onecopy_inspect::name_some;
use onecopy_wire::{ServerId, crc32c};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::global::Global;

#[derive(clap::Subcommand)]
pub enum Command {
    /// First, for each stopped server: write down what its disk holds
    Survey {
        /// The server's id
        #[arg(long, value_name = "K")]
        server: u32,
        /// Its data directory
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// The new file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Second, once: make a map from the backup and the surveys
    Plan(PlanOptions),
    /// Third, for each stopped coordinator and server: move its directory to that map
    Apply {
        #[command(flatten)]
        process: Process,
        /// Its data directory. A coordinator's may be empty
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// What `restore plan` wrote
        plan: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct PlanOptions {
    /// The id of the coordinator that the backup is of
    #[arg(long, value_name = "K")]
    coordinator: u32,
    /// The latest backup of any coordinator's data directory
    #[arg(long, value_name = "DIR")]
    backup: PathBuf,
    /// The new file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Accept that the writes which no surveyed disk has are lost. No plan is written without it
    // Required, as only the coordinators could tell a disk from an older copy of it. Without it, the
    // command only names the risks. See journal/bugs/140-restore-takes-an-outdated-disk.md.
    #[arg(long)]
    accept_data_loss: bool,
    /// Take disks that last ran under different starts of the coordinators. One from a copy of the
    /// cluster would overwrite the original's blocks
    // Admits a disk whose origin cannot be shown; no gain was measured. Off, as a copy's would
    // win. Use it if the cluster was never cloned. See journal/bugs/143-restore-across-epochs.md.
    #[arg(long)]
    no_disk_is_a_copy: bool,
    /// What `restore survey` wrote, for every server
    #[arg(required = true, value_name = "SURVEY")]
    surveys: Vec<PathBuf>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Process {
    /// The server's id
    #[arg(long, value_name = "K")]
    server: Option<u32>,
    /// The coordinator's id
    #[arg(long, value_name = "K")]
    coordinator: Option<u32>,
}

pub fn run(command: Command, global: &Global) -> Result<()> {
    let (Command::Survey { data, .. } | Command::Apply { data, .. }) = &command else {
        return step(command, global);
    };
    let data = path::absolute(data)?;
    let existing = data.ancestors().find(|dir| dir.exists()).unwrap_or(&data);
    // A step that fails may have made files too.
    let done = step(command, global);
    let given = owner::give_back(&data, existing);
    done.and(given.with_context(|| format!("cannot give the files in {data:?} to its owner")))
}

fn step(command: Command, global: &Global) -> Result<()> {
    let file = global.cluster_file()?;
    match command {
        Command::Survey { server, data, out } => {
            let survey = onecopy_server::restore::survey(&file, ServerId(server), &data)?;
            save(&file, &out, &survey)?;
            let shards = survey.shards.len();
            let text = format!(
                "server {server} holds {shards} shards\n\
                 next: keep it stopped, and give every server's survey to `onecopy restore plan`"
            );
            global.print(&json!({ "shards": shards }), text)
        }
        Command::Plan(options) => plan(&file, options, global),
        Command::Apply { process, data, plan } => {
            let plan: Plan = load(&file, &plan, "plan")?;
            onecopy_cluster::check_version(&data, plan.version())?;
            if let Some(id) = process.server.map(ServerId) {
                let disks = (&plan.surveys[..], &plan.findings.undone[..]);
                onecopy_server::restore::apply(&file, id, &data, disks, plan.mark)?;
            }
            if let Some(id) = process.coordinator {
                onecopy_coordinator::restore::apply(&file, id, &data, &plan)?;
            }
            let history = plan.mark.history.to_string();
            let text = format!("{} is now in history {history}", data.display());
            global.print(&json!({ "history": history }), text)
        }
    }
}

fn plan(file: &ClusterFile, options: PlanOptions, global: &Global) -> Result<()> {
    let PlanOptions { coordinator, backup, out, accept_data_loss, no_disk_is_a_copy, surveys } =
        options;
    let surveys = surveys.iter().map(|path| load(file, path, "survey"));
    let surveys = surveys.collect::<Result<Vec<Survey>>>()?;
    let plan =
        onecopy_coordinator::restore::plan(file, coordinator, &backup, surveys, no_disk_is_a_copy)?;
    let mut lines = Vec::from_iter(risks(&plan.findings).map(|risk| format!("AT RISK: {risk}")));
    lines.extend(cautions(&plan));
    ensure!(
        accept_data_loss,
        "no plan was written, as a restore always needs --accept-data-loss\n{}\n\
         next: use the latest backup, survey every server on its own latest disk, and add that flag",
        lines.join("\n")
    );
    save(file, &out, &plan)?;
    lines.push(
        "next: run `onecopy restore apply` for every coordinator and surveyed server, start them, \
         and restart the databases; then back a coordinator up again, as earlier backups will be \
         of another history"
            .into(),
    );
    global.print(&plan.findings, lines.join("\n"))
}

/// What an operator should check, though it shows no loss.
fn cautions(plan: &Plan) -> Vec<String> {
    let mut lines = Vec::from_iter(name_some("server", &plan.findings.outdated).map(|it| {
        format!("the disk of {it} is behind: it lacks writes that it had when last known in sync")
    }));
    let Findings { recovered, grown, empty, importing, shrinking, doubtful_snapshots, .. } =
        &plan.findings;
    let volumes = [
        (
            "volumes that nothing names, or that a tool was still writing, and perhaps not whole",
            recovered,
        ),
        ("volumes that are now sized to their last block", grown),
        ("volumes with no blocks, which may have been deleted since the backup", empty),
        ("imports that no server saw finish, which must be run again", importing),
        ("shrinks to finish with `onecopy volume resize`", shrinking),
        ("snapshots that may have blocks of other moments", &doubtful_snapshots.0),
        (
            "blocks of clones that no list has, which stay closed until a restore from a later backup",
            &plan.findings.unlisted_clones.0,
        ),
    ];
    let volumes = volumes.into_iter().filter(|(_, names)| !names.is_empty());
    lines.extend(volumes.map(|(what, names)| format!("{what}: {}", names.join(", "))));
    let unnoted = plan.surveys.iter().filter(|it| it.noted.is_empty()).map(|it| it.server);
    lines.extend(name_some("server", unnoted).map(|it| {
        format!(
            "no host's note was found for {it}; survey a disk on its own host and path, with the \
             server's ONECOPY_STATE"
        )
    }));
    lines.push(
        "the cluster gets the newest state that the surveyed disks hold; nothing can show that one \
         is not itself an older copy, such as a disk image, so in any shard later writes may be lost, \
         and unanswered writes may appear; afterwards, see `onecopy lost-blocks`"
            .into(),
    );
    lines
}

fn risks(findings: &Findings) -> impl Iterator<Item = String> {
    let Findings { behind, missing, doubtful, uninformed, superseded, .. } = findings;
    let risks = [
        name_some("server", missing).map(|it| format!("no survey shows a shard on {it}")),
        name_some("shard", doubtful).map(|it| format!("a missing disk may be ahead in {it}")),
        name_some("shard", behind).map(|it| format!("no disk has every write of {it}")),
        name_some("server", uninformed).map(|it| {
            format!(
                "{it} saw a later map than the backup's and kept no map.known, so revoked \
                 credentials may work again, volumes may have outdated names and sizes, and an \
                 outdated disk may pass for a current one"
            )
        }),
        name_some("server", superseded).map(|it| {
            format!(
                "{it} missed a start of the coordinators, and later disks replace or drop its \
                 blocks, which loses them if one is from a copy of the cluster (if none is, add \
                 --no-disk-is-a-copy), or ran under coordinators that were put back from a backup \
                 (leave that disk's survey out)"
            )
        }),
    ];
    risks.into_iter().flatten()
}

/// These files travel between hosts, so the first line ties the rest to its cluster and its bytes.
fn seal(file: &ClusterFile, body: &str) -> String {
    format!("onecopy restore {} {:08x}", file.id, crc32c(body.as_bytes()))
}

fn save(file: &ClusterFile, path: &Path, content: &impl Serialize) -> Result<()> {
    ensure!(!path.exists(), "{path:?} exists already; name a new file");
    let body = serde_json::to_string(content)? + "\n";
    replace_file(path, format!("{}\n{body}", seal(file, &body)).as_bytes())
        .with_context(|| format!("cannot write {path:?}"))
}

fn load<T: DeserializeOwned>(file: &ClusterFile, path: &Path, kind: &str) -> Result<T> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let sealed = text.split_once('\n').filter(|(first, body)| *first == seal(file, body));
    sealed.and_then(|(_, body)| serde_json::from_str(body).ok()).with_context(|| {
        format!("{path:?} is not a whole {kind} of this cluster; see `onecopy restore --help`")
    })
}
