# A resync barred its newcomer's good copy

**How it showed.** One seed in 100,000 (26254 at d0256b7b) ended with "s1 gave up the last good copy".

**The cause.** A resync lists its blocks first, and copies each one's current version later. A write in between reached the newcomer as usual. The primary's disk
silently dropped that write, and the newcomer's disk failed its reads for a while. So when the resync came to the block, nobody could read it, and the primary told the
newcomer to mark it as missing. That barred the newcomer's bytes, which would have read again. They stayed on the disk, but no repair would use them.

| option | verdict |
|---|---|
| The primary drops a block from its list when it is written | It needs a search of the list on every write, and the primary cannot know what else the newcomer has. |
| **A newcomer that has that version leaves it alone** | Chosen. A readable copy already followed that rule, and both are `Guard::ResyncSparesOwnCopy`. |

`a_resync_that_cannot_read_a_block_spares_the_write_that_its_newcomer_has` fails without it.
