//! A host as an operator types it: `HOST[:PORT][=DOMAIN]`.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use onecopy_cluster::{Address, ClusterFile, ServerEntry};

pub const SERVER_PORT: u16 = 7400;
pub const COORDINATOR_PORT: u16 = 7300;
/// More would reach the ports of other programs.
pub const MAX_DISKS: i64 = 100;
/// What the first column of a table of hosts is called.
const HEADINGS: [&str; 9] =
    ["host", "hosts", "hostname", "name", "server", "servers", "address", "ip", "node"];
/// How else a title or a row of headings ends.
const TITLES: [&str; 6] = ["cluster", "domain", "inventory", "list", "machines", "nodes"];
const LOOKS_LIKE_A_HEADING: &str =
    "this looks like a heading; put # before it, or if it is a host, add its port";
/// With the label that follows it, each of these is one domain, as in "rack 1".
const PLACES: [&str; 4] = ["rack", "row", "room", "zone"];

#[derive(Clone)]
pub struct Host {
    pub name: String,
    pub port: Option<u16>,
    pub domain: Option<String>,
}

impl Host {
    fn new(address: &str, domain: &str) -> Result<Self> {
        let address = address.to_lowercase();
        let (name, port) = match address.rsplit_once(':').filter(|_| !address.ends_with(']')) {
            Some((name, port)) => (name, Some(port)),
            None => (address.as_str(), None),
        };
        let port = port.map(str::parse).transpose().ok().with_context(|| {
            format!("{address:?} is no host; write HOST or HOST:PORT, and IPv6 in brackets")
        })?;
        let domain = Some(domain.to_lowercase()).filter(|it| !it.is_empty());
        Ok(Self { name: name.into(), port, domain })
    }

    /// One for each of its disks. A port that was typed is the first of as many.
    pub fn for_disks(&self, disks: u16) -> Result<Vec<Self>> {
        let Self { name, port, .. } = self;
        ensure!(port.is_none_or(|it| u16::MAX - it >= disks - 1), "{name} has no port left");
        Ok((0..disks).map(|disk| Self { port: port.map(|it| it + disk), ..self.clone() }).collect())
    }

    /// At the port that was typed, or else at `usual`.
    pub fn address(&self, usual: u16) -> Result<Address> {
        format!("{}:{}", self.name, self.port.unwrap_or(usual)).parse().map_err(Error::msg)
    }
}

impl FromStr for Host {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (address, domain) = text.trim().split_once(is_gap).unwrap_or((text.trim(), ""));
        Self::new(address, domain.trim_matches(is_gap))
    }
}

fn is_gap(c: char) -> bool {
    c.is_whitespace() || "=,;".contains(c)
}

/// One host a line, with `#` before comments.
pub fn list(text: &str) -> Result<Vec<Host>> {
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
    let mut hosts = Vec::new();
    for (number, line) in (1..).zip(text.split(['\r', '\n'])) {
        let context = || format!("line {number}, {:?}", line.trim());
        let Some(host) = host_on(line).with_context(context)? else { continue };
        check_order(&host, &hosts).with_context(context)?;
        hosts.push(host);
    }
    Ok(hosts)
}

/// Fails if a title or swapped columns show, which would make hosts of other words.
fn check_order(host: &Host, earlier: &[Host]) -> Result<()> {
    let Some(domain) = host.domain.as_deref().filter(|_| host.port.is_none()) else {
        return Ok(());
    };
    ensure!(
        !(earlier.is_empty() && (HEADINGS.contains(&domain) || TITLES.contains(&domain))),
        "{LOOKS_LIKE_A_HEADING}"
    );
    let is_place = |word: &str| matches!(&words_and_numbers(word)[..], [place, _] if PLACES.contains(&place.as_str()));
    let is_address = |word: &str| word.parse::<IpAddr>().is_ok() || word.parse::<Address>().is_ok();
    let has_moved = earlier.iter().any(|it| it.name == host.name && it.domain != host.domain);
    let is_swapped = is_place(&host.name) && !is_place(domain)
        || is_address(domain) && !is_address(&host.name) && !host.name.contains('.');
    ensure!(
        !has_moved && !is_swapped,
        "the columns look swapped, or one host is in two domains; write the host first, \
         or if {:?} is one, add its port",
        host.name
    );
    Ok(())
}

