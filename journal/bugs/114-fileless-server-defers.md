# A server without files threw out the partner that had every write

**How it showed.** In the simulator, a server whose files had gone died just as its partner returned. The shard needed an operator.

**Cause.** It dropped the restarted partner in order to resync it, so for that moment the map named only the deleted files.

**Fix.** If the partner's disk has every write that may have been acknowledged, the server reports `Deferring` and proposes nothing. The
partner then leads, behind the usual fence. A partner that is behind is resynced as before.

**Tests.** `a_shard_needs_no_operator_if_a_fileless_server_dies_as_its_partner_returns`, `a_fileless_server_does_not_defer_to_a_partner_that_was_set_back`.

**Cost.** A new role on the wire.

**Tried against it.** A fileless mirror that was ahead of its returning primary still resynced it. A write is now acknowledged only under the floor or before a
[barrier](112-one-disk-spoils-an-unacknowledged-write.md), so the mirror defers to a disk that has both. The two tests cover that, and a primary that was set back behind the floor.

Found by: the review of 317d1f6.
