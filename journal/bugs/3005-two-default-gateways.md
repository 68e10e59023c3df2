# 3005: two default gateways served one file system

**Found by** the tests after 0.6.0, case connectors/mounted_file_system_outlives_a_rollback.py `two-gateways`. It lost 14 to 20 of 20 synced files.

**Cause.** A gateway attached its volume only with `--exclusive`.

**Fix.** One that may write attaches unless it has `--shared`. That alone would let a default gateway shut a running shared one out, so a shared one tells the primaries that it is there, and the other is refused. See [handles and histories](../handles-and-histories.md).

**Tests.** That case, and `a_second_gateway_that_may_write_is_refused_unless_each_is_shared` in tests/nbd.rs. The tests and rigs that run several gateways, or use a volume beside one, now pass `--shared`.

**Cost.** A default gateway starts a lease later, needs every shard for that, and keeps other nodes off its volume. Scripts that relied on sharing need the flag. A shared gateway sends each primary's lane ten small messages a second. `Attend` and `Attended` have one more field each.
