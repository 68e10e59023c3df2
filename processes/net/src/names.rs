//! Remembers each name's last address, so that a failover needs no name server.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc;
use std::time::Duration;

use onecopy_os::sync::{Mutex, MutexGuard};
use onecopy_os::{clock, thread};
use onecopy_wire::Time;

/// How long a dial waits for a fresh answer, if there is an old one.
const LOOKUP_WAIT: Duration = Duration::from_millis(100);
/// While a look-up hangs, no other of that name begins for this long.
const RETRY: Duration = Duration::from_secs(5);

type Ask = fn(&str) -> io::Result<SocketAddr>;

struct Known {
    address: SocketAddr,
    next_look_up: Time,
}

/// The cluster file and the map bound its size.
static KNOWN: Mutex<BTreeMap<String, Known>> = Mutex::new(BTreeMap::new());

/// Looks up `host:port`. It may block only if this process has never found that name.
pub fn look_up(name: &str) -> io::Result<SocketAddr> {
    name.parse().or_else(|_| look_up_by(name, ask_the_system))
}

fn look_up_by(name: &str, ask: Ask) -> io::Result<SocketAddr> {
    let Some((last, is_due)) = recall(name) else { return learn(name, ask) };
    let ((sender, answer), name) = (mpsc::channel(), name.to_owned());
    if is_due && thread::spawn("resolver", move || drop(sender.send(learn(&name, ask)))).is_ok() {
        return Ok(answer.recv_timeout(LOOKUP_WAIT).ok().and_then(Result::ok).unwrap_or(last));
    }
    Ok(last)
}

/// The last address, and whether the caller is to ask again.
fn recall(name: &str) -> Option<(SocketAddr, bool)> {
    let (mut all, now) = (known()?, clock::now());
    let known = all.get_mut(name)?;
    let is_due = now >= known.next_look_up;
    if is_due {
        known.next_look_up = now + RETRY;
    }
    Some((known.address, is_due))
}

fn learn(name: &str, ask: Ask) -> io::Result<SocketAddr> {
    let found = ask(name);
    match (known(), &found) {
        (Some(mut all), &Ok(address)) => {
            all.insert(name.to_owned(), Known { address, next_look_up: Time::ZERO });
        }
        (Some(mut all), Err(_)) => {
            all.entry(name.to_owned()).and_modify(|it| it.next_look_up = Time::ZERO);
        }
        (None, _) => {}
    }
    found
}

/// A forked child may have inherited it locked, and then goes without.
fn known() -> Option<MutexGuard<'static, BTreeMap<String, Known>>> {
    (0..100).find_map(|_| {
        KNOWN.try_lock().or_else(|| {
            std::thread::sleep(Duration::from_millis(1));
            None
        })
    })
}

/// IPv4 comes first, as a server listens on it if it can.
fn ask_the_system(name: &str) -> io::Result<SocketAddr> {
    let found = name.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    found.ok_or_else(|| io::Error::other(format!("{name} has no IP address")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first(_: &str) -> io::Result<SocketAddr> {
        Ok(([10, 0, 0, 1], 7400).into())
    }

    #[test]
    fn a_name_keeps_its_address_while_the_name_server_is_mute_or_fails() {
        let mute: Ask = |_| loop {
            std::thread::park();
        };
        let failing: Ask = |_| Err(io::Error::other("try again"));
        for (name, ask) in [("mute:7400", mute), ("failing:7400", failing)] {
            let found = look_up_by(name, first).unwrap();
            for _ in 0..3 {
                assert_eq!(look_up_by(name, ask).unwrap(), found);
            }
        }
        assert!(look_up_by("unknown:7400", failing).is_err());
    }

    #[test]
    fn a_host_that_has_moved_is_found_though_the_name_server_is_slow() {
        let slow: Ask = |_| {
            std::thread::sleep(3 * LOOKUP_WAIT);
            Ok(([10, 0, 0, 2], 7400).into())
        };
        let (old, give_up) = (look_up_by("moved:7400", first).unwrap(), clock::now() + 12 * RETRY);
        while look_up_by("moved:7400", slow).unwrap() == old {
            assert!(clock::now() < give_up, "it keeps the old address");
            std::thread::sleep(LOOKUP_WAIT);
        }
    }
}
