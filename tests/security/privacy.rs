//! Keys and blocks stay where they belong.

use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::{Arc, Mutex};
use std::thread;

use onecopy_auth::Encryption;
use onecopy_client::{Client, Options, Placement};
use onecopy_cluster::{Address, ClusterFile};
use onecopy_wire::ZERO_BLOCK;

use crate::cluster_with_volumes;
use crate::common::{assert_holds, files, fill, logs, server};

/// What every [`crate::common::pattern`] holds.
const MARK: &str = " round 0><block ";

#[test]
fn keys_and_data_are_closed_to_other_users() {
    let mut cluster = cluster_with_volumes();
    fs::set_permissions(cluster.data_dir(server(0)), Permissions::from_mode(0o755)).unwrap();
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    let keys = &cluster.file().credentials;
    let data = cluster.processes().into_iter().map(|role| cluster.data_dir(role).to_owned());
    for path in files(keys).into_iter().chain(data).chain([keys.clone()]) {
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn blocks_reach_neither_logs_nor_core_dumps() {
    let mut cluster = cluster_with_volumes();
    cluster.set_env("ONECOPY_LOG", "warn,onecopy=trace,openraft=off");
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    let volume = cluster.client(64 << 10).volume("db").unwrap();
    fill(&volume, 0..256, 0, Placement::Keep);
    assert_holds(&volume, 0..256, 0);
    let shown = format!("{}{:?}", logs(cluster.dir()), volume.read(0));
    let as_numbers = format!("{:?}", MARK.as_bytes());
    assert!(!shown.contains(MARK) && !shown.contains(as_numbers.trim_matches(['[', ']'])));

    let read =
        |name| fs::read_to_string(format!("/proc/{}/{name}", cluster.pid(server(0)).unwrap()));
    assert_eq!(read("coredump_filter").unwrap().trim(), "00000000");
    let limits = read("limits").unwrap();
    let core = limits.lines().find(|line| line.contains("core file")).unwrap();
    assert!(core.split_whitespace().skip(4).take(2).eq(["0", "0"]), "{core}");
}

/// A proxy to `target` that keeps what passes, in both directions.
fn tap(target: Address, heard: &Arc<Mutex<Vec<u8>>>) -> Address {
    let (listener, heard) = (TcpListener::bind("127.0.0.1:0").unwrap(), heard.clone());
    let address = listener.local_addr().unwrap();
    let forward = move |mut from: &TcpStream, mut to: &TcpStream| -> io::Result<()> {
        let mut buffer = [0; 16 << 10];
        while let count @ 1.. = from.read(&mut buffer)? {
            heard.lock().unwrap().extend(&buffer[..count]);
            to.write_all(&buffer[..count])?;
        }
        to.shutdown(Shutdown::Write)
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten().map(Arc::new) {
            let far = Arc::new(TcpStream::connect(&target).unwrap());
            for (from, to) in [(near.clone(), far.clone()), (far, near)] {
                let forward = forward.clone();
                thread::spawn(move || forward(&from, &to));
            }
        }
    });
    address.into()
}

#[test]
fn one_end_is_enough_to_keep_blocks_off_the_wire() {
    let cluster = cluster_with_volumes();
    for (encryption, is_readable) in [(Encryption::Remote, true), (Encryption::Always, false)] {
        let (mut file, heard) =
            (ClusterFile { encryption, ..cluster.file().clone() }, Arc::default());
        file.servers.iter_mut().for_each(|it| it.address = tap(it.address.clone(), &heard));
        let client = Client::connect(&file, Options { cache: 0, ..Options::default() }).unwrap();
        let volume = client.volume("db").unwrap();
        fill(&volume, 0..64, 0, Placement::Evict);
        assert_holds(&volume, 0..64, 0);
        let heard = heard.lock().unwrap();
        assert!(heard.len() > 2 * 64 * 8192);
        assert_eq!(String::from_utf8_lossy(&heard).contains(MARK), is_readable);
    }
}

#[test]
fn a_new_volume_never_shows_a_deleted_ones_blocks() {
    let mut cluster = cluster_with_volumes();
    let (holder, reader) = (cluster.client(8 << 20), cluster.client(0));
    let old = holder.volume("db").unwrap();
    let places = [Placement::Keep, Placement::Evict, Placement::Uncached];
    for (start, placement) in (0..).step_by(100).zip(places) {
        fill(&old, start..start + 100, 0, placement);
    }
    // This one misses the deletion, and comes back with the old blocks on its disk.
    cluster.kill(server(1));
    cluster.onecopy("volume delete db --yes").ok();
    cluster.onecopy("volume create db --size 8MiB").ok();
    let assert_empty = |client: &Client| {
        let pages = client.volume("db").unwrap().read_many(0..300).unwrap();
        assert!(pages.iter().all(|page| **page == ZERO_BLOCK));
    };
    [&holder, &reader].into_iter().for_each(assert_empty);

    cluster.restart(server(1)).unwrap();
    cluster.settle();
    cluster.kill(server(0));
    assert_empty(&cluster.client(0));
}
