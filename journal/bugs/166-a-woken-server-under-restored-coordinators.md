# A woken server served old blocks under coordinators from a backup

A server froze, and its partner wrote on alone. All the coordinators were put back from a backup. The partner refused them, but the woken server knew no better, took the shards over, and served old blocks.

A leader now takes no proposal that drops a server which has refused its map as set back, until that server takes the map or an operator declares it lost.
Test: `no_shard_goes_on_without_a_server_that_has_seen_a_later_map`, and the known issue's script with `refused`.

**A server that was paused.** If the partner is down, or has refused only an earlier leader, nothing that runs knows of the later map. But a server knows that it was paused, and a backup always starts in a new epoch.
So after a pause of over 750 ms, or a jump of its wall clock, its proposals to drop a partner are bound to the epoch that it knew before, until that partner answers a heartbeat.
The map link gives them to no other leader (`rules/server/src/pauses.rs`). The first script gave 128 old blocks in 128 reads before, and none after. The tests are in `tests/history/pauses.rs`.

That costs availability if a server is paused, its partner goes down and all the coordinators restart, all at once. Its shards then wait for the partner or for `declare-lost`.
No promise covers that, as both servers of the shard were down. `declare-lost` under coordinators from a backup still serves the old blocks.

**Still open.** A server that was cut off, and ran on. `cut_off_under_restored_coordinators.py` shows it, as an expected failure.

**Tried.** After a start with none voting, the leader took no proposal that drops a server which it had not heard since. The script then gave no old block.
But the same script with no backup, in which the coordinators only restart and one server is dead, failed all 128 reads, which are otherwise served. It was not kept.

No rule can tell those two runs apart. A server that is cut first from the coordinators and then from its partner sees what it would if they had stopped and the partner had then died.
Coordinators that go back with their hosts' notes hold what they would after a plain restart. So either both runs fail over, or every such restart needs `declare-lost`, after which the old blocks are served all the same.
That would break P2 and P6: the mirror is in sync, has never stopped and reaches a majority of the coordinators, and yet it would not take over.

Cost: a server's copy from a copy of the cluster that dials the original's leader keeps the true server from failing over, until that one dials again or the lead moves.

Found by: a separate check of the operator's tools.

**Closed for a server that was cut off** by bd13b7b9: [no pair serves on its own word](../no-pair-on-its-own.md).
