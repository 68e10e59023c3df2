//! Loopback ports that stay ours while the process that listens on one is dead.
//!
//! Outgoing connections cannot take them, as they lie outside the kernel's ephemeral range, or else
//! stay bound. Other local clusters will not, as each claims a TCP port by holding the UDP port of
//! the same number.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::{fs, io};

use rand::seq::SliceRandom;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};

/// Below this, ports tend to belong to well-known services.
const LOWEST: u16 = 10_000;
const EPHEMERAL_RANGE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// A claim on a loopback port, which ends when this is dropped.
#[derive(Debug)]
pub struct Port {
    number: u16,
    _claim: UdpSocket,
    _probe: Option<OwnedFd>,
}

impl Port {
    /// Claims this very port, if it is free.
    pub fn claim(number: u16) -> io::Result<Self> {
        let claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, number))?;
        // The probe never listens, so it is not in the way of the process that will.
        let probe =
            socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        sockopt::set_socket_reuseaddr(&probe, true)?;
        bind(&probe, &claim.local_addr()?)?;
        let probe = ephemeral_range()?.contains(&number).then_some(probe);
        Ok(Self { number, _claim: claim, _probe: probe })
    }

    /// Claims any `count` free ports.
    pub fn claim_any(count: usize) -> io::Result<Vec<Self>> {
        let ephemeral = ephemeral_range()?;
        let mut numbers: Vec<u16> = (LOWEST..=u16::MAX).collect();
        numbers.shuffle(&mut rand::rng());
        // Ephemeral ports come last, for a machine whose range leaves no others.
        numbers.sort_by_key(|number| ephemeral.contains(number));
        numbers
            .into_iter()
            .map(Self::claim)
            .filter(|port| !matches!(port, Err(error) if error.kind() == io::ErrorKind::AddrInUse))
            .chain(std::iter::repeat_with(|| Err(io::ErrorKind::AddrInUse.into())))
            .take(count)
            .collect()
    }

    /// Where to listen.
    pub fn address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.number).into()
    }
}

fn ephemeral_range() -> io::Result<RangeInclusive<u16>> {
    let text = fs::read_to_string(EPHEMERAL_RANGE)?;
    let mut bounds = text.split_whitespace().map(str::parse);
    match (bounds.next(), bounds.next()) {
        (Some(Ok(low)), Some(Ok(high))) => Ok(low..=high),
        _ => Err(io::Error::other(format!("{EPHEMERAL_RANGE} holds no range"))),
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_claimed_port_is_refused_to_others_but_free_to_listen_on() {
        let port = Port::claim_any(1).unwrap().remove(0);
        assert!(Port::claim(port.number).is_err());
        TcpListener::bind(port.address()).unwrap();
    }

    #[test]
    fn an_ephemeral_one_is_kept_from_outgoing_connections() {
        let port = ephemeral_range().unwrap().find_map(|it| Port::claim(it).ok()).unwrap();
        let flags = SocketFlags::CLOEXEC;
        let outgoing = socket_with(AddressFamily::INET, SocketType::STREAM, flags, None).unwrap();
        assert!(bind(&outgoing, &port.address()).is_err());
        TcpListener::bind(port.address()).unwrap();
    }

    #[test]
    fn a_port_with_a_listener_cannot_be_claimed() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert!(Port::claim(listener.local_addr().unwrap().port()).is_err());
    }
}
