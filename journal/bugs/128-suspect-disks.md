# 128 and 474: a damaged disk stays suspect

**Problem.** Eight failed reads began a pass over the disk, and a pass that met no wrong bytes made it sound again. [Bad sectors behind a pass](128-damage-behind-a-pass.md)
were then hidden while `ok-to-stop` approved the partner, and [a disk that never read clean](474-a-disk-that-never-reads-clean.md) was read for ever. Four rules for repeating
the pass each failed one way or the other. A pass says what a disk held, and nothing of what it will hold.

**Decision** (4d886e2c). The eighth failed read makes the disk suspect until it is replaced or cleared. It is read once, is never a sound copy, and its shards move away. The repeats are gone,
and so is the sum of failures over the lanes' reports: the lanes share one counter.

## Where the count lives

| option | verdict |
|---|---|
| In the map | Lost. The map cannot tell a new disk from the old one, and the count would wait for the coordinators. |
| An entry of the store's journal | Lost. It needs a new format, and a full store puts such entries off. |
| A small file in each tier's directory | Chosen. It leaves with the disk. A file that cannot be read counts as eight. |

The map only mirrors it: each server reports its standing until the map agrees. That report took the place of the one for a server's return.

## The drain

Setting the operator's `is_draining` would have been one line. But two servers refuse it, a new disk would not undo it, and 30 suspect disks of 36 would put everything on six.

| rule | without it |
|---|---|
| A server takes at most half again its share. | Many suspect disks overload the rest. With it, 12 servers that turn suspect in turn leave none with over 24 shards. |
| A server whose store has 80% of its space says so, and takes none. | Three disks at 70% become two full ones, and writes fail. |
| It takes one shard at a time. | All copies reach that limit half done, and none is of use. |
| A shard that must move may go to a suspect disk. | A shard with one copy stays so, where it used to get a second. |

The right-hand column is reasoned, and was not run. Taking one at a time lets a quick server take too many and pass some on: 18 copies for 16 shards on four servers, in the planner's test.

## Two traps

- Clearing must not free a former holder's copy at once, as damage may have come since the last pass. So it begins a pass, and no copy is freed during any pass.
  `clearing_a_disk_frees_no_copy_before_it_has_been_read` loses blocks without that.
- A power cut can tear more than eight writes on every disk at once. Those do not count.

## Cost

- An operator must act where the cluster used to turn healthy by itself: after a bad cable, or a restore from a copy of a running server.
- With no server to move to, rot behind the one pass waits for a read, the scrub or `clear-suspect`. A repeat used to mend it. `status` is degraded meanwhile.
- A drain frees nothing while a holder rereads after a crash.
- The count never decays, so eight bad sectors in five years make a disk suspect.
- A crash in the moment before the count is durable loses the last failures. The start after it reads every block.

## A full disk forgot its damage

A store whose journal has no room keeps a flaw only in memory. After an orderly stop it did not reread, so the flaw was gone.
No read could be wrong, since the checksum still fails. But on real servers the disk got room and rejoined, `ok-to-stop` let its partner go, and the block was lost.

Such a store now closes with the note that asks for a whole pass, as a crash would. That is one entry, which a close already had room for.
Storing the flaws at the close would need room for any number. The cost is one pass after each stop of a disk that was both full and damaged.
