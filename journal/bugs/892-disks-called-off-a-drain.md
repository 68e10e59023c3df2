# 892: `add-server --disks` called off a drain

**Found by** an independent review of 0.4.0, case operating/add_disks_calls_off_a_drain.py, which is now its test.

**Cause.** It sent an add for each of the host's ports, and an add of a draining server takes the drain back.

**Fix.** With `--disks` it passes over such a server, and says so. One that has left both the cluster and the file has no claim to its port. Nothing else was tried, and it costs nothing.
