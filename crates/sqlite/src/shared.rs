//! An open database, as its file and its journal's share it.

use std::sync::Arc;

use onecopy_os::fork::Origin;
use onecopy_os::sync::{Mutex, MutexGuard};

use crate::database::Database;
use crate::error::{Error, Result};

#[derive(Clone)]
pub struct SharedDatabase(Arc<Mutex<Database>>, Origin);

impl SharedDatabase {
    pub fn new(database: Database) -> Self {
        Self(Arc::new(Mutex::new(database)), Origin::here())
    }

    /// Refused in a forked child, where the connection and its lock are still the parent's.
    pub fn lock(&self) -> Result<MutexGuard<'_, Database>> {
        if self.is_inherited() { Err(Error::Inherited) } else { Ok(self.0.lock()) }
    }

    /// Holds even in a fork handler that runs before ours.
    pub fn is_inherited(&self) -> bool {
        self.1.number() != Origin::here().number()
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Drop for SharedDatabase {
    fn drop(&mut self) {
        if self.is_inherited() {
            std::mem::forget(Arc::clone(&self.0));
        }
    }
}
