//! `credential`: issuing, listing and revoking credentials.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use onecopy_auth::{Access, Holder, Pass, Right};
use onecopy_cluster::{ClusterFile, Control, Role, check_volume_name, parse_time};
use onecopy_inspect::spread_revocation;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{Serial, ServerId};
use serde::Serialize;

use crate::authority;
use crate::global::Global;
use crate::output::{or_dash, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a credential. One that it replaces stays valid until you revoke it
    #[command(subcommand)]
    Issue(Recipient),
    /// Show every credential that was issued
    List,
    /// Make every process refuse a credential for good, and close the connections that use it
    Revoke {
        /// Its serial, as `credential list` shows it
        #[arg(value_parser = parse_serial)]
        serial: Serial,
        /// Take the serial on trust, for when the list is lost or out of date
        // Revokes without the authority's list; no gain was measured. Off, as a mistyped serial
        // would pass for a revocation. Use it if the list lacks it. See journal/authentication.md.
        #[arg(long)]
        unlisted: bool,
    },
    /// Make a new authority, and a new credential for each process and for an administrator
    Init,
    /// Go over to a new authority while the cluster serves, in three steps
    #[command(subcommand)]
    Authority(authority::Step),
}

#[derive(clap::Subcommand)]
pub enum Recipient {
    /// For database nodes, limited to some volumes
    Node {
        #[command(flatten)]
        user: User,
        /// The volumes that they may use, which need not exist yet
        #[arg(long, required = true, value_name = "NAME,..", value_delimiter = ',')]
        #[arg(value_parser = parse_name)]
        volumes: Vec<String>,
        /// They may not write
        // Bounds what a stolen key can harm; no gain was measured. Off, as a database writes. Turn
        // it on for reports and backups. See journal/authentication.md and
        // journal/caller-budgets.md.
        #[arg(long)]
        read_only: bool,
    },
    /// For an administrator, who may do everything but be a server or a coordinator
    Admin(User),
    /// For an operator, who runs the cluster but can neither read nor write a block
    Operator(User),
    /// For `status`, `top` and the like. It changes nothing and reads no block
    Watcher(User),
    /// For one storage server
    Server {
        /// Its id
        id: u32,
    },
    /// For one coordinator
    Coordinator {
        /// Its id
        id: u32,
    },
    /// For Prometheus: a token, which counts while the cluster file lists it
    Metrics,
}

#[derive(clap::Args)]
pub struct User {
    /// Who it is for: up to 64 letters, digits, '-', '_' or '.'
    #[arg(value_parser = parse_name)]
    name: String,
    /// How long it lasts, such as 90d [default: until it is revoked]
    // Ends a forgotten credential by itself. Off, as a database stops when its own runs out. Give
    // it to people, and where renewal is routine. See journal/authentication.md and
    // journal/bugs/1210-nothing-warned-of-an-expiry.md.
    #[arg(long, value_name = "T", value_parser = parse_time)]
    valid_for: Option<Duration>,
}

#[derive(Serialize)]
struct Row {
    serial: String,
    holder: String,
    access: Option<Access>,
    expires: Option<String>,
    state: &'static str,
}

pub fn run(command: Command, global: &Global) -> Result<()> {
    let file = global.cluster_file()?;
    // The key's file is what really guards these. This keeps a shared host from seeming to allow them.
    if !matches!(command, Command::List | Command::Revoke { .. })
        && let Ok(own) = file.client_credential()
        && matches!(own.holder(), Holder::Operator(_) | Holder::Watcher(_))
    {
        own.holder().check_right(Right::Administer, "issuing credentials")?;
    }
    match command {
        Command::Authority(step) => authority::run(step, &file, global),
        Command::Issue(recipient) => issue(&file, recipient, global),
        Command::List => {
            let (issued, revoked) =
                (file.authority()?.issued()?, Control::new(&file).map()?.revoked);
            let rows = issued.iter().map(|pass| Row::of(pass, revoked.contains(&pass.serial)));
            let rows = Vec::from_iter(rows);
            let header = ["serial", "holder", "volumes", "expires", "state"];
            global.print(&rows, table(header, header.len(), rows.iter().map(Row::cells)))
        }
        Command::Revoke { serial, unlisted } => revoke(&file, serial, unlisted, global),
        Command::Init => {
            file.create_credentials()?;
            global.print(&file.credentials, format!("Wrote {}.", file.credentials.display()))
        }
    }
}

