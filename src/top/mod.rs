//! `top`: a live view of the cluster in a terminal.

mod panels;
mod rates;
mod screen;

use std::io::{self, IsTerminal};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use onecopy_cluster::ClusterFile;
use onecopy_inspect::Status;
use onecopy_launch::Stop;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, KeyCode, KeyEvent, KeyModifiers};

use self::rates::View;
use crate::global::Global;

const REFRESH: Duration = Duration::from_secs(1);
const KEY_WAIT: Duration = Duration::from_millis(100);

pub fn run(global: &Global) -> Result<()> {
    ensure!(
        io::stdout().is_terminal() && !global.json,
        "top needs a terminal; a script can read `onecopy status --json` or /metrics"
    );
    let (file, stop) = (global.cluster_file_to_inspect()?, Stop::on_signal()?);
    let view = View::new((Instant::now(), crate::status::look(&file)?));
    let statuses = watch(file);
    let shown = show(ratatui::try_init()?, view, &statuses, &stop);
    ratatui::restore();
    shown
}

/// Asks on another thread, so that a silent server delays no key.
fn watch(file: ClusterFile) -> Receiver<(Instant, Status)> {
    let (sender, statuses) = mpsc::sync_channel(1);
    thread::spawn(move || {
        let watch = onecopy_inspect::Watch::default();
        thread::sleep(REFRESH);
        loop {
            // Those that answer do so at once, however long the others are waited for.
            let asked = Instant::now();
            if sender.send((asked, watch.status(&file))).is_err() {
                return;
            }
            thread::sleep(REFRESH.saturating_sub(asked.elapsed()));
        }
    });
    statuses
}

fn show(
    mut terminal: DefaultTerminal,
    mut view: View,
    statuses: &Receiver<(Instant, Status)>,
    stop: &Stop,
) -> Result<()> {
    while !stop.is_asked() {
        statuses.try_iter().for_each(|status| view.advance(status));
        terminal.draw(|frame| screen::draw(frame, &view))?;
        if event::poll(KEY_WAIT)? && event::read()?.as_key_press_event().is_some_and(quits) {
            break;
        }
    }
    Ok(())
}

fn quits(key: KeyEvent) -> bool {
    matches!(
        (key.code, key.modifiers),
        (KeyCode::Char('q' | 'Q') | KeyCode::Esc, _) | (KeyCode::Char('c'), KeyModifiers::CONTROL)
    )
}
