//! Tells every process of a revocation, and waits until each refuses the credential for good.

use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, Control, Role, ServerEntry};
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
        let coordinators = control.announce_revocation(serial).into_iter();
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