fn issue(file: &ClusterFile, recipient: Recipient, global: &Global) -> Result<()> {
    let (holder, valid_for) = match recipient {
        Recipient::Node { user, volumes, read_only } => {
            let access = Access { volumes: volumes.into_iter().collect(), read_only };
            ensure!(
                access.volumes.len() <= Access::MAX_VOLUMES,
                "a credential may name {} volumes at most; issue several",
                Access::MAX_VOLUMES
            );
            (Holder::Node(user.name, access), user.valid_for)
        }
        Recipient::Admin(user) => (Holder::Admin(user.name), user.valid_for),
        Recipient::Operator(user) => (Holder::Operator(user.name), user.valid_for),
        Recipient::Watcher(user) => (Holder::Watcher(user.name), user.valid_for),
        Recipient::Server { id } => (Holder::Server(ServerId(id)), None),
        Recipient::Coordinator { id } => (Holder::Coordinator(file.coordinator(id)?.id), None),
        Recipient::Metrics => return issue_token(file, global),
    };
    let authority = file.authority()?;
    let is_same = |pass: &Pass| pass.holder.file_name() == holder.file_name();
    let mut earlier = Vec::from_iter(authority.issued()?.into_iter().filter(is_same));
    let replaced = earlier.pop().map(|it| it.serial.to_string());
    // The last one may never have been handed out, and then the one in use is among these.
    let revoked = file.listed_revocations();
    earlier.retain(|it| !revoked.contains(&it.serial) && !it.has_expired());
    let earlier = Vec::from_iter(earlier.iter().map(|it| it.serial.to_string()));
    let (path, pass) = authority.issue(holder, valid_for)?;
    let serial = pass.serial.to_string();
    let mut text = format!("Wrote {}: serial {serial}, for {}.", path.display(), pass.holder);
    if let Some(old) = &replaced {
        text += &format!(
            "\nCopy it over the old file on each host that has one. Running processes take it up \
             within a second.\nThen run: onecopy credential revoke {old}"
        );
    }
    for old in &earlier {
        text += &format!("\nAn earlier one may be valid too: onecopy credential revoke {old}");
    }
    let row = serde_json::json!({
        "file": path, "serial": serial, "replaces": replaced, "also_replaces": earlier
    });
    global.print(&row, text)
}

fn revoke(file: &ClusterFile, serial: Serial, unlisted: bool, global: &Global) -> Result<()> {
    let issued = if unlisted { Vec::new() } else { file.authority()?.issued()? };
    let pass = issued.iter().find(|pass| pass.serial == serial);
    ensure!(
        unlisted || pass.is_some(),
        "no credential has serial {serial}; see `onecopy credential list`, and if that is out of \
         date, add --unlisted"
    );
    let own = file.client_credential()?;
    ensure!(
        own.serial() != serial || !matches!(own.holder(), Holder::Admin(_)),
        "this command is using {serial}; run `onecopy credential issue admin NAME` first, \
         and revoke it with the new one"
    );
    let control = Control::new(file);
    control.revoke(serial)?;
    let map = control.map().with_context(|| {
        format!(
            "{serial} is revoked, but some processes may still accept it; run this command again"
        )
    })?;
    await_refusal(file, &control, &map, serial)?;
    let Some(pass) = pass else {
        let row = serde_json::json!({ "serial": serial.to_string(), "state": "revoked" });
        return global.print(&row, format!("Revoked {serial}."));
    };
    let mut text = format!("Revoked {serial} of {}.", pass.holder);
    // A change of the authority issues one that nobody has asked for.
    let others = issued.iter().filter(|it| it.holder.file_name() == pass.holder.file_name());
    for other in others.filter(|it| !it.has_expired() && !map.revoked.contains(&it.serial)) {
        text += &format!("\nIts credential {} is still valid.", other.serial);
    }
    global.print(&Row::of(pass, true), text)
}

