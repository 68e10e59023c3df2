# 4081: on servers of 0.6.0, a write lands after a rollback

**Found by** an independent test of the fix of 2313 and 3004. A node of this release was frozen with 16 writes under way, while 0.6.0's command rolled back a cluster of 0.6.0's servers. All 16 landed when it woke. None does with this release's servers.

**Cause.** A node ends a handle once it hears of the rollback, and relies on the primary to turn it away until then. A primary of 0.6.0 does not.

**Open.** No refusal in this release's command can close it. That command already refuses every cluster below version 8, and a cluster in version 8 has no server of 0.6.0.
In the scene the command, the coordinators and the servers are all 0.6.0's, and only the node is this release's. Bytes that it has handed to its socket before it froze are beyond its reach, so even a change of the node could only narrow it.

No such change was tried. A node that has lost its session with such a primary could hold its writes until it has heard from the coordinators. That would stop writes while those are out, so it needs a design and the simulator. Upgrade and finalize before a rollback.

**Test.** snapshots/write_lands_after_a_rollback_on_older_servers.py, which is expected to fail.
