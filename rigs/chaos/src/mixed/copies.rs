//! Operators who back a [`Ledger`] up, roll it back, and move it between two clusters.
//!
//! They use the command line, and kill half of their first tries. Each command is run again until it
//! succeeds, and what it gives must be a moment of the ledger's record from while it ran.

use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rand::random_bool;

use super::MixedLoad;
use super::ledger::{Image, Ledger, Run, image_of, insist, some_time};
use super::tally::count;
use crate::cli::Cli;
use crate::party::Party::Library;

/// The most files of a full backup and its increments.
const CHAIN: usize = 5;
type Task = fn(&mut Operator) -> Result<()>;
/// Each operator begins with another, so even a short run has them all.
const TASKS: [Task; 3] = [Operator::back_up, Operator::roll_back, Operator::change_sites];

struct Site {
    cli: Cli,
    /// The chain goes on through rollbacks, and through the volume's time as a replica.
    backups: Vec<String>,
}

struct Operator {
    name: String,
    ledger: Ledger,
    /// Where the volume is open.
    home: Site,
    away: Site,
    turn: usize,
}

/// Gives each volume its first replica and backup.
pub fn start(load: &mut MixedLoad, sites: [Cli; 2]) -> Result<()> {
    for turn in 0..TASKS.len() {
        let name = format!("ledger-{turn}");
        let [mut home, mut away] = sites.clone().map(|cli| Site { cli, backups: Vec::new() });
        // So the faults hit sources and replicas alike.
        if turn == 2 {
            (home, away) = (away, home);
        }
        home.cli.ok(&format!("volume create {name} --size 2MiB"))?;
        let ledger = Ledger::open(&home.cli, &name)?;
        let mut operator = Operator { name, ledger, home, away, turn };
        (0..200).try_for_each(|_| operator.ledger.write())?;
        operator.back_up().context("before the first fault")?;
        load.repeat_and_end(
            Library,
            operator,
            |it, caller| caller.attempt(|_| it.step()),
            |it, caller| caller.attempt(|_| it.expect_record("in the end")),
        );
    }
    Ok(())
}

impl Operator {
    fn step(&mut self) -> Result<()> {
        let task = TASKS[self.turn % TASKS.len()];
        self.turn += 1;
        self.ledger.change(&self.home.cli).and_then(|()| task(self)).context(self.name.clone())
    }

    fn back_up(&mut self) -> Result<()> {
        if self.home.backups.len() == CHAIN {
            self.home.backups.drain(..).try_for_each(fs::remove_file)?;
        }
        let file =
            self.home.cli.file.with_file_name(format!("{}.{}", self.name, self.home.backups.len()));
        let (file, name) = (file.display().to_string(), self.name.clone());
        let earlier = self.home.backups.last().cloned();
        let mut export = vec!["volume export", &name, &file];
        export.extend(earlier.iter().flat_map(|it| ["--since", it]));
        let moments = self.copy(&export, || _ = fs::remove_file(&file))?;
        self.home.backups.push(file);

        let (cli, restored) = (&self.home.cli, format!("{name}-restored"));
        let mut import = vec!["volume import", &restored];
        import.extend(self.home.backups.iter().map(String::as_str));
        insist(|| {
            cli.ok(&format!("volume delete {restored} --yes")).ok();
            Run { cli, arguments: &import, is_doomed: false }.meanwhile(|| Ok(()))?
        })?;
        expect(&image_of(cli, &restored)?, &moments, "an import")?;
        count("increments imported", earlier.is_some().into());
        Ok(())
    }

    fn roll_back(&mut self) -> Result<()> {
        let (cli, snapshot) = (self.home.cli.clone(), format!("{}@{}", self.name, self.turn));
        let delete = format!("snapshot delete {snapshot} --yes");
        let moments = self.copy(&["snapshot create", &snapshot], || _ = cli.ok(&delete))?;
        let goal = image_of(&cli, &snapshot)?;
        expect(&goal, &moments, "a snapshot")?;
        self.ledger.change(&cli)?;

        let arguments = &["snapshot rollback --yes", &snapshot];
        let mut run = Run { cli: &cli, arguments, is_doomed: random_bool(0.5) };
        if run.meanwhile(|| Ok(()))?.is_err() {
            // Unless it is closed, it is whole.
            if let Ok(found) = self.ledger.read() {
                let either = [self.ledger.image.clone(), goal.clone()];
                expect(&found?, &either, "a volume whose rollback has stopped")?;
            }
            run.is_doomed = false;
            insist(|| run.meanwhile(|| Ok(()))?)?;
        }
        self.ledger.image = goal;
        self.expect_record("after a rollback")?;
        count("rollbacks checked", 1);
        // Those that stay make later writes keep blocks for more than one.
        if random_bool(0.8) {
            cli.ok(&delete).ok();
        }
        Ok(())
    }

