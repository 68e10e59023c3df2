//! `init`, and what every command does before it reaches a cluster.

mod common;

use std::collections::BTreeSet;
use std::fs;

use common::{Onecopy, scratch};
use onecopy_cluster::ClusterFile;
use onecopy_wire::lanes::LaneTable;

fn addresses(file: &ClusterFile) -> (Vec<&str>, Vec<&str>) {
    let coordinators = file.coordinators.iter().map(|entry| entry.address.as_str());
    (coordinators.collect(), file.servers.iter().map(|entry| entry.address.as_str()).collect())
}

#[test]
fn servers_on_one_host_get_their_own_ports_and_never_mirror_each_other() {
    let dir = scratch();
    let path = dir.path().join("cluster.toml");
    let printed = Onecopy::new("init a,a b:7400 b [::1] --ram 1GiB").cluster(&path).ok();
    assert!(printed.contains("onecopy server --id 4 --data DIR"), "{printed}");
    let file = ClusterFile::load(&path).unwrap();
    let (coordinators, servers) = addresses(&file);
    assert_eq!(coordinators, ["a:7300", "b:7300", "[::1]:7300"]);
    assert_eq!(servers, ["a:7400", "a:7401", "b:7400", "b:7401", "[::1]:7400"]);
    assert_eq!(file.ram, 1 << 30);
    let token = fs::read(file.credentials.join("metrics.token")).unwrap();
    assert_eq!(file.metrics_tokens, [onecopy_auth::TokenDigest::of(&token)]);
    for shard in file.initial_map().unwrap().shards {
        assert_ne!(shard.home[0].0 / 2, shard.home[1].0 / 2);
    }
}

#[test]
fn a_new_cluster_has_the_shards_to_grow_16_times_and_no_more_links_for_them() {
    let dir = scratch();
    let init = |name: &str, servers: usize, flags: &str| {
        let hosts = Vec::from_iter((0..servers).map(|id| format!("s{id}"))).join(",");
        Onecopy::new(&format!("init {hosts} {flags}")).cluster(&dir.path().join(name))
    };
    let shards_and_links = |name: &str, servers, flags| {
        init(name, servers, flags).ok();
        let file = ClusterFile::load(dir.path().join(name)).unwrap();
        let shards = file.initial_map().unwrap().shards;
        let lanes =
            Vec::from_iter(file.servers.iter().map(|it| LaneTable::deal(it.id, &shards, 4)));
        let links = BTreeSet::from_iter(shards.iter().map(|entry| {
            BTreeSet::from(entry.home.map(|id| (id, lanes[id.0 as usize].lane_of(entry.shard))))
        }));
        (shards.len(), links.len())
    };
    let (_, links) = shards_and_links("a", 3, "--shards 24");
    assert_eq!(shards_and_links("b", 3, ""), (256, links));
    assert_eq!(shards_and_links("c", 3, "--shards 1000").0, 1000);
    let (_, links) = shards_and_links("d", 36, "--shards 288");
    assert_eq!(shards_and_links("e", 36, ""), (36 * 16 * 5, links));
    for flags in ["--shards 23", "--shards 6145"] {
        init("f", 3, flags).fails("must be from 24 to 6144");
        assert!(!dir.path().join("f").exists());
    }
}

#[test]
fn each_disk_gets_a_server_and_no_host_is_in_two_domains() {
    let dir = scratch();
    let path = dir.path().join("cluster.toml");
    let init = |line: &str| Onecopy::new(&format!("init {line}")).cluster(&path);
    init("a=one a=two b=three c=four").fails("a would be in two domains");
    init("a:65535 b c --disks 2").fails("a has no port left");
    init("a b:8000 c --disks 2").ok();
    let file = ClusterFile::load(&path).unwrap();
    let (coordinators, servers) = addresses(&file);
    assert_eq!(coordinators, ["a:7300", "b:7300", "c:7300"]);
    assert_eq!(servers, ["a:7400", "a:7401", "b:8000", "b:8001", "c:7400", "c:7401"]);
    let shards = file.initial_map().unwrap().shards;
    assert!(shards.iter().all(|shard| shard.home[0].0 / 2 != shard.home[1].0 / 2));
}

#[test]
fn a_list_saved_on_windows_spreads_the_coordinators_over_its_racks() {
    let dir = scratch();
    let (list, path) = (dir.path().join("my hosts.txt"), dir.path().join("cluster.toml"));
    let text =
        "\u{feff}A1 Rack 1\r\n\r\n# spare\r\n a2\track 1 # new\r\nb1=two\r\nc1:9000, three\r\n";
    fs::write(&list, text).unwrap();
    Onecopy::new("init --hosts").arg(&list).cluster(&path).ok();
    let file = ClusterFile::load(&path).unwrap();
    assert_eq!(addresses(&file).0, ["a1:7300", "b1:7300", "c1:7300"]);
    let domains = Vec::from_iter(file.servers.iter().flat_map(|entry| entry.domain.as_deref()));
    assert_eq!(domains, ["rack 1", "rack 1", "two", "three"]);
}

#[test]
fn five_hosts_get_five_coordinators_and_no_rack_of_three_has_a_majority() {
    for (hosts, wanted) in [
        ("a=1 b=1 c=1 d=1 e=2 f=2 g=2 h=3", "a e h b f"),
        ("a b c d e", "a b c d e"),
        ("a a b c d", "a b c"),
        ("a=1 b=1 c=1 d=2 e=3", "a d e"),
    ] {
        let dir = scratch();
        let path = dir.path().join("cluster.toml");
        Onecopy::new(&format!("init {hosts}")).cluster(&path).ok();
        let file = ClusterFile::load(&path).unwrap();
        assert_eq!(addresses(&file).0.join(" ").replace(":7300", ""), wanted);
    }
}

