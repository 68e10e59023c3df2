//! A host as an operator types it: `HOST[:PORT][=DOMAIN]`.

use std::str::FromStr;

use anyhow::{Context, Error, Result};
use onecopy_cluster::Address;

pub const SERVER_PORT: u16 = 7400;
pub const COORDINATOR_PORT: u16 = 7300;

#[derive(Clone)]
pub struct Host {
    pub name: String,
    pub port: Option<u16>,
    pub domain: Option<String>,
}

impl Host {
    /// At the port that was typed, or else at `usual`.
    pub fn address(&self, usual: u16) -> Result<Address> {
        format!("{}:{}", self.name, self.port.unwrap_or(usual)).parse().map_err(Error::msg)
    }
}

impl FromStr for Host {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_gap = |c: char| c.is_whitespace() || c == '=' || c == ',';
        let text = text.trim().to_lowercase();
        let (address, domain) = text.split_once(is_gap).unwrap_or((&text, ""));
        let domain = Some(domain.trim_matches(is_gap).to_owned()).filter(|it| !it.is_empty());
        let (name, port) = match address.rsplit_once(':').filter(|_| !address.ends_with(']')) {
            Some((name, port)) => (name, Some(port)),
            None => (address, None),
        };
        let port = port.map(str::parse).transpose().ok().with_context(|| {
            format!("{address:?} is no host; write HOST or HOST:PORT, and IPv6 in brackets")
        })?;
        Ok(Self { name: name.into(), port, domain })
    }
}

/// One host a line, with `#` before comments.
pub fn list(text: &str) -> Result<Vec<Host>> {
    let lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']);
    let lines = lines.map(|line| line.split('#').next().unwrap_or_default().trim());
    lines.filter(|line| !line.is_empty()).map(str::parse).collect()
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