    /// A whole round, one that is killed or meets the promotion, and the way back.
    fn change_sites(&mut self) -> Result<()> {
        let name = self.name.clone();
        let [home, away] = [&self.home, &self.away].map(|it| it.cli.file.display().to_string());
        let arguments = &["volume replicate", &name, "--to", &away];
        let mut moments = self.copy(arguments, || {})?;
        self.ledger.change(&self.home.cli)?;
        let cut_off = Run { cli: &self.home.cli, arguments, is_doomed: random_bool(0.5) };
        thread::scope(|scope| {
            if !cut_off.is_doomed {
                scope.spawn(|| {
                    thread::sleep(some_time());
                    self.away.cli.ok(&format!("volume promote --yes {name}")).ok();
                });
            }
            self.ledger.beside(cut_off, &mut moments).map(drop)
        })?;

        let arguments = &["volume promote --yes", &name];
        let mut promote = Run { cli: &self.away.cli, arguments, is_doomed: random_bool(0.5) };
        insist(|| {
            let promoted = promote.meanwhile(|| Ok(()))?;
            promote.is_doomed = false;
            // An earlier try has got to its end.
            promoted.or_else(|it| it.to_string().contains("is no replica").then_some(()).ok_or(it))
        })?;
        let promoted = Ledger::open(&self.away.cli, &name)?;
        expect(&promoted.image, &moments, "a promoted replica")?;
        count("promotions checked", 1);

        let left = std::mem::replace(&mut self.ledger, promoted).image;
        let has_diverged = without_last_holes(&left) != without_last_holes(&self.ledger.image);
        std::mem::swap(&mut self.home, &mut self.away);
        self.copy(&["volume replicate --yes", &name, "--to", &home], || {})?;
        self.delete_diverged(has_diverged.then_some(&left))
    }

    /// One of them must have `kept`.
    fn delete_diverged(&self, kept: Option<&Image>) -> Result<()> {
        let (cli, prefix) = (&self.away.cli, format!("{}@diverged-", self.name));
        let rows = insist(|| cli.json("snapshot list").as_array().cloned().context("no list"))?;
        let ready = rows.iter().filter(|it| it["state"] == "ready");
        let names = ready.filter_map(|it| it["name"].as_str()).filter(|it| it.starts_with(&prefix));
        let mut images = Vec::new();
        for name in names {
            images.push(image_of(cli, name)?);
            cli.ok(&format!("snapshot delete {name} --yes")).ok();
        }
        ensure!(kept.is_none_or(|it| images.contains(it)), "no snapshot keeps the last writes");
        count("diverged snapshots checked", kept.is_some().into());
        Ok(())
    }

    /// Runs a command under writes until it succeeds. Gives the moments that it may have copied.
    fn copy(&mut self, arguments: &[&str], mut clean_up: impl FnMut()) -> Result<Vec<Image>> {
        let mut run = Run { cli: &self.home.cli, arguments, is_doomed: random_bool(0.5) };
        insist(|| {
            let mut moments = Vec::new();
            let done = self.ledger.beside(run, &mut moments)?;
            run.is_doomed = false;
            done.map(|()| moments).inspect_err(|_| clean_up())
        })
    }

    fn expect_record(&mut self, when: &str) -> Result<()> {
        let found = insist(|| self.ledger.read())??;
        expect(&found, std::slice::from_ref(&self.ledger.image), &format!("{} {when}", self.name))
    }
}

fn expect(found: &Image, moments: &[Image], what: &str) -> Result<()> {
    let differences = |it: &Image| {
        Vec::from_iter((0..it.len().max(found.len())).filter(|&at| it.get(at) != found.get(at)))
    };
    let wrong = moments.iter().map(differences).min_by_key(Vec::len).expect("there was a moment");
    ensure!(wrong.is_empty(), "{what} is of no moment: the nearest differs in blocks {wrong:?}");
    Ok(())
}

fn without_last_holes(image: &Image) -> &[u64] {
    &image[..image.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1)]
}
