//! Draws the runs. A bar is the median of its runs, and a dot is one run.

use std::path::Path;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use crate::{Figures, Run, Test};

const SIZE: (u32, u32) = (1100, 400);
const FONT: &str = "sans-serif";
const OURS: RGBColor = RGBColor(0, 114, 178);
const OTHERS: RGBColor = RGBColor(160, 160, 160);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
/// Each system with its runs, in the order that they ran.
type Systems<'a> = Vec<(&'a str, Vec<Figures>)>;
type Quantity = fn(&Figures) -> f64;
type Panel = fn(&Area<'_>, &str, &Systems<'_>, Quantity) -> Result<()>;

const P50: Quantity = |it| it.p50_us.into();
const P99: Quantity = |it| it.p99_us.into();
const PER_CORE: Quantity = |it| f64::from(it.reads_per_s) / f64::from(it.server_cpu) / 10.0;

pub fn draw(runs: &[Run], dir: &Path) -> Result<()> {
    let picture = |test, file, panel: Panel, panels: &[(&str, Quantity)]| {
        let (systems, path) = (systems(runs, test), dir.join(file));
        if systems.is_empty() {
            return Ok(());
        }
        let picture = SVGBackend::new(&path, SIZE).into_drawing_area();
        picture.fill(&WHITE)?;
        for (area, &(title, quantity)) in picture.split_evenly((1, panels.len())).iter().zip(panels)
        {
            panel(area, title, &systems, quantity)?;
        }
        anyhow::Ok(picture.present()?)
    };
    let single = [("one hit at a time: p50, µs", P50), ("one hit at a time: p99, µs", P99)];
    picture(Test::Single, "single.svg", bars, &single)?;
    let batched = [("thousands of reads a second for each server core", PER_CORE)];
    picture(Test::Batched, "batched.svg", bars, &batched)?;
    picture(Test::Load, "load.svg", curves, &[("RAM hit: p50, µs", P50), ("RAM hit: p99, µs", P99)])
}

fn systems(runs: &[Run], test: Test) -> Systems<'_> {
    let mut systems = Systems::new();
    for Run(_, name, figures) in runs.iter().filter(|run| run.0 == test) {
        match systems.iter_mut().find(|(known, _)| known == name) {
            Some((_, runs)) => runs.push(*figures),
            None => systems.push((name, vec![*figures])),
        }
    }
    systems
}

fn colour(system: &str) -> RGBColor {
    if system.starts_with("onecopy") { OURS } else { OTHERS }
}

fn highest(systems: &Systems<'_>, quantity: Quantity) -> f64 {
    systems.iter().flat_map(|(_, runs)| runs).map(quantity).fold(1.0, f64::max)
}

fn bars(area: &Area<'_>, title: &str, systems: &Systems<'_>, quantity: Quantity) -> Result<()> {
    let mut chart = ChartBuilder::on(area)
        .caption(title, (FONT, 22))
        .margin(15)
        .x_label_area_size(25)
        .y_label_area_size(140)
        .build_cartesian_2d(0.0..1.15 * highest(systems, quantity), systems.len() as f64..0.0)?;
    let mut mesh = chart.configure_mesh();
    mesh.disable_y_mesh().y_labels(0).x_labels(6).max_light_lines(0).label_style((FONT, 17));
    mesh.x_label_formatter(&|x| format!("{x:.0}")).draw()?;
    for (row, (name, runs)) in systems.iter().enumerate() {
        let mut values: Vec<_> = runs.iter().map(quantity).collect();
        values.sort_by(f64::total_cmp);
        let (y, median, most) =
            (row as f64 + 0.5, values[values.len() / 2], values[values.len() - 1]);
        let corners = [(0.0, y - 0.35), (median, y + 0.35)];
        chart.draw_series([Rectangle::new(corners, colour(name).filled())])?;
        chart.draw_series(values.iter().map(|&x| Circle::new((x, y), 3, BLACK.filled())))?;
        let labels = [(name.to_string(), 0.0, -145), (format!("{median:.0}"), most, 10)];
        for (text, x, shift) in labels {
            let (x, y) = chart.backend_coord(&(x, y));
            let (left, top) = area.get_base_pixel();
            area.draw(&Text::new(text, (x - left + shift, y - top - 6), (FONT, 18)))?;
        }
    }
    Ok(())
}

fn curves(area: &Area<'_>, title: &str, systems: &Systems<'_>, quantity: Quantity) -> Result<()> {
    let thousands: Quantity = |it| f64::from(it.reads_per_s) / 1e3;
    let waits = (10.0..2.0 * highest(systems, P99)).log_scale();
    let mut chart = ChartBuilder::on(area)
        .caption(title, (FONT, 22))
        .margin(15)
        .x_label_area_size(45)
        .y_label_area_size(75)
        .build_cartesian_2d(0.0..1.05 * highest(systems, thousands), waits)?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).x_labels(6).label_style((FONT, 17));
    mesh.x_label_formatter(&|x| format!("{x:.0}")).y_label_formatter(&|y| format!("{y:.0}"));
    mesh.x_desc("thousands of reads a second that the servers answered").draw()?;
    for (name, runs) in systems {
        let style = colour(name).filled();
        let dots = runs.iter().map(|it| Circle::new((thousands(it), quantity(it)), 4, style));
        chart.draw_series(dots)?.label(*name).legend(move |at| Circle::new(at, 4, style));
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(SeriesLabelPosition::UpperLeft).label_font((FONT, 18)).draw()?)
}
