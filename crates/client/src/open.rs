//! Finds the volume that a name stands for now.

use std::thread;
use std::time::Duration;

use onecopy_cluster::ControlError;
use onecopy_map_rules::Refusal;
use onecopy_os::clock;
use onecopy_wire::map::{MapUpdate, Volumes};
use onecopy_wire::{Time, VolumeId};

use crate::client::CONFIRM_TIMEOUT;
use crate::{Client, Error, Result, Volume};

const PRIMARIES_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_GAP: Duration = Duration::from_millis(2);

impl Client {
    /// Opens a volume, or a snapshot by `VOLUME@NAME`. It asks the coordinators, so it sees every change made before the call, and
    /// it blocks. If they do not answer, it opens a volume that the node knows of, once every
    /// primary has confirmed that it knows of no deletion since.
    pub fn volume(&self, name: &str) -> Result<Volume> {
        self.0.hub.check_origin()?;
        if let Some((volume, _)) = name.split_once('@') {
            self.check_volume(volume)?;
            return self.snapshot(name);
        }
        self.check_volume(name)?;
        match self.look_up(|volumes| volumes.named(name).cloned())? {
            Some(found) if found.importing => Err(Error::Importing(found.name)),
            Some(found) => Ok(Volume::new(self.clone(), found.id, name)),
            None => Err(Error::UnknownVolume(name.to_owned())),
        }
    }

    /// For a tool that has resolved a name already. It opens an unfinished import too.
    pub fn volume_by_id(&self, id: VolumeId) -> Result<Volume> {
        self.0.hub.check_origin()?;
        let found = self.look_up(|volumes| volumes.by_id.get(&id).cloned())?;
        let found = found.ok_or_else(|| Error::UnknownVolume(format!("with id {id}")))?;
        self.check_volume(&found.name)?;
        Ok(Volume::new(self.clone(), id, &found.name))
    }

    fn check_volume(&self, name: &str) -> Result<()> {
        let report = || self.0.control.clone().with_timeout(CONFIRM_TIMEOUT).report_refusal(name);
        Ok(self.0.credential.holder().check_volume(name).inspect_err(|_| report())?)
    }

    fn snapshot(&self, name: &str) -> Result<Volume> {
        let found = self.look_up(|volumes| {
            let (volume, it) = volumes.snapshot_named(name).filter(|it| it.1.is_readable())?;
            Some((volume.id, it.id))
        })?;
        let (volume, id) = found.ok_or_else(|| Error::UnknownSnapshot(name.to_owned()))?;
        Ok(Volume::new(self.clone(), id, name).snapshot_of(volume))
    }

    fn look_up<T>(&self, find: impl Fn(&Volumes) -> Option<T>) -> Result<Option<T>> {
        let hub = &self.0.hub;
        let known = || find(hub.common.catalog.lock().volumes());
        if hub.common.is_closed() {
            return Err(hub.common.why_closed());
        }
        let began = clock::now();
        let give_up = began + self.0.connect_timeout;
        // A short timeout must leave the primaries their turn.
        let first_try = self.0.connect_timeout.div_f32(2.0).min(CONFIRM_TIMEOUT);
        let answer = match self.0.control.clone().with_timeout(first_try).volumes() {
            Ok(volumes) => Some(volumes),
            Err(_) if self.hears_from_primaries(began, give_up) && known().is_some() => None,
            // They may only have been slow, and only they can say that there is no such volume.
            Err(_) => Some(self.0.control.clone().with_timeout(give_up - clock::now()).volumes()?),
        };
        hub.on_map(&MapUpdate { volumes: answer, ..MapUpdate::default() });
        Ok(known())
    }

    /// Whether every primary has told it, since then, of the deletions that it knows of.
    fn hears_from_primaries(&self, since: Time, by: Time) -> bool {
        let (hub, give_up) = (&self.0.hub, by.min(clock::now() + PRIMARIES_TIMEOUT));
        loop {
            let lanes = hub.each_lane(|it| it.drive(|node, io| node.hear_of_deletions(io, since)));
            let has_heard = lanes.filter(|&has_heard| has_heard != Some(true)).count() == 0;
            hub.send_all();
            if has_heard || hub.common.is_closed() || clock::now() >= give_up {
                return has_heard;
            }
            thread::sleep(LOOK_GAP);
        }
    }
}

impl Volume {
    /// Its size after every resize that ended before the call. Only the coordinators know that, so
    /// it blocks, and fails if they do not answer or it has been deleted or rolled back.
    #[doc(hidden)]
    pub fn confirmed_blocks(&self) -> Result<u64> {
        self.hub().check_origin()?;
        let volumes = Some(self.client().0.control.volumes()?);
        self.hub().on_map(&MapUpdate { volumes, ..MapUpdate::default() });
        self.check_history()?;
        match self.blocks() {
            0 => Err(ControlError::from(Refusal::VolumeDeleted(self.name().into())).into()),
            blocks => Ok(blocks),
        }
    }
}
