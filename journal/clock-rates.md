# Leases on clocks that are slewed, or stand still

## The problem

A holder used 31/32 of a lease, on the guess that crystals differ by millionths and 3% was lavish. But the monotonic clock is
not the crystal: chrony slews it by up to 8.3% by default, and Linux allows 10% either way. With rates of 0.9 and 1.1,
2 of the simulator's first 600 seeds gave a stale or second copy. The simulator had drawn rates just inside the margin,
so it could only ever agree with the guess.

## Options

The slowest clock counts 9/11 of what the quickest does; 13/16 is just under that. A node's lease lies inside its
primary's, which lies inside the mirror's promise. These were compared by arithmetic, and only the last was built.

| | the fence | a fresh node lease | |
|---|--:|--:|---|
| cut at both steps, as before | 1.25 s | 0.74 to 0.83 s | barely over the 750 ms that it takes to suspect a mirror, and half again as many renewals |
| the same, with a longer promise | 1.78 s | 1.09 to 1.17 s | a frozen server costs over 1.5 s whenever a node is silent too |
| count on `CLOCK_MONOTONIC_RAW`, which is not slewed | 1.25 s | as before | it stops in a suspend, and no timer runs on it |
| **cut once** | 1.25 s | 0.92 to 1.02 s | |

Cutting twice assumes that the primary's clock is the slowest when it holds and the quickest when it gives. What the
primary has used up and what it passes on add up to 13/16 of the promise, and each part is counted on a clock no slower
than 0.9. So the node may have all that is left. Only the primary's own wait for that node grows, by 16/13, to the
1.25 s that it was before. Nodes renew every 400 to 500 ms instead of 450 to 550.

In the simulator, writes resume within 1.5 s of a freeze on every mix of such clocks, on both fences.

## A clock that stands still

A hypervisor can pause a machine and hold its clocks. The only witness inside is the wall clock, once it is set right.

| option | |
|---|---|
| add each jump to the monotonic clock | also shortens what the process *gave*, such as a fence, and fires every timeout |
| check on the node's tick | a hit in the 25 ms before it is stale |
| **a hit takes the later of both clocks, and the owner then ends its leases** | one more read of the coarse wall clock in a hit |

The order matters. The owner ends the leases, tells other threads, and only then takes the new offset between the clocks.
A lease that was asked for before the jump and arrives after it is void too. A jump backwards also ends leases, or it
would hide the next one forwards. A false alarm suspends the frames for one renewal, and loses none.

If the wall clock is not set right as the machine resumes, nothing on it can know, and that stays an assumption.
