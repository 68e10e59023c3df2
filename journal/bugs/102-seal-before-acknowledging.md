# An acknowledged commit passed for a torn one

**How it showed.** Both servers were killed within 10 ms of a write, and one bit of that write flipped. The version before was served.

**Cause.** A start drops the last commit if one of its blocks is wrong, unless a later head shows that commit as durable. That seal
followed after 10 ms, but the write was acknowledged at once.

**Fix.** The store reports a ticket as durable only when the next commit is. That commit starts at once, and is empty if no records wait.
Recovery and the format are as they were, so a store that an earlier release left unsealed opens whole. If that one commit is also
damaged, the store still drops it, as nothing in the file says that it was acknowledged.

**Test.** `damage_to_a_write_that_was_reported_durable_is_never_taken_for_a_tear`, in the store.

**Cost.** A write waits for two flushes instead of one. Under load the second is the next group's, so the number of flushes stays.
A lone writer causes twice as many. The time was not measured.

**Tried against it.** The changed tests were read again. Five now take the seal off their image, which gives the state that they had before, and keep their assertions.
The golden bytes and the count of calls differ by the seals. The test of paused rounds passed with the pause taken out, as a disk that reads nothing now holds up the first round.
It has its bound on calls again, and `rounds_pause_while_the_disk_loses_every_block` fails without the pause.

Found by: the review of 317d1f6.

A pair [no longer waits](../a-pair-does-not-wait-for-the-seal.md) for the seal.
