# 162: a machine that is paused with every clock standing still

**How it shows.** A hypervisor pauses a node's machine, and another node overwrites a block that it caches. The machine resumes with no
clock set right, and answers from the old frame until its lease ends. A copy that was cloned with its memory does the same.
`nor_does_one_whose_wall_clock_stood_still_too` shows it in the simulator, as an expected failure.

**Why it is not fixed.** Take two runs. In the first, a node with a live lease hits a block. In the second, its machine is paused just
before that hit, the block is overwritten, and the machine resumes. The node's memory, clocks and sockets are the same in both, since
whatever was sent to it meanwhile may still be on its way. So it gives the same answer, unless it first asks somebody. That leaves two choices:

| choice | what it ends |
|---|---|
| The write waits until the holder answers | A paused node cannot be told from a dead one, so one dead node would block its blocks' writes for ever. Those must go on after a lease. |
| Each hit asks the primary | A hit is then a round trip, like a miss, and fails when the primary is away. The node's cache, which is what the system extends, would be gone. |

The same holds for a paused primary and its RAM. A clone's case is the second run with the original going on. A generation counter of
the hypervisor would mark a restored snapshot, but no plain pause, and only on some machines.

What can be seen is already used: [a jump of the wall clock](../clock-rates.md) ends every lease, and a clone's [first dial](../cloned-processes.md) is refused.

**Tried against it.** The two runs are alike in all that the node can read, so the argument holds for any rule that answers a hit with no message and lets a write pass a silent holder.
A writer that first has the hypervisor power the holder off is the first choice with outside help. A clone defeats even that choice, as the original answers for it.

Found by: the review of 317d1f6.
