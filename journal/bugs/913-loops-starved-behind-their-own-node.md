# 913: loops of `write_if` starved behind their own node's writes

**Found by** the simulator's [mixes of callers](../writes-that-pass-an-update.md), and listed by a review of a2ec272c.

**How it showed.** Ten loops of `read` and `write_if` never won in 20 s, if each of their nodes also had a caller who wrote the block in a loop.

**Cause.** A turn for losers lets the node's other writes through. Their caller was told at once, and wrote again between the loser's read and its write.
A node's writes take effect in the order called, so that write had to lose.

**Fix.** The result of a plain write that ends in such a turn waits as a winner's does: until no loser is left, or for 1 s at most. The write has committed by then, so no promise is at stake.

| the other caller's script | wins of the loops in 20 s, before and after | ends of that script |
|---|--:|--:|
| one write | 0, 74 | 211, 131 |
| ten writes | 90, 114 | 258, 185 |
| five each of scan, discard, `write_if` and write | 0, 116 | 188, 190 |

**What lost.** Holding the write itself would hold the loser's read behind it.

**Test.** `they_win_though_a_caller_on_their_own_node_writes_again_at_once`. The fix also saved the scenario that showed the need for `WritesPassUpdateOnce`, so that one now queues its script every 200 ms without waiting.

**Cost.** The plain writer gets less, as the last column shows.

**Limit.** A program that queues writes without waiting for them, more often than a read takes, still leaves its own loops no chance. The order of its calls demands that they lose.
