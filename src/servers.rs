//! `add-server`, `drain`, `update-servers` and `ok-to-stop`: changing the servers of a live cluster.

use std::time::{Duration, Instant};
use std::{fs, iter, thread};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use onecopy_auth::Pass;
use onecopy_cluster::{
    ClusterFile, Control, ControlError, Refusal, Role, ServerEntry, servers_needed,
};
use onecopy_inspect::{count, name_some, volumes_aside};
use onecopy_os::durable;
use onecopy_wire::inspect::Task;
use onecopy_wire::map::{ClusterMap, ServerInfo, ShardEntry, Standing};
use onecopy_wire::{ServerId, ShardId};
use serde_json::json;

use crate::file_lock;
use crate::global::Global;
use crate::host::{self, Host, SERVER_PORT, check_spellings};
use crate::output::{confirm, or_dash, remark};

const POLL: Duration = Duration::from_millis(200);
/// How long `drain --wait` bears with repairs that make no progress.
const REPAIR_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct AddOptions {
    /// Where it will listen, by default on port 7400, and its failure domain if the others have one
    #[arg(value_name = "HOST[:PORT][=DOMAIN]")]
    host: Host,
    /// Another way to give its failure domain
    #[arg(long, value_name = "NAME")]
    domain: Option<String>,
    /// How many disks the host has. Each that has no server yet gets one, on the next port
    #[arg(long, value_name = "N", conflicts_with = "replaces")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=host::MAX_DISKS))]
    disks: Option<u16>,
    /// Drain this server in the same step, so that its shards go to the new one
    #[arg(long, value_name = "K")]
    replaces: Option<u32>,
}

#[derive(clap::Args)]
pub struct Servers {
    /// The servers' ids
    #[arg(required = true, value_name = "K")]
    ids: Vec<u32>,
}

#[derive(clap::Args)]
pub struct DrainOptions {
    #[command(flatten)]
    servers: Servers,
    /// Return only when they are empty
    #[arg(long)]
    wait: bool,
}

#[derive(clap::Args)]
pub struct UpdateOptions {
    /// Go ahead without asking
    // Lets a script go on; no gain was measured. Off, as an outdated file would move shards. Give
    // it if the file is the current one. No entry of journal/ covers this flag.
    #[arg(long, short)]
    yes: bool,
}

pub fn add(options: AddOptions, global: &Global) -> Result<()> {
    global.cluster_file()?;
    let AddOptions { host, domain, disks, replaces } = options;
    ensure!(host.domain.is_none() || domain.is_none(), "give the domain once: =DOMAIN or --domain");
    let host =
        Host { port: host.port.or(Some(SERVER_PORT)), domain: domain.or(host.domain), ..host };
    let (mut ids, mut moving, mut exists) = (Vec::new(), Vec::new(), None);
    for disk in host.for_disks(disks.unwrap_or(1))? {
        let mut tries =
            iter::repeat_with(|| try_add(&disk, replaces, disks.is_none(), global).transpose());
        match tries.find_map(|it| it).expect("it tries for ever")? {
            Addition::Made(id, shards) => {
                ids.push(id);
                moving = shards;
            }
            Addition::Exists(refusal) => exists = Some(refusal),
        }
    }
    let Some(first) = ids.first() else { return Err(exists.expect("a host has a disk")) };
    let steps = ids.iter().map(|id| {
        format!(
            "\nnext: give its host the cluster file and its server-{id}.pem, and run \
             `onecopy server --id {id} --data DIR`"
        )
    });
    let (_, names) = Servers { ids: ids.iter().map(|id| id.0).collect() }.named();
    let (shards, steps) = (count(moving.len(), "shard"), String::from_iter(steps));
    let text = format!("added {names}, with {shards} to move{steps}");
    global.print(&json!({ "id": first, "ids": ids, "moving": moving }), text)
}

enum Addition {
    /// With all the shards that are moving.
    Made(ServerId, Vec<ShardId>),
    Exists(Error),
}

