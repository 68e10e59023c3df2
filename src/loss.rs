//! `declare-lost` and `accept-loss`: going on without a server or a disk that will not come back.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use onecopy_cluster::{ClusterFile, Control, LossReport, Succession};
use onecopy_inspect::ServerState::{self, Behind, Down, Mismatch, Silent};
use onecopy_inspect::{PartnerDisks, name_some, partner_disks, refusal_by, who_hears};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{ServerId, ShardId};
use serde_json::json;

use crate::global::Global;
use crate::output::{confirm, remark};

/// What becomes of a shard whose loss is accepted, by either command.
const MERGED: &str = "go on with the newest version of each block on any disk that answers, LOSING \
    the acknowledged writes that all of those lack; unanswered writes may appear, or leave their \
    blocks for you to decide, so run `onecopy lost-blocks` afterwards";
const STUCK: &str = "stay unavailable until this disk returns, unless you add --accept-data-loss";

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
    /// Give up writes though another disk of those shards is missing, and may hold more of them
    // Ends the wait for a partner; no gain was measured. Off, as that disk may have the newest
    // blocks. Use it only if it is gone for good. See journal/merging-disks.md.
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
pub struct DeclareOptions {
    #[command(flatten)]
    options: Options,
    /// Let shards that only it held go on with what their other disks have, losing acknowledged writes
    // Brings stopped shards back; no gain was measured. Off, as writes are lost. Use it only if the
    // server's disk is gone for good. See journal/declaring-a-server-lost.md.
    #[arg(long)]
    accept_data_loss: bool,
}

/// What giving up a server's disk would mean, as the map and the other disks are now.
struct Stakes {
    map: ClusterMap,
    disks: PartnerDisks,
    report: LossReport,
    /// Those of the servers to be given up that have seen a later map.
    ahead: Vec<ServerId>,
}

impl Stakes {
    fn look(file: &ClusterFile, control: &Control, server: ServerId) -> Result<Self> {
        let map = control.witnessed_map()?;
        let report = LossReport::of(&map, server)?;
        let disks = partner_disks(file, &map, server);
        let ahead = control.servers_ahead()?;
        let mut stakes = Self { report: report.given(&disks.successions), map, disks, ahead };
        let silent = stakes.silent();
        stakes.ahead.retain(|id| *id == server || silent.contains(id));
        Ok(stakes)
    }

    fn set_back(&self) -> Option<String> {
        Some(format!(
            "AT RISK: every shard, as {} has seen a later map than the coordinators have, and may \
             hold writes that no other server has\n  put the coordinators' latest directories back, \
             or see `onecopy restore --help`; going on LOSES those writes, and serves older blocks\n  \
             if they are on their latest directories, it has run under a backup of them, and only \
             what it was sent then is lost; start it on an empty directory afterwards",
            name_some("server", &self.ahead)?
        ))
    }

    /// The servers that do not answer, and whose disks a merge would go without.
    fn silent(&self) -> BTreeSet<ServerId> {
        self.disks.successions.iter().flat_map(Succession::given_up).copied().collect()
    }

    /// Refuses a loss that is wider than the one that was `shown`, or than it need be.
    fn check_loss(
        &self,
        file: &ClusterFile,
        shown: &Self,
        server: ServerId,
        is_forced: bool,
    ) -> Result<()> {
        let others = Vec::from_iter(self.silent().into_iter().filter(|&id| id != server));
        if let Some(names) = name_some("server", &others) {
            ensure!(
                is_forced,
                "{names} may have a better copy, which this would erase, and does not answer; \
                 start it first, or add --force if its disk is lost too"
            );
        }
        ensure!(
            self.report.at_risk.iter().all(|shard| shown.report.at_risk.contains(shard))
                && self.ahead.iter().all(|id| shown.ahead.contains(id)),
            "more shards are at risk than a moment ago, so nothing was changed; repeat the command"
        );
        others.into_iter().try_for_each(|id| check_unheard(file, id))
    }

