//! Tells a data directory from its copies, by what a copy does not take along.
//!
//! Only what outlasts a reboot and a container's restart is compared. So a container's host name
//! and network cards do not count, and a device's number counts only within one boot.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;
use std::{env, fs, io};

use serde::{Deserialize, Serialize};

/// Where the working directory is. Text that cannot be read is empty, and is not compared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    path: String,
    /// When the directory was made, or its inode where the file system does not keep that.
    origin: String,
    /// Its file system, which a mounted snapshot does not share.
    mount: String,
    boot: String,
    machine: String,
    host: String,
    /// The permanent addresses of the machine's network cards, which a cloned machine gets anew.
    cards: BTreeSet<String>,
}

impl Place {
    pub fn here() -> io::Result<Self> {
        let about = fs::metadata(".")?;
        let birth =
            about.created().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
        // A file system without a device gets another number each time that it is mounted.
        let device = if rustix::fs::major(about.dev()) == 0 { 0 } else { about.dev() };
        Ok(Self {
            path: env::current_dir()?.to_string_lossy().into(),
            origin: birth.filter(|it| !it.is_zero()).map_or_else(
                || format!("inode {}", about.ino()),
                |birth| format!("made {}", birth.as_nanos()),
            ),
            mount: format!("{device:x} {:x}", rustix::fs::statvfs(".")?.f_fsid),
            boot: text_of("/proc/sys/kernel/random/boot_id"),
            machine: text_of("/etc/machine-id"),
            host: text_of("/proc/sys/kernel/hostname"),
            cards: cards(),
        })
    }

    /// How it differs from `earlier`, if by more than a restart or a reboot explains.
    pub fn difference_from(&self, earlier: &Self) -> Option<String> {
        let differs = |now: &str, then: &str| !now.is_empty() && !then.is_empty() && now != then;
        let has_cards = !self.cards.is_empty() && !earlier.cards.is_empty();
        let is_same_boot = !self.boot.is_empty() && self.boot == earlier.boot;
        let Self { host, path, .. } = earlier;
        if differs(&self.machine, &earlier.machine) {
            Some(format!("it last ran on {host}, with another /etc/machine-id"))
        } else if has_cards && self.cards.is_disjoint(&earlier.cards) {
            Some(format!("it last ran on {host}, with other network cards"))
        } else if has_cards && differs(&self.host, host) {
            Some(format!("it last ran on {host}"))
        } else if self.path != *path {
            Some(format!("it last ran at {path}"))
        } else if self.origin != earlier.origin {
            Some("it last ran in another directory of this name".into())
        } else if is_same_boot && self.mount != earlier.mount {
            Some("it last ran on another disk".into())
        } else {
            None
        }
    }
}

fn cards() -> BTreeSet<String> {
    const PERMANENT: &str = "0";
    let interfaces = fs::read_dir("/sys/class/net").into_iter().flatten().flatten();
    let cards = interfaces.map(|it| it.path()).filter(|it| it.join("device").exists());
    let cards = cards.filter(|card| text_of(card.join("addr_assign_type")) == PERMANENT);
    cards.map(|card| text_of(card.join("address"))).filter(|it| !it.is_empty()).collect()
}

fn text_of(path: impl AsRef<std::path::Path>) -> String {
    fs::read_to_string(path).unwrap_or_default().trim().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine() -> Place {
        Place {
            path: "/data".into(),
            origin: "made 1".into(),
            mount: "801 7".into(),
            boot: "first".into(),
            machine: "m".into(),
            host: "db".into(),
            cards: ["a".into(), "b".into()].into(),
        }
    }

    fn rebooted() -> Place {
        Place { boot: "second".into(), ..machine() }
    }

    #[test]
    fn restarts_and_reboots_make_no_difference() {
        let container = Place { machine: String::new(), cards: [].into(), ..machine() };
        for (now, earlier) in [
            (machine(), machine()),
            (Place { mount: "811 9".into(), ..rebooted() }, machine()),
            (Place { cards: ["b".into(), "c".into()].into(), ..rebooted() }, machine()),
            (Place { cards: [].into(), ..rebooted() }, machine()),
            (Place { host: "3f2a".into(), ..container.clone() }, container),
        ] {
            assert_eq!(now.difference_from(&earlier), None, "{now:?}");
        }
    }

    #[test]
    fn each_kind_of_copy_is_named() {
        for (copy, cause) in [
            (Place { machine: "n".into(), ..rebooted() }, "machine-id"),
            (Place { cards: ["c".into()].into(), ..rebooted() }, "network cards"),
            (Place { host: "clone".into(), ..rebooted() }, "ran on db"),
            (Place { path: "/snapshot".into(), ..rebooted() }, "at /data"),
            (Place { origin: "made 2".into(), ..rebooted() }, "another directory"),
            (Place { mount: "700 7".into(), ..machine() }, "another disk"),
        ] {
            assert!(copy.difference_from(&machine()).unwrap().contains(cause), "{cause}");
        }
    }
}