/// A further column must not become part of the domain, which would split one rack in two.
fn host_on(line: &str) -> Result<Option<Host>> {
    let line = line.to_lowercase();
    match columns(&line)?[..] {
        [] => Ok(None),
        [heading, ..] if HEADINGS.contains(&heading) => {
            bail!(LOOKS_LIKE_A_HEADING)
        }
        [address] => Host::new(address, "").map(Some),
        [address, domain] => Host::new(address, domain).map(Some),
        [address, place, name] if PLACES.contains(&place) && is_label(name) => {
            Host::new(address, &format!("{place} {name}")).map(Some)
        }
        _ => bail!(
            "a line has a host and at most its domain; remove the other columns, and put a domain \
             of several words in \"quotes\""
        ),
    }
}

fn is_label(word: &str) -> bool {
    word.len() == 1 || word.contains(|c: char| c.is_ascii_digit())
}

fn columns(line: &str) -> Result<Vec<&str>> {
    let (mut columns, mut rest) = (Vec::new(), line.trim_start_matches(is_gap));
    while !rest.is_empty() && !rest.starts_with('#') {
        let (column, after) = match rest.chars().next().filter(|it| matches!(it, '"' | '\'')) {
            Some(quote) => rest[1..].split_once(quote).context("a quote is not closed")?,
            None => rest.split_at(rest.find(|c| is_gap(c) || c == '#').unwrap_or(rest.len())),
        };
        columns.extend(Some(column.trim()).filter(|it| !it.is_empty()));
        rest = after.trim_start_matches(is_gap);
    }
    Ok(columns)
}

/// The domain of a new server's host, if the cluster shows it.
pub fn domain_of(address: &Address, file: &ClusterFile) -> Option<String> {
    let is_its_host = |it: &ServerEntry| it.plain_domain().as_deref() == Some(it.address.host());
    match neighbours(address, file).next() {
        Some(neighbour) => neighbour.domain.clone(),
        None => file.servers.iter().all(is_its_host).then(|| address.host().into()),
    }
}

/// That of the servers at the host's other ports.
pub fn domain_of_neighbours(address: &Address, file: &ClusterFile) -> Option<String> {
    neighbours(address, file).find(|it| it.address != *address)?.domain.clone()
}

/// Fails if the server's host has another in a different domain, which could be its mirror.
pub fn check_neighbours(server: &ServerEntry, file: &ClusterFile) -> Result<()> {
    let mut others = neighbours(&server.address, file);
    let Some(other) = others.find(|it| it.plain_domain() != server.plain_domain()) else {
        return Ok(());
    };
    bail!(
        "{} would be in two domains, and could hold both copies of a block; put all its servers in {:?}",
        server.address.host(),
        other.domain.as_deref().unwrap_or_default()
    )
}

/// The servers on the same host. On loopback, each stands for a host of its own.
fn neighbours<'a>(
    address: &Address,
    file: &'a ClusterFile,
) -> impl Iterator<Item = &'a ServerEntry> {
    file.servers.iter().filter(|it| !address.is_loopback() && it.address.shares_host(address))
}

/// Fails if two domains, such as "rack1" and "rack-01", are probably one.
pub fn check_spellings<'a>(domains: impl IntoIterator<Item = &'a str>) -> Result<()> {
    let mut seen = BTreeMap::new();
    for domain in domains {
        let first = *seen.entry(words_and_numbers(domain)).or_insert(domain);
        ensure!(
            first == domain,
            "the domains {first:?} and {domain:?} look like one, which could then hold both copies \
             of a block; spell them alike, or if they differ, rename one"
        );
    }
    Ok(())
}

fn words_and_numbers(domain: &str) -> Vec<String> {
    let letters = Vec::from_iter(domain.chars());
    let kind = |c: &char| (c.is_alphabetic(), c.is_numeric());
    let runs = letters.chunk_by(|a, b| kind(a) == kind(b)).filter(|run| run[0].is_alphanumeric());
    runs.map(|run| run.iter().skip_while(|&&c| c == '0').collect()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_without_a_port_gets_the_usual_one() {
        let hosts = list("S7=rack\rs8:1\r\n[::1]").unwrap();
        let addresses = hosts.iter().map(|host| host.address(SERVER_PORT).unwrap().to_string());
        assert_eq!(Vec::from_iter(addresses), ["s7:7400", "s8:1", "[::1]:7400"]);
    }
}
