//! The goal that times hits while an operator's tools look on.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use onecopy_cluster::ClusterFile;
use onecopy_compare::Report;
use onecopy_launch::{Process, spawn_tied};

use super::larkspur::Site;
use super::table::*;
use super::{Contest, Setting};
use crate::onecopy::Cluster;

const SCRAPE_GAP: Duration = Duration::from_secs(1);
/// So that audits of a cluster that is still empty do not take a core.
const AUDIT_GAP: Duration = Duration::from_millis(100);

pub fn watched(setting: &Setting) -> Result<Contest<'_>> {
    const AUDIT: Column = ("longest audit, s", |it| it.figure("/longest_audit"));
    let site = Site::of_full_twelfth(setting)?;
    let pace = format!("--rate {}", site.peak_rate());
    let conditions = site.conditions(&format!("{} reads/s", site.peak_rate()));
    let mut contenders = site.builds(" quiet", &pace);
    contenders.extend(setting.each_build(" watched", move |build, seed| {
        let cluster = build.up(&site.layout)?;
        under_tools(&cluster, || cluster.bench(&site.bench_flags(&pace, seed)))
    }));
    Ok(Contest { conditions, columns: &[READS, HIT_MEAN, HIT_P50, HIT_P99, AUDIT], contenders })
}

/// Beside `top`, a scrape of every process each second, and one audit after another.
fn under_tools(cluster: &Cluster, run: impl FnOnce() -> Result<Report>) -> Result<Report> {
    let (mut top, is_over) = (start_top(cluster)?, AtomicBool::new(false));
    let repeat = |gap, step: &dyn Fn() -> Result<()>| {
        let mut longest = Duration::ZERO;
        while !is_over.load(Relaxed) {
            let began = Instant::now();
            step()?;
            longest = longest.max(began.elapsed());
            thread::sleep(gap);
        }
        anyhow::Ok(longest)
    };
    thread::scope(|scope| {
        let scrapes = scope.spawn(|| repeat(SCRAPE_GAP, &|| scrape(cluster)));
        let audits = scope.spawn(|| repeat(AUDIT_GAP, &|| cluster.audit()));
        let report = run();
        is_over.store(true, Relaxed);
        let [scrapes, audits] = [scrapes, audits].map(|it| it.join().expect("a tool panicked"));
        let mut report = scrapes.and(report)?;
        ensure!(top.0.try_wait()?.is_none(), "top has ended");
        report.add("longest_audit", audits?.as_secs_f64());
        Ok(report)
    })
}

/// `script` gives it a terminal.
fn start_top(cluster: &Cluster) -> Result<Process> {
    let mut script = Command::new("script");
    script.args(["-qc", r#"exec "$BINARY" top --cluster "$FILE""#, "/dev/null"]);
    script.env("BINARY", &cluster.binary).env("FILE", &cluster.file);
    script.stdin(Stdio::piped()).stdout(Stdio::null());
    Ok(Process(spawn_tied(script)?))
}

fn scrape(cluster: &Cluster) -> Result<()> {
    let file = ClusterFile::load(&cluster.file)?;
    let token = fs::read_to_string(file.credentials.join("metrics.token"))?;
    let servers = file.servers.iter().map(|it| &it.metrics);
    for address in servers.chain(file.coordinators.iter().map(|it| &it.metrics)).flatten() {
        let (mut stream, mut answer) = (TcpStream::connect(address.as_str())?, String::new());
        let request = format!("GET /metrics HTTP/1.1\r\nAuthorization: Bearer {}", token.trim());
        stream.write_all(format!("{request}\r\n\r\n").as_bytes())?;
        stream.read_to_string(&mut answer)?;
        ensure!(answer.starts_with("HTTP/1.1 200"), "{address} answered {answer}");
    }
    Ok(())
}
