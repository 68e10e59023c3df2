# One partner's slow syncs excuse another server's slow disk

**Shown by** a disk that fell to 200 operations a second under 400 writes a second, while a third server's syncs took 600 ms under 20 writes a second.
The disk was not dropped in 24 s, and writes took up to 7.5 s. It is new with the fix for [442](442-a-queue-of-writes.md).

**Cause.** Any partner with long commits excused a queue of writes, even one that had none of them.

**Fix.** That partner must also take at most three times as long per block, so long commits of few blocks excuse nothing.
The disk was then dropped, and the longest write took 3.3 s. Equal disks made no change of members with 2,048 writes in flight to one pair, or 4,096 to all. Each is one run.

**Test.** `the_slow_syncs_of_a_partner_with_few_writes_excuse_no_slow_disk`.

**Cost.** A disk with a queue is no longer excused by a partner that is over three times slower than itself.

**Left open.** A partner with slow syncs still excuses the disk if it writes at least a third as many blocks.
`the_slow_syncs_of_a_partner_with_many_other_writes_excuse_no_slow_disk` is expected to fail. These options lost, on paper.

| option | why it lost |
|---|---|
| Only the partners of the shards whose writes wait are asked | Writes are spread over all shards, so the one with slow syncs is nearly always among them. And a server whose busy partner has just failed would be dropped for load alone. |
| A partner with as many writes and far shorter commits ends the excuse | Two equal disks look like that when one has a little more than it can store, and the other a little less. |

A review of the fix found no fault in its rule, but [one with lanes](456-lanes-and-a-queue-of-writes.md) in the rule that it narrows.

Found by: a separate check of the fix.

## Since then

The health model dropped no disk that had a quarter of a baseline, and the tests above went with the old detectors. Now a disk whose work has waited 2.25 s is slow if a partner's present rate is twice its own.
The two expected failures pass, and the deleted cases are back in rules/server/src/health/device/tests.rs and processes/store/src/tests/tier_health.rs, in the model's terms.

## Calls that wait in the nodes

**Cause.** Credit keeps a server's queue short, so calls waited in the nodes while no work was overdue at the disk.

**Fix.** Work also counts as overdue once a node says that its calls have waited 2 s for credit. The disk's own work must still queue, and its partner's be twice as quick for 1.5 s.

**Test.** `a_disk_that_is_too_slow_for_calls_that_wait_in_nodes_gives_way_to_a_quicker_one` fails without the fix, and now also holds each call to 5 s.
Its first form read only 100 blocks, so calls shared their reads and none took 5 s. The next test keeps that load, and shows that a partner of equal or 1.7 times the speed puts nobody out.

**Cost.** Under overload, a disk with half of its partner's rate loses its shards, which then have one copy.