/// Returns `None` if a command with another copy of the cluster file took the id first.
fn try_add(
    host: &Host,
    replaces: Option<u32>,
    may_end_drain: bool,
    global: &Global,
) -> Result<Option<Addition>> {
    let _turn = file_lock::lock(global.cluster_path()?)?;
    let (address, domain) = (host.address(SERVER_PORT)?, host.domain.clone());
    let (path, mut file) = (global.cluster_path()?, global.cluster_file()?);
    let (control, listed) = (Control::new(&file), file.servers.len());
    let map = control.map()?;
    file.learn_servers(&map.servers);
    let next_id = file.servers.iter().map(|entry| entry.id.0.saturating_add(1)).max();
    // The host may have moved since a drained server at this address had its domain.
    let domain = domain.or_else(|| host::domain_of_neighbours(&address, &file.as_of(&map)));
    // One that has left both the cluster and the file has no claim to its address, unless it returns.
    let asked =
        ServerEntry { domain: domain.clone(), ..ServerEntry::new(ServerId(0), address.clone()) };
    let returns = |it: &ServerEntry| {
        it.address == address && (domain.is_none() || it.plain_domain() == asked.plain_domain())
    };
    file.servers.extract_if(listed.., |it| map.has_retired(it.id) && !returns(it)).for_each(drop);
    let in_use = file.as_of(&map);
    let ClusterMap { servers: members, revoked, .. } = map;
    let known = file.servers.iter().position(|entry| entry.address == address);
    let id = known.map_or(ServerId(next_id.unwrap_or_default()), |index| file.servers[index].id);
    let domain = domain.or_else(|| file.servers[known?].domain.clone());
    let domain = domain.or_else(|| host::domain_of(&address, &in_use));
    let first = &file.servers[0];
    let metrics = address.for_metrics_like(&first.address, &first.metrics);
    // A guess could put both copies of a shard in one rack.
    ensure!(
        domain.is_some() || first.domain.is_none(),
        "the other servers have failure domains; say which this one is in with --domain"
    );
    let entry = ServerEntry { domain, metrics, ..ServerEntry::new(id, address) };
    if known.is_none() {
        file.servers.push(entry.clone());
        file.validate()?;
        host::check_neighbours(&entry, &in_use)?;
        if let Some(new) = entry.plain_domain() {
            let others =
                Vec::from_iter(members.by_id.values().filter_map(|it| it.domain.as_deref()));
            if !others.contains(&new.as_str()) {
                others.iter().try_for_each(|old| check_spellings([old, new.as_str()]))?;
            }
        }
    }
    let (info, is_listed) = (members.by_id.get(&id), known.is_some_and(|index| index < listed));
    let has_left = !is_listed && in_use.server(id).is_err();
    if !may_end_drain && !has_left && info.is_some_and(|it| it.is_draining) {
        let refusal = anyhow!(
            "server {id} stays drained; to use it again, run `onecopy add-server {}` without --disks",
            entry.address
        );
        remark(refusal.to_string());
        return Ok(Some(Addition::Exists(refusal)));
    }
    let authority = (info.is_none() || !is_listed).then(|| file.authority()).transpose()?;
    // A drain can be taken back on a host that has no authority.
    let authority = authority.or_else(|| file.authority().ok());
    let is_usable = |it: &Pass| {
        it.holder == Role::Server(id).into() && !revoked.contains(&it.serial) && !it.has_expired()
    };
    // A credential is registered before its file is written.
    let own = file.credential_of(Role::Server(id));
    let lacks_file = own.map_or(!is_listed, |it| revoked.contains(&it.serial()));
    let issuer = match authority {
        Some(it) if info.is_none() || lacks_file || !it.issued()?.iter().any(is_usable) => Some(it),
        _ => None,
    };
    // The credential and the file come last, so a server that lacks one was left by an interrupted run.
    let is_in_map = (!is_listed || issuer.is_some())
        && replaces != Some(id.0)
        && info.is_some_and(|it| !it.is_draining && it.domain == entry.plain_domain());
    replaces.map_or(Ok(()), |id| check_none_ahead(&control, &[ServerId(id)]))?;
    let added = (!is_in_map).then_some(&entry);
    let moving = match control.change_servers(added, replaces.map(ServerId).as_slice()) {
        Err(ControlError::Refused(Refusal::ServerExists(_))) if info.is_none() => return Ok(None),
        // A key that was never written looks like one that has been taken to its host.
        Err(refusal @ ControlError::Refused(Refusal::ServerExists(_))) => {
            return Ok(Some(Addition::Exists(anyhow!(
                "{refusal}; if it lacks a key that works, run `onecopy credential issue server {id}`"
            ))));
        }
        moving => moving?,
    };
    if let Some(authority) = issuer {
        authority.issue(Role::Server(id).into(), None)?;
    }
    if !is_listed {
        // Saving the file afresh would drop its comments.
        let append = |old| durable::rewrite(path, format!("{old}\n{}", entry.to_toml()).as_bytes());
        fs::read_to_string(path).and_then(append).with_context(|| {
            format!("server {id} was added, but not to {path:?}; run the command again")
        })?;
    }
    Ok(Some(Addition::Made(id, moving)))
}

