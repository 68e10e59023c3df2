# 466: a link that drops large packets is tried again

**Shown by** seed 7709242, the only one of its range in 40,000. One server's link dropped large packets, and a write took 5.5 s. It succeeded, and no answer was wrong. It was not staged on real processes.

**Cause.** The partner took the shards over. They had nothing to copy, so the resync needed no large packet, and the server was a mirror again after 1.1 s. The first write stalled their link.
Each then missed the other, and this time the bad one went on alone. The shard had to be copied and taken from it once more, and the seed's timed fence made each takeover wait.

Seed 8804241 has the same fault. That server handed the shard over after 4.6 s and stayed its mirror, and the write waited another second for it to be dropped.

**Not fixed.** A resync would have to prove that the link carries a block, which changes the wire. No fix was tried. It is akin to [461](461-a-narrow-link-is-tried-again.md).

**Test.** `a_server_that_is_taken_back_with_nothing_to_copy_holds_no_write_up` is an expected failure.

Found by: a search of 100,000 seeds.

## The first failover can be slow too

At c2e73ce9, seed 15751 of a search of 100,000 had a write wait 5.46 s, with no wrong answer. The primary's link began to drop large packets. Its mirror
took the lead 4.3 s later and kept it as a mirror, and needed 1.1 s more to drop it. No other of the 8,000 single failures took over 5 s. No fix was tried.
