//! The policy's behaviour, and the baselines', on loads whose right answer is known.

use std::fmt::Write;

use clap::{Parser, ValueEnum};
use onecopy_bench::Workload;
use onecopy_plan::{Options, Report, Row, draw, predict};
use onecopy_wire::block::mix;

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    options: Options,
}

fn plan(flags: &str) -> Report {
    let line = Line::parse_from(["plan"].into_iter().chain(flags.split(' ')));
    predict(&line.options).unwrap()
}

/// Replays one node's reads.
fn replay(blocks: impl Iterator<Item = u64>, flags: &str) -> Row {
    let mut text = String::from("node,op,block\n");
    blocks.for_each(|block| writeln!(text, "0,R,{block}").unwrap());
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    plan(&format!("--trace {} {flags}", file.path().display())).rows[0]
}

fn laps(length: u64, count: usize) -> impl Iterator<Item = u64> {
    (0..length).cycle().take(length as usize * count)
}

#[test]
fn a_loop_that_fits_only_both_levels_needs_exclusion() {
    let row = replay(laps(4000, 10), "--cache 60% --ram 60% --skip 50%");
    assert_eq!(row.counts().map(|it| it.flash_reads), [20_000, 0, 0, 0]);
}

#[test]
fn a_loop_that_does_not_fit_is_kept_in_part() {
    let row = replay(laps(8000, 20), "--cache 5% --ram 45% --skip 50%");
    let [lru, demote, onecopy, belady] = row.counts().map(|it| it.flash_per_1000_accesses);
    assert_eq!((lru, demote, belady.round()), (1000.0, 1000.0, 500.0));
    assert!(onecopy < 600.0, "{onecopy}");
}

#[test]
fn blocks_in_use_outlast_a_scan_that_is_not_marked() {
    let in_use = || (0..40_000).map(|draw| mix(draw) % 2000);
    let accesses = in_use().chain(2000..12_000).chain(0..2000);
    // Only the last 2,000 accesses count.
    let row = replay(accesses, "--cache 2.56% --ram 23% --skip 96.154%");
    assert_eq!(row.demote.flash_reads, 2000);
    assert!(row.onecopy.flash_reads < 200, "{row:?}");
}

#[test]
fn a_hot_set_that_moves_is_followed() {
    let accesses = (0..400_000).map(|draw| draw / 80_000 * 8000 + mix(draw) % 8000);
    let row = replay(accesses, "--ram 23%");
    assert!(row.onecopy.flash_reads * 100 <= row.demote.flash_reads * 105, "{row:?}");
}

#[test]
fn a_hot_set_that_is_replaced_after_long_use_costs_about_what_it_costs_demote() {
    for sizes in ["--cache 2.56% --ram 23%", "--cache 12.8% --ram 12.8%"] {
        // Each of five sets fills 78% of the caches, and is read 40 times over.
        let accesses = (0..1_600_000).map(|draw| draw / 320_000 * 8000 + mix(draw) % 8000);
        let row = replay(accesses, &format!("{sizes} --skip 20%"));
        assert!(row.onecopy.flash_reads * 100 <= row.demote.flash_reads * 102, "{row:?}");
    }
}

#[test]
fn every_workload_lies_between_belady_and_demote() {
    for workload in Workload::value_variants() {
        for sizes in ["--cache 2.56% --ram 23%", "--cache 12.8% --ram 12.8%"] {
            let flags = format!("--workload {workload} --size 128MiB --nodes 1 {sizes}");
            let [_, demote, onecopy, belady] =
                plan(&flags).rows[0].counts().map(|it| it.flash_reads);
            assert!(belady <= onecopy && onecopy * 100 <= demote * 102, "{flags}");
        }
    }
}

#[test]
fn caches_of_no_size_and_of_any_size_are_fine() {
    let rows = plan("--workload larkspur --size 8MiB --cache 0 --ram 0,8KiB,1PiB").rows;
    assert_eq!(rows[0].onecopy.flash_share, 1.0);
    assert!(rows[2].onecopy.flash_reads < rows[1].onecopy.flash_reads);
    let row = plan("--workload drift --size 8MiB --cache 1PiB --ram 0 --nodes 1").rows[0];
    assert_eq!(row.onecopy, row.belady);
}

#[test]
fn the_plot_has_each_policy_and_the_name_as_text() {
    let report = Report { load: "<a>&".into(), ..plan("--workload loop --size 8MiB") };
    let svg = draw(&report).unwrap();
    assert!(Row::POLICIES.iter().all(|name| svg.contains(name)));
    assert!(svg.contains("&lt;a&gt;&amp;"));
}

#[test]
fn compressed_ram_holds_as_much_as_more_ram() {
    let load = "--workload larkspur --size 32MiB";
    let twice = plan(&format!("{load} --ram 2MiB")).rows[0];
    let compressed = plan(&format!("{load} --ram 1MiB --ratio 2")).rows[0];
    assert_eq!((compressed.ram, compressed.counts()), (1 << 20, twice.counts()));

    let ratio_of = |image: &[u8]| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, image).unwrap();
        plan(&format!("{load} --ram 1MiB --pages {}", file.path().display())).ratio
    };
    let random = Vec::from_iter((0..4096).flat_map(|word| mix(word).to_le_bytes()));
    assert_eq!(ratio_of(&random), 1.0);
    let made = ratio_of(onecopy_bench::pages::Pages::made(1).blocks().as_flattened());
    assert!((1.4..2.2).contains(&made), "demo's pages should shrink as a database's do: {made}");
}
