//! Finds what a cluster's processes used while a benchmark measured. It looks from outside, since
//! older builds count neither their coordinators nor their store's threads.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use onecopy_compare::Report;
use onecopy_launch::{Usage, UsageMeter};

const PERIOD: Duration = Duration::from_millis(100);

/// Seconds since the start, and the totals then.
type Sample = (f64, Usage);

pub struct Sampler {
    running: Sender<()>,
    thread: JoinHandle<Vec<Sample>>,
}

impl Sampler {
    pub fn start(mut meter: UsageMeter) -> Self {
        let ((running, ended), start) = (channel(), Instant::now());
        let thread = thread::spawn(move || {
            meter.keep_off_nodes();
            let sample = || {
                let goes_on = ended.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout);
                goes_on.then(|| (start.elapsed().as_secs_f64(), meter.read()))
            };
            std::iter::from_fn(sample).collect()
        });
        Self { running, thread }
    }

    /// Adds rates to the report of the run that has just ended, unless that was too short.
    pub fn add_to(self, report: &mut Report) -> Result<()> {
        drop(self.running);
        let samples = self.thread.join().expect("the sampler panicked");
        if let Some((seconds, used)) = measured(&samples, report.figure("/seconds")?) {
            // A server of 0.2.0 has no lanes to tell the rest from.
            if used.lanes > 0.0 {
                report.add("background_cores", used.background() / seconds);
            }
            report.add("coordinator_cores", used.coordinators / seconds);
            report.add("written_bytes_per_s", used.written_bytes / seconds);
        }
        Ok(())
    }
}

/// A stretch within the measurement, and what was used in it. The measurement is a run's last
/// `seconds` of load. After it come only the audit and the cleaning up, which leave servers idle.
fn measured(samples: &[Sample], seconds: f64) -> Option<Sample> {
    let since = |time| samples.partition_point(|it| it.0 < time);
    let load = |at: usize| samples[at].1.servers - samples[at - 1].1.servers;
    let late = since(samples.last()?.0 - seconds).max(1)..samples.len();
    let mean = late.clone().map(load).sum::<f64>() / late.len() as f64;
    // The load ended within a period of this sample.
    let end = late.rev().find(|&at| load(at) >= mean / 2.0)?;
    let inside = samples.get(since(samples[end].0 - seconds) + 1..end)?;
    let [first, .., last] = inside else { return None };
    Some((last.0 - first.0, last.1 - first.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_the_warm_up_nor_the_audit_counts() {
        let cores = [[9.0; 20].as_slice(), &[4.0; 30], &[0.1; 8]].concat();
        let mut total = Usage::default();
        let samples = Vec::from_iter(cores.iter().zip(1..).map(|(cores, tick)| {
            total.servers += cores;
            (f64::from(tick), total)
        }));
        let (seconds, used) = measured(&samples, 30.0).unwrap();
        assert!(seconds > 25.0);
        assert_eq!(used.servers / seconds, 4.0);
    }
}
