//! Tells every process of a revocation, and waits until each refuses the credential for good.

use std::thread;
use std::time::{Duration, Instant};

use onecopy_auth::Credential;
use onecopy_cluster::{Address, ClusterFile, Control, Role, ServerEntry};
use onecopy_net::Connection;
use onecopy_wire::Serial;
use onecopy_wire::inspect::{Answer, Query};

use crate::census::{Census, Silence, dial};
use crate::parallel;

const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
/// Time for an election, a restart or a slow disk.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);

/// `file`, which also refuses each server that another shows to be revoked. It is for when no
/// coordinator can tell.
pub fn with_servers_revocations(file: &ClusterFile) -> ClusterFile {
    Census::take(file, ANSWER_PATIENCE).with_revocations(file)
}

/// The processes that answer with a credential of that authority, even after time to take up a new file.
pub fn still_under(file: &ClusterFile, own: &Credential, authority: Serial) -> Vec<Role> {
    let servers = file.servers.iter().map(|it| (Role::Server(it.id), &it.address));
    let coordinators = file.coordinators.iter().map(|it| (Role::Coordinator(it.id), &it.address));
    let (mut left, began) = (Vec::from_iter(coordinators.chain(servers)), Instant::now());
    let shows_it = |&(role, address): &(Role, &Address)| {
        let (to, deadline) =
            ((address.resolve().ok()?, role.into()), Instant::now() + ANSWER_PATIENCE);
        let pass = Connection::dial(to, own, ANSWER_PATIENCE, deadline).ok()?.peer();
        pass.serials().contains(&authority).then_some(role)
    };
    loop {
        let found = Vec::from_iter(parallel::map(&left, shows_it).into_iter().flatten());
        if found.is_empty() || began.elapsed() > SPREAD_TIMEOUT {
            return found;
        }
        left.retain(|(role, _)| found.contains(role));
        thread::sleep(PAUSE);
    }
}

/// Returns the processes that may still accept the credential, and why. Those that are `shut_out`
/// of the cluster are told too, but not waited for.
pub fn spread_revocation(
    file: &ClusterFile,
    control: &Control,
    serial: Serial,
    shut_out: impl Fn(Role) -> bool,
) -> Vec<(Role, String)> {
    // Without a credential, each dial fails with the cause.
    let signed = file.client_credential().map(|own| own.attest(&[serial].into()));
    let query = Query::Revoke(serial, signed.unwrap_or_default().signature);
    let tell = |server: &ServerEntry| match dial(file, server, ANSWER_PATIENCE)?.ask(&query)? {
        Answer::Revoked => Ok(()),
        other => Err(Silence::from(other)),
    };
    let (mut servers, began) = (file.servers.clone(), Instant::now());
    loop {
        let failures = parallel::map(&servers, |it| {
            tell(it).err().map(|why| (Role::Server(it.id), why.to_string()))
        });
        let coordinators = control.unaware_of_revocation(serial).into_iter();
        let coordinators = coordinators.map(|(id, why)| (Role::Coordinator(id), why));
        let all = failures.into_iter().flatten().chain(coordinators);
        let left = Vec::from_iter(all.filter(|&(role, _)| !shut_out(role)));
        if left.is_empty() || began.elapsed() > SPREAD_TIMEOUT {
            return left;
        }
        servers.retain(|server| left.iter().any(|&(role, _)| role == Role::Server(server.id)));
        thread::sleep(PAUSE);
    }
}
