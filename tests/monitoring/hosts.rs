//! Hosts with a server for each disk. They have names, so the test has a network of its own.

use crate::ipv6::on_own_host;

const GROW: &str = r#"
    export ONECOPY_CLUSTER=cluster.toml ONECOPY_TRIAL=1
    echo 127.0.0.1 a b c >hosts; mount --bind hosts /etc/hosts
    "$0" init a:7400 b:7500 --coordinators 127.0.0.1 --shards 16 --ram 1MiB >&2
    trap 'kill -KILL $(jobs -pr)' EXIT
    "$0" coordinator --id 0 --data coordinator &
    for k in 0 1; do "$0" server --id $k --data server$k & done
    "$0" status --wait 120s >&2
    "$0" add-server c:7600 --disks 2 >&2
    "$0" add-server a --disks 2 >&2
    "$0" add-server a --disks 2 2>&1 | grep -o already
    "$0" add-server a:7402=rack 2>&1 | grep -o 'two domains'
    sed -n '/^id = 2/,$s/^\(address\|domain\) = //p' cluster.toml | xargs"#;

#[test]
fn a_new_host_gets_a_server_for_each_disk_and_a_new_disk_its_hosts_domain() {
    let Some(seen) = on_own_host(GROW) else { return };
    assert_eq!(seen, "already\ntwo domains\nc:7600 c c:7601 c a:7401 a\n");
}
