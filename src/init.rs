//! `init`: a cluster file and its credentials, from a list of hosts.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, ensure};
use onecopy_cluster::{Address, ClusterFile, CrowdedDomain};
use onecopy_protocol::timing::MANY_LINKS;

use crate::global::Global;
use crate::host::{self, COORDINATOR_PORT, Host, SERVER_PORT};
use crate::output::{or_dash, remark, table};
use crate::up::Settings;

#[derive(clap::Args)]
pub struct Options {
    /// The storage servers. A DOMAIN is what hosts may fail together with, such as a rack
    #[arg(value_name = "HOST[:PORT][=DOMAIN]", value_delimiter = ',')]
    #[arg(required_unless_present = "hosts", conflicts_with = "hosts")]
    servers: Vec<String>,
    /// Read them from a file instead, one a line
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// How many disks each host has. Each gets a server, with its own --ram
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=host::MAX_DISKS))]
    disks: u16,
    /// The 1, 3 or 5 coordinators [default: five of the servers' hosts, or else three, far apart]
    #[arg(long, value_name = "HOST[:PORT],..", value_delimiter = ',')]
    coordinators: Vec<String>,
    /// How many shards, for good. Each server should lead five or more [default: enough to grow 16 times]
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// Serve metrics to other machines too, and not only on loopback
    // Lets one Prometheus scrape every host; no gain was measured. Off, as the token travels in the
    // clear. Turn it on inside a trusted network. See journal/metrics.md.
    #[arg(long)]
    expose_metrics: bool,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(options: Options, global: &Global) -> Result<()> {
    let path = global.cluster.as_deref().unwrap_or(Path::new("cluster.toml"));
    let shown = path.display();
    ensure!(!path.exists(), "{shown} exists, and its cluster needs it; choose another --cluster");
    let servers = match &options.hosts {
        Some(list) => (fs::read_to_string(list).map_err(Error::from))
            .and_then(|text| host::list(&text))
            .with_context(|| format!("cannot read {list:?}"))?,
        None => parse_all(&options.servers)?,
    };
    host::check_spellings(servers.iter().filter_map(|host| host.domain.as_deref()))?;
    let servers = servers.iter().map(|host| host.for_disks(options.disks));
    let servers = servers.collect::<Result<Vec<_>>>()?.concat();
    let mut file = plan(&servers, parse_all(&options.coordinators)?)?;
    options.settings.spec().apply(&mut file);
    for (address, metrics) in file.addresses_mut() {
        *metrics = address.for_metrics(options.expose_metrics);
    }
    let mut file = file.at(path);
    if file.credentials.exists() {
        // Another cluster's file may be in the same directory.
        file.credentials.set_extension(file.id.to_string());
    }
    file.validate()?;
    file.servers.iter().rev().try_for_each(|it| host::check_neighbours(it, &file))?;
    file.shards = Some(shards(&file, options.shards)?);
    file.create_credentials()?;
    file.metrics_tokens.push(file.issue_metrics_token()?.1);
    file.save(path)?;
    if options.disks > 1 && file.servers.len() > MANY_LINKS {
        remark(format!(
            "Every node keeps a lease with each of the {} servers, and fewer of its requests share \
             a packet. To stay within {MANY_LINKS}, stripe some disks together.",
            file.servers.len()
        ));
    }
    if let Some(crowded) = file.crowded_domain() {
        remark(format!("warning: {crowded}; {}", CrowdedDomain::REMEDY));
    }
    global.print(&file, next_steps(&file, path))
}

fn next_steps(file: &ClusterFile, path: &Path) -> String {
    let shown = path.display();
    let start = |role, id| format!("onecopy {role} --id {id} --data DIR");
    let coordinators = file.coordinators.iter();
    let coordinators =
        coordinators.map(|it| [it.address.to_string(), "-".into(), start("coordinator", it.id)]);
    let servers = file.servers.iter().map(|it| {
        let domain = or_dash(it.domain.as_deref().map(str::escape_debug));
        [it.address.to_string(), domain, start("server", it.id.0)]
    });
    let table = table(["address", "domain", "command"], 3, coordinators.chain(servers));
    let keys = file.credentials.file_name().unwrap_or_default().display();
    format!(
        "Wrote {shown}, and {keys}/ beside it. Give each host that file and, in {keys}/, only its \
         own\nserver-K.pem or coordinator-K.pem. Set ONECOPY_CLUSTER to the file there, and run:\n\n\
         {table}\n\nPrometheus needs {keys}/metrics.token."
    )
}

