//! The commands of `onecopy-compare` that need no other program.

use std::process::{Command, Output};

use onecopy_compare::Report;

fn compare(arguments: &str) -> Output {
    let program = std::env::current_exe().unwrap().with_file_name("../onecopy-compare");
    Command::new(program).args(arguments.split(' ')).output().unwrap()
}

/// A busy machine may give a short run no time at all.
fn bare(flags: &str) -> Report {
    let run =
        |millis| compare(&format!("bare --nodes 1 --servers 2 --duration {millis}ms {flags}"));
    let was_starved = |it: &Output| String::from_utf8_lossy(&it.stderr).contains("no read was");
    Report::of([200, 2000, 20_000].into_iter().map(run).find(|it| !was_starved(it)).unwrap())
        .unwrap()
}

#[test]
fn the_bare_messages_give_the_figures_of_a_benchmark() {
    for flags in ["--rate 2000", "--depth 8 --encrypted"] {
        let report = bare(flags);
        let [p50, p99] =
            ["p50", "p99"].map(|it| report.figure(&format!("/latency_us/ram_hit/{it}")));
        assert!((1.0..=p99.unwrap()).contains(&p50.unwrap()));
        assert!(report.figure("/reads_per_s").unwrap() > 0.0);
        assert!(report.figure("/node_work_us_per_read").is_ok() && report.server_cores().is_ok());
    }
}

#[test]
fn a_run_that_fails_gives_no_figure_and_fails_the_goal() {
    let output = compare("goal one-hit /bin/false --runs 2");
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("hit mean      -\n"), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("2 runs failed"), "{output:?}");
}
