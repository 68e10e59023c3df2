//! What a line says.

use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};
use std::time::SystemTime;

use onecopy_auth::{Holder, Pass};
use serde::Serialize;

/// The most characters of any one text.
const MAX_TEXT: usize = 256;

/// The kinds of line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Event {
    /// The credential allowed an order, or a look at stored bytes.
    Command,
    /// A database node or a tool has begun to use a volume.
    Open,
    /// The credential did not allow something, or was not accepted.
    Refusal,
}

/// Who did it, as far as that was proved.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Caller {
    pub(crate) role: Option<&'static str>,
    pub(crate) name: Option<String>,
    serial: Option<String>,
    pub(crate) from: Option<IpAddr>,
}

impl Caller {
    /// One that has shown `pass`, if any.
    pub fn new(pass: Option<&Pass>, from: Option<SocketAddr>) -> Self {
        let serial = pass.map(|it| it.serial.to_string());
        Self { serial, ..Self::holding(pass.map(|it| &it.holder), from) }
    }

    pub(crate) fn holding(holder: Option<&Holder>, from: Option<SocketAddr>) -> Self {
        let (role, name) = holder.map(Holder::role_and_name).unzip();
        Self { role, name, serial: None, from: from.map(|it| it.ip().to_canonical()) }
    }
}

/// What was asked for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Deed {
    action: &'static str,
    pub(crate) volume: Option<String>,
    pub(crate) detail: Option<String>,
}

impl Deed {
    /// `action` is stable, for programs.
    pub fn new(action: &'static str) -> Self {
        Self { action, volume: None, detail: None }
    }

    /// Names the volume or the snapshot.
    #[must_use]
    pub fn on(self, volume: &str) -> Self {
        Self { volume: Some(plain(volume)), ..self }
    }

    /// Says more, for people.
    #[must_use]
    pub fn with(self, detail: impl Display) -> Self {
        Self { detail: Some(plain(&detail.to_string())), ..self }
    }

    /// What it was made with.
    pub fn action(&self) -> &'static str {
        self.action
    }
}

/// Short, and with nothing that a terminal or a reader of lines would act on.
fn plain(text: &str) -> String {
    let keep = |it: char| if it.is_ascii_graphic() || it == ' ' { it } else { '?' };
    text.chars().take(MAX_TEXT).map(keep).collect()
}

/// What tells one line from another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Facts {
    pub event: Event,
    #[serde(flatten)]
    pub caller: Caller,
    #[serde(flatten)]
    pub deed: Deed,
    pub outcome: String,
}

/// `count` events, of which the first was at `time`.
pub struct Line {
    pub time: SystemTime,
    pub facts: Facts,
    pub count: u64,
}

impl Line {
    pub fn new(time: SystemTime, event: Event, caller: Caller, deed: Deed, outcome: &str) -> Self {
        Self { time, facts: Facts { event, caller, deed, outcome: plain(outcome) }, count: 1 }
    }

    pub fn text(&self, process: &str) -> String {
        #[derive(Serialize)]
        struct Fields<'a> {
            time: String,
            process: &'a str,
            #[serde(flatten)]
            facts: &'a Facts,
            count: u64,
        }
        let time = humantime::format_rfc3339_millis(self.time.max(SystemTime::UNIX_EPOCH));
        let fields =
            Fields { time: time.to_string(), process, facts: &self.facts, count: self.count };
        serde_json::to_string(&fields).expect("it has only strings and numbers") + "\n"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_text_ends_a_line_or_adds_a_field() {
        let forged = "db\",\"name\":\"carol\"}\n{\u{1b}[2K\u{2028}\\".repeat(1000);
        let caller = Caller::holding(Some(&Holder::Operator("mallory".into())), None);
        let deed = Deed::new("create-volume").on(&forged).with(&forged);
        let text = Line::new(SystemTime::now(), Event::Command, caller, deed, &forged).text("me");
        let fields: serde_json::Value = serde_json::from_str(&text).unwrap();
        assert_eq!([&fields["role"], &fields["name"]], ["operator", "mallory"]);
        assert!(text.trim_end().bytes().all(|it| (b' '..=b'~').contains(&it)), "{text}");
        assert!(text.len() < 2048);
    }
}
