//! Where a process can be dialled.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::sync::mpsc;
use std::time::Duration;
use std::{fmt, io, thread};

use onecopy_net::socket;
use serde::{Deserialize, Serialize};

/// A mute name server must not hold up a start.
const OWN_NAME_PATIENCE: Duration = Duration::from_secs(1);

/// A host name or an IP address, and a port. A name is looked up at every dial.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

impl Address {
    /// Where a process here serves metrics, if `init` gave the one at `other` its `metrics`.
    pub fn for_metrics_like(&self, other: &Self, metrics: &Option<Self>) -> Option<Self> {
        let is_exposed = [false, true].into_iter().find(|&it| other.for_metrics(it) == *metrics);
        is_exposed.and_then(|it| self.for_metrics(it))
    }

    /// The address as it was written, but in lower case.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Its name or IP address.
    pub fn host(&self) -> &str {
        split(&self.0).expect("checked when it was parsed").0
    }

    /// Looks the host up, which may block.
    pub fn resolve(&self) -> io::Result<SocketAddr> {
        socket::look_up(&self.0)
    }

    /// Where the owner of this address listens: on it if it is loopback, else on every interface.
    pub fn listen_on(&self) -> SocketAddr {
        let (host, port) = split(&self.0).expect("checked when it was parsed");
        match self.0.parse::<SocketAddr>() {
            Ok(literal) if literal.ip().is_loopback() => literal,
            Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
            // Many machines map their own name to loopback, so no other name means that.
            _ if host.eq_ignore_ascii_case("localhost") => (Ipv4Addr::LOCALHOST, port).into(),
            _ => (Ipv4Addr::UNSPECIFIED, port).into(),
        }
    }

    /// What its owner binds: [`Self::listen_on`], with IPv6 too unless others find IPv4 under the name.
    /// It looks the host up, which may block for a second.
    pub fn to_bind(&self) -> SocketAddr {
        match self.0.parse::<SocketAddr>() {
            Ok(_) => self.listen_on(),
            Err(_) => self.to_bind_by(Self::resolve),
        }
    }

    fn to_bind_by(&self, resolve: fn(&Self) -> io::Result<SocketAddr>) -> SocketAddr {
        let ((answer, answers), address) = (mpsc::channel(), self.clone());
        thread::spawn(move || answer.send(resolve(&address)));
        self.to_bind_if_at(answers.recv_timeout(OWN_NAME_PATIENCE).ok().and_then(Result::ok))
    }

    fn to_bind_if_at(&self, found: Option<SocketAddr>) -> SocketAddr {
        let usual = self.listen_on();
        // Debian maps a machine's own name to `127.0.1.1`, which says nothing of what others dial.
        let public = found.filter(|at| !at.ip().is_loopback());
        let may_be_dialled_over_ipv6 = public.map_or_else(socket::has_ipv6, |at| at.is_ipv6());
        if usual.ip().is_unspecified() && may_be_dialled_over_ipv6 {
            return (Ipv6Addr::UNSPECIFIED, usual.port()).into();
        }
        usual
    }

    /// Whether only its own machine can dial it.
    pub fn is_loopback(&self) -> bool {
        self.listen_on().ip().is_loopback()
    }

    /// Whether both name one machine, as far as can be told without a look-up.
    pub fn shares_host(&self, other: &Self) -> bool {
        self.host() == other.host() || self.is_loopback() && other.is_loopback()
    }

    /// The usual address for its owner's metrics: 2,000 ports up, on its host or on loopback.
    pub fn for_metrics(&self, is_exposed: bool) -> Option<Self> {
        let (host, port) = split(&self.0)?;
        let host = if is_exposed { host } else { "127.0.0.1" };
        Some(Self(format!("{host}:{}", port.checked_add(2000)?)))
    }

    /// Where the owner of this address can dial itself.
    pub fn for_itself(&self) -> Self {
        match self.listen_on() {
            own if !own.ip().is_unspecified() => own.into(),
            SocketAddr::V4(own) => SocketAddr::from((Ipv4Addr::LOCALHOST, own.port())).into(),
            SocketAddr::V6(own) => SocketAddr::from((Ipv6Addr::LOCALHOST, own.port())).into(),
        }
    }
}

fn split(text: &str) -> Option<(&str, u16)> {
    let (host, port) = text.rsplit_once(':')?;
    Some((host, port.parse().ok().filter(|&port| port != 0)?))
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let is_name = |host: &str| {
            !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
        };
        match split(text) {
            Some((host, _)) if is_name(host) || text.parse::<SocketAddr>().is_ok() => {
                Ok(Self(text.to_ascii_lowercase()))
            }
            _ => Err(format!("'{text}' is no address; write HOST:PORT, such as 10.0.0.5:7400")),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl ToSocketAddrs for Address {
    type Iter = std::iter::Once<SocketAddr>;

    fn to_socket_addrs(&self) -> io::Result<Self::Iter> {
        self.resolve().map(std::iter::once)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_up_that_is_slow_to_answer_is_not_waited_for() {
        let address: Address = "store:7400".parse().unwrap();
        let bound = address.to_bind_by(|_| {
            thread::sleep(60 * OWN_NAME_PATIENCE);
            Ok("10.0.0.5:7400".parse().unwrap())
        });
        assert_eq!(bound, address.to_bind_if_at(None));
    }

    #[test]
    fn only_a_name_that_others_may_dial_over_ipv6_listens_on_it() {
        let both = if socket::has_ipv6() { "[::]:7400" } else { "0.0.0.0:7400" };
        for (address, found, bound) in [
            ("store:7400", "[fd00::1]:7400", "[::]:7400"),
            ("store:7400", "10.0.0.5:7400", "0.0.0.0:7400"),
            ("store:7400", "[::1]:7400", both),
            ("store:7400", "127.0.1.1:7400", both),
            ("store:7400", "unknown", both),
            ("localhost:7400", "unknown", "127.0.0.1:7400"),
            ("localhost:7400", "[fd00::1]:7400", "127.0.0.1:7400"),
        ] {
            let address: Address = address.parse().unwrap();
            assert_eq!(address.to_bind_if_at(found.parse().ok()).to_string(), bound, "{found}");
        }
    }
}