/// Fails unless every server and coordinator refuses the credential from now on.
fn await_refusal(
    file: &ClusterFile,
    control: &Control,
    map: &ClusterMap,
    serial: Serial,
) -> Result<()> {
    if let Err(cause) = file.list_revocations(&map.revoked) {
        eprintln!("warning: cannot list the revocation in {:?}: {cause}", file.credentials);
    }
    // Its own holder may be gone for good, as may any other that has no valid credential left.
    let issued = file.authority().and_then(|it| it.issued()).unwrap_or_default();
    let is_shut_out = |role: Role| {
        let own = Vec::from_iter(issued.iter().filter(|pass| pass.holder == role.into()));
        own.iter().any(|pass| pass.serial == serial)
            || !own.is_empty() && own.iter().all(|pass| map.revoked.contains(&pass.serial))
    };
    let left = spread_revocation(&file.as_of(map), control, serial, is_shut_out);
    let causes = Vec::from_iter(left.iter().map(|(role, why)| format!("{role} ({why})")));
    ensure!(
        causes.is_empty(),
        "{serial} is revoked, but may still be accepted by {}; the news reaches each by itself \
         once it is back, so run this command again then",
        causes.join(", ")
    );
    Ok(())
}

fn issue_token(file: &ClusterFile, global: &Global) -> Result<()> {
    let (path, digest) = file.issue_metrics_token()?;
    let listed = file.metrics_tokens.iter().chain([&digest]).map(ToString::to_string);
    let text = format!(
        "Wrote {}, for Prometheus.\nSet this above the tables of every cluster file, and restart \
         the processes one at a time:\nmetrics_tokens = {:?}",
        path.display(),
        Vec::from_iter(listed)
    );
    global.print(&serde_json::json!({ "file": path, "digest": digest }), text)
}

impl Row {
    fn of(pass: &Pass, is_revoked: bool) -> Self {
        let access = if let Holder::Node(_, access) = &pass.holder { Some(access) } else { None };
        // The last date that can be written with four digits.
        let end = SystemTime::UNIX_EPOCH + Duration::from_secs(253_402_300_799);
        let expires = pass.expires().map(|at| humantime::format_rfc3339_seconds(at.min(end)));
        let state = match (is_revoked, pass.has_expired()) {
            (true, _) => "revoked",
            (false, true) => "expired",
            (false, false) => "valid",
        };
        Self {
            serial: pass.serial.to_string(),
            holder: pass.holder.to_string(),
            access: access.cloned(),
            expires: expires.map(|at| at.to_string()),
            state,
        }
    }

    fn cells(&self) -> [String; 5] {
        let volumes = self.access.as_ref().map(|access| {
            let names = Vec::from_iter(access.volumes.iter().map(String::as_str)).join(",");
            if access.read_only { names + " (read-only)" } else { names }
        });
        let (serial, holder) = (self.serial.clone(), self.holder.clone());
        [serial, holder, or_dash(volumes), or_dash(self.expires.as_ref()), self.state.into()]
    }
}

fn parse_name(text: &str) -> Result<String, &'static str> {
    let name = text.trim();
    let rule = "use 1 to 64 letters, digits, '-', '_' or '.', starting with a letter or a digit";
    check_volume_name(name).map(|()| name.to_owned()).map_err(|_| rule)
}

fn parse_serial(text: &str) -> Result<Serial, &'static str> {
    let serial = u64::from_str_radix(text.trim(), 16);
    serial.map(Serial).map_err(|_| "a serial is 16 hexadecimal digits")
}
