//! Where each panel goes. A small terminal loses the least urgent ones first.

use onecopy_inspect::{Resync, Status, Verdict};
use ratatui::Frame;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::{Layout, Rect};
use ratatui::style::{Color, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{LineGauge, Paragraph};

use super::panels;
use super::rates::View;
use crate::status;

const MAX_WARNINGS: usize = 3;
const MAX_RESYNCS: usize = 3;
/// From this width on, a second column of panels fits.
const WIDE: u16 = 78;
/// From this height on, the chart fits.
const TALL: u16 = 24;

pub fn draw(frame: &mut Frame<'_>, view: &View) {
    let (area, status) = (frame.area(), &view.status);
    let (head, resyncs) = (head(status), status.resyncs.len().min(MAX_RESYNCS));
    let chart = if area.height >= TALL { 5 } else { 0 };
    let heights = [head.len() as u16, resyncs as u16, 8, chart];
    let mut rest = area;
    let [head_row, resync_rows, figures, chart] = heights.map(|height| {
        let [row, below] = Layout::vertical([Length(height), Fill(1)]).areas(rest);
        rest = below;
        row
    });
    frame.render_widget(Paragraph::new(head), head_row);
    for (resync, row) in status.resyncs.iter().zip(resync_rows.rows()) {
        frame.render_widget(progress(resync), row);
    }
    let [main, side] = columns(figures);
    frame.render_widget(panels::requests(view), main);
    frame.render_widget(panels::evictions(view), side);
    frame.render_widget(panels::history(view), chart);
    let [main, side] = columns(rest);
    frame.render_widget(panels::servers(view, main.height), main);
    frame.render_widget(panels::hot_blocks(view), side);
}

fn columns(row: Rect) -> [Rect; 2] {
    Layout::horizontal([Fill(1), Length(if row.width >= WIDE { row.width * 9 / 25 } else { 0 })])
        .areas(row)
}

fn head(status: &Status) -> Vec<Line<'_>> {
    let colour = match status.verdict {
        Verdict::Healthy => Color::Green,
        Verdict::Degraded => Color::Yellow,
        Verdict::Unavailable | Verdict::Unverified => Color::Red,
    };
    let aside = format!("   {} database nodes   q quits", status.database_nodes);
    let verdict = Line::from(vec![status::verdict(status).fg(colour).bold(), aside.dim()]);
    let warnings = status.warnings.iter().take(MAX_WARNINGS);
    let warnings = warnings.map(|it| {
        Line::from(vec![it.code.yellow(), format!(": {}; next: {}", it.cause, it.remedy).into()])
    });
    [verdict].into_iter().chain(warnings).collect()
}

fn progress(resync: &Resync) -> LineGauge<'_> {
    let done = resync.regions_done as f64 / resync.regions.max(1) as f64;
    let gauge = LineGauge::default().ratio(done.min(1.0)).label(status::resync(resync));
    gauge.filled_symbol("━").filled_style(Color::Cyan).unfilled_style(Color::DarkGray)
}
