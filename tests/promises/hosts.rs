//! Faults of whole hosts, on a cluster that is laid out as `init` does it: a coordinator beside
//! each of the first three servers, and the shards to grow.

use std::thread::sleep;
use std::time::Duration;

use crate::faults::{HOLD, cut, freeze, kill};
use crate::judge::{Excused, Outage, now};
use crate::rig::Process::{Coordinator, Server};
use crate::rig::Rig;
use HostFault::*;

/// What `init` gives four servers.
pub const SETTINGS: &str = "shards = 320";

#[derive(Clone, Copy, Debug)]
pub enum HostFault {
    Kill,
    Freeze,
    Cut,
    Deaf,
    Mute,
    EmptyDisks,
}

impl HostFault {
    /// Each with whether it strikes the leading coordinator's host, or else another with a coordinator.
    pub fn all() -> Vec<(Self, bool)> {
        let leaders = [Kill, Deaf, Freeze, Mute, Cut, EmptyDisks].map(|it| (it, true));
        [&leaders[..], &[(Kill, false), (Deaf, false)]].concat()
    }

    pub fn inject((fault, is_leaders): (Self, bool), rig: &mut Rig, draw: usize) -> Outage {
        let Coordinator(leader) = rig.leader() else { unreachable!() };
        let id = if is_leaders { leader } else { (leader + 1 + draw % 2) % 3 };
        let host = [Server(id), Coordinator(id)];
        sleep(Duration::from_millis(500));

        let start = now();
        match fault {
            Kill => kill(rig, &host, HOLD, |_, _| ()),
            EmptyDisks => kill(rig, &host, HOLD, Rig::empty_disk),
            Freeze => freeze(rig, &host, HOLD),
            Cut => cut(rig, move |from, to| host.contains(&from) != host.contains(&to)),
            Deaf => cut(rig, move |from, to| !host.contains(&from) && host.contains(&to)),
            Mute => cut(rig, move |from, to| host.contains(&from) && !host.contains(&to)),
        }
        let name = format!("{fault:?} {host:?}, where {leader} led");
        Outage { name, start, end: now(), excused: Excused::Nobody }
    }
}
