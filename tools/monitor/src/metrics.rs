//! A set of figures that were read at one moment, in the form that Prometheus takes.

use std::fmt;

use onecopy_wire::activity::Waits;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{
    DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet, text,
};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

type Text = &'static str;
type Labels = Vec<(Text, String)>;

#[derive(Clone, Debug)]
pub enum Figure {
    Counter(f64),
    Gauge(u64),
    Histogram(Box<Waits>),
}

impl Figure {
    pub fn count(count: u64) -> Self {
        Self::Counter(count as f64)
    }

    fn kind(&self) -> MetricType {
        match self {
            Self::Counter(_) => MetricType::Counter,
            Self::Gauge(_) => MetricType::Gauge,
            Self::Histogram(_) => MetricType::Histogram,
        }
    }

    fn encode(&self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        match self {
            Self::Counter(count) => ConstCounter::new(*count).encode(encoder),
            Self::Gauge(level) => ConstGauge::new(*level as i64).encode(encoder),
            Self::Histogram(waits) => {
                let buckets = waits.buckets().map(|(bound, count)| {
                    (bound.map_or(f64::INFINITY, |bound| bound.as_secs_f64()), count)
                });
                let (sum, buckets) = (waits.total().as_secs_f64(), Vec::from_iter(buckets));
                encoder.encode_histogram::<NoLabelSet>(sum, waits.count(), &buckets, None)
            }
        }
    }
}

/// The figures of one name, each with its label if there are several.
#[derive(Clone, Debug)]
struct Family {
    name: Text,
    help: Text,
    figures: Vec<(Labels, Figure)>,
}

/// Every figure of one process.
#[derive(Clone, Debug)]
pub struct Metrics {
    process: (Text, u32),
    families: Vec<Family>,
}

impl Metrics {
    pub const KIND: Text = "application/openmetrics-text; version=1.0.0; charset=utf-8";

    /// Every figure gets the label `role="id"`.
    pub fn of(role: Text, id: u32) -> Self {
        Self { process: (role, id), families: Vec::new() }
    }

    pub fn add(&mut self, name: Text, help: Text, figure: Figure) {
        self.families.push(Family { name, help, figures: vec![(Labels::new(), figure)] });
    }

    pub fn gauge(&mut self, name: Text, help: Text, level: u64) {
        self.add(name, help, Figure::Gauge(level));
    }

    /// Adds one figure for each value of a label.
    pub fn add_by(
        &mut self,
        (name, label): (Text, Text),
        help: Text,
        figures: impl IntoIterator<Item = (Text, Figure)>,
    ) {
        let figures = figures.into_iter().map(|(value, it)| (vec![(label, value.into())], it));
        self.add_labelled(name, help, figures.collect());
    }

    pub fn add_labelled(&mut self, name: Text, help: Text, figures: Vec<(Labels, Figure)>) {
        if !figures.is_empty() {
            self.families.push(Family { name, help, figures });
        }
    }

    pub fn text(&self) -> String {
        let (role, id) = self.process;
        let labels = [(role.into(), id.to_string().into())];
        let mut registry = Registry::with_prefix_and_labels("onecopy", labels.into_iter());
        registry.register_collector(Box::new(self.clone()));
        let mut out = String::new();
        text::encode(&mut out, &registry).expect("a string takes any text");
        out
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        for Family { name, help, figures } in &self.families {
            let mut family = encoder.encode_descriptor(name, help, None, figures[0].1.kind())?;
            match figures.as_slice() {
                [(labels, figure)] if labels.is_empty() => figure.encode(family)?,
                _ => figures.iter().try_for_each(|(label, figure)| {
                    figure.encode(family.encode_family(&label.as_slice())?)
                })?,
            }
        }
        Ok(())
    }
}
