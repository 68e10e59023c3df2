# A slow update lost every turn

**How it showed.** In the simulator's seed 301, an update whose function took 125 ms lost for 6 s and failed, and held up the quick ones on its node.

**Cause.** One that has lost asks for a longer turn, and goes first. But its node had asked for the next turn, of 100 ms, before it heard of the loss.
So the update ran in a short turn each time.

**Fix.** After a caller has run in a turn that was shorter than it needed, the node asks for that length next.

**Test.** `a_slow_update_gets_a_longer_turn_though_quick_ones_keep_asking_first`.

**What failed.** Keeping such a caller out of the short turn wasted that turn, and took seed 2,572 past 5 s.

Found by: a search of the simulator's seeds.
