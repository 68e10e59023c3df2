# 1045: `declare-lost` refused a server that had no shard left

**Found by** a test of the upgrade steps at 54975c0d.

**How it showed.** A dead server's shards had been mirrored elsewhere. It held `upgrade finalize` back, and the manual's `declare-lost` said that it held no shard.

**Cause.** Only a server with a shard could be declared lost.

**Fix.** Any that has not been drained can. So one with no shard that has seen a later map now stops the shards too, which [166](166-a-lone-server-waits-after-a-cold-start.md) had left.

**Test.** `a_server_with_no_shard_can_be_declared_lost_until_it_is_drained`.

**Cost:** none known.
