//! A failover waits for neither the name server nor the reader of a log.

use std::io::{self, ErrorKind, PipeWriter, Write};

use onecopy_client::Placement;
use onecopy_launch::Process;
use rustix::fs::{OFlags, fcntl_setfl};

use crate::common::{Onecopy, TestCluster, assert_holds, eventually, fill, server};
use crate::ipv6::on_own_host;

/// The commands go by a file with addresses, as a new process does need its names looked up.
const LOSE_THE_NAMES_AND_THE_LEADER: &str = r#"
    echo 127.0.0.1 store.invalid >hosts; mount --bind hosts /etc/hosts
    echo nameserver 127.0.0.1 >resolv.conf; mount --bind resolv.conf /etc/resolv.conf
    "$0" init 127.0.0.1:7400=a 127.0.0.1:7401=b --coordinators 127.0.0.1:7300,127.0.0.1:7301,127.0.0.1:7302 --cluster addresses.toml >&2
    sed 's/127.0.0.1:73/store.invalid:73/' addresses.toml >names.toml
    trap 'kill -KILL $(jobs -p) || :' EXIT
    for id in 0 1 2; do "$0" coordinator --id $id --data data$id --cluster names.toml & pids+=($!); done
    states() { "$0" status --json --cluster addresses.toml | grep -oE '"(leader|follower|recovering|no-majority|unreachable)",?$' | tr -dc 'a-z\n'; }
    until states >states; [[ $(grep -cE 'leader|follower' states) == 3 ]] && grep -q leader states; do ((SECONDS < 120)); sleep 0.1; done
    : >hosts
    kill -KILL "${pids[$(grep -n leader states | cut -d: -f1) - 1]}"
    SECONDS=0
    until states >states; grep -q unreachable states && grep -q leader states; do ((SECONDS < 60)); sleep 0.1; done
    echo elected"#;

#[test]
fn a_leader_is_elected_while_no_name_resolves() {
    let Some(seen) = on_own_host(LOSE_THE_NAMES_AND_THE_LEADER) else { return };
    assert_eq!(seen, "elected\n");
}

fn fill_up(pipe: &mut PipeWriter) {
    fcntl_setfl(&*pipe, OFlags::NONBLOCK).unwrap();
    let full = std::iter::repeat_with(|| pipe.write(b"\n")).find_map(Result::err).unwrap();
    assert_eq!(full.kind(), ErrorKind::WouldBlock);
    fcntl_setfl(&*pipe, OFlags::empty()).unwrap();
}

/// Server 1, with a log that is full and that nobody reads.
fn start_with_a_stalled_log(cluster: &TestCluster) -> (Process, io::PipeReader) {
    let (reader, mut writer) = io::pipe().unwrap();
    fill_up(&mut writer);
    let call = Onecopy::new("server --id 1 --data").arg(cluster.data_dir(server(1)));
    let mut call = call.cluster(cluster.file_path());
    call.command.stderr(writer);
    (Process(call.spawn()), reader)
}

#[test]
fn a_server_whose_log_is_not_read_joins_and_takes_over() {
    let mut cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 8MiB").ok();
    cluster.terminate(server(1)).unwrap();
    let _stalled = start_with_a_stalled_log(&cluster);
    cluster.onecopy("status --wait 90s").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..256, 1, Placement::Uncached);
    cluster.kill(server(0));
    assert_holds(&volume, 0..256, 1);
    fill(&volume, 0..256, 2, Placement::Uncached);
}

#[test]
fn a_server_that_fails_exits_though_its_log_is_not_read() {
    let cluster = TestCluster::start(2);
    let (mut second, _reader) = start_with_a_stalled_log(&cluster);
    eventually("it exits", || second.0.try_wait().unwrap().is_some_and(|it| !it.success()));
}
