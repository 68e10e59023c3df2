# The simulator runs what the processes run

## No default methods

**The problem.** `ServerNet`, `NodeNet` and `Disk` had default methods, each added so that a fix need not touch the simulator. The simulator left seven of
`ServerNet`'s at their defaults. So no seed had an epoch, a link that pushed back, a busy lane or a limited credential, and nothing showed that.

**The change** is 59ba4812. The traits have no defaults, so a new method does not compile until it is modelled. RAM needs only `CopyObserver`, which spares its tests a stub of the rest.
The check of a node's proof moved from the process into the rules, so that both run it. A model can still answer "no" for ever, so runs count these paths,
and a test fails if one has a count of zero. `search 1500` at d2a906d8, where all were zero before:

| path | times |
|---|---|
| all coordinators restart | 167 |
| a proposal of an ended epoch is dropped | 38 |
| a caller or partner of another epoch is turned away | 346 |
| a link to a partner pushes back | 1,124 |
| a lane says that it is saturated | 66,371 |
| a proof is checked | 894 |
| an update's caller has left | 183 |
| a mirror is told what its flash cache should hold | 51,019 |

**A wrong guess.** A process pushes back at 512 KiB, so the model first did too. The known issue 461 then no longer showed: the narrow server was never dropped.
But the model's backlog includes what TCP has in flight, and the process's does not. Scenarios now allow 4 MiB more, and seeds also draw 512 and 32 KiB.
That hints at a cure for 461: bound the bytes in flight, and not only those that wait.

## Detectors that lie

**The problem.** A verdict of health is meant only to permit a proposal. Faults test that weakly, since a true detector is wrong only in a few ways.

**The change** is 0a042277. In seeds from 6,000,000,000 on, eight kinds of verdict pass through `health/lies.rs`. An answer is a hash of the seed, the time, the question and its subject.
So it stays the same between two ticks, as a true one does, and needs no mutable state.

| option | why not |
|---|---|
| Only inject resets and cuts | They never make a server trust a dead partner, or accuse one that it hears well. |
| A method of `ServerNet` | A release would pay a call for each verdict, and the process would need a stub. |
| The `sabotage` feature | Only tests have it, and `search` is no test. Debug assertions are on in both, and off in a release, where the plan fails instead of passing for nothing. |
| Every kind of lie at once | A disk that claims to hang drops all its links, and the pair then stays apart. Each liar draws some kinds, and always whether a partner has failed. |

**What it found.** Nothing, in 22,000 seeds with a million changes of the map, at 0a042277. The first 43 failures were the plan's own: it waited for health while the lies went on.
Nodes' detectors do not lie. Their verdicts only close a connection or complain, and a complaint ends in one of the verdicts above.

`search N` used to run the first series alone, which has five of the eleven plans. It now deals four seeds in ten to that, and one to each other series.

## An oracle that gave up too soon

`a_busy_pair_that_goes_back_by_a_moment…` failed on 2 timings of 1,800, with "went on from a lost disk without an operator". Both disks are copied at one instant, when only one has flushed
a write. That write is then answered, and both disks are put back. The oracle called the shard ruined because the second lacked the write, though the first had it.

It now also asks whether another in-sync member's disk is complete and has every write that a caller saw. That is no weaker: a shard that counts as ruined is exempt from the check of durability,
and these no longer are. The test runs both timings.
