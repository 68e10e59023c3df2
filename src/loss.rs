//! `declare-lost` and `accept-loss`: going on without a server or a disk that will not come back.

use anyhow::{Result, ensure};
use onecopy_cluster::{ClusterFile, Control, LossReport};
use onecopy_inspect::ServerState::{self, Behind, Down, Mismatch, Silent};
use onecopy_inspect::name_some;
use onecopy_wire::ServerId;
use serde_json::json;

use crate::global::Global;
use crate::output::{confirm, remark};

#[derive(clap::Args)]
pub struct Options {
    /// The server's id
    server: u32,
    /// Only say what is at risk
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// Go ahead without asking
    #[arg(long, short)]
    yes: bool,
}

#[derive(clap::Args)]
pub struct DeclareOptions {
    #[command(flatten)]
    options: Options,
    /// Let shards that only it held go on from their outdated mirrors, losing acknowledged writes
    #[arg(long)]
    accept_data_loss: bool,
}

pub fn declare_lost(declare: DeclareOptions, global: &Global) -> Result<()> {
    let DeclareOptions { options, accept_data_loss } = declare;
    let (file, server) = (global.current_cluster_file()?, ServerId(options.server));
    let control = Control::new(&file);
    let report = control.at_risk(server)?;
    let fate = match accept_data_loss {
        true => "go on from an outdated mirror, LOSING the writes acknowledged since it left",
        false => "stay unavailable until this disk returns, unless you add --accept-data-loss",
    };
    let survivors = format!("{} shards go on from their mirror, whole", report.survived.len());
    let stakes = format!("{survivors}\n{}", at_risk(&report, fate));
    if options.dry_run {
        return print(global, &report, false, &stakes);
    }
    ensure!(
        matches!(state(&file, server)?, Down | Silent | Mismatch),
        "server {server} is running; only a stopped server can be declared lost"
    );
    options.agree(&stakes, &format!("Is server {server} stopped, not just cut off or frozen?"))?;
    let report = control.declare_lost(server, accept_data_loss)?;
    let next = match report.at_risk.len() {
        stuck if stuck > 0 && !accept_data_loss => format!("{stuck} shards {fate}"),
        _ => format!(
            "to have two copies again, start server {server}, on an empty directory if need be; \
             keep any disk that it had until `onecopy status` shows every shard served"
        ),
    };
    print(global, &report, true, &format!("server {server} is declared lost; {next}"))
}

pub fn accept_loss(options: Options, global: &Global) -> Result<()> {
    let (file, server) = (global.current_cluster_file()?, ServerId(options.server));
    let control = Control::new(&file);
    let report = control.at_risk(server)?;
    let stakes =
        at_risk(&report, "go on from what its disk holds, LOSING the writes that it lacks");
    if options.dry_run {
        return print(global, &report, false, &stakes);
    }
    ensure!(
        state(&file, server)? == Behind,
        "server {server} does not report a disk that is behind, so there is no loss to accept; \
         see `onecopy status`"
    );
    ensure!(
        !report.at_risk.is_empty(),
        "the partner of server {server} was in sync too, and its disk is no better; to go on from \
         server {server}, stop the partner, run `onecopy declare-lost` for it, and repeat this"
    );
    options.agree(&stakes, &format!("Is there no newer disk for server {server}?"))?;
    let report = control.accept_disk_loss(server)?;
    let shards = report.at_risk.len();
    print(global, &report, true, &format!("{shards} shards go on from the disk of server {server}"))
}

impl Options {
    fn agree(&self, stakes: &str, question: &str) -> Result<()> {
        remark(stakes);
        if self.yes { Ok(()) } else { confirm(question) }
    }
}

fn state(file: &ClusterFile, server: ServerId) -> Result<ServerState> {
    file.server(server)?;
    let mut servers = onecopy_inspect::status(file).servers.into_iter();
    Ok(servers.find(|report| report.id == server).expect("it is in the file").state)
}

fn at_risk(report: &LossReport, fate: &str) -> String {
    match name_some("shard", &report.at_risk) {
        Some(shards) => format!("AT RISK, with no other current copy: {shards}\n  they {fate}"),
        None => "no acknowledged write is at risk".into(),
    }
}

fn print(global: &Global, report: &LossReport, applied: bool, text: &str) -> Result<()> {
    let LossReport { survived, at_risk } = report;
    global.print(&json!({ "applied": applied, "survived": survived, "at_risk": at_risk }), text)
}
