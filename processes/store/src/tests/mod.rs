//! The store against a plain map, on real files and on a device that can lose power.

mod crash;
mod driver;
mod flight_rig;
mod keeping;
mod lane_rig;
mod medium;
mod model;
mod sample;
mod tier_health;
mod tier_rig;

mod aside;
mod before_finalize;
mod buffers;
mod bursts;
mod conditions;
mod damage;
mod faults;
mod files;
mod golden;
mod in_flight;
#[cfg(feature = "shuttle")]
mod interleavings;
mod lanes;
mod lost_writes;
mod migration;
mod new_blocks;
mod power;
mod random;
mod read_back;
mod replaced;
mod salvage;
mod scrub;
mod short_heads;
mod slow_tier;
mod space;
mod tier_damage;
mod tiers;
mod watch;

/// A directory on the build's disk, and one on tmpfs.
fn directories() -> [tempfile::TempDir; 2] {
    let program = std::env::current_exe().unwrap();
    [program.parent().unwrap(), "/dev/shm".as_ref()].map(|dir| tempfile::tempdir_in(dir).unwrap())
}