fn shards(file: &ClusterFile, wanted: Option<u32>) -> Result<u32> {
    let (fewest, most) = (file.initial_map()?.shards.len() as u32, file.most_shards());
    let shards = wanted.unwrap_or(file.shards_for_growth().max(fewest));
    ensure!(
        (fewest..=most).contains(&shards),
        "--shards is {shards}, and must be from {fewest} to {most} for these servers; leave it out \
         for enough to grow 16 times"
    );
    Ok(shards)
}

fn parse_all(arguments: &[String]) -> Result<Vec<Host>> {
    let mut hosts = Vec::new();
    for argument in arguments.iter().map(|it| it.trim()).filter(|it| !it.is_empty()) {
        // Several lines are a pasted list, whose further columns must not pass for the domain.
        match argument.contains('\n') {
            true => hosts.extend(host::list(argument)?),
            false => hosts.push(argument.parse()?),
        }
    }
    Ok(hosts)
}

fn plan(servers: &[Host], mut coordinators: Vec<Host>) -> Result<ClusterFile> {
    if coordinators.is_empty() {
        coordinators = choose_coordinators(servers)?;
    }
    let mut taken = BTreeSet::new();
    let coordinators = addresses(&coordinators, COORDINATOR_PORT, &mut taken)?;
    let mut file = ClusterFile::new(coordinators, addresses(servers, SERVER_PORT, &mut taken)?);
    let any_named = servers.iter().any(|host| host.domain.is_some());
    for (entry, host) in file.servers.iter_mut().zip(servers) {
        entry.domain = if any_named { host.domain.clone() } else { Some(host.name.clone()) };
    }
    Ok(file)
}

/// Nothing is served without a majority, and five keep one if a host fails while another is serviced.
/// Three are better only if they survive the loss of any domain, and five would not.
fn choose_coordinators(servers: &[Host]) -> Result<Vec<Host>> {
    let three = far_apart(servers, 3).context(
        "three coordinators need three hosts; list more, or name them with --coordinators",
    )?;
    let five = far_apart(servers, 5);
    Ok(five.filter(|five| survives_a_domain(five) || !survives_a_domain(&three)).unwrap_or(three))
}

fn survives_a_domain(coordinators: &[Host]) -> bool {
    let crowd =
        |domain| coordinators.iter().filter(|it| it.domain.as_ref() == Some(domain)).count();
    coordinators.iter().flat_map(|it| &it.domain).all(|it| 2 * crowd(it) < coordinators.len())
}

/// That many different hosts, spread evenly over the domains.
fn far_apart(servers: &[Host], wanted: usize) -> Option<Vec<Host>> {
    let mut chosen: Vec<Host> = Vec::new();
    while chosen.len() < wanted {
        let unused = servers.iter().filter(|host| chosen.iter().all(|it| it.name != host.name));
        let crowd = |host: &&Host| chosen.iter().filter(|it| it.domain == host.domain).count();
        chosen.push(Host { port: None, ..unused.min_by_key(crowd)?.clone() });
    }
    Some(chosen)
}

/// A host without a port gets the first one from `usual` that it does not use yet.
fn addresses(
    hosts: &[Host],
    usual: u16,
    taken: &mut BTreeSet<(String, u16)>,
) -> Result<Vec<Address>> {
    taken.extend(hosts.iter().filter_map(|host| Some((host.name.clone(), host.port?))));
    let address = |host @ Host { name, port, .. }: &Host| {
        let free = || (usual..=u16::MAX).find(|&port| taken.insert((name.clone(), port)));
        host.address(port.or_else(free).with_context(|| format!("{name} has no port left"))?)
    };
    hosts.iter().map(address).collect()
}