    fn at_risk(&self, fate: &str) -> String {
        let lone = name_some("shard", &self.report.at_risk)
            .map(|shards| format!("AT RISK, with no other current copy: {shards}\n  they {fate}"));
        let risks = lone.into_iter().chain(self.set_back()).reduce(|all, it| all + "\n" + &it);
        let mut text = risks.unwrap_or("no acknowledged write is at risk".into());
        let whole = self.disks.successions.iter().filter(|it| it.is_whole());
        let earlier = whole.filter(|it| !it.is_exact(&self.map)).map(|it| it.shard);
        text.extend(name_some("shard", earlier).map(|shards| {
            format!(
                "\nunanswered writes may appear in {shards}, whose whole disk is from \
                 before the last failover, so those go on only if a loss is accepted"
            )
        }));
        text
    }

    fn print(&self, global: &Global, applied: bool, text: &str) -> Result<()> {
        let LossReport { mut survived, mut at_risk } = self.report.clone();
        at_risk.extend(
            survived.extract_if(.., |shard| {
                self.disks.behind.contains(shard) || !self.ahead.is_empty()
            }),
        );
        let unproven = &self.disks.unproven;
        let json = json!({
            "applied": applied, "survived": survived, "at_risk": at_risk, "unproven": unproven
        });
        global.print(&json, text)
    }
}

pub fn declare_lost(declare: DeclareOptions, global: &Global) -> Result<()> {
    let DeclareOptions { options, accept_data_loss } = declare;
    let (file, server) = (global.cluster_file_with_keepers()?, ServerId(options.server));
    let control = Control::new(&file);
    let mut shown = Stakes::look(&file, &control, server)?;
    let text = declared_stakes(&shown, accept_data_loss);
    if options.dry_run {
        return shown.print(global, false, &text);
    }
    let choose = |now: &Stakes| {
        check_stopped(&file, &now.map, server)?;
        if accept_data_loss {
            check_has_copies(&now.disks, options.force)?;
            now.check_loss(&file, &shown, server, options.force)?;
        } else if let Some(names) = name_some("server", &now.ahead) {
            bail!("{names} has seen a later map, so giving it up needs --accept-data-loss");
        } else if let Some(shards) = name_some("shard", &now.disks.unwitnessed) {
            bail!(
                "only server {server} can show that its partner has every write of {shards}, as \
                 an earlier release led those last; start it, or add --accept-data-loss"
            );
        }
        let allowed =
            now.disks.successions.iter().filter(|it| accept_data_loss || it.is_exact(&now.map));
        anyhow::Ok(allowed.cloned().collect())
    };
    if !options.yes {
        choose(&shown)?;
    }
    options.agree(&text, &format!("Nobody hears from server {server}. Is it stopped?"))?;
    // It may have come back while the question or the order waited, or a partner's disk have gone.
    shown.report = patient(&file)
        .declare_lost_with(server, || choose(&Stakes::look(&file, &control, server)?))?;
    let next = match shown.report.at_risk.len() {
        stuck if stuck > 0 && !accept_data_loss => format!("{stuck} shards {STUCK}"),
        _ if !shown.disks.behind.is_empty() => {
            format!("keep the disk of server {server}, and see `disk-behind` in `onecopy status`")
        }
        _ => format!(
            "to have two copies again, start server {server}, on an empty directory if need be; \
             keep any disk that it had until `onecopy status` says healthy"
        ),
    };
    shown.print(global, true, &format!("server {server} is declared lost; {next}"))
}

/// Such an order takes some fifteen round trips between the coordinators.
fn patient(file: &ClusterFile) -> Control {
    Control::new(file).with_timeout(Duration::from_secs(30))
}

