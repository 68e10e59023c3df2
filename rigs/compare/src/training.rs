//! The loads whose counts guide a release build. `cargo xtask train` runs them.
//!
//! The compiler takes a branch that none of them reaches for rare, so they are many and short.

use std::fs;
use std::path::Path;

use anyhow::Result;
use onecopy_bench::pages::Pages;
use tempfile::NamedTempFile;

use crate::onecopy::{Build, Layout};
use crate::programs::{command, output};

const BENCHES: [&str; 7] = [
    "--workload larkspur --nodes 4 --rate 10k",
    "--workload larkspur --nodes 3 --depth 32",
    "--workload write-heavy --nodes 2",
    "--workload hot-block --nodes 3",
    "--workload table-scans --nodes 1 --lanes 2",
    "--workload scan --nodes 1",
    "--workload ram-hits --nodes 1 --depth 1",
];
const LIBRARY_CALLS: [&str; 3] = [
    "misses blocking:1 blocking:4 queue:2 async:1 engine:1",
    "hot write_if:1x1 update:2x2",
    "runs",
];

pub fn run(build: &Build, disk: &Path) -> Result<()> {
    let flags = "--servers 3 --ram 16MiB --flash-latency 100us".into();
    let plain = Layout { flags, threads: Some(1), ..Layout::default() };
    let real =
        Layout { threads: Some(2), disk: Some(disk.into()), is_encrypted: true, ..plain.clone() };
    let image = NamedTempFile::new_in(disk)?;
    fs::write(&image, Pages::made(0).blocks().as_flattened())?;
    let pages = format!("--pages {}", image.path().display());
    for (turn, layout) in [&plain, &real].into_iter().enumerate() {
        let cluster = build.up(layout)?;
        for (flags, pages) in BENCHES.iter().zip([&pages, ""].iter().cycle().skip(turn)) {
            cluster.bench(format!("{flags} --duration 2s --no-audit {pages}").trim_end())?;
        }
        cluster.stop()?;
    }
    let cluster = build.up(&Layout { flags: "--servers 2 --ram 256MiB".into(), ..plain })?;
    for calls in LIBRARY_CALLS {
        let arguments = format!("{} {calls}", cluster.file.display());
        output(command(build.beside("examples/waits"), &arguments))?;
    }
    cluster.stop()
}
