//! What the cluster remembers of clients that have outlived their volume's attachment.
//!
//! A gateway's client keeps its caches when the gateway ends, and reconnects to the next one as if
//! nothing had happened. That is safe only if no other host has had the volume meanwhile.

use onecopy_wire::VolumeId;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use super::{MapState, VolumeEdit};

/// A volume's stranded clients. A **tenancy** is an attachment and those that have followed it by
/// [`VolumeEdit::Reattach`]. Logs hold this, so no field may be added or moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stranded {
    /// The latest tenancy may have clients. Only its own word at a detach says that it has none.
    latest: bool,
    /// The one before ended with clients. If they reach the latest, that has only taken its place.
    previous: bool,
    /// An earlier one did, so their caches are old wherever they connect.
    outdated: bool,
}

impl Stranded {
    /// `was_attached` counts an attachment from before the cluster kept this.
    fn after(self, edit: VolumeEdit, was_attached: bool) -> Self {
        match edit {
            VolumeEdit::Attach { .. } => Self {
                latest: true,
                previous: self.latest || was_attached,
                outdated: self.outdated || self.previous,
            },
            VolumeEdit::Reattach { .. } | VolumeEdit::Strand(_) => Self { latest: true, ..self },
            VolumeEdit::Detach(_) => Self { latest: false, ..self },
            VolumeEdit::Intrude(_) => {
                Self { outdated: self.outdated || self.latest || self.previous, ..Self::default() }
            }
            VolumeEdit::ForgetClients => Self { outdated: false, ..self },
            VolumeEdit::Delete => Self::default(),
            _ => self,
        }
    }
}

impl MapState {
    /// Goes on from a restored `map`. Any host may have had any volume since the backup.
    pub fn restored(map: ClusterMap) -> Self {
        let mut state = Self::new(map);
        for id in Vec::from_iter(state.map.volumes.by_id.keys().copied()) {
            state.set_stranded(id, Stranded { outdated: true, ..Stranded::default() });
        }
        state
    }

    /// Whether some client may have caches from before another host had the volume.
    pub fn has_outdated_clients(&self, id: VolumeId) -> bool {
        self.stranded.0.get(&id).is_some_and(|it| it.outdated)
    }

    /// A loss sets blocks back under every client, as if another host had had its volume.
    pub(super) fn outdate_stranded(&mut self) {
        if self.map.version >= ClusterVersion(8) {
            self.stranded.0.values_mut().for_each(|it| it.outdated = true);
        }
    }

    pub(super) fn note_stranded(&mut self, id: VolumeId, edit: VolumeEdit, was_attached: bool) {
        let before = self.stranded.0.get(&id).copied().unwrap_or_default();
        self.set_stranded(id, before.after(edit, was_attached));
    }

    fn set_stranded(&mut self, id: VolumeId, stranded: Stranded) {
        if stranded == Stranded::default() {
            self.stranded.0.remove(&id);
        } else if self.map.version >= ClusterVersion(7) {
            self.stranded.0.insert(id, stranded);
        }
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::NodeId;

    use super::*;
    use crate::{VolumeRef, volumes};

    /// A is another tenancy's attach, R a reattach, D a detach, S one under clients, and W the word.
    /// I is another host's shared gateway, and O one in the last tenancy's place.
    /// F finalizes version 7, and B restores a backup.
    fn is_outdated_after(steps: &str) -> bool {
        let mut state = MapState::default();
        state.map.version = ClusterVersion(6);
        let created = volumes::create(&mut state.map.volumes, "disk", 1, false, false).unwrap();
        let (volume, mut last) = (VolumeRef::from(&created), NodeId(0));
        for (node, step) in (1..).map(NodeId).zip(steps.chars()) {
            let replacing = state.map.volumes.attachment(volume.id);
            last = replacing.map_or(last, |it| it.node);
            let edit = match step {
                'A' => VolumeEdit::Attach { node, replacing },
                'R' => VolumeEdit::Reattach { node, after: last },
                'D' => VolumeEdit::Detach(replacing.unwrap()),
                'S' => VolumeEdit::Strand(replacing.unwrap()),
                'I' => VolumeEdit::Intrude(None),
                'O' => VolumeEdit::Intrude(Some(last)),
                'W' => VolumeEdit::ForgetClients,
                'F' => {
                    state.map.version = ClusterVersion(7);
                    continue;
                }
                _ => {
                    state = MapState::restored(state.map);
                    continue;
                }
            };
            state.edit_volume(&volume, edit).unwrap();
            assert!(state.map.version.0 == 7 || state.stranded.0.is_empty());
        }
        state.has_outdated_clients(volume.id)
    }

    #[test]
    fn clients_are_outdated_once_a_whole_tenancy_has_come_between() {
        for steps in
            ["FAAA", "FASADA", "FAADA", "FAARRDADA", "AFADA", "FBA", "FAAAWDA", "FASI", "FASOI"]
        {
            assert!(is_outdated_after(steps), "{steps}");
        }
        for steps in ["FADADADA", "FAA", "FAARSR", "FASRRDADA", "FAADAW", "FAADAWDADA", "AAAB"] {
            assert!(!is_outdated_after(steps), "{steps}");
        }
        assert!(!is_outdated_after("FASOR") && !is_outdated_after("FADIA"));
    }
}
