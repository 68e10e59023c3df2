//! The operator's part after a test has damaged a sound disk on purpose.

use onecopy_cluster::ClusterFile;
use onecopy_inspect::{Status, clear_suspect};

/// Clears the suspect disks, once the cluster has done all that it does about them by itself.
/// Call it with each status, as a server may not answer.
pub fn clear_mended_disks(file: &ClusterFile, Status { damage, shards, .. }: &Status) {
    if damage.rereading.is_empty() && damage.damaged_copies == 0 && shards.moving == 0 {
        for server in file.servers.iter().filter(|it| damage.suspect_disks.contains(&it.id)) {
            let _ = clear_suspect(file, server);
        }
    }
}
