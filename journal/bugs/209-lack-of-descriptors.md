# 209: a lack of descriptors ended a coordinator

**How it showed.** Under a limit of 1,024 files, silent connections to both ports made a coordinator exit at its next snapshot.

**Cause.** The listener's reserve left out the metrics port's 32 callers, and any failure to open the new `map.log` was final.

**Fix.** The reserve is 128 descriptors. Each open in a durable replacement waits up to a minute for a free one. On the metrics port a new caller
displaces a silent one, where it used to be turned away.

**Tests.** `coordinators_outlast_a_lack_of_descriptors_while_a_snapshot_is_due`, and `silent_connections_keep_no_probe_from_a_metrics_port`.

**What lost.** Trying the whole replacement again: after the rename, the directory takes the new file for a stranger's.

**Cost.** 64 fewer callers under a low limit. A coordinator that waits for a descriptor commits nothing, as with a slow disk.

Found by: the review of 317d1f6.
