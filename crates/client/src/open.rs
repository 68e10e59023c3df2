//! Finds the volume that a name stands for now.

use onecopy_wire::VolumeId;
use onecopy_wire::map::{self, MapUpdate, Volumes};

use crate::{Client, Error, Result, Volume};

impl Client {
    /// Opens a volume. It asks the coordinators, so it sees every change made before the call, and
    /// it blocks. While they are down, it opens the volumes that the node last heard of.
    pub fn volume(&self, name: &str) -> Result<Volume> {
        self.0.hub.check_origin()?;
        self.0.credential.holder().check_volume(name)?;
        match self.look_up(|volumes| volumes.named(name))? {
            Some(found) if found.importing => Err(Error::Importing(found.name)),
            Some(found) => Ok(Volume::new(self.clone(), found.id, name)),
            None => Err(Error::UnknownVolume(name.to_owned())),
        }
    }

    /// For a tool that has resolved a name already. It opens an unfinished import too.
    pub fn volume_by_id(&self, id: VolumeId) -> Result<Volume> {
        self.0.hub.check_origin()?;
        let found = self.look_up(|volumes| volumes.by_id.get(&id))?;
        let found = found.ok_or_else(|| Error::UnknownVolume(format!("with id {id}")))?;
        self.0.credential.holder().check_volume(&found.name)?;
        Ok(Volume::new(self.clone(), id, &found.name))
    }

    fn look_up(
        &self,
        find: impl Fn(&Volumes) -> Option<&map::Volume>,
    ) -> Result<Option<map::Volume>> {
        let hub = &self.0.hub;
        let known = || hub.with_engine(|engine| find(engine.volumes()).cloned());
        if hub.with_engine(|engine| engine.is_closed()) {
            return Err(Error::Closed);
        }
        let answer = match known() {
            Some(_) => self.0.brief_control().volumes().ok(),
            None => Some(self.0.control.volumes()?),
        };
        hub.with_engine(|engine| {
            engine.on_map(MapUpdate { volumes: answer, ..MapUpdate::default() })
        });
        hub.send();
        Ok(known())
    }
}
