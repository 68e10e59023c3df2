//! The background work under way, summed over the servers that do it.

use std::fmt;
use std::time::Duration;

use onecopy_wire::ServerId;
use onecopy_wire::inspect::{Progress, Task};
use serde::Serialize;

use crate::census::Census;
use crate::words::name_some;

/// One kind of work.
#[derive(Clone, Debug, Serialize)]
pub struct Background {
    /// See [`Task::name`].
    pub task: &'static str,
    /// Those that have some left. For a resync they are the senders.
    pub servers: Vec<ServerId>,
    /// The time left is that of the slowest.
    #[serde(flatten)]
    pub progress: Progress,
}

pub(crate) fn background(census: &Census) -> Vec<Background> {
    let all = Task::ALL.into_iter().map(|task| {
        let each = census.present().map(|it| (it.member.server, it.background[task as usize]));
        let (servers, parts): (_, Vec<_>) = each.filter(|(_, it)| it.left > 0).unzip();
        let progress = parts.into_iter().fold(Progress::default(), Progress::beside);
        Background { task: task.name(), servers, progress }
    });
    all.filter(|it| it.progress.left > 0).collect()
}

impl fmt::Display for Background {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Progress { done, left, seconds_left } = self.progress;
        let servers = name_some("server", &self.servers).unwrap_or_default();
        let percent = (100.0 * done as f64 / (done as f64 + left as f64)).floor();
        write!(f, "{} by {servers}: {percent}% done", self.task)?;
        let time = seconds_left.map(|it| if it > 120 { it - it % 60 } else { it });
        let time = time.map(|it| humantime::format_duration(Duration::from_secs(it)));
        time.map_or(Ok(()), |time| write!(f, ", about {time} left"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_gives_the_share_done_and_a_round_time() {
        let progress = Progress { done: 2, left: 1, seconds_left: Some(4000) };
        let line = Background { task: "reread", servers: vec![ServerId(3)], progress };
        assert_eq!(line.to_string(), "reread by server 3: 66% done, about 1h 6m left");
    }
}
