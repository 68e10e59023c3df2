//! Which callers a process's ports take, on a host with IPv6 in namespaces of its own.

use std::process::Command;

use crate::common::{BINARY, scratch};

const SET_UP: &str = "ip link set lo up; echo 1 >/proc/sys/net/ipv6/bindv6only";
/// The kernel lists port 9300 in hexadecimal.
const PROBE: &str = r#"
    "$0" init 127.0.0.1:7400=a 127.0.0.1:7401=b --coordinators 127.0.0.1:7300 --cluster cluster.toml >&2
    sed -i 's/127.0.0.1:9300/[fd00::1]:9300/' cluster.toml
    "$0" coordinator --id 0 --data data --cluster cluster.toml &
    trap 'kill -KILL $!' EXIT
    until grep -q ':2454 ' /proc/net/tcp6; do ((SECONDS < 120)); sleep 0.1; done
    exec 3<>/dev/tcp/127.0.0.1/9300
    printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3
    head -1 <&3"#;
/// Port 7300 is `1C84`.
const PROBE_A_LATE_NAME: &str = r#"
    ip address add fd00::1/128 dev lo nodad; touch hosts; mount --bind hosts /etc/hosts
    "$0" init 127.0.0.1:7400=a 127.0.0.1:7401=b --coordinators 127.0.0.1:7300 --cluster cluster.toml >&2
    sed -i 's/127.0.0.1:7/store.invalid:7/' cluster.toml
    "$0" coordinator --id 0 --data data --cluster cluster.toml &
    trap 'kill -KILL $!' EXIT
    until grep -q ':1C84 ' /proc/net/tcp{,6}; do ((SECONDS < 120)); sleep 0.1; done
    echo fd00::1 store.invalid >>hosts
    (: <>/dev/tcp/store.invalid/7300) && echo reached || echo refused"#;
/// Each host finds its own name at `127.0.1.1`, and the others' only on IPv6.
const FORM_ON_DEBIAN: &str = r#"
    export ONECOPY_CLUSTER=cluster.toml ONECOPY_TRIAL=1
    for k in 0 1 2; do ip address add fd00::1$k/128 dev lo nodad; echo fd00::1$k s$k.invalid; done >hosts
    mount --bind hosts /etc/hosts
    "$0" init s{0:7400,1:7401,2:7402} --coordinators s0:7300,s1:7301,s2:7302 --shards 24 --ram 1MiB >&2
    sed -i -E 's/"(s.):/"\1.invalid:/' cluster.toml
    trap 'kill -KILL $(jobs -pr)' EXIT
    for k in 0 1 2; do
        sed s/fd00::1$k/127.0.1.1/ hosts >hosts$k
        for role in coordinator server; do
            unshare -m sh -ec 'mount --bind hosts$2 /etc/hosts; exec "$0" $1 --id $2 --data $1$2' "$0" $role $k &
        done
    done
    "$0" status --wait 120s >&2 && echo formed"#;

/// What `script` prints, or `None` if this user may not make the namespaces.
pub fn on_own_host(script: &str) -> Option<String> {
    let dir = scratch();
    let run = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "--mount", "bash", "-ec", script, BINARY]);
        command.current_dir(dir.path()).output()
    };
    if !run(SET_UP).is_ok_and(|it| it.status.success()) {
        eprintln!("skipped: this user may not make a network namespace with IPv6");
        return None;
    }
    let output = run(&format!("{SET_UP}{script}")).unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Some(String::from_utf8(output.stdout).unwrap())
}

#[test]
fn a_metrics_port_on_ipv6_answers_ipv4_callers_whatever_the_hosts_default() {
    let Some(answer) = on_own_host(PROBE) else { return };
    assert!(answer.starts_with("HTTP/1.1 403"), "{answer}");
}

#[test]
fn a_process_is_reached_at_an_ipv6_name_that_was_unknown_at_its_start() {
    let seen = on_own_host(PROBE_A_LATE_NAME);
    assert_eq!(seen.as_deref(), Some("reached\n"), "not reached at its name");
}

#[test]
fn hosts_with_only_ipv6_form_a_cluster_though_each_has_its_own_name_on_loopback() {
    assert!(on_own_host(FORM_ON_DEBIAN).is_none_or(|seen| seen == "formed\n"));
}
