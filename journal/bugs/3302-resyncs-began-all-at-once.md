# 3302: after thousands of past writers, a resync began again and again

**Found by** an independent test of overload in 0.6.0.

**How it showed.** 4,080 short-lived nodes had written to each of 320 shards. A server froze for 4 s, and the cluster then had one copy for 30 to 40 s. The survivor passed the bound on memory.

**Cause.** A resync begins with its shard's receipts, here about 70 KB, and every shard began in the same turn. The heartbeats waited behind all of that, so the newcomer was taken for silent and dropped. 500 ms later the same was sent again, behind the first.
Each shard's answer has 256 digests too, so many shards did the same with no writer at all ([3303](2409-a-resync-sent-every-volume-for-each-shard.md)).

**Fix.** A link counts what it has begun, and stops at 1 MiB. The count ends when a heartbeat that was sent after the last beginning is answered, as the newcomer has then read them all.
A link with up to 512 shards and no past writers begins as before.

| option | why it lost |
|---|---|
| Count the resyncs that await their digests | One that is given up leaves the count, though its bytes are still queued. One that the newcomer ignores would hold its place for good |
| Begin by the pacer's turns, while the link has no backlog | The outbox shows nothing of the kernel's buffers, nor of the newcomer's work on each table |
| Ask for a heartbeat as soon as the count is full | It lists every unsettled shard, and would save under 100 ms for each MiB |

**Tests.** `limits/past_writers_make_a_resync_begin_again_and_again.py`, the simulator's `a_link_begins_the_resyncs_of_many_shards_a_part_at_a_time`, and a unit test in `pacer/beginnings.rs`.

**Measured,** once each with the script, on the debug build and three cores of a busy machine.

| | settled after | link overflowed | longest call | most memory, of 455 MiB |
|---|--:|--:|--:|--:|
| before | 42.4 s | 3 times | 3.6 s | 608 MiB |
| after | 2.8 s | never | 0.8 s | 319 MiB |

**Cost.** A link begins about 10 MiB of resyncs a second: 5,000 shards, or 110 with a full table. No message or format has changed.
