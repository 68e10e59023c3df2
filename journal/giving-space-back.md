# Giving space back

The store reused freed slots, but its file never shrank, so deleting a volume freed nothing for the file system.

| option | verdict |
|---|---|
| Truncate the free end | Not built. One live block near the end keeps everything. |
| Move live blocks down, then truncate | Not built. It rewrites data that did not change, and adds a kind of commit to get wrong. |
| Punch holes in free slots | Chosen. No head refers to a free slot, so a crash at any point is harmless, and the format is unchanged. |

The catch is the reserve. Staging a write cannot fail, so every free slot must have its space. A hole is therefore not free:
it is allocated and zeroed again, on the store's write thread, before it is. Holes are not recorded; a start asks the file
system. ext4 reports space that is allocated but unwritten as a hole too, which costs only a needless `fallocate`.

Commits wait behind each punch, so a step is at most 2 MiB in 16 calls, with 10 ms between steps. 32 MiB of slack keeps a
burst of overwrites from punching and refilling in turn. On tmpfs a step runs on the server's thread, as growth does.

Measured on ext4 on a busy shared machine, with 3 servers under `bench --workload larkspur`:

| | |
|---|---|
| deleting 1 GiB of 2 GiB | Each file went from about 1,480 MiB to 818 to 851 MiB in about 6 s. One server was killed meanwhile. The other volume exported unchanged. |
| deleting everything, without load | A file fell from 956 MiB to 47 MiB within 6 s, and stayed there. |
| writes during a deletion, median and 99th percentile | 0.41 and 13.4 ms, against 0.44 and 14.7 ms without; one run of 6 s each |

## Thin ranges

A trim read every block of its range to find the few with data. The listing that a shrink used now takes any range and a
cursor, and serves exports and long trims too. `qemu-io` discarded a nearly empty 1 TiB in 2.2 s, 1 GiB at a time.

Only an administrator may inspect a server, so a gateway with a node's credential still reads every block. A listing in the
nodes' own protocol would lift that, and would serve the library's `discard_range` too.

## A burst beyond the reserve

The store keeps 2,048 free slots, but a server's 16 shards may have 8,192 writes on their way. With four writers of 4,096
blocks at once and files limited to 64 MiB (`tests/server/full_disks.rs`), a commit was given slots that the file could not
get. Commits keep their order, so it also held up every discard that would have freed space. The disk counted as hung, and
the calls timed out.

| Option | Against |
|---|---|
| A reserve for the whole window | 64 MiB or more of every disk, and more with every shard that a server takes on |
| A window that fits the reserve | 128 writes a shard, at all times, for the sake of a rare moment |
| Wait for the file to grow, inside the call | the server's one thread would wait for a disk |
| Stage nothing without room | a mirror cannot refuse a write, so it needs a way to ask for it again |

We took the last, since a primary could already repeat its unacknowledged writes for a new link. The file now also grows by
all that the reserve lacks, and a disk that fills says so with its next commit, so a mirror seldom gets that far.

Its first version had a hole, which no scenario showed. We ran 5,000 of the simulator's seeds on disks with room for three
writes, and 9 broke P1: a resync skips a block that a write on the stream will replace, so a newcomer that passed that write
over joined without the block. It now gives the attempt up instead. Three seeds still never finish a resync on such disks,
which are out of room all the time.

A second trap showed in the same test. A full disk got no resync, so one that was out of sync never heard of the discards
that would have freed it, and its shards stayed unprotected for good. A whole resync would not do, since writes wait for
a newcomer and would fail. It now gets a *relief*: the same comparison, but only the discards, and no writes meanwhile.

Two more showed only on a real file system: a 300 MiB tmpfs under `up`, filled through NBD, restarted and then freed by a
shrink. A restart takes unwritten space for a hole, and asking for the whole reserve at once then got none of it back, so
the store falls back to steps. And the servers took the last byte, which stopped the coordinators beside them, so a growing
file leaves 4 MiB. Only the first has a test, as the second needs a small file system. Refilling a hole may still take those 4 MiB.
