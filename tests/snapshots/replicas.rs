//! A replica in a second cluster, as docs/second-site.md has it.

use std::io::{BufRead, BufReader};

use onecopy_client::Placement;
use onecopy_wire::BLOCK_SIZE;

use crate::common::{Onecopy, TestCluster, eventually, fill, image, server};
use crate::deletions::fill_disks;
use crate::rollbacks::kill_half_way;
use crate::{BLOCKS, expect, filled, listed, raw};

pub fn replicate(from: &TestCluster, to: &TestCluster) -> Onecopy {
    from.onecopy("volume replicate db --to").arg(to.file_path())
}

pub fn sent(from: &TestCluster, to: &TestCluster) -> u64 {
    replicate(from, to).json()["sent_blocks"].as_u64().unwrap()
}

/// Runs the manual's example that has these words. The cluster files are the variables `A` and `B`.
fn follow_manual(words: &str, [a, b]: [&TestCluster; 2]) -> String {
    let mut examples = include_str!("../../docs/second-site.md").split("```sh\n").skip(1);
    let example = examples.find_map(|it| it.split("```").next().filter(|it| it.contains(words)));
    let mut shell = std::process::Command::new("sh");
    shell.arg("-ec").arg(format!("onecopy() {{ \"$0\" \"$@\"; }}\n{}", example.unwrap()));
    shell.arg(a.binary()).env("A", a.file_path()).env("B", b.file_path());
    let output = shell.output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{said}");
    said
}

#[test]
fn a_promotion_gives_the_last_whole_moment_and_the_way_back_sends_only_changes() {
    let ((mut a, db), b) = (filled(2), TestCluster::start(3));
    assert_eq!(sent(&a, &b), 256);
    b.onecopy("read db 0").fails("attached");
    b.onecopy("volume detach db --take-over").fails("promote");
    fill(&db, 300..310, 0, Placement::Uncached);
    db.discard_range(0..5).unwrap();
    assert_eq!([sent(&a, &b), sent(&a, &b)], [15, 0]);
    assert_eq!((listed(&a).len(), listed(&b).len()), (0, 1));
    let whole = raw(&a, "db");

    fill(&db, BLOCKS, 1, Placement::Uncached);
    kill_half_way(&b, |detour| a.onecopy("volume replicate db --to").arg(&detour.file).spawn());
    let diverged = raw(&a, "db");
    a.processes().into_iter().for_each(|role| a.kill(role));
    follow_manual("# site A is lost", [&a, &b]);
    assert!(raw(&b, "db") == whole);
    assert_eq!(listed(&b), []);
    fill(&b.client(0).volume("db").unwrap(), 400..420, 2, Placement::Uncached);
    let promoted = raw(&b, "db");

    a.start_all().unwrap();
    a.settle();
    replicate(&a, &b).fails("has been promoted since");
    replicate(&b, &a).fails("has 2.0 MiB of writes that never came here");
    assert!(raw(&a, "db") == diverged);
    assert!(follow_manual("# site A is back", [&a, &b]).contains("2.2 MiB"));
    let kept = listed(&a).into_iter().find(|it| it.0.starts_with("db@diverged-")).unwrap();
    assert!(raw(&a, &kept.0) == diverged);
    let said = follow_manual("# stop the database at B", [&a, &b]);
    assert!(raw(&a, "db") == promoted && !said.contains("diverged"), "{said}");
    replicate(&b, &a).fails("promote");
    b.onecopy("volume promote db").ok();
    assert!(raw(&b, "db") == promoted);
}

#[test]
fn a_replica_follows_resizes_and_a_promotion_undoes_one_that_came_without_its_round() {
    let ((a, db), b) = (filled(2), TestCluster::start(2));
    let resize = |size: &str| a.onecopy(&format!("volume resize db --size {size} --yes")).ok();
    let moment = || raw(&b, &listed(&b)[0].0);
    for sizes in [&["4MiB"][..], &["1MiB", "6MiB"], &["512KiB"], &["2MiB"]] {
        sizes.iter().for_each(|size| _ = resize(size));
        replicate(&a, &b).ok();
        assert!(moment() == raw(&a, "db"), "{sizes:?}");
    }
    let whole = moment();
    resize("8MiB");
    fill(&db, 0..1024, 1, Placement::Uncached);
    kill_half_way(&b, |detour| a.onecopy("volume replicate db --to").arg(&detour.file).spawn());
    b.onecopy("volume promote db").ok();
    assert!(raw(&b, "db") == whole);
}

#[test]
fn a_wrong_target_or_credential_and_a_full_target_lose_nothing() {
    let ((a, db), mut b) = (filled(2), TestCluster::start(2));
    replicate(&a, &a).fails("this very cluster");
    b.onecopy("volume create db --size 4MiB").ok();
    replicate(&a, &b).fails("is no replica of this one");
    b.onecopy("volume promote db").fails("is no replica");
    b.onecopy("volume delete db --yes").ok();
    replicate(&a, &b).ok();

    a.onecopy("volume resize db --size 16MiB").ok();
    fill(&db, 0..2048, 1, Placement::Uncached);
    let writer = b.onecopy("credential issue node writer --volumes db").json();
    let (mut file, path) = (b.file().clone(), a.dir().join("b.toml"));
    for credential in [writer["file"].as_str().unwrap().into(), a.dir().join("missing.pem")] {
        file.credential = Some(credential);
        file.save(&path).unwrap();
        a.onecopy("volume replicate db --to").arg(&path).fails("credential");
    }
    fill_disks(&b);
    replicate(&a, &b).fails("full");
    assert_eq!(listed(&a), []);
    expect(&b, &listed(&b)[0].0, BLOCKS, 0);
    b.onecopy("volume delete filler --yes").ok();
    b.settle();
    eventually("there is room", || replicate(&a, &b).output().status.success());
    b.onecopy("volume promote db").ok();
    assert!(raw(&b, "db") == image(0..2048, 1));
}

#[test]
fn rounds_go_on_through_an_outage_and_end_at_a_promotion() {
    let ((mut a, db), mut b) = (filled(2), TestCluster::start(2));
    let mut rounds = replicate(&a, &b).arg("--every=1s").spawn();
    let mut lines = BufReader::new(rounds.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("2.0 MiB"));
    a.kill(server(0));
    b.processes().into_iter().for_each(|role| b.kill(role));
    fill(&db, BLOCKS, 1, Placement::Uncached);
    b.start_all().unwrap();
    eventually("the replica has caught up", || {
        let moments = listed(&b).into_iter().filter(|it| it.1 == "ready");
        let read = |name| b.onecopy(&format!("volume export --raw {name} -")).output().stdout;
        moments.take(1).any(|it| read(it.0).get(..256 * BLOCK_SIZE) == Some(&image(BLOCKS, 1)))
    });
    assert!(b.onecopy("volume list").json()[0]["replicated_at"].is_string());
    b.onecopy("volume promote db").fails("still runs");
    b.onecopy("volume promote db --yes").ok();
    fill(&b.client(0).volume("db").unwrap(), 0..8, 2, Placement::Uncached);
    crate::common::assert_fails(&rounds.wait_with_output().unwrap(), "has been promoted");
    expect(&b, "db", 0..8, 2);
    expect(&b, "db", 8..256, 1);
}
