//! Writes a volume's page accesses to a trace, for `onecopy plan` and `onecopy bench`.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use onecopy_os::fork::Origin;
use onecopy_os::sync::Mutex;

use crate::Error;

/// A trace that is being written. See [`crate::Volume::recorded`].
#[derive(Clone, Debug)]
pub struct Recording(Arc<Trace>);

#[derive(Debug)]
struct Trace {
    origin: Origin,
    out: Mutex<Option<io::Result<BufWriter<File>>>>,
}

impl Drop for Trace {
    fn drop(&mut self) {
        if self.origin.is_inherited() {
            // The parent will write these lines too.
            std::mem::forget(self.out.get_mut().take());
        }
    }
}

impl Recording {
    /// Starts a trace in `file`. Accesses wait for its writes, so it should be on a local disk.
    pub fn new(mut file: File) -> io::Result<Self> {
        file.write_all(b"node,op,block\n")?;
        let out = Mutex::new(Some(Ok(BufWriter::with_capacity(1 << 16, file))));
        Ok(Self(Arc::new(Trace { origin: Origin::here(), out })))
    }

    /// Ends the trace. After a failed write nothing more was recorded, and this returns the error.
    pub fn finish(self) -> io::Result<()> {
        if self.0.origin.is_inherited() {
            return Err(io::Error::other(Error::Inherited));
        }
        self.0.out.lock().take().map_or(Ok(()), |out| out?.flush())
    }

    /// Adds an access: `R` for a read, `S` for one past the cache, or `W` for a write.
    #[cold]
    pub fn note(&self, op: char, block: u64) {
        if self.0.origin.is_inherited() {
            return;
        }
        let mut state = self.0.out.lock();
        // Whole lines go to the buffer, so that the file of a killed process ends with one.
        if let Some(Ok(out)) = &mut *state
            && let Err(error) = out.write_all(format!("0,{op},{block}\n").as_bytes())
        {
            *state = Some(Err(error));
        }
    }
}
