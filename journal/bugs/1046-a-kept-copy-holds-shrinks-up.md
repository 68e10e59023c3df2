# 1046: one lost block keeps every shrunk volume from growing

**Found by** a test of the operator's tools at 54975c0d, case stuck/lost_block_keeps_a_shrunk_volume_from_growing.py.

**Cause.** Since [1007](1007-a-shrink-waits-for-every-copy.md) a shrink ends only while no shard has a former holder. One stays for as long as its shard has a damaged block or a suspect disk.

The wait guards against a wrong answer: an accepted loss would merge that holder's blocks from past the new end. So it stays, and the error now names this cause.

Nothing else was built. The shrink could end if each former holder listed nothing past the end, but it may be stopped by then. Or the map could keep each shrink's size for as long as such a holder lasts, which needs a new stored format.

A second look, also on paper, found no simpler way.

| option | against |
|---|---|
| End the shrink once both present servers have its discards, which they keep for good | If both disks are then lost, the former holder brings the old blocks back. |
| Merge nothing from a former holder, or nothing past the least size | After such a loss, blocks that it alone has would read as zeros. |
| Have the former holder discard what it has past the end, when the sweep asks it | This is the likeliest way. But it needs a new question, and a write outside any log. A snapshot from before the shrink reads those very blocks there, so after a loss it would have zeros unless the former holder preserved them first. |

## The way out

A third look added one option: an order that gives the kept copy up. That would free the one disk that may still give a lost block back, for all of the shard's blocks at once. Writing each lost block again does the same, block by block, and exists. So no order was built.

The wait stays, and the refusal now says what ends it. It had listed four conditions and sent the operator to `status`, whose advice was to wait until no shard moves, which none did.
It now names the servers that keep a copy, and the commands for lost blocks and suspect disks. If such a server is gone, `recover` asks for `declare-lost` first.
A review found that the advice did not end the wait if a snapshot has the lost block too, as no snapshot can be written. It now says to delete that, and the case has that form.

**Test.** The case had demanded a grow beside the lost block, which is 1007's wrong answer after one more loss. It now demands the advice, follows it, and then demands the grow and the other blocks, with the former server running and with it gone. It fails with the old message. A suspect disk was not staged.
