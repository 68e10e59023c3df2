# A woken server served old blocks under coordinators from a backup

A server froze, and its partner wrote on alone. All the coordinators were put back from a backup. The partner refused them, but the woken server knew no better, took the shards over, and served old blocks.

A leader now takes no proposal that drops a server which has refused its map as set back, until that server takes the map or an operator declares it lost.
Test: `no_shard_goes_on_without_a_server_that_has_seen_a_later_map`, and the known issue's script with `refused`.

**Still open.** If the partner is down, or has refused only an earlier leader, nothing that runs knows of the later map. That looks the same as a server that died while the coordinators restarted, which must fail over.
`woken_under_restored_coordinators.py` shows it, as an expected failure.

Cost: a server's copy from a copy of the cluster that dials the original's leader keeps the true server from failing over, until that one dials again or the lead moves.

Found by: a tester of the operator's tools.
