//! The panels of `top`. Rates are a second, over the time between the last two looks.

use std::cmp::Reverse;
use std::time::Duration;

use onecopy_inspect::{ServerReport, ServerState};
use onecopy_wire::activity::Waits;
use onecopy_wire::inspect::Counters;
use ratatui::layout::Constraint::{self, Fill, Length};
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, RenderDirection, Row, Sparkline, Table};

use super::rates::View;
use crate::output::or_dash;
use crate::status::word;

pub fn requests(view: &View) -> Table<'static> {
    let reads = view.rate(Counters::reads);
    let line = |name: &str, rate: f64, whole: f64, waits: Waits| {
        let [median, tail] = [0.5, 0.99].map(|share| or_dash(waits.quantile(share).map(time)));
        row([name.into(), figure(rate), percent(rate, whole), median, tail])
    };
    let rows = [
        line("storage RAM", view.rate(|it| it.ram_hits), reads, view.waits(|it| &it.ram)).green(),
        line("another node", view.rate(|it| it.peer_hits), reads, view.waits(|it| &it.peer)).cyan(),
        line("flash", view.rate(|it| it.flash_reads), reads, view.waits(|it| &it.flash)).yellow(),
        line("writes", view.rate(|it| it.writes), 0.0, view.waits(|it| &it.write)),
        line("recalls", view.rate(|it| it.recalls), 0.0, Waits::default()),
    ];
    let header = ["", "a second", "share", "median", "99%"];
    table("Requests, and their wait in the server", header, rows)
}

pub fn evictions(view: &View) -> Table<'static> {
    let queued: u64 = view.status.servers.iter().map(|it| it.activity.queued).sum();
    let line = |name: &str, value| row([name.into(), figure(value)]);
    let dropped = view.rate(Counters::dropped_populations);
    let is_overloaded = view.rate(|it| it.dropped_overload) > 0.0;
    let rows = [
        line("heard of", view.rate(|it| it.evictions)),
        line("put in RAM", view.rate(|it| it.populations)),
        line("declined", view.rate(|it| it.declined)),
        line("dropped", dropped).fg(if is_overloaded { Color::Red } else { Color::Reset }),
        line("in the queue now", queued as f64),
    ];
    table("Evictions", ["", "a second"], rows)
}

pub fn history(view: &View) -> Sparkline<'static> {
    let [now, peak] = [view.history.front(), view.history.iter().max()]
        .map(|it| figure(it.copied().unwrap_or_default() as f64));
    let chart = Sparkline::default().data(view.history.iter().copied());
    let [used, wasted] =
        [view.rate(|it| it.reads_ahead_used), view.rate(|it| it.reads_ahead_wasted)].map(figure);
    let title =
        format!("Reads a second: {now}, at most {peak}; ahead: {used} used, {wasted} wasted");
    chart.direction(RenderDirection::RightToLeft).green().block(border(title))
}

/// Those in trouble come first, and then the busiest if not all fit in `height`.
pub fn servers(view: &View, height: u16) -> Table<'static> {
    let (all, room) = (&view.status.servers, usize::from(height.saturating_sub(3)));
    let reads = |server: &ServerReport| view.rate_at(server, Counters::reads);
    let mut listed = Vec::from_iter(all);
    listed.sort_by_cached_key(|it| (it.state == ServerState::Up, Reverse(reads(it) as u64)));
    listed.truncate(room);
    listed.sort_by_key(|it| (it.state == ServerState::Up, it.id));
    let rows = listed.iter().map(|server| {
        let row = row([
            format!("{} {}", server.id, word(server.state)),
            or_dash(server.pid.map(|_| figure(reads(server)))),
            percent(view.rate_at(server, |it| it.ram_hits), reads(server)),
            percent(server.ram_used as f64, server.ram_capacity as f64),
            or_dash(server.pid.map(|_| crate::status::ratio(server.ram_blocks, server.ram_used))),
            or_dash(server.pid.map(|_| server.leads)),
            crate::status::used(server.space),
        ]);
        if server.state == ServerState::Up { row } else { row.red() }
    });
    let title = match all.len() {
        count if count > room => format!("Servers: {room} of {count}, troubled or busiest"),
        _ => "Servers".into(),
    };
    table(&title, ["", "reads", "RAM hits", "full", "ratio", "leads", "disk"], rows)
        .widths([Fill(1)].into_iter().chain([6, 8, 4, 5, 5, 4].map(Length)))
}

pub fn hot_blocks(view: &View) -> Table<'static> {
    let rows = view.hot_blocks().map(|(addr, heat)| {
        let volume = view.status.volumes.iter().flatten().find(|it| it.id == addr.volume());
        let name = volume.map_or_else(|| addr.volume().to_string(), |it| it.name.clone());
        row([format!("{} {name}", addr.block()), figure(heat)])
    });
    table("Hot blocks, sampled", ["block and volume", "a second"], rows)
}

/// A column of names, and the figures to its right.
fn table<const N: usize>(
    title: &str,
    header: [&str; N],
    rows: impl IntoIterator<Item = Row<'static>>,
) -> Table<'static> {
    let widths: [Constraint; N] =
        std::array::from_fn(|at| if at == 0 { Fill(1) } else { Length(8) });
    Table::new(rows, widths).header(row(header.map(String::from)).dim()).block(border(title.into()))
}

fn row<const N: usize>(cells: [String; N]) -> Row<'static> {
    let cells = cells.into_iter().map(Line::from).enumerate();
    Row::new(cells.map(|(at, cell)| if at == 0 { cell } else { cell.right_aligned() }))
}

fn border(title: String) -> Block<'static> {
    let title = Line::styled(format!(" {title} "), Style::reset().bold());
    Block::bordered().border_style(Color::DarkGray).title(title)
}

fn figure(value: f64) -> String {
    match value {
        ..1e4 => format!("{:.0}", value),
        ..1e6 => format!("{:.1}k", value / 1e3),
        _ => format!("{:.2}M", value / 1e6),
    }
}

fn percent(part: f64, whole: f64) -> String {
    or_dash((whole > 0.0).then(|| format!("{:.0}%", 100.0 * part / whole)))
}

fn time(wait: Duration) -> String {
    let decimals = usize::from(wait >= Duration::from_millis(1));
    format!("{wait:.decimals$?}")
}
