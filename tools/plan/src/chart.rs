//! Flash reads against the size of RAM, as a picture.

use anyhow::Result;
use plotters::prelude::*;

use crate::{Report, Row};

/// For each of [`Row::POLICIES`]. Readers who are blind to red and green can tell them apart.
const COLOURS: [RGBColor; 4] =
    [RGBColor(213, 94, 0), RGBColor(230, 159, 0), RGBColor(0, 114, 178), RGBColor(130, 130, 130)];
const WIDTHS: [u32; 4] = [2, 2, 4, 1];
const FONT: &str = "sans-serif";

/// An SVG document with one line for each policy.
pub fn draw(report: &Report) -> Result<String> {
    let point = |row: &Row, policy: usize| {
        (row.ram_share * 100.0, row.counts()[policy].flash_per_1000_accesses)
    };
    let points = report.rows.iter().flat_map(|row| (0..4).map(move |policy| point(row, policy)));
    let (right, top) = points.fold((1.0, 1.0), |(x, y), it| (it.0.max(x), it.1.max(y)));

    let mut svg = String::new();
    {
        let canvas = SVGBackend::with_string(&mut svg, (800, 500)).into_drawing_area();
        canvas.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&canvas)
            .caption(format!("Reads that wait for flash: {}", report.load), (FONT, 24))
            .margin(20)
            .x_label_area_size(50)
            .y_label_area_size(65)
            .build_cartesian_2d(0.0..right * 1.02, 0.0..top * 1.05)?;
        chart
            .configure_mesh()
            .x_desc("storage RAM, as a share of the data")
            .y_desc("flash reads for 1,000 page accesses")
            .x_label_formatter(&|share| format!("{}%", *share as f32))
            .y_label_formatter(&|reads| (*reads as f32).to_string())
            .label_style((FONT, 17))
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.1))
            .draw()?;
        for (policy, name) in Row::POLICIES.into_iter().enumerate() {
            let style = COLOURS[policy].filled().stroke_width(WIDTHS[policy]);
            let line = LineSeries::new(report.rows.iter().map(|row| point(row, policy)), style);
            let sample = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style);
            chart.draw_series(line.point_size(4))?.label(name).legend(sample);
        }
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::UpperRight).label_font((FONT, 18));
        legend.background_style(WHITE.mix(0.8)).draw()?;
        canvas.present()?;
    }
    Ok(svg)
}
