//! PostgreSQL's own suites for recovery, logical replication and backups, with each node on a volume.

mod files;

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use onecopy_launch::{Spec, Threads};
use tempfile::TempDir;

use crate::common::{PATIENCE, TestCluster};
use crate::regression::CAUSES;
use crate::site::{BUILD, Site, ok};

const MOST_NODES: usize = 12;
const LIMIT: &str = "4m";

#[derive(Clone, Copy, PartialEq)]
enum Hosts {
    Kept,
    /// A node that was down starts from its volume and its settings alone.
    Lost,
    /// The same, and the WAL has no images of pages that recovery could start from.
    LostWithoutFullPages,
}

/// `suite` is a directory of PostgreSQL's `src`, and `test` is the stem of a file in its `t`.
fn assert_passes(suite: &str, test: &str, hosts: Hosts) {
    // The cheapest cluster, as a file has a single core.
    let (servers, threads) = (Some(2), Some(Threads::Each(1)));
    let spec = Spec { servers, threads, ram: Some(16 << 20), ..Spec::default() };
    let site = Site::on(TestCluster::with(&spec), "1GiB");
    let source = BUILD.join("source/src");
    site.sh("mkdir suite logs");
    site.copy(&source.join(suite).join("t"), "suite/t");
    for part in ["perl", "regress/pg_regress", "regress/regress.so"] {
        site.copy(&source.join("test").join(part), ".");
    }
    let module = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/postgres/suites/OnVolumes.pm");
    site.copy(Path::new(module), "perl");
    omit_passages(&site.path(&format!("suite/t/{test}.pl")));
    site.sh("initdb --no-sync --auth trust --no-locale template");
    if hosts == Hosts::LostWithoutFullPages {
        site.sh("echo full_page_writes = off >>template/postgresql.conf");
    }

    let mut perl = site.command(&format!("timeout {LIMIT} perl -MOnVolumes t/{test}.pl"));
    perl.current_dir(site.path("suite")).envs(PATHS.map(|(name, path)| (name, site.path(path))));
    perl.envs([("enable_injection_points", "no"), ("with_icu", "no"), ("TAR", "tar")]);
    perl.env("PG_TEST_TIMEOUT_DEFAULT", PATIENCE.as_secs().to_string());
    perl.env("VOLUMES", make_volumes(&site).join(" "));
    perl.envs((hosts != Hosts::Kept).then_some(("LOSE_HOSTS", "1")));
    let output = File::create(site.path("logs/output")).unwrap();
    let status = perl.stdout(output.try_clone().unwrap()).stderr(output).status().unwrap();

    let steps = read(&site.path(&format!("logs/regress_log_{test}")));
    assert!(status.success(), "{status}\n{}", explain(&site, &steps));
    let checks = read(&site.path("logs/output")).lines().filter(|it| it.starts_with("ok")).count();
    let [starts, rebuilds] = ["# started on", "# rebuilt"].map(|it| steps.matches(it).count());
    println!("{checks} checks, {starts} starts, {rebuilds} rebuilds");
    assert!(
        checks > 0 && starts > 0 && (rebuilds > 0) == (hosts != Hosts::Kept),
        "it tried nothing"
    );
}

fn omit_passages(file: &Path) {
    let mut text = fs::read_to_string(file).unwrap();
    for (_, from, until) in files::OMITTED.iter().filter(|it| file.ends_with(it.0)) {
        let start = text.find(from).expect(from);
        text.replace_range(start..start + text[start..].find(until).expect(until), "");
    }
    fs::write(file, text).unwrap();
}

/// Variables that name a file of the site.
const PATHS: [(&str, &str); 8] = [
    ("ONECOPY_CLUSTER", "cluster.toml"),
    ("PERL5LIB", "perl"),
    ("TMPDIR", ""),
    ("TESTLOGDIR", "logs"),
    ("TESTDATADIR", "nodes"),
    ("INITDB_TEMPLATE", "template"),
    ("PG_REGRESS", "pg_regress"),
    ("REGRESS_SHLIB", "regress.so"),
];

fn make_volumes(site: &Site) -> Vec<String> {
    let names = Vec::from_iter((0..MOST_NODES).map(|node| format!("node-{node}")));
    for name in &names {
        site.cluster.onecopy(&format!("volume create {name} --size 64GiB")).ok();
    }
    site.allow_volumes(&names);
    names
}

/// Keeps the logs, and picks from them what failed and what may have caused that.
fn explain(site: &Site, steps: &str) -> String {
    let kept = TempDir::with_prefix_in("failed-", &*BUILD).unwrap().keep();
    ok(Command::new("cp").arg("-rT").arg(site.path("logs")).arg(&kept));
    let output = read(&kept.join("output"));
    let mut report = Vec::from_iter(
        output.lines().filter(|it| !it.starts_with("ok")).take(30).map(String::from),
    );
    report.push(last(steps.lines(), 20));
    for log in
        crate::common::files(&kept).iter().filter(|it| it.extension().is_some_and(|it| it == "log"))
    {
        let is_cause = |line: &&str| CAUSES.iter().chain(&["FATAL"]).any(|it| line.contains(it));
        report.push(format!("{log:?}:\n{}", last(read(log).lines().filter(is_cause), 8)));
    }
    format!("{}\nthe whole logs are in {kept:?}", report.join("\n"))
}

fn last<'a>(lines: impl Iterator<Item = &'a str>, count: usize) -> String {
    let lines = Vec::from_iter(lines.map(|it| format!("{it:.300}")));
    lines[lines.len().saturating_sub(count)..].join("\n")
}

fn read(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into()
}