pub fn drain(DrainOptions { servers, wait }: DrainOptions, global: &Global) -> Result<()> {
    let (file, (ids, names)) = (global.cluster_file()?, servers.named());
    let control = Control::new(&file);
    check_none_ahead(&control, &ids)?;
    if let Some(needed) = servers_needed(&control.map()?, &ids) {
        bail!("the cluster's shards need at least {needed} servers; add a server first");
    }
    let moving = control.change_servers(None, &ids)?;
    let text = format!("draining {names}, with {} to move", count(moving.len(), "shard"));
    if !wait {
        return global.print(&json!({ "moving": moving, "drained": false }), text);
    }
    remark(text);
    if let Some(need) = await_release(&file, &control, &ids)? {
        let text = format!("every shard has moved off {names}");
        global.print(&json!({ "moving": moving, "drained": false }), text)?;
        bail!("erase no directory yet: {need}, and then run this again");
    }
    let text = format!(
        "drained {names}; the cluster no longer needs any process or disk there\n\
         next: stop the process, erase its directory and revoke its credential"
    );
    global.print(&json!({ "moving": moving, "drained": true }), text)
}

/// The map does not show what such a server holds, and once drained it could not be declared lost.
fn check_none_ahead(control: &Control, drained: &[ServerId]) -> Result<()> {
    let ahead = control.servers_ahead()?.into_iter().filter(|id| drained.contains(id));
    match name_some("server", Vec::from_iter(ahead)) {
        Some(names) => bail!(
            "{names} has seen a later map, and may hold writes that no other server has; see \
             `onecopy status`, and drain it only after `onecopy declare-lost`"
        ),
        None => Ok(()),
    }
}

/// Copies that `recover` has set aside do not move with their shards, and may be the only good ones.
fn need_of_copies_aside(file: &ClusterFile, map: &ClusterMap, ids: &[ServerId]) -> Option<String> {
    let mut file = file.clone();
    file.learn_servers(&map.servers);
    let drained = file.servers.iter().filter(|it| ids.contains(&it.id));
    let mut kept = drained.flat_map(|server| {
        volumes_aside(&file, server).into_iter().flatten().map(|volume| (server.id, volume))
    });
    kept.find_map(|(server, volume)| {
        let name = &map.volumes.by_id.get(&volume)?.name;
        Some(format!(
            "server {server} keeps copies that a restore has set aside, which may be the only good \
             ones; run `onecopy recover {name}` with --undo or --save, and then with --free"
        ))
    })
}

