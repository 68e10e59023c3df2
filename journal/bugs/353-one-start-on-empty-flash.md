# 353: one start on empty flash spoiled the true flash

**How it showed.** A server that led alone was started once while its flash was not mounted, and served nothing. Back on its true flash it stayed `disk-behind` until `accept-loss`.
[342](342-new-flash-beside-a-kept-disk.md) let more such starts happen.

**Cause.** The server read its whole disk tier, as all that was left of its shards. The reads left copies on the empty flash, and making room there began rounds. Each round
gives the disk a new stamp, so the true flash looked older than the disk.

**Fix.** A read leaves no copy on flash while the shard is incomplete there and has no position. So flash stays empty until a resync or `accept-loss`, and no round begins.

**Test.** `a_lone_server_serves_from_its_true_flash_after_a_start_on_empty_flash`.

**Cost.** Reads do not warm new flash for such a shard. Once a partner has resynced a shard onto the empty flash, the true flash may be old, as before.

Found by: a separate check of the fix.