fn declared_stakes(stakes: &Stakes, accept_data_loss: bool) -> String {
    let (report, PartnerDisks { behind, unproven, unwitnessed, incomplete, .. }) =
        (&stakes.report, &stakes.disks);
    let is_whole = |shard: &&ShardId| {
        !behind.contains(shard) && !unproven.contains(shard) && stakes.ahead.is_empty()
    };
    let whole = report.survived.iter().filter(is_whole).count();
    let mut lines = vec![format!("{whole} shards go on from their mirror, whole")];
    lines.extend(name_some("shard", unproven).map(|shards| {
        format!(
            "NOT PROVEN whole, as their mirror does not answer, or has a damaged, unchecked or \
             suspect disk: {shards}\n  \
             they go on while it runs, unless it lacks a write; keep the lost server's disk, for \
             blocks that it cannot read"
        )
    }));
    lines.extend(name_some("shard", unwitnessed).map(|shards| {
        format!(
            "not led since the upgrade, so their mirror may have lost its last writes unseen: \
             {shards}\n  they go on only with --accept-data-loss"
        )
    }));
    lines.extend(name_some("shard", behind).map(|shards| {
        format!(
            "AT RISK, as their mirror came back on an old, empty or damaged disk: {shards}\n  \
             they stay unavailable until its right disk returns, or you run `onecopy accept-loss`"
        )
    }));
    if behind.is_empty() && unproven.is_empty()
        || !report.at_risk.is_empty()
        || !stakes.ahead.is_empty()
    {
        lines.push(stakes.at_risk(if accept_data_loss { MERGED } else { STUCK }));
    }
    if accept_data_loss && !incomplete.is_empty() {
        lines.push("  some have no complete copy, and may LOSE any or all of their blocks".into());
    }
    lines.join("\n")
}

fn check_has_copies(disks: &PartnerDisks, is_forced: bool) -> Result<()> {
    match name_some("server", &disks.incomplete) {
        Some(names) if !is_forced => bail!(
            "{names} shows no copy of some shards that are at risk, or only a part, so all their \
             blocks could be lost; start their servers on the disks that they had when last in \
             sync, or add --force if those are lost too"
        ),
        _ => Ok(()),
    }
}

fn check_stopped(file: &ClusterFile, map: &ClusterMap, server: ServerId) -> Result<()> {
    ensure!(
        is_out_of_reach(file, map, server)?,
        "server {server} is running; only a stopped server can be declared lost"
    );
    check_unheard(file, server)
}

fn check_unheard(file: &ClusterFile, server: ServerId) -> Result<()> {
    if let Some(names) = who_hears(file, server)? {
        bail!(
            "server {server} is running, out of this host's reach, as {names} can hear it; \
             mend the network, or stop the server before you give it up"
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
    let look = || {
        let mut stakes = Stakes::look(&file, &control, server)?;
        // The shards that it still leads are left alone.
        let Stakes { disks, report: LossReport { survived, at_risk }, .. } = &mut stakes;
        let is_led = |shard: &mut ShardId| disks.successions.iter().all(|it| it.shard != *shard);
        survived.extend(at_risk.extract_if(.., is_led));
        anyhow::Ok(stakes)
    };
    ensure!(
        state(&file, server)? == Behind,
        "server {server} does not report a disk that is behind, so there is no loss to accept; \
         see `onecopy status`"
    );
    let mut shown = look()?;
    ensure!(
        !shown.disks.successions.is_empty(),
        "the partner of server {server} was in sync too, and its disk is no better; to go on from \
         server {server}, stop the partner, run `onecopy declare-lost` for it, start it again, \
         and repeat this"
    );
    let stopped = name_some("shard", &shown.disks.behind).map_or_else(String::new, |shards| {
        format!(
            "\nAT RISK too, as their mirror's disk is no better: {shards}\n  \
             they stay stopped until it is declared lost, and this is repeated"
        )
    });
    let text = shown.at_risk(MERGED) + &stopped;
    if options.dry_run {
        return shown.print(global, false, &text);
    }
    shown.check_loss(&file, &shown, server, options.force)?;
    options.agree(&text, &format!("Is there no newer disk for server {server}?"))?;
    // A holder may have come back while the question waited, and must not be given up.
    patient(&file).accept_loss(server, || {
        let now = look()?;
        ensure!(!now.silent().contains(&server), "server {server} no longer answers; start it");
        now.check_loss(&file, &shown, server, options.force)?;
        shown = now;
        Ok(shown.disks.successions.clone())
    })?;
    let merged = shown.report.at_risk.len();
    let text = format!(
        "{} shards go on from a whole disk, and {merged} with the newest version of each block; \
         keep their servers running until the cluster is healthy{stopped}",
        shown.disks.successions.len() - merged
    );
    shown.print(global, true, &text)
}

impl Options {
    fn agree(&self, stakes: &str, question: &str) -> Result<()> {
        remark(stakes);
        if self.yes { Ok(()) } else { confirm(question) }
    }
}

fn state(file: &ClusterFile, server: ServerId) -> Result<ServerState> {
    Ok(ServerState::ask(file, file.server(server)?))
}
