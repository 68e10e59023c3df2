//! Draws a run's throughput and waits over time, with its faults marked.

use std::path::Path;

use anyhow::Result;
use onecopy_check::record::{Outcome, Via};
use onecopy_check::{Event, Evidence, RESUME_LIMIT};
use plotters::coord::Shift;
use plotters::prelude::*;

const SIZE: (u32, u32) = (1600, 800);
const BUCKETS: usize = 700;
/// With more faults than this, their names would overlap.
const MOST_LABELS: usize = 60;
/// The share of the time axis that one name covers.
const LABEL_WIDTH: f64 = 0.011;
const FONT: &str = "sans-serif";
const FAULT: RGBAColor = RGBAColor(213, 94, 0, 0.13);
/// Reads that reached storage, writes, and hits in a node's own cache.
const CLASSES: [(&str, RGBColor); 3] = [
    ("storage reads", RGBColor(0, 114, 178)),
    ("writes", RGBColor(213, 94, 0)),
    ("local hits", RGBColor(0, 158, 115)),
];

/// One value for each class in each bucket of time.
type Series = [Vec<f64>; 3];

struct Timeline<'a> {
    evidence: &'a Evidence,
    seconds: f64,
}

pub fn draw(evidence: &Evidence, path: &Path) -> Result<()> {
    let end = under_load(evidence).map(|(_, event)| event.done).max().unwrap_or(evidence.origin);
    let timeline = Timeline { evidence, seconds: evidence.seconds(end).max(0.001) };
    let (rates, waits) = timeline.measure();
    let picture = SVGBackend::new(path, SIZE).into_drawing_area();
    picture.fill(&WHITE)?;
    let (upper, lower) = picture.split_vertically(SIZE.1 / 2);
    timeline.panel(&upper, "operations a second", &rates, false)?;
    let title = format!("longest wait in seconds (the limit is {})", RESUME_LIMIT.as_secs());
    timeline.panel(&lower, &title, &waits[..2], true)?;
    Ok(picture.present()?)
}

/// Each operation of the load, with its index in [`CLASSES`].
fn under_load(evidence: &Evidence) -> impl Iterator<Item = (usize, &Event)> {
    evidence.events.iter().filter_map(|event| match event.outcome {
        Outcome::Read { via: Via::FinalPass, .. } => None,
        Outcome::Read { via: Via::Cache, .. } => Some((2, event)),
        outcome => Some((usize::from(outcome.is_write()), event)),
    })
}

impl Timeline<'_> {
    /// Answers a second, and the longest wait that ended, in each bucket.
    fn measure(&self) -> (Series, Series) {
        let mut rates = [(); 3].map(|()| vec![0.0; BUCKETS]);
        let mut waits: Series = rates.clone();
        let per_second = BUCKETS as f64 / self.seconds;
        for (class, event) in under_load(self.evidence) {
            let bucket =
                (BUCKETS - 1).min((self.evidence.seconds(event.done) * per_second) as usize);
            rates[class][bucket] += if event.outcome.is_error() { 0.0 } else { per_second };
            waits[class][bucket] =
                waits[class][bucket].max((event.done - event.call).as_secs_f64());
        }
        (rates, waits)
    }

    fn panel(
        &self,
        area: &DrawingArea<SVGBackend<'_>, Shift>,
        title: &str,
        series: &[Vec<f64>],
        has_labels: bool,
    ) -> Result<()> {
        let highest = series.iter().flatten().copied().fold(0.001, f64::max);
        let top = highest * if has_labels { 1.5 } else { 1.25 };
        let mut chart = ChartBuilder::on(area)
            .caption(title, (FONT, 22))
            .margin(15)
            .x_label_area_size(40)
            .y_label_area_size(65)
            .build_cartesian_2d(0.0..self.seconds, 0.0..top)?;
        let mut mesh = chart.configure_mesh();
        mesh.disable_x_mesh().max_light_lines(0).y_labels(6).label_style((FONT, 16));
        mesh.y_label_formatter(&|y| format!("{}", *y as f32)).x_desc("seconds").draw()?;
        let mut free_from = 0.0;
        for fault in &self.evidence.faults {
            let [start, end] = [fault.start, fault.end].map(|time| self.evidence.seconds(time));
            chart.draw_series([Rectangle::new([(start, 0.0), (end, top)], FAULT.filled())])?;
            if has_labels && self.evidence.faults.len() <= MOST_LABELS {
                let font = (FONT, 15).into_font().transform(FontTransform::Rotate90);
                let label = Text::new(fault.kind.clone(), (13, 4), font);
                let at = start.max(free_from);
                chart.draw_series([EmptyElement::at((at, top)) + label])?;
                free_from = at + self.seconds * LABEL_WIDTH;
            }
        }
        for (values, (name, colour)) in series.iter().zip(CLASSES) {
            let time = |bucket: usize| (bucket as f64 + 0.5) * self.seconds / BUCKETS as f64;
            let points = values.iter().enumerate().map(|(bucket, &value)| (time(bucket), value));
            let line =
                move |(x, y)| PathElement::new([(x, y), (x + 20, y)], colour.stroke_width(2));
            chart.draw_series(LineSeries::new(points, colour))?.label(name).legend(line);
        }
        if !has_labels {
            let mut legend = chart.configure_series_labels();
            legend.position(SeriesLabelPosition::UpperRight).label_font((FONT, 16));
            legend.background_style(WHITE.mix(0.85)).draw()?;
        }
        Ok(())
    }
}
