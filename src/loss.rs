//! `declare-lost` and `accept-loss`: going on without a server or a disk that will not come back.

use anyhow::{Result, bail, ensure};
use onecopy_cluster::{ClusterFile, Control, LossReport};
use onecopy_inspect::ServerState::{self, Behind, Down, Mismatch, Silent};
use onecopy_inspect::{PartnerDisks, name_some, partner_disks, refusal_by, who_hears};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{ServerId, ShardId};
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
    // Lets a script go on; no gain was measured. Off, as the step cannot be undone. Give it after a
    // `--dry-run`. See journal/declaring-a-server-lost.md.
    #[arg(long, short)]
    yes: bool,
    /// Give up writes though a partner's disk is missing, and may hold more of them
    // Ends the wait for a partner; no gain was measured. Off, as that disk may have the newest
    // blocks. Use it only if it is gone for good. See journal/merging-disks.md.
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
pub struct DeclareOptions {
    #[command(flatten)]
    options: Options,
    /// Let shards that only it held go on from their outdated mirrors, losing acknowledged writes
    // Brings stopped shards back; no gain was measured. Off, as writes are lost. Use it only if the
    // server's disk is gone for good. See journal/declaring-a-server-lost.md.
    #[arg(long)]
    accept_data_loss: bool,
}

pub fn declare_lost(declare: DeclareOptions, global: &Global) -> Result<()> {
    let DeclareOptions { options, accept_data_loss } = declare;
    let (file, server) = (global.current_cluster_file()?, ServerId(options.server));
    let control = Control::new(&file);
    let (mut report, map) = (control.at_risk(server)?, control.map()?);
    let disks = partner_disks(&file, &map, server);
    let fate = match accept_data_loss {
        true if !disks.silent.is_empty() || !disks.incomplete.is_empty() => {
            "go on from a mirror that may have only a part of them, LOSING any or all of their blocks"
        }
        true => {
            "go on from an outdated mirror, LOSING the writes acknowledged since its disk was in sync"
        }
        false => "stay unavailable until this disk returns, unless you add --accept-data-loss",
    };
    let mut stakes = declared_stakes(&report, &disks, server, fate);
    stakes.extend(name_some("server", &disks.unseen).map(|partners| {
        format!(
            "\nAT RISK if server {server} is only cut off, together with {partners} and some nodes\n  \
             a pair serves without the coordinators, and what it writes there is LOST if its shards \
             go on here from other disks; power those hosts off first"
        )
    }));
    if options.dry_run {
        return print(global, &with_behind(report, &disks.behind), &disks, false, &stakes);
    }
    let check = |disks: &PartnerDisks| {
        check_stopped(&file, &map, server)?;
        match name_some("server", disks.silent.union(&disks.incomplete)) {
            Some(names) if accept_data_loss && !options.force => bail!(
                "{names} shows no copy of some shards that are at risk, or only a part, so all their \
                 blocks could be lost; start it on the disk that it had when last in sync, or add \
                 --force if that is lost too"
            ),
            _ => Ok(()),
        }
    };
    if !options.yes {
        check(&disks)?;
    }
    options.agree(&stakes, &format!("Nobody hears from server {server}. Is it stopped?"))?;
    // It may have come back while the question or the order waited, or a partner's disk have gone.
    let mut fresh = options.yes.then_some(&disks);
    report = control.declare_lost_if(server, accept_data_loss, || match fresh.take() {
        Some(disks) => check(disks),
        None => check(&partner_disks(&file, &control.map()?, server)),
    })?;
    let next = match report.at_risk.len() {
        stuck if stuck > 0 && !accept_data_loss => format!("{stuck} shards {fate}"),
        _ if !disks.behind.is_empty() => {
            format!("keep the disk of server {server}, and see `disk-behind` in `onecopy status`")
        }
        _ => format!(
            "to have two copies again, start server {server}, on an empty directory if need be; \
             keep any disk that it had until `onecopy status` shows every shard served"
        ),
    };
    let text = format!("server {server} is declared lost; {next}");
    print(global, &with_behind(report, &disks.behind), &disks, true, &text)
}

fn declared_stakes(
    report: &LossReport,
    disks: &PartnerDisks,
    server: ServerId,
    fate: &str,
) -> String {
    let PartnerDisks { behind, unproven, .. } = disks;
    let is_whole = |shard: &&ShardId| !behind.contains(shard) && !unproven.contains(shard);
    let whole = report.survived.iter().filter(is_whole).count();
    let mut lines = vec![format!("{whole} shards go on from their mirror, whole")];
    lines.extend(name_some("shard", unproven).map(|shards| {
        format!(
            "NOT PROVEN whole, as their mirror has restarted or does not answer: {shards}\n  \
             if its disk has gone back, as to a backup, what the pair wrote while no coordinator \
             answered is LOST unnoticed; in that case start server {server} instead"
        )
    }));
    lines.extend(name_some("shard", behind).map(|shards| {
        format!(
            "AT RISK, as their mirror came back on an old, empty or damaged disk: {shards}\n  \
             they stay unavailable until its right disk returns, or you run `onecopy accept-loss`"
        )
    }));
    if behind.is_empty() && unproven.is_empty() || !report.at_risk.is_empty() {
        lines.push(at_risk(report, fate));
    }
    lines.join("\n")
}

