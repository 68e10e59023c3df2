//! The goals with one caller that writes, on the twelfth's disks.

use std::fs;

use anyhow::{Context, Result};
use onecopy_compare::Report;
use onecopy_wire::BLOCK_SIZE;
use serde_json::json;

use super::larkspur::Site;
use super::table::*;
use super::{Contest, Setting};
use crate::onecopy::Build;
use crate::programs::{command, output};

const WRITES: usize = 6000;
const BLOCKS: u64 = 4096;

pub fn one_write(setting: &Setting) -> Result<Contest<'_>> {
    const AMPLIFICATION: Column = ("disk bytes/byte", |it| {
        Ok(it.figure("/written_bytes_per_s")? / it.figure("/writes_per_s")? / BLOCK_SIZE as f64)
    });
    let site = Site::of_twelfth(setting)?;
    let layout = site.layout.clone();
    let mut contenders = setting.each_build("", move |build, _| {
        let trace = tempfile::NamedTempFile::new()?;
        let lines = (0..WRITES).map(|_| format!("0,W,{}\n", rand::random_range(0..BLOCKS)));
        fs::write(&trace, format!("node,op,block\n{}", String::from_iter(lines)))?;
        build.up(&layout)?.bench(&format!("--depth 1 --trace {}", trace.path().display()))
    });
    contenders.push(site.bare_write(None));
    let columns = &[
        WRITE_P50,
        WRITE_P99,
        ON_DISKS,
        AT_WITNESS,
        IN_TRANSIT,
        AMPLIFICATION,
        SERVER_CORES,
        COORDINATOR_CORES,
    ];
    let conditions = format!("one write at a time, encrypted, {}", site.disks());
    Ok(Contest { conditions, columns, contenders })
}

pub fn write_if(setting: &Setting) -> Result<Contest<'_>> {
    const RATE: Column = ("updates/s", |it| it.figure("/updates_per_s"));
    let layout = Site::of_twelfth(setting)?.layout;
    let contenders = setting.each_build("", move |build: &Build, _| {
        let cluster = build.up(&layout)?;
        let row = format!("{} hot write_if:1x1", cluster.file.display());
        let table = output(command(build.beside("examples/waits"), &row))
            .context("this goal needs each build's `-p onecopy-client --example waits`")?;
        let rate = table.lines().last().and_then(|row| row.split('|').nth(2));
        let rate: f64 = rate.context("`waits` printed no table")?.trim().parse()?;
        Ok(Report::from(json!({ "updates_per_s": rate })))
    });
    let conditions = "one caller's `read` and `write_if` of one block, encrypted".into();
    Ok(Contest { conditions, columns: &[RATE], contenders })
}
