# 4041: a drain hid the copies that `recover` had set aside, and said to erase them

**Found by** an independent test.

**How it showed.** A disk misread the only good copies of six blocks, which were given up with `recover --zeros`. `drain --wait` then called that disk unneeded. With the disk mended and running, `--undo` found nothing.

**Cause.** Such copies do not move with their shards. `recover` asked no server that every shard had released, and the drain asked nobody.

**Fix.** `recover` asks drained servers too. One that is gone does not hold it up. A server's status names the volumes that it has set copies aside of, and `drain --wait` fails until those are freed.
That is in the status because an operator may drain, and may not list the copies, which have checksums.

**Test.** recovery/drain_hides_the_copies_that_are_set_aside.py.

**Cost.** One field. `recover` waits for one dial of each drained server whose host is silent.

**What is left.** A server that is down while it is drained cannot say what it has set aside, and the drain ends without it.
