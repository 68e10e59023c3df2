//! The cluster file as people type and save it, and data directories.

use std::time::Duration;

use onecopy_cluster::{ClusterFile, DataDir, DataDirError, Role, format_size, parse_size};
use onecopy_wire::{ClusterId, ServerId};

const PLAIN: &str = r#"id = "00000000000000ab"
ram = "64GiB"

[[coordinator]]
id = 0
address = "db1:7400"

[[server]]
id = 0
address = "db1:7401"
domain = "rack1"

[[server]]
id = 1
address = "[::1]:7401"
domain = "rack2"
"#;

fn with(old: &str, new: &str) -> Result<ClusterFile, String> {
    assert!(PLAIN.contains(old));
    ClusterFile::parse(&PLAIN.replace(old, new)).map_err(|error| error.to_string())
}

#[test]
fn it_reads_the_same_however_it_was_saved() {
    let plain = ClusterFile::parse(PLAIN).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("cluster.toml");
    let windows = format!("\u{feff}{}", PLAIN.replace('\n', "\r\n"));
    let untidy = PLAIN.replace('\n', "  # a note\n\n\t").replace("\"db1:7400\"", "' db1:7400 '");
    for text in [&windows, &untidy, PLAIN.trim_end(), &PLAIN.replace("00000000000000ab", "AB")] {
        std::fs::write(&path, text).unwrap();
        assert_eq!(ClusterFile::load(&path).unwrap(), plain.clone().at(&path), "{text}");
    }
    plain.save(&path).unwrap();
    assert_eq!(ClusterFile::load(&path).unwrap(), plain.at(&path));
}

#[test]
fn sizes_and_times_take_any_usual_spelling() {
    let decimal = ["'64gb'", "'64 GB'", "'64G'", "64000000000"].map(|it| (it, 64_000_000_000));
    let binary = ["'64 GiB'", "' 64gib '", "'0.0625TiB'"].map(|it| (it, 64 << 30));
    for (text, bytes) in decimal.into_iter().chain(binary) {
        assert_eq!(with("\"64GiB\"", text).unwrap().ram, bytes, "{text}");
        assert_eq!(parse_size(&format_size(bytes)), Ok(bytes));
    }
    for text in ["250us", "250 us", "250µs", "0.25ms", "250US"] {
        let file = with("ram", &format!("flash_latency = '{text}'\nram")).unwrap();
        assert_eq!(file.flash_latency, Duration::from_micros(250), "{text}");
    }
}

#[test]
fn a_mistake_is_named_with_its_place_or_its_remedy() {
    let cases: [(_, _, &[&str]); 18] = [
        ("ram", "rma", &["line 2", "`rma`", "`ram`"]),
        ("domain = \"rack2\"", "domian = \"rack2\"", &["line 16", "`domian`"]),
        ("64GiB", "64 gigs", &["line 2", "64MiB"]),
        ("64GiB", "-1GiB", &["line 2", "no size"]),
        ("64GiB", "99999999999TiB", &["line 2", "no size"]),
        ("\"64GiB\"", "64", &["`ram` is 64 bytes", "unit"]),
        ("\"64GiB\"", "64GiB", &["line 2"]),
        ("ram", "poll = 50\nram", &["line 2", "250us"]),
        ("ram", "threads = 0\nram", &["`threads` is 0", "from 1 to 64"]),
        ("ram", "threads = -2\nram", &["line 2", "threads"]),
        ("ram", "threads = 'many'\nram", &["line 2", "threads"]),
        ("id = 1", "id = 1\nthreads = 65", &["`threads` is 65", "leave it out"]),
        ("db1:7400", "db1", &["line 6", "HOST:PORT"]),
        ("db1:7400", "DB1:7401", &["two processes have the address db1:7401"]),
        ("id = 1", "id = 0", &["two servers have id 0"]),
        ("rack2", " RACK1", &["one failure domain"]),
        ("domain = \"rack2\"", "", &["server 1 has no `domain`"]),
        ("[[coordinator]]\nid = 0\naddress = \"db1:7400\"", "", &["1, 3 or 5 coordinators"]),
    ];
    for (old, new, expected) in cases {
        let error = with(old, new).unwrap_err();
        assert!(expected.iter().all(|words| error.contains(words)), "{new}: {error}");
    }
}

#[test]
fn the_manuals_example_is_a_valid_file() {
    let page = include_str!("../../../docs/cluster-file.md");
    let example = page.split("```").find_map(|block| block.strip_prefix("toml")).unwrap();
    assert_eq!(ClusterFile::parse(example).unwrap().coordinators.len(), 3);
}

#[test]
fn a_directory_serves_one_process_of_one_cluster() {
    let dir = tempfile::tempdir().unwrap();
    let open = |cluster, role| DataDir::open(dir.path().join("new/data"), ClusterId(cluster), role);
    let server = Role::Server(ServerId(0));
    let held = open(1, server).unwrap();
    assert!(matches!(open(1, server), Err(DataDirError::InUse { .. })));
    drop(held);
    assert!(matches!(open(2, server), Err(DataDirError::OtherCluster { .. })));
    assert!(matches!(open(1, Role::Coordinator(0)), Err(DataDirError::OtherRole { .. })));
    open(1, server).unwrap();
}
