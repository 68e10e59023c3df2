//! A device of the kernel's that stands for a volume. The kernel itself keeps which.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::OFlags;

use super::netlink::Driver;

/// How long a passing user of the device, such as udev, is waited for.
const CLOSE_PATIENCE: Duration = Duration::from_secs(3);

pub struct Device {
    pub index: u32,
    /// The volume's name, its cluster and its id.
    pub backend: String,
}

impl Device {
    pub fn backend_prefix(volume: &str) -> String {
        format!("onecopy {volume} ")
    }

    /// The one for a volume of this name. It lasts until it is disconnected and nobody has it open.
    pub fn find(volume: &str) -> io::Result<Option<Self>> {
        let names = fs::read_dir("/sys/block")?.flatten().map(|it| it.file_name());
        let indexes = names.filter_map(|it| it.to_str()?.strip_prefix("nbd")?.parse().ok());
        let mut all = indexes.filter_map(|index| Some(Self { index, backend: backend_of(index)? }));
        Ok(all.find(|it| it.backend.starts_with(&Self::backend_prefix(volume))))
    }

    pub fn path(&self) -> PathBuf {
        format!("/dev/nbd{}", self.index).into()
    }

    pub fn key(&self) -> (u32, &str) {
        (self.index, &self.backend)
    }

    pub fn exists(&self) -> bool {
        backend_of(self.index).as_ref() == Some(&self.backend)
    }

    /// In bytes.
    pub fn size(&self) -> io::Result<u64> {
        let sectors = fs::read_to_string(format!("/sys/block/nbd{}/size", self.index))?;
        Ok(sectors.trim().parse::<u64>().map_err(io::Error::other)? * 512)
    }

    pub fn has_requests(&self) -> io::Result<bool> {
        let counts = fs::read_to_string(format!("/sys/block/nbd{}/inflight", self.index))?;
        Ok(counts.split_whitespace().any(|it| it != "0"))
    }

    /// Keeps a trim short enough to be answered before the kernel sends it again.
    pub fn limit_trims(&self) -> io::Result<()> {
        fs::write(format!("/sys/block/nbd{}/queue/discard_max_bytes", self.index), "67108864")
    }

    /// Ends it unless it is mounted or open, and says whether it has ended.
    pub fn end_if_idle(&self, driver: &Driver) -> io::Result<bool> {
        let exclusively = OFlags::EXCL.bits().cast_signed();
        let opened = match File::options().read(true).custom_flags(exclusively).open(self.path()) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => return Ok(!self.exists()),
            opened => opened?,
        };
        // Only the kernel knows who else has it open.
        let asked = driver.end_on_close(self.key(), true);
        drop(opened);
        if asked.is_ok() && self.ends_soon() {
            return Ok(true);
        }
        match asked.and_then(|()| driver.end_on_close(self.key(), false)) {
            _ if !self.exists() => Ok(true),
            outcome => outcome.map(|()| false),
        }
    }

    /// Waits until those who only had a look at it have closed it.
    pub fn ends_soon(&self) -> bool {
        let began = Instant::now();
        while self.exists() && began.elapsed() < CLOSE_PATIENCE {
            thread::sleep(CLOSE_PATIENCE / 100);
        }
        !self.exists()
    }

    /// Fails every request from now on.
    pub fn cut_off(&self, driver: &Driver) -> io::Result<()> {
        driver
            .disconnect(self.index)
            .or_else(|error| if self.exists() { Err(error) } else { Ok(()) })
    }
}

fn backend_of(index: u32) -> Option<String> {
    Some(fs::read_to_string(format!("/sys/block/nbd{index}/backend")).ok()?.trim_end().into())
}