fn with_behind(mut report: LossReport, behind: &[ShardId]) -> LossReport {
    report.at_risk.extend(report.survived.extract_if(.., |shard| behind.contains(shard)));
    report
}

fn check_stopped(file: &ClusterFile, map: &ClusterMap, server: ServerId) -> Result<()> {
    ensure!(
        is_out_of_reach(file, map, server)?,
        "server {server} is running; only a stopped server can be declared lost"
    );
    if let Some(names) = who_hears(file, server)? {
        bail!(
            "server {server} is running, out of this host's reach, as {names} can hear it; \
             mend the network, or stop the server before you declare it lost"
        );
    }
    Ok(())
}

/// The cluster file may be out of date, so the map's address is tried too.
fn is_out_of_reach(file: &ClusterFile, map: &ClusterMap, server: ServerId) -> Result<bool> {
    let is_absent = |file: &ClusterFile| match state(file, server)? {
        Mismatch if let Some(reason) = refusal_by(file, file.server(server)?) => bail!(
            "server {server} is running, and refuses this command ({}); stop it before you declare it lost",
            reason.escape_debug()
        ),
        state => Ok(matches!(state, Down | Silent | Mismatch)),
    };
    let mut as_mapped = file.clone();
    as_mapped.servers.retain(|entry| entry.id != server);
    as_mapped.learn_servers(&map.servers);
    let differs = file.relocated(map).any(|entry| entry.id == server);
    Ok(is_absent(file)? && (!differs || is_absent(&as_mapped)?))
}

pub fn accept_loss(options: Options, global: &Global) -> Result<()> {
    let (file, server) = (global.cluster_file_with_keepers()?, ServerId(options.server));
    let control = Control::new(&file);
    let report = control.at_risk(server)?;
    let mut disks = partner_disks(&file, &control.map()?, server);
    let fate =
        "go on with the newest copy of each block on any disk that answers, LOSING what all lack";
    let stopped = name_some("shard", &disks.behind).map_or_else(String::new, |shards| {
        format!(
            "\nAT RISK too, as their mirror's disk is no better: {shards}\n  \
             they stay stopped until it is declared lost, and this is repeated"
        )
    });
    let stakes = at_risk(&report, fate) + &stopped;
    ensure!(
        state(&file, server)? == Behind,
        "server {server} does not report a disk that is behind, so there is no loss to accept; \
         see `onecopy status`"
    );
    ensure!(
        !report.at_risk.is_empty(),
        "the partner of server {server} was in sync too, and its disk is no better; to go on from \
         server {server}, stop the partner, run `onecopy declare-lost` for it, start it again, \
         and repeat this"
    );
    if options.dry_run {
        return print(global, &with_behind(report, &disks.behind), &disks, false, &stakes);
    }
    check_merges_all(&disks, options.force)?;
    options.agree(&stakes, &format!("Is there no newer disk for server {server}?"))?;
    if !options.yes {
        // A holder may have come back while the question waited, and must not be given up.
        disks = partner_disks(&file, &control.map()?, server);
        check_merges_all(&disks, options.force)?;
    }
    if !disks.partly_silent.is_empty() {
        let silent = disks.silent.union(&disks.silent_others).copied().collect();
        control.give_up_holders(server, disks.partly_silent.clone(), silent)?;
    }
    let theirs = control.prefer_partners(server, &disks.better)?.at_risk;
    let mut report = control.accept_disk_loss(server, &disks.alone)?;
    let text = format!(
        "{} shards go on from the disk of server {server}, and {} from its partners'{stopped}",
        report.at_risk.len(),
        theirs.len()
    );
    report.at_risk.extend(theirs);
    print(global, &with_behind(report, &disks.behind), &disks, true, &text)
}

fn check_merges_all(disks: &PartnerDisks, is_forced: bool) -> Result<()> {
    if is_forced {
        return Ok(());
    }
    if let Some(names) = name_some("server", disks.silent.union(&disks.silent_others)) {
        bail!(
            "{names} may have a better copy, which this would erase, and does not answer; \
             start it first, or add --force if its disk is lost too"
        );
    }
    Ok(())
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

fn print(
    global: &Global,
    report: &LossReport,
    disks: &PartnerDisks,
    applied: bool,
    text: &str,
) -> Result<()> {
    let LossReport { survived, at_risk } = report;
    let json = json!({
        "applied": applied, "survived": survived, "at_risk": at_risk, "unproven": disks.unproven
    });
    global.print(&json, text)
}