/// Waits until no shard needs these servers, or says why some still do.
///
/// They keep a shard while a holder has a damaged or unconfirmed block, or a disk that is suspect or
/// being reread, and while it has one copy.
fn await_release(
    file: &ClusterFile,
    control: &Control,
    ids: &[ServerId],
) -> Result<Option<String>> {
    let (mut least_left, mut progressed) = (None, Instant::now());
    loop {
        let map = control.map()?;
        if ids.iter().all(|&id| map.has_retired(id)) {
            let kept = map.shards.iter().filter(|it| ids.iter().any(|&id| it.may_be_on(id)));
            let kept = Vec::from_iter(kept.map(|entry| entry.shard));
            let Some(shards) = name_some("shard", &kept) else {
                return Ok(need_of_copies_aside(file, &map, ids));
            };
            let onecopy_inspect::Status { damage, background, .. } = onecopy_inspect::status(file);
            if damage.lost_blocks > 0 && kept.iter().any(|it| damage.shards.contains(it)) {
                return Ok(Some(format!(
                    "what is left there of {shards} may be needed for lost blocks; \
                     see `onecopy lost-blocks`"
                )));
            }
            let holds =
                |id: &&ServerId| kept.iter().any(|it| map.shards[it.0 as usize].home.contains(id));
            let is_suspect = |id: &&ServerId| map.servers.standing(**id) == Standing::Suspect;
            let suspects =
                name_some("server", damage.suspect_disks.iter().filter(holds).filter(is_suspect));
            if let Some(servers) = &suspects
                && !map.shards.iter().any(ShardEntry::is_moving)
            {
                return Ok(Some(format!(
                    "what is left there of {shards} is kept while the disk of {servers} is suspect; \
                     see `onecopy status`"
                )));
            }
            let checks = background.iter().filter(|it| it.task == Task::Check.name());
            let mut readers = damage.rereading.iter().chain(checks.flat_map(|it| &it.servers));
            let is_working =
                suspects.is_some() || damage.damaged_copies == 0 && readers.any(|id| holds(&id));
            let left = (kept.len(), damage.damaged_copies);
            if is_working || least_left.is_none_or(|least| left < least) {
                (least_left, progressed) = (Some(left), Instant::now());
            } else if progressed.elapsed() > REPAIR_PATIENCE {
                if kept.iter().any(|it| map.shards[it.0 as usize].mirror.is_none()) {
                    return Ok(Some(format!(
                        "what is left there of {shards} is kept until two other servers are in \
                         sync; see `onecopy status`"
                    )));
                }
                return Ok(Some(format!(
                    "what is left there of {shards} is kept until the servers that took over can \
                     read every block, and their repairs have stalled; see `onecopy status`"
                )));
            }
        }
        thread::sleep(POLL);
    }
}

pub fn update(UpdateOptions { yes }: UpdateOptions, global: &Global) -> Result<()> {
    let file = global.cluster_file()?;
    let control = Control::new(&file);
    let map = control.map()?;
    let changed = Vec::from_iter(file.relocated(&map));
    changed.iter().for_each(|entry| remark(difference(&map.servers.by_id[&entry.id], entry)));
    if !changed.is_empty() && !yes {
        confirm("Is this cluster file newer than the map?")?;
    }
    let (updated, moving) = control.relocate(changed)?;
    let text = match name_some("server", &updated) {
        Some(names) => format!(
            "updated {names}, with {} to move\nnext: give every host this cluster file, \
             and start any server that was refused",
            count(moving.len(), "shard")
        ),
        None => "the map already has the cluster file's addresses and domains".into(),
    };
    global.print(&json!({ "updated": updated, "moving": moving }), text)
}

fn difference(old: &ServerInfo, new: &ServerEntry) -> String {
    let fields = [
        ("address", old.address.clone(), new.address.to_string()),
        ("domain", or_dash(old.domain.as_ref()), or_dash(new.plain_domain())),
    ];
    let changed = fields.into_iter().filter(|(_, old, new)| old != new);
    // Whoever may update the servers chose the map's text.
    let changes = changed.map(|(field, old, new)| {
        format!("{field} from {} to {}", old.escape_debug(), new.escape_debug())
    });
    format!("server {} changes its {}", new.id, Vec::from_iter(changes).join(", and its "))
}

pub fn ok_to_stop(servers: Servers, global: &Global) -> Result<()> {
    let (mut file, (ids, names)) = (global.cluster_file_to_inspect()?, servers.named());
    file.learn_servers(&Control::new(&file).map()?.servers);
    ids.iter().try_for_each(|&id| file.server(id).map(drop))?;
    let last = onecopy_inspect::last_copies(&file, &ids)?;
    let text = match name_some("shard", &last) {
        Some(shards) => {
            format!(
                "NO: no other server has a current copy of {shards} on a sound disk, and could go on"
            )
        }
        None => format!("yes: every shard has a current copy without {names}"),
    };
    global.print(&json!({ "ok": last.is_empty(), "last_copies": last }), text)?;
    ensure!(
        last.is_empty(),
        "do not stop {names} now; see `onecopy status`, or stop fewer at once"
    );
    Ok(())
}

impl Servers {
    fn named(self) -> (Vec<ServerId>, String) {
        let names = name_some("server", &self.ids).unwrap_or_default();
        (self.ids.into_iter().map(ServerId).collect(), names)
    }
}
