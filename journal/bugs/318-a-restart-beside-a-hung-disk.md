# 318: a restart beside a hung disk stopped the map

One of three coordinators had a hung or full disk, and another was restarted in good order. It stayed `recovering`, and after a server's death all 64 writes failed.

The sick one still counted as a voter, so recovery asked the leader for a fresh commit, which needed that disk. It tried its deposit only when fewer voted.
It now tries the deposit whenever the leader gives it nothing. That is as safe as before: a deposit rests on its keepers alone, and the others might as well be out of reach.

Test: `a_coordinator_that_is_restarted_beside_a_hung_disk_makes_a_majority_again`. Cost: none, though the restart first waits for the leader's answer. After a crash there is no deposit, which is 410.

Found by: a separate check of the coordinators.