#[test]
fn two_sites_get_a_warning_unless_a_coordinator_is_outside_both() {
    for (flags, is_crowded) in [("", true), ("--coordinators a,c,elsewhere", false)] {
        let dir = scratch();
        let line = format!("init a=east b=east c=west d=west {flags}");
        let output = Onecopy::new(&line).cluster(&dir.path().join("cluster.toml")).output();
        let remarks = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{remarks}");
        assert_eq!(remarks.contains("\"east\" has 2 of the coordinators"), is_crowded, "{remarks}");
    }
}

#[test]
fn it_writes_no_key_for_tuning_or_trials() {
    let dir = scratch();
    let path = dir.path().join("cluster.toml");
    Onecopy::new("init a b c").cluster(&path).ok();
    let text = fs::read_to_string(&path).unwrap();
    for key in ["trial", "latency", "poll", "sharing", "population", "read_ahead", "fence"] {
        assert!(!text.contains(key), "{text}");
    }
}

#[test]
fn a_list_never_splits_a_rack() {
    let dir = scratch();
    let (list, path) = (dir.path().join("hosts"), dir.path().join("cluster.toml"));
    let init = |text: &str| {
        fs::write(&list, text).unwrap();
        Onecopy::new("init --hosts").arg(&list).cluster(&path)
    };
    for (text, cause) in [
        ("a rack1 ssd\nb rack1 hdd\nc rack2 ssd", "line 1, \"a rack1 ssd\""),
        ("a,r1\r\nb,r1,hdd\r\nc,r2", "line 2"),
        ("a=r1\nb=r1 2\nc=r2", "remove the other columns"),
        ("a rack 1 ssd\nb rack 1 hdd\nc rack 2 ssd", "remove the other columns"),
        ("a rack1\nb Rack-01\nc rack2", "look like one"),
        ("Host,Rack\na,1\nb,1\nc,2", "a heading"),
        ("Storage servers\na r1\nb r1\nc r2", "a heading"),
        ("Machine,Domain\na,r1\nb,r1\nc,r2", "a heading"),
        ("r1 a\nr2 b\nr3 c\nr1 d", "line 4"),
        ("rack1 a\nrack2 b\nrack3 c", "look swapped"),
        ("east,10.0.0.1\nwest,10.0.0.2\nnorth,10.0.0.3", "look swapped"),
        ("a \"r1\nb r1\nc r2", "not closed"),
    ] {
        init(text).fails(cause);
        assert!(!path.exists(), "{text}");
    }
    let pasted = "a rack1 ssd\nb rack1 hdd\nc rack2 ssd";
    Onecopy::new("init").arg(pasted).cluster(&path).fails("remove the other columns");
    init("\"a\",\"US east #1\",\nb;'us east #1' # new\n,,\nc r1-11\nd r11-1").ok();
    let file = ClusterFile::load(&path).unwrap();
    let domains = Vec::from_iter(file.servers.iter().flat_map(|entry| entry.domain.as_deref()));
    assert_eq!(domains, ["us east #1", "us east #1", "r1-11", "r11-1"]);
}

#[test]
fn a_list_that_makes_no_safe_cluster_writes_no_file() {
    let dir = scratch();
    let path = dir.path().join("cluster.toml");
    for (line, cause) in [
        ("init a b", "three coordinators need three hosts"),
        ("init a --coordinators a", "at least 2 servers"),
        ("init a a --coordinators a", "one failure domain"),
        ("init a=r1 b=r2 c", "server 2 has no `domain`"),
        ("init a:1 a:1 b c", "two processes have the address a:1"),
        ("init a b c --coordinators a,b", "1, 3 or 5 coordinators"),
        ("init a b c:port", "is no host"),
        ("init a b c/d", "is no address"),
        ("init a b c --ram 12", "less than one block"),
        ("init --hosts missing.txt", "cannot read"),
    ] {
        Onecopy::new(line).cluster(&path).fails(cause);
        assert!(!path.exists(), "{line}");
    }
}

#[test]
fn an_existing_cluster_file_is_never_replaced() {
    let dir = scratch();
    let path = dir.path().join("cluster.toml");
    Onecopy::new("init a b c").cluster(&path).ok();
    let before = fs::read(&path).unwrap();
    Onecopy::new("init d e f").cluster(&path).fails("exists");
    assert_eq!(fs::read(&path).unwrap(), before);
}

#[test]
fn a_missing_cluster_or_a_bad_flag_is_named() {
    Onecopy::new("status").fails("pass --cluster FILE or set ONECOPY_CLUSTER");
    Onecopy::new("audit --cluster missing.toml").fails("cannot read the cluster file missing.toml");
    Onecopy::new("volume create v --size lots").fails("'lots' is no size");
    Onecopy::new("up --dir d --flash-latency 250").fails("'250' is no time");
    Onecopy::new("up --dir d --servers 1").fails("1 is not in 2..");
    Onecopy::new("read v one").fails("invalid value 'one'");
}

#[test]
fn a_credential_may_last_past_the_last_date_of_a_certificate() {
    let dir = scratch();
    let path = dir.path().join("cluster.toml");
    Onecopy::new("init a b c").cluster(&path).ok();
    for life in ["9999y", "9999999d", "500000000000y"] {
        Onecopy::new(&format!("credential issue admin eve --valid-for {life}")).cluster(&path).ok();
    }
}
