//! Follows the map for who gathers this server's notes, and keeps a connection to each that is in use.

use std::sync::Arc;

use onecopy_map_rules::witness::{Groups, Way};
use onecopy_os::clock;
use onecopy_wire::ServerId;
use onecopy_wire::map::MapUpdate;

use super::Shared;
use super::through::Through;
use crate::{Address, ClusterFile};

/// The groups, and where their servers are.
pub(super) struct Layout {
    groups: Groups,
    file: ClusterFile,
}

impl Layout {
    pub fn new(me: ServerId, file: &ClusterFile) -> Self {
        Self { groups: Groups::new(me, file.gathering()), file: file.clone() }
    }
}

impl Shared {
    pub(super) fn learn_ways(&self, update: &MapUpdate) {
        let Some(mut layout) = self.layout.as_ref().map(|it| it.lock()) else { return };
        layout.groups.learn(update);
        update.servers.iter().for_each(|servers| layout.file.learn_servers(servers));
        self.notes.outbox.lock().set_ways(clock::now(), layout.groups.ways());
    }

    pub(super) fn count_groups(&self) -> usize {
        self.layout.as_ref().map_or(0, |it| it.lock().groups.count())
    }

    pub(super) fn address_of(&self, server: ServerId) -> Option<Address> {
        Some(self.layout.as_ref()?.lock().file.server(server).ok()?.address.clone())
    }

    /// A connection ends by itself, some time after its last note.
    pub(super) fn use_ways(self: &Arc<Self>, ways: &[Way]) {
        for &way in ways {
            if let Way::Through(gatherer) = way
                && !self.notes.lines().gathered.iter().any(|it| it.gatherer == gatherer)
            {
                Through::start(self, gatherer);
            }
        }
    }
}
